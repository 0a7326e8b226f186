//! Tagged BLAKE3 hashes.

use std::io::{self, Write};

use blake3::{
    IncrementCounter,
    platform::{Platform, words_from_le_bytes_32},
};
use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};
use kedge_locality::Room;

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

/// How many blocks are hashed side by side.
const LANES: usize = 16;

/// What BLAKE3 takes in one step.
type Block = [u8; 64];

impl Hash {
    /// A leaf or subtree with nothing in it.
    pub const EMPTY: Self = Self([0; 32]);

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        is_zero(&self.0)
    }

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
pub(crate) struct Family(Block);

impl Family {
    /// The node at `index` and its sibling.
    #[inline]
    pub(crate) fn of(index: u32, node: Hash, sibling: Hash) -> Self {
        // Which side a node is on cannot be predicted, so this takes no branch.
        let mut halves = [sibling.0; 2];
        halves[index as usize % 2] = node.0;
        Self(halves.as_flattened().try_into().expect("two hashes fill a block"))
    }

    /// The child at `index`.
    #[inline]
    pub(crate) fn child(&self, index: u32) -> Hash {
        Hash(self.0.as_chunks().0[index as usize % 2])
    }

    /// Replaces `parents` with [`Hash::node`] of each family, hashing sixteen side by side.
    pub(crate) fn parents(families: &[Self], parents: &mut Vec<Hash>) {
        parents.clear();
        for run in families.chunks(LANES) {
            let hashes = NODE.hash_each(run.iter().map(|family| &family.0));
            let parent = |(family, hash): (&Self, _)| match is_zero(&family.0) {
                true => Hash::EMPTY,
                false => Hash(hash),
            };
            parents.extend(run.iter().zip(hashes).map(parent));
        }
    }
}

/// Replaces the first nodes of a level with those of the level above. Siblings are hashed where they lie.
pub(crate) fn halve(nodes: &mut Vec<[u8; 32]>) {
    let parents = nodes.len().div_ceil(2);
    nodes.resize(2 * parents, Hash::EMPTY.0);
    for first in (0..parents).step_by(LANES) {
        let count = LANES.min(parents - first);
        let (families, _) = nodes[2 * first..][..2 * count].as_flattened().as_chunks();
        let mut hashes = NODE.hash_each(families.iter());
        let empty = families.iter().zip(&mut hashes).filter(|(family, _)| is_zero(*family));
        empty.for_each(|(_, hash)| *hash = Hash::EMPTY.0);
        nodes[first..][..count].copy_from_slice(&hashes[..count]);
    }
    nodes.truncate(parents);
}

/// It nearly always ends at the first word.
#[inline]
fn is_zero(bytes: &[u8]) -> bool {
    bytes.as_chunks().0.iter().all(|&word| u64::from_ne_bytes(word) == 0)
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

    /// Hashes the encoding of `value`, which never lies in memory whole.
    pub fn hash_encoding(&self, value: &impl BorshSerialize) -> Hash {
        /// BLAKE3 is at its fastest from 16 KiB on, and this still stays in the cache.
        const BUFFER_BYTES: usize = 64 << 10;
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        let mut buffer = io::BufWriter::with_capacity(BUFFER_BYTES, &mut hasher);
        value.serialize(&mut buffer).and_then(|()| buffer.flush()).expect("hashing cannot fail");
        drop(buffer);
        Hash(hasher.finalize().into())
    }

    /// The leaf that holds `bytes`.
    ///
    /// Fewer than 64 are filled out to that with zeros and then their count, because only whole blocks
    /// can be hashed side by side. Any others get a zero after them, and so are never 64 in all.
    pub fn leaf(&self, bytes: &[u8]) -> Leaf {
        let long = || blake3::Hasher::new_keyed(&self.0).update(bytes).update(&[0]).finalize();
        Leaf(filled_out(bytes).map_or_else(|| Hash(long().into()), |block| self.hash(&block)))
    }

    /// Gives [`hash`](Self::hash) of each of up to [`LANES`] blocks.
    ///
    /// `blake3` leaves `hash_many` out of its documentation, so the tests hold every root and leaf
    /// against one that is made with its ordinary functions.
    fn hash_each<'a>(&self, blocks: impl ExactSizeIterator<Item = &'a Block>) -> [[u8; 32]; LANES] {
        // BLAKE3's flags for a keyed hash whose one block both starts and ends the only chunk.
        const KEYED: u8 = 16;
        const START: u8 = 1;
        const END_AND_ROOT: u8 = 2 | 8;

        let (key, mut hashes) = (words_from_le_bytes_32(&self.0), [[0; 32]; LANES]);
        let (count, mut inputs) = (blocks.len(), [&[0; 64]; LANES]);
        inputs.iter_mut().zip(blocks).for_each(|(input, block)| *input = block);
        let (inputs, out) = (&inputs[..count], hashes.as_flattened_mut());
        let no = IncrementCounter::No;
        Platform::detect().hash_many(inputs, &key, 0, no, KEYED, START, END_AND_ROOT, out);
        hashes
    }
}

fn filled_out(bytes: &[u8]) -> Option<Block> {
    let mut block = [0; 64];
    let [room @ .., count] = &mut block;
    room.get_mut(..bytes.len())?.copy_from_slice(bytes);
    *count = bytes.len() as u8;
    Some(block)
}

/// Makes many leaves with one tag, several times as fast as [`Tag::leaf`] if they are short.
#[derive(Debug)]
pub struct Leaves {
    tag: Tag,
    leaves: Vec<Leaf>,
    /// The first `waiting` blocks are yet to be hashed, for these places among the leaves.
    blocks: [Block; LANES],
    places: [usize; LANES],
    waiting: usize,
}

impl Leaves {
    /// None yet, with room for `capacity`.
    pub fn new(tag: Tag, capacity: usize) -> Self {
        let leaves = Vec::with_capacity(capacity);
        Self { tag, leaves, blocks: [[0; 64]; LANES], places: [0; LANES], waiting: 0 }
    }

    /// Adds the leaf that holds `bytes`.
    pub fn push(&mut self, bytes: &[u8]) {
        if !self.push_short(|room| room.write_all(bytes)) {
            self.leaves.push(self.tag.leaf(bytes));
        }
    }

    /// Adds the leaf that holds what `write` writes, unless that is 64 bytes or more. Tells whether it did.
    #[inline(always)]
    pub fn push_short(&mut self, write: impl FnOnce(&mut Room) -> io::Result<()>) -> bool {
        let block = &mut self.blocks[self.waiting];
        *block = [0; 64];
        let [room @ .., count] = block;
        let Some(length) = Room::fill(room, write) else { return false };
        *count = length as u8;
        self.places[self.waiting] = self.leaves.len();
        self.leaves.push(Leaf::ABSENT);
        self.waiting += 1;
        if self.waiting == LANES {
            self.hash_waiting();
        }
        true
    }

    /// Adds [`Leaf::ABSENT`].
    pub fn push_absent(&mut self) {
        self.leaves.push(Leaf::ABSENT);
    }

    /// The leaves, in order.
    pub fn finish(mut self) -> Vec<Leaf> {
        self.hash_waiting();
        self.leaves
    }

    fn hash_waiting(&mut self) {
        let count = std::mem::take(&mut self.waiting);
        let hashes = self.tag.hash_each(self.blocks[..count].iter());
        for (&at, hash) in self.places[..count].iter().zip(hashes) {
            self.leaves[at] = Leaf(Hash(hash));
        }
    }
}

/// The top of some consecutive leaves of a long list, so that the list can be hashed a part at a time.
#[derive(Clone, Copy, Debug)]
pub struct Branch(Hash);

impl Branch {
    /// How many leaves each has, but the last of a list.
    pub const LEAVES: usize = 1 << Self::DEPTH;
    const DEPTH: u8 = 11;

    /// The branch over at most [`LEAVES`](Self::LEAVES).
    pub fn over(leaves: Vec<Leaf>) -> Self {
        assert!((1..=Self::LEAVES).contains(&leaves.len()), "a branch has its share of leaves");
        let mut nodes = Vec::from_iter(leaves.into_iter().map(|leaf| leaf.0.0));
        (0..Self::DEPTH).for_each(|_| halve(&mut nodes));
        Self(Hash(nodes[0]))
    }

    /// The root of the list that has two or more `branches`, and whose last leaf is not absent.
    pub fn root(branches: Vec<Self>) -> Hash {
        assert!(branches.len() > 1, "a shorter list is not as deep as a branch");
        let (mut nodes, mut depth) =
            (Vec::from_iter(branches.iter().map(|it| it.0.0)), Self::DEPTH);
        while nodes.len() > 1 {
            halve(&mut nodes);
            depth += 1;
        }
        Hash::root(depth, Hash(nodes[0]))
    }
}

/// The hash of some content, or [`Leaf::ABSENT`]. It cannot be decoded, only computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leaf(pub(crate) Hash);

impl From<Leaf> for Hash {
    fn from(leaf: Leaf) -> Self {
        leaf.0
    }
}

impl Leaf {
    /// Nothing is at this position.
    pub const ABSENT: Self = Self(Hash::EMPTY);
}
