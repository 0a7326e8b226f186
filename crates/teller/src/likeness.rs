//! Telling a resend from another request that has the same digest.
//!
//! A digest is so short that a caller can find two requests with one. So a replay is also held against
//! the request in the block.

use std::sync::Arc;

use kedge_ledger::{KeyUse, KeyedRequest, Leg, Seen, Step, Timestamp};
use kedge_service::Executed;

use crate::{Failure, Keyed, Kind, Teller, calls::ItemId, inquiry::Topic, task::Work};

/// Tells whether a procedure can have signed a request. What it reads from the ledger is left open.
#[derive(Clone)]
pub(crate) struct Likeness(Arc<dyn Fn(&KeyedRequest) -> bool + Send + Sync>);

/// A key's use that has a write's digest, while its request is being read.
#[derive(Debug)]
pub(crate) struct Lookalike {
    pub(crate) seen: Seen,
    pub(crate) row: KeyUse,
    pub(crate) is_final: bool,
}

impl Likeness {
    pub(crate) fn of_exchange(sell: Leg, buy: Leg, keyed: &Keyed) -> Self {
        Self::new(keyed, move |request| {
            let [Step::Pay(sold), Step::Pay(bought)] = request.steps[..] else { return false };
            (sold, Leg { payer: buy.payer, ..bought }) == (sell, buy)
        })
    }

    fn new(keyed: &Keyed, fits: impl Fn(&KeyedRequest) -> bool + Send + Sync + 'static) -> Self {
        let deadline = keyed.deadline;
        Self::with_any_deadline(keyed, move |it| it.deadline == deadline && fits(it))
    }

    /// The writes that a procedure makes under keys of its own are not judged.
    fn with_any_deadline(
        keyed: &Keyed,
        fits: impl Fn(&KeyedRequest) -> bool + Send + Sync + 'static,
    ) -> Self {
        let (key, metadata) = (keyed.key, keyed.metadata.clone());
        Self(Arc::new(move |it| it.id.key != key || (it.metadata == metadata && fits(it))))
    }
}

impl Teller {
    /// Goes on with a key that is used. The other kinds of write have their request read anyway.
    pub(crate) fn handle_lookalike(&mut self, id: ItemId, found: Lookalike) {
        let Some(item) = self.calls.get(id) else { return };
        let is_plain_replay = item.work.request().is_some_and(|it| {
            it.digest == found.row.digest && !it.steps.is_empty() && Kind::of(it).is_none()
        });
        // A call that finds its own attempt must not be slowed just when a leader has been lost.
        let is_doubtful = is_plain_replay && item.in_doubt == 0;
        item.lookalike = Some(Box::new(found));
        if is_doubtful && self.calls.parent_of(id).is_none() {
            self.limit_comparison(id);
            return self.enqueue(Topic::Likeness, id.into());
        }
        self.accept_lookalike(id);
    }

    /// Takes the digest's word. A resend needs no block, since that may be in a store that is down.
    pub(crate) fn accept_lookalike(&mut self, id: ItemId) {
        if let Some(found) = self.calls.get(id).and_then(|item| item.lookalike.take()) {
            self.handle_used_key(id, found.seen, found.row, found.is_final);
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
        if executed.is_none_or(|it| self.can_have_signed(id, &it.request)) {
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

    fn can_have_signed(&mut self, id: ItemId, theirs: &KeyedRequest) -> bool {
        let parent = self.calls.parent_of(id);
        let likeness = match parent.and_then(|it| self.calls.get(it)).map(|it| &it.work) {
            Some(Work::Run(procedure)) => procedure.likeness.clone(),
            _ => None,
        };
        match self.calls.get(id).map(|item| &item.work) {
            Some(Work::Write(ours)) if ours.digest == theirs.digest && parent.is_none() => {
                (ours.deadline, &ours.metadata) == (theirs.deadline, &theirs.metadata)
                    && ours.steps.iter().map(timeless).eq(theirs.steps.iter().map(timeless))
            }
            Some(Work::Write(KeyedRequest { digest, .. }) | Work::Replay { digest, .. }) => {
                *digest != theirs.digest || likeness.is_none_or(|it| it.0(theirs))
            }
            _ => true,
        }
    }
}

/// A hold's end is counted from each attempt.
fn timeless(step: &Step) -> Step {
    match *step {
        Step::Hold { leg, .. } => Step::Hold { leg, expires: Timestamp(0) },
        other => other,
    }
}
