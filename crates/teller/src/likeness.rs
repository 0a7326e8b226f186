//! Holding a resend against the request in its key's block.
//!
//! A row with the full digest of a payment needs none of this. But any other kind of digest is only its
//! signer's word, and a short one is so short that a caller can find two calls that have it. The steps
//! then decide, and with a short digest the [`Fingerprint`] does for the terms that no step shows.

use std::{sync::Arc, time::Duration};

use kedge_ledger::{
    AccountId, Amount, Digest, Key, KeyedRequest, Leg, Measure, OrderId, Reference, ScopedKey,
    Spelling, Step, StepSet, Timestamp,
};
use kedge_service::{Executed, refund_claim};

use crate::{
    Capture, Change, Failure, Keyed, Task, Teller,
    calls::{Item, ItemId},
    fingerprint::Fingerprint,
    inquiry::Topic,
    kind::are_alike,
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
    pub(crate) spelling: Option<Spelling>,
    pub(crate) fingerprint: Option<Fingerprint>,
    /// An entry's steps that work out their amounts.
    reckoned: Vec<Reckoning>,
    fits: Arc<dyn Fn(&Executed) -> bool + Send + Sync>,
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
                && (request.digest.is_full()
                    || fitting_s.contains(&lifetime.as_secs())
                    || !fitting_s
                        .any(|it| are_alike(digest_with(Duration::from_secs(it)), request.digest)))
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
            let of_payee = match request.steps.first() {
                Some(&Step::Capture { to: None, amount, reference, .. }) => {
                    Some((amount.map(|it| Amount(it.get())), reference))
                }
                _ => None,
            };
            let pays_alike = match (&capture, &legs[..]) {
                _ if of_payee.is_some() => legs.is_empty() && whole == of_payee,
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
            request.steps.first().and_then(Step::changed_hold) == Some(hold)
                && request.deadline.unwrap_or(Timestamp(u64::MAX)) <= deadline
                && pays_alike
        })
        .with_terms(keyed, &(hold, whole, split))
    }

    /// The digest covers how long a hold is to last. When it ends was counted by its teller's clock.
    pub(crate) fn of_steps(steps: &[Step], keyed: &Keyed) -> Self {
        let timeless = |step: &Step| {
            let mut step = *step;
            if let Step::Hold { expires, .. } | Step::Adjust { expires: Some(expires), .. } =
                &mut step
            {
                *expires = Timestamp(0);
            }
            step
        };
        let ours = Vec::from_iter(steps.iter().map(timeless));
        let fits = move |it: &KeyedRequest| it.steps.iter().map(timeless).eq(ours.iter().copied());
        Self { reckoned: steps.iter().filter_map(reckoning).collect(), ..Self::new(keyed, fits) }
    }

    pub(crate) fn of_refund(
        refunded: OrderId,
        (amount, reference): (Option<Amount>, Reference),
        keyed: &Keyed,
    ) -> Self {
        Self::new(keyed, move |request| {
            let Some((key, leg)) = refund_claim(request) else { return false };
            refunded_leg(key, &leg) == Some(refunded) && has_terms(&leg, amount, reference)
        })
    }

    pub(crate) fn of_exchange(sell: Leg, buy: Leg, keyed: &Keyed) -> Self {
        Self::new(keyed, move |request| {
            let [Step::Pay(sold), Step::Pay(bought)] = request.steps[..] else { return false };
            (sold, Leg { payer: buy.payer, ..bought }) == (sell, buy)
        })
        .with_terms(keyed, &(sell, buy))
    }

    pub(crate) fn of_change(account: AccountId, change: Change, keyed: &Keyed) -> Self {
        Self::new(keyed, move |request| {
            // A limit is the same whoever lends it.
            let gist = |step: &Step| match *step {
                Step::Limit { account, limit, .. } => Step::Min(account, limit),
                step => step,
            };
            let theirs = Vec::from_iter(request.steps.iter().map(gist));
            // Tellers of different versions put the steps in different orders.
            let steps = change.steps(account, Some(account));
            steps.len() == theirs.len() && steps.iter().all(|it| theirs.contains(&gist(it)))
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
        Self { key, spelling: None, fingerprint: None, reckoned: Vec::new(), fits }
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

/// The payer, payee and reference of a payment whose amount is worked out from balances.
pub type Reckoning = (AccountId, AccountId, Reference);

/// That of `step`, if it is such a payment.
pub fn reckoning(step: &Step) -> Option<Reckoning> {
    match *step {
        Step::Compute { measure: Measure::Exactly | Measure::Forced, less: StepSet(0), .. } => None,
        Step::Compute { leg, .. } => Some((leg.payer, leg.payee, leg.reference)),
        Step::Sweep { payer, payee, reference, .. } => Some((payer, payee, reference)),
        _ => None,
    }
}

impl Task {
    /// Its caller's payments whose amounts are worked out from balances.
    pub fn reckonings(&self) -> Vec<Reckoning> {
        match &self.0 {
            Work::Write(request) => request.steps.iter().filter_map(reckoning).collect(),
            Work::Run(it) => it.likeness.iter().flat_map(|it| &it.reckoned).copied().collect(),
            _ => Vec::new(),
        }
    }
}

impl Teller {
    /// Whether what a block has at a task's place can be the request that has used its key. A shard that
    /// has lost blocks gives their places to others.
    pub(crate) fn is_its_request(&mut self, id: ItemId, executed: Option<&Executed>) -> bool {
        let key = self.calls.get(id).and_then(|it| it.key_to_be_read());
        key.is_none_or(|key| executed.is_some_and(|it| it.request.keys().any(|it| it == key)))
    }

    /// Has a task's request asked for again. If its block was not final, that begins at its key.
    pub(crate) fn seek_content_again(&mut self, id: ItemId) {
        let Some(item) = self.calls.get(id) else { return };
        let may_be_lost = item.used.as_ref().is_some_and(|it| !it.is_final && !it.is_whole);
        let first = Topic::first_of(&item.work).filter(|_| item.key_to_be_read().is_some());
        let Some(topic) = first.filter(|_| may_be_lost) else {
            return self.retry(Topic::Content, id.into());
        };
        (item.used, item.debits) = (None, None);
        self.retry(topic, id.into());
    }

    /// Tells whether a task can go on with what was `executed`. If that is another request, the task
    /// is refused, once the answer `has_witness`.
    pub(crate) fn check_likeness(
        &mut self,
        has_witness: bool,
        id: ItemId,
        executed: Option<&Executed>,
    ) -> bool {
        if !self.calls.get(id).is_some_and(|item| item.awaits(Topic::Content)) {
            return false;
        }
        if executed.is_none_or(|it| self.can_have_signed(id, it)) {
            return true;
        }
        if has_witness {
            self.calls.fail(id, Failure::KeyReused);
        } else if let Some(item) = self.calls.get(id) {
            item.needs_witness = true;
            self.enqueue(Topic::Content, id.into());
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
        let Some(work) = self.calls.get(id).map(|item| &item.work) else { return true };
        let Some(digest) = work.digest().filter(|_| !theirs.steps.is_empty()) else { return true };
        are_alike(digest, theirs.digest)
            && match work.request().filter(|_| parent.is_none()) {
                Some(ours) => {
                    (ours.deadline, &ours.metadata, &ours.steps)
                        == (theirs.deadline, &theirs.metadata, &theirs.steps)
                }
                None => likeness.is_none_or(|it| it.admits(executed)),
            }
    }
}

impl Item {
    /// Its key, unless it reads a record, or a later stay of an entry. Those have none.
    fn key_to_be_read(&self) -> Option<ScopedKey> {
        self.work.key().filter(|_| self.used.as_ref().is_none_or(|it| it.journey.is_none()))
    }
}

/// With no `amount`, the call took whatever was left.
fn has_terms(leg: &Leg, amount: Option<Amount>, reference: Reference) -> bool {
    amount.is_none_or(|it| it == leg.amount) && leg.reference == reference
}
