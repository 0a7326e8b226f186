//! The steps that a ledger has from level 5 on.

use std::num::NonZeroU64;

use kedge_ledger::{Amount, BucketId, Label, Measure, Step, StepSet, Timestamp};
use kedge_service::Naming;

use super::{Book, CUSTOMERS};

impl Book {
    pub(super) fn entry(&mut self, bucket: BucketId) -> Vec<Step> {
        (0..self.dice.pick(&[1, 1, 1, 2, 3])).map(|_| self.step_of_entry(bucket)).collect()
    }

    /// Two ways to ask for a sub-account that may exist.
    pub(super) fn children(&mut self, bucket: BucketId) -> Vec<Naming> {
        let by_number = Naming::ChildOfNumber(self.any_account(bucket), self.label());
        vec![by_number, Naming::ChildOfName(self.name(bucket), self.label())]
    }

    fn step_of_entry(&mut self, bucket: BucketId) -> Step {
        let (account, hold) = (self.any_account(bucket), self.any_hold(bucket));
        let (leg, payer_slot) =
            (self.leg(account), self.payers.get(&hold).copied().unwrap_or(CUSTOMERS[0].0));
        match self.dice.within(0..100) {
            0..25 => {
                let measure = self.dice.pick(&[Measure::Exactly, Measure::UpTo, Measure::UpTo]);
                Step::Compute { leg, measure, less: StepSet(self.dice.within(0..4)) }
            }
            25..35 => {
                let [at_least, at_most] =
                    [[None, Some(1)], [None, Some(40)]].map(|it| self.dice.pick(&it));
                Step::Check { account, at_least, at_most }
            }
            35..43 => {
                Step::OpenChild { parent: account, label: self.label(), currency: leg.currency }
            }
            43..55 => Step::Hold { leg, expires: Timestamp(u64::MAX) },
            55..78 => Step::Adjust {
                hold,
                payer_slot,
                amount: self.dice.pick(&[None, Some(0), Some(2), Some(4), Some(6)]).map(Amount),
                expires: self.dice.percent(15).then_some(Timestamp(5)),
                may_grow: self.dice.percent(85),
            },
            _ => Step::Capture {
                hold,
                payer_slot,
                to: self.dice.percent(30).then_some(leg.payee),
                amount: NonZeroU64::new(self.dice.pick(&[0, 1, 1, 1, 3])),
                reference: leg.reference,
                keep: self.dice.percent(70),
            },
        }
    }

    /// So few that openings race for them.
    fn label(&mut self) -> Label {
        self.dice.pick(&["a", "b"]).parse().expect("it is a label")
    }
}
