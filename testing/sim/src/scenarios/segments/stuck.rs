//! Provers that speak to the leader, and yet cannot finish.

use super::{Check, Mode, Steady, Time, seconds};
use crate::{liars::Lie, scenarios::Committee};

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

/// Payments go on, or pause once the liar has a task. The leader is stuck too, and so cannot help.
#[test]
fn a_prover_that_says_again_and_again_that_it_has_finished_loses_its_task() -> Check {
    for (mode, pauses) in [(Mode::Whole, true), (Mode::Segmented, false)] {
        let mut steady = Steady::idle(mode)?;
        steady.load(seconds(4))?;
        let liar = steady.followers[0];
        for node in [liar, steady.leader] {
            steady.run.world.machine(node).proof_percent = 100_000;
        }
        steady.run.world.liars.lies.insert((liar, Lie::Pulse));
        if pauses {
            steady.load(seconds(2))?;
            steady.next_payment = Time::MAX;
        }
        let stretch = steady.load(seconds(20))?;
        assert!(stretch.longest < seconds(10), "{mode:?}: {stretch:?}");
    }
    Ok(())
}

#[test]
fn credits_go_on_while_no_follower_reaches_the_verifiers() -> Check {
    for mode in [Mode::Whole, Mode::Segmented] {
        let mut steady = Steady::idle(mode)?;
        steady.load(seconds(4))?;
        let verifiers = Committee::Main.members();
        steady.run.world.network.separate(&steady.followers, &verifiers, Time::MAX);
        let stretch = steady.load(seconds(70))?;
        assert!(stretch.longest < seconds(35), "{mode:?}: {stretch:?}");
    }
    Ok(())
}

/// The leader is stuck too, and so cannot help.
#[test]
fn a_block_does_not_wait_for_two_provers_that_stick_on_its_segments() -> Check {
    for (one, other) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
        let mut steady = Steady::new()?;
        for node in [steady.followers[one], steady.followers[other], steady.leader] {
            steady.run.world.machine(node).proof_percent = 100_000;
        }
        let stretch = steady.load(seconds(15))?;
        assert!(stretch.longest < seconds(10), "followers {one} and {other}: {stretch:?}");
    }
    Ok(())
}
