//! A whole tree, held in memory.

use crate::{Hash, Leaf, Multiproof, Path, Position, depth_for, hash::Family, level::Level};

/// A tree that grows just deep enough for its last leaf, and never shrinks.
#[derive(Clone, Debug)]
pub struct Tree {
    /// The leaves first. The last level holds only the top.
    levels: Vec<Level>,
}

impl Default for Tree {
    fn default() -> Self {
        Self::with_depth(0)
    }
}

/// A list of leaves, at positions 0, 1, 2 and so on.
impl FromIterator<Leaf> for Tree {
    fn from_iter<I: IntoIterator<Item = Leaf>>(leaves: I) -> Self {
        let mut nodes: Vec<_> = leaves.into_iter().map(|leaf| leaf.0).collect();
        nodes.truncate(nodes.iter().rposition(|&it| it != Hash::EMPTY).map_or(0, |last| last + 1));
        let mut levels = Vec::new();
        while nodes.len() > 1 {
            let family =
                |pair: &[Hash]| Family::of(0, pair[0], *pair.get(1).unwrap_or(&Hash::EMPTY));
            let mut parents = Vec::with_capacity(nodes.len().div_ceil(2));
            Family::parents(nodes.chunks(2).map(family), |parent| parents.push(parent));
            levels.push(Level::dense(std::mem::replace(&mut nodes, parents)));
        }
        levels.push(Level::dense(nodes));
        Self { levels }
    }
}

impl Tree {
    /// An empty tree that is already `depth` deep. Use it where leaves can be removed again, so
    /// that the root does not depend on the tree's past.
    pub fn with_depth(depth: u8) -> Self {
        Self { levels: vec![Level::default(); usize::from(depth) + 1] }
    }

    /// The hash that commits to every leaf and its position.
    pub fn root(&self) -> Hash {
        Hash::root(self.depth(), self.top())
    }

    /// Replaces leaves. In ascending order, each node above them is hashed only once.
    pub fn update(&mut self, leaves: impl IntoIterator<Item = (Position, Leaf)>) {
        let mut dirty = Vec::new();
        for (position, leaf) in leaves {
            if leaf == Leaf::ABSENT && !self.holds(position) {
                continue;
            }
            while !self.holds(position) {
                self.deepen();
            }
            self.levels[0].set(position, leaf.0);
            dirty.push(position);
        }
        for level in 1..self.levels.len() {
            dirty.iter_mut().for_each(|index| *index /= 2);
            dirty.dedup();
            let [below, nodes] = &mut self.levels[level - 1..=level] else { unreachable!("two") };
            let family = |at: &Position| Family::of(0, below.get(2 * at), below.get(2 * at + 1));
            let mut indexes = dirty.iter();
            Family::parents(dirty.iter().map(family), |node| {
                nodes.set(*indexes.next().expect("one for each family"), node);
            });
        }
    }

    /// Proves the leaf at `position`, which must be within the tree's depth.
    pub fn path(&self, position: Position) -> Path {
        let sibling = |(level, nodes): (usize, &Level)| nodes.get((position >> level) ^ 1);
        Path { position, siblings: self.below_top().iter().enumerate().map(sibling).collect() }
    }

    /// Proves the leaves at `positions`, which must ascend strictly. Any of them may be absent.
    pub fn multiproof(&self, positions: impl IntoIterator<Item = Position>) -> Multiproof {
        let mut known: Vec<_> = positions.into_iter().filter(|&at| self.holds(at)).collect();
        let mut siblings = Vec::new();
        for nodes in self.below_top() {
            for family in known.chunk_by(|left, right| left / 2 == right / 2) {
                if let [only_child] = family {
                    siblings.push(nodes.get(only_child ^ 1));
                }
            }
            known.iter_mut().for_each(|index| *index /= 2);
            known.dedup();
        }
        if known.is_empty() {
            siblings.push(self.top());
        }
        Multiproof { depth: self.depth(), siblings }
    }

    fn depth(&self) -> u8 {
        self.below_top().len() as u8
    }

    fn below_top(&self) -> &[Level] {
        &self.levels[..self.levels.len() - 1]
    }

    fn top(&self) -> Hash {
        self.levels[self.levels.len() - 1].get(0)
    }

    fn holds(&self, position: Position) -> bool {
        depth_for(position) <= self.depth()
    }

    /// Makes the whole tree the left half of a new one.
    fn deepen(&mut self) {
        let mut level = Level::default();
        level.set(0, Hash::node(self.top(), Hash::EMPTY));
        self.levels.push(level);
    }
}
