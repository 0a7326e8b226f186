//! Where the lead goes when seats have priorities, and when the operator has a say.

use kedge_ledger::NodeId;
use kedge_service::{Counter, Request};

use super::{
    Check, Committee, Mode, Plan, Run, Stop, committee,
    disks::leave_room,
    in_both_modes,
    leaders::{AILMENTS, Ailment},
};
use crate::{
    agenda::{Time, millis, seconds},
    plan::RESERVE_BYTES,
};

impl Run {
    fn restart_with_priority(&mut self, node: NodeId, priority: u8) -> Check {
        self.world.stop(node, Stop::Crash)?;
        self.world.machine(node).priority = priority;
        self.world.start(node)
    }

    /// A ledger in which one member of `committee` has the highest priority, and so leads.
    fn with_preferred(mode: Mode, committee: Committee) -> Check<(Self, NodeId)> {
        let mut run = Self::started(mode.quiet(1))?;
        let (_, [preferred, ..]) = run.leader_and_followers(committee)?;
        run.restart_with_priority(preferred, 1)?;
        assert_eq!(run.elections_within(seconds(10))?, 1);
        assert_eq!(run.leader(committee)?, preferred);
        Ok((run, preferred))
    }

    fn proofs_by(&self, node: NodeId) -> u64 {
        self.world.status(node).map_or(0, |it| it.counters.get(Counter::ProofsMade))
    }
}

fn the_lead_goes_back_after_a_restart_only_if_there_are_priorities(mode: Mode) -> Check {
    for (stricken, priority) in [(committee(0), 1), (Committee::Main, 1), (committee(0), 0)] {
        let (mut run, preferred) = Run::with_preferred(mode, stricken)?;
        run.restart_with_priority(preferred, priority)?;
        run.run_for(seconds(2))?;
        assert_ne!(run.leader(stricken)?, preferred);
        run.keep_paying(seconds(20));
        assert_eq!(run.elections_within(seconds(20))?, u64::from(priority));
        assert_eq!(run.leader(stricken)? == preferred, priority > 0);
        assert_eq!(run.count(Counter::SubmissionsUnknown), 0);
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_priority_brings_the_lead_back_to_a_slow_machine_only_once_it_has_recovered() -> Check {
    for ailment in AILMENTS {
        let (mut run, preferred) = Run::with_preferred(Mode::Whole, committee(0))?;
        run.afflict(preferred, ailment);
        run.keep_paying(seconds(80));
        assert_eq!(run.elections_within(seconds(200))?, 1, "{ailment:?}");
        run.calm()?;
        run.run_for(seconds(10))?;
        assert_eq!(run.leader(committee(0))?, preferred, "{ailment:?}");
        run.finish()?;
    }
    Ok(())
}

fn a_priority_does_not_bring_the_lead_straight_back_to_a_member_that_has_lost_links(
    mode: Mode,
) -> Check {
    let (mut run, preferred) = Run::with_preferred(mode, committee(0))?;
    run.world.network.separate(&[preferred], &Committee::Main.members(), Time::MAX);
    run.keep_paying(seconds(10));
    run.run_for(seconds(10))?;
    assert_ne!(run.leader(committee(0))?, preferred);
    assert_eq!(run.elections_within(seconds(45))?, 0);
    run.finish()
}

#[test]
fn a_preferred_leader_that_misses_two_colleagues_makes_way_only_when_it_cannot_commit() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let (mut run, preferred) = Run::with_preferred(Mode::Whole, stricken)?;
        let (_, [_, stalled, unreached @ ..]) = run.leader_and_followers(stricken)?;
        run.world.network.separate(&[preferred], &unreached, Time::MAX);
        assert_eq!(run.elections_within(seconds(30))?, 0, "an idle leader is sound");

        run.world.machine(stalled).log_stalled_until = Time::MAX / 2;
        run.keep_paying(seconds(240));
        assert_eq!(run.elections_within(seconds(10))?, 1);
        assert_eq!(run.elections_within(seconds(230))?, 0, "the lead goes to and fro");
    }
    Ok(())
}

#[test]
fn neither_a_priority_nor_the_operator_gives_the_lead_to_an_unfit_member() -> Check {
    for trouble in ["slow", "full", "drained"] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
        run.restart_with_priority(node, 1)?;
        run.run_for(seconds(2))?;
        match trouble {
            "slow" => run.afflict(node, Ailment::Delay),
            "full" => leave_room(&mut run, &[node], RESERVE_BYTES - 1),
            _ => drop(run.call(node, Request::Drain(true))?),
        }
        assert_eq!(run.elections_within(seconds(20))?, 0, "{trouble}");
        run.call(node, Request::TakeLead)?;
        assert_eq!(run.elections_within(seconds(20))?, 0, "{trouble}");
        run.finish()?;
    }
    Ok(())
}

fn a_member_that_the_operator_names_keeps_the_lead_until_another_is_named(mode: Mode) -> Check {
    let (mut run, _) = Run::with_preferred(mode, committee(0))?;
    let (_, [first, second, ..]) = run.leader_and_followers(committee(0))?;
    run.keep_paying(seconds(30));
    for named in [first, second] {
        run.call(named, Request::TakeLead)?;
        assert_eq!(run.elections_within(millis(300))?, 1);
        assert_eq!(run.elections_within(seconds(15))?, 0);
        assert_eq!(run.leader(committee(0))?, named);
    }
    assert_eq!(run.count(Counter::SubmissionsUnknown), 0);
    run.finish()
}

fn a_drained_member_neither_leads_nor_proves_until_that_is_undone(mode: Mode) -> Check {
    let (mut run, node) = Run::with_preferred(mode, committee(0))?;
    run.keep_paying(seconds(30));
    run.call(node, Request::Drain(true))?;
    assert_eq!(run.elections_within(seconds(1))?, 1);
    let proofs = run.proofs_by(node);
    assert_eq!(run.elections_within(seconds(15))?, 0);
    assert_eq!(run.proofs_by(node), proofs);

    run.call(node, Request::Drain(false))?;
    assert_eq!(run.elections_within(seconds(10))?, 1);
    assert_eq!(run.leader(committee(0))?, node);
    run.finish()
}

#[test]
fn a_committee_whose_members_are_all_drained_carries_on() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers) = run.leader_and_followers(committee(0))?;
    for node in followers {
        run.call(node, Request::Drain(true))?;
    }
    run.run_for(millis(10))?;
    run.call(leader, Request::Drain(true))?;
    run.keep_paying(seconds(10));
    assert_eq!(run.elections_within(seconds(10))?, 0);
    run.finish()
}

in_both_modes!(
    the_lead_goes_back_after_a_restart_only_if_there_are_priorities,
    a_priority_does_not_bring_the_lead_straight_back_to_a_member_that_has_lost_links,
    a_member_that_the_operator_names_keeps_the_lead_until_another_is_named,
    a_drained_member_neither_leads_nor_proves_until_that_is_undone,
);
