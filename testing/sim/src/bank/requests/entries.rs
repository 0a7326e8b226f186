//! The steps that a ledger has from level 5 on.

use std::num::NonZeroU64;

use kedge_ledger::{AccountId, Amount, BucketId, Label, Measure, Step, StepSet, Timestamp};
use kedge_service::Naming;

use super::{BUCKETS, Book, CUSTOMERS};

impl Book {
    pub(super) fn entry(&mut self, bucket: BucketId) -> Vec<Step> {
        if self.lends_freely && self.dice.percent(70) {
            return self.entry_with_loans(bucket);
        }
        (0..self.dice.pick(&[1, 1, 1, 2, 3])).map(|_| self.step_of_entry(bucket)).collect()
    }

    /// An entry that goes from bucket to bucket, or a change to the terms that those meet.
    pub(super) fn journey(&mut self, first: BucketId) -> Vec<Step> {
        let account = self.any_account(first);
        match self.dice.within(0..100) {
            0..25 => return vec![Step::RemoteDebits(Some(account), self.dice.percent(90))],
            25..35 => return vec![Step::Max(account, self.dice.pick(&[None, Some(Amount(30))]))],
            35..45 => return vec![self.loan(account)],
            _ => {}
        }
        let buckets = BucketId::first(BUCKETS).cycle().skip(first.index());
        let step = |bucket| {
            let account = self.any_account(bucket);
            let leg = self.leg(account);
            match self.dice.within(0..100) {
                0..60 => Step::Pay(leg),
                60..85 => Step::Compute { leg, measure: Measure::UpTo, less: StepSet(1) },
                _ => Step::Check { account, at_least: None, at_most: Some(40) },
            }
        };
        buckets.take(2 + usize::from(account.slot() % 2 == 1)).map(step).collect()
    }

    /// A later step may spend a loan, or fail and so undo it.
    fn entry_with_loans(&mut self, bucket: BucketId) -> Vec<Step> {
        if self.dice.percent(15) {
            let (account, limit) = (self.any_account(bucket), Amount(2));
            let leg = self.leg(account);
            let till = self.any_in(Some(bucket), leg.currency);
            let convert = Step::Convert { account, lender: leg.payee, lent: limit };
            return vec![Step::Limit { account, till, limit }, convert];
        }
        let steps = self.dice.pick(&[1, 1, 2, 3]);
        let step = |_| {
            let account = self.any_account(bucket);
            match self.dice.within(0..100) {
                0..70 => self.loan(account),
                70..85 => Step::Pay(self.leg(account)),
                _ => self.step_of_entry(bucket),
            }
        };
        (0..steps).map(step).collect()
    }

    fn loan(&mut self, account: AccountId) -> Step {
        let (leg, amount) = (self.leg(account), Amount(self.dice.pick(&[0, 2, 9])));
        match self.dice.within(0..3) {
            0 => Step::Min(account, amount),
            1 => Step::Compute { leg, measure: Measure::Forced, less: StepSet(0) },
            _ => Step::Convert { account, lender: leg.payee, lent: amount },
        }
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
