//! Machines that keep the links to their colleagues, and lose others.

mod stalls;

use std::time::Duration;

use kedge_ledger::NodeId;
use kedge_service::Counter;

use super::{Check, Committee, Cue, Mode, Plan, Run, committee, in_both_modes, ticket};
use crate::agenda::{Time, millis, seconds};

const PASSED: Counter = Counter::LeadsPassedForLinks;
const TROUBLE: [Counter; 2] = [Counter::BundlesRefused, Counter::PullsUnanswered];

impl Run {
    fn outsiders(&self, committee: Committee) -> Vec<NodeId> {
        self.world.nodes().into_iter().filter(|&it| Committee::of(it) != Some(committee)).collect()
    }

    /// The longest wait of so many payments, each made when the one before has been credited.
    fn longest_credit(&mut self, payments: usize, payer: u64, payee: u64) -> Check<Duration> {
        (0..payments).try_fold(Duration::ZERO, |longest, _| {
            let sent = ticket(self.pay(payer, payee)?);
            Ok(longest.max(self.await_arrival(sent)?))
        })
    }
}

fn a_leader_that_only_its_colleagues_hear_passes_the_lead_on_and_no_other_does(
    mode: Mode,
) -> Check {
    for stricken in [committee(0), committee(1), Committee::Main] {
        let mut run = mode.primed(3)?;
        let (leader, elections) = (run.leader(stricken)?, run.count(Counter::Elections));
        run.world.network.separate(&[leader], &run.outsiders(stricken), Time::MAX);

        assert!(run.longest_credit(1, 0, 1)? < seconds(5));
        run.longest_credit(100, 0, 1)?;
        assert_eq!((run.count(PASSED), run.count(Counter::Elections)), (1, elections + 1));
        run.finish()?;
    }
    Ok(())
}

#[test]
fn the_lead_goes_to_the_best_connected_and_stays_there_though_none_hears_everybody() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, followers) = run.leader_and_followers(committee(1))?;
    let (source, others) = run.leader_and_followers(committee(0))?;
    run.world.network.separate(&[leader], &run.outsiders(committee(1)), Time::MAX);
    run.world.network.separate(&followers, &others[..1], Time::MAX);
    run.world.network.separate(&followers[1..], &[source], Time::MAX);

    run.longest_credit(150, 0, 1)?;
    assert_eq!((run.leader(committee(1))?, run.count(PASSED)), (followers[0], 1));
    run.finish()
}

#[test]
fn credits_get_round_one_lost_link_until_a_leader_has_moved_away_from_it() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (source, destination) = (run.leader(committee(0))?, run.leader(committee(1))?);
    run.world.network.separate(&[source], &[destination], Time::MAX);
    run.longest_credit(2, 0, 1)?;

    assert!(run.longest_credit(20, 0, 1)? < millis(400));
    assert_eq!(run.count(PASSED), 0);
    run.run_for(seconds(20))?;
    assert_ne!((run.leader(committee(0))?, run.leader(committee(1))?), (source, destination));
    run.finish()
}

/// A standing pull is not renewed after each answer, so only the next answer can show the loss. That
/// may be an empty one, or have later receipts.
#[test]
fn a_lost_answer_is_asked_for_again_and_the_source_is_not_blamed() -> Check {
    for (seed, pays_again) in (0..5).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut plan = Plan::quiet(2);
        plan.setup.seed = seed;
        let mut run = Run::started(plan)?;
        let (source, destination) = (run.leader(committee(0))?, run.leader(committee(1))?);
        let trouble = |run: &Run| TROUBLE.map(|counter| run.count(counter));
        // Each round takes about a second, so the losses fall at many points of a pull's life.
        let (mut losses, mut unnoticed, mut has_timed_out) = (0, 0, false);
        while losses < 6 {
            run.longest_credit(1, 0, 1)?;
            let (before, lost) = (trouble(&run), ticket(run.pay(0, 1)?));
            run.await_cue(Cue::Anchor, &Committee::Main.members())?;
            run.world.network.cut(&[source], &[destination], run.world.now + millis(30));
            run.run_for(millis(30))?;
            // After a timeout a follower serves for a moment, and its link is not the one cut.
            if std::mem::take(&mut has_timed_out) && run.has_arrived(lost)? {
                assert_eq!(trouble(&run)[0], before[0]);
                continue;
            }
            assert!(!run.has_arrived(lost)?);
            if pays_again {
                run.pay(0, 1)?;
            }
            assert!(run.await_arrival(lost)? < seconds(1));
            assert_eq!(trouble(&run)[0], before[0]);
            has_timed_out = trouble(&run) != before;
            unnoticed += u32::from(!has_timed_out);
            losses += 1;
        }
        assert!(unnoticed >= 3, "only {unnoticed} losses were mended without a timeout");
        run.finish()?;
    }
    Ok(())
}

#[test]
fn nobody_is_elected_because_another_committee_is_down_for_everybody() -> Check {
    for down in [committee(1), Committee::Main] {
        let mut plan = Plan::quiet(2);
        plan.setup.extra_verifiers = 2;
        let mut run = Run::started(plan)?;
        let leader = run.leader(committee(0))?;
        run.cut_power(&down.members())?;
        run.pay(0, 1)?;
        run.run_for(seconds(60))?;
        assert!(run.count(Counter::Surveys) > 10);
        assert_eq!((run.leader(committee(0))?, run.count(Counter::SurveysOfAll)), (leader, 0));
        down.members().into_iter().try_for_each(|node| run.world.start(node))?;
        run.finish()?;
    }
    Ok(())
}

/// With region c down, every commit needs the follower whose feeder fails.
#[test]
fn a_follower_whose_feeder_fails_soon_gets_its_entries_from_the_leader() -> Check {
    for is_paused in [true, false] {
        let mut run = Run::started(Plan::quiet(1).in_regions())?;
        let [leader, _, feeder, fed, far] = committee(0).members();
        assert_eq!(run.leader(committee(0))?, leader);
        run.cut_power(&[far])?;
        run.run_for(seconds(2))?;
        run.pay(0, 1)?;
        assert_eq!(run.count(Counter::RelayTimeouts), 0);
        if is_paused {
            run.world.pause(feeder, run.world.now + seconds(30));
        } else {
            run.world.network.separate(&[feeder], &[fed], Time::MAX);
        }
        for _ in 0..50 {
            let began = run.world.now;
            run.pay(0, 1)?;
            assert!(run.world.now - began < millis(250), "{:?}", run.world.now - began);
        }
        assert!(run.count(Counter::RelayTimeouts) > 0, "it had no feeder");
        run.run_for(seconds(30))?;
        run.finish()?;
    }
    Ok(())
}

fn a_sound_ledger_sends_no_pings(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(3))?;
    run.run_for(seconds(3))?;
    let surveys = run.count(Counter::Surveys);
    run.run_loaded(seconds(20))?;
    assert_eq!(run.count(Counter::Surveys), surveys);
    run.finish()
}

in_both_modes!(
    a_leader_that_only_its_colleagues_hear_passes_the_lead_on_and_no_other_does,
    a_sound_ledger_sends_no_pings,
);
