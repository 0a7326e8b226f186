//! Members that fail, or are cut off from each other, in the middle of a block's segments.

use std::time::Duration;

use kedge_ledger::{Height, NodeId};
use kedge_proof::Span;
use kedge_service::Counter;
use kedge_wire::ToShard;

use super::{Check, Steady, Stop, Time, WHOLE_WAIT, committee, millis, seconds};
use crate::world::{Committee, Cue};

/// A block's segments are proved in about 362 ms, and are anchored some 20 ms later.
const MOMENTS_MS: [u64; 12] = [2, 60, 150, 250, 340, 360, 364, 368, 372, 378, 385, 450];

#[derive(Clone, Copy, Debug)]
pub(super) enum Failure {
    Stop(Stop),
    Pause(Duration),
}

pub(super) const FAILURES: [Failure; 4] = [
    Failure::Stop(Stop::Crash),
    Failure::Stop(Stop::PowerLoss),
    Failure::Pause(millis(320)),
    Failure::Pause(seconds(2)),
];

impl Steady {
    /// Gives the block that was being proved, and the longest credit from then on.
    pub(super) fn fail(
        &mut self,
        node: NodeId,
        how: Failure,
        after: Duration,
    ) -> Check<(u64, Duration)> {
        let height = self.await_burn()?;
        self.load(after)?;
        if node == self.leader {
            self.searches_at = self.run.world.now + 3 * kedge_api::HEARTBEAT;
        }
        match how {
            Failure::Stop(how) => self.run.world.stop(node, how)?,
            Failure::Pause(length) => self.run.world.pause(node, self.run.world.now + length),
        }
        Ok((height, self.load(seconds(5))?.longest))
    }
}

/// Each follower is the victim in turn, so at each moment one of them is the gatherer.
fn fail_each_follower(how: Failure, bound: Duration) -> Check {
    let mut worst = Duration::ZERO;
    for (after_ms, index) in MOMENTS_MS.into_iter().flat_map(|ms| (0..4).map(move |it| (ms, it))) {
        let mut steady = Steady::new()?;
        let victim = steady.followers[index];
        let (height, longest) = steady.fail(victim, how, millis(after_ms))?;
        let case = format!("{how:?} of {victim} after {after_ms} ms");
        assert!(longest <= bound, "{case} costs {longest:?}");
        worst = worst.max(longest);

        for burns in [height, height + 1].map(|it| steady.burns(it)) {
            let lost = burns.iter().find(|burn| burn.prover == victim).map(|burn| burn.segment);
            let others = || burns.iter().filter(|burn| Some(burn.segment) != lost);
            let is_once = |segment| others().filter(|it| it.segment == segment).count() == 1;
            let is_thrifty = others().all(|it| is_once(it.segment) && it.cpu < seconds(1));
            assert!(is_thrifty, "{case} has others' segments proved again: {burns:#?}");
        }
        steady.finish()?;
    }
    println!("{how:?}: the longest credit is {worst:?}");
    Ok(())
}

#[test]
fn a_prover_or_gatherer_that_is_killed_loses_only_its_own_segment() -> Check {
    fail_each_follower(FAILURES[0], millis(2000))
}

#[test]
fn a_prover_or_gatherer_that_loses_power_loses_only_its_own_segment() -> Check {
    fail_each_follower(FAILURES[1], millis(2400))
}

#[test]
fn a_prover_or_gatherer_that_is_paused_briefly_loses_only_its_own_segment() -> Check {
    fail_each_follower(FAILURES[2], millis(2400))
}

#[test]
fn a_prover_or_gatherer_that_is_paused_for_long_loses_only_its_own_segment() -> Check {
    fail_each_follower(FAILURES[3], millis(2400))
}

/// Followers need no leader to finish a block that has been cut.
#[test]
fn segments_outlive_the_leader_that_assigned_them() -> Check {
    for how in FAILURES {
        let mut worst = Duration::ZERO;
        for after_ms in MOMENTS_MS {
            let mut steady = Steady::new()?;
            let (height, longest) = steady.fail(steady.leader, how, millis(after_ms))?;
            assert!(longest <= millis(2400), "{how:?} after {after_ms} ms costs {longest:?}");
            worst = worst.max(longest);
            let burns = steady.burns(height);
            let complete = burns.iter().filter(|burn| burn.is_complete).count();
            assert_eq!(complete, 4, "{how:?} after {after_ms} ms: {burns:#?}");
            steady.run.world.start(steady.leader)?;
            steady.recovers_within(seconds(3))?;
        }
        println!("the leader, {how:?}: the longest credit is {worst:?}");
    }
    Ok(())
}

#[test]
fn a_segment_that_is_lost_with_its_prover_is_proved_again() -> Check {
    for cue in [Cue::Segment, Cue::Gathering] {
        let mut steady = Steady::new()?;
        steady.await_burn()?;
        steady.load(millis(250))?;
        let victim = steady.run.await_cue(cue, &committee(0).members())?;
        steady.run.cut_power(&[victim])?;
        let stretch = steady.load(seconds(5))?;
        assert!(stretch.longest <= millis(2400), "{cue}: {stretch:?}");
        assert_eq!(steady.count(steady.leader, Counter::GatherTimeouts), 0);
        steady.finish()?;
    }
    Ok(())
}

/// The leader hears both, and learns of the trouble only from segments that never arrive.
#[test]
fn a_link_that_is_cut_between_two_followers_delays_few_blocks() -> Check {
    let mut steady = Steady::new()?;
    let [one, other, ..] = steady.followers;
    steady.run.world.network.separate(&[one], &[other], Time::MAX);
    let mut waits = Vec::new();
    for _ in 0..120 {
        waits.push(steady.load(seconds(1))?.longest);
    }
    let late = waits.iter().filter(|&&wait| wait > WHOLE_WAIT).count();
    let worst = waits.iter().max().copied().unwrap_or_default();
    let timeouts = steady.count(steady.leader, Counter::GatherTimeouts);
    println!("{timeouts} timeouts, {late} late seconds of 120, and at worst {worst:?}");
    assert!((1..=4).contains(&timeouts) && late <= 4 && worst < millis(2400));

    steady.run.world.network.heal();
    steady.recovers_within(seconds(66))
}

#[test]
fn a_follower_whose_segments_never_arrive_sits_out_while_the_others_go_on_cutting() -> Check {
    for index in 0..4 {
        let mut steady = Steady::new()?;
        let mut others = steady.followers.to_vec();
        let victim = others.remove(index);
        steady.run.world.network.cut(&[victim], &others, Time::MAX);
        let onset = steady.load(seconds(4))?;
        assert!(onset.longest < millis(2400), "{victim}: {onset:?}");
        let later = steady.load(seconds(5))?;
        assert!(later.longest < millis(1100), "{victim}: {later:?}");
    }
    Ok(())
}

/// That is what comes of segments that are too long for a colleague.
#[test]
fn a_block_none_of_whose_segments_arrive_is_proved_whole() -> Check {
    let mut steady = Steady::new()?;
    let (height, span) = (Height(0), Span { start: 0, end: 1 });
    let segment = ToShard::Segment { height, span, bytes: <_>::default() };
    steady.run.world.meddling.lose_all_like(&segment.into());
    let stretch = steady.load(seconds(120))?;
    assert!(steady.count(steady.leader, Counter::GatherTimeouts) >= 2);
    assert!(stretch.longest < seconds(10), "{stretch:?}");
    steady.finish()
}

/// Five blocks in a row begin with different verifiers, so one of them meets both that are dead.
#[test]
fn a_block_that_lost_a_segment_does_not_wait_for_dead_verifiers_in_turn() -> Check {
    for (nth, blocks) in (0..4).flat_map(|nth| (0..5).map(move |blocks| (nth, blocks))) {
        let mut steady = Steady::new()?;
        let (_, [one, other, ..]) = steady.run.leader_and_followers(Committee::Main)?;
        steady.load(millis(500) * blocks)?;
        steady.await_burn()?;
        steady.load(millis(300))?;
        steady.run.cut_power(&[steady.followers[nth], one, other])?;
        let stretch = steady.load(millis(1500))?;
        println!("{nth}, {blocks}: {stretch:?}");
        assert!(stretch.longest < millis(1500), "{nth}, {blocks}: {stretch:?}");
    }
    Ok(())
}

/// A rolling restart stops the next member as soon as this one is healthy, which would leave three provers.
#[test]
fn a_member_that_is_healthy_again_proves_a_part_of_the_very_next_block() -> Check {
    for nth in 0..4 {
        let mut steady = Steady::new()?;
        let node = steady.followers[nth];
        steady.await_burn()?;
        steady.run.world.stop(node, Stop::Crash)?;
        steady.load(millis(800))?;
        steady.run.world.start(node)?;
        while !steady.run.world.is_healthy(node) {
            steady.load(millis(5))?;
        }
        let next = steady.await_burn()?;
        steady.load(millis(50))?;
        assert!(steady.burns(next).iter().any(|burn| burn.prover == node), "{node}");
        steady.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_that_has_just_replayed_its_log_seals_on_time() {
    let gap = || {
        let mut steady = Steady::new()?;
        let (node, height) = (steady.followers[0], steady.await_burn()?);
        steady.load(millis(200))?;
        steady.run.world.stop(node, Stop::Crash)?;
        steady.run.world.start(node)?;
        while !steady.run.world.is_healthy(node) {
            steady.load(millis(5))?;
        }
        steady.run.world.ask(node, kedge_service::Request::TakeLead);
        steady.load(seconds(2))?;
        Check::Ok(steady.burns(height + 1)[0].began - steady.burns(height)[0].began)
    };
    let gap = gap().expect("the ledger goes on");
    assert!(gap < millis(600), "the seal came late: {gap:?}");
}
