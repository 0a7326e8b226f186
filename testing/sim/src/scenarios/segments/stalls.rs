//! Several provers that stick at once, while their machines go on answering.
//!
//! A proof keeps the speed with which it began, so a machine that mends is quick only at its next.

use super::{Check, Mode, Steady, millis, seconds};

impl Steady {
    /// Sets how long the `nth` follower takes over a proof, and how long the other three do.
    fn set_speeds(&mut self, nth: usize, its_percent: u32, others_percent: u32) {
        for (index, node) in self.followers.into_iter().enumerate() {
            let percent = if index == nth { its_percent } else { others_percent };
            self.run.world.machine(node).proof_percent = percent;
        }
    }
}

/// Three followers take 20 s over one block each, and then mend. The fourth never finishes.
#[test]
fn a_stuck_prover_is_replaced_soon_after_its_slow_colleagues_have_finished() {
    let longest = |nth| {
        let mut steady = Steady::idle(Mode::Whole)?;
        steady.load(seconds(4))?;
        steady.set_speeds(nth, 100_000, 2000);
        steady.load(seconds(5))?;
        steady.set_speeds(nth, 100_000, 100);
        Check::Ok(steady.load(seconds(30))?.longest)
    };
    for nth in 0..4 {
        let longest = longest(nth).expect("the ledger goes on");
        assert!(longest < seconds(30), "a block stayed with a stuck prover for {longest:?}");
    }
}

/// LI32. Three followers stick on a block each. The oldest passes to the fourth, which sticks too.
#[test]
fn a_block_that_two_provers_have_failed_does_not_wait_for_two_that_are_stuck() {
    let longest = |nth| {
        let mut steady = Steady::idle(Mode::Whole)?;
        steady.load(seconds(4))?;
        steady.set_speeds(nth, 100, 6000);
        steady.load(millis(2500))?;
        // Payments pause, or the fourth would stick on a new block instead.
        steady.next_payment += seconds(7);
        steady.load(seconds(2))?;
        steady.set_speeds(nth, 6000, 100);
        steady.load(seconds(5))?;
        steady.set_speeds(nth, 100, 100);
        Check::Ok(steady.load(seconds(30))?.longest)
    };
    for nth in 0..4 {
        let longest = longest(nth).expect("the ledger goes on");
        assert!(longest < seconds(30), "a block had no prover, and a credit took {longest:?}");
    }
}

/// LI33. The leader could prove each of their blocks in a second.
#[test]
fn the_leader_proves_when_all_four_followers_are_stuck() {
    let longest = || {
        let mut steady = Steady::idle(Mode::Whole)?;
        steady.load(seconds(4))?;
        steady.set_speeds(0, 6000, 6000);
        steady.load(seconds(5))?;
        steady.set_speeds(0, 100, 100);
        Check::Ok(steady.load(seconds(30))?.longest)
    };
    let longest = longest().expect("the ledger goes on");
    assert!(longest < seconds(30), "the leader stood by for {longest:?}");
}

/// Each block is then overdue in turn, and a payment can wait for the one before its own.
#[test]
fn credits_go_on_while_all_four_followers_stay_stuck() -> Check {
    for mode in [Mode::Whole, Mode::Segmented] {
        let mut steady = Steady::idle(mode)?;
        steady.load(seconds(4))?;
        steady.set_speeds(0, 100_000, 100_000);
        let stretch = steady.load(seconds(70))?;
        assert!(stretch.longest < seconds(35), "{mode:?}: {stretch:?}");
    }
    Ok(())
}
