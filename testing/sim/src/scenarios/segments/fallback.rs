//! Provers that are slow or dishonest, and the leader's way back to whole proofs.

use std::time::Duration;

use kedge_host::Event;
use kedge_ledger::{NodeId, Seat, testing::account};
use kedge_proof::Span;
use kedge_service::{Counter, Request};
use kedge_wire::{ProofTask, Pulse, ToShard};

use super::{Check, Mode, Plan, SEGMENTED_WAIT, Steady, WHOLE_WAIT, committee, millis, seconds};
use crate::{
    liars::{Forgery, Lie},
    world::{Committee, Stop},
};

/// To the leader, a prover whose proofs are dearer than it thinks looks just like a slow one.
#[test]
fn one_slow_prover_gets_less_or_nothing_until_it_has_mended() -> Check {
    for (cpu_ms, most_ms) in [(1500, 450), (3000, 0), (10_000, 0)] {
        let mut steady = Steady::new()?;
        let slow = steady.followers[1];
        steady.set_cost(&[slow], cpu_ms);
        let [onset, later] = [steady.load(seconds(10))?, steady.load(seconds(30))?];
        let cpu = steady.cpu_of(slow, &later);
        println!("{cpu_ms} ms: it burns {cpu:?} a block, {onset:?}, {later:?}");
        assert!(onset.longest < millis(2400), "{onset:?}");
        assert!(later.is_all_cut() && later.longest < millis(1100), "{later:?}");
        assert!(cpu <= millis(most_ms), "{cpu:?}");

        steady.set_cost(&[slow], 1000);
        steady.load(seconds(15))?;
        let mended = steady.load(seconds(5))?;
        assert!(steady.cpu_of(slow, &mended) > millis(330), "{mended:?}");
        steady.recovers_within(Duration::ZERO)?;
    }
    Ok(())
}

#[test]
fn no_wait_is_longer_than_for_whole_proofs_while_every_follower_is_far_short_of_cpu() -> Check {
    for cpu_ms in [1800, 2300, 3000] {
        let mut steady = Steady::new()?;
        let followers = steady.followers;
        steady.set_cost(&followers, cpu_ms);
        steady.load(seconds(10))?;
        let stretch = steady.load(seconds(30))?;
        println!("{cpu_ms} ms: {stretch:?}");
        // Four whole proofs may begin half a second apart, and the fifth block waits for the first.
        let cost = millis(cpu_ms.into());
        let longest = cost + millis(500).max(cost - millis(1500)) + millis(150);
        assert!(stretch.longest < longest, "{stretch:?}");
        steady.set_cost(&followers, 1000);
        steady.recovers_within(seconds(15))?;
    }
    Ok(())
}

/// Whole, a block waits for up to a quarter of a proof to be sealed, and then for that proof.
#[test]
fn dear_proofs_are_no_slower_than_whole_ones() -> Check {
    for cpu_ms in [1600, 2400, 4000] {
        let mut steady = Steady::new()?;
        steady.set_cost(&committee(0).members(), cpu_ms);
        steady.load(seconds(10))?;
        let stretch = steady.load(seconds(20))?;
        let cost = millis(cpu_ms.into());
        assert!(stretch.longest < millis(500).max(cost / 4) + cost + millis(150), "{stretch:?}");
        assert!(stretch.is_all_cut(), "{stretch:?}");
        steady.set_cost(&committee(0).members(), 1000);
        steady.recovers_within(seconds(5))?;
    }
    Ok(())
}

/// A pulse without its tasks makes them seem to have only just begun. One that declines turns, and is
/// followed by one that does not, makes the member seem fit.
#[test]
fn a_prover_that_never_finishes_loses_its_turns_though_it_denies_its_tasks() -> Check {
    for mode in [Mode::Whole, Mode::Segmented] {
        for lies in [&[][..], &[false], &[true, false]] {
            let mut steady = Steady::idle(mode)?;
            steady.load(seconds(4))?;
            let from = steady.followers[0];
            steady.run.world.machine(from).proof_percent = 100_000;
            steady.run.world.liars.lies.insert((from, Lie::NoForecast));
            for tenth in 0..300 {
                for &declines_turns in lies {
                    let pulse = Pulse { declines_turns, ..Pulse::default() };
                    let message = ToShard::Pulse(pulse).into();
                    steady.run.world.tell(steady.leader, Event::Message { from, message });
                }
                let longest = steady.load(millis(100))?.longest;
                assert!(tenth < 120 || longest < WHOLE_WAIT, "{mode:?}, {lies:?}: {longest:?}");
            }
            steady.run.world.machine(from).proof_percent = 100;
            steady.load(seconds(15))?;
            let stretch = steady.load(seconds(5))?;
            assert!(!steady.cpu_of(from, &stretch).is_zero(), "{mode:?}, {lies:?}: it sits out");
            steady.finish()?;
        }
    }
    Ok(())
}

/// Their auditions fall in successive blocks, so the second begins before the first has ended.
#[test]
fn a_prover_that_has_mended_takes_turns_again_though_a_colleague_stays_slow() {
    let cpu_once_mended = |first: usize, nth: usize| {
        let mut steady = Steady::idle(Mode::Whole)?;
        steady.load(seconds(4))?;
        let slow = [steady.followers[first], steady.followers[first + 1]];
        for node in slow {
            steady.run.world.machine(node).proof_percent = 3000;
        }
        steady.load(seconds(15))?;
        let mended = slow[nth];
        steady.run.world.machine(mended).proof_percent = 100;
        steady.load(seconds(40))?;
        let stretch = steady.load(seconds(10))?;
        Check::Ok(steady.cpu_of(mended, &stretch))
    };
    // Whether two auditions overlap depends on the order in which the two were found slow.
    for (first, nth) in (0..3).flat_map(|first| [(first, 0), (first, 1)]) {
        let cpu = cpu_once_mended(first, nth).expect("the ledger goes on");
        assert!(cpu > millis(200), "a prover that has mended still sits out: {cpu:?} a block");
    }
}

/// With a small share it ends last in one block and first in the next, and is late twice running.
#[test]
fn one_slow_prover_is_not_taken_for_a_shortage_of_cpu() -> Check {
    for cpu_ms in (1450..2000).step_by(100) {
        // Any load counts as heavy, so a shortage would make blocks come half as often.
        let heavy = |plan: &mut Plan| plan.settings.limits.starved_orders = 1;
        let mut steady = Steady::idle_with(Mode::Segmented, heavy)?;
        steady.load(seconds(4))?;
        steady.set_cost(&[steady.followers[1]], cpu_ms);
        // Pieces of uneven size keep the shares changing.
        for nth in 0..100 {
            let payment = steady.run.clients.wallets.pay(account(2), account(4), 1);
            steady.run.clients.submit(steady.run.world.now + millis(nth * nth * 2), payment);
        }
        let stretch = steady.load(seconds(20))?;
        assert!(
            stretch.is_all_cut() && stretch.longest < millis(1200),
            "at {cpu_ms} ms, {stretch:?}"
        );
        steady.finish()?;
    }
    Ok(())
}

/// LI24. The bound is that of the test above.
#[test]
fn credits_wait_under_1200_ms_whatever_share_a_prover_has_when_it_turns_slow() {
    let longest = |nth: usize, delay_ms| {
        let mut steady = Steady::new()?;
        steady.load(millis(delay_ms))?;
        steady.set_cost(&[steady.followers[nth]], 1950);
        Check::Ok(steady.load(seconds(5))?.longest)
    };
    for (nth, delay_ms) in (0..4).flat_map(|nth| [(nth, 0), (nth, 500), (nth, 1000)]) {
        let longest = longest(nth, delay_ms).expect("the ledger goes on");
        assert!(longest < millis(1200), "a slow prover held up a credit for {longest:?}");
    }
}

#[test]
fn blocks_keep_their_pace_and_credits_recover_once_a_prover_is_known_to_be_slow() -> Check {
    for cpu_ms in (1450..2000).step_by(100) {
        // Any load counts as heavy, so a shortage would make blocks come half as often.
        let heavy = |plan: &mut Plan| plan.settings.limits.starved_orders = 1;
        let mut steady = Steady::idle_with(Mode::Segmented, heavy)?;
        steady.load(seconds(4))?;
        steady.set_cost(&[steady.followers[1]], cpu_ms);
        // Pieces of uneven size keep the shares changing.
        for nth in 0..100 {
            let payment = steady.run.clients.wallets.pay(account(2), account(4), 1);
            steady.run.clients.submit(steady.run.world.now + millis(nth * nth * 2), payment);
        }
        let known_at = steady.run.world.now + millis(1100);
        let stretch = steady.load(seconds(20))?;
        assert!(stretch.is_all_cut() && stretch.blocks() >= 40, "at {cpu_ms} ms, {stretch:?}");
        // Two blocks are shared out before it has finished a segment, and so shown its speed. Their
        // payments wait for the seal, and then for what is left of two even shares at that speed.
        let unforeseen = millis(500) + millis(cpu_ms.into()) / 2;
        assert!(stretch.longest < unforeseen, "at {cpu_ms} ms, {stretch:?}");
        let later = steady.waits.iter().filter(|(at, _)| *at >= known_at).map(|it| it.1).max();
        assert!(later.is_some_and(|it| it < millis(1100)), "at {cpu_ms} ms, {later:?}");
        steady.finish()?;
    }
    Ok(())
}

/// Two followers and a slow leader have no time to spare, so only a smaller share makes up a lag.
#[test]
fn a_prover_whose_tasks_queue_up_is_given_less_until_it_has_caught_up() -> Check {
    let mut steady = Steady::new()?;
    for node in committee(0).members() {
        steady.run.world.machine(node).proof_percent = 105;
    }
    for &node in &steady.followers[..2] {
        steady.run.world.stop(node, Stop::Crash)?;
    }
    steady.load(seconds(3))?;
    steady.run.world.machine(steady.leader).proof_percent = 150;
    steady.load(seconds(3))?;
    let stretch = steady.load(seconds(5))?;
    println!("{stretch:?}");
    assert!(stretch.is_all_cut() && stretch.longest < millis(1200), "{stretch:?}");
    steady.finish()
}

/// A proof in segments is larger, and takes longer to verify.
#[test]
fn blocks_are_mostly_proved_whole_while_the_verifiers_lag() -> Check {
    let mut steady = Steady::new()?;
    let set_slowness = |steady: &mut Steady, slowness| {
        for node in Committee::Main.members() {
            steady.run.world.machine(node).processor_slowness = slowness;
        }
    };
    set_slowness(&mut steady, 17);
    steady.load(seconds(10))?;
    let stretch = steady.load(seconds(40))?;
    println!("{stretch:?}");
    assert!(stretch.blocks() > 20 && 4 * stretch.cut < stretch.blocks(), "{stretch:?}");
    set_slowness(&mut steady, 1);
    steady.recovers_within(seconds(20))
}

#[test]
fn blocks_are_proved_whole_for_a_few_seconds_after_a_rejection() -> Check {
    let mut steady = Steady::new()?;
    let lie = (steady.followers[0], Lie::Forged(Forgery::Segment));
    steady.run.world.liars.lies.insert(lie);
    while steady.count(steady.leader, Counter::ProofsRejected) == 0 {
        assert!(steady.load(millis(10))?.longest < SEGMENTED_WAIT);
    }
    steady.run.world.liars.lies.clear();
    let [rejected, after] = [steady.load(seconds(2))?, steady.load(seconds(2))?];
    println!("{rejected:?}");
    assert!(rejected.longest < SEGMENTED_WAIT + millis(1400), "{rejected:?}");
    assert!(after.cut == 0 && after.longest < WHOLE_WAIT, "{after:?}");
    steady.recovers_within(seconds(3))
}

/// It is the quickest, as one that skipped the burn would be, so it would get every turn that it can take.
#[test]
fn the_sender_of_a_rejected_proof_is_dealt_nothing_for_a_while() -> Check {
    let mut steady = Steady::idle(Mode::Whole)?;
    steady.load(seconds(2))?;
    let liar = steady.followers[0];
    for node in committee(0).members().into_iter().filter(|&it| it != liar) {
        steady.run.world.machine(node).proof_percent = 110;
    }
    steady.run.world.liars.lies.insert((liar, Lie::Proof));
    let stretch = steady.load(seconds(60))?;
    let is_spoiled = |&height: &u64| steady.burns(height).iter().any(|it| it.prover == liar);
    let spoiled = stretch.heights.clone().filter(is_spoiled).count();
    // The backoff lets it back five times, and it can have two blocks before the first is rejected.
    assert!((1..=10).contains(&spoiled) && stretch.blocks() >= 115, "{spoiled} of {stretch:?}");
    Ok(())
}

/// The backoff doubles from 4 s to 64 s, so five minutes hold eight attempts at segments.
#[test]
fn a_member_that_always_sends_bad_segments_spoils_a_bounded_share_of_blocks() -> Check {
    let mut steady = Steady::new()?;
    steady.run.world.liars.lies.insert((steady.followers[0], Lie::Forged(Forgery::Segment)));
    let stretch = steady.load(seconds(300))?;
    let is_spoiled = |&height: &u64| steady.cpu(height) > millis(1451);
    let spoiled = stretch.heights.clone().filter(is_spoiled).count();
    println!("{spoiled} are proved twice: {stretch:?}");
    assert!((1..=16).contains(&spoiled) && stretch.blocks() >= 590, "{spoiled} of {stretch:?}");
    assert!(stretch.longest < millis(2600), "{stretch:?}");
    steady.run.world.liars.lies.clear();
    steady.recovers_within(seconds(66))
}

impl Steady {
    /// Has `from` give each colleague these spans of each of the next blocks, with any gatherer.
    fn assign_absurdly(&mut self, from: NodeId, spans: &[(u32, u32)]) {
        let heights = (1..40).map(|ahead| self.final_height().plus(ahead));
        let mut tasks = Vec::new();
        for height in heights {
            for (&(start, end), gatherer) in spans.iter().zip(Seat::ALL.into_iter().cycle()) {
                tasks.push(ProofTask { height, span: Span { start, end }, gatherer });
            }
        }
        for to in committee(0).members().into_iter().filter(|&to| to != from) {
            for &task in &tasks {
                let message = ToShard::Prove(task).into();
                self.run.world.tell(to, Event::Message { from, message });
            }
        }
    }
}

/// Spans that fit no block, and more that do fit than a member takes for one block.
fn absurd_spans() -> [Vec<(u32, u32)>; 3] {
    let unfit = vec![(0, 0), (3, 3), (5, 2), (0, u32::MAX), (u32::MAX, 0), (19, 1000)];
    let fitting = |count| Vec::from_iter((1..=count).map(|end| (0, end)));
    [unfit, fitting(9), fitting(15)]
}

#[test]
fn absurd_tasks_from_a_follower_cost_nothing() -> Check {
    for spans in absurd_spans() {
        let mut steady = Steady::new()?;
        steady.assign_absurdly(steady.followers[0], &spans);
        let stretch = steady.load(seconds(10))?;
        assert!(stretch.is_all_cut() && stretch.longest < SEGMENTED_WAIT, "{stretch:?}");
        steady.finish()?;
    }
    Ok(())
}

/// A leader can always hold up its own shard, but must not leave it stuck for the next one.
#[test]
fn absurd_tasks_from_a_leader_stop_nobody_and_do_not_outlast_it() -> Check {
    for spans in absurd_spans() {
        for lead_for in [Duration::ZERO, seconds(2)] {
            let mut steady = Steady::new()?;
            steady.assign_absurdly(steady.leader, &spans);
            steady.load(lead_for)?;
            steady.run.world.ask(steady.leader, Request::HandOver);
            steady.load(seconds(5))?;
            let stretch = steady.load(seconds(5))?;
            assert!(stretch.longest < WHOLE_WAIT, "{spans:?} for {lead_for:?}: {stretch:?}");
            steady.recovers_within(seconds(5))?;
        }
    }
    Ok(())
}
