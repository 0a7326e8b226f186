//! Entries, sub-accounts and changing holds, through a teller, while their bucket moves and its shard is
//! rebuilt. The audit then replays every record by the model, and adds up the money at every height.

use std::time::Duration;

use kedge_ledger::{
    AccountId, Amount, Currency, HoldFault, Key, Leg, Measure, Reference, Step,
    testing::{leg, shard},
};
use kedge_service::{Holder, Naming};
use kedge_teller::{
    Adjustment, Answer, Capture, Ending, Failure, HoldId, HoldReport, Instruction, Keyed, Manner,
    Status, Task, Transfer, limits::MAX_TIMEOUT,
};

use super::{Check, Plan, Run};
use crate::{agenda::seconds, tellers::market};

/// Ann and her sub-account are on shard 0, and the shop is on shard 1.
struct Cast {
    ann: AccountId,
    promo: AccountId,
    shop: AccountId,
}

pub(super) fn keyed(key: u8) -> Keyed {
    Key([key; 16]).into()
}

pub(super) fn between(payer: AccountId, payee: AccountId, amount: u64) -> Leg {
    leg(payer.get(), payee.get(), amount)
}

fn open_promo(ann: AccountId) -> Task {
    Task::open_child((ann, "promo".parse().unwrap()), Currency::FIRST, Vec::new(), false).unwrap()
}

impl Run {
    fn with_cast() -> Check<(Self, Cast)> {
        let mut run = Self::rebuildable(Plan { market: true, ..Plan::quiet(2) }.with_store(100))?;
        run.market_storm(8, Duration::ZERO)?;
        let [ann, shop] = [0, 1].map(|role| market::accounts().nth(role).unwrap().0);
        let opened = run.chore(open_promo(ann), MAX_TIMEOUT)?;
        let Answer::Changed { holder, replayed: false } = opened else { panic!("{opened:?}") };
        Ok((run, Cast { ann, promo: holder.id, shop }))
    }

    pub(super) fn outcome_of(&mut self, task: &Task) -> Check<Transfer> {
        match self.chore(task.clone(), MAX_TIMEOUT)? {
            Answer::Transfer(transfer) => Ok(transfer),
            other => panic!("{other:?}"),
        }
    }

    pub(super) fn holder_of(&mut self, account: impl Into<Naming>) -> Check<Holder> {
        let Answer::Account(it) = self.chore(Task::read_account(account), MAX_TIMEOUT)? else {
            panic!()
        };
        Ok(*it)
    }

    fn report_on(&mut self, hold: HoldId) -> Check<HoldReport> {
        let Answer::Hold(it) = self.chore(Task::read_hold(hold), MAX_TIMEOUT)? else { panic!() };
        Ok(*it)
    }

    pub(super) fn entry(&self, key: u8, steps: Vec<Instruction>) -> Task {
        Task::entry(steps, market::wall_clock(&self.world), keyed(key)).unwrap()
    }

    fn adjustment(&self, key: u8, hold: HoldId, amount: u64, lifetime_s: Option<u64>) -> Task {
        let adjustment = Adjustment { hold, amount: Some(Amount(amount)), lifetime_s, by: None };
        Task::adjust(adjustment, market::wall_clock(&self.world), keyed(key)).unwrap()
    }

    fn place(&mut self, key: u8, leg: Leg, lifetime_s: u64) -> Check<HoldId> {
        let placed =
            self.outcome_of(&self.entry(key, vec![Instruction::Hold { leg, lifetime_s }]))?;
        Ok(HoldId { payer: leg.payer, hold: placed.content.unwrap().hold().unwrap() })
    }

    pub(super) fn lose_shard_0(&mut self) -> Check {
        self.rebuild()?;
        self.finalise_all()
    }

    pub(super) fn move_bucket_of(&mut self, account: AccountId, to: u64) -> Check {
        self.clients.move_buckets(&self.world, &[account.bucket()], shard(to));
        self.finalise_all()
    }
}

fn part(key: u8, hold: HoldId, amount: u64, by: AccountId) -> Task {
    let capture = Capture::Payee { amount: Some(Amount(amount)), reference: Reference::default() };
    Task::draw(hold, Some(capture), Manner { keep: true, by: Some(by) }, keyed(key)).unwrap()
}

pub(super) fn amounts(transfer: &Transfer) -> Vec<u64> {
    transfer.content.iter().flat_map(|it| it.legs()).map(|leg| leg.amount.0).collect()
}

#[test]
fn an_entry_runs_once_and_a_hold_keeps_its_id_through_a_rebuild_and_a_move() -> Check {
    let (mut run, Cast { ann, promo, shop }) = Run::with_cast()?;
    let before = [run.holder_of(ann)?, run.holder_of(shop)?].map(|it| it.own_balance());
    let pay = |leg, measure, less: &[u8]| Instruction::Pay { leg, measure, less: less.into() };
    let purchase = run.entry(
        1,
        vec![
            pay(between(ann, promo, 3), Measure::Exactly, &[]),
            pay(between(promo, shop, 10), Measure::UpTo, &[]),
            pay(between(promo, shop, 10), Measure::UpTo, &[]),
            pay(between(ann, shop, 10), Measure::Exactly, &[1, 2]),
        ],
    );
    let hold = run.place(2, between(ann, shop, 5), 3600)?;
    let mut calls = vec![purchase, run.adjustment(3, hold, 12, None), part(4, hold, 2, shop)];
    let mut firsts = calls.iter().map(|it| run.outcome_of(it)).collect::<Check<Vec<_>>>()?;
    assert_eq!(amounts(&firsts[0]), [3, 3, 7]);

    for round in 0..2 {
        if round == 0 { run.lose_shard_0() } else { run.move_bucket_of(ann, 1) }?;
        for (call, first) in calls.iter().zip(&firsts) {
            let again = run.outcome_of(call)?;
            assert_eq!(
                (again.replayed, again.id, &again.content),
                (true, first.id, &first.content)
            );
        }
        let reopened = run.chore(open_promo(ann), MAX_TIMEOUT)?;
        assert!(
            matches!(&reopened, Answer::Changed { holder, replayed: true } if holder.id == promo)
        );
        calls.push(part(5 + round, hold, 3, shop));
        firsts.push(run.outcome_of(calls.last().unwrap())?);
    }

    let greedy = Adjustment { hold, amount: Some(Amount(5)), lifetime_s: None, by: Some(shop) };
    let greedy = Task::adjust(greedy, Default::default(), keyed(7)).unwrap();
    assert_eq!(run.chore(greedy, MAX_TIMEOUT)?, Answer::Failed(Failure::Hold(0, HoldFault::Grows)));
    assert_eq!(run.holder_of(ann)?.held, Amount(4));
    assert_eq!(run.outcome_of(&Task::release(hold, keyed(8)).unwrap())?.status, Status::Done);
    let report = run.report_on(hold)?;
    assert!(matches!(
        report,
        HoldReport::Ended { amount: Amount(4), ending: Ending::Released, .. }
    ));
    assert_eq!(Vec::from_iter(report.captures().iter().map(|it| it.amount.0)), [2, 3, 3]);
    let after = [run.holder_of(ann)?, run.holder_of(shop)?].map(|it| it.own_balance());
    assert_eq!(after, [before[0] - 18, before[1] + 18]);
    run.finalise_all()?;
    run.audit()
}

/// No teller is ever asked to release anything here.
#[test]
fn a_changed_hold_expires_once_whether_its_time_passes_in_a_rebuild_or_after_a_move() -> Check {
    let (mut run, Cast { ann, shop, .. }) = Run::with_cast()?;
    let before = run.holder_of(ann)?.own_balance();
    let holds =
        [run.place(1, between(ann, shop, 5), 3600)?, run.place(2, between(ann, shop, 5), 3600)?];
    run.outcome_of(&part(3, holds[1], 1, shop))?;
    run.outcome_of(&run.adjustment(4, holds[1], 7, Some(90)))?;
    run.outcome_of(&run.adjustment(5, holds[0], 6, Some(3)))?;

    run.lose_shard_0()?;
    assert_eq!(run.holder_of(ann)?.held, Amount(7));
    run.move_bucket_of(ann, 1)?;
    assert_eq!(run.holder_of(ann)?.held, Amount(7));
    run.run_for(seconds(90))?;

    for (hold, (held, captures)) in holds.into_iter().zip([(6, 0), (7, 1)]) {
        let report = run.report_on(hold)?;
        assert!(
            matches!(report, HoldReport::Ended { amount, ending: Ending::Expired, .. } if amount.0 == held)
        );
        assert_eq!(report.captures().len(), captures);
    }
    let Holder { account, held, .. } = run.holder_of(ann)?;
    assert_eq!((i128::from(account.balance.0), held), (before - 1, Amount::ZERO));
    run.finalise_all()?;
    run.audit()
}

/// Some new members evict blocks that they never had, while others keep the rest of those blocks' file.
#[test]
fn a_shard_that_is_rebuilt_just_after_its_first_blocks_left_its_disks_becomes_healthy() -> Check {
    let mut run = Run::rebuildable(Plan { market: true, ..Plan::quiet(2) }.with_store(4))?;
    run.market_storm(8, Duration::ZERO)?;
    let [ann, far, near] = [0, 1, 2].map(|role| market::accounts().nth(role).unwrap().0);
    for (key, payee) in (0..).zip([near, near, far, far, far]) {
        run.outcome_of(
            &Task::steps(ann, vec![Step::Pay(between(ann, payee, 1))], keyed(key)).unwrap(),
        )?;
    }
    run.lose_shard_0()
}
