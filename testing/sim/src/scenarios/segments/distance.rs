//! Zones of two, two and one seats, with round trips of 30, 40 and 60 ms between them.

use std::time::Duration;

use kedge_service::Request;
use rayon::prelude::*;

use super::{Check, Mode, Steady, millis, seconds};
use crate::scenarios::traffic::{PROOF_PERCENT, committees};

impl Steady {
    pub(super) fn spread_over_zones(&mut self) {
        let seats = committees().into_iter().flat_map(|it| it.members().into_iter().enumerate());
        for (one, from) in seats.clone() {
            self.run.world.machine(from).proof_percent = PROOF_PERCENT;
            for (other, to) in seats.clone().filter(|(it, _)| it / 2 != one / 2) {
                let round_trip = millis([30, 40, 60][one / 2 + other / 2 - 1]);
                self.run.world.network.distances.insert((from, to), round_trip / 2);
            }
        }
    }
}

/// The p99 of half a minute's credits, when these seats lead the source, the destination and the main shard.
/// The source's farthest seat takes `far_percent` of a proof's cost.
fn credit_p99(mode: Mode, leaders: [usize; 3], far_percent: u32) -> Check<Duration> {
    let p99 = p99_of(Steady::idle(mode)?, leaders, far_percent)?;
    println!("{mode:?}, {leaders:?}: {p99:?}");
    Ok(p99)
}

fn p99_of(mut steady: Steady, leaders: [usize; 3], far_percent: u32) -> Check<Duration> {
    for (committee, seat) in committees().into_iter().zip(leaders) {
        steady.run.call(committee.members()[seat], Request::TakeLead)?;
    }
    steady.run.run_for(seconds(3))?;
    steady.spread_over_zones();
    steady.run.world.machine(committees()[0].members()[4]).proof_percent = far_percent;
    steady.load(seconds(10))?;
    let p99 = steady.p99(seconds(30))?;
    for (committee, seat) in committees().into_iter().zip(leaders) {
        assert_eq!(steady.run.leader(committee)?, committee.members()[seat]);
    }
    Ok(p99)
}

/// The target is 1,750 ms, and whole proofs miss it. They take 1,564 ms with no distance, and six round
/// trips follow one another, of 30 ms or more. So these bounds only keep the miss from growing.
#[test]
fn a_credit_between_distant_zones_waits_for_six_round_trips() -> Check {
    let cases = [([0; 3], 1780), ([2; 3], 1780), ([0, 2, 4], 1860), ([4, 0, 2], 1860)];
    for (leaders, bound_ms) in cases {
        assert!(credit_p99(Mode::Whole, leaders, PROOF_PERCENT)? <= millis(bound_ms));
    }
    assert!(credit_p99(Mode::Segmented, [0, 2, 4], PROOF_PERCENT)? <= millis(1300));
    Ok(())
}

#[test]
fn a_distant_prover_that_is_a_little_slow_adds_nothing_to_a_credit() -> Check {
    for leaders in [[0; 3], [2; 3]] {
        assert!(credit_p99(Mode::Whole, leaders, PROOF_PERCENT + 10)? <= millis(1780));
    }
    Ok(())
}

/// The farthest seat is about as late as it takes to sit out, so with some seeds it takes turns.
#[test]
fn credits_between_distant_zones_are_no_slower_when_the_farthest_prover_takes_turns() {
    let cases = (1..=20u64).into_par_iter().flat_map(|seed| [(seed, [0; 3]), (seed, [2; 3])]);
    cases.for_each(|(seed, leaders)| {
        let p99 = Steady::idle_with(Mode::Whole, |plan| plan.setup.seed = seed)
            .and_then(|steady| p99_of(steady, leaders, PROOF_PERCENT))
            .expect("the ledger goes on");
        assert!(p99 <= millis(1780), "the farthest prover held up credits: {p99:?}");
    });
}
