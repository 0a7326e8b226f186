//! What credits suffer when hosts steal their machines' processors.

use std::time::Duration;

use kedge_service::{Counter, Request};
use rayon::prelude::*;

use super::{Check, Mode, Steady, Stop, Time, committee, millis, seconds};
use crate::{dice::Dice, scenarios::traffic::committees, world::Thief};

/// Who loses what part of its time.
#[derive(Clone, Copy, Debug)]
enum Theft {
    None,
    Leader(u64),
    /// So many of the paying shard's followers.
    Followers(usize, u64),
    /// Every node, each for ten seconds at a time. The median loses a tenth, and the worst two thirds.
    Crowd,
    /// The same, while seats 0 and 1 of every committee are down.
    CrowdAndRegion,
}

#[derive(Debug)]
struct Outcome {
    p99: Duration,
    /// What was begun for each block, though some of it may have been cut short.
    cpu: Duration,
    copies: u64,
}

/// Three regions, with every leader in the first, and a spare core in every member.
pub(super) fn in_regions(seed: u64) -> Check<Steady> {
    let mut steady = Steady::idle_with(Mode::Segmented, |plan| {
        (plan.setup.seed, plan.has_spare_cores) = (seed, true);
        plan.priorities = crate::world::PRIORITIES;
    })?;
    for committee in committees() {
        steady.run.call(committee.members()[0], Request::TakeLead)?;
    }
    steady.run.run_for(seconds(3))?;
    (steady.leader, steady.followers) = steady.run.leader_and_followers(committee(0))?;
    steady.spread_over_zones();
    steady.load(seconds(3))?;
    Ok(steady)
}

fn play(theft: Theft, burst: Duration, seed: u64) -> Check<Outcome> {
    let mut steady = in_regions(seed)?;
    let victims = match theft {
        Theft::None => Vec::new(),
        Theft::Leader(percent) => vec![(steady.leader, percent)],
        Theft::Followers(count, percent) => {
            steady.followers.map(|it| (it, percent))[..count].into()
        }
        Theft::Crowd | Theft::CrowdAndRegion => {
            steady.run.world.nodes().into_iter().map(|it| (it, 0)).collect()
        }
    };
    if matches!(theft, Theft::CrowdAndRegion) {
        for node in committees().into_iter().flat_map(|it| it.members().into_iter().take(2)) {
            steady.run.world.stop(node, Stop::PowerLoss)?;
        }
        steady.next_payment += seconds(3);
        steady.run.run_for(seconds(3))?;
        steady.load(seconds(5))?;
    }
    let (mut dice, start) = (Dice::new(seed), steady.run.world.now);
    let mut thieves =
        Vec::from_iter(victims.into_iter().map(|it| Thief::new(start, it, dice.split())));
    let (window, first) = (start..start + seconds(30), steady.final_height().next().0);
    while steady.run.world.now < window.end {
        thieves.iter_mut().for_each(|thief| thief.strike(&mut steady.run.world, burst));
        let next = thieves.iter().map(|it| it.next_at).fold(window.end, Time::min);
        steady.load(next.saturating_sub(steady.run.world.now))?;
    }
    steady.load(seconds(4))?;
    let waits = steady.waits.iter().filter(|(at, _)| window.contains(at)).map(|it| it.1);
    let missing = steady.uncredited.values().filter(|at| window.contains(at));
    let mut waits = Vec::from_iter(waits.chain(missing.map(|_| Duration::MAX)));
    waits.sort();
    let heights = first..steady.final_height().next().0;
    Ok(Outcome {
        p99: waits[waits.len() * 99 / 100],
        cpu: heights.clone().map(|it| steady.cpu(it)).sum::<Duration>() / heights.count() as u32,
        copies: steady.run.count(Counter::ProofsCopied),
    })
}

#[test]
fn stolen_time_adds_little_to_a_credit_between_three_regions() {
    let cases = [
        (Theft::None, 30, 1060),
        (Theft::Leader(50), 30, 1400),
        (Theft::Followers(3, 66), 30, 1400),
        (Theft::Followers(3, 50), 200, 1500),
        (Theft::Crowd, 30, 1400),
        (Theft::CrowdAndRegion, 30, 1700),
    ];
    cases.into_par_iter().for_each(|(theft, burst_ms, limit_ms)| {
        let Outcome { p99, cpu, copies } = play(theft, millis(burst_ms), 1).expect("it goes on");
        println!("{theft:?} in bursts of {burst_ms} ms: {p99:?}, {cpu:?} a block, {copies} copies");
        assert!(p99 <= millis(limit_ms) && (millis(1300)..millis(1900)).contains(&cpu));
    });
}

#[test]
fn a_leader_does_not_take_its_own_pauses_for_its_provers_silence() -> Check {
    let mut steady = Steady::new()?;
    for _ in 0..10 {
        steady.run.world.steal(steady.leader, millis(240));
        steady.load(millis(3130))?;
    }
    assert_eq!(steady.run.leader(committee(0))?, steady.leader);
    let blame = [Counter::ProversSilent, Counter::ProversSlow, Counter::ProversAuditioned];
    assert_eq!(blame.map(|it| steady.count(steady.leader, it)), [0; 3]);
    steady.finish()
}

#[test]
fn a_leader_whose_time_is_stolen_in_long_bursts_hands_over() -> Check {
    let mut steady = in_regions(1)?;
    for rest_ms in [100, 600, 250, 700, 50].repeat(3) {
        steady.run.world.steal(steady.leader, millis(200));
        steady.load(millis(200 + rest_ms))?;
    }
    assert_ne!(steady.run.leader(committee(0))?, steady.leader);
    Ok(())
}

#[test]
fn a_verifier_that_stalls_is_not_waited_for_and_a_prompt_one_gets_no_third_beside_it() -> Check {
    let mut steady = Steady::new()?;
    assert_eq!(steady.run.count(Counter::VerifiersAdded), 0);
    let (_, [verifier, ..]) = steady.run.leader_and_followers(crate::world::Committee::Main)?;
    let mut longest = Duration::ZERO;
    for _ in 0..50 {
        steady.run.world.steal(verifier, millis(180));
        longest = longest.max(steady.load(millis(190))?.longest);
    }
    assert!(steady.run.count(Counter::VerifiersAdded) > 0 && longest < millis(1000), "{longest:?}");
    steady.finish()
}
