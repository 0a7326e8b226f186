//! Choosing the slots of new accounts and holds.
//!
//! The transition function checks each slot, so a wrong one costs its request a retry and nothing
//! more. A new leader therefore needs nothing from the last: it looks at the accounts.
//!
//! A rebuild loses accounts and holds whose numbers callers have, and nobody knows which. So every
//! shard then goes on in a fresh range, since any of them can come to have the rebuilt one's buckets.

mod ranges;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    ops::Range,
};

use kedge_ledger::{AccountId, BucketId, Currency, KeyedRequest, Requests, Step};

use self::ranges::Ranges;
use crate::{AccountSettings, Chain, context::Context};

/// One in so many of a shard's holds is kept for the payers that have fewer than [`FEW_HOLDS`].
const RESERVED_PART: u64 = 8;
const FEW_HOLDS: u64 = 4;

#[derive(Default)]
pub(super) struct Dealer {
    /// The slots of requests that are not yet applied.
    dealt: BTreeSet<AccountId>,
    /// The payer of each hold among those, and how many each such payer has.
    payers: BTreeMap<AccountId, AccountId>,
    holds_by_payer: BTreeMap<AccountId, u64>,
    /// Whether this leader has the rosters under which earlier ones adopted buckets.
    is_informed: bool,
    /// The roster's renewals and the first dealt number when the cursors were set.
    renewals: u32,
    first_dealt: u64,
    cursors: BTreeMap<BucketId, Cursors>,
}

/// Where a bucket's slots are dealt, and where the next searches begin.
struct Cursors {
    range: Range<u32>,
    /// No slot from here on is dealt until more openings are final.
    reach: u32,
    empty: u32,
    ended: BTreeMap<Currency, u32>,
}

impl Dealer {
    /// A slot for each request that needs one, by position. The slots stay apart until [`take_back`](Self::take_back).
    pub(super) fn deal(
        &mut self,
        context: &Context,
        chain: &Chain,
        batch: &Requests,
    ) -> Vec<(u16, u32)> {
        let (roster, mut settings) = (&context.roster, context.settings.accounts);
        let signed = roster.policy().map_or(0, |policy| policy.first_dealt);
        settings.first_dealt = settings.first_dealt.max(signed);
        let settings = &settings;
        self.is_informed = self.is_informed || knows_what_the_log_does(context, chain);
        if !self.is_informed || roster.edition().0 < chain.finality().rebuilds.into() {
            return Vec::new();
        }
        if (self.renewals, self.first_dealt) != (roster.renewals(), settings.first_dealt) {
            (self.renewals, self.first_dealt) = (roster.renewals(), settings.first_dealt);
            self.cursors.clear();
        }
        let deal = |(position, request): (u16, &KeyedRequest)| {
            let step = request.steps.iter().find(|step| step.needs_slot())?;
            let payer = step.payers().next();
            if payer.is_some_and(|payer| !self.has_room_for_hold(settings, chain, payer)) {
                return None;
            }
            let account = self.choose(settings, chain, request.id.scope.bucket(), step)?;
            self.dealt.insert(account);
            if let Some(payer) = payer {
                self.payers.insert(account, payer);
                let count = self.holds_by_payer.entry(payer).or_default();
                *count = count.saturating_add(1);
            }
            Some((position, account.slot()))
        };
        (0..=u16::MAX).zip(&batch.requests).filter_map(deal).collect()
    }

    /// The request that was dealt `account` has been applied. If it left the slot empty, another gets it.
    pub(super) fn take_back(&mut self, chain: &Chain, account: AccountId) {
        self.dealt.remove(&account);
        if let Some(payer) = self.payers.remove(&account)
            && let Some(count @ 2..) = self.holds_by_payer.remove(&payer)
        {
            self.holds_by_payer.insert(payer, count.saturating_sub(1));
        }
        if let (Ok(None), Some(it)) =
            (chain.account(account), self.cursors.get_mut(&account.bucket()))
        {
            it.empty = it.empty.min(account.slot());
        }
    }

    fn has_room_for_hold(
        &self,
        settings: &AccountSettings,
        chain: &Chain,
        payer: AccountId,
    ) -> bool {
        let all = chain.index().live_holds().saturating_add(self.payers.len() as u64);
        let pending = self.holds_by_payer.get(&payer).copied().unwrap_or(0);
        let own = chain.index().live_holds_of(payer).saturating_add(pending);
        gets_a_hold(own, all, settings.live_holds)
    }

    fn choose(
        &mut self,
        settings: &AccountSettings,
        chain: &Chain,
        bucket: BucketId,
        step: &Step,
    ) -> Option<AccountId> {
        if !chain.books().holds(bucket) {
            return None;
        }
        let ranges = Ranges::new(settings, chain, bucket);
        let cursors = match self.cursors.entry(bucket) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(place) => {
                let range @ Range { start, .. } = ranges.after(self.renewals)?;
                let reach = start.saturating_add(ranges.lead());
                place.insert(Cursors { range, reach, empty: start, ended: BTreeMap::new() })
            }
        };
        let range = cursors.range.clone();
        let is_taken = |slot| {
            let account = bucket.account(slot);
            account.is_ok_and(|it| self.dealt.contains(&it) || chain.account(it) != Ok(None))
        };
        cursors.empty = end_of_run(cursors.empty, ranges.lead(), is_taken);
        if let Step::Hold { leg, .. } = step {
            // An account keeps its currency, because readers take that for its past balances too.
            let cursor = cursors.ended.get(&leg.currency).copied().unwrap_or(range.start);
            // A restored ledger has ended holds further on, in what will be a later range.
            let used = range.start..cursors.empty.max(cursor).min(range.end);
            // The search goes round, so it meets a dealt slot only once it has dealt all the others.
            let ended = chain.index().ended_hold(bucket, leg.currency, cursor, used);
            let ended = ended.and_then(|slot| bucket.account(slot).ok());
            if let Some(account) = ended.filter(|it| !self.dealt.contains(it)) {
                cursors.ended.insert(leg.currency, account.slot().saturating_add(1));
                return Some(account);
            }
        }
        if cursors.empty >= cursors.reach {
            cursors.reach = ranges.extend_by_final(cursors.reach);
        }
        // The next range may have lost numbers.
        bucket.account(cursors.empty).ok().filter(|_| cursors.empty < cursors.reach.min(range.end))
    }
}

/// Whether a payer that has its `own` of `all` a shard's holds gets another.
///
/// It gets no more than it leaves room for, so one alone takes half of the `limit` at most. A few
/// payers could so take it all between them, and therefore its last part is kept from them.
fn gets_a_hold(own: u64, all: u64, limit: u64) -> bool {
    let left = limit.saturating_sub(all);
    own < left && (own < FEW_HOLDS || left > limit / RESERVED_PART)
}

fn knows_what_the_log_does(context: &Context, chain: &Chain) -> bool {
    context.roster.edition() >= chain.edition()
        && chain.last_anchor().is_none_or(|it| context.knows_roster_of(&it.main.block))
}

/// A free slot from `start` on, which is `start` or follows a taken one. It takes ever longer strides,
/// so it may pass a gap that is shorter than the longest.
fn end_of_run(start: u32, longest_stride: u32, is_taken: impl Fn(u32) -> bool) -> u32 {
    let (mut taken, mut free, mut stride) = (start, start, 1u32);
    while is_taken(free) {
        (taken, free) = (free, free.saturating_add(stride));
        stride = stride.saturating_mul(2).min(longest_stride);
    }
    while free.abs_diff(taken) > 1 {
        let middle = taken.midpoint(free);
        *if is_taken(middle) { &mut taken } else { &mut free } = middle;
    }
    free
}

#[cfg(test)]
#[path = "dealer_tests.rs"]
mod tests;
