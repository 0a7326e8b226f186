//! What a request did. Answers, holds, refunds, events and payout files all read it here.
//!
//! Any owner can sign any steps, with any digest and second key. So this goes by the steps and by the
//! records that they left, and by nothing that the signer says of them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, Amount, Currency, Leg, Note, OrderId, Record, Step, Transfer};

/// The steps of a request that was done, each with the records that it left.
#[derive(Clone, Debug, Default)]
pub struct Deed<'a>(Vec<(Step, &'a [Record])>);

/// A payment that a request made. Money that is held, released or lent is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaidLeg {
    /// Its position among the request's legs, by which a refund names it.
    pub position: u8,
    /// The position of the step that paid it.
    pub step: u8,
    /// Its id, payer, payee and amount.
    pub transfer: Transfer,
    /// Its debit.
    pub record: Record,
    /// The hold that it was paid from, if it is a capture.
    pub drawn: Option<Draw>,
}

/// Where a capture's money came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Draw {
    /// The hold's id.
    pub hold: OrderId,
    /// The position of the step that took the money out of it.
    pub step: u8,
}

/// One change of a hold, with what was paid from the hold by it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldTurn {
    /// The step that made it, unless the hold expired.
    pub step: Option<Step>,
    /// What the hold had, and has.
    pub change: HoldChange,
    /// The legs of its capture.
    pub legs: Vec<PaidLeg>,
}

impl HoldTurn {
    /// The end of a hold whose money came `back` by no request. Only an expiry does that.
    pub fn of_expiry(hold: OrderId, back: Transfer) -> Self {
        let Transfer { payee: payer, currency, amount: before, .. } = back;
        let change = HoldChange { hold, payer, currency, before, after: Amount::ZERO };
        Self { step: None, change, legs: Vec::new() }
    }
}

/// What one step did to a hold that was there before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldChange {
    /// The hold's id.
    pub hold: OrderId,
    /// Whose money it is.
    pub payer: AccountId,
    /// The currency of the amounts.
    pub currency: Currency,
    /// What the hold had.
    pub before: Amount,
    /// What it has now. Zero means that it has ended.
    pub after: Amount,
}

impl HoldChange {
    /// The change that `step` made, given its records.
    pub fn of(step: Step, records: &[Record]) -> Option<Self> {
        let (hold, [Record::Paid(back), rest @ ..]) = (step.changed_hold()?, records) else {
            return None;
        };
        let after = match rest {
            [Record::Paid(kept), ..] if kept.payee == hold.payer => kept.amount,
            _ => Amount::ZERO,
        };
        Some(Self { hold, payer: back.payee, currency: back.currency, before: back.amount, after })
    }
}

/// The counts of steps and of records left, from which the rest of a request is known not to fit.
type DeadEnds = BTreeSet<(usize, usize)>;

impl<'a> Deed<'a> {
    /// Shares `records` out among `steps`, unless those cannot have left them.
    pub fn of(steps: &[Step], records: &'a [Record]) -> Option<Self> {
        let mut deed = Self(Vec::with_capacity(steps.len()));
        deed.fit(steps, records, &mut DeadEnds::new()).then_some(deed)
    }

    /// Each step with its records. A sweep of nothing has none.
    pub fn steps(&self) -> &[(Step, &'a [Record])] {
        &self.0
    }

    /// The payments that it made, in the order of its steps.
    pub fn legs(&self) -> Vec<PaidLeg> {
        let mut legs = Vec::new();
        for (step, &(own, records)) in (0..=u8::MAX).zip(&self.0) {
            let Some((transfer, record)) = leg_of(own, records) else { continue };
            let drawn = own.changed_hold().map(|hold| Draw { hold, step });
            legs.push(PaidLeg { position: legs.len() as u8, step, transfer, record, drawn });
        }
        for (step, &(own, records)) in (0..=u8::MAX).zip(&self.0) {
            if let Some((change, amount)) = handed_to_payer(own, records) {
                draw_split(&mut legs, Draw { hold: change.hold, step }, change.payer, amount);
            }
        }
        legs
    }

    /// The change that took this `nonce` of a hold's account.
    pub fn turn_at(&self, nonce: OrderId) -> Option<HoldTurn> {
        let took_it =
            |records: &[Record]| matches!(records, [Record::Paid(it), ..] if it.id() == nonce);
        let position = self.0.iter().position(|(_, records)| took_it(records))?;
        let (step, records) = self.0[position];
        let mut legs = self.legs();
        legs.retain(|leg| leg.drawn.is_some_and(|it| usize::from(it.step) == position));
        Some(HoldTurn { step: Some(step), change: HoldChange::of(step, records)?, legs })
    }

    /// A sweep of nothing leaves no record, and a later step's record can look like a sweep's. So only
    /// the rest of the request tells the two apart.
    fn fit(&mut self, steps: &[Step], records: &'a [Record], dead_ends: &mut DeadEnds) -> bool {
        let Some((&step, later)) = steps.split_first() else { return records.is_empty() };
        let state = (steps.len(), records.len());
        if dead_ends.contains(&state) {
            return false;
        }
        for (own, rest) in [3, 2, 1, 0].into_iter().filter_map(|it| records.split_at_checked(it)) {
            if can_leave(step, own) {
                self.0.push((step, own));
                if self.fit(later, rest, dead_ends) {
                    return true;
                }
                self.0.pop();
            }
        }
        dead_ends.insert(state);
        false
    }
}

/// The change and the amount, if `step` gives a hold's money to its payer for the next steps to pay out.
/// An adjustment never does, so no entry does: each of an entry's captures is one step.
fn handed_to_payer(step: Step, records: &[Record]) -> Option<(HoldChange, Amount)> {
    let change = HoldChange::of(step, records)?;
    if let Step::Capture { amount, .. } = step {
        let amount = amount.map_or(change.before, |it| Amount(it.get()));
        return (!step.pays()).then_some((change, amount));
    }
    matches!(step, Step::Release(_)).then_some((change, change.before))
}

/// Marks the payments of `payer` that are the very next steps after `draw`, unless they exceed its `amount`.
fn draw_split(legs: &mut [PaidLeg], draw: Draw, payer: AccountId, amount: Amount) {
    let first = legs.partition_point(|leg| leg.step <= draw.step);
    let later = &mut legs[first..];
    let follows = |(leg, step): &(&PaidLeg, u8)| {
        leg.step == *step && leg.transfer.payer == payer && leg.drawn.is_none()
    };
    let count = later.iter().zip(draw.step.saturating_add(1)..=u8::MAX).take_while(follows).count();
    let split = &mut later[..count];
    if split.iter().try_fold(amount, |left, leg| left.checked_sub(leg.transfer.amount)).is_some() {
        split.iter_mut().for_each(|leg| leg.drawn = Some(draw));
    }
}

fn leg_of(step: Step, records: &[Record]) -> Option<(Transfer, Record)> {
    let &[.., record @ (Record::Paid(leg) | Record::Sent(leg, _))] = records else { return None };
    step.pays().then_some((leg, record))
}

/// Whether `step` can have left just these records.
fn can_leave(step: Step, records: &[Record]) -> bool {
    use Record::{Changed, Opened, OpenedIn, Paid, Sent};
    match (step, records) {
        (Step::Pay(leg), [Paid(it) | Sent(it, _)]) => it.leg() == leg,
        (Step::Sweep { .. } | Step::Check { .. }, [])
        | (Step::Open { .. } | Step::OpenChild { .. }, [Opened(_) | OpenedIn(..)])
        | (Step::Compute { .. }, [Record::Noted(Note::PaidNothing)]) => true,
        (Step::Compute { leg, .. }, [Paid(it) | Sent(it, _)]) => {
            it.leg() == Leg { amount: it.amount, ..leg }
        }
        (Step::Compute { .. } | Step::Min(..), [Record::Lent(loan), rest @ ..]) => {
            Some(loan.account) == step.subject()
                && !matches!(rest, [Record::Lent(_), ..])
                && can_leave(step, rest)
        }
        (Step::Convert { account, lender, lent }, [Record::Lent(_), Paid(it) | Sent(it, _)]) => {
            (it.payer, it.payee, it.amount) == (account, lender, lent)
        }
        (Step::Adjust { hold, amount, .. }, [Paid(back), rest @ ..]) => {
            back.payer == hold.payer && rest.len() == usize::from(amount != Some(Amount::ZERO))
        }
        (Step::Capture { hold, .. }, [Paid(back), rest @ ..]) => {
            let is_kept = matches!(rest, [Paid(kept), ..] if kept.payee == hold.payer);
            let legs = rest.len().saturating_sub(is_kept.into());
            back.payer == hold.payer && legs == usize::from(step.pays())
        }
        (Step::Sweep { payer, payee, currency, reference }, [Paid(it) | Sent(it, _)]) => {
            it.leg() == Leg { payer, payee, currency, amount: it.amount, reference }
        }
        (Step::Hold { leg, .. }, [Paid(it)] | [Opened(_) | OpenedIn(..), Paid(it)]) => {
            it.leg() == Leg { payee: it.payee, ..leg }
        }
        (Step::Release(hold), [Paid(it)]) => it.id() == hold,
        (Step::Limit { account, till, .. }, [Paid(it), Changed(id)]) => {
            *id == account && [(account, till), (till, account)].contains(&(it.payer, it.payee))
        }
        (
            Step::Limit { account, .. }
            | Step::Rekey(account, _)
            | Step::Freeze(account, _)
            | Step::Max(account, _)
            | Step::Min(account, _)
            | Step::Close(account, _),
            [Changed(id)],
        ) => *id == account,
        (Step::RemoteDebits(account, _), [Changed(id)]) => account.is_none_or(|it| it == *id),
        _ => false,
    }
}
