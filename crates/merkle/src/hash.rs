//! Tagged BLAKE3 hashes.

use blake3::{IncrementCounter, platform::Platform};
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

/// The two children of a node, as they are hashed.
#[derive(Clone, Copy)]
pub(crate) struct Family([u8; 64]);

impl Family {
    /// The node at `index` and its sibling.
    pub(crate) fn of(index: u32, node: Hash, sibling: Hash) -> Self {
        let mut bytes = [0; 64];
        let (halves, _) = bytes.as_chunks_mut();
        halves[index as usize % 2] = node.0;
        halves[1 - index as usize % 2] = sibling.0;
        Self(bytes)
    }

    /// Gives [`Hash::node`] of each family, in order, hashing sixteen side by side.
    ///
    /// `blake3` leaves `hash_many` out of its documentation, so the tests hold every root against
    /// one that is made with its ordinary functions.
    pub(crate) fn parents(mut families: impl Iterator<Item = Self>, mut parent: impl FnMut(Hash)) {
        const LANES: usize = 16;
        const KEY: [u32; 8] = [u32::from_le_bytes([NODE.0[0]; 4]); 8];
        // BLAKE3's flags for a keyed hash whose one block both starts and ends the only chunk.
        const KEYED: u8 = 16;
        const START: u8 = 1;
        const END_AND_ROOT: u8 = 2 | 8;

        let (mut blocks, mut hashes) = ([[0; 64]; LANES], [[0; 32]; LANES]);
        loop {
            let mut count = 0;
            for family in families.by_ref().take(LANES) {
                blocks[count] = family.0;
                count += 1;
            }
            if count == 0 {
                return;
            }
            let (inputs, out) = (&blocks.each_ref()[..count], hashes.as_flattened_mut());
            let no = IncrementCounter::No;
            Platform::detect().hash_many(inputs, &KEY, 0, no, KEYED, START, END_AND_ROOT, out);
            for (&block, hash) in inputs.iter().zip(&hashes) {
                parent(if *block == [0; 64] { Hash::EMPTY } else { Hash(*hash) });
            }
        }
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
