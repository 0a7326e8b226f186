//! What a request asked for, with what only its records can tell.

use kedge_ledger::{AccountId, Currency, KeyedRequest, Leg, OrderId, Record, Step, Steps};
use kedge_service::{Deed, Effects, Hold};

use crate::{
    Kind,
    kind::{claimed_leg, refund_position},
    remarks::NotedNames,
    task::legs_of,
};

/// What a transfer's caller asked for.
#[derive(Clone, Debug, Eq)]
pub struct Content {
    /// A sweep that moved money is here as the payment that it made.
    pub(crate) steps: Steps,
    /// The caller's own bytes.
    pub metadata: Vec<u8>,
    /// Whether it claims to be a refund, and history can show neither that it is nor that it is not.
    pub is_refund_unknown: bool,
    /// A plain transfer has none.
    detail: Option<Box<Detail>>,
    /// It has them only if it was read from its block.
    pub(crate) names: Option<Box<NotedNames>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Detail {
    kind: Kind,
    /// The leg that it claims to refund, and its position among that leg's refunds.
    refund_of: Option<(OrderId, u16)>,
    /// Whether a hold in its first step is all that it moved money for.
    is_about_a_hold: bool,
    effects: Effects,
}

/// The spelling of a call is no part of what it asked for.
impl PartialEq for Content {
    fn eq(&self, other: &Self) -> bool {
        (&self.steps, &self.metadata, &self.detail)
            == (&other.steps, &other.metadata, &other.detail)
    }
}

impl Content {
    pub(crate) fn plain(steps: Steps, metadata: Vec<u8>) -> Self {
        Self { steps, metadata, is_refund_unknown: false, detail: None, names: None }
    }

    /// Also gives the records of its legs.
    pub(crate) fn of(request: KeyedRequest, effects: Effects) -> (Self, Vec<Record>) {
        let names = NotedNames::of(&request).map(Box::new);
        let Some(kind) = Kind::of(&request) else {
            let plain = Self::plain(request.steps, request.metadata);
            return (Self { names, ..plain }, effects.records);
        };
        let refund_of = claimed_leg(&request).zip(request.second_key.map(refund_position));
        let KeyedRequest { mut steps, metadata, .. } = request;
        // A request that was declined has no records, and did nothing.
        let deed = Deed::of(&steps, &effects.records).unwrap_or_default();
        for (step, (_, records)) in steps.iter_mut().zip(deed.steps()) {
            if let (Step::Sweep { .. }, [Record::Paid(it) | Record::Sent(it, _)]) = (*step, records)
            {
                *step = Step::Pay(it.leg());
            }
        }
        let payments = Vec::from_iter(deed.legs().map(|(_, record)| record));
        let is_about_a_hold = payments.is_empty() || deed.capture().is_some();
        let kind = if kind == Kind::Capture && !is_about_a_hold { Kind::Update } else { kind };
        let detail = Detail { kind, refund_of, is_about_a_hold, effects };
        let detail = Some(Box::new(detail));
        (Self { detail, names, ..Self::plain(steps, metadata) }, payments)
    }

    /// The call that it came from, unless that was a plain transfer.
    pub fn kind(&self) -> Option<Kind> {
        self.detail.as_ref().map(|detail| detail.kind)
    }

    /// The legs, in the caller's order.
    pub fn legs(&self) -> impl Iterator<Item = &Leg> {
        legs_of(&self.steps)
    }

    /// The payee of each leg, or of the hold that it asks for.
    pub fn payees(&self) -> impl Iterator<Item = AccountId> {
        self.steps.iter().filter_map(|step| match step {
            Step::Hold { leg, .. } => Some(leg.payee),
            _ => step.payee(),
        })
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

    /// Shows it as a plain transfer that may be a refund.
    pub fn doubt_refund(&mut self) {
        self.deny_refund();
        self.is_refund_unknown = true;
    }

    /// The payer of its second leg, if it is an exchange.
    pub fn second_payer(&mut self) -> Option<&mut AccountId> {
        let is_exchange = self.kind() == Some(Kind::Exchange);
        match &mut self.steps[..] {
            [_, Step::Pay(buy)] if is_exchange => Some(&mut buy.payer),
            _ => None,
        }
    }

    /// The leg that it claims to refund.
    pub fn refund_of(&self) -> Option<OrderId> {
        Some(self.detail.as_ref()?.refund_of?.0)
    }

    /// Its payment and the position among that leg's refunds that it claims, if it was paid.
    pub fn paid_refund(&self) -> Option<(kedge_ledger::Transfer, u16)> {
        let (_, position) = self.detail.as_ref()?.refund_of?;
        let [Record::Paid(payment) | Record::Sent(payment, _)] = self.records() else {
            return None;
        };
        Some((*payment, position))
    }

    /// The hold that it made, or that it ended or tried to.
    pub fn hold(&self) -> Option<OrderId> {
        match self.step_of_hold()? {
            Step::Release(hold) => Some(*hold),
            _ => Some(self.held()?.id),
        }
    }

    /// The hold that it made.
    pub fn held(&self) -> Option<Hold> {
        let Step::Hold { leg, expires } = *self.step_of_hold()? else { return None };
        let Leg { payer, payee, currency, amount, .. } = leg;
        Some(Hold { id: self.made()?, payer, payee, currency, amount, expires })
    }

    /// The payment with which it gave a hold back to its payer.
    pub fn released(&self) -> Option<kedge_ledger::Transfer> {
        match (self.step_of_hold()?, self.records().first()?) {
            (Step::Release(_), Record::Paid(transfer)) => Some(*transfer),
            _ => None,
        }
    }

    /// The payer of the hold that it made or ended.
    pub fn holder(&self) -> Option<AccountId> {
        self.held().map(|hold| hold.payer).or_else(|| Some(self.released()?.payee))
    }

    fn step_of_hold(&self) -> Option<&Step> {
        self.steps.first().filter(|_| self.detail.as_ref().is_some_and(|it| it.is_about_a_hold))
    }

    /// How many of its legs come before the step at this position.
    pub(crate) fn legs_before(&self, step: u8) -> u8 {
        legs_of(self.steps.get(..step.into()).unwrap_or(&self.steps)).count() as u8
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

#[cfg(test)]
#[path = "content_tests.rs"]
mod tests;
