//! Tagged BLAKE3 hashes.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};

/// A 256-bit hash.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[display("{}", hex::encode(_0))]
#[debug("#{}", hex::encode(&_0[..6]))]
pub struct Hash(pub [u8; 32]);

// No name is made of these bytes, because they are not UTF-8.
const NODE: Tag = Tag([0xFF; 32]);
const ROOT: Tag = Tag([0xFE; 32]);

impl Hash {
    /// A leaf or subtree with nothing in it.
    pub const EMPTY: Self = Self([0; 32]);

    pub(crate) fn node(left: Self, right: Self) -> Self {
        if left == Self::EMPTY && right == Self::EMPTY {
            return Self::EMPTY;
        }
        NODE.hash([left.0, right.0].as_flattened())
    }

    /// The parent of the node at `index` and its sibling.
    pub(crate) fn parent(index: u32, node: Self, sibling: Self) -> Self {
        if index.is_multiple_of(2) { Self::node(node, sibling) } else { Self::node(sibling, node) }
    }

    pub(crate) fn root(depth: u8, top: Self) -> Self {
        let mut bytes = [depth; 33];
        bytes[1..].copy_from_slice(&top.0);
        ROOT.hash(&bytes)
    }
}

/// Keeps one kind of hash apart from every other. It is the name, zero-padded, as a BLAKE3 key.
#[derive(Clone, Copy, Debug)]
pub struct Tag([u8; 32]);

impl Tag {
    /// Makes a tag. In a constant, a name of over 32 bytes fails to compile.
    pub const fn new(name: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    /// Hashes `bytes` under this tag.
    pub fn hash(&self, bytes: &[u8]) -> Hash {
        Hash(blake3::keyed_hash(&self.0, bytes).into())
    }

    /// The leaf that holds `bytes`.
    pub fn leaf(&self, bytes: &[u8]) -> Leaf {
        Leaf(self.hash(bytes))
    }
}

/// The hash of some content, or [`Leaf::ABSENT`]. It cannot be decoded, only computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leaf(pub(crate) Hash);

impl Leaf {
    /// Nothing is at this position.
    pub const ABSENT: Self = Self(Hash::EMPTY);
}
