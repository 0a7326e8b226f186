//! What a transfer of the lead costs the blocks that are on their way.

use std::time::Duration;

use kedge_service::Request;
use rayon::prelude::*;

use super::{Check, committee, millis, seconds, theft::in_regions};

/// What it adds to the longest credit, if the lead goes to `seat` this long after a block is begun.
fn added_wait(seat: usize, phase: Duration) -> Check<Duration> {
    let mut steady = in_regions(1)?;
    let calm = steady.load(seconds(2))?.longest;
    steady.await_burn()?;
    steady.load(phase)?;
    let heir = committee(0).members()[seat];
    steady.run.world.ask(heir, Request::TakeLead);
    let longest = steady.load(seconds(3))?.longest;
    assert_eq!(steady.run.leader(committee(0))?, heir);
    Ok(longest.saturating_sub(calm))
}

/// A lead in the second region adds 50 ms for good.
#[test]
fn a_transfer_adds_little_to_any_credit_whenever_it_comes() {
    for (seat, mean_ms, most_ms) in [(1, 70, 160), (2, 130, 250)] {
        let added = |nth: u64| added_wait(seat, millis(25 * nth)).expect("it goes on").as_millis();
        let added_ms: Vec<_> = (0..20u64).into_par_iter().map(added).collect();
        println!("to seat {seat}: {added_ms:?}");
        assert!(added_ms.iter().sum::<u128>() <= 20 * mean_ms);
        assert!(added_ms.iter().all(|it| *it <= most_ms));
    }
}
