//! Submissions that have overtaken an earlier nonce, and wait a little for it.

use std::collections::BTreeMap;

use kedge_committee::Moment;
use kedge_ledger::{Checked, Nonce, OrderId};
use kedge_service::{Counter, Refusal, RequestId};

use crate::{context::Context, settings::millis};

/// A client's orders or openings, not yet admitted.
pub(super) struct Submission {
    pub(super) id: RequestId,
    pub(super) input: Checked,
    pub(super) arrived: Moment,
}

impl Submission {
    pub(super) fn operations(&self) -> usize {
        self.input.as_ref().size().operations as usize
    }
}

/// An order's nonce is past its payer's next.
#[derive(Clone, Copy)]
pub(super) struct Gap {
    pub(super) early: OrderId,
    pub(super) next: Nonce,
}

impl Gap {
    fn refusal(self) -> Refusal {
        Refusal::NonceGap(OrderId { nonce: self.next, ..self.early })
    }
}

/// Nothing here is acknowledged, or even proposed, so it can all be refused.
#[derive(Default)]
pub(super) struct Early {
    by_order: BTreeMap<(OrderId, RequestId), (Submission, Gap)>,
    by_arrival: BTreeMap<(Moment, RequestId), OrderId>,
    operations: usize,
}

impl Early {
    pub(super) fn hold(&mut self, context: &mut Context, submission: Submission, gap: Gap) {
        let limit = context.settings.limits.early_orders;
        let operations = self.operations + submission.operations();
        if operations as u64 > limit || gap.early.nonce.since(gap.next) > limit {
            return context.fail(submission.id, gap.refusal());
        }
        context.counters.count(Counter::SubmissionsEarly);
        self.operations = operations;
        self.by_arrival.insert((submission.arrived, submission.id), gap.early);
        self.by_order.insert((gap.early, submission.id), (submission, gap));
    }

    pub(super) fn operations(&self) -> u64 {
        self.operations as u64
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_order.is_empty()
    }

    /// One submission that waits no longer, now that `next` is its payer's next order.
    pub(super) fn wake(&mut self, next: OrderId) -> Option<Submission> {
        let first = (OrderId { nonce: Nonce(0), ..next }, RequestId(0));
        let (&key, _) = self.by_order.range(first..=(next, RequestId(u64::MAX))).next()?;
        self.remove(key).map(|(submission, _)| submission)
    }

    pub(super) fn deadline(&self, context: &Context) -> Option<Moment> {
        let (&(arrived, _), _) = self.by_arrival.first_key_value()?;
        Some(arrived + millis(context.settings.limits.early_ms))
    }

    pub(super) fn expire(&mut self, context: &mut Context) {
        while self.deadline(context).is_some_and(|deadline| deadline <= context.now)
            && let Some(((_, id), order)) = self.by_arrival.pop_first()
            && let Some((_, gap)) = self.remove((order, id))
        {
            context.fail(id, gap.refusal());
        }
    }

    pub(super) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.by_order.into_keys().map(|(_, id)| id)
    }

    fn remove(&mut self, key: (OrderId, RequestId)) -> Option<(Submission, Gap)> {
        let (submission, gap) = self.by_order.remove(&key)?;
        self.by_arrival.remove(&(submission.arrived, submission.id));
        self.operations -= submission.operations();
        Some((submission, gap))
    }
}
