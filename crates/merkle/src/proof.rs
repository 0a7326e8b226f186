//! Checking leaves against a root, without the tree.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, Leaf, MAX_DEPTH, Position, at_most, depth_for, hash::Family};

/// A gigabyte of hashes, which is more than any block can need.
const MAX_SIBLINGS: usize = 1 << 25;

/// Why a proof yields no root at all. A proof that yields the wrong root is the caller's to notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The tree would be deeper than [`MAX_DEPTH`].
    #[error("the tree is too deep")]
    TooDeep,
    /// Positions are repeated, or out of order.
    #[error("positions do not ascend")]
    Unordered,
    /// A leaf is claimed at a position that the tree does not reach.
    #[error("a leaf lies outside the tree")]
    OutsideTree,
    /// The hashes ran out before the root was reached.
    #[error("a hash is missing")]
    MissingHash,
    /// Hashes were left over once the root was reached.
    #[error("a hash is not used")]
    UnusedHash,
}

/// The way from one leaf to the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Path {
    /// Where the leaf is.
    pub position: Position,
    /// One for each level, from the leaf up.
    #[borsh(deserialize_with = "at_most::<{ MAX_DEPTH as usize }, _>")]
    pub siblings: Vec<Hash>,
}

impl Path {
    /// The root of the tree that has `leaf` at this path's position.
    pub fn root(&self, leaf: Leaf) -> Result<Hash, ProofError> {
        if self.siblings.len() > MAX_DEPTH.into() {
            return Err(ProofError::TooDeep);
        }
        let depth = self.siblings.len() as u8;
        if depth_for(self.position) > depth {
            return Err(ProofError::OutsideTree);
        }
        let climb = |node, (level, &sibling)| Hash::parent(self.position >> level, node, sibling);
        Ok(Hash::root(depth, self.siblings.iter().enumerate().fold(leaf.0, climb)))
    }

    /// Whether the tree has no leaf after this one.
    pub fn is_last(&self) -> bool {
        let mut levels = self.siblings.iter().zip(0..Position::BITS);
        levels.all(|(&sibling, level)| (self.position >> level) & 1 == 1 || sibling == Hash::EMPTY)
    }
}

/// The hashes that, with some leaves, make up the root. None can be derived from the leaves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Multiproof {
    /// The tree's depth. Every position beyond it is absent.
    pub depth: u8,
    /// Level by level from the leaves up, left to right. With no leaf in the tree, just its top.
    #[borsh(deserialize_with = "at_most::<MAX_SIBLINGS, _>")]
    pub siblings: Vec<Hash>,
}

impl Multiproof {
    /// The root of the tree that holds `leaves`.
    pub fn root(&self, leaves: &[(Position, Leaf)]) -> Result<Hash, ProofError> {
        if leaves.iter().any(|&(at, leaf)| leaf != Leaf::ABSENT && !self.holds(0, at)) {
            return Err(ProofError::OutsideTree);
        }
        self.root_after(leaves)
    }

    /// The root once the proved positions hold `leaves` instead, exactly as
    /// [`Tree::update`](crate::Tree::update) would leave it. It means something only after
    /// [`root`](Self::root) has matched for the same positions.
    pub fn root_after(&self, leaves: &[(Position, Leaf)]) -> Result<Hash, ProofError> {
        let (depth, top) = self.climb_to_top(leaves, |_, _| {})?;
        Ok(Hash::root(depth, top))
    }

    /// The proof that [`Tree::multiproof`](crate::Tree::multiproof) would give for `wanted` once the
    /// proved positions hold `leaves`, and the root then. `wanted` must be among those positions.
    pub fn narrow(
        &self,
        leaves: &[(Position, Leaf)],
        wanted: impl IntoIterator<Item = Position>,
    ) -> Result<(Self, Hash), ProofError> {
        let depth = self.depth_with(leaves);
        let mut wanted = Vec::from_iter(wanted.into_iter().filter(|&at| depth_for(at) <= depth));
        let mut siblings = Vec::new();
        let (_, top) = self.climb_to_top(leaves, |parents, families| {
            for family in wanted.chunk_by(|left, right| left / 2 == right / 2) {
                if let [only_child] = family {
                    // Only where the tree has deepened can a path pass through nodes that were
                    // not hashed, and there is nothing under those.
                    let found = parents.binary_search_by_key(&(only_child / 2), |parent| parent.0);
                    siblings
                        .push(found.map_or(Hash::EMPTY, |at| families[at].child(only_child ^ 1)));
                }
            }
            wanted.iter_mut().for_each(|index| *index /= 2);
            wanted.dedup();
        })?;
        if wanted.is_empty() {
            siblings.push(top);
        }
        Ok((Self { depth, siblings }, Hash::root(depth, top)))
    }

    /// The tree's depth once the proved positions hold `leaves`.
    fn depth_with(&self, leaves: &[(Position, Leaf)]) -> u8 {
        let last = leaves.iter().rfind(|(_, leaf)| *leaf != Leaf::ABSENT);
        last.map_or(0, |&(at, _)| depth_for(at)).max(self.depth)
    }

    /// The depth and the top of the tree once the proved positions hold `leaves`. After each level,
    /// `visit` sees the nodes that have just been hashed, and the children of each.
    fn climb_to_top(
        &self,
        leaves: &[(Position, Leaf)],
        mut visit: impl FnMut(&[(Position, Hash)], &[Family]),
    ) -> Result<(u8, Hash), ProofError> {
        if self.depth > MAX_DEPTH {
            return Err(ProofError::TooDeep);
        }
        if !leaves.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(ProofError::Unordered);
        }
        let matters = |&&(at, leaf): &&(Position, Leaf)| leaf != Leaf::ABSENT || self.holds(0, at);
        let mut nodes: Vec<_> = leaves.iter().filter(matters).map(|(at, it)| (*at, it.0)).collect();
        let depth = self.depth_with(leaves);

        let mut families = Vec::with_capacity(nodes.len() + 1);
        let mut siblings = self.siblings.iter().copied();
        let mut take = || siblings.next().ok_or(ProofError::MissingHash);
        for level in 0..=depth {
            if level == self.depth && nodes.first().is_none_or(|first| first.0 != 0) {
                nodes.insert(0, (0, take()?));
            }
            if level < depth {
                let sibling = |at| if self.holds(level, at) { take() } else { Ok(Hash::EMPTY) };
                climb(&mut nodes, &mut families, sibling)?;
                visit(&nodes, &families);
            }
        }
        match siblings.next() {
            Some(_) => Err(ProofError::UnusedHash),
            None => Ok((depth, nodes[0].1)),
        }
    }

    /// Whether the node at `index` of `level` was part of the tree when the proof was made.
    fn holds(&self, level: u8, index: Position) -> bool {
        level + depth_for(index) <= self.depth
    }
}

/// Replaces `nodes` with their parents, asking for each sibling that is not among them. `families`
/// is only room to work in.
fn climb(
    nodes: &mut Vec<(Position, Hash)>,
    families: &mut Vec<Family>,
    mut sibling: impl FnMut(Position) -> Result<Hash, ProofError>,
) -> Result<(), ProofError> {
    families.clear();
    for family in nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
        let (index, node) = family[0];
        let other = match family.get(1) {
            Some(&(_, right)) => right,
            None => sibling(index ^ 1)?,
        };
        families.push(Family::of(index, node, other));
    }
    nodes.dedup_by_key(|node| node.0 / 2);
    let mut at = 0;
    Family::parents(families.iter().copied(), |parent| {
        nodes[at] = (nodes[at].0 / 2, parent);
        at += 1;
    });
    Ok(())
}
