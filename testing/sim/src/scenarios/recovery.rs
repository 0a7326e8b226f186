//! Recovery must not stall payments, with whole proofs or with segments.

use kedge_host::Event;
use kedge_ledger::{NodeId, testing::shard};
use kedge_service::{Counter, Readiness, Refusal};

use super::{
    Check, Committee, Cue, Plan, Run, Stop, committee, refusal,
    traffic::{Traffic, Waits, committees},
};
use crate::{
    agenda::{Time, millis, seconds},
    coverage::Path,
};

/// The settings of `proof.segments` under which each scenario is played.
const SEGMENTS: [u8; 2] = [1, 4];
const HOW: [Stop; 2] = [Stop::Crash, Stop::PowerLoss];

impl Run {
    fn sealed(&self, node: NodeId) -> u64 {
        self.world.status(node).expect("it is running").sealed.0
    }
}

#[test]
fn replay_does_not_grow_however_often_a_member_restarts() -> Check {
    for segments in SEGMENTS {
        // A checkpoint is due about every twelve blocks.
        let mut traffic =
            Traffic::new(segments, |plan| plan.settings.disk.checkpoint_log_bytes = 85_000)?;
        let (leader, followers) = traffic.run.leader_and_followers(committee(0))?;
        let mut replayed = Vec::new();
        for _ in 0..10 {
            traffic.go_on(seconds(4))?;
            let run = &mut traffic.run;
            for node in [followers[0], followers[3]] {
                run.world.stop(node, Stop::Crash)?;
                run.world.start(node)?;
                replayed.push(run.sealed(leader) - run.sealed(node));
            }
        }
        println!("{segments}: blocks replayed {replayed:?}");
        assert!(replayed.iter().all(|&blocks| blocks <= 20), "{replayed:?}");
        let mean_bytes = traffic.run.count(Counter::LogBytesReplayed) / replayed.len() as u64;
        assert!((10_000..85_000).contains(&mean_bytes), "the counter says {mean_bytes}");
        traffic.finish()?;
    }
    Ok(())
}

#[test]
fn a_member_is_not_healthy_until_it_has_replayed_its_log() -> Check {
    let mut traffic = Traffic::new(1, |_| ())?;
    traffic.go_on(seconds(20))?;
    let mut run = traffic.run;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    // With the main shard down, no anchor tells the member that it has far to go.
    run.cut_power(&Committee::Main.members())?;
    let sealed = run.sealed(node);
    run.world.stop(node, Stop::Crash)?;
    run.world.machine(node).processor_slowness = 5;
    run.world.start(node)?;

    run.run_for(seconds(2))?;
    assert!(run.sealed(node) + 10 < sealed);
    assert_eq!(run.world.status(node).map(|it| it.readiness), Some(Readiness::CatchingUp));
    run.wait_for(|run| (!run.world.is_healthy(node)).then(|| "it stays unhealthy".into()))?;
    assert!(run.sealed(node) + 1 >= sealed, "at most one block is still being hashed");

    Committee::Main.members().into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(10))?;
    run.finish()
}

#[test]
fn no_member_is_safe_to_stop_on_the_strength_of_one_that_still_replays() -> Check {
    let mut traffic = Traffic::new(1, |_| ())?;
    traffic.go_on(seconds(20))?;
    let run = &mut traffic.run;
    let (leader, [a, b, replaying, dead]) = run.leader_and_followers(committee(0))?;
    run.cut_power(&[dead])?;
    run.world.stop(replaying, Stop::Crash)?;
    run.world.machine(replaying).processor_slowness = 5;
    run.world.start(replaying)?;
    let safe = |run: &Run| {
        [leader, a, b, replaying]
            .map(|node| run.world.status(node).is_some_and(|it| it.safe_to_stop))
    };

    run.run_for(seconds(2))?;
    assert!(run.sealed(replaying) + 10 < run.sealed(leader));
    assert_eq!(safe(run), [false, false, false, true]);
    run.wait_for(|run| (!run.world.is_healthy(replaying)).then(|| "it stays unhealthy".into()))?;
    run.world.machine(replaying).processor_slowness = 1;
    run.run_for(seconds(1))?;
    assert_eq!(safe(run), [true; 4]);
    traffic.finish()
}

#[test]
fn after_a_power_cut_writes_do_not_wait_for_the_member_that_is_slowest_to_replay() -> Check {
    for (laggard, segments) in committee(0).members().into_iter().zip(SEGMENTS.repeat(3)) {
        let mut traffic = Traffic::new(segments, |_| ())?;
        traffic.go_on(seconds(20))?;
        let run = &mut traffic.run;
        run.cut_power(&run.world.nodes())?;
        run.world.machine(laggard).processor_slowness = 5;
        run.world.nodes().into_iter().try_for_each(|node| run.world.start(node))?;

        let took = traffic.go_on_until(|it| it.run.world.leader(committee(0)).is_some())?;
        println!("{segments}: {laggard} {took:?}");
        assert!(took < seconds(1), "{took:?}");
        assert!(traffic.run.count(Counter::EntriesCheckedBefore) > 4000);
        traffic.run.pay(2, 4)?;
        traffic.run.world.machine(laggard).processor_slowness = 1;
        traffic.finish()?;
    }
    Ok(())
}

#[test]
fn a_member_that_restarts_at_once_is_given_nothing_to_prove_while_it_replays() -> Check {
    for (segments, nth) in SEGMENTS.into_iter().flat_map(|it| [0, 1, 2, 3].map(|nth| (it, nth))) {
        let mut traffic = Traffic::new(segments, |_| ())?;
        let calm = traffic.measure()?;
        let (start, node) = (traffic.now(), traffic.run.leader_and_followers(committee(0))?.1[nth]);
        traffic.run.world.stop(node, HOW[nth % 2])?;
        traffic.run.world.machine(node).processor_slowness = 4;
        traffic.run.world.start(node)?;
        traffic.go_on_until(|it| it.run.world.is_healthy(node))?;
        traffic.run.world.machine(node).processor_slowness = 1;

        // At worst a proof is lost at its very end, and that is noticed by its silence.
        let waits = traffic.waits_since(start)?;
        let lost = if segments == 1 { millis(1050) } else { millis(650) };
        println!("{segments}, {nth}: {waits:?}, calm {calm:?}");
        assert!(waits.longest < calm.longest + lost + millis(300), "{waits:?}");
        traffic.finish()?;
    }
    Ok(())
}

#[test]
fn a_rolling_restart_leaves_credits_within_a_twentieth_of_calm() -> Check {
    for (segments, seed) in
        SEGMENTS.into_iter().flat_map(|it| [0, 1, 2, 3, 4].map(|seed| (it, seed)))
    {
        let mut traffic = Traffic::new(segments, |plan| plan.setup.seed = seed)?;
        // Each seed meets the blocks at another point in their lives.
        traffic.go_on(seconds(10) + millis(100 * seed))?;
        let calm = traffic.measure()?;
        let start = traffic.now();
        for node in traffic.run.world.nodes() {
            let stops = traffic.run.seen(Path::HaltsAsAsked);
            traffic.run.world.tell(node, Event::Stop);
            traffic.go_on_until(|it| it.run.seen(Path::HaltsAsAsked) > stops)?;
            traffic.run.world.start(node)?;
            traffic.go_on_until(|it| it.run.world.is_healthy(node))?;
        }
        let waits = traffic.waits_since(start)?;
        println!("{segments}: {waits:?}, calm {calm:?}");
        assert!(waits.p99 <= calm.p99 * 105 / 100, "{waits:?}, calm {calm:?}");
        traffic.finish()?;
    }
    Ok(())
}

#[test]
fn a_block_that_is_sealed_just_as_its_leader_is_asked_to_stop_is_still_cut() -> Check {
    for delay_ms in (470..505).step_by(3) {
        let mut traffic = Traffic::new(4, |_| ())?;
        let leader = traffic.run.leader(committee(0))?;
        let (start, sealed) = (traffic.now(), traffic.run.sealed(leader));
        traffic.go_on_until(|it| it.run.sealed(leader) > sealed)?;
        traffic.go_on(millis(delay_ms))?;
        traffic.run.world.tell(leader, Event::Stop);
        traffic.go_on(seconds(1))?;
        let waits = traffic.waits_since(start)?;
        assert!(waits.longest < millis(1200), "after {delay_ms} ms: {waits:?}");
    }
    Ok(())
}

#[test]
fn the_backlog_of_a_shard_that_was_cut_off_from_the_main_shard_is_final_within_a_second() -> Check {
    for (segments, extra_ms) in SEGMENTS.into_iter().flat_map(|it| [0, 330, 660].map(|ms| (it, ms)))
    {
        let mut traffic = Traffic::new(segments, |_| ())?;
        let (members, main) = (committee(0).members(), Committee::Main.members());
        let healed = traffic.now() + seconds(8) + millis(extra_ms);
        // Links come back one by one, as each is dialled again.
        for (verifier, later_ms) in main.into_iter().zip([0, 250, 250, 250, 250]) {
            traffic.run.world.network.separate(&members, &[verifier], healed + millis(later_ms));
        }
        // The blocks that are sealed a proof's time before the end have their proofs by then.
        traffic.go_on(healed - traffic.now() - millis(1100))?;
        let leader = traffic.run.leader(committee(0))?;
        let backlog = traffic.run.sealed(leader);
        traffic.go_on_until(|it| it.run.world.oracle.final_height(shard(0)).0 >= backlog)?;
        let took = traffic.now() - healed;
        println!("{segments}: {took:?}");
        assert!(took < seconds(1), "{took:?}");
        traffic.finish()?;
    }
    Ok(())
}

/// Seats `zone` and the next, of every committee. The first leaders are in seat 0.
fn zone_of(zone: usize) -> Vec<NodeId> {
    committees().map(|it| it.members()[zone..zone + 2].to_vec()).concat()
}

/// The calm waits, and those from five seconds after the loss of a zone. The leader's proofs take
/// `leader_percent` of their cost, since they give way to its clients.
fn waits_without_zone(segments: u8, zone: usize, leader_percent: u32) -> Check<[Waits; 2]> {
    let mut traffic = Traffic::new(segments, |_| ())?;
    let calm = traffic.measure()?;
    let settled = traffic.now() + seconds(5);
    traffic.run.cut_power(&zone_of(zone))?;
    traffic.go_on_until(|it| it.run.world.leader(committee(0)).is_some())?;
    let leader = traffic.run.leader(committee(0))?;
    traffic.run.world.machine(leader).proof_percent = leader_percent;
    traffic.go_on_until(|it| it.now() > settled + seconds(15))?;
    let later = traffic.waits_since(settled)?;
    println!("{segments}, {zone}, {leader_percent}: {later:?}, calm {calm:?}");
    zone_of(zone).into_iter().try_for_each(|node| traffic.run.world.start(node))?;
    traffic.finish().map(|()| [calm, later])
}

#[test]
fn with_a_zone_lost_credits_are_soon_within_a_tenth_of_calm() -> Check {
    for (segments, zone) in SEGMENTS.into_iter().flat_map(|it| [0, 1, 3].map(|zone| (it, zone))) {
        let [calm, later] = waits_without_zone(segments, zone, 105)?;
        assert!(later.p99 <= calm.p99 * 110 / 100);
    }
    Ok(())
}

/// Such a leader and two followers need a whole interval for a block's segments, so those cannot be
/// within a tenth of calm. But blocks must go on being cut.
#[test]
fn with_a_zone_lost_credits_do_not_wait_for_a_leader_that_is_slow_to_prove() -> Check {
    for zone in [0, 2] {
        let [calm, whole] = waits_without_zone(1, zone, 150)?;
        let [_, cut] = waits_without_zone(4, zone, 150)?;
        assert!(
            whole.p99 <= calm.p99 * 110 / 100 && cut.p99 <= millis(1350),
            "{:?}",
            [calm.p99, whole.p99, cut.p99]
        );
    }
    Ok(())
}

/// The longest credit if a zone is lost at each of fourteen points in the lives of four blocks.
fn longest_credit_ms(segments: u8, zone: usize, leaders: Option<[usize; 3]>) -> Check<u128> {
    let longest = |phase| {
        let mut traffic = Traffic::new(segments, |_| ())?;
        leaders.map_or(Ok(()), |seats| traffic.place_leaders(seats))?;
        let start = traffic.now();
        traffic.go_on(seconds(2) + millis(143) * phase)?;
        traffic.run.cut_power(&zone_of(zone))?;
        traffic.go_on(seconds(2))?;
        Check::Ok(traffic.waits_since(start)?.longest.as_millis())
    };
    let all = (0..14).map(longest).collect::<Check<Vec<_>>>()?;
    println!("{segments}, {zone}, {leaders:?}: {all:?}");
    Ok(all.into_iter().fold(0, u128::max))
}

/// At worst a payment waits for the seal, a proof that is lost at its end, its prover's silence and a
/// second proof. That leaves no time for an election, or for a dead verifier.
#[test]
fn no_credit_takes_over_three_seconds_when_a_zone_is_lost() -> Check {
    for (segments, zone, bound_ms) in [(1, 0, 3000), (1, 1, 3000), (4, 0, 2400), (4, 1, 2400)] {
        assert!(longest_credit_ms(segments, zone, None)? <= bound_ms);
    }
    Ok(())
}

#[test]
fn no_credit_takes_over_three_seconds_when_a_zone_is_lost_with_only_some_leaders() -> Check {
    for (segments, leaders) in [(1, [0, 2, 4]), (1, [2, 4, 0]), (4, [0, 2, 4]), (4, [2, 0, 4])] {
        let bound_ms = if segments == 1 { 3000 } else { 2400 };
        assert!(longest_credit_ms(segments, 0, Some(leaders))? <= bound_ms);
    }
    Ok(())
}

#[test]
fn both_survivors_of_a_lost_majority_say_so_within_a_second() -> Check {
    for (phase_ms, how) in [0, 30, 60, 90].into_iter().flat_map(|it| HOW.map(|how| (it, how))) {
        let mut run = Run::started(Plan::quiet(1))?;
        run.run_for(millis(phase_ms))?;
        let (leader, [survivor, dead @ ..]) = run.leader_and_followers(committee(0))?;
        dead.iter().try_for_each(|&node| run.world.stop(node, how))?;
        run.run_for(millis(850))?;
        for node in [survivor, leader] {
            assert_eq!(refusal(&run.offer(node, 0, 1)?), Some(Refusal::NoMajority), "{node}");
        }
        dead.iter().try_for_each(|&node| run.world.start(node))?;
        run.finish()?;
    }
    Ok(())
}

#[test]
fn followers_that_die_in_silence_one_after_another_hardly_delay_credits() -> Check {
    for (segments, p99_ms) in [(1, 2000), (4, 1600)] {
        let mut traffic =
            Traffic::new(segments, |it| it.settings.disk.checkpoint_log_bytes = 1 << 17)?;
        let start = traffic.now();
        for round in 0..24 {
            let mut dead = Vec::new();
            for committee in [committee(0), committee(1)] {
                let (_, followers) = traffic.run.leader_and_followers(committee)?;
                dead.push(traffic.run.dice.pick(&followers));
            }
            traffic.run.cut_power(&dead)?;
            traffic.go_on(seconds(3))?;
            dead.into_iter().try_for_each(|node| traffic.run.world.start(node))?;
            // Each death comes at another point in a block's life.
            let next: Time = start + millis(5021) * (round + 1);
            traffic.go_on(next - traffic.now())?;
        }
        let waits = traffic.waits_since(start)?;
        println!("{segments}: {waits:?}");
        assert!(waits.p99 <= millis(p99_ms) && waits.longest <= seconds(3), "{waits:?}");
        traffic.finish()?;
    }
    Ok(())
}

/// LI10. The target of `follower-death` is missed, since a lost proof is begun again from its start.
#[test]
#[should_panic(expected = "a follower's death held up credits")]
fn a_followers_death_leaves_credits_within_a_tenth_of_calm() {
    let waits_without = |nth: usize| {
        let mut traffic = Traffic::new(1, |_| ())?;
        let (calm, start) = (traffic.measure()?, traffic.now());
        traffic.go_on(seconds(2))?;
        let follower = traffic.run.leader_and_followers(committee(0))?.1[nth];
        traffic.run.world.stop(follower, Stop::Crash)?;
        traffic.go_on(seconds(13))?;
        Check::Ok([calm.p99, traffic.waits_since(start)?.p99])
    };
    // Each follower proves half of the time, so one of the four is late in its proof.
    let all = [0, 1, 2, 3].map(|nth| waits_without(nth).expect("the ledger goes on"));
    let is_met = all.iter().all(|&[calm, later]| later <= calm * 110 / 100);
    assert!(is_met, "a follower's death held up credits: {all:?}");
}

#[test]
fn whole_proofs_have_backups_only_for_a_minute_after_a_prover_is_lost() -> Check {
    let mut traffic = Traffic::new(1, |_| ())?;
    let calm = traffic.measure()?;
    assert_eq!(traffic.run.count(Counter::ProofsHedged), 0);
    let prover = traffic.run.await_cue(Cue::Candidate, &committee(0).members())?;
    traffic.run.cut_power(&[prover])?;
    traffic.go_on(seconds(3))?;
    traffic.run.world.start(prover)?;

    let hedged = traffic.measure()?;
    println!("{hedged:?}, calm {calm:?}");
    assert!(hedged.p99 <= calm.p99 * 105 / 100);
    traffic.go_on(seconds(48))?;
    let backups = traffic.run.count(Counter::ProofsHedged);
    traffic.go_on(seconds(5))?;
    assert!(backups > 100 && traffic.run.count(Counter::ProofsHedged) == backups, "{backups}");
    traffic.finish()
}

#[test]
fn heavy_blocks_have_no_backups() -> Check {
    let mut traffic = Traffic::new(1, |plan| plan.settings.limits.starved_orders = 1)?;
    let prover = traffic.run.await_cue(Cue::Candidate, &committee(0).members())?;
    traffic.run.cut_power(&[prover])?;
    traffic.go_on(seconds(3))?;
    traffic.run.world.start(prover)?;
    traffic.go_on(seconds(5))?;
    assert!(traffic.run.count(Counter::ProversSilent) > 0);
    assert_eq!(traffic.run.count(Counter::ProofsHedged), 0);
    traffic.finish()
}
