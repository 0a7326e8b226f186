//! Exchanges and changes of limit that are cut short once their money is on its way to a till.

use kedge_ledger::{AccountId, Amount, Currency, Key, Leg, ScopedKey, testing::leg};
use kedge_teller::{Change, CreditLine, Status};

use super::*;
use crate::{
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
    let limit =
        Some(CreditLine { amount: Amount(20), lender: Some(id(LENDER)), named: None, share: None });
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
    assert_eq!([totals[0], totals[24], totals[29]], [590, 590, 0]);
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
fn a_lowered_limit_that_is_sent_again_leaves_another_requests_money_in_the_till() -> Check {
    let limit = |key, amount| {
        let limit = Some(CreditLine {
            amount: Amount(amount),
            lender: Some(id(LENDER)),
            named: None,
            share: None,
        });
        update(key, BORROWER, Change { limit, ..Change::default() })
    };
    for is_late in [false, true] {
        let mut run = Run::quiet_market()?;
        run.status_of(limit(1, 20))?;
        if is_late {
            // A lower limit needs no money, so it is set at once. The repayment is what is cut short.
            assert!(matches!(run.chore(limit(2, 5), millis(200))?, Answer::Unfinished(_)));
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

fn limit(key: u8, amount: u64) -> Task {
    let limit = Some(CreditLine {
        amount: Amount(amount),
        lender: Some(id(LENDER)),
        named: None,
        share: None,
    });
    update(key, BORROWER, Change { limit, ..Change::default() })
}

#[test]
fn a_refused_resend_empties_its_till() -> Check {
    let mut run = Run::quiet_market()?;
    run.cut_short(exchange(1, 500))?;
    run.status_of(update(2, IN_EUROS, Change { is_closed: Some(true), ..Change::default() }))?;
    let refused = Answer::Failed(Failure::NoSuchPayee(id(IN_EUROS)));
    assert_eq!(run.chore(exchange(1, 500), MAX_TIMEOUT)?, refused);
    assert_eq!(run.look_at_tills(&mut Watch::new())?, 0);
    Ok(())
}

#[test]
fn a_late_resend_spends_what_it_brought() -> Check {
    let mut run = Run::quiet_market()?;
    let all = run.funds_of(id(LENDER))?;
    run.cut_short(limit(1, all))?;
    run.run_for(Duration::from_secs(100))?;
    let answer = run.chore(limit(1, all), MAX_TIMEOUT)?;
    let refused = Answer::Failed(Failure::CannotFund(id(LENDER)));
    assert_ne!(answer, refused, "its own money lies in the till");
    assert!(matches!(answer, Answer::Changed { .. }), "{answer:?}");
    assert_eq!((run.funds_of(id(LENDER))?, run.look_at_tills(&mut Watch::new())?), (0, 0));
    Ok(())
}

#[test]
fn a_late_resend_debits_its_dealer_no_second_time() -> Check {
    let mut run = Run::quiet_market()?;
    let before = run.funds_of(issuer())?;
    run.cut_short(exchange(1, 110))?;
    assert_eq!(run.funds_of(issuer())?, before - 110);
    run.run_for(Duration::from_secs(31))?;
    assert_eq!(run.status_of(exchange(1, 110))?, Status::Credited);
    assert_eq!(run.funds_of(issuer())?, before - 110, "the dealer was debited again");
    Ok(())
}

#[test]
fn a_closed_lender_gets_back_what_was_left_in_its_till() -> Check {
    let mut run = Run::quiet_market()?;
    run.cut_short(limit(1, 20))?;
    run.status_of(update(2, LENDER, Change { is_closed: Some(true), ..Change::default() }))?;
    assert_eq!(run.look_at_tills(&mut Watch::new())?, 20);
    run.empty_tills()
}

#[test]
fn a_frozen_dealer_pays_no_resend_and_the_key_outlasts_any_number_of_refusals() -> Check {
    let mut run = Run::quiet_market()?;
    let before = run.funds_of(issuer())?;
    let freeze = |key, to| {
        let change = Change { is_frozen: Some(to), ..Change::default() };
        Task::update(issuer(), change, Key([key; 16]).into()).unwrap()
    };
    for round in 1..=18 {
        // A key with more history takes more reads before its money leaves.
        let mut timeout = millis(200);
        while run.funds_of(issuer())? == before {
            let answer = run.chore(exchange(1, 500), timeout)?;
            assert!(matches!(answer, Answer::Failed(why) if why.is_transient()), "{answer:?}");
            run.await_all_final()?;
            timeout += millis(50);
        }
        assert_eq!(run.funds_of(issuer())?, before - 500);
        run.status_of(freeze(2 * round, true))?;
        let refused = Answer::Failed(Failure::CannotFund(issuer()));
        assert_eq!(run.chore(exchange(1, 500), MAX_TIMEOUT)?, refused);
        run.status_of(freeze(2 * round + 1, false))?;
    }
    assert_eq!(run.status_of(exchange(1, 500))?, Status::Credited);
    assert_eq!(run.funds_of(issuer())?, before - 500);
    Ok(())
}

#[test]
fn a_change_of_limit_takes_only_the_difference_from_the_float() -> Check {
    let mut run = Run::quiet_market()?;
    run.status_of(limit(1, 15))?;
    run.cut_short(limit(2, 18))?;
    assert_eq!(run.look_at_tills(&mut Watch::new())?, 3, "the float gave more than the difference");
    Ok(())
}

#[test]
fn a_dealers_debit_has_the_reference_and_metadata_of_its_exchange() -> Check {
    let mut run = Run::quiet_market()?;
    let Answer::Account(dealer) = run.chore(Task::read_account(issuer()), MAX_TIMEOUT)? else {
        panic!()
    };
    let (reference, metadata) = (kedge_ledger::Reference([7; 16]), b"77".to_vec());
    let sell = leg(id(CUSTOMER).get(), id(BORROWER).get(), 1);
    let buy =
        Leg { currency: Currency(1), reference, ..leg(issuer().get(), id(IN_EUROS).get(), 5) };
    let keyed = kedge_teller::Keyed { metadata: metadata.clone(), ..Key([1; 16]).into() };
    run.status_of(Task::exchange(sell, buy, keyed).unwrap())?;

    // The dealer is its own lane, so the batch takes the first nonce.
    let debit = kedge_ledger::OrderId { payer: issuer(), nonce: dealer.account.nonce.next() };
    let find = Task::find_leg(kedge_teller::LegId { transfer: debit.into(), position: None });
    let Answer::Leg(found) = run.chore(find, MAX_TIMEOUT)? else { panic!() };
    let read = Task::read_record(found.debit);
    let Answer::Transfer(debit) = run.chore(read, MAX_TIMEOUT)? else { panic!() };
    let content = debit.content.unwrap();
    assert_eq!(
        (content.legs().next().unwrap().reference, &content.metadata),
        (reference, &metadata)
    );
    Ok(())
}

#[test]
fn a_teller_opens_no_till_for_a_source_that_it_cannot_pay_from() -> Check {
    let (mut run, source) = (Run::quiet_market()?, kedge_ledger::testing::account(1));
    let limit =
        Some(CreditLine { amount: Amount(1), lender: Some(source), named: None, share: None });
    let lend = update(1, BORROWER, Change { limit, ..Change::default() });
    assert_eq!(run.chore(lend, MAX_TIMEOUT)?, Answer::Failed(Failure::NotOwner(source)));
    let name = kedge_ledger::Till { source, is_for_credit: true }.name_in(id(BORROWER).bucket());
    let till = run.chore(Task::read_account(name), MAX_TIMEOUT)?;
    assert_eq!(till, Answer::Failed(Failure::NoSuchName));
    Ok(())
}

#[test]
fn a_markets_calls_each_happen_once_and_leave_no_money_in_tills() -> Check {
    for seed in 0..6 {
        let mut run = Run::new(Plan { storm: Plan::draw(seed).storm, ..Plan::quiet(2) }, false);
        run.dice = crate::dice::Dice::new(seed);
        run.operator.begin(run.world.now, Growth::Currency);
        run.market_storm(8, Duration::from_secs(10))?;
        run.audit()?;
    }
    Ok(())
}

#[test]
fn a_teller_calls_off_its_freeze_of_a_stranger_and_leaves_the_strangers_key_free() -> Check {
    let mut run = Run::quiet_market()?;
    for (scope, is_free) in [(kedge_ledger::testing::account(1), true), (id(CUSTOMER), false)] {
        let change = Change { is_frozen: Some(true), ..Change::default() };
        let [cancelled, done] = [1, 2].map(|key| ScopedKey { scope, key: Key([key; 16]) });
        let freeze = |id: ScopedKey| Task::update(scope, change, id.key.into()).unwrap();
        let cancel = Task::cancel_as_owner(cancelled);
        if is_free {
            let refused = Answer::Failed(Failure::KeyLeftFree(scope));
            assert_eq!(run.chore(cancel, MAX_TIMEOUT)?, refused);
            assert_eq!(run.chore(freeze(cancelled), MAX_TIMEOUT)?, refused);
        } else {
            assert_eq!(run.status_of(cancel)?, Status::Cancelled);
            assert_eq!(run.status_of(freeze(cancelled))?, Status::Cancelled);
        }
        let found = run.chore(Task::read_key(cancelled, false), MAX_TIMEOUT)?;
        assert_eq!(found == Answer::Failed(Failure::NotFound), is_free);

        assert_eq!(run.status_of(freeze(done))?, Status::Done);
        let late = run.chore(Task::cancel_as_owner(done), MAX_TIMEOUT)?;
        let Answer::Transfer(late) = late else { panic!("{late:?}") };
        assert_eq!((late.status, late.replayed), (Status::Done, true));
    }
    Ok(())
}

/// One of these orders has the raise lend part of what the other change is about to pay back.
#[test]
fn limits_that_race_leave_nothing_in_the_till_whichever_comes_when() -> Check {
    let mut run = Run::quiet_market()?;
    for round in 0..40 {
        run.status_of(limit(3 * round, 20))?;
        let (lower, higher) = (limit(3 * round + 1, 2), limit(3 * round + 2, 18));
        let call = Call { tasks: vec![higher], wait_for: WaitFor::Settled, timeout: MAX_TIMEOUT };
        run.tellers
            .agenda
            .add(run.world.now + millis(round.into()) / 2, Due::Call(Wish::Chore(call)));
        assert_eq!(run.status_of(lower)?, Status::Done);
        run.run_for(Duration::from_secs(5))?;
        run.tellers.chore = None;
        assert_eq!(run.look_at_tills(&mut Watch::new())?, 0, "in round {round}");
    }
    Ok(())
}

#[test]
fn limits_that_race_for_all_of_a_float_leave_nothing_in_the_till() -> Check {
    let mut run = Run::quiet_market()?;
    let all = run.funds_of(id(LENDER))?;
    for round in 0..20 {
        assert_eq!(run.status_of(limit(3 * round, all))?, Status::Done);
        let (lower, higher) = (limit(3 * round + 1, 2), limit(3 * round + 2, all - 2));
        let call = Call { tasks: vec![higher], wait_for: WaitFor::Settled, timeout: MAX_TIMEOUT };
        let at = run.world.now + millis(round.into()) / 2;
        run.tellers.agenda.add(at, Due::Call(Wish::Chore(call)));
        run.status_of(lower)?;
        run.run_for(Duration::from_secs(5))?;
        run.tellers.chore = None;
        let left = run.look_at_tills(&mut Watch::new())?;
        assert_eq!(left, 0, "the float's money stays in the till in round {round}");
    }
    Ok(())
}
