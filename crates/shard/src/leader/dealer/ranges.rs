//! Which slots of a bucket no lost block can have used.
//!
//! Each renewal of the roster has a range, which is the upper half of an earlier one. A leader deals no
//! slot that is more than the [lead](Ranges::lead) past its range's start or past a final account. So
//! the accounts show how far each earlier range may have reached, and a new one begins beyond that.

use std::ops::Range;

use kedge_ledger::{BUCKETS, BucketId};

use crate::{AccountSettings, Chain};

/// The lead is one in so many of the slots that are dealt.
const LEAD_PART: u32 = 1 << 12;

pub(super) struct Ranges<'a> {
    chain: &'a Chain,
    bucket: BucketId,
    /// The first slot that is ever dealt.
    first: u32,
}

impl<'a> Ranges<'a> {
    pub(super) fn new(settings: &AccountSettings, chain: &'a Chain, bucket: BucketId) -> Self {
        let first = settings.first_dealt.saturating_sub(bucket.get()).div_ceil(BUCKETS as u64);
        Self { chain, bucket, first: first.min(BucketId::SLOTS.into()) as u32 }
    }

    /// The most new slots that are dealt ahead of finality. By default it is about 65,000.
    pub(super) fn lead(&self) -> u32 {
        self.room().div_ceil(LEAD_PART).max(1)
    }

    /// The slots that are dealt after so many `renewals`, unless that depends on openings which can
    /// still be lost. Every later leader must find a start that is no lower.
    pub(super) fn after(&self, renewals: u32) -> Option<Range<u32>> {
        let (whole, start) = (self.whole(renewals), self.start(renewals, &|_| true));
        let is_settled =
            start == whole.start || start == self.start(renewals, &|slot| self.is_final(slot));
        is_settled.then_some(start..whole.end.max(start))
    }

    /// How far a range that had this `reach` may now be dealt.
    pub(super) fn extend_by_final(&self, reach: u32) -> u32 {
        self.extend(reach, &|slot| self.is_final(slot))
    }

    /// The ranges begin at 0, 1/2, 1/4, 3/4, 1/8 and so on of the way to the last slot.
    fn whole(&self, renewals: u32) -> Range<u32> {
        let share = u64::from(renewals.reverse_bits());
        let offset = u64::from(self.room()).saturating_mul(share) >> u32::BITS;
        let start = self.first.saturating_add(offset as u32);
        let halvings = u32::BITS.saturating_sub(renewals.leading_zeros());
        start..start.saturating_add(self.room() >> halvings)
    }

    /// The first slot of a range that those around it cannot have reached, by the accounts that count.
    fn start(&self, renewals: u32, counts: &impl Fn(u32) -> bool) -> u32 {
        let Some(top_bit) = renewals.checked_ilog2() else { return self.first };
        let outer = self.start(renewals ^ (1 << top_bit), counts);
        self.extend(outer.saturating_add(self.lead()), counts).max(self.whole(renewals).start)
    }

    /// Moves `reach` to the lead past each account below it, up to one that does not count.
    fn extend(&self, mut reach: u32, counts: &impl Fn(u32) -> bool) -> u32 {
        let (residents, lead) = (self.chain.residents(self.bucket), self.lead());
        loop {
            let last_slot = reach.saturating_sub(1);
            let search = || {
                let slots = residents.from(reach.saturating_sub(lead)).map(|(slot, _)| slot);
                slots.take_while(|&slot| slot < reach && counts(slot)).last()
            };
            let is_full = residents.get(last_slot).is_some() && counts(last_slot);
            let Some(last) = is_full.then_some(last_slot).or_else(search) else { return reach };
            reach = last.saturating_add(1).saturating_add(lead);
        }
    }

    fn is_final(&self, slot: u32) -> bool {
        self.bucket.account(slot).is_ok_and(|it| !self.chain.has_unfinal_opening(it))
    }

    fn room(&self) -> u32 {
        BucketId::SLOTS.saturating_sub(self.first)
    }
}
