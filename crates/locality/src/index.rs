//! A hash table of places in somebody else's list.

use std::mem;

use crate::{WINDOW, prefetch};

/// It has at least so many slots for each entry, so that a search seldom leaves its cache line.
const SLOTS_PER_ENTRY: usize = 2;
const FEWEST_SLOTS: usize = 16;

/// Finds the items of a list by their hashes. It holds no keys, so an entry takes eight bytes, and
/// unlike the standard table it can be told which entry will be wanted.
///
/// Only the upper half of a hash is used. Where strangers choose the keys, it must have a secret seed.
#[derive(Clone, Debug, Default)]
pub struct HashIndex {
    /// The upper half of a hash, over a place plus one. An empty slot is zero.
    slots: Vec<u64>,
    count: usize,
}

impl HashIndex {
    /// Makes room for about so many entries in all.
    pub fn reserve(&mut self, entries: usize) {
        if entries * SLOTS_PER_ENTRY > self.slots.len() {
            self.resize((entries + entries / 4) * SLOTS_PER_ENTRY);
        }
    }

    /// How many entries it has.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Starts to bring the slot for `hash` into the cache.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        if let Some(slot) = self.slots.get(self.home(hash)) {
            prefetch(slot);
        }
    }

    /// A place that was added with `hash`, and of which `is_it` holds.
    #[inline]
    pub fn find(&self, hash: u64, mut is_it: impl FnMut(u32) -> bool) -> Option<u32> {
        let mut at = self.home(hash);
        loop {
            let slot = *self.slots.get(at)?;
            let place = (slot as u32).checked_sub(1)?;
            if (slot ^ hash) >> u32::BITS == 0 && is_it(place) {
                return Some(place);
            }
            at = self.after(at);
        }
    }

    /// Adds a place, whether or not an equal item has one.
    #[inline]
    pub fn insert(&mut self, hash: u64, place: u32) {
        self.count += 1;
        if self.count * SLOTS_PER_ENTRY > self.slots.len() {
            self.resize(2 * self.slots.len());
        }
        self.put(hash >> u32::BITS << u32::BITS | u64::from(place + 1));
    }

    #[cold]
    fn resize(&mut self, slots: usize) {
        let old = mem::replace(&mut self.slots, vec![0; slots.max(FEWEST_SLOTS)]);
        old.into_iter().filter(|&slot| slot != 0).for_each(|slot| self.put(slot));
    }

    #[inline]
    fn put(&mut self, slot: u64) {
        let mut at = self.home(slot);
        while self.slots[at] != 0 {
            at = self.after(at);
        }
        self.slots[at] = slot;
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        ((hash >> u32::BITS).wrapping_mul(self.slots.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }
}

/// Adds hashes and their places, a window at a time.
impl Extend<(u64, u32)> for HashIndex {
    fn extend<I: IntoIterator<Item = (u64, u32)>>(&mut self, entries: I) {
        let (mut window, mut count) = ([(0, 0); WINDOW], 0);
        for entry in entries {
            self.prefetch(entry.0);
            let (hash, place) = mem::replace(&mut window[count % WINDOW], entry);
            if count >= WINDOW {
                self.insert(hash, place);
            }
            count += 1;
        }
        window.into_iter().take(count).for_each(|(hash, place)| self.insert(hash, place));
    }
}

/// Spreads numbers evenly. It is SplitMix64, which gives no two numbers the same hash. Files
/// are sorted by it, so it must never change.
#[inline]
pub fn spread(number: u64) -> u64 {
    let mixed = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

/// The number that [`spread`] gives this hash.
pub fn unspread(hash: u64) -> u64 {
    let mixed = (hash ^ hash >> 31 ^ hash >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
    let mixed = (mixed ^ mixed >> 27 ^ mixed >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
    (mixed ^ mixed >> 30 ^ mixed >> 60).wrapping_sub(0x9e37_79b9_7f4a_7c15)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_is_found_and_no_other_however_the_hashes_collide() {
        let hashes: [fn(u64) -> u64; 4] = [spread, |_| 0, |_| u64::MAX, |it| spread(it % 7)];
        for (hash, count) in hashes.into_iter().flat_map(|it| [0, 1, 63, 64, 700].map(|n| (it, n)))
        {
            let items = Vec::from_iter((0..count).map(|it| 2 * it));
            let (mut singly, mut together) = (HashIndex::default(), HashIndex::default());
            let entries = || items.iter().map(|&it| hash(it)).zip(0..);
            entries().for_each(|(hash, place)| singly.insert(hash, place));
            together.reserve(20);
            together.extend(entries());
            for (index, wanted) in [&singly, &together].map(|it| (it, 0..2 * count + 2)) {
                assert_eq!(index.count(), items.len());
                for item in wanted {
                    let found = index.find(hash(item), |place| items[place as usize] == item);
                    assert_eq!(found, items.binary_search(&item).ok().map(|it| it as u32));
                }
            }
        }
    }
}
