//! Machines that are replaced while they are only frozen, and then wake.

use kedge_ledger::{NodeId, testing::account};
use kedge_service::{Counter, Request};

use super::{Check, Committee, Mode, Plan, Run, committee, in_both_modes, ticket};
use crate::{
    agenda::{Time, millis, seconds},
    world::{Cue, Frozen},
};

in_both_modes!(a_prover_that_is_replaced_in_mid_proof_wakes_and_does_no_harm);

impl Run {
    fn swap(&mut self, node: NodeId, other: &mut Frozen) -> Check {
        self.wait_for(|run| run.world.is_asked(node).then(|| format!("{node} owes an answer")))?;
        self.world.swap(other);
        Ok(())
    }

    /// Freezes `node`'s machine, and returns it once a new one is healthy in its place.
    fn replace(&mut self, node: NodeId) -> Check<Frozen> {
        let mut other = self.world.successor(node);
        self.swap(node, &mut other)?;
        self.world.start(node)?;
        self.wait_for(|run| (!run.world.is_healthy(node)).then(|| format!("{node} stays out")))?;
        Ok(other)
    }

    /// For some seconds, `node` must answer no read and acknowledge no payment.
    fn expect_no_answers(&mut self, node: NodeId) -> Check {
        for _ in 0..5 {
            let responses = match node {
                NodeId::Main(_) => vec![self.call(node, Request::Cut(None))?],
                _ => vec![self.call(node, Request::Account(account(0)))?, self.offer(node, 0, 1)?],
            };
            assert!(!responses.iter().any(|it| matches!(it, Some(Ok(_)))), "{responses:?}");
            self.run_for(millis(500))?;
        }
        Ok(())
    }

    fn pay_across(&mut self) -> Check {
        let sent = ticket(self.pay(0, 1)?);
        self.await_arrival(sent).map(drop)
    }
}

/// With a member that has been left behind, they would be three.
#[test]
fn two_replaced_machines_that_wake_make_no_second_majority() -> Check {
    for committee in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(2))?;
        let (a, [b, c, d, e]) = run.leader_and_followers(committee)?;
        run.run_loaded(seconds(1))?;
        let mut old = [(d, run.replace(d)?), (e, run.replace(e)?)];
        run.world.network.separate(&[a], &[b, c, d, e], Time::MAX);
        run.run_for(seconds(3))?;
        run.pay_across()?;
        run.run_for(seconds(1))?;

        old.iter_mut().try_for_each(|(node, other)| run.swap(*node, other))?;
        run.world.network.heal();
        run.world.network.separate(&[a, d, e], &[b, c], Time::MAX);
        [a, d, e].into_iter().try_for_each(|node| run.expect_no_answers(node))?;
        old.iter_mut().try_for_each(|(node, other)| run.swap(*node, other))?;
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_that_is_replaced_wakes_and_answers_nobody() -> Check {
    for committee in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(2))?;
        let node = run.leader(committee)?;
        run.run_loaded(seconds(1))?;
        let mut other = run.replace(node)?;
        run.pay_across()?;
        let leader = run.leader(committee)?;
        let term = |run: &Run| run.world.status(leader).map(|it| (it.term, it.leading, it.alarms));
        let before = term(&run);

        run.swap(node, &mut other)?;
        assert!(run.world.status(node).is_some_and(|it| it.leading), "it knows no better");
        run.expect_no_answers(node)?;
        run.run_loaded(seconds(2))?;
        assert_eq!(term(&run), before);
        run.swap(node, &mut other)?;
        run.finish()?;
    }
    Ok(())
}

/// It has the seat's key, and finishes a proof of a block that is long since final.
fn a_prover_that_is_replaced_in_mid_proof_wakes_and_does_no_harm(mode: Mode) -> Check {
    let mut run = mode.primed(2)?;
    let sent = ticket(run.pay(0, 1)?);
    let prover = run.await_cue(Cue::Burn, &committee(0).members())?;
    let mut other = run.replace(prover)?;
    run.await_arrival(sent)?;

    run.swap(prover, &mut other)?;
    run.run_loaded(seconds(3))?;
    run.pay_across()?;
    run.expect_no_answers(prover)?;
    assert_eq!(run.count(Counter::ProofsRejected), 0);
    run.swap(prover, &mut other)?;
    run.finish()
}
