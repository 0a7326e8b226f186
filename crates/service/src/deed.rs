//! What a request did. Tellers, holds, refunds and events all read it here.
//!
//! Any owner can sign any steps, with any digest and second key. So this goes by the steps and by the
//! records that they left, and by nothing that the signer says of them.

use std::{collections::BTreeSet, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};

use kedge_ledger::{
    AccountId, Amount, Currency, Key, KeyedRequest, Leg, Measure, Note, OrderId, Record, Step,
    StepSet, Transfer,
};

/// The steps of a request that was done, each with the records that it left.
#[derive(Clone, Debug, Default)]
pub struct Deed<'a>(Vec<(Step, &'a [Record])>);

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

    /// The payments that it made, each with its record. Money that is held, released or lent is none.
    pub fn legs(&self) -> impl Iterator<Item = (Transfer, Record)> {
        self.0.iter().filter_map(|&(step, records)| leg_of(step, records))
    }

    /// What it did to a hold, if it changed or ended just one, once.
    pub fn hold_change(&self) -> Option<HoldChange> {
        let mut changes =
            self.0.iter().filter_map(|&(step, records)| HoldChange::of(step, records));
        changes.next().filter(|_| changes.next().is_none())
    }

    /// The change of the hold that it captured: it has legs, the hold's payer paid them all, and they
    /// are within what left the hold.
    pub fn capture(&self) -> Option<HoldChange> {
        let change = self.hold_change()?;
        let drawn = change.before.checked_sub(change.after)?;
        let mut left = drawn;
        for (leg, _) in self.legs() {
            left = left.checked_sub(leg.amount).filter(|_| leg.payer == change.payer)?;
        }
        (left < drawn).then_some(change)
    }

    /// The step that took this `nonce` of a hold's account, its change, and the positions among the
    /// [legs](Self::legs) of those that were paid from the hold by it.
    pub fn change_at(&self, nonce: OrderId) -> Option<(Step, HoldChange, Range<usize>)> {
        let took_it =
            |records: &[Record]| matches!(records, [Record::Paid(it), ..] if it.id() == nonce);
        let position = self.0.iter().position(|(_, records)| took_it(records))?;
        let (step, records) = self.0[position];
        let earlier = self.0[..position].iter().filter_map(|&(step, it)| leg_of(step, it)).count();
        let legs = match step {
            _ if step.pays() => earlier..earlier.saturating_add(1),
            Step::Release(_) | Step::Capture { .. } if self.capture().is_some() => {
                0..self.legs().count()
            }
            _ => 0..0,
        };
        Some((step, HoldChange::of(step, records)?, legs))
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

/// The payment that `step` makes, if its amount is as it is given.
pub fn fixed_leg(step: Step) -> Option<Leg> {
    match step {
        Step::Pay(leg) | Step::Compute { leg, measure: Measure::Forced, less: StepSet(0) } => {
            Some(leg)
        }
        _ => None,
    }
}

/// The second key and the payment of a request that has the shape of a refund.
pub fn refund_claim(request: &KeyedRequest) -> Option<(Key, Leg)> {
    match request.steps[..] {
        [step] => {
            request.second_key.zip(fixed_leg(step).filter(|leg| leg.payer == request.id.scope))
        }
        _ => None,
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
