//! Provers that speak to the leader, and yet cannot finish.

use super::{Check, Mode, Steady, Time, seconds};
use crate::sim::liars::Lie;

/// The oldest block fails with the other three, and is kept for one that is stuck with a later block.
#[test]
fn a_block_does_not_wait_for_a_prover_that_never_finishes_a_later_one() -> Check {
    for nth in 0..4 {
        let mut steady = Steady::idle(Mode::Whole)?;
        steady.load(seconds(4))?;
        let mut others = steady.followers.to_vec();
        steady.run.world.machine(others.remove(nth)).proof_percent = 100_000;
        let lies = others.into_iter().map(|it| (it, Lie::Proof));
        steady.run.world.liars.lies.extend(lies);
        steady.load(seconds(6))?;
        steady.run.world.liars.lies.clear();
        steady.load(seconds(15))?;
        let stretch = steady.load(seconds(5))?;
        assert!(stretch.longest < seconds(3), "follower {nth}: {stretch:?}");
    }
    Ok(())
}

/// Each has its own endorsement and the leader's, and needs a third.
#[test]
fn blocks_are_proved_though_no_follower_hears_any_but_the_leader() -> Check {
    for mode in [Mode::Whole, Mode::Segmented] {
        let mut steady = Steady::idle(mode)?;
        steady.load(seconds(4))?;
        let followers = steady.followers;
        for nth in 1..4 {
            steady.run.world.network.separate(&followers[..nth], &followers[nth..], Time::MAX);
        }
        steady.load(seconds(10))?;
        let stretch = steady.load(seconds(20))?;
        println!("{mode:?}: {stretch:?}");
        assert!(stretch.longest < mode.pick(seconds(3), seconds(10)), "{mode:?}: {stretch:?}");
        steady.run.world.network.heal();
        steady.finish()?;
    }
    Ok(())
}
