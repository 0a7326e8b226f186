//! Entries that travel, through a teller. Each story is told again with a move of either bucket, and with a
//! rebuild of the deciding shard, at several points of the way.

use std::time::Duration;

use kedge_ledger::{
    AccountId, Amount, Decline, Key, Measure, Reference, ScopedKey, Timestamp, testing::shard,
};
use kedge_teller::{
    Answer, Change, CreditLine, Failure, Instruction, Keyed, LegId, LegStatus, Refund, Status,
    Task, Transfer, TransferId, Unrefundable, limits::MAX_TIMEOUT,
};
use rayon::prelude::*;

use super::{
    Check, Plan, Run,
    entries::{amounts, between, keyed},
};
use crate::{
    agenda::{Time, millis},
    plan::Growth,
    tellers::market,
    world::Committee,
};

/// Ann and the shop are on shard 1. The sponsor, who has opted in, and the fees are on shard 0.
#[derive(Clone, Copy)]
struct Cast {
    ann: AccountId,
    shop: AccountId,
    sponsor: AccountId,
    fees: AccountId,
}

#[derive(Clone, Copy, Debug)]
enum Trouble {
    None,
    MoveFirst,
    MoveLast,
    Rebuild,
}

struct Story {
    run: Run,
    cast: Cast,
    trouble: (Trouble, Duration),
    before: [i128; 4],
    keys: u8,
}

fn pay(payer: AccountId, payee: AccountId, amount: u64) -> Instruction {
    Instruction::Pay { leg: between(payer, payee, amount), measure: Measure::Exactly, less: vec![] }
}

/// Ann pays the shop 10, and the sponsor pays a fee of 3.
fn sponsored(Cast { ann, shop, sponsor, fees }: Cast) -> Vec<Instruction> {
    vec![pay(ann, shop, 10), pay(sponsor, fees, 3)]
}

fn under_every_trouble(tell: impl Fn(&mut Story) -> Check + Sync) {
    let troubles = [Trouble::MoveFirst, Trouble::MoveLast, Trouble::Rebuild].into_iter();
    let timed = troubles.flat_map(|it| [100, 900, 1700].map(|ms| (it, millis(ms))));
    Vec::from_iter(timed.chain([(Trouble::None, millis(100))])).into_par_iter().for_each(
        |trouble| {
            let whole = || {
                let mut story = Story::begin(trouble)?;
                tell(&mut story)?;
                story.run.finalise_all()?;
                story.run.audit()
            };
            whole().unwrap_or_else(|why| panic!("{trouble:?}: {why}"));
        },
    );
}

impl Story {
    fn begin(trouble: (Trouble, Duration)) -> Check<Self> {
        Self::under(Plan::quiet(2), trouble)
    }

    fn under(plan: Plan, trouble: (Trouble, Duration)) -> Check<Self> {
        let mut run = Run::rebuildable(Plan { market: true, ..plan }.with_store(1000))?;
        run.operator.begin(run.world.now, Growth::Debts);
        run.calm()?;
        run.market_storm(8, Duration::ZERO)?;
        let [sponsor, ann, fees, shop] =
            [0, 1, 2, 3].map(|it| market::accounts().nth(it).unwrap().0);
        let cast = Cast { ann, shop, sponsor, fees };
        let mut story = Self { run, cast, trouble, before: [0; 4], keys: 100 };
        story.update(sponsor, Change { remote_debits: Some(true), ..Change::default() })?;
        story.before = story.changes()?;
        Ok(story)
    }

    fn update(&mut self, account: AccountId, change: Change) -> Check {
        self.keys += 1;
        let task = Task::update(account, change, keyed(self.keys)).unwrap();
        let answer = self.run.chore(task, MAX_TIMEOUT)?;
        assert!(matches!(answer, Answer::Changed { .. }), "{answer:?}");
        Ok(())
    }

    /// What Ann, the shop, the sponsor and the fees have gained.
    fn changes(&mut self) -> Check<[i128; 4]> {
        let (Cast { ann, shop, sponsor, fees }, mut all) = (self.cast, self.before);
        for (figure, account) in all.iter_mut().zip([ann, shop, sponsor, fees]) {
            *figure = self.run.holder_of(account)?.own_balance() - *figure;
        }
        Ok(all)
    }

    fn meet_trouble(&mut self) -> Check {
        match self.trouble.0 {
            Trouble::None => Ok(()),
            Trouble::MoveFirst => self.run.move_bucket_of(self.cast.ann, 0),
            Trouble::MoveLast => self.run.move_bucket_of(self.cast.sponsor, 1),
            Trouble::Rebuild => self.run.lose_shard_0(),
        }
    }

    /// Sends `task`, meets the trouble, and sends it again. Nothing that was told first is taken back.
    fn through_trouble(&mut self, task: &Task) -> Check<Transfer> {
        let first = self.run.chore(task.clone(), self.trouble.1)?;
        self.meet_trouble()?;
        let last = self.run.outcome_of(task)?;
        if let Answer::Transfer(first) | Answer::Unfinished(first) = first {
            assert!([Status::InFlight, last.status].contains(&first.status), "{first:?}, {last:?}");
            assert_eq!((first.id, last.replayed), (last.id, true));
        }
        let read = self.run.outcome_of(&Task::read_key(self.key(1), true))?;
        assert_eq!((read.status, read.id, &read.content), (last.status, last.id, &last.content));
        Ok(last)
    }

    /// Makes more blocks than a window of one hour counts at an interval of ten seconds. It then restarts
    /// every node with that interval, two hours later.
    fn let_keys_lapse(&mut self) -> Check {
        for number in 0..400u16 {
            let id = ScopedKey { scope: self.cast.ann, key: Key::of(&number.to_le_bytes()) };
            self.run.outcome_of(&Task::cancel(id))?;
        }
        let run = &mut self.run;
        run.cut_power(&run.world.nodes())?;
        run.world.settings.block.interval_ms = 10_000;
        for node in run.world.nodes() {
            run.world.machine(node).clock.advance_wall(Duration::from_hours(2));
            run.world.start(node)?;
        }
        run.run_for(Duration::from_secs(20))
    }

    fn key(&self, key: u8) -> ScopedKey {
        ScopedKey { scope: self.cast.ann, key: Key([key; 16]) }
    }

    fn refund(&mut self, leg: LegId, amount: u64) -> Check<Answer> {
        let found = self.run.chore(Task::find_leg(leg), MAX_TIMEOUT)?;
        let Answer::Leg(leg) = found else { return Ok(found) };
        let (amount, reference) = (Some(Amount(amount)), Reference::default());
        self.keys += 1;
        let task = Task::refund(Refund { leg: *leg, amount, reference }, keyed(self.keys));
        self.run.chore(task.unwrap(), MAX_TIMEOUT)
    }
}

#[test]
fn an_entry_pays_each_leg_once_and_each_leg_is_refunded_no_further_than_it_goes() {
    under_every_trouble(|story| {
        let entry = story.run.entry(1, sponsored(story.cast));
        let made = story.through_trouble(&entry)?;
        assert_eq!((made.status, made.is_final), (Status::Credited, true));
        assert_eq!(story.changes()?, [-10, 10, -3, 3]);
        assert_eq!(story.run.outcome_of(&Task::cancel(story.key(1)))?.status, Status::Credited);

        let ids = Vec::from_iter(made.content.as_ref().unwrap().ids_of_legs());
        let whole = LegId { transfer: ids[0].into(), position: None };
        assert_eq!(story.refund(whole, 1)?, Answer::Failed(Failure::WhichLeg));
        for (leg, amount) in [
            (LegId { position: Some(0), ..whole }, 10),
            (LegId { transfer: ids[1].into(), ..whole }, 3),
        ] {
            assert!(matches!(story.refund(leg, amount - 1)?, Answer::Transfer(_)));
            assert_eq!(
                story.refund(leg, 2)?,
                Answer::Failed(Failure::ExceedsRefundable(Amount(1)))
            );
        }
        assert_eq!(story.changes()?, [-1, 1, -1, 1]);
        Ok(())
    });
}

#[test]
fn amounts_are_worked_out_from_what_other_buckets_have() {
    under_every_trouble(|story| {
        let (Cast { ann, shop, sponsor, .. }, [has, _, sponsors, _]) = (story.cast, story.before);
        let check = Instruction::Check { account: ann, at_least: Some(1), at_most: None };
        let part = |payer, amount: i128, measure, less: &[u8]| Instruction::Pay {
            leg: between(payer, shop, amount as u64),
            measure,
            less: less.into(),
        };
        let steps = vec![
            check,
            part(sponsor, has + 7, Measure::UpTo, &[0]),
            part(sponsor, sponsors, Measure::All, &[]),
        ];
        let made = story.through_trouble(&story.run.entry(1, steps))?;
        assert_eq!((made.status, amounts(&made)), (Status::Credited, vec![7, sponsors as u64 - 7]));
        assert_eq!(story.changes()?, [0, sponsors, -sponsors, 0]);
        Ok(())
    });
}

#[test]
fn whatever_stops_a_later_bucket_gives_every_payer_its_money_back() {
    let stranger = kedge_ledger::SecretKey::from_seed([77; 32]).public();
    let none = Change::default();
    for (change, leg, reason) in [
        (Change { is_frozen: Some(true), ..none }, 1, Decline::Frozen),
        (Change { remote_debits: Some(false), ..none }, 1, Decline::NoRemoteDebits),
        (Change { owner: Some(stranger), ..none }, 1, Decline::NotOwner),
        (Change { max: Some(Some(Amount(1))), ..none }, 0, Decline::AboveMax),
    ] {
        under_every_trouble(|story| {
            let Cast { ann, sponsor, fees, .. } = story.cast;
            story.update(sponsor, change)?;
            let steps = vec![pay(ann, sponsor, 10), pay(sponsor, fees, 3)];
            let declined = story.through_trouble(&story.run.entry(1, steps))?;
            assert_eq!(declined.status, Status::Declined { leg, reason });
            assert_eq!(
                (&declined.legs[..], story.changes()?),
                (&[LegStatus::Returned][..], [0; 4])
            );

            let TransferId::Nonce(transfer) = declined.id else { panic!("{declined:?}") };
            let refused =
                story.refund(LegId { transfer: transfer.into(), position: Some(0) }, 1)?;
            assert_eq!(refused, Answer::Failed(Unrefundable::LegNotPaid.into()));
            Ok(())
        });
    }
}

#[test]
fn a_cancellation_stops_an_entry_only_before_its_first_bucket() {
    under_every_trouble(|story| {
        assert_eq!(story.run.outcome_of(&Task::cancel(story.key(1)))?.status, Status::Cancelled);
        let entry = story.run.entry(1, sponsored(story.cast));
        assert_eq!(story.through_trouble(&entry)?.status, Status::Cancelled);
        assert_eq!(story.changes()?, [0; 4]);
        Ok(())
    });
}

/// The entry sets out while the sponsor's shard is down.
#[test]
fn an_entry_is_in_flight_while_its_next_shard_is_down_and_is_declined_after_its_deadline() -> Check
{
    for (wait_s, end) in
        [(100, Status::Credited), (5, Status::Declined { leg: 1, reason: Decline::Expired })]
    {
        let mut story = Story::begin((Trouble::None, Duration::ZERO))?;
        let (Cast { ann, shop, sponsor, .. }, now) =
            (story.cast, market::wall_clock(&story.run.world));
        let keyed = Keyed { deadline: Some(Timestamp(now.0 + wait_s * 1_000_000)), ..keyed(1) };
        let entry =
            Task::entry(vec![pay(ann, shop, 10), pay(sponsor, shop, 3)], now, keyed).unwrap();

        let members = Committee::Shard(shard(0)).members();
        story.run.cut_power(&members)?;
        for task in [entry.clone(), Task::cancel(story.key(1))] {
            let Answer::Unfinished(so_far) = story.run.chore(task, millis(8000))? else { panic!() };
            assert_eq!((so_far.status, so_far.is_final), (Status::InFlight, false));
        }
        members.into_iter().try_for_each(|node| story.run.world.start(node))?;
        assert_eq!(story.run.outcome_of(&entry)?.status, end);
        let paid = i128::from(end == Status::Credited);
        assert_eq!(story.changes()?, [-10 * paid, 13 * paid, -3 * paid, 0]);
    }
    Ok(())
}

/// The sponsor's shard has paid, and loses that block. Its successors find the deadline passed.
#[test]
fn a_decision_that_a_rebuild_takes_back_was_never_told() -> Check {
    let mut story = Story::begin((Trouble::None, Duration::ZERO))?;
    let now = market::wall_clock(&story.run.world);
    let keyed = Keyed { deadline: Some(Timestamp(now.0 + 40_000_000)), ..keyed(1) };
    let Cast { ann, shop, sponsor, .. } = story.cast;
    let entry = Task::entry(vec![pay(ann, shop, 10), pay(sponsor, shop, 3)], now, keyed).unwrap();
    let deciders = Committee::Shard(shard(0)).members();
    let nodes = story.run.world.machines.keys().copied();
    let others = Vec::from_iter(nodes.filter(|it| !deciders.contains(it)));
    story.run.world.network.separate(&deciders, &Committee::Shard(shard(1)).members(), Time::MAX);
    story.run.chore(entry.clone(), millis(5000))?;
    story.run.cut_power(&Committee::Main.members())?;
    story.run.world.network.heal();

    let answer = story.run.chore(entry.clone(), millis(15_000))?;
    let Answer::Unfinished(so_far) = answer else { panic!("{answer:?}") };
    assert_eq!(so_far.status, Status::InFlight);
    assert_eq!(story.run.holder_of(sponsor)?.own_balance(), story.before[2] - 3);
    story.run.cut_power(&deciders)?;
    // Nobody is left with a proof of that block.
    story.run.cut_power(&others)?;
    others.into_iter().try_for_each(|node| story.run.world.start(node))?;
    story.run.run_for(millis(40_000))?;
    story.run.lose_shard_0()?;
    let end = story.run.outcome_of(&entry)?.status;
    assert_eq!(
        (end, story.changes()?),
        (Status::Declined { leg: 1, reason: Decline::Expired }, [0; 4])
    );
    story.run.finalise_all()?;
    story.run.audit()
}

#[test]
fn a_ceiling_sends_a_plain_payment_back_and_takes_one_that_fits() {
    under_every_trouble(|story| {
        let (Cast { ann, sponsor, .. }, has) = (story.cast, story.before[2] as u64);
        story.update(sponsor, Change { max: Some(Some(Amount(has + 5))), ..Change::default() })?;
        let over = story.through_trouble(&story.run.entry(1, vec![pay(ann, sponsor, 6)]))?;
        let declined = Status::Declined { leg: 0, reason: Decline::AboveMax };
        assert!([Status::Returned, declined].contains(&over.status), "{over:?}");
        let fits = story.run.outcome_of(&story.run.entry(2, vec![pay(ann, sponsor, 5)]))?;
        assert_eq!((fits.status, story.changes()?), (Status::Credited, [-5, 0, 5, 0]));
        Ok(())
    });
}

#[test]
fn a_later_bucket_overdraws_as_far_as_its_min() {
    under_every_trouble(|story| {
        let (Cast { ann, shop, sponsor, .. }, has) = (story.cast, story.before[2] as u64);
        story.update(sponsor, Change { debt_limit: Some(Amount(5)), ..Change::default() })?;
        let steps = |amount| vec![pay(ann, shop, 1), pay(sponsor, shop, amount)];
        let made = story.through_trouble(&story.run.entry(1, steps(has + 5)))?;
        assert_eq!(made.status, Status::Credited);
        let over = story.run.outcome_of(&story.run.entry(2, steps(1)))?.status;
        assert_eq!(over, Status::Declined { leg: 1, reason: Decline::InsufficientFunds });
        assert_eq!(story.run.holder_of(sponsor)?.own_balance(), -5);
        Ok(())
    });
}

#[test]
fn a_forced_refund_passes_a_freeze_and_an_empty_account_and_counts_against_its_leg() {
    under_every_trouble(|story| {
        let (Cast { ann, shop, sponsor, .. }, has) = (story.cast, story.before[0]);
        let sale = story.run.outcome_of(&story.run.entry(2, vec![pay(sponsor, ann, 10)]))?;
        story.run.outcome_of(&story.run.entry(3, vec![pay(ann, shop, has as u64 + 10)]))?;
        story.update(ann, Change { is_frozen: Some(true), ..Change::default() })?;

        let TransferId::Nonce(transfer) = sale.id else { panic!("{sale:?}") };
        let id = LegId { transfer: transfer.into(), position: None };
        let Answer::Leg(leg) = story.run.chore(Task::find_leg(id), MAX_TIMEOUT)? else { panic!() };
        let refund = Refund { leg: *leg, amount: Some(Amount(7)), reference: Reference::default() };
        let back = story.through_trouble(&Task::refund(refund, keyed(1)).unwrap().forced(true))?;
        assert_eq!(back.status, Status::Credited);
        assert_eq!(story.changes()?, [-has - 7, has + 10, -3, 0]);
        assert_eq!(story.refund(id, 4)?, Answer::Failed(Failure::ExceedsRefundable(Amount(3))));
        Ok(())
    });
}

#[test]
fn a_conversion_repays_its_lender_once() {
    under_every_trouble(|story| {
        let (Cast { ann, shop, sponsor, .. }, has) = (story.cast, story.before[0]);
        let (amount, none) = (Amount(20), Change::default());
        let line = CreditLine { amount, lender: Some(sponsor), named: None, share: None };
        story.update(ann, Change { limit: Some(line), ..none })?;
        story.run.outcome_of(&story.run.entry(2, vec![pay(ann, shop, has as u64 + 8)]))?;

        let conversion = Change { conversion: Some((sponsor, amount)), ..none };
        let task = Task::update(ann, conversion, keyed(1)).unwrap();
        story.run.chore(task.clone(), story.trouble.1)?;
        story.meet_trouble()?;
        let answer = story.run.chore(task, MAX_TIMEOUT)?;
        assert!(matches!(answer, Answer::Changed { .. }), "{answer:?}");
        story.run.finalise_all()?;
        assert_eq!(story.changes()?, [-has - 8, has + 8, 0, 0]);
        Ok(())
    });
}

#[test]
fn an_entry_is_read_and_refunded_by_its_id_after_its_key_has_been_used_again() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.block.key_window_hours = 1;
    let mut story = Story::under(plan, (Trouble::None, Duration::ZERO))?;
    let Cast { ann, sponsor, fees, .. } = story.cast;
    let check = Instruction::Check { account: ann, at_least: None, at_most: None };
    let fee =
        |story: &Story, amount| story.run.entry(1, vec![check.clone(), pay(sponsor, fees, amount)]);
    let first = story.run.outcome_of(&fee(&story, 3))?;
    story.let_keys_lapse()?;
    let second = story.run.outcome_of(&fee(&story, 5))?;
    assert!(!second.replayed && second.id != first.id, "{first:?}, {second:?}");

    for (made, amount) in [(first, 3), (second, 5)] {
        let TransferId::Entry(id) = made.id else { panic!("{made:?}") };
        assert_eq!(made.id.to_string().parse(), Ok(made.id));
        let read = story.run.chore(Task::trace_named_entry(id), MAX_TIMEOUT)?;
        let Answer::Traced(read) = read else { panic!("{read:?}") };
        assert_eq!(
            (read.1.id, read.1.status, amounts(&read.1)),
            (made.id, Status::Credited, vec![amount])
        );

        let own = made.content.as_ref().unwrap().ids_of_legs().next().unwrap();
        let [by_leg, by_entry] =
            [own.into(), made.id].map(|transfer| LegId { transfer, position: None });
        assert!(matches!(story.refund(by_leg, 1)?, Answer::Transfer(_)));
        let rest = Answer::Failed(Failure::ExceedsRefundable(Amount(amount - 1)));
        assert_eq!(story.refund(by_entry, amount)?, rest);
    }
    Ok(())
}
