//! What the leader concludes about its provers from how long they take, and from what they say.

use std::time::Duration;

use kedge_host::Event;
use kedge_ledger::{Height, NodeId};
use kedge_proof::Span;
use kedge_wire::{ProofTask, Pulse, ToShard};

use super::{Check, Mode, Steady, WHOLE_WAIT, committee, millis, seconds};
use crate::liars::Lie;

impl Steady {
    fn set_speed(&mut self, nodes: &[NodeId], proof_percent: u32) {
        for &node in nodes {
            self.run.world.machine(node).proof_percent = proof_percent;
        }
    }

    /// Keeps up the load while `liar` says that it has finished each whole proof that it has begun,
    /// and gives the longest credit.
    fn load_with_false_claims(&mut self, liar: NodeId, length: Duration) -> Check<Duration> {
        let (end, mut longest) = (self.run.world.now + length, Duration::ZERO);
        let gatherer = liar.seat().expect("it is a member");
        while self.run.world.now < end {
            let is_begun =
                |height: &Height| self.burns(height.0).iter().any(|it| it.prover == liar);
            let heights = (1..=16).map(|ahead| self.final_height().plus(ahead)).filter(is_begun);
            // One of these spans is the whole block.
            let claims = |height| {
                (1..=64).map(move |end| ProofTask {
                    height,
                    span: Span { start: 0, end },
                    gatherer,
                })
            };
            let pulse = Pulse { proved: heights.flat_map(claims).collect(), ..Pulse::default() };
            let message = ToShard::Pulse(pulse).into();
            self.run.world.tell(self.leader, Event::Message { from: liar, message });
            longest = longest.max(self.load(millis(100))?.longest);
        }
        Ok(longest)
    }
}

#[test]
fn a_prover_that_falsely_says_that_it_has_finished_loses_its_turns() -> Check {
    let mut steady = Steady::idle(Mode::Whole)?;
    steady.load(seconds(4))?;
    let liar = steady.followers[0];
    steady.set_speed(&[liar], 100_000);
    steady.run.world.liars.lies.insert((liar, Lie::NoForecast));
    steady.load_with_false_claims(liar, seconds(12))?;
    let longest = steady.load_with_false_claims(liar, seconds(40))?;
    assert!(longest < WHOLE_WAIT, "{longest:?}");
    steady.set_speed(&[liar], 100);
    steady.finish()
}

/// LI30. It claims only its auditions, whose proofs nobody waits for.
#[test]
#[should_panic(expected = "a false audition won a turn")]
fn a_prover_that_falsely_says_that_it_has_finished_an_audition_still_sits_out() {
    let longest = || {
        let mut steady = Steady::idle(Mode::Whole)?;
        steady.load(seconds(4))?;
        let liar = steady.followers[0];
        steady.set_speed(&[liar], 100_000);
        steady.run.world.liars.lies.insert((liar, Lie::NoForecast));
        steady.load(seconds(10))?;
        let auditions =
            |it: &Steady| it.count(it.leader, kedge_service::Counter::ProversAuditioned);
        let before = auditions(&steady);
        while auditions(&steady) == before && steady.run.world.now < seconds(60) {
            steady.load(millis(50))?;
        }
        steady.load(millis(50))?;
        steady.load_with_false_claims(liar, millis(100))?;
        Check::Ok(steady.load(seconds(12))?.longest)
    };
    let longest = longest().expect("the ledger goes on");
    assert!(longest < WHOLE_WAIT, "a false audition won a turn: {longest:?}");
}

/// Each block that is taken from a slow prover keeps the third quick one busy when the next is sealed.
#[test]
fn a_block_waits_for_a_quick_prover_when_only_very_slow_ones_are_free() -> Check {
    for first in 0..3 {
        let mut steady = Steady::idle(Mode::Whole)?;
        steady.load(seconds(4))?;
        let slow = [steady.followers[first], steady.followers[first + 1]];
        steady.set_speed(&slow, 800);
        steady.load(seconds(20))?;
        let stretch = steady.load(seconds(20))?;
        assert!(stretch.longest < WHOLE_WAIT, "{slow:?}: {stretch:?}");
        steady.finish()?;
    }
    Ok(())
}

/// With proofs this cheap, the round trip to a prover is over 40% of what its segment costs.
#[test]
fn blocks_regain_their_pace_after_a_shortage_of_cpu_though_provers_are_distant() -> Check {
    for (proof_percent, most_blocks) in [(200, 40), (400, 25)] {
        let mut steady = Steady::idle_with(Mode::Segmented, |plan| {
            (plan.settings.proof.cpu_ms, plan.settings.block.interval_ms) = (400, 200);
        })?;
        let members = committee(0).members();
        for link in members.into_iter().flat_map(|from| members.map(|to| (from, to))) {
            steady.run.world.network.distances.insert(link, millis(25));
        }
        steady.load(seconds(4))?;
        steady.set_speed(&members, proof_percent);
        let short = steady.load(seconds(10))?.blocks();
        steady.set_speed(&members, 100);
        steady.load(seconds(10))?;
        let later = steady.load(seconds(10))?.blocks();
        println!("at {proof_percent}%: {short} blocks, and then {later}");
        assert!(short <= most_blocks && later >= 35.max(short + 5), "{short}, and then {later}");
        steady.finish()?;
    }
    Ok(())
}
