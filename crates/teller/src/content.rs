//! What a request asked for, with what only its records can tell.

use kedge_ledger::{
    AccountId, Currency, Deed, HoldChange, KeyedRequest, Leg, OrderId, Record, Step, Steps,
    Timestamp,
};
use kedge_service::{Effects, Hold, Recorded};

use crate::{
    Kind,
    kind::{claimed_leg, refund_position},
    remarks::NotedNames,
    task::legs_of,
};

/// What a transfer's caller asked for.
#[derive(Clone, Debug, Eq)]
pub struct Content {
    /// A step that worked its payment out is here as the payment that it made, if it made one.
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
    /// Its first step, if a hold in that is all that it moved money for. In an entry, the step that holds.
    step_of_hold: Option<Step>,
    /// The payees that its steps name.
    payees: Vec<AccountId>,
    leg_ids: Vec<OrderId>,
    /// The hold that each leg was paid from. An entry that travels has none.
    leg_holds: Vec<Option<OrderId>>,
    /// Whether it did anything that stands even if every leg comes back.
    outlasts_returns: bool,
    effects: Effects,
    binds: bool,
    /// Each later stay of a travelling entry that debited, with the position of its first leg.
    stays: Vec<(usize, Recorded)>,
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
        let binds = request.binds();
        let KeyedRequest { mut steps, metadata, .. } = request;
        // A request that was declined has no records, and did nothing.
        let deed = Deed::of(&steps, &effects.records).unwrap_or_default();
        let legs = deed.legs();
        let is_about_a_hold = legs.iter().all(|leg| leg.drawn.is_some());
        let kind = if kind == Kind::Capture && !is_about_a_hold { Kind::Update } else { kind };
        let step_of_hold = match kind {
            Kind::Entry => steps.iter().find(|step| matches!(step, Step::Hold { .. })).copied(),
            _ => steps.first().copied().filter(|_| is_about_a_hold),
        };
        let payees = payees_of(&steps).collect();
        let outlasts_returns = steps.iter().any(Step::outlasts_a_return);
        for leg in &legs {
            steps[usize::from(leg.step)] = Step::Pay(leg.transfer.leg());
        }
        steps.iter_mut().for_each(|step| *step = step.fixed_leg().map_or(*step, Step::Pay));
        // What the ledger lends to make a payment is no part of that.
        let mut effects = effects;
        effects.records.retain(|record| !matches!(record, Record::Lent(_)));
        let records = effects.records.clone();
        let detail = Detail {
            kind,
            refund_of,
            step_of_hold,
            payees,
            leg_ids: legs.iter().map(|leg| leg.transfer.id()).collect(),
            leg_holds: legs.iter().map(|leg| Some(leg.drawn?.hold)).collect(),
            outlasts_returns,
            effects,
            binds,
            stays: Vec::new(),
        };
        let mut content =
            Self { detail: Some(Box::new(detail)), names, ..Self::plain(steps, metadata) };
        content.pass(&records, None);
        (content, legs.iter().map(|leg| leg.record).collect())
    }

    /// Takes in the legs of the stay that the last of `records` closes, if it closes one. It is `later` if
    /// the entry came to it from another shard.
    pub(crate) fn pass(&mut self, records: &[Record], later: Option<Recorded>) {
        let (Some((Record::Stayed(stay), before)), Some(detail)) =
            (records.split_last(), &mut self.detail)
        else {
            return;
        };
        let known = std::mem::take(&mut detail.leg_ids).len();
        for (step, (state, _)) in self.steps.iter_mut().zip(stay.steps(before)) {
            if let Some(leg) = state.leg() {
                *step = Step::Pay(leg.leg());
                detail.leg_ids.push(leg.id());
            }
        }
        let later = later.filter(|_| detail.leg_ids.len() > known);
        detail.stays.extend(later.map(|it| (known, Recorded { anchored: None, ..it })));
    }

    /// Whether its legs pass a closing because its signer had looked at the payees, and no till paid one.
    pub(crate) fn binds(&self) -> bool {
        self.detail.as_ref().is_some_and(|detail| detail.binds)
    }

    /// The stay that debited the leg at `position`, if that was not on the key's shard.
    pub fn stay_of_leg(&self, position: usize) -> Option<&Recorded> {
        self.detail.as_ref()?.stays.iter().rfind(|it| it.0 <= position).map(|it| &it.1)
    }

    /// Every such stay.
    pub fn stays(&self) -> impl Iterator<Item = &Recorded> {
        self.detail.iter().flat_map(|detail| &detail.stays).map(|it| &it.1)
    }

    /// The call that it came from, unless that was a plain transfer.
    pub fn kind(&self) -> Option<Kind> {
        self.detail.as_ref().map(|detail| detail.kind)
    }

    /// The legs, in the caller's order.
    pub fn legs(&self) -> impl Iterator<Item = &Leg> {
        legs_of(&self.steps)
    }

    /// The position among its steps of each of its [legs](Self::legs).
    pub fn steps_of_legs(&self) -> impl Iterator<Item = u8> {
        (0..).zip(&self.steps).filter(|(_, step)| matches!(step, Step::Pay(_))).map(|it| it.0)
    }

    /// How many of a travelling entry's [legs](Self::legs) will keep their positions. A step that has yet
    /// to work out its amount may add a leg, or may not, so no leg after it has a position.
    pub fn placed_legs(&self) -> usize {
        let debited = self.ids_of_legs().count();
        let passed = self.steps_of_legs().take(debited).last().map_or(0, |it| usize::from(it) + 1);
        let to_come = self.steps[passed..].iter().filter(|step| step.pays());
        debited + to_come.take_while(|step| matches!(step, Step::Pay(_))).count()
    }

    /// The id of each of its legs, if it is no plain transfer, as far as they were debited.
    pub fn ids_of_legs(&self) -> impl Iterator<Item = OrderId> {
        self.detail.iter().flat_map(|detail| detail.leg_ids.iter().copied())
    }

    /// The hold that the leg at `position` was paid from, if it is a capture.
    pub fn hold_of_leg(&self, position: usize) -> Option<OrderId> {
        *self.detail.as_ref()?.leg_holds.get(position)?
    }

    /// Whether it did anything that stands even if every leg comes back.
    pub(crate) fn outlasts_returns(&self) -> bool {
        self.detail.as_ref().is_some_and(|detail| detail.outlasts_returns)
    }

    /// Each payee that it names, for a leg or for a hold.
    pub fn payees(&self) -> impl Iterator<Item = AccountId> {
        let of_plain = || payees_of(&self.steps).collect();
        self.detail.as_ref().map_or_else(of_plain, |detail| detail.payees.clone()).into_iter()
    }

    /// The currency of its first amount, if it has any.
    pub fn currency(&self) -> Option<Currency> {
        self.currencies().next().or_else(|| Some(self.hold_change()?.currency))
    }

    /// The currency of each payment that it made or asked for.
    pub fn currencies(&self) -> impl Iterator<Item = Currency> + Clone {
        self.steps.iter().filter_map(Step::asked_leg).map(|leg| leg.currency)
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

    /// The payer of its second leg, if it is an exchange that a till may have paid.
    pub fn second_payer(&mut self) -> Option<&mut AccountId> {
        let is_exchange = self.kind() == Some(Kind::Exchange) && !self.binds();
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

    /// The hold that it made, or that it changed or tried to.
    pub fn hold(&self) -> Option<OrderId> {
        self.step_of_hold()?.changed_hold().or_else(|| Some(self.held()?.id))
    }

    /// The hold that it made.
    pub fn held(&self) -> Option<Hold> {
        let Step::Hold { leg, expires } = self.step_of_hold()? else { return None };
        let Leg { payer, payee, currency, amount, .. } = leg;
        Some(Hold { id: self.made()?, payer, payee, currency, amount, expires, changes: 0 })
    }

    /// What it did to the hold that it changed or ended.
    pub fn hold_change(&self) -> Option<HoldChange> {
        HoldChange::of(self.step_of_hold()?, self.records())
    }

    /// When the hold that it adjusted is to end, if it set that.
    pub fn new_expiry(&self) -> Option<Timestamp> {
        self.step_of_hold()?.new_expiry()
    }

    /// The payer of the hold that it made, changed or ended.
    pub fn holder(&self) -> Option<AccountId> {
        self.held().map(|hold| hold.payer).or_else(|| Some(self.hold_change()?.payer))
    }

    fn step_of_hold(&self) -> Option<Step> {
        self.detail.as_ref()?.step_of_hold
    }

    /// What its caller is told of the step at this position: how many legs come before it. The caller
    /// of an entry gave the steps, and is told the position itself.
    pub(crate) fn legs_before(&self, step: u8) -> u8 {
        if self.kind() == Some(Kind::Entry) {
            return step;
        }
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

fn payees_of(steps: &[Step]) -> impl Iterator<Item = AccountId> {
    steps.iter().filter_map(|step| step.payee().or_else(|| Some(step.asked_leg()?.payee)))
}

#[cfg(test)]
#[path = "content_tests.rs"]
mod tests;
