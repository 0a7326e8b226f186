//! Exchanges and changes of limit that are cut short once their money is on its way to a till.

use kedge_ledger::{AccountId, Amount, Currency, Key, Leg, ScopedKey, testing::leg};
use kedge_teller::{Change, CreditLine, Failure, Status};

use super::*;
use crate::{
    agenda::millis,
    bank::issuer,
    plan::{Growth, Plan},
    tellers::market,
};

/// The market's accounts. The dealer is the issuer. Each source is on another shard than its customer.
const BORROWER: usize = 0;
const CUSTOMER: usize = 1;
const LENDER: usize = 4;
const IN_EUROS: usize = 5;

fn id(role: usize) -> AccountId {
    market::accounts().nth(role).unwrap().0
}

fn exchange(key: u8, amount: u64) -> Task {
    let sell = leg(id(CUSTOMER).get(), id(BORROWER).get(), 1);
    let buy = Leg { currency: Currency(1), ..leg(issuer().get(), id(IN_EUROS).get(), amount) };
    Task::exchange(sell, buy, Key([key; 16]).into()).unwrap()
}

fn update(key: u8, role: usize, change: Change) -> Task {
    Task::update(id(role), change, Key([key; 16]).into()).unwrap()
}

impl Run {
    fn quiet_market() -> Check<Self> {
        let mut run = Self::new(Plan::quiet(2), false);
        run.operator.begin(run.world.now, Growth::Currency);
        run.market_storm(8, Duration::ZERO)?;
        Ok(run)
    }

    fn cut_short(&mut self, task: Task) -> Check {
        assert_eq!(self.chore(task, millis(200))?, Answer::Failed(Failure::Unknown));
        self.await_all_final()
    }

    fn status_of(&mut self, task: Task) -> Check<Status> {
        Ok(match self.chore(task, MAX_TIMEOUT)? {
            Answer::Transfer(transfer) => transfer.status,
            Answer::Changed { .. } => Status::Done,
            other => panic!("{other:?}"),
        })
    }

    fn funds_of(&mut self, id: AccountId) -> Check<u64> {
        let Answer::Account(it) = self.chore(Task::read_account(id), MAX_TIMEOUT)? else {
            panic!()
        };
        Ok(it.account.balance.0)
    }
}

#[test]
fn money_comes_back_from_tills_with_no_resend_and_a_late_resend_pays_once() -> Check {
    let mut run = Run::quiet_market()?;
    let before = [run.funds_of(issuer())?, run.funds_of(id(LENDER))?];
    let limit = Some(CreditLine { amount: Amount(20), lender: Some(id(LENDER)) });
    let lend = update(3, BORROWER, Change { limit, ..Change::default() });
    let calls = [exchange(1, 500), exchange(2, 70), lend];
    calls.iter().try_for_each(|task| run.cut_short(task.clone()))?;
    run.status_of(Task::cancel(ScopedKey { scope: id(CUSTOMER), key: Key([2; 16]) }))?;
    let close = |key, to| update(key, LENDER, Change { is_closed: Some(to), ..Change::default() });
    run.status_of(close(4, true))?;

    let (mut watch, mut totals) = (Watch::new(), Vec::new());
    for _ in 0..30 {
        totals.push(run.look_at_tills(&mut watch)?);
        run.run_for(Leftovers::INTERVAL)?;
    }
    assert_eq!([totals[0], totals[24], totals[29]], [590, 590, 20]);
    run.status_of(close(5, false))?;
    run.empty_tills()?;
    assert_eq!([run.funds_of(issuer())?, run.funds_of(id(LENDER))?], before);

    // Another request's money is in the till by now, and no resend may touch it.
    run.cut_short(exchange(6, 900))?;
    let outcomes = [Status::Credited, Status::Cancelled, Status::Done];
    for (task, outcome) in calls.iter().zip(outcomes).cycle().take(6) {
        assert_eq!(run.status_of(task.clone())?, outcome);
        assert_eq!(run.look_at_tills(&mut Watch::new())?, 900);
    }
    assert_eq!(run.status_of(exchange(6, 900))?, Status::Credited);
    let after = [before[0] - 1400, before[1] - 20];
    assert_eq!([run.funds_of(issuer())?, run.funds_of(id(LENDER))?], after);
    Ok(())
}

#[test]
fn a_till_that_is_always_in_use_gives_back_what_was_left_and_no_exchange_is_declined() -> Check {
    let (mut run, mut watch) = (Run::quiet_market()?, Watch::new());
    let before = run.funds_of(issuer())?;
    run.cut_short(exchange(0, 500))?;
    for key in 1..=26 {
        run.cut_short(exchange(key, 10))?;
        run.look_at_tills(&mut watch)?;
        assert_eq!(run.status_of(exchange(key, 10))?, Status::Credited);
    }
    assert_eq!((run.look_at_tills(&mut watch)?, run.funds_of(issuer())?), (0, before - 260));
    Ok(())
}

#[test]
fn a_refused_resend_leaves_the_first_attempts_money_in_the_till() -> Check {
    let mut run = Run::quiet_market()?;
    run.cut_short(exchange(1, 500))?;
    run.status_of(update(2, IN_EUROS, Change { is_closed: Some(true), ..Change::default() }))?;
    let refused = Answer::Failed(Failure::NoSuchPayee(id(IN_EUROS)));
    assert_eq!(run.chore(exchange(1, 500), MAX_TIMEOUT)?, refused);
    assert_eq!(run.look_at_tills(&mut Watch::new())?, 500);
    Ok(())
}

#[test]
fn a_resend_spends_what_it_brought_however_late_but_not_while_the_dealer_is_frozen() -> Check {
    let mut run = Run::quiet_market()?;
    let before = run.funds_of(issuer())?;
    let freeze = |key, to| {
        let change = Change { is_frozen: Some(to), ..Change::default() };
        Task::update(issuer(), change, Key([key; 16]).into()).unwrap()
    };
    run.cut_short(exchange(1, 500))?;
    run.status_of(freeze(2, true))?;
    let refused = Answer::Failed(Failure::CannotFund(issuer()));
    assert_eq!(run.chore(exchange(1, 500), MAX_TIMEOUT)?, refused);
    run.status_of(freeze(3, false))?;
    run.run_for(Duration::from_secs(100))?;
    assert_eq!(run.status_of(exchange(1, 500))?, Status::Credited);
    assert_eq!(run.funds_of(issuer())?, before - 500);
    Ok(())
}

#[test]
fn a_lowered_limit_that_is_sent_again_leaves_another_requests_money_in_the_till() -> Check {
    let limit = |key, amount| {
        let limit = Some(CreditLine { amount: Amount(amount), lender: Some(id(LENDER)) });
        update(key, BORROWER, Change { limit, ..Change::default() })
    };
    for is_late in [false, true] {
        let mut run = Run::quiet_market()?;
        run.status_of(limit(1, 20))?;
        if is_late {
            run.cut_short(limit(2, 5))?;
            run.run_for(Duration::from_secs(35))?;
        }
        run.status_of(limit(2, 5))?;
        run.cut_short(limit(3, 18))?;
        for _ in 0..3 {
            assert_eq!(run.status_of(limit(2, 5))?, Status::Done);
            assert_eq!(run.look_at_tills(&mut Watch::new())?, 18 - 5);
        }
    }
    Ok(())
}
