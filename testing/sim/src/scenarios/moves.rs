//! Buckets that move while machines fail. The bucket of account 0 starts on shard 0.

mod chase;
mod detours;
mod frozen;
mod shortages;

use kedge_ledger::{
    AccountId, Amount, BucketId, Decline, Epoch, Height, Home, Record,
    testing::{account, shard},
};
use kedge_service::{Counter, Query, Readiness, Reply, Request};

use super::{Check, Committee, Cue, Mode, Plan, Run, committee, in_both_modes, ticket};
use crate::{
    agenda::{millis, seconds},
    coverage::Injected,
    liars::Lie,
};

const BUCKET: BucketId = AccountId::TREASURY.bucket();

impl Run {
    pub(super) fn begin_move(&mut self, to: u64) {
        self.clients.move_buckets(&self.world, &[BUCKET], shard(to));
    }

    /// For its first three seconds, a member moves no bucket to a shard that it has not heard. Whether it has
    /// depends on which committee started first, so a story that silences the destination waits that out.
    pub(super) fn outlast_first_words(&mut self) -> Check {
        self.run_for(seconds(3))
    }

    /// Where a shard takes the bucket to be.
    fn home_by(&mut self, number: u64) -> Check<Home> {
        let leader = self.leader(committee(number))?;
        match self.insist(leader, Request::Query(Query::Map(None)))? {
            Reply::Map { map, .. } => Ok(map.home(BUCKET)),
            other => panic!("{other:?} is no map"),
        }
    }

    /// Runs until a shard knows of that epoch, and gives the bucket's home in it.
    pub(super) fn await_epoch(&mut self, number: u64, epoch: u64) -> Check<u64> {
        let end = self.world.now + seconds(10);
        while self.home_by(number)?.epoch < Epoch(epoch) {
            assert!(self.world.now < end, "shard {number} does not get to epoch {epoch}");
            self.run_for(millis(10))?;
        }
        Ok(self.home_by(number)?.shard.get())
    }
}

/// The first milliseconds hold the order, the offer, the parcel and their entries. The rest are the
/// two blocks on their way to their anchors, and the time until the source may forget.
fn a_move_finishes_though_either_leader_dies_at_any_step(mode: Mode) -> Check {
    let [source, destination] = [0, 1].map(committee);
    let block = |of| {
        [(Cue::Seal, of), (Cue::Proof, of), (Cue::Candidate, of), (Cue::Anchor, Committee::Main)]
    };
    let steps = [&block(source)[..], &[(Cue::Receipts, source)], &block(destination)].concat();
    let early = (0..24).step_by(2).map(|wait_ms| (0, wait_ms));
    let later = (1..=steps.len()).flat_map(|count| [(count, 0), (count, 3)]);
    let last = [500, 2000, 2500].map(|wait_ms| (steps.len(), wait_ms));

    for (count, wait_ms) in early.chain(later).chain(last) {
        for side in [source, destination] {
            let mut run = Run::started(mode.quiet(2))?;
            let victim = run.leader(side)?;
            run.pay(0, 2)?;
            run.pay(1, 3)?;
            run.calm()?;
            run.run_for(millis(300))?;
            run.begin_move(1);
            for &(cue, by) in &steps[..count] {
                run.await_cue(cue, &by.members())?;
            }
            run.run_for(millis(wait_ms))?;
            run.cut_power(&[victim])?;

            run.clients.apply_load(run.world.now, run.world.now + millis(500));
            assert_eq!(run.await_epoch(1, 1)?, 1);
            run.finish()?;
        }
    }
    Ok(())
}

/// With a round trip for each, the audit of a long run among far regions would pass for a livelock.
#[test]
fn retracing_a_move_does_not_take_a_round_trip_for_each_block() -> Check {
    let mut plan = Plan::quiet(2);
    plan.latency = millis(20);
    let mut run = Run::started(plan)?;
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    for _ in 0..60 {
        run.pay(1, 3)?;
        run.run_for(millis(500))?;
    }
    run.calm()?;

    let (began, member) = (run.world.now, committee(1).members()[0]);
    for height in (0..=run.world.oracle.final_height(shard(1)).0).map(Height) {
        let query = Query::AccountsAt { height, accounts: vec![account(0)] };
        run.call(member, Request::Query(query))?;
    }
    let (in_turn, began) = (run.world.now - began, run.world.now);
    run.retrace_moves()?;
    let took = run.world.now - began;
    assert!(took < in_turn / 2, "it took {took:?}, and one home's blocks in turn {in_turn:?}");
    run.finish()
}

#[test]
fn a_move_finishes_though_every_parcel_takes_a_second_to_come() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.pay(0, 2)?;
    run.calm()?;
    for from in committee(0).members() {
        let links = committee(1).members().map(|to| ((from, to), seconds(1)));
        run.world.network.distances.extend(links);
    }
    run.begin_move(1);
    run.run_for(seconds(60))?;
    assert_eq!(run.await_epoch(1, 1)?, 1);
    run.world.network.distances.clear();
    run.finish()
}

#[test]
fn a_receipt_follows_its_payee_there_and_back_and_later_ones_go_straight() -> Check {
    let mut run = Run::started(Plan::quiet(3))?;
    run.world.network.separate(
        &committee(2).members(),
        &committee(1).members(),
        run.world.now + seconds(3),
    );
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    run.wait_for(Run::unfinished)?;
    let stale = ticket(run.pay(2, 0)?);
    run.begin_move(0);
    assert_eq!((stale.destination, run.await_epoch(0, 2)?), (shard(0), 0));
    run.calm()?;

    run.begin_move(1);
    assert_eq!(run.await_epoch(2, 3)?, 1);
    assert_eq!(ticket(run.pay(2, 0)?).destination, shard(1));
    run.finish()
}

#[test]
fn what_is_forwarded_to_a_dead_shard_is_bounded_and_holds_up_nothing_else() -> Check {
    let mut plan = Plan::quiet(3);
    plan.settings.limits.channel_receipts = 8;
    let mut run = Run::started(plan)?;
    run.cut_power(&committee(1).members())?;
    run.begin_move(1);
    run.await_epoch(0, 1)?;

    let mut outcomes = Vec::new();
    for _ in 0..100 {
        outcomes.push(run.pay(2, 0)?.record);
        run.run_for(millis(200))?;
    }
    let is_busy = |it: &Record| matches!(it, Record::Declined(_, Decline::DestinationBusy));
    assert!(outcomes[20..].iter().all(is_busy), "{outcomes:?}");
    let other = ticket(run.pay(2, 3)?);
    assert!(run.await_arrival(other)? < seconds(1));

    committee(1).members().into_iter().try_for_each(|node| run.world.start(node))?;
    assert_eq!(run.await_epoch(2, 1)?, 1);
    run.calm()?;
    assert_eq!(ticket(run.pay(2, 0)?).destination, shard(1));
    run.finish()
}

#[test]
fn the_only_copy_of_a_bucket_outlives_every_disk_of_its_source() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1500;
    let mut run = Run::started(plan)?;
    run.cut_power(&committee(1).members())?;
    run.begin_move(1);
    run.await_epoch(0, 1)?;
    for node in committee(0).members() {
        for _ in 0..10 {
            run.pay(2, 4)?;
            run.run_for(millis(200))?;
        }
        run.restart_empty(node)?;
        run.wait_for(|run| (!run.world.is_healthy(node)).then(|| format!("{node} is not back")))?;
    }
    assert!(run.count(Counter::CheckpointsInstalled) >= 5);

    committee(1).members().into_iter().try_for_each(|node| run.world.start(node))?;
    assert_eq!(run.await_epoch(1, 1)?, 1);
    run.finish()
}

/// The main shard is down meanwhile, so the hand-over cannot be anchored.
#[test]
fn a_bucket_of_several_parcels_is_fetched_once_and_before_its_anchor() -> Check {
    let mut plan = Plan::quiet(2);
    plan.setup.balances.extend((1..9000).map(|slot| (account(slot * 4096), Amount(slot % 3))));
    let mut run = Run::started(plan)?;
    let leader = run.leader(committee(1))?;
    run.cut_power(&Committee::Main.members())?;
    run.begin_move(1);
    run.wait_for(|run| {
        (run.count(Counter::AccountsFetched) == 0).then(|| "no parcel comes".into())
    })?;
    run.cut_power(&[leader])?;
    run.run_for(seconds(3))?;
    let survivor = run.leader(committee(1))?;
    let fetched =
        |run: &Run| run.world.status(survivor).map(|it| it.counters.get(Counter::AccountsFetched));
    assert_eq!((fetched(&run), run.home_by(1)?.epoch), (Some(9000), Epoch(0)));

    Committee::Main.members().into_iter().try_for_each(|node| run.world.start(node))?;
    assert_eq!((run.await_epoch(1, 1)?, fetched(&run)), (1, Some(9000)));
    run.finish()
}

#[test]
fn a_member_that_joins_by_checkpoint_has_the_accounts_that_were_staged() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1500;
    let mut run = Run::started(plan)?;
    let (source, main) = (committee(0).members(), Committee::Main.members());
    run.world.network.separate(&source, &main, run.world.now + seconds(20));
    run.begin_move(1);
    for _ in 0..30 {
        run.pay(1, 3)?;
        run.run_for(millis(200))?;
    }
    let (_, [follower, ..]) = run.leader_and_followers(committee(1))?;
    run.restart_empty(follower)?;
    run.wait_for(|run| (!run.world.is_healthy(follower)).then(|| "it is not back".into()))?;
    assert_eq!(run.home_by(1)?.epoch, Epoch(0));

    run.calm()?;
    let counters = run.world.status(follower).expect("it is up").counters;
    assert_eq!(
        [counters.get(Counter::CheckpointsInstalled), counters.get(Counter::AccountsFetched)],
        [1, 0]
    );
    assert_eq!((run.await_epoch(1, 1)?, run.count(Counter::PiecesNotStaged)), (1, 0));
    run.finish()
}

/// After the first payment, no client gives the destination a block that names what it has staged.
#[test]
fn an_idle_shard_still_makes_checkpoints_when_accounts_are_staged_or_dropped() -> Check {
    let mut plan = Plan::quiet(2);
    plan.setup.balances.extend((1..9000).map(|slot| (account(slot * 4096), Amount(1))));
    plan.settings.limits.uncopied_accounts = 4096;
    plan.settings.disk.checkpoint_log_bytes = 1;
    let mut run = Run::started(plan)?;
    run.pay(1, 3)?;
    run.run_for(seconds(2))?;
    run.begin_move(1);
    run.wait_for(|run| {
        (run.count(Counter::AccountsFetched) == 0).then(|| "no parcel comes".into())
    })?;
    let [source, destination] = [0, 1].map(|it| committee(it).members());
    run.world.network.separate(&source, &destination, run.world.now + seconds(60));

    let (_, [first, second, ..]) = run.leader_and_followers(committee(1))?;
    for (follower, wait, blocks) in [(first, seconds(5), 1), (second, seconds(40), 2)] {
        run.run_for(wait)?;
        run.restart_empty(follower)?;
        run.wait_for(|run| (!run.world.is_healthy(follower)).then(|| "it is not back".into()))?;
        let counters = run.world.status(follower).expect("it is up").counters;
        assert_eq!(
            [counters.get(Counter::CheckpointsInstalled), counters.get(Counter::AccountsFetched)],
            [1, 0]
        );
        assert_eq!(run.count(Counter::BlocksForStaging), blocks);
    }
    run.run_for(seconds(10))?;
    assert_eq!(run.await_epoch(1, 1)?, 1);
    run.finish()
}

#[test]
fn a_move_freezes_its_accounts_for_one_block_and_proof_and_delays_no_other_credit() -> Check {
    let mut plan = Plan::quiet(2);
    (plan.settings.block.interval_ms, plan.settings.proof.cpu_ms) = (500, 1000);
    let mut run = Run::started(plan)?;
    run.pay(2, 1)?;
    run.begin_move(1);
    run.await_epoch(0, 1)?;
    let frozen_at = run.world.now;

    let behind_it = ticket(run.pay(2, 1)?);
    let credit_wait = run.await_arrival(behind_it)?;
    assert_eq!(run.home_by(1)?.epoch, Epoch(1));
    assert!(credit_wait < millis(1600) && run.world.now - frozen_at < millis(1600));
    run.finish()
}

/// The bucket has three parcels of accounts, and is copied ahead.
fn large_bucket(mode: Mode) -> Plan {
    let mut plan = mode.quiet(2);
    plan.setup.balances.extend((1..9000).map(|slot| (account(slot * 4096), Amount(slot % 3))));
    plan.settings.limits.uncopied_accounts = 4096;
    plan
}

#[test]
fn a_large_bucket_stays_in_use_until_it_is_copied_and_then_only_changes_are_fetched() -> Check {
    let mut run = Run::started(large_bucket(Mode::Whole))?;
    run.outlast_first_words()?;
    run.cut_power(&committee(1).members())?;
    run.begin_move(1);
    run.run_for(seconds(2))?;
    assert!(matches!(run.pay(0, 4096)?.record, Record::Paid(_)));
    run.run_for(seconds(1))?;

    committee(1).members().into_iter().try_for_each(|node| run.world.start(node))?;
    assert_eq!(run.await_epoch(1, 1)?, 1);
    let leader = run.leader(committee(1))?;
    let counters = run.world.status(leader).expect("it is up").counters;
    assert_eq!(counters.get(Counter::AccountsFetched), 9000 + 2);
    run.finish()
}

fn a_large_bucket_arrives_though_either_leader_dies_while_it_is_copied_or_handed_over(
    mode: Mode,
) -> Check {
    for (side, wait_ms) in
        [0, 1].into_iter().flat_map(|it| [4, 12, 300, 500, 700].map(|ms| (it, ms)))
    {
        let mut run = Run::started(large_bucket(mode))?;
        let victim = run.leader(committee(side))?;
        run.begin_move(1);
        run.wait_for(|run| {
            (run.count(Counter::AccountsFetched) == 0).then(|| "no parcel comes".into())
        })?;
        run.clients.apply_load(run.world.now, run.world.now + seconds(1));
        run.run_for(millis(wait_ms))?;
        run.cut_power(&[victim])?;
        assert_eq!(run.await_epoch(1, 1)?, 1);
        run.finish()?;
    }
    Ok(())
}

/// Each part of the record takes an answer of its own. All colleagues forge them, and then all but one.
#[test]
fn an_empty_disk_gets_back_a_large_bucket_that_has_left_though_colleagues_lie() -> Check {
    let mut plan = large_bucket(Mode::Whole);
    (plan.settings.disk.answer_bytes, plan.settings.disk.checkpoint_log_bytes) = (0, 4000);
    let mut run = Run::started(plan)?;
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    // The source's log must be cut, or replaying it would make the record again.
    for _ in 0..20 {
        run.pay(2, 4)?;
        run.run_for(millis(300))?;
    }

    let (honest, [emptied, ..]) = run.leader_and_followers(committee(0))?;
    run.world.liars.lies.extend(committee(0).members().map(|liar| (liar, Lie::Archive)));
    run.restart_empty(emptied)?;
    run.run_for(seconds(10))?;
    let readiness = |run: &Run| run.world.status(emptied).map(|it| it.readiness);
    assert!(run.world.faults.get(Injected::ForgedDeparted) > 0);
    assert_eq!(readiness(&run), Some(Readiness::FillingHistory));
    run.world.liars.lies.remove(&(honest, Lie::Archive));
    run.wait_for(|run| (readiness(run) != Some(Readiness::Healthy)).then(|| "holes".into()))?;

    // The first and the last of each run, and one that never was.
    let slots = [1, 4095, 4096, 8191, 8192, 8999, 9000];
    let accounts = slots.map(|slot| account(slot * 4096)).into();
    let query = Request::Query(Query::AccountsAt { height: Height(0), accounts });
    let Reply::Standings(found) = run.insist(emptied, query)? else { panic!("no standings") };
    let found = Vec::from_iter(found.iter().map(|it| it.map(|it| it.balance.0)));
    assert_eq!(found, slots.map(|slot| (slot < 9000).then_some(slot % 3)));
    let query = Request::Query(Query::SnapshotAt(Height(0)));
    let Reply::Snapshot(snapshot) = run.insist(emptied, query)? else { panic!("no snapshot") };
    assert_eq!(snapshot.population(BUCKET), 9000);
    run.finish()
}

#[test]
fn a_copy_whose_move_never_comes_is_dropped_and_made_again_when_it_does() -> Check {
    let mut run = Run::started(large_bucket(Mode::Whole))?;
    run.begin_move(1);
    run.wait_for(|run| {
        (run.count(Counter::AccountsFetched) == 0).then(|| "no parcel comes".into())
    })?;
    let [source, destination] = [0, 1].map(|it| committee(it).members());
    run.world.network.separate(&source, &destination, run.world.now + seconds(40));
    run.run_for(seconds(39))?;
    assert_eq!((run.count(Counter::CopiesAbandoned), run.home_by(0)?.epoch), (1, Epoch(0)));
    assert_eq!(run.await_epoch(1, 1)?, 1);
    run.finish()
}

#[test]
fn two_buckets_that_can_be_staged_only_one_at_a_time_both_arrive() -> Check {
    let mut plan = Plan::quiet(3);
    let residents = |slot: u64| [0, 2].map(|bucket| (account(slot * 4096 + bucket), Amount(1)));
    plan.setup.balances.extend((1..17_000).flat_map(residents));
    plan.settings.limits.staged_accounts = 20_000;
    let mut run = Run::started(plan)?;
    run.begin_move(1);
    run.clients.move_buckets(&run.world, &[account(2).bucket()], shard(1));
    run.run_for(seconds(30))?;

    let leader = run.leader(committee(1))?;
    let Reply::Map { map, .. } = run.insist(leader, Request::Query(Query::Map(None)))? else {
        panic!("that is no map");
    };
    assert_eq!([0, 2].map(|it| map.shard_of(account(it))), [shard(1); 2]);
    assert!(run.count(Counter::StagingsOverflowed) > 0);
    run.finish()
}

in_both_modes!(
    a_move_finishes_though_either_leader_dies_at_any_step,
    a_large_bucket_arrives_though_either_leader_dies_while_it_is_copied_or_handed_over,
);
