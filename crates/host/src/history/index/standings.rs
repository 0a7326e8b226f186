//! How each account stands at some point within a block.

use std::mem;

use kedge_ledger::{AccountId, Change, Standing};
use kedge_locality::{ahead, prefetch, spread};

/// A hash table that has each standing beside its account, so that a lookup costs one cache miss.
/// These accounts exist, so no stranger chose their numbers.
pub(super) struct Standings {
    slots: Vec<Slot>,
    count: usize,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    /// The account's number plus one, or zero if the slot is empty.
    tag: u64,
    standing: Option<Standing>,
}

#[allow(clippy::arithmetic_side_effects, reason = "they are positions, and numbers of 44 bits")]
impl Standings {
    /// As they were before the block that made these `changes`.
    pub(super) fn before(changes: &[Change]) -> Self {
        let mut standings = Self::with_room(changes.len());
        let (slots, count) = (standings.slots.as_ptr(), standings.slots.len());
        let ask = |change: &Change| {
            let slot = slots.wrapping_add(home(tag_of(change.id), count));
            kedge_locality::prefetch_address(slot.cast());
        };
        ahead(changes, ask).for_each(|change| *standings.get_mut(change.id) = change.before);
        standings
    }

    /// Starts to bring the account's slot into the cache.
    #[inline]
    pub(super) fn prefetch(&self, id: AccountId) {
        prefetch(&self.slots[home(tag_of(id), self.slots.len())]);
    }

    /// It has nothing for an account that is not open yet.
    #[inline(always)]
    pub(super) fn get_mut(&mut self, id: AccountId) -> &mut Option<Standing> {
        let tag = tag_of(id);
        let mut at = self.position(tag);
        if self.slots[at].tag == 0 {
            if 2 * self.count >= self.slots.len() {
                self.grow();
                at = self.position(tag);
            }
            self.count += 1;
            self.slots[at].tag = tag;
        }
        &mut self.slots[at].standing
    }

    fn with_room(accounts: usize) -> Self {
        Self { slots: vec![Slot::default(); 2 * accounts + 4], count: 0 }
    }

    /// The slot that has `tag`, or else the empty one where it belongs.
    #[inline]
    fn position(&self, tag: u64) -> usize {
        let mut at = home(tag, self.slots.len());
        while ![tag, 0].contains(&self.slots[at].tag) {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        at
    }

    #[cold]
    fn grow(&mut self) {
        let old = mem::replace(self, Self::with_room(self.slots.len()));
        self.count = old.count;
        for slot in old.slots.into_iter().filter(|slot| slot.tag != 0) {
            let at = self.position(slot.tag);
            self.slots[at] = slot;
        }
    }
}

#[inline]
fn tag_of(id: AccountId) -> u64 {
    id.get().saturating_add(1)
}

#[inline]
fn home(tag: u64, slots: usize) -> usize {
    ((spread(tag) >> u32::BITS).wrapping_mul(slots as u64) >> u32::BITS) as usize
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Amount, testing::account};

    use super::*;

    #[test]
    fn accounts_that_no_change_names_begin_with_nothing_and_displace_no_other() {
        let standing = |number| Standing { balance: Amount(number), ..Standing::default() };
        let change = |number| {
            let (id, after) = (account(number), Standing::default());
            Change { id, before: Some(standing(number)), after, prior: None }
        };
        let mut standings = Standings::before(&Vec::from_iter((0..50).map(change)));
        for number in 50..1000 {
            assert_eq!(standings.get_mut(account(number)).replace(standing(number)), None);
        }
        (0..1000).for_each(|it| assert_eq!(*standings.get_mut(account(it)), Some(standing(it))));
    }
}
