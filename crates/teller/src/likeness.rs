//! Telling a resend from another request that has the same digest.
//!
//! A digest is so short that a caller can find two requests with one. So a replay is also held against
//! the request in the block, and against its [`Fingerprint`] for the terms that no step shows.
//! While the block cannot be read, a transfer is held against its debits, which members have in their indexes.

use std::{sync::Arc, time::Duration};

use kedge_ledger::{
    AccountId, Amount, Debit, Digest, Key, KeyUse, KeyedRequest, Leg, Nonce, Order, OrderId,
    Outcome, Place, Reference, Seen, Step, Timestamp,
};
use kedge_service::{Executed, Recorded};

use crate::{
    Capture, Change, Failure, Keyed, Kind, Teller,
    calls::{Item, ItemId},
    fingerprint::Fingerprint,
    follow::{CANCELLED, is_told_by},
    inquiry::{Entry, Topic},
    refunded_leg,
    task::{Work, legs_of},
};

/// About the longest time from a call to its block.
const MAX_DELAY_S: u64 = 60;

/// Tells whether a procedure can have signed a request. What it reads from the ledger is left open.
#[derive(Clone)]
pub(crate) struct Likeness {
    /// The caller's. The writes that a procedure makes under keys of its own are not judged.
    pub(crate) key: Key,
    pub(crate) fingerprint: Option<Fingerprint>,
    fits: Arc<dyn Fn(&Executed) -> bool + Send + Sync>,
}

/// A key's use that has a write's digest or looks plain, while its request is being read.
#[derive(Debug)]
pub(crate) struct Lookalike {
    /// Whether its block has shown that it is neither a plain payment nor a cancellation.
    pub(crate) is_odd: bool,
    /// How many of its debits are being read in place of its block.
    pub(crate) unread_legs: u8,
    /// Those that have been read and are the resend's own, by leg.
    pub(crate) debits: Vec<Option<Debit>>,
    pub(crate) seen: Seen,
    pub(crate) row: KeyUse,
    pub(crate) is_final: bool,
}

impl Likeness {
    /// A block shows only when a hold ends, and that was counted by its teller's clock. So a lifetime is
    /// called another only if one that fits the block has the `digest_with` it, and this one does not fit.
    pub(crate) fn of_hold(
        (leg, lifetime): (Leg, Duration),
        keyed: &Keyed,
        digest_with: impl Fn(Duration) -> Digest + Send + Sync + 'static,
    ) -> Self {
        let deadline = keyed.deadline;
        Self::with_any_deadline(keyed, move |Executed { request, time, .. }| {
            let [Step::Hold { leg: held, expires }] = request.steps[..] else { return false };
            let left_s = Duration::from_micros(expires.0.saturating_sub(time.0)).as_secs();
            let mut fitting_s = left_s.saturating_sub(MAX_DELAY_S)..=left_s + MAX_DELAY_S;
            (held, request.deadline) == (leg, deadline)
                && (fitting_s.contains(&lifetime.as_secs())
                    || fitting_s.all(|it| digest_with(Duration::from_secs(it)) != request.digest))
        })
        .with_terms(keyed, &(leg, lifetime.as_micros()))
    }

    pub(crate) fn of_ending(hold: OrderId, capture: Option<Capture>, keyed: &Keyed) -> Self {
        let (mut whole, mut split) = (None, Vec::new());
        match &capture {
            Some(Capture::Payee { amount, reference }) => whole = Some((*amount, *reference)),
            Some(Capture::Split(all)) => {
                split.extend(all.iter().map(|it| (it.to, it.amount, it.reference)))
            }
            None => {}
        }
        // A capture's deadline is at most its hold's time.
        let deadline = keyed.deadline.unwrap_or(Timestamp(u64::MAX));
        Self::with_any_deadline(keyed, move |Executed { request, .. }| {
            let legs = Vec::from_iter(legs_of(&request.steps));
            let pays_alike = match (&capture, &legs[..]) {
                // The capture of a hold that had ended is signed as a release.
                (_, []) => true,
                (Some(Capture::Payee { amount, reference }), [leg]) => {
                    has_terms(leg, *amount, *reference)
                }
                (Some(Capture::Split(payouts)), legs) => {
                    let asked = payouts.iter().map(|it| (it.to, it.amount, it.reference));
                    asked.eq(legs.iter().map(|it| (it.payee, it.amount, it.reference)))
                }
                _ => false,
            };
            request.steps.first() == Some(&Step::Release(hold))
                && request.deadline.unwrap_or(Timestamp(u64::MAX)) <= deadline
                && pays_alike
        })
        .with_terms(keyed, &(hold, whole, split))
    }

    pub(crate) fn of_refund(
        refunded: OrderId,
        (amount, reference): (Option<Amount>, Reference),
        keyed: &Keyed,
    ) -> Self {
        Self::new(keyed, move |request| {
            let ([Step::Pay(leg)], Some(key)) = (&request.steps[..], request.second_key) else {
                return false;
            };
            refunded_leg(key, leg) == Some(refunded) && has_terms(leg, amount, reference)
        })
    }

    pub(crate) fn of_exchange(sell: Leg, buy: Leg, keyed: &Keyed) -> Self {
        // Each attempt has a deadline of its own.
        Self::with_any_deadline(keyed, move |Executed { request, .. }| {
            let [Step::Pay(sold), Step::Pay(bought)] = request.steps[..] else { return false };
            (sold, Leg { payer: buy.payer, ..bought }) == (sell, buy)
        })
        .with_terms(keyed, &(sell, buy))
    }

    pub(crate) fn of_change(account: AccountId, change: Change, keyed: &Keyed) -> Self {
        Self::new(keyed, move |request| {
            let till = |step: &Step| match *step {
                Step::Limit { till, .. } => Some(till),
                _ => None,
            };
            let till = request.steps.iter().find_map(till).unwrap_or(account);
            // Tellers of different versions put the steps in different orders.
            let steps = change.steps(account, Some(till));
            steps.len() == request.steps.len() && steps.iter().all(|it| request.steps.contains(it))
        })
    }

    fn new(keyed: &Keyed, fits: impl Fn(&KeyedRequest) -> bool + Send + Sync + 'static) -> Self {
        let deadline = keyed.deadline;
        Self::with_any_deadline(keyed, move |it| {
            it.request.deadline == deadline && fits(&it.request)
        })
    }

    fn with_any_deadline(
        keyed: &Keyed,
        fits: impl Fn(&Executed) -> bool + Send + Sync + 'static,
    ) -> Self {
        let (key, metadata) = (keyed.key, keyed.metadata.clone());
        let fits = Arc::new(move |it: &Executed| it.request.metadata == metadata && fits(it));
        Self { key, fingerprint: None, fits }
    }

    fn with_terms(self, keyed: &Keyed, terms: &impl borsh::BorshSerialize) -> Self {
        let all = (terms, keyed.deadline, &keyed.metadata);
        Self { fingerprint: Some(Fingerprint::of_terms(self.key, &all)), ..self }
    }

    fn admits(&self, executed: &Executed) -> bool {
        let both = self.fingerprint.zip(Fingerprint::of(&executed.request));
        executed.request.id.key != self.key
            || ((self.fits)(executed) && both.is_none_or(|(ours, its)| ours.has_terms_of(its)))
    }
}

impl Item {
    /// The id of a leg of the payment that has used this task's key.
    pub(crate) fn lookalike_leg(&self, leg: u8) -> Option<OrderId> {
        let first = self.lookalike.as_ref()?.row.first?.nonce;
        let nonce = Nonce(first.0.saturating_add(leg.into()));
        Some(OrderId { payer: self.work.key()?.scope, nonce })
    }

    /// Whether `debit` pays what this task's `leg` asks for, if it is the record at that position of
    /// the key's request.
    fn agrees_with(&self, leg: u8, debit: &Recorded) -> Option<bool> {
        let (found, ours) = (self.lookalike.as_ref()?, self.work.request()?);
        let (Step::Pay(asked), Order::Pay(paid)) =
            (ours.steps.get(usize::from(leg))?, debit.record.order()?)
        else {
            return None;
        };
        let (end, legs_left) = (found.row.place, ours.steps.len() as u32 - u32::from(leg));
        let place = Place { index: end.index.checked_sub(legs_left)?, ..end };
        (debit.place == place).then_some(
            (asked.payee, asked.amount, asked.reference)
                == (paid.payee, paid.amount, paid.reference),
        )
    }
}

impl Lookalike {
    pub(crate) fn new(seen: Seen, row: KeyUse, is_final: bool) -> Self {
        Self { is_odd: false, unread_legs: 0, debits: Vec::new(), seen, row, is_final }
    }

    /// The debits of a resend's legs after the first, if all have been read.
    pub(crate) fn later_debits(&self) -> Option<Vec<Debit>> {
        let all: Vec<Debit> = self.debits.iter().copied().collect::<Option<_>>()?;
        Some(all.get(1..)?.to_vec())
    }
}

impl Teller {
    /// Goes on with a key that is used. The other kinds of write have their request read anyway.
    pub(crate) fn handle_lookalike(&mut self, id: ItemId, found: Lookalike) {
        let Some(item) = self.calls.get(id) else { return };
        let is_plain_replay = item.work.request().is_some_and(|it| {
            it.digest == found.row.digest && !it.steps.is_empty() && Kind::of(it).is_none()
        });
        // Only tellers mark their digests, so the row of an owner's own request can mislead.
        let goes_by_row = matches!(item.work, Work::ReadKey { with_content, .. } if !with_content || found.row.outcome == CANCELLED);
        let is_doubtful = is_plain_replay || (goes_by_row && is_told_by(found.row));
        item.lookalike = Some(Box::new(found));
        if is_doubtful && self.calls.parent_of(id).is_none() {
            self.limit_comparison(Topic::Likeness, id);
            return self.enqueue(Topic::Likeness, id.into());
        }
        self.accept_lookalike(id);
    }

    /// Goes on without the key's block. A request that left no record for each leg has only its digest.
    pub(crate) fn compare_debits(&mut self, id: ItemId) {
        let Some(item) = self.calls.get(id) else { return };
        let Some(found) = item.lookalike.as_mut().filter(|it| it.unread_legs == 0) else { return };
        let legs = item.work.request().map_or(0, |it| it.steps.len() as u8);
        let has_debits =
            found.row.first.is_some() && found.row.outcome == Outcome::Done { records: legs };
        if legs == 0 || !has_debits {
            return self.accept_lookalike(id);
        }
        (found.unread_legs, found.debits) = (legs, vec![None; legs.into()]);
        self.limit_comparison(Topic::Debit, id);
        (0..legs).for_each(|leg| self.enqueue(Topic::Debit, Entry { item: id, leg }));
    }

    /// Takes two members' word for a leg's `debit`, or goes on without it.
    pub(crate) fn handle_debit(&mut self, Entry { item: id, leg }: Entry, debit: Option<Recorded>) {
        let Some(item) = self.calls.get(id).filter(|it| it.awaits(Topic::Debit)) else { return };
        let agrees = debit.and_then(|it| item.agrees_with(leg, &it));
        if agrees == Some(false) {
            return self.calls.fail(id, Failure::KeyReused);
        }
        let found = item.lookalike.as_mut().expect("it awaits debits");
        found.debits[usize::from(leg)] = agrees.and(debit).and_then(|it| Debit::of(&it.record));
        found.unread_legs -= 1;
        if found.unread_legs == 0 {
            self.accept_lookalike(id);
        }
    }

    /// Takes the digest's word. A resend needs no block, since that may be in a store that is down.
    pub(crate) fn accept_lookalike(&mut self, id: ItemId) {
        if let Some(found) = self.calls.get(id).and_then(|item| item.lookalike.take()) {
            self.handle_used_key(id, *found);
        }
    }

    /// Tells whether a task can go on with what was `executed`. If that is another request, the task
    /// is refused, once the answer `has_witness`.
    pub(crate) fn check_likeness(
        &mut self,
        (topic, has_witness): (Topic, bool),
        id: ItemId,
        executed: Option<&Executed>,
    ) -> bool {
        if !self.calls.get(id).is_some_and(|item| item.awaits(topic)) {
            return false;
        }
        if let Some(found) = self.calls.get(id).and_then(|item| item.lookalike.as_mut()) {
            found.is_odd = executed.is_some_and(|it| Kind::of(&it.request).is_some());
        }
        if executed.is_none_or(|it| self.can_have_signed(id, it)) {
            return true;
        }
        if has_witness {
            self.calls.fail(id, Failure::KeyReused);
        } else if let Some(item) = self.calls.get(id) {
            item.needs_witness = true;
            self.enqueue(topic, id.into());
        }
        false
    }

    /// That of the procedure which a task is part of.
    pub(crate) fn likeness_for(&mut self, id: ItemId) -> Option<Likeness> {
        match &self.calls.get(self.calls.parent_of(id)?)?.work {
            Work::Run(procedure) => procedure.likeness.clone(),
            _ => None,
        }
    }

    fn can_have_signed(&mut self, id: ItemId, executed: &Executed) -> bool {
        let (parent, theirs) = (self.calls.parent_of(id), &executed.request);
        let likeness = self.likeness_for(id);
        match self.calls.get(id).map(|item| &item.work) {
            Some(Work::Write(ours)) if ours.digest == theirs.digest && parent.is_none() => {
                (ours.deadline, &ours.metadata, &ours.steps)
                    == (theirs.deadline, &theirs.metadata, &theirs.steps)
            }
            Some(Work::Write(KeyedRequest { digest, .. }) | Work::Replay { digest, .. }) => {
                *digest != theirs.digest || likeness.is_none_or(|it| it.admits(executed))
            }
            _ => true,
        }
    }
}

/// With no `amount`, the call took whatever was left.
fn has_terms(leg: &Leg, amount: Option<Amount>, reference: Reference) -> bool {
    amount.is_none_or(|it| it == leg.amount) && leg.reference == reference
}
