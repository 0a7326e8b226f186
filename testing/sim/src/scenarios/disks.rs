//! Disks that come back empty, fill up, fail, or hold a false entry.

mod history;
mod queues;
mod signatures;

use kedge_ledger::{NodeId, Place, testing::account};
use kedge_service::{Counter, Overload, Query, Readiness, Refusal, Reply, Request};

use super::{
    Check, Committee, Cue, Mode, Plan, Run, Soundness, committee, in_both_modes, refusal, ticket,
};
use crate::{
    agenda::{Time, millis, seconds},
    coverage::{Injected, Path},
    liars::Lie,
    plan::RESERVE_BYTES,
};

pub(super) fn leave_room(run: &mut Run, nodes: &[NodeId], free_bytes: u64) {
    for &node in nodes {
        let machine = run.world.machine(node);
        machine.disk.set_capacity(Some(machine.disk.used_bytes() + free_bytes));
        machine.is_disk_failing = true;
    }
}

#[test]
fn an_acknowledgement_outlasts_two_of_the_three_disks_that_held_it() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers @ [first, second, lagging @ ..]) =
        run.leader_and_followers(committee(0))?;
    run.world.network.cut(&[leader], &lagging, Time::MAX);
    run.pay(0, 1)?;
    run.world.network.separate(&[leader], &followers, Time::MAX);
    [first, second].into_iter().try_for_each(|node| run.restart_empty(node))?;

    run.run_loaded(seconds(5))?;
    assert_eq!(run.world.leader(committee(0)), None);
    run.finish()
}

#[test]
fn an_acknowledgement_outlasts_a_loss_of_all_power_in_the_same_instant() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let sent = ticket(run.pay(0, 1)?);
    run.cut_power(&run.world.nodes())?;

    run.calm()?;
    assert!(run.has_arrived(sent)?);
    run.finish()
}

#[test]
fn no_acknowledgement_waits_for_the_leaders_disk_or_is_lost_with_it() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, [first, second, ..]) = run.leader_and_followers(committee(0))?;
    run.world.machine(leader).disk_delay = seconds(1000);
    let start = run.world.now;
    let sent = ticket(run.pay(0, 1)?);
    assert!(run.world.now - start < millis(10));

    // It has endorsed the block, and sent its receipt, before its own log has any of that.
    assert!(run.await_arrival(sent)? < millis(600));
    assert_eq!(run.leader(committee(0))?, leader);
    run.cut_power(&[leader])?;
    [first, second].into_iter().try_for_each(|node| run.restart_empty(node))?;
    run.finish()
}

#[test]
fn a_checkpoint_that_is_ahead_of_the_log_is_a_sound_place_to_start() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let mut plan = Plan::quiet(1);
        plan.settings.disk.checkpoint_log_bytes = 1000;
        let mut run = Run::started(plan)?;
        let leader = run.leader(stricken)?;
        let written = |run: &Run| {
            run.world.status(leader).map_or(0, |it| it.counters.get(Counter::CheckpointsWritten))
        };
        run.world.machine(leader).log_stalled_until = run.world.now + seconds(1000);
        let before = written(&run);
        run.run_loaded(seconds(5))?;
        assert!(written(&run) >= before + 2);
        run.cut_power(&stricken.members())?;
        run.finish()?;
    }
    Ok(())
}

fn an_empty_disk_returns_by_checkpoint_and_refers_questions_until_its_history_is_back(
    mode: Mode,
) -> Check {
    let mut plan = mode.quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let first = run.pay(0, 1)?;
    run.run_loaded(seconds(5))?;
    run.calm()?;

    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    run.world.liars.lies.extend(committee(0).members().map(|member| (member, Lie::Archive)));
    run.restart_empty(node)?;
    run.await_cue(Cue::Install, &[node])?;
    run.run_for(seconds(2))?;
    assert_eq!(run.world.status(node).map(|it| it.readiness), Some(Readiness::FillingHistory));
    assert!(matches!(run.call(node, Request::Account(account(0)))?, Some(Ok(_))));
    let statement = Query::Statement {
        account: account(0),
        from: Place::default().into(),
        limit: 10,
        selection: Default::default(),
    };
    let order = first.record.order().expect("it is a payment").id();
    for past in [Request::Order(order), Request::Query(statement)] {
        assert_eq!(refusal(&run.call(node, past)?), Some(Refusal::HistoryIncomplete));
    }

    run.calm()?;
    let outcome = run.call(node, Request::Order(order))?;
    assert!(matches!(outcome, Some(Ok(Reply::Record(Some(it)))) if it.place == first.place));
    run.finish()
}

#[test]
fn nearly_full_disks_refuse_new_payments_finish_old_ones_and_recover() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.proof.cpu_ms = 2000;
    let mut run = Run::started(plan)?;
    let (leader, sent) = (run.leader(committee(0))?, ticket(run.pay(0, 1)?));
    leave_room(&mut run, &committee(0).members(), RESERVE_BYTES - 1);
    run.run_for(millis(1500))?;

    let refused = refusal(&run.offer(leader, 0, 1)?);
    assert!(matches!(refused, Some(Refusal::Overloaded { cause: Overload::Disk, .. })));
    run.await_arrival(sent)?;
    assert_eq!(run.seen(Path::HaltsOnDisk), 0);

    run.calm()?;
    run.pay(0, 1)?;
    run.finish()
}

fn disks_that_are_quite_full_stop_their_members_and_lose_nothing(mode: Mode) -> Check {
    let mut plan = mode.quiet(1);
    plan.settings.disk.reserve_bytes = 0;
    let mut run = Run::started(plan)?;
    leave_room(&mut run, &committee(0).members(), 0);
    run.run_loaded(seconds(10))?;
    assert!(run.seen(Path::HaltsOnDisk) >= 3);
    run.finish()
}

#[test]
fn a_payment_whose_sync_fails_on_three_disks_is_not_acknowledged() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.upkeep_ms = u32::MAX;
    let mut run = Run::started(plan)?;
    let (leader, [_, failing @ ..]) = run.leader_and_followers(committee(0))?;
    for node in failing {
        run.world.machine(node).disk.fail_next_sync();
        run.world.machine(node).is_disk_failing = true;
    }
    run.offer(leader, 0, 1)?;
    assert_eq!(run.seen(Path::HaltsOnDisk), 3);
    run.cut_power(&committee(0).members())?;
    run.finish()
}

fn a_member_with_a_false_entry_in_its_log_stops_and_rebuilds_itself(mode: Mode) -> Check {
    diverge_and_rebuild(mode, committee(0))
}

fn a_main_member_with_a_false_entry_in_its_log_stops_and_rebuilds_itself(mode: Mode) -> Check {
    diverge_and_rebuild(mode, Committee::Main)
}

fn a_member_that_dies_as_it_installs_a_checkpoint_past_its_false_entry_starts_from_that(
    mode: Mode,
) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    let (_, [node, ..]) = run.leader_and_followers(Committee::Main)?;
    run.mislead(node);
    run.clients.apply_load(run.world.now, run.world.now + seconds(3));
    run.await_cue(Cue::Install, &[node])?;
    run.await_recovery(node, true)?;
    assert_eq!(
        (run.seen(Path::HaltsOnDivergence), run.count(Counter::CheckpointsInstalled)),
        (0, 0)
    );
    run.finish()
}

fn diverge_and_rebuild(mode: Mode, committee: Committee) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    let (_, [node, ..]) = run.leader_and_followers(committee)?;
    run.mislead(node);
    run.wait_for(|run| run.world.is_healthy(node).then(|| "it notices nothing".into()))?;
    assert!(run.world.status(node).is_some_and(|status| status.alarms[0].contains("differs")));

    run.run_loaded(seconds(5))?;
    assert!(run.world.is_sound(node));
    assert_eq!(run.seen(Path::HaltsOnDivergence), 1);
    run.finish()
}

#[test]
fn a_member_that_has_diverged_keeps_its_log_while_no_colleague_has_anything_better() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    run.world.liars.lies.extend(committee(0).members().map(|member| (member, Lie::Checkpoint)));
    run.mislead(node);
    run.wait_for(|run| run.world.is_healthy(node).then(|| "it notices nothing".into()))?;
    let files = run.world.machine(node).disk.sizes();

    run.run_for(seconds(8))?;
    assert!(run.world.faults.get(Injected::ForgedCheckpoint) > 0);
    assert_eq!(run.world.machine(node).disk.sizes(), files);
    assert_eq!(run.world.machine(node).soundness, Soundness::Misled);
    run.finish()
}

#[test]
fn a_leader_whose_archive_hangs_says_so_and_passes_the_lead_on() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let leader = run.leader(committee(0))?;
    run.world.machine(leader).archive_delay = seconds(30);
    run.pay(0, 1)?;
    run.run_for(seconds(20))?;
    assert_ne!(run.leader(committee(0))?, leader);
    let alarms = run.world.status(leader).unwrap().alarms;
    assert!(alarms.iter().any(|it| it.contains("archive has taken no block")), "{alarms:?}");
    run.world.machine(leader).archive_delay = seconds(0);
    run.run_for(seconds(20))?;
    assert_eq!(run.world.status(leader).unwrap().alarms, [""; 0]);
    run.finish()
}

fn a_leader_passes_the_lead_on_if_its_disk_is_slow_and_three_others_are_not(mode: Mode) -> Check {
    for slow in [1, 2, 4, 5] {
        let mut run = Run::started(mode.quiet(1))?;
        let (leader, followers) = run.leader_and_followers(committee(0))?;
        let elections = run.count(Counter::Elections);
        for node in [leader].into_iter().chain(followers).take(slow) {
            run.world.machine(node).disk_delay = millis(700);
        }
        for nth in 0..600 {
            let payment = run.clients.wallets.pay(account(0), account(1), 1);
            run.clients.submit(run.world.now + millis(50 * nth), payment);
        }
        run.run_for(seconds(30))?;
        assert_eq!(
            run.count(Counter::Elections) - elections,
            u64::from(slow <= 2),
            "{slow} are slow"
        );
        if slow <= 2 {
            let start = run.world.now;
            run.pay(0, 1)?;
            assert!(run.world.now - start < millis(20));
        }
        run.finish()?;
    }
    Ok(())
}

fn a_leader_keeps_the_lead_though_its_disk_is_slow_now_and_then(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    let leader = run.leader(committee(0))?;
    for delay_ms in [700, 0, 0, 0].repeat(20) {
        run.world.machine(leader).disk_delay = millis(delay_ms);
        run.pay(0, 1)?;
    }
    assert_eq!(run.leader(committee(0))?, leader);
    run.finish()
}

in_both_modes!(
    an_empty_disk_returns_by_checkpoint_and_refers_questions_until_its_history_is_back,
    disks_that_are_quite_full_stop_their_members_and_lose_nothing,
    a_member_with_a_false_entry_in_its_log_stops_and_rebuilds_itself,
    a_main_member_with_a_false_entry_in_its_log_stops_and_rebuilds_itself,
    a_member_that_dies_as_it_installs_a_checkpoint_past_its_false_entry_starts_from_that,
    a_leader_passes_the_lead_on_if_its_disk_is_slow_and_three_others_are_not,
    a_leader_keeps_the_lead_though_its_disk_is_slow_now_and_then,
);
