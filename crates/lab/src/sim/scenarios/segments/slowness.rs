//! What one slow machine costs the credits, once the ledger has had three seconds to notice it.

use kedge_service::Counter;

use super::{Check, Mode, Steady, committee, in_both_modes, seconds};
use crate::sim::scenarios::{Committee, leaders::AILMENTS, traffic::PROOF_PERCENT};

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
