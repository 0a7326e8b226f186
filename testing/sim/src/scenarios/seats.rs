//! Committees that go on without an operator, because the seats that are gone have been excused.

use std::time::Duration;

use kedge_host::Event;
use kedge_ledger::NodeId;
use kedge_service::{Counter, Request};

use super::{Check, Committee, Mode, Plan, Run, Stop, committee, in_both_modes, ticket};
use crate::{
    agenda::{Time, millis, seconds},
    coverage::Path,
};

/// Longer than a leader waits after a closed connection, and than it waits out a silence.
const AFTER_CLOSING: Duration = seconds(4);
const AFTER_SILENCE: Duration = seconds(10);

/// Plays a story in a shard's committee and in the main shard's. A payment must then get from one
/// shard to another, which takes both, before anything that the story has broken is mended.
fn in_each_kind(mode: Mode, story: impl Fn(&mut Run, Committee) -> Check) -> Check {
    for committee in [committee(0), Committee::Main] {
        let mut run = Run::started(mode.quiet(2))?;
        story(&mut run, committee)?;
        run.leader(committee)?;
        run.run_for(seconds(2))?;
        let sent = ticket(run.pay(0, 1)?);
        run.await_arrival(sent)?;
        assert_eq!(run.count(Counter::ForcedExits), 0);
        run.finish()?;
    }
    Ok(())
}

impl Run {
    fn excused_at(&self, node: NodeId) -> usize {
        self.world.status(node).map_or(0, |it| it.excused.len())
    }

    fn is_safe_to_stop(&self, node: NodeId) -> bool {
        self.world.status(node).is_some_and(|it| it.safe_to_stop)
    }

    fn await_health(&mut self, node: NodeId) -> Check {
        self.wait_for(|run| (!run.world.is_healthy(node)).then(|| format!("{node} stays out")))
    }

    fn restart_cleanly(&mut self, node: NodeId) -> Check {
        let halts = self.seen(Path::HaltsAsAsked);
        self.world.tell(node, Event::Stop);
        self.wait_for(|run| (run.seen(Path::HaltsAsAsked) == halts).then(|| "no halt".into()))?;
        self.await_health(node)
    }
}

fn with_two_members_dead_a_survivor_may_restart_even_with_an_empty_disk(mode: Mode) -> Check {
    in_each_kind(mode, |run, committee| {
        let (leader, [survivor, _, dead @ ..]) = run.leader_and_followers(committee)?;
        dead.iter().try_for_each(|&node| run.world.stop(node, Stop::Crash))?;
        run.run_loaded(AFTER_CLOSING)?;
        run.world.stop(leader, Stop::Crash)?;
        run.world.start(leader)?;
        run.await_health(leader)?;
        run.restart_empty(survivor)?;
        run.await_health(survivor)
    })
}

fn with_a_zone_silent_a_survivor_may_be_restarted_cleanly(mode: Mode) -> Check {
    for is_leader in [false, true] {
        in_each_kind(mode, |run, committee| {
            let (leader, [follower, _, zone @ ..]) = run.leader_and_followers(committee)?;
            run.cut_power(&zone)?;
            run.run_loaded(seconds(2))?;
            assert_eq!(run.excused_at(leader), 0);
            run.restart_cleanly(if is_leader { leader } else { follower })
        })?;
    }
    Ok(())
}

#[test]
fn with_one_machine_long_dead_all_power_may_be_lost() -> Check {
    in_each_kind(Mode::Whole, |run, committee| {
        let (leader, [a, b, c, dead]) = run.leader_and_followers(committee)?;
        run.cut_power(&[dead])?;
        run.run_for(AFTER_SILENCE - seconds(5))?;
        assert_eq!(run.excused_at(leader), 0);
        run.run_for(seconds(5))?;
        run.cut_power(&[leader, a, b, c])?;
        [leader, a, b, c].into_iter().try_for_each(|node| run.world.start(node))
    })
}

#[test]
fn an_operator_need_not_wait_for_a_silent_seat_to_be_excused() -> Check {
    in_each_kind(Mode::Whole, |run, committee| {
        let (leader, [a, b, c, dead]) = run.leader_and_followers(committee)?;
        run.cut_power(&[dead])?;
        for node in [c, dead] {
            run.call(leader, Request::Excuse(node.seat().expect("it is a member")))?;
        }
        run.run_for(seconds(1))?;
        assert_eq!(run.excused_at(leader), 1, "the one that speaks stays");
        run.cut_power(&[leader, a, b, c])?;
        [leader, a, b, c].into_iter().try_for_each(|node| run.world.start(node))
    })
}

/// The seatings are long gone from every log, and one member's checkpoint is a colleague's.
fn real_checkpoints_remember_who_is_excused(mode: Mode) -> Check {
    for committee in [committee(0), Committee::Main] {
        let mut plan = mode.quiet(2);
        plan.settings.disk.checkpoint_log_bytes = 2000;
        let mut run = Run::started(plan)?;
        let (leader, [a, b, dead @ ..]) = run.leader_and_followers(committee)?;
        dead.iter().try_for_each(|&node| run.world.stop(node, Stop::Crash))?;
        run.run_loaded(AFTER_CLOSING + seconds(10))?;
        run.restart_empty(a)?;
        run.await_health(a)?;
        assert!(run.count(Counter::CheckpointsInstalled) > 0);
        assert_eq!(run.excused_at(a), 2);

        run.cut_power(&[leader, a, b])?;
        for node in [leader, a, b] {
            run.world.start(node)?;
            assert_eq!(run.excused_at(node), 2);
        }
        run.leader(committee)?;
        run.finish()?;
    }
    Ok(())
}

/// Slow disks keep entries in flight all the time, so the log is never committed to its end by chance.
fn moving_seats_under_load_costs_no_election_no_refusal_and_no_unknown_answer(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    let (leader, [a, b, dead @ ..]) = run.leader_and_followers(committee(0))?;
    [leader, a, b].into_iter().for_each(|node| run.world.machine(node).disk_delay = millis(30));
    dead.iter().try_for_each(|&node| run.world.stop(node, Stop::Crash))?;
    run.run_for(seconds(1))?;
    let harms = [Counter::Campaigns, Counter::RefusedNoMajority, Counter::SubmissionsUnknown];
    let before = harms.map(|it| run.count(it));

    run.run_loaded(AFTER_CLOSING)?;
    assert_eq!(run.excused_at(leader), 2);
    dead.iter().try_for_each(|&node| run.world.start(node))?;
    run.run_loaded(seconds(2))?;
    assert_eq!((run.excused_at(leader), harms.map(|it| run.count(it))), (0, before));
    run.finish()
}

#[test]
fn a_member_is_safe_to_stop_only_while_three_others_would_carry_on() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [a, b, c, d]) = run.leader_and_followers(committee(0))?;
    let safe = |run: &mut Run| {
        run.run_for(seconds(1))?;
        Check::Ok([leader, a, b, c, d].map(|node| run.is_safe_to_stop(node)))
    };
    assert_eq!(safe(&mut run)?, [true; 5]);
    run.world.network.separate(&[d], &[leader, a, b, c], Time::MAX);
    assert_eq!(safe(&mut run)?, [true, true, true, true, false], "the last cannot tell");
    run.cut_power(&[c])?;
    assert_eq!(safe(&mut run)?, [false; 5]);
    run.world.network.heal();
    assert_eq!(safe(&mut run)?, [true, true, true, false, true]);
    run.finish()
}

#[test]
fn no_member_is_safe_to_stop_if_keys_could_not_be_looked_up_without_it() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [a, b, c, d]) = run.leader_and_followers(committee(0))?;
    run.pay(0, 1)?;
    run.calm()?;
    for node in [a, b] {
        run.world.stop(node, Stop::Crash)?;
        run.world.machine(node).archive_delay = seconds(30);
        run.world.start(node)?;
        run.run_for(seconds(2))?;
    }
    run.cut_power(&[c])?;
    run.run_for(seconds(2))?;
    assert_eq!([leader, d, a, b].map(|it| run.is_safe_to_stop(it)), [false, false, true, true]);
    Ok(())
}

in_both_modes!(
    with_two_members_dead_a_survivor_may_restart_even_with_an_empty_disk,
    with_a_zone_silent_a_survivor_may_be_restarted_cleanly,
    real_checkpoints_remember_who_is_excused,
    moving_seats_under_load_costs_no_election_no_refusal_and_no_unknown_answer,
);
