//! One level of a tree: an array where it is dense, and a map where it is not.

use std::collections::BTreeMap;

use crate::{Hash, Position};

/// The array may reach this many times as far as there are nodes, and a little further. So a
/// far-off leaf costs one entry of the map on each level, whatever its position.
const SPREAD: usize = 4;
const SLACK: usize = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct Level {
    near: Vec<Hash>,
    /// The nodes past the end of `near`.
    far: BTreeMap<Position, Hash>,
    /// How many times an empty node has been filled.
    filled: usize,
}

impl Level {
    /// The level with these nodes from position 0 on.
    pub(crate) fn dense(near: Vec<Hash>) -> Self {
        Self { filled: near.len(), near, far: BTreeMap::new() }
    }

    pub(crate) fn get(&self, index: Position) -> Hash {
        let near = self.near.get(index as usize);
        near.or_else(|| self.far.get(&index)).copied().unwrap_or(Hash::EMPTY)
    }

    pub(crate) fn set(&mut self, index: Position, node: Hash) {
        let at = index as usize;
        if (self.near.len()..SPREAD * self.filled + SLACK).contains(&at) {
            self.near.resize(at + 1, Hash::EMPTY);
            while let Some(reached) = self.far.first_entry().filter(|it| *it.key() <= index) {
                let (index, node) = reached.remove_entry();
                self.near[index as usize] = node;
            }
        }
        let slot = self.near.get_mut(at).unwrap_or_else(|| self.far.entry(index).or_default());
        self.filled += usize::from(*slot == Hash::EMPTY && node != Hash::EMPTY);
        *slot = node;
    }
}
