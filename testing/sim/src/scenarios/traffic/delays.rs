//! Faults that delay credits, or word of them.

use std::time::Duration;

use kedge_ledger::{NodeId, Record};

use super::{Check, PROOF_PERCENT, Plan, Run, Traffic, committee, ticket};
use crate::{
    agenda::{Time, millis},
    plan::Growth,
    scenarios::Stop,
};

/// A leader probes four members ten times a second, and a follower three of them a third as often.
#[test]
fn calm_followers_send_half_as_many_probes_as_their_leader() -> Check {
    let mut traffic = Traffic::new(4, |_| ())?;
    let (leader, followers) = traffic.run.leader_and_followers(committee(0))?;
    traffic.run.world.meddling.probes.clear();
    traffic.go_on(millis(6000))?;
    let probes = &traffic.run.world.meddling.probes;
    assert!(probes[&leader] >= 230, "{probes:?}");
    assert!(followers.iter().all(|it| (110..=130).contains(&probes[it])), "{probes:?}");
    Ok(())
}

/// U46. Three sound members can make all the proofs.
#[test]
fn two_starved_members_keep_credits_within_a_second_and_a_half() {
    let starve = || {
        let mut traffic = Traffic::new(4, |_| ())?;
        let calm = traffic.measure()?;
        let (_, followers) = traffic.run.leader_and_followers(committee(0))?;
        for &node in &followers[..2] {
            let machine = traffic.run.world.machine(node);
            machine.processor_slowness = 6;
            machine.scheduling_delay = millis(80);
        }
        Check::Ok([calm.p99, traffic.measure()?.p99])
    };
    let [calm, starved] = starve().expect("the ledger goes on");
    assert!(calm <= millis(1500), "the calm is too slow: {calm:?}");
    assert!(starved <= millis(1500), "starved members held up credits: {starved:?}");
}

impl Traffic {
    /// Gives `node` a new key, and restarts it with that.
    fn give_key(&mut self, node: NodeId) -> Check {
        let before = self.run.world.oracle.key_edition(node);
        self.run.operator.begin(self.now(), Growth::Key(node));
        self.go_on_until(|it| it.run.world.oracle.key_edition(node) > before)?;
        self.run.world.stop(node, Stop::Crash)?;
        self.run.world.machine(node).key_edition = self.run.world.oracle.key_edition(node);
        self.run.world.start(node)?;
        self.go_on_until(|it| it.run.operator.unfinished().is_none())?;
        self.go_on_until(|it| it.run.world.is_healthy(node)).map(drop)
    }
}

/// Only some of the keys come at a bad moment, so one ledger could keep the promise by chance.
fn assert_new_keys_are_prompt(scheduling_delay: Duration, proof_percent: u32) {
    for seed in 0..6 {
        let p99 = with_new_keys(seed, scheduling_delay, proof_percent).expect("the ledger goes on");
        assert!(p99 <= millis(1500), "new keys held up credits: {p99:?}");
    }
}

/// The p99 of credits while the members of their source get new keys in turn.
fn with_new_keys(seed: u64, scheduling_delay: Duration, proof_percent: u32) -> Check<Duration> {
    let mut traffic = Traffic::new(4, |plan| plan.setup.seed = seed)?;
    for node in traffic.run.world.nodes() {
        let machine = traffic.run.world.machine(node);
        (machine.scheduling_delay, machine.proof_percent) = (scheduling_delay, proof_percent);
    }
    let calm = traffic.measure()?;
    assert!(calm.p99 <= millis(1500), "the calm is too slow: {calm:?}");
    let start = traffic.now();
    for node in committee(0).members() {
        traffic.give_key(node)?;
    }
    Ok(traffic.waits_since(start)?.p99)
}

/// U47.
#[test]
#[should_panic(expected = "new keys held up credits")]
fn new_keys_keep_credits_within_a_second_and_a_half() {
    assert_new_keys_are_prompt(Duration::ZERO, PROOF_PERCENT);
}

/// K59.
#[test]
#[should_panic(expected = "new keys held up credits")]
fn new_keys_keep_credits_within_a_second_and_a_half_on_busy_machines() {
    assert_new_keys_are_prompt(millis(10), 115);
}

/// U49. The payment shares its block, and so its proof, with the flood. Orders are so dear here that
/// a few make one.
#[test]
#[should_panic(expected = "the flood held up another payer")]
fn a_flood_does_not_double_the_wait_for_another_payers_credit() {
    let wait_behind = |orders| {
        let mut plan = Plan::quiet(2);
        (plan.settings.block, plan.settings.proof) = Default::default();
        (plan.settings.proof.cpu_us_per_transfer, plan.settings.proof.segments) = (200_000, 1);
        let mut run = Run::started(plan)?;
        for _ in 0..orders {
            run.pay(2, 4)?;
        }
        let sent = ticket(run.pay(0, 1)?);
        run.await_arrival(sent)
    };
    let [alone, behind] = [0, 25].map(|it| wait_behind(it).expect("the ledger goes on"));
    assert!(behind <= 2 * alone, "the flood held up another payer: {behind:?}, from {alone:?}");
}

/// Nothing is paid the other way, so the source's leader takes seconds to notice the lost link.
#[test]
fn a_channel_whose_leaders_have_just_lost_each_other_is_not_busy_while_it_is_empty() {
    let pay = || {
        let mut plan = Plan::quiet(2);
        plan.settings.limits.channel_receipts = 8;
        let mut run = Run::started(plan)?;
        let (source, destination) = (run.leader(committee(0))?, run.leader(committee(1))?);
        for round in 0..20 {
            let sent = (0..5).map(|_| run.pay(0, 1)).collect::<Check<Vec<_>>>()?;
            let has_room = sent.iter().all(|it| matches!(it.record, Record::Sent(..)));
            assert!(has_room || round > 3, "it is declined while the link is sound");
            assert!(has_room, "an empty channel is busy in round {round}");
            sent.into_iter().try_for_each(|it| run.await_arrival(ticket(it)).map(drop))?;
            run.run_for(millis(200))?;
            if round == 3 {
                run.world.network.separate(&[source], &[destination], Time::MAX);
            }
        }
        Check::Ok(())
    };
    pay().expect("the ledger goes on");
}
