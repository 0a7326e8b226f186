//! What a request did. Tellers, holds, refunds and events all read it here.
//!
//! Any owner can sign any steps, with any digest and second key. So this goes by the steps and by the
//! records that they left, and by nothing that the signer says of them.

use std::collections::BTreeSet;

use kedge_ledger::{Key, KeyedRequest, Leg, Record, Step, Transfer};

/// The steps of a request that was done, each with the records that it left.
#[derive(Clone, Debug, Default)]
pub struct Deed<'a>(Vec<(Step, &'a [Record])>);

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
        self.0.iter().filter_map(|&(step, records)| match *records {
            [record @ (Record::Paid(it) | Record::Sent(it, _))] => {
                step.payee().map(|_| (it, record))
            }
            _ => None,
        })
    }

    /// The payment that gave a hold back to its payer, if the request ended just one.
    pub fn release(&self) -> Option<Transfer> {
        let mut releases = self.0.iter().filter_map(|step| match *step {
            (Step::Release(_), &[Record::Paid(it)]) => Some(it),
            _ => None,
        });
        releases.next().filter(|_| releases.next().is_none())
    }

    /// The release of the hold that it captured: it has legs, the hold's payer paid them all, and they
    /// are within the hold.
    pub fn capture(&self) -> Option<Transfer> {
        let release = self.release()?;
        let mut left = release.amount;
        for (leg, _) in self.legs() {
            left = left.checked_sub(leg.amount).filter(|_| leg.payer == release.payee)?;
        }
        (left < release.amount).then_some(release)
    }

    /// A sweep of nothing leaves no record, and a later step's record can look like a sweep's. So only
    /// the rest of the request tells the two apart.
    fn fit(&mut self, steps: &[Step], records: &'a [Record], dead_ends: &mut DeadEnds) -> bool {
        let Some((&step, later)) = steps.split_first() else { return records.is_empty() };
        let state = (steps.len(), records.len());
        if dead_ends.contains(&state) {
            return false;
        }
        for (own, rest) in [2, 1, 0].into_iter().filter_map(|it| records.split_at_checked(it)) {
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

/// The second key and the payment of a request that has the shape of a refund.
pub fn refund_claim(request: &KeyedRequest) -> Option<(Key, Leg)> {
    match request.steps[..] {
        [Step::Pay(leg)] if leg.payer == request.id.scope => Some((request.second_key?, leg)),
        _ => None,
    }
}

/// Whether `step` can have left just these records.
fn can_leave(step: Step, records: &[Record]) -> bool {
    use Record::{Changed, Opened, OpenedIn, Paid, Sent};
    match (step, records) {
        (Step::Pay(leg), [Paid(it) | Sent(it, _)]) => it.leg() == leg,
        (Step::Sweep { .. }, []) | (Step::Open { .. }, [Opened(_) | OpenedIn(..)]) => true,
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
            | Step::Close(account, _),
            [Changed(id)],
        ) => *id == account,
        _ => false,
    }
}
