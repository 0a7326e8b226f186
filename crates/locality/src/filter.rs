//! Telling from one word that a set lacks an item.

use crate::prefetch;

/// With so many, about one probe in a hundred matches falsely.
const ITEMS_PER_WORD: usize = 5;

/// A Bloom filter in which an item sets four bits of one word. So a probe is one load, and a branch that
/// nearly always goes the same way.
#[derive(Clone, Debug, Default)]
pub struct WordFilter(Vec<u64>);

impl WordFilter {
    /// An empty one, for up to so many items.
    pub fn with_capacity(items: usize) -> Self {
        Self(vec![0; items.div_ceil(ITEMS_PER_WORD)])
    }

    /// How many items it was made for. More only make it match more often.
    #[inline]
    pub fn capacity(&self) -> usize {
        self.0.len() * ITEMS_PER_WORD
    }

    /// Adds an item. It must have been made for at least one.
    #[inline]
    pub fn insert(&mut self, hash: u64) {
        let at = self.position(hash);
        self.0[at] |= bits(hash);
    }

    /// Whether an item with this hash may have been added.
    #[inline]
    pub fn may_have(&self, hash: u64) -> bool {
        self.0.get(self.position(hash)).is_some_and(|word| bits(hash) & !word == 0)
    }

    /// Starts to bring the word for `hash` into the cache.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.0.get(self.position(hash)).map(prefetch);
    }

    #[inline]
    fn position(&self, hash: u64) -> usize {
        ((hash >> u32::BITS).wrapping_mul(self.0.len() as u64) >> u32::BITS) as usize
    }
}

#[inline]
fn bits(hash: u64) -> u64 {
    1 << (hash & 63) | 1 << (hash >> 6 & 63) | 1 << (hash >> 12 & 63) | 1 << (hash >> 18 & 63)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spread;

    #[test]
    fn a_full_filter_has_every_item_and_few_others() {
        assert!(!WordFilter::default().may_have(0));
        let mut filter = WordFilter::with_capacity(10_000);
        (0..10_000).for_each(|it| filter.insert(spread(it)));
        assert!((0..10_000).all(|it| filter.may_have(spread(it))));
        assert!((10_000..20_000).filter(|&it| filter.may_have(spread(it))).count() < 200);
    }
}
