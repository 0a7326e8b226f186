//! Members that reach their disk reserve. Growth stops, no majority exits, and room is all that it
//! takes to go on.

use kedge_ledger::{
    Decline, NodeId, Record,
    testing::{Setup, account},
};
use kedge_service::{Counter, Overload, Readiness, Refusal, Request};
use kedge_store::Disk;

use super::{
    Check, Committee, Mode, Plan, Run, Stop, committee, disks::leave_room, in_both_modes, refusal,
    ticket,
};
use crate::{
    agenda::{Time, millis, seconds},
    coverage::Path,
    plan::RESERVE_BYTES,
};

const PASSED: Counter = Counter::LeadsPassedForDisk;

impl Run {
    /// Takes these disks just below their reserve, and runs until their members have acted on it.
    fn make_short(&mut self, nodes: &[NodeId]) -> Check {
        leave_room(self, nodes, RESERVE_BYTES - 1);
        self.run_for(seconds(3))
    }

    fn enlarge(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.world.machine(node).disk.set_capacity(None));
    }

    fn is_short(&self, node: NodeId) -> bool {
        let alarms = self.world.status(node).map(|status| status.alarms).unwrap_or_default();
        alarms.iter().any(|alarm| alarm == "the disk is nearly full")
    }

    /// How many bytes have ever been written to each of these disks.
    fn writes(&mut self, nodes: &[NodeId]) -> Vec<u64> {
        nodes.iter().map(|&node| self.world.machine(node).disk.written_bytes()).collect()
    }

    fn overload(&mut self, payer: u64) -> Check<Option<Overload>> {
        let leader = self.leader(Committee::Shard(self.clients.wallets.home(account(payer))))?;
        Ok(match refusal(&self.offer(leader, payer, payer)?) {
            Some(Refusal::Overloaded { cause, .. }) => Some(cause),
            _ => None,
        })
    }

    /// Loads the ledger until `full` has reached its reserve, and then for three more minutes.
    /// Finishing what was acknowledged must take under half of the reserve, and then no member may
    /// write anything at all.
    fn fill_and_keep_loading(&mut self, full: Committee) -> Check {
        let members = full.members();
        leave_room(self, &members, RESERVE_BYTES + 20_000);
        let end = self.world.now + seconds(240);
        self.clients.apply_load(self.world.now, end);
        // The random load dries up once its clients are all waiting, and these payments do not.
        for nth in 0..480 {
            let payment = self.clients.wallets.pay(account(0), account(1), 1);
            self.clients.submit(self.world.now + millis(500 * nth), payment);
        }
        let is_filling = |run: &Run| members.iter().filter(|&&it| run.is_short(it)).count() < 3;
        self.wait_for(|run| is_filling(run).then(|| "the disks have room".into()))?;
        let at_reserve = self.writes(&members);

        self.run_for(seconds(10))?;
        let writes = self.writes(&members);
        self.run_for(seconds(170))?;
        assert!(self.world.now < end);
        assert_eq!(self.seen(Path::HaltsOnDisk), 0);
        assert_eq!(self.writes(&members), writes);
        for (before, after) in at_reserve.into_iter().zip(writes) {
            assert!(after - before < RESERVE_BYTES / 2);
        }
        self.run_for(end - self.world.now)
    }
}

#[test]
fn a_shard_that_is_short_of_disk_stops_growing_though_others_keep_paying_it() -> Check {
    let mut plan = Plan::quiet(2);
    plan.setup = Setup::new(2, [1 << 58; 8]);
    plan.settings.limits.channel_receipts = 64;
    plan.load.burst_gap = millis(200);
    plan.load.read_gap = millis(200);
    let mut run = Run::started(plan)?;
    run.fill_and_keep_loading(committee(1))?;

    let leader = run.leader(committee(1))?;
    let status = run.world.status(leader).expect("it is up");
    assert_eq!(status.anchored, status.sealed);
    let record = run.pay(0, 1)?.record;
    assert!(matches!(record, Record::Declined(_, Decline::DestinationBusy)), "{record:?}");
    for node in committee(1).members() {
        assert!(matches!(run.call(node, Request::Account(account(1)))?, Some(Ok(_))));
    }
    run.finish()
}

#[test]
fn a_main_shard_that_is_short_of_disk_stops_anchoring_serves_reads_and_resumes() -> Check {
    let mut plan = Plan::quiet(2);
    plan.load.burst_gap = millis(400);
    plan.load.read_gap = millis(200);
    let mut run = Run::started(plan)?;
    run.fill_and_keep_loading(Committee::Main)?;

    assert_eq!(run.overload(0)?, Some(Overload::Unanchored));
    for node in Committee::Main.members() {
        assert!(matches!(run.call(node, Request::Cut(None))?, Some(Ok(_))));
    }
    run.finish()
}

#[test]
fn no_bucket_arrives_at_or_leaves_a_shard_that_is_short_of_disk() -> Check {
    for short in [committee(0), committee(1)] {
        let mut run = Run::started(Plan::quiet(2))?;
        run.make_short(&short.members())?;
        let writes = run.writes(&short.members());
        run.begin_move(1);
        run.run_for(seconds(60))?;
        assert_eq!(run.writes(&short.members()), writes);

        run.enlarge(&short.members());
        assert_eq!(run.await_epoch(1, 1)?, 1);
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_shard_that_is_short_of_disk_seals_no_idle_block() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.make_short(&committee(0).members())?;
    // Each election adds an entry, and so many would otherwise be worth a block.
    for _ in 0..70 {
        let leader = run.leader(committee(0))?;
        run.call(leader, Request::HandOver)?;
        run.run_for(millis(200))?;
    }
    run.run_for(seconds(10))?;
    assert_eq!(run.count(Counter::BlocksForStaging), 0);

    run.enlarge(&committee(0).members());
    run.run_for(seconds(10))?;
    assert!(run.count(Counter::BlocksForStaging) > 0);
    run.finish()
}

#[test]
fn two_shards_that_owe_each_other_resume_one_at_a_time_in_either_order() -> Check {
    for [first, second] in [[0, 1], [1, 0]] {
        let mut plan = Plan::quiet(2);
        plan.settings.proof.cpu_ms = 3000;
        (plan.settings.limits.channel_receipts, plan.settings.limits.window_receipts) = (2, 1);
        let mut run = Run::started(plan)?;
        let mut owed_to = [Vec::new(), Vec::new()];
        for (payer, payee) in [(0, 1), (1, 0)].repeat(4) {
            owed_to[payee as usize].push(ticket(run.pay(payer, payee)?));
        }
        run.make_short(&[committee(0).members(), committee(1).members()].concat())?;
        run.run_for(seconds(60))?;

        for number in [first, second] {
            let owed = &owed_to[number as usize];
            assert!(!run.has_arrived(owed[0])?);
            run.enlarge(&committee(number).members());
            assert!(run.await_arrival(owed[3])? < seconds(3));
        }
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_shard_that_is_short_of_disk_settles_what_it_has_credited_so_that_its_source_can_prune() -> Check
{
    let mut plan = Plan { keepers: 0, ..Plan::quiet(2) };
    (plan.settings.disk.retention_blocks, plan.settings.store.archive_segment_heights) = (1, 1);
    (plan.settings.proof.cpu_ms, plan.settings.limits.window_receipts) = (3000, 1);
    let mut run = Run::started(plan)?;
    let credited = run.pay(0, 1)?;
    run.run_for(seconds(2))?;
    // This receipt comes once the shard is short, and before the first one's credit is anchored.
    let waiting = ticket(run.pay(0, 1)?);
    run.await_arrival(ticket(credited))?;
    run.make_short(&committee(1).members())?;
    assert!(!run.has_arrived(waiting)?);
    for _ in 0..3 {
        run.pay(0, 1)?;
        run.run_for(seconds(5))?;
    }
    let source = run.leader(committee(0))?;
    let pruned = run.world.status(source).map(|it| it.counters.get(Counter::BlocksPruned));
    assert_eq!(pruned, Some(credited.place.height.0));
    run.calm()
}

#[test]
fn a_retention_and_a_rolling_restart_give_a_full_shard_room_again() -> Check {
    let mut plan = Plan { keepers: 0, ..Plan::quiet(2) };
    plan.settings.block.key_window_hours = 0;
    let mut run = Run::started(plan)?;
    run.run_loaded(seconds(10))?;
    run.calm()?;
    run.make_short(&committee(1).members())?;
    let sent = ticket(run.pay(0, 1)?);
    run.run_for(seconds(5))?;
    assert!(!run.has_arrived(sent)?);

    run.world.settings.disk.retention_blocks = 3;
    for node in committee(1).members() {
        run.world.stop(node, Stop::Crash)?;
        run.world.start(node)?;
        run.wait_for(|run| (!run.world.is_healthy(node)).then(|| "it is not healthy".into()))?;
    }
    run.await_arrival(sent)?;
    run.run_for(seconds(3))?;
    assert_eq!((run.overload(1)?, run.seen(Path::HaltsOnDisk)), (None, 0));
    Ok(())
}

#[test]
fn a_leader_that_is_short_of_disk_transfers_once_to_a_follower_with_room() -> Check {
    for stricken in [committee(0), Committee::Main] {
        for spared in 0..4 {
            let mut run = Run::started(Plan::quiet(2))?;
            let (leader, followers) = run.leader_and_followers(stricken)?;
            let elections = run.count(Counter::Elections);
            let short = Vec::from_iter(followers.into_iter().filter(|&it| it != followers[spared]));
            run.make_short(&short)?;
            run.make_short(&[leader])?;
            run.run_for(seconds(20))?;
            assert_eq!(run.leader(stricken)?, followers[spared]);
            assert_eq!((run.count(PASSED), run.count(Counter::Elections)), (1, elections + 1));
            run.finish()?;
        }
    }
    Ok(())
}

fn a_leader_whose_disk_fills_under_load_transfers_and_leaves_no_payment_unknown(
    mode: Mode,
) -> Check {
    for stricken in [committee(0), Committee::Main] {
        let mut run = Run::started(mode.quiet(2))?;
        let leader = run.leader(stricken)?;
        for nth in 0..1000 {
            let payment = run.clients.wallets.pay(account(0), account(2), 1);
            run.clients.submit(run.world.now + millis(3 * nth), payment);
        }
        leave_room(&mut run, &[leader], RESERVE_BYTES - 1);
        run.run_for(seconds(4))?;
        assert_ne!(run.leader(stricken)?, leader);
        assert_eq!((run.count(PASSED), run.count(Counter::SubmissionsUnknown)), (1, 0));
        let sent = ticket(run.pay(1, 0)?);
        assert!(run.await_arrival(sent)? < seconds(1));
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_member_that_is_short_of_disk_and_wins_an_election_passes_the_lead_on() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (leader, followers) = run.leader_and_followers(stricken)?;
        // The seat after the leader's is the first to campaign.
        let short = leader.seat().and_then(|seat| leader.colleague(seat.next())).unwrap();
        run.make_short(&[short])?;
        run.world.stop(leader, Stop::Crash)?;
        run.run_for(seconds(2))?;

        assert_eq!(run.world.status(short).map(|it| it.counters.get(PASSED)), Some(1));
        let successor = run.leader(stricken)?;
        assert!(successor != short && followers.contains(&successor));
        run.finish()?;
    }
    Ok(())
}

#[test]
fn the_lead_stays_where_it_is_while_all_five_are_short_of_disk() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let elections = run.count(Counter::Elections);
        run.make_short(&stricken.members())?;
        run.run_for(seconds(60))?;
        assert_eq!(run.count(Counter::Elections), elections);
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_with_room_never_transfers_to_a_follower_without() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, followers) = run.leader_and_followers(committee(0))?;
    run.make_short(&followers)?;
    let elections = run.count(Counter::Elections);
    run.call(leader, Request::HandOver)?;
    run.world.network.separate(&[leader], &committee(1).members(), Time::MAX);
    run.run_for(seconds(30))?;
    assert_eq!(run.count(Counter::Elections), elections);
    run.finish()
}

#[test]
fn a_shard_takes_new_work_only_while_three_members_are_up_and_have_room() -> Check {
    for (short, dead) in [(2, 0), (3, 0), (1, 1), (1, 2), (2, 1), (0, 2)] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (_, followers) = run.leader_and_followers(committee(0))?;
        run.cut_power(&followers[..dead])?;
        run.make_short(&followers[dead..dead + short])?;
        let expected = (short + dead > 2).then_some(Overload::Disk);
        assert_eq!(run.overload(0)?, expected, "{short} are short and {dead} dead");
        run.finish()?;
    }
    Ok(())
}

fn disks_that_fill_one_after_another_never_take_a_majority_down(mode: Mode) -> Check {
    let mut plan = mode.quiet(2);
    plan.load.read_gap = millis(200);
    let mut run = Run::started(plan)?;
    let (leader, followers) = run.leader_and_followers(committee(0))?;
    let members = [&[leader][..], &followers].concat();
    for (nth, &node) in (1..).zip(&members) {
        leave_room(&mut run, &[node], nth * 2 * RESERVE_BYTES);
    }
    run.run_loaded(seconds(120))?;

    assert_eq!(run.overload(0)?, Some(Overload::Disk));
    assert!(run.seen(Path::HaltsOnDisk) > 0);
    for &node in &members[2..] {
        assert!(matches!(run.call(node, Request::Account(account(0)))?, Some(Ok(_))));
    }
    run.finish()
}

#[test]
fn a_checkpoint_that_cannot_fit_does_not_fill_the_disk_and_is_written_once_it_can() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    let count = |run: &Run, counter| run.world.status(node).map(|it| it.counters.get(counter));
    run.make_short(&[node])?;
    leave_room(&mut run, &[node], RESERVE_BYTES / 4);
    let written = count(&run, Counter::CheckpointsWritten);
    for _ in 0..5 {
        run.pay(0, 1)?;
        run.run_for(seconds(1))?;
    }
    assert_eq!(count(&run, Counter::WritesWithoutRoom), Some(0));
    assert_eq!(count(&run, Counter::CheckpointsWritten), written);

    leave_room(&mut run, &[node], RESERVE_BYTES - 1);
    run.run_for(seconds(2))?;
    assert!(count(&run, Counter::CheckpointsWritten) > written);
    run.finish()
}

fn a_replacement_with_too_small_a_disk_does_not_spend_its_reserve_on_history(mode: Mode) -> Check {
    let mut plan = mode.quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.disk.upkeep_ms = 10;
    let mut run = Run::started(plan)?;
    run.run_loaded(seconds(60))?;
    run.calm()?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    run.restart_empty(node)?;
    leave_room(&mut run, &[node], RESERVE_BYTES - 1);
    run.run_for(seconds(20))?;

    assert_eq!(run.world.status(node).map(|it| it.readiness), Some(Readiness::FillingHistory));
    assert_eq!((run.count(Counter::WritesWithoutRoom), run.seen(Path::HaltsOnDisk)), (0, 0));
    assert!(matches!(run.call(node, Request::Account(account(0)))?, Some(Ok(_))));
    run.finish()
}

fn a_replacement_with_too_small_a_disk_fetches_no_history_from_an_idle_committee(
    mode: Mode,
) -> Check {
    let mut plan = mode.quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.disk.upkeep_ms = 10;
    let mut run = Run::started(plan)?;
    run.run_loaded(seconds(60))?;
    run.calm()?;
    // This disk holds only two checkpoints, so the one that it is sent must not be about to be outdated.
    run.run_for(seconds(2))?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    run.restart_empty(node)?;
    leave_room(&mut run, &[node], RESERVE_BYTES - 1);
    run.run_for(seconds(20))?;

    assert_eq!(run.world.status(node).map(|it| it.readiness), Some(Readiness::FillingHistory));
    assert_eq!((run.count(Counter::WritesWithoutRoom), run.seen(Path::HaltsOnDisk)), (0, 0));
    assert!(matches!(run.call(node, Request::Account(account(0)))?, Some(Ok(_))));
    run.finish()
}

#[test]
fn work_does_not_stop_and_start_while_the_free_space_hovers_at_the_reserve() {
    let mut run = Run::started(Plan::quiet(1)).unwrap();
    let (members, mut states) = (committee(0).members(), Vec::new());
    for free_bytes in [RESERVE_BYTES - 1, RESERVE_BYTES + 1000].repeat(3) {
        leave_room(&mut run, &members, free_bytes);
        run.run_for(seconds(2)).unwrap();
        states.push(run.is_short(members[0]));
    }
    states.dedup();
    assert!(states.len() <= 2, "work has stopped and started: {states:?}");
}

#[test]
fn the_least_room_above_the_reserve_lets_a_shard_go_on() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let members = committee(0).members();
    run.make_short(&members)?;
    leave_room(&mut run, &members, RESERVE_BYTES + 1000);
    run.run_for(seconds(12))?;
    assert_eq!(run.overload(0)?, None);
    run.finish()
}

/// The simulator writes a checkpoint in an instant, so here a draft is laid on the disk by hand.
#[test]
fn a_checkpoint_that_is_being_written_stops_no_work_until_it_takes_half_of_the_reserve() -> Check {
    for (tenths, expected) in [(4, None), (7, Some(Overload::Disk))] {
        let mut run = Run::started(Plan::quiet(1))?;
        let members = committee(0).members();
        leave_room(&mut run, &members, RESERVE_BYTES + 1000);
        for node in members {
            let draft = run.world.machine(node).disk.create("checkpoint-draft-999").unwrap();
            draft.write_at(0, &vec![1; (RESERVE_BYTES / 10 * tenths) as usize]).unwrap();
        }
        run.run_for(seconds(3))?;
        assert_eq!(run.overload(0)?, expected);
        run.finish()?;
    }
    Ok(())
}

in_both_modes!(
    a_leader_whose_disk_fills_under_load_transfers_and_leaves_no_payment_unknown,
    disks_that_fill_one_after_another_never_take_a_majority_down,
    a_replacement_with_too_small_a_disk_does_not_spend_its_reserve_on_history,
    a_replacement_with_too_small_a_disk_fetches_no_history_from_an_idle_committee,
);
