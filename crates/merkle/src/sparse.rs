//! The part of a tree whose leaves are far apart.

use std::{collections::BTreeMap, ops::RangeInclusive};

use crate::{Hash, Position, depth_for, hash::Family};

/// A tree that keeps only its leaves, and its *forks*: the nodes with something under both children.
/// So a leaf costs two hashes, however deep the tree is. Every other node is empty, or is on an
/// unbranched chain above a leaf or a fork, and is hashed from there when it is wanted.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sparse {
    leaves: BTreeMap<Position, Hash>,
    /// By their [`middle`]s, so that those above one leaf mostly lie together.
    forks: BTreeMap<Position, Hash>,
}

impl Sparse {
    /// The node at `index` of `level`, where the leaves are level 0.
    pub(crate) fn get(&self, level: u8, index: Position) -> Hash {
        if self.leaves.is_empty() {
            return Hash::EMPTY;
        }
        if level > 0
            && let Some(&fork) = self.forks.get(&middle(level, index))
        {
            return fork;
        }
        let start = u64::from(index) << level;
        let under = start as Position..=(start + (1 << level) - 1) as Position;
        let mut leaves = self.leaves.range(under);
        let Some((&first, &leaf)) = leaves.next() else { return Hash::EMPTY };
        // The chain begins where the ways to the first leaf and to the last one part.
        let bottom = leaves.next_back().map_or(0, |(last, _)| depth_for(first ^ last));
        let node = if bottom == 0 {
            leaf
        } else {
            self.forks[&middle(bottom, first.unbounded_shr(bottom.into()))]
        };
        (bottom..level).fold(node, |node, level| Hash::parent(first >> level, node, Hash::EMPTY))
    }

    /// Replaces a leaf, and gives the one that was there. It must then be [rehashed](Self::rehash).
    pub(crate) fn set(&mut self, position: Position, leaf: Hash) -> Hash {
        let before = match leaf {
            Hash::EMPTY => self.leaves.remove(&position),
            _ => self.leaves.insert(position, leaf),
        };
        before.unwrap_or(Hash::EMPTY)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    /// Whether it has a leaf at `position`.
    pub(crate) fn has(&self, position: Position) -> bool {
        self.leaves.contains_key(&position)
    }

    /// Removes the first leaf at any of `positions`. It must then be rehashed too.
    pub(crate) fn pop_within(
        &mut self,
        positions: RangeInclusive<Position>,
    ) -> Option<(Position, Hash)> {
        self.leaves.extract_if(positions, |_, _| true).next()
    }

    /// Brings the forks above the `changed` leaves up to date, in a tree that is now `depth` deep.
    pub(crate) fn rehash(&mut self, mut changed: Vec<Position>, depth: u8) {
        if self.leaves.is_empty() {
            *self = Self::default();
            return;
        }
        changed.sort_unstable();
        changed.dedup();
        let mut nodes: Vec<_> = changed.into_iter().map(|at| (at, self.get(0, at))).collect();
        let (mut families, mut parents) = (Vec::with_capacity(nodes.len()), Vec::new());
        for level in 1..=depth {
            families.clear();
            for family in nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
                let (index, node) = family[0];
                let sibling =
                    family.get(1).map_or_else(|| self.get(level - 1, index ^ 1), |it| it.1);
                families.push((index, node, sibling));
            }
            nodes.clear();
            let blocks = families.iter().map(|&(at, node, sibling)| Family::of(at, node, sibling));
            Family::parents(&Vec::from_iter(blocks), &mut parents);
            for (&(index, node, sibling), &parent) in families.iter().zip(&parents) {
                if node == Hash::EMPTY || sibling == Hash::EMPTY {
                    self.forks.remove(&middle(level, index / 2));
                } else {
                    self.forks.insert(middle(level, index / 2), parent);
                }
                nodes.push((index / 2, parent));
            }
        }
    }
}

/// The first position under the right child of a node above the leaves. No two nodes have the same.
fn middle(level: u8, index: Position) -> Position {
    (2 * index + 1) << (level - 1)
}
