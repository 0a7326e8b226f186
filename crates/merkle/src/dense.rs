//! A stretch of a tree whose leaves are close together.

use std::ops::Range;

use kedge_locality::prefetch;

use crate::{Hash, Position, hash::halve};

/// With a position to prove for every so many leaves, most of the nodes will be read.
const CROWDED: usize = 8;

/// Consecutive leaves, and every node that is above any of them, level by level in one array.
#[derive(Clone, Debug)]
pub(crate) struct Dense {
    first: Position,
    /// The last leaf. The nodes that are only above later ones are empty.
    last: Position,
    /// How many leaves the levels are spaced for.
    room: usize,
    nodes: Vec<Hash>,
}

impl Dense {
    /// Empty leaves at `first..=last`, in a tree that is `depth` deep.
    pub(crate) fn new(first: Position, last: Position, depth: u8) -> Self {
        Self::with_room(first, last, (last - first) as usize + 1, depth)
    }

    /// These leaves from position 0 on, and the nodes above them up to `depth`.
    pub(crate) fn of_list(leaves: &[Hash], depth: u8) -> Self {
        let mut dense = Self::new(0, (leaves.len() - 1) as Position, depth);
        dense.nodes[..leaves.len()].copy_from_slice(leaves);
        let mut nodes = Vec::from_iter(leaves.iter().map(|leaf| leaf.0));
        for level in 1..=depth {
            halve(&mut nodes);
            let range = dense.range(level);
            dense.nodes[range].iter_mut().zip(&nodes).for_each(|(node, hash)| node.0 = *hash);
        }
        dense
    }

    pub(crate) fn first(&self) -> Position {
        self.first
    }

    pub(crate) fn last(&self) -> Position {
        self.last
    }

    /// How many leaves it has.
    pub(crate) fn length(&self) -> usize {
        (self.last - self.first) as usize + 1
    }

    /// The node at `index` of `level`, if that is above any of its leaves.
    #[inline]
    pub(crate) fn get(&self, level: u8, index: Position) -> Option<&Hash> {
        Some(&self.nodes[self.place(level, index, 1)?])
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, level: u8, index: Position) -> Option<&mut Hash> {
        let place = self.place(level, index, 1)?;
        Some(&mut self.nodes[place])
    }

    /// The node at `index` of `level` and the next, if it has both.
    #[inline]
    pub(crate) fn pair(&self, level: u8, index: Position) -> Option<&[Hash; 2]> {
        self.nodes[self.place(level, index, 2)?..].first_chunk()
    }

    /// Adds empty leaves up to `last`. Room grows by an eighth at most.
    pub(crate) fn lengthen(&mut self, last: Position, depth: u8) {
        let length = (last - self.first) as usize + 1;
        if length > self.room {
            let room = length.next_multiple_of(length.next_power_of_two().div_ceil(16));
            let mut wider = Self::with_room(self.first, self.last, room, depth);
            for level in 0..=depth {
                let range = wider.range(level);
                wider.nodes[range].copy_from_slice(&self.nodes[self.range(level)]);
            }
            *self = wider;
        }
        self.last = last;
    }

    /// Adds levels of empty nodes, up to `depth`.
    pub(crate) fn deepen(&mut self, depth: u8) {
        let length = self.start(depth + 1);
        self.nodes.reserve_exact(length - self.nodes.len());
        self.nodes.resize(length, Hash::EMPTY);
    }

    /// Starts to bring the nodes into the cache that a proof or an update at `positions` needs.
    pub(crate) fn prefetch(&self, positions: impl ExactSizeIterator<Item = Position>) {
        if positions.len() * CROWDED >= self.room {
            return prefetch(&self.nodes[..]);
        }
        // From this level up there are so few nodes that all are taken.
        let crown = self.room.div_ceil(CROWDED).ilog2() as u8;
        for position in positions.filter(|it| (self.first..=self.last).contains(it)) {
            for level in 0..crown {
                self.pair(level, position >> level & !1).map(prefetch);
            }
        }
        prefetch(&self.nodes[self.start(crown)..]);
    }

    fn with_room(first: Position, last: Position, room: usize, depth: u8) -> Self {
        let mut dense = Self { first, last, room, nodes: Vec::new() };
        dense.deepen(depth);
        dense
    }

    /// Where `count` nodes from `index` of `level` on are, if it has them all.
    #[inline]
    fn place(&self, level: u8, index: Position, count: usize) -> Option<usize> {
        let (index, [first, last]) = (index as usize, self.indexes(level));
        (first <= index && index + count <= last + 1).then(|| self.start(level) + index - first)
    }

    fn range(&self, level: u8) -> Range<usize> {
        let (start, [first, last]) = (self.start(level), self.indexes(level));
        start..start + last + 1 - first
    }

    #[inline]
    fn indexes(&self, level: u8) -> [usize; 2] {
        [self.first, self.last].map(|it| (u64::from(it) >> level) as usize)
    }

    /// A level has half as many nodes as the one below, and at most one more at each ragged end.
    #[inline]
    fn start(&self, level: u8) -> usize {
        let (twice, ends) = (2 * (self.room as u64 - 1), 1 + usize::from(self.first > 0));
        (twice - (twice >> level)) as usize + ends * usize::from(level)
    }
}
