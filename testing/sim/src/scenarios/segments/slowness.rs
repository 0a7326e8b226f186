//! What one slow machine costs the credits, once the ledger has had three seconds to notice it.

use std::time::Duration;

use kedge_service::Counter;

use super::{Check, Mode, Steady, committee, in_both_modes, millis, seconds};
use crate::scenarios::{Committee, leaders::AILMENTS, traffic::PROOF_PERCENT};

in_both_modes!(three_seconds_after_a_machine_turns_slow_credits_are_within_a_twentieth_of_calm);

/// The machine is a shard's leader, a prover, the main leader, or another verifier.
fn three_seconds_after_a_machine_turns_slow_credits_are_within_a_twentieth_of_calm(
    mode: Mode,
) -> Check {
    let victims = [committee(0), Committee::Main].map(|it| [it.members()[0], it.members()[2]]);
    for (node, ailment) in victims.concat().into_iter().flat_map(|it| AILMENTS.map(|a| (it, a))) {
        let mut steady = Steady::idle(mode)?;
        for node in steady.run.world.nodes() {
            steady.run.world.machine(node).proof_percent = PROOF_PERCENT;
        }
        steady.load(seconds(3))?;
        let (calm, elections) = (steady.p99(seconds(3))?, steady.run.count(Counter::Elections));
        steady.run.afflict(node, ailment);
        steady.load(seconds(3))?;
        let later = steady.p99(seconds(10))?;
        println!("{mode:?}, {node} with {ailment:?}: {later:?} against {calm:?}");
        assert!(later <= calm * 105 / 100);
        assert!(steady.run.count(Counter::Elections) <= elections + 1);
    }
    Ok(())
}

/// As in the drill `prover-cpu`, a follower runs for only 25 ms in every 100. Gives the longest
/// credit in calm, and that of the payments that are made from 3 to 15 s after.
fn waits_beside_a_throttled_prover(nth: usize) -> Check<(Duration, Duration)> {
    let mut steady = Steady::idle(Mode::Whole)?;
    let calm = steady.load(seconds(5))?.longest;
    let (node, began) = (steady.followers[nth], steady.run.world.now);
    steady.run.world.machine(node).proof_percent *= 4;
    for _ in 0..210 {
        steady.run.world.pause(node, steady.run.world.now + millis(75));
        steady.load(millis(100))?;
    }
    let window = began + seconds(3)..began + seconds(15);
    assert!(steady.uncredited.values().all(|at| *at >= window.end), "some are not credited");
    let chosen = steady.waits.iter().filter(|(at, _)| window.contains(at));
    Ok((calm, chosen.map(|it| it.1).max().expect("payments were made")))
}

/// LI60. Its own probes leave and return while it runs, so only its late timers show it.
#[test]
fn three_seconds_after_a_prover_is_throttled_credits_are_within_a_twentieth_of_calm() {
    for nth in 0..4 {
        let (calm, later) = waits_beside_a_throttled_prover(nth).expect("the ledger goes on");
        assert!(later <= calm * 105 / 100, "a throttled prover held up a credit for {later:?}");
    }
}
