//! Zones of two, two and one seats, with round trips of 30, 40 and 60 ms between them.

use std::time::Duration;

use kedge_service::Request;

use super::{Check, Mode, Steady, millis, seconds};
use crate::sim::scenarios::traffic::{PROOF_PERCENT, committees};

/// The p99 of half a minute's credits, when these seats lead the source, the destination and the main shard.
/// The source's farthest seat takes `far_percent` of a proof's cost.
fn credit_p99(mode: Mode, leaders: [usize; 3], far_percent: u32) -> Check<Duration> {
    let mut steady = Steady::idle(mode)?;
    for (committee, seat) in committees().into_iter().zip(leaders) {
        steady.run.call(committee.members()[seat], Request::TakeLead)?;
    }
    steady.run.run_for(seconds(3))?;
    let seats = committees().into_iter().flat_map(|it| it.members().into_iter().enumerate());
    for (one, from) in seats.clone() {
        steady.run.world.machine(from).proof_percent = PROOF_PERCENT;
        for (other, to) in seats.clone().filter(|(it, _)| it / 2 != one / 2) {
            let round_trip = millis([30, 40, 60][one / 2 + other / 2 - 1]);
            steady.run.world.network.distances.insert((from, to), round_trip / 2);
        }
    }
    steady.run.world.machine(committees()[0].members()[4]).proof_percent = far_percent;
    steady.load(seconds(10))?;
    let p99 = steady.p99(seconds(30))?;
    for (committee, seat) in committees().into_iter().zip(leaders) {
        assert_eq!(steady.run.leader(committee)?, committee.members()[seat]);
    }
    println!("{mode:?}, {leaders:?}: {p99:?}");
    Ok(p99)
}

/// The target is 1,750 ms, and whole proofs miss it. They take 1,564 ms with no distance, and six round
/// trips follow one another, of 30 ms or more. So these bounds only keep the miss from growing.
#[test]
fn a_credit_between_distant_zones_waits_for_six_round_trips() -> Check {
    // With all leaders in one zone, chance decides whether the farthest seat is late enough to sit out.
    // Its turns add about 16 ms, so the figure without them is taken with that seat a little slow.
    for leaders in [[0; 3], [2; 3]] {
        assert!(credit_p99(Mode::Whole, leaders, PROOF_PERCENT + 10)? <= millis(1780));
    }
    let cases = [([0; 3], 1796), ([2; 3], 1796), ([0, 2, 4], 1860), ([4, 0, 2], 1860)];
    for (leaders, bound_ms) in cases {
        assert!(credit_p99(Mode::Whole, leaders, PROOF_PERCENT)? <= millis(bound_ms));
    }
    assert!(credit_p99(Mode::Segmented, [0, 2, 4], PROOF_PERCENT)? <= millis(1300));
    Ok(())
}
