//! Tables that are found by position, since the loop looks in them many times for each call.

use kedge_ledger::ShardId;

/// One `T` for each shard, which is the default until it is changed.
#[derive(Default)]
pub(crate) struct ByShard<T>(Vec<T>);

/// Values whose positions are used again, the last one freed first, while it is still in the cache.
pub(crate) struct Slab<T> {
    values: Vec<Option<T>>,
    free: Vec<u32>,
}

impl<T: Default> ByShard<T> {
    pub(crate) fn of(&mut self, shard: ShardId) -> &mut T {
        if shard.index() >= self.0.len() {
            self.0.resize_with(shard.index() + 1, T::default);
        }
        &mut self.0[shard.index()]
    }

    pub(crate) fn get(&self, shard: ShardId) -> Option<&T> {
        self.0.get(shard.index())
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (ShardId, &T)> {
        ShardId::first(self.0.len()).zip(&self.0)
    }

    /// The shards whose values pass a `test`.
    pub(crate) fn select(&self, test: impl Fn(&T) -> bool) -> Vec<ShardId> {
        self.iter().filter(|(_, it)| test(it)).map(|(shard, _)| shard).collect()
    }
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { values: Vec::new(), free: Vec::new() }
    }
}

impl<T> Slab<T> {
    pub(crate) fn insert(&mut self, value: T) -> u32 {
        let position = self.free.pop().unwrap_or_else(|| {
            self.values.push(None);
            self.values.len() as u32 - 1
        });
        self.values[position as usize] = Some(value);
        position
    }

    pub(crate) fn get(&self, position: u32) -> Option<&T> {
        self.values.get(position as usize)?.as_ref()
    }

    pub(crate) fn get_mut(&mut self, position: u32) -> Option<&mut T> {
        self.values.get_mut(position as usize)?.as_mut()
    }

    pub(crate) fn remove(&mut self, position: u32) -> Option<T> {
        self.values.get_mut(position as usize)?.take().inspect(|_| self.free.push(position))
    }
}
