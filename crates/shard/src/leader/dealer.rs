//! Choosing the slots of new accounts and holds.
//!
//! The transition function checks each slot, so a wrong one costs its request a retry and nothing
//! more. A new leader therefore needs nothing from the last: it looks at the accounts.
//!
//! A rebuild loses accounts and holds whose numbers callers have, and nobody knows which. So every
//! shard then goes on in a fresh range, since any of them can come to have the rebuilt one's buckets.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use kedge_ledger::{AccountId, BUCKETS, BucketId, Currency, KeyedRequest, Requests, Step};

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
    /// The roster's renewals when the cursors were set.
    renewals: u32,
    cursors: BTreeMap<BucketId, Cursors>,
}

/// Where the next searches begin.
struct Cursors {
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
        let (roster, settings) = (&context.roster, &context.settings.accounts);
        self.is_informed = self.is_informed || knows_what_the_log_does(context, chain);
        if !self.is_informed || roster.edition().0 < chain.finality().rebuilds.into() {
            return Vec::new();
        }
        if std::mem::replace(&mut self.renewals, roster.renewals()) != self.renewals {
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

    /// Whether a request that is not yet applied may make this account.
    pub(super) fn has_dealt(&self, account: AccountId) -> bool {
        self.dealt.contains(&account)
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
        let first = settings.first_dealt.saturating_sub(bucket.get()).div_ceil(BUCKETS as u64);
        let range = range_after(self.renewals, first.min(BucketId::SLOTS.into()) as u32);
        let start = Cursors { empty: range.start, ended: BTreeMap::new() };
        let cursors = self.cursors.entry(bucket).or_insert(start);
        let is_taken = |slot| {
            let account = bucket.account(slot);
            account.is_ok_and(|it| self.dealt.contains(&it) || chain.account(it) != Ok(None))
        };
        cursors.empty = end_of_run(cursors.empty, is_taken);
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
        // The next range may have lost numbers.
        bucket.account(cursors.empty).ok().filter(|_| range.contains(&cursors.empty))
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

/// The slots that are dealt after so many `renewals`. Each range is the upper half of an earlier one:
/// they begin at 0, 1/2, 1/4, 3/4, 1/8 and so on of the way from `first` to the last slot.
fn range_after(renewals: u32, first: u32) -> Range<u32> {
    let room = BucketId::SLOTS.saturating_sub(first);
    let offset = u64::from(room).saturating_mul(renewals.reverse_bits().into()) >> u32::BITS;
    let start = first.saturating_add(offset as u32);
    let halvings = u32::BITS.saturating_sub(renewals.leading_zeros());
    start..start.saturating_add(room >> halvings)
}

/// A free slot from `start` on, which is `start` or follows a taken one. It looks at a number of slots
/// that is logarithmic in the distance, so it may pass a small gap.
fn end_of_run(start: u32, is_taken: impl Fn(u32) -> bool) -> u32 {
    let (mut taken, mut free, mut stride) = (start, start, 1u32);
    while is_taken(free) {
        (taken, free, stride) = (free, free.saturating_add(stride), stride.saturating_mul(2));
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
