//! The steps that go by balances: checks, and payments whose amounts are worked out as they run.

use super::{
    Execution, PriorState,
    requests::{Running, Stop},
    steps::require,
};
use crate::{AccountId, Amount, Decline, Leg, MAX_COMPUTED, Measure, Note, Record, Step, StepSet};

impl<A: PriorState> Execution<'_, A> {
    pub(super) fn check(
        &mut self,
        running: &mut Running,
        account: AccountId,
        at_least: Option<i64>,
        at_most: Option<i64>,
    ) -> Result<(), Stop> {
        let funds = self.owned(running, account)?.own_funds();
        let is_within = at_least.is_none_or(|least| funds >= least.into())
            && at_most.is_none_or(|most| funds <= most.into());
        Ok(require(is_within, Decline::CheckFailed)?)
    }

    pub(super) fn pay_computed(
        &mut self,
        running: &mut Running,
        leg: Leg,
        measure: Measure,
        less: StepSet,
    ) -> Result<(), Stop> {
        let Some(amount) = self.compute(running, leg, measure, less)? else {
            self.block.records.push(Record::Noted(Note::PaidNothing));
            return Ok(());
        };
        match measure == Measure::Forced {
            true => self.force(running, Leg { amount, ..leg }),
            false => self.pay_leg(running, Leg { amount, ..leg }),
        }
    }

    /// What a payment comes to, if anything. One of nothing debits nothing, so a freeze does not decline it.
    pub(super) fn compute(
        &mut self,
        running: &mut Running,
        leg: Leg,
        measure: Measure,
        less: StepSet,
    ) -> Result<Option<Amount>, Stop> {
        let payer = self.owned(running, leg.payer)?;
        require(payer.terms.currency == leg.currency, Decline::WrongCurrency)?;

        let results = (0..).zip(&running.results).filter(|(at, _)| less.contains(*at));
        let less: i128 = results.map(|(_, result)| result).sum();
        let (asked, funds) = (i128::from(leg.amount.0).saturating_sub(less), payer.own_funds());
        let amount = match measure {
            Measure::Exactly | Measure::Forced => asked,
            Measure::UpTo => asked.min(funds),
            Measure::All => funds.saturating_sub(less).min(funds),
        };
        require(amount <= MAX_COMPUTED.0.into(), Decline::AmountTooLarge)?;
        Ok((amount > 0).then_some(Amount(amount as u64)))
    }

    /// The result of the step that has just run, before which the block had `known` records.
    pub(super) fn result_of(&mut self, step: &Step, known: usize) -> i128 {
        if let Step::Check { account, .. } = *step {
            return self.slot(account).after().map_or(0, |it| it.own_funds());
        }
        match self.block.records[known..] {
            [.., Record::Paid(leg) | Record::Sent(leg, _)] if step.pays() => leg.amount.0.into(),
            _ => 0,
        }
    }
}
