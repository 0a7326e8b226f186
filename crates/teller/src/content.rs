//! What a request asked for, with what only its records can tell.

use kedge_ledger::{Currency, KeyedRequest, Leg, OrderId, Record, Step, Steps};
use kedge_service::{Effects, Hold};

use crate::{Kind, refunded_leg, task::legs_of};

/// What a transfer's caller asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content {
    /// A sweep that moved money is here as the payment that it made.
    pub(crate) steps: Steps,
    /// The caller's own bytes.
    pub metadata: Vec<u8>,
    /// A plain transfer has none.
    detail: Option<Box<Detail>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Detail {
    kind: Kind,
    refund_of: Option<OrderId>,
    effects: Effects,
}

impl Content {
    pub(crate) fn plain(steps: Steps, metadata: Vec<u8>) -> Self {
        Self { steps, metadata, detail: None }
    }

    /// Also gives the records of its legs.
    pub(crate) fn of(request: KeyedRequest, effects: Effects) -> (Self, Vec<Record>) {
        let Some(kind) = Kind::of(&request) else {
            return (Self::plain(request.steps, request.metadata), effects.records);
        };
        let KeyedRequest { mut steps, metadata, second_key, .. } = request;
        let payments = take_payments(&mut steps, &effects.records);
        let refund_of = match (&steps[..], second_key) {
            ([Step::Pay(payment)], Some(key)) => refunded_leg(key, payment),
            _ => None,
        };
        let detail = Detail { kind, refund_of, effects };
        (Self { steps, metadata, detail: Some(Box::new(detail)) }, payments)
    }

    /// The call that it came from, unless that was a plain transfer.
    pub fn kind(&self) -> Option<Kind> {
        self.detail.as_ref().map(|detail| detail.kind)
    }

    /// The legs, in the caller's order.
    pub fn legs(&self) -> impl Iterator<Item = &Leg> {
        legs_of(&self.steps)
    }

    /// The currency of its first amount, if it has any.
    pub fn currency(&self) -> Option<Currency> {
        let of_step = |step: &Step| match *step {
            Step::Pay(leg) | Step::Hold { leg, .. } => Some(leg.currency),
            Step::Sweep { currency, .. } => Some(currency),
            _ => None,
        };
        self.steps.iter().find_map(of_step).or_else(|| Some(self.released()?.currency))
    }

    /// Takes it for a plain transfer, since it does not [pay back](crate::pays_back) what it claims to.
    pub fn deny_refund(&mut self) {
        self.detail = None;
    }

    /// The leg that it claims to refund.
    pub fn refund_of(&self) -> Option<OrderId> {
        self.detail.as_ref()?.refund_of
    }

    /// The hold that it made, or that it ended or tried to.
    pub fn hold(&self) -> Option<OrderId> {
        match self.steps.first()? {
            Step::Release(hold) => Some(*hold),
            _ => Some(self.held()?.id),
        }
    }

    /// The hold that it made.
    pub fn held(&self) -> Option<Hold> {
        let Step::Hold { leg, expires } = *self.steps.first()? else { return None };
        let Leg { payer, payee, currency, amount, .. } = leg;
        Some(Hold { id: self.made()?, payer, payee, currency, amount, expires })
    }

    /// The payment with which it gave a hold back to its payer.
    pub fn released(&self) -> Option<kedge_ledger::Transfer> {
        match (self.steps.first()?, self.records().first()?) {
            (Step::Release(_), Record::Paid(transfer)) => Some(*transfer),
            _ => None,
        }
    }

    /// The hold that it made, or the account that it opened.
    pub(crate) fn made(&self) -> Option<OrderId> {
        self.detail.as_ref()?.effects.made
    }

    /// All its records, unless it is a plain transfer.
    pub(crate) fn records(&self) -> &[Record] {
        self.detail.as_ref().map_or(&[], |detail| &detail.effects.records)
    }
}

/// The records of the steps that pay. Each sweep among those becomes the payment that it made.
fn take_payments(steps: &mut [Step], records: &[Record]) -> Vec<Record> {
    let (mut records, mut payments) = (records.iter().copied().peekable(), Vec::new());
    for step in steps {
        match *step {
            Step::Pay(_) => payments.extend(records.next()),
            Step::Sweep { payer, payee, currency, reference } => {
                let Some(Record::Paid(made) | Record::Sent(made, _)) = records.peek() else {
                    continue;
                };
                if (made.payer, made.payee, made.reference) == (payer, payee, reference) {
                    let amount = made.amount;
                    *step = Step::Pay(Leg { payer, payee, currency, amount, reference });
                    payments.extend(records.next());
                }
            }
            Step::Hold { .. } => _ = records.find(|it| matches!(it, Record::Paid(_))),
            Step::Limit { .. } => _ = records.find(|it| matches!(it, Record::Changed(_))),
            Step::Release(_)
            | Step::Rekey(..)
            | Step::Open { .. }
            | Step::Freeze(..)
            | Step::Close(..) => _ = records.next(),
        }
    }
    payments
}
