//! A move cannot be called back. So whatever the destination can take, a bucket must end up in use
//! on one shard or the other, and the channel between the two must go on.

use std::time::Duration;

use kedge_host::Event;
use kedge_ledger::{
    Amount, BucketSummary, Epoch, HandOver, Hash, Limits, Sequence, check_inputs,
    testing::{account, shard},
};
use kedge_service::{Counter, Reply, Request};
use kedge_wire::{Moving, Pull, ToShard};

use super::{BUCKET, Committee, Cue};
use crate::{
    agenda::{millis, seconds},
    oracle::{Check, broken, require},
    plan::{Plan, RESERVE_BYTES},
    run::Run,
    scenarios::{committee, disks::leave_room, ticket},
};

/// The two limits are in the proportion of their defaults, at a sixteenth of the size. The bucket has
/// so many accounts, each on a page of its own, as those with random numbers are.
fn lone_accounts(count: u64) -> Plan {
    let mut plan = Plan::quiet(2);
    plan.settings.limits.uncopied_accounts /= 16;
    plan.settings.limits.staged_accounts /= 16;
    plan.setup.balances.extend((1..count).map(|page| (account(page * 128 * 4096), Amount(1))));
    plan
}

impl Run {
    /// Opens so many more lone accounts in the bucket, and waits for nothing.
    fn open_lone_accounts(&mut self, count: u64) -> Check {
        let leader = self.leader(committee(0))?;
        let all = Vec::from_iter((0..count).map(|page| account((1 << 39) + page * 128 * 4096)));
        for batch in all.chunks(4096) {
            let fixture = &self.world.fixture;
            let input = check_inputs(&fixture.genesis, [fixture.open(batch.iter().copied())]);
            self.world.ask(leader, Request::Submit(input[0].clone()));
        }
        Ok(())
    }

    /// Whether the bucket has moved or not, its accounts can be read, and a credit gets through.
    fn expect_nothing_frozen(&mut self) -> Check {
        self.run_for(seconds(1))?;
        let sent = ticket(self.pay(2, 1)?);
        self.run_for(seconds(4))?;
        let mut is_readable = false;
        for side in [0, 1] {
            let leader = self.leader(committee(side))?;
            let response = self.call(leader, Request::Account(account(0)))?;
            is_readable |= matches!(response, Some(Ok(Reply::Account(Some(_)))));
        }
        let (has_arrived, dropped) =
            (self.has_arrived(sent)?, self.count(Counter::StagingsOverflowed));
        require!(
            is_readable && has_arrived,
            "liveness",
            "the bucket can be read: {is_readable}; a payment between two other accounts has \
             arrived: {has_arrived}; the destination has dropped what was staged {dropped} times"
        );
        Ok(())
    }
}

#[test]
fn a_bucket_that_grows_in_the_block_before_its_move_is_not_frozen() -> Check {
    let mut run = Run::started(lone_accounts(4000))?;
    run.pay(2, 4)?;
    run.open_lone_accounts(4500)?;
    run.begin_move(1);
    run.expect_nothing_frozen()
}

#[test]
fn a_bucket_that_grows_while_it_is_copied_is_not_frozen() -> Check {
    let mut run = Run::started(lone_accounts(5000))?;
    run.begin_move(1);
    run.wait_for(|run| {
        (run.count(Counter::AccountsFetched) == 0).then(|| "no parcel comes".into())
    })?;
    run.open_lone_accounts(4000)?;
    run.expect_nothing_frozen()
}

/// The copy fits the destination's limit, and what is handed over is more than twice that.
#[test]
fn a_bucket_that_outgrows_the_limit_after_its_copy_was_taken_arrives() -> Check {
    let mut plan = lone_accounts(4000);
    plan.settings.limits.uncopied_accounts = 1000;
    let mut run = Run::started(plan)?;
    run.begin_move(1);
    run.wait_for(|run| {
        (run.count(Counter::AccountsFetched) == 0).then(|| "no parcel comes".into())
    })?;
    run.open_lone_accounts(9000)?;
    run.expect_nothing_frozen()?;
    assert_eq!(run.home_by(1)?.shard, shard(1));
    assert!(run.count(Counter::StagingsOverflowed) >= 3, "it left before it grew");
    Ok(())
}

/// The rule on what is staged without a warrant is at a sixteenth of its size, and the bucket is past it.
fn past_the_unwarranted(uncopied_accounts: u64) -> Check<Run> {
    let mut run = with_a_large_bucket(uncopied_accounts)?;
    run.begin_move(1);
    Ok(run)
}

fn with_a_large_bucket(uncopied_accounts: u64) -> Check<Run> {
    let mut plan = lone_accounts(5000);
    plan.setup.limits.block_operations = Limits::MAX.block_operations / 16;
    plan.settings.limits.uncopied_accounts = uncopied_accounts;
    plan.settings.limits.staged_accounts *= 2;
    Run::started(plan)
}

#[test]
fn a_parcel_that_comes_before_its_buckets_size_is_not_fetched_in_vain() -> Check {
    let mut run = with_a_large_bucket(4096)?;
    run.run_for(seconds(5))?;
    let (_, [_, unheard @ ..]) = run.leader_and_followers(committee(0))?;
    run.world.network.cut(&unheard, &committee(1).members(), run.world.now + seconds(4));
    run.begin_move(1);
    // The first parcel comes before the operator's order, which costs one round of the members.
    run.run_for(seconds(2))?;
    let before = run.count(Counter::FetchesInVain);
    run.run_for(seconds(2))?;
    assert_eq!(run.await_epoch(1, 1)?, 1);
    assert_eq!(run.count(Counter::FetchesInVain), before);
    run.finish()
}

#[test]
fn a_bucket_that_needs_a_warrant_is_copied_on_the_operators_order() -> Check {
    assert_eq!(past_the_unwarranted(4096)?.await_epoch(1, 1)?, 1);
    Ok(())
}

#[test]
fn a_bucket_that_needs_a_warrant_and_was_not_copied_arrives_once_it_is_anchored() -> Check {
    assert_eq!(past_the_unwarranted(5000)?.await_epoch(1, 1)?, 1);
    Ok(())
}

#[test]
fn a_bucket_that_needs_a_warrant_arrives_though_both_leaders_die_on_the_way() -> Check {
    for (uncopied_accounts, fetched) in [(4096, 1), (4096, 25_000), (5000, 1), (5000, 25_000)] {
        let mut run = past_the_unwarranted(uncopied_accounts)?;
        let leaders = [run.leader(committee(0))?, run.leader(committee(1))?];
        run.wait_for(|run| {
            (run.count(Counter::AccountsFetched) < fetched).then(|| "too few have come".into())
        })?;
        run.cut_power(&leaders)?;
        assert_eq!(run.await_epoch(1, 1)?, 1);
        run.finish()?;
    }
    Ok(())
}

/// One parcel gets through between two cuts, and after a cut parcels have 256 accounts.
#[test]
fn two_buckets_that_fit_only_apart_arrive_though_each_takes_minutes_to_fetch() -> Check {
    fetch_two_buckets_between_cuts(12 * 256)
}

/// K130. Parcels never grow between the cuts, so each bucket needs 192 of them.
#[test]
#[should_panic(expected = "they are frozen after half an hour")]
fn two_large_buckets_cross_a_link_that_keeps_breaking_within_half_an_hour() {
    fetch_two_buckets_between_cuts(12 * 4096).unwrap();
}

/// Either bucket fits the destination, and both do not. Their links carry a parcel or two every 15 s.
fn fetch_two_buckets_between_cuts(accounts: u64) -> Check {
    let (mut plan, firsts) = (Plan::quiet(3), [0, 2]);
    for first in firsts {
        plan.setup.balances.extend((1..accounts).map(|it| (account(it * 4096 + first), Amount(1))));
    }
    plan.settings.limits.staged_accounts = accounts;
    let mut run = Run::started(plan)?;
    let (sources, destination) = (firsts.map(|it| committee(it).members()), committee(1).members());
    for &from in sources.as_flattened() {
        run.world.network.distances.extend(destination.map(|to| ((from, to), millis(350))));
    }
    for first in firsts {
        run.clients.move_buckets(&run.world, &[account(first).bucket()], shard(1));
    }

    for _ in 0..120 {
        run.run_for(millis(420))?;
        run.world.network.cut(sources.as_flattened(), &destination, run.world.now + seconds(15));
        run.run_for(seconds(15))?;
        let leader = run.leader(committee(1))?;
        let [one, other] = firsts.map(|it| run.call(leader, Request::Account(account(it))));
        if let (Some(Ok(_)), Some(Ok(_))) = (one?, other?) {
            assert!(run.count(Counter::StagingsOverflowed) > 0, "they never met");
            return Ok(());
        }
    }
    let dropped = run.count(Counter::StagingsOverflowed);
    broken!("liveness", "they are frozen after half an hour, and {dropped} fresh starts");
}

#[test]
fn a_bucket_that_is_stuck_on_its_way_raises_an_alarm_until_it_arrives() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.limits.uncopied_accounts = 1 << 20;
    plan.setup.balances.extend((1..12 * 4096).map(|slot| (account(slot * 4096), Amount(1))));
    let mut run = Run::started(plan)?;
    let [source, destination] = [0, 1].map(|it| committee(it).members());
    for from in source {
        run.world.network.distances.extend(destination.map(|to| ((from, to), millis(350))));
    }
    run.begin_move(1);
    run.run_for(seconds(3))?;
    run.world.network.cut(&source, &destination, run.world.now + seconds(40));

    for (pause, is_raised) in [(20, false), (15, true), (20, false)] {
        run.run_for(seconds(pause))?;
        let leader = run.leader(committee(1))?;
        let alarms = run.world.status(leader).expect("it runs").alarms;
        assert_eq!(alarms.iter().any(|it| it.starts_with("bucket 0 has left shard 0")), is_raised);
    }
    run.world.network.distances.clear();
    run.finish()
}

/// Over a slow link, every answer that is thrown away is sent again behind the others.
#[test]
fn a_parcel_that_comes_after_the_next_member_was_asked_is_used() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.pay(0, 2)?;
    run.calm()?;
    for from in committee(0).members() {
        let links = committee(1).members().map(|to| ((from, to), millis(1000)));
        run.world.network.distances.extend(links);
    }
    run.begin_move(1);
    run.run_for(seconds(60))?;
    let statuses = committee(1).members().map(|it| run.world.status(it).expect("it runs"));
    let in_vain = statuses.map(|it| it.counters.get(Counter::FetchesInVain));
    // Two waits of 400 ms end before the first answer comes.
    assert!(in_vain.iter().all(|&it| it <= 2), "{in_vain:?}");
    run.world.network.distances.clear();
    run.finish()
}

/// The member says it once, and is honest from then on.
#[test]
fn a_false_word_that_a_copy_has_arrived_freezes_no_bucket() -> Check {
    let mut run = Run::started(lone_accounts(9000))?;
    let (source, (_, [from, ..])) =
        (run.leader(committee(0))?, run.leader_and_followers(committee(1))?);
    let mut origin = run.world.fixture.origin(shard(0));
    let order = run.world.fixture.move_to(shard(1), &run.world.fixture.genesis.map(), [BUCKET]);
    let block = run.world.fixture.block(&mut origin, [order]).block;
    let offered = block.hand_overs().map(|it| it.0).collect();

    run.begin_move(1);
    run.run_for(millis(500))?;
    let message = ToShard::Moving(Moving::Staged(offered)).into();
    run.world.tell(source, Event::Message { from, message });
    run.expect_nothing_frozen()
}

#[test]
fn a_bucket_is_not_frozen_at_a_shard_that_was_short_of_disk_before_the_move() -> Check {
    move_to_full_disks(seconds(0), seconds(15))
}

/// The channel is quiet, so the pull that is out would stand for seconds more.
#[test]
fn a_bucket_is_not_frozen_at_a_shard_whose_disks_have_just_filled() {
    move_to_full_disks(seconds(15), seconds(1)).unwrap();
}

/// The order comes while the bucket's adoption is not final, and behind a block that is still open.
#[test]
fn an_order_that_came_too_early_sends_no_bucket_to_a_shard_that_is_short_of_disk() -> Check {
    let mut plan = Plan::quiet(3);
    plan.settings.limits.unanchored_blocks = 1;
    let mut run = Run::started(plan)?;
    leave_room(&mut run, &committee(2).members(), RESERVE_BYTES / 2 - 1);
    run.run_for(seconds(2))?;
    let (home, main) = (committee(1).members(), Committee::Main.members());
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    run.world.network.separate(&home, &main, run.world.now + seconds(1));
    run.run_for(millis(300))?;
    run.pay(1, 4)?;
    run.run_for(millis(500))?;
    run.begin_move(2);
    run.run_for(seconds(5))?;
    assert_eq!(run.home_by(1)?.shard, shard(1));
    Ok(())
}

/// A member of shard 0 offers a bucket that is not coming, over and over, while its payers go on.
#[test]
fn false_offers_take_no_member_of_a_short_shard_down() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.upkeep_ms = 200;
    let mut run = Run::started(plan)?;
    let (destination, (_, [from, ..])) =
        (run.leader(committee(1))?, run.leader_and_followers(committee(0))?);
    let summary = BucketSummary { root: Hash([1; 32]), total: Amount(0) };
    let offer = vec![HandOver { bucket: BUCKET, epoch: Epoch(1), summary }];
    leave_room(&mut run, &committee(1).members(), RESERVE_BYTES - 1);
    run.run_for(seconds(2))?;

    let mut last = None;
    for _ in 0..200 {
        let message = ToShard::Moving(Moving::Offer(offer.clone())).into();
        run.world.tell(destination, Event::Message { from, message });
        last = Some(ticket(run.pay(2, 1)?));
        run.run_for(millis(300))?;
    }
    assert!(!run.has_arrived(last.unwrap())?, "the line was never reached");
    for node in committee(1).members() {
        assert!(run.world.status(node).is_some());
        let free = kedge_store::Disk::free_bytes(&run.world.machine(node).disk).unwrap();
        assert!(free > RESERVE_BYTES / 4, "{node} has only {free} bytes left");
    }
    run.finish()
}

#[test]
fn a_bucket_is_not_frozen_at_a_shard_whose_disks_fill_while_it_is_on_its_way() {
    fill_during_the_move(RESERVE_BYTES - 1);
}

/// A known issue. The rest of the reserve is kept for the log.
#[test]
#[should_panic(expected = "neither shard answers for account 0")]
fn a_bucket_is_not_frozen_at_a_shard_that_loses_most_of_its_reserve_while_it_is_on_its_way() {
    fill_during_the_move(RESERVE_BYTES / 2 - 1);
}

#[test]
fn a_bucket_is_not_frozen_at_a_short_shard_whose_leader_alone_has_lost_most_of_its_reserve() {
    let mut run = Run::started(Plan::quiet(2)).unwrap();
    let (leader, followers) = run.leader_and_followers(committee(1)).unwrap();
    let (source, destination) = (committee(0).members(), committee(1).members());
    run.outlast_first_words().unwrap();
    run.world.network.cut(&source, &destination, run.world.now + seconds(5));
    run.begin_move(1);
    run.run_for(seconds(2)).unwrap();
    assert_eq!(run.home_by(0).unwrap().shard, shard(1));
    leave_room(&mut run, &followers, RESERVE_BYTES - 1);
    leave_room(&mut run, &[leader], RESERVE_BYTES / 2 - 1);
    run.run_for(seconds(30)).unwrap();
    assert_eq!(run.home_by(1).unwrap().shard, shard(1), "the bucket has not arrived");
}

#[test]
fn the_lead_passes_between_short_members_only_once_and_only_if_that_lets_a_bucket_in() -> Check {
    for (sinking, transfers) in [(1, 1), (2, 1), (3, 0), (5, 0)] {
        let mut run = Run::started(Plan::quiet(2))?;
        let (leader, followers) = run.leader_and_followers(committee(1))?;
        let members = [&[leader], &followers[..]].concat();
        leave_room(&mut run, &members, RESERVE_BYTES - 1);
        run.run_for(seconds(5))?;
        leave_room(&mut run, &members[..sinking], RESERVE_BYTES / 2 - 1);
        run.run_for(seconds(20))?;
        assert_eq!(run.count(Counter::LeadsPassedForDisk), transfers, "{sinking} sink");
        assert_eq!(members[..sinking].contains(&run.leader(committee(1))?), transfers == 0);
    }
    Ok(())
}

#[test]
fn no_bucket_leaves_for_full_disks_just_after_its_shard_has_changed_its_leader() -> Check {
    for wait_ms in (0..1000).step_by(250) {
        // A machine that loses power closes no connection.
        let mut run = Run::started(Plan { hint_percent: 0, ..Plan::quiet(2) })?;
        leave_room(&mut run, &committee(1).members(), RESERVE_BYTES / 2 - 1);
        run.run_for(seconds(5) + millis(wait_ms))?;
        let old = run.leader(committee(0))?;
        run.cut_power(&[old])?;
        run.leader(committee(0))?;
        run.begin_move(1);
        run.run_for(seconds(10))?;
        assert_eq!(run.home_by(0)?.shard, shard(0), "the bucket has left");
    }
    Ok(())
}

#[test]
fn no_bucket_leaves_for_disks_that_filled_while_its_order_waited_for_a_block() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.block.interval_ms = 5000;
    let mut run = Run::started(plan)?;
    run.pay(0, 2)?;
    run.await_cue(Cue::Seal, &committee(0).members())?;
    run.pay(0, 2)?;
    run.begin_move(1);
    run.run_for(millis(200))?;
    leave_room(&mut run, &committee(1).members(), RESERVE_BYTES / 2 - 1);
    run.run_for(seconds(2))?;
    assert_eq!(run.home_by(0)?.shard, shard(0), "the order has not had to wait");
    run.run_for(seconds(10))?;
    assert_eq!(run.home_by(0)?.shard, shard(0), "the bucket has left");
    run.finish()
}

/// Until a member's first words are due, such a bucket may stay or leave, and either must do.
#[test]
fn a_move_to_a_silent_shard_just_after_the_start_freezes_no_bucket() -> Check {
    for (wait_ms, fills) in (0..3000).step_by(500).flat_map(|it| [(it, false), (it, true)]) {
        let mut run = Run::started(Plan::quiet(2))?;
        let (source, destination) = (committee(0).members(), committee(1).members());
        run.world.network.cut(&source, &destination, run.world.now + seconds(5));
        run.run_for(millis(wait_ms))?;
        run.begin_move(1);
        run.run_for(seconds(2))?;
        if fills {
            leave_room(&mut run, &destination, RESERVE_BYTES - 1);
        }
        run.run_for(seconds(30))?;
        let mut is_answered = false;
        for side in [0, 1] {
            let leader = run.leader(committee(side))?;
            is_answered |= matches!(run.call(leader, Request::Account(account(0)))?, Some(Ok(_)));
        }
        require!(is_answered, "liveness", "a move ordered after {wait_ms} ms has frozen account 0");
    }
    Ok(())
}

/// The bucket has left, and a lost link holds it up until the disks have filled.
fn fill_during_the_move(free_bytes: u64) {
    let mut run = Run::started(Plan::quiet(2)).unwrap();
    let (source, destination) = (committee(0).members(), committee(1).members());
    run.outlast_first_words().unwrap();
    run.world.network.cut(&source, &destination, run.world.now + seconds(5));
    run.begin_move(1);
    run.run_for(seconds(2)).unwrap();
    leave_room(&mut run, &destination, free_bytes);
    run.run_for(seconds(30)).unwrap();

    let answers = [0, 1].map(|number| {
        let leader = run.leader(committee(number)).unwrap();
        run.call(leader, Request::Account(account(0))).unwrap()
    });
    let is_answered = answers.iter().any(|it| matches!(it, Some(Ok(_))));
    assert!(is_answered, "neither shard answers for account 0: {answers:?}");
}

/// Two payments are ahead of the bucket in its channel, and then shard 1 has only so much room.
fn short_behind_receipts(mut plan: Plan, free_bytes: u64) -> Check<Run> {
    plan.setup.limits.bundle_receipts = 1;
    plan.settings.limits.window_receipts = 1;
    let mut run = Run::started(plan)?;
    let (source, destination) = (committee(0).members(), committee(1).members());
    run.world.network.separate(&source, &destination, run.world.now + seconds(5));
    run.pay(0, 1)?;
    run.pay(0, 1)?;
    run.begin_move(1);
    run.run_for(seconds(2))?;
    leave_room(&mut run, &destination, free_bytes);
    run.run_for(seconds(20))?;
    Ok(run)
}

#[test]
fn a_shard_that_is_short_of_disk_takes_a_bucket_and_what_is_ahead_of_it_and_then_nothing() -> Check
{
    let mut run = short_behind_receipts(Plan::quiet(3), RESERVE_BYTES - 1)?;
    assert_eq!(run.home_by(1)?.shard, shard(1));
    let later = [ticket(run.pay(3, 1)?), ticket(run.pay(2, 1)?)];
    run.run_for(seconds(10))?;
    assert_eq!([run.has_arrived(later[0])?, run.has_arrived(later[1])?], [false; 2]);
    run.finish()
}

/// The bucket is larger than the whole reserve. That is tiny, so the disk is looked at more often.
#[test]
fn a_bucket_that_does_not_fit_half_of_the_reserve_takes_no_member_down() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.reserve_bytes = 2 << 20;
    plan.settings.disk.upkeep_ms = 5;
    plan.setup.balances.extend((1..60_000).map(|slot| (account(slot * 4096), Amount(1))));
    let mut run = short_behind_receipts(plan, (2 << 20) - 1)?;
    assert!(run.count(Counter::AccountsFetched) > 0);
    assert_eq!(run.home_by(1)?.shard, shard(0));
    for node in committee(1).members() {
        assert!(run.world.status(node).is_some());
        let free = kedge_store::Disk::free_bytes(&run.world.machine(node).disk).unwrap();
        assert!(free > 512 << 10, "{node} has only {free} bytes left");
    }
    run.finish()
}

/// The accounts take nearly half of the reserve in the log, and would take the rest in a checkpoint.
#[test]
fn a_bucket_that_only_just_fits_the_reserve_leaves_some_of_it_for_the_log() -> Check {
    for accounts in [18_485, 18_000] {
        let mut plan = Plan::quiet(2);
        plan.settings.disk.reserve_bytes = 2 << 20;
        plan.settings.disk.upkeep_ms = 5;
        plan.settings.disk.checkpoint_log_bytes = 256 << 10;
        plan.setup.balances.extend((1..accounts).map(|slot| (account(slot * 4096), Amount(1))));
        let mut run = short_behind_receipts(plan, (2 << 20) - 1)?;
        let (leader, followers) = run.leader_and_followers(committee(1))?;
        run.cut_power(&[leader])?;
        run.run_for(seconds(10))?;
        for node in followers {
            assert!(run.world.status(node).is_some(), "{node} has stopped");
            let free = kedge_store::Disk::free_bytes(&run.world.machine(node).disk).unwrap();
            assert!(free > 64 << 10, "{node} has only {free} bytes left");
        }
        assert_eq!(run.home_by(1)?.shard, shard(1));
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_parcel_that_comes_twice_takes_room_in_the_log_once() -> Check {
    const ACCOUNTS: u64 = 18_000;
    let mut plan = Plan::quiet(2);
    plan.setup.balances.extend((1..ACCOUNTS).map(|slot| (account(slot * 4096), Amount(1))));
    plan.settings.limits.uncopied_accounts = u64::MAX;
    let mut run = Run::started(plan)?;
    run.world.network.weather.duplicate_percent = 100;
    run.begin_move(1);
    assert_eq!(run.await_epoch(1, 1)?, 1);
    run.run_for(seconds(2))?;
    assert_eq!(run.count(Counter::AccountsFetched), 5 * ACCOUNTS);
    run.finish()
}

fn move_to_full_disks(idle_before: Duration, full_for: Duration) -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.run_for(idle_before)?;
    leave_room(&mut run, &committee(1).members(), RESERVE_BYTES - 1);
    run.run_for(full_for)?;
    run.begin_move(1);
    run.run_for(seconds(30))?;

    let leader = run.leader(committee(0))?;
    let response = run.call(leader, Request::Account(account(0)))?;
    require!(matches!(response, Some(Ok(_))), "liveness", "account 0 is met with {response:?}");
    Ok(())
}

/// The source's leader hears that the disks are full, and none of the pulls that come later.
#[test]
fn a_shortage_of_disk_that_is_no_longer_reported_stops_no_move() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (source, (_, [from, ..])) =
        (run.leader(committee(0))?, run.leader_and_followers(committee(1))?);
    run.cut_power(&committee(1).members())?;
    let none = Sequence(0);
    let pull = Pull {
        from: none,
        window: 0,
        is_quiet: false,
        lacks_disk: true,
        credited: none,
        settled: None,
    };
    run.world.tell(source, Event::Message { from, message: ToShard::Pull(pull).into() });
    run.run_for(seconds(10))?;
    run.begin_move(1);
    run.run_for(seconds(5))?;
    require!(run.home_by(0)?.shard == shard(1), "liveness", "the move is still refused");
    Ok(())
}

#[test]
fn parcels_start_small_and_grow_while_a_member_answers_in_time() -> Check {
    let mut run = with_a_large_bucket(5000)?;
    run.run_for(seconds(5))?;
    let (source, destination) = (run.leader(committee(0))?, run.leader(committee(1))?);
    let fetched = |run: &Run| {
        run.world.status(destination).expect("it runs").counters.get(Counter::AccountsFetched)
    };
    run.world.network.cut(&[destination], &[source], run.world.now + seconds(10));
    run.begin_move(1);
    let mut sizes = Vec::new();
    for _ in 0..10_000 {
        let before = fetched(&run);
        run.run_for(millis(1))?;
        sizes.extend(Some(fetched(&run) - before).filter(|it| *it > 0));
    }
    assert!(sizes.first() == Some(&256) && sizes.contains(&1024), "{sizes:?}");
    assert_eq!(run.await_epoch(1, 1)?, 1);
    run.finish()
}
