//! All five provers are short of processor time, and are offered far more than they can prove.

use std::time::Duration;

use super::{Check, GAP, Mode, Steady, committee, seconds};

/// For each of three minutes, the longest wait of an acknowledged payment, credited or not. With
/// a `transfer_proof_ms` of 2,000, a full block's proof costs 3 s, as in the check of B22.
fn longest_by_minute(proof_percent: u32, transfer_proof_ms: u32) -> Check<[Duration; 3]> {
    let mut steady = Steady::idle_with(Mode::Segmented, |plan| {
        plan.settings.limits.transfer_proof_ms = transfer_proof_ms;
        plan.settings.proof.cpu_us_per_transfer = 150_000;
    })?;
    for node in committee(0).members() {
        steady.run.world.machine(node).proof_percent = proof_percent;
    }
    let mut minutes = [Duration::ZERO; 3];
    for longest in &mut minutes {
        let end = steady.run.world.now + seconds(60);
        while steady.run.world.now < end {
            if steady.unanswered.is_empty() {
                steady.pay();
            }
            steady.follow(steady.run.world.now + GAP)?;
            let now = steady.run.world.now;
            steady.uncredited.extend(steady.unanswered.keys().map(|&nonce| (nonce, now)));
            *longest = steady.uncredited.values().map(|&at| now - at).fold(*longest, Duration::max);
        }
    }
    Ok(minutes)
}

fn is_level([first, second, last]: [Duration; 3]) -> bool {
    second.max(last) < first * 5 / 4
}

#[test]
fn the_delay_of_credits_levels_off_while_all_provers_are_starved() -> Check {
    for percent in [300, 500] {
        let minutes = longest_by_minute(percent, 2000)?;
        assert!(is_level(minutes), "{percent}%: {minutes:?}");
    }
    let unlimited = longest_by_minute(300, u32::MAX)?;
    assert!(!is_level(unlimited), "the story shows nothing: {unlimited:?}");
    Ok(())
}

/// PR12. The check of B22 allows 25 s. These provers get a tenth of a core, and small blocks would keep to that.
#[test]
#[should_panic(expected = "starved provers got full blocks")]
fn credits_take_under_25_seconds_while_all_provers_are_starved() {
    let [small, full] =
        [150, 2000].map(|it| longest_by_minute(1000, it).expect("the oracle agrees")[2]);
    assert!(small < seconds(25), "no size of block would do: {small:?}");
    assert!(full < seconds(25), "starved provers got full blocks: {full:?}, against {small:?}");
}
