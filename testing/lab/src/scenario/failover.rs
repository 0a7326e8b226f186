//! Machines that die or fall silent under `peak`, and how long anybody notices.

use std::ops::Range;

use anyhow::{Result, bail};
use kedge_ledger::{NodeId, ShardId};
use kedge_service::Counter;
use tokio::time::{Duration, sleep};

use super::{Calm, Fault, Flags, Load, Payments, Plot, Report, Run, Size, Stage, Waits};

/// The seconds of calm before the first fault.
const WARM_UP: f64 = 5.0;
/// From one fault to the next. It is no multiple of a block or a heartbeat, so that each falls at
/// another point of both.
const PERIOD: f64 = 6.13;
/// How long a machine is out: beyond every target, so that its return is never what meets one.
const OUTAGE: f64 = 4.0;
/// A pause in acknowledgements that is shorter than a heartbeat has gone unnoticed.
const UNNOTICED_MS: f64 = 100.0;
const CREDIT_P99_MS: f64 = 2000.0;
const CREDIT_MAX_MS: f64 = 3500.0;
/// What counts as the same wait as in the calm run.
pub(super) const SAME: f64 = 1.1;

/// One follower of every committee is killed, and later a second.
pub(super) async fn followers(flags: &Flags) -> Result<Report> {
    let size = flags.size(Size::peak(30.0), Size::small(14.0));
    let (first, second) = (WARM_UP, WARM_UP + size.seconds / 2.0);
    let end = second + size.seconds;
    let load = Load::peak(&size, end)?;
    let calm = Calm::new(flags, &size, &load).await?;
    let run = Run::new("deaths", &size, &load, async |stage| {
        for (nth, at) in [first, second].into_iter().enumerate() {
            stage.at(at).await;
            stage.mark(format!("{} down in each", nth + 1));
            for committee in size.shards().map(Some).chain([None]) {
                stage.ledger.strike(Fault::Killed, stage.follower(committee).await?)?;
            }
        }
        Ok(())
    })
    .await?;

    let mut report = Report::new("follower-death", &size);
    let [one, one_calm] = [run.payments(), calm.payments()].map(|it| it.due(first..second));
    let usual = one_calm.credit().p99();
    report.at_most("elections", run.samples.elections() as f64, 0.0, "");
    let silence = |shard| {
        let own = run.payments().between(|source, _| source == shard);
        own.longest_silence_ms(around(first)).max(own.longest_silence_ms(around(second)))
    };
    let longest = size.shards().map(silence).fold(0.0, f64::max);
    report.at_most("longest pause in acknowledgements", longest, UNNOTICED_MS, "ms");
    report.at_most("one down: credit p99", one.credit().p99(), SAME * usual, "ms");
    let two = run.payments().due(second..end);
    report.at_most("two down: credit p99", two.credit().p99(), CREDIT_P99_MS, "ms");
    // A death delays the blocks that are being proved, whose payments fell due before it.
    let all = run.payments().credit();
    report.at_most("whole run: credit p99", all.p99(), CREDIT_P99_MS, "ms");
    report.at_most("whole run: longest credit", all.max(), CREDIT_MAX_MS, "ms");
    for (name, payments) in [("calm", one_calm), ("one down", one), ("two down", two)] {
        report.note(format!("{name}: {payments}"));
    }
    Ok(report.comparing(run, &calm))
}

/// Shard leaders are struck in turn, and acknowledgements must resume.
pub(super) async fn leaders(flags: &Flags, fault: Fault) -> Result<Report> {
    let size = flags.size(Size::peak(10.0 * PERIOD), Size::small(4.0 * PERIOD));
    let size = Size { relayed: fault == Fault::CutOff, ..size };
    let count = (size.seconds / PERIOD).round() as usize;
    let load = Load::peak(&size, WARM_UP + size.seconds)?;
    let calm = Calm::new(flags, &size, &load).await?;
    let mut strikes = Vec::new();
    let run = Run::new("failovers", &size, &load, async |stage| {
        for (nth, shard) in size.shards().cycle().take(count).enumerate() {
            stage.at(WARM_UP + nth as f64 * PERIOD).await;
            let leader = stage.leader(Some(shard)).await?;
            strikes.push((shard, stage.outage(fault, leader, OUTAGE).await?));
        }
        Ok(())
    })
    .await?;

    let gap = |payments: Payments, (shard, at): &(ShardId, f64)| {
        payments.between(|source, _| source == *shard).longest_silence_ms(around(*at))
    };
    let gaps: Vec<_> = strikes.iter().map(|strike| gap(run.payments(), strike)).collect();
    let resumed = Waits::from_iter(gaps.iter().copied());
    let mut report = match fault {
        Fault::Killed => Report::new("leader-killed", &size),
        Fault::Paused => Report::new("leader-paused", &size),
        Fault::CutOff => Report::new("leader-cut-off", &size),
    };
    if fault == Fault::Killed {
        report.at_most("acknowledgements resume, median", resumed.p50(), 300.0, "ms");
    }
    let bound = if fault == Fault::Killed { 600.0 } else { 1000.0 };
    report.at_most(
        format!("acknowledgements resume, worst of {count}"),
        resumed.max(),
        bound,
        "ms",
    );
    report.at_most("longest credit", run.payments().credit().max(), CREDIT_MAX_MS, "ms");
    let usual = strikes.iter().map(|strike| gap(calm.payments(), strike)).fold(0.0, f64::max);
    report.note(format!("each, in ms: {gaps:.0?}; calm: {usual:.0} at worst"));
    report.note(format!("terms rose by {}", run.samples.elections()));
    Ok(report.comparing(run, &calm))
}

/// Nothing goes wrong for a long time, so nobody should be elected.
pub(super) async fn steady(flags: &Flags) -> Result<Report> {
    let size = flags.size(Size::peak(600.0), Size::small(20.0));
    let run = Run::calm(&size, &Load::peak(&size, size.seconds)?).await?;
    let mut report = Report::new("steady", &size);
    report.at_most("elections", run.samples.elections() as f64, 0.0, "");
    report.at_most("credit p99", run.payments().credit().p99(), CREDIT_P99_MS, "ms");
    report.note(run.payments());
    report.plot = Plot::of(&run, None);
    report.runs.push(run);
    Ok(report)
}

/// The parts that a machine can be playing when it is lost.
#[derive(Clone, Copy, Debug, derive_more::Display)]
#[display(rename_all = "lowercase")]
enum Part {
    Leader,
    Prover,
    Verifier,
    #[display("main leader")]
    MainLeader,
}

/// A machine in each part is killed, and another paused. No credit may wait long.
pub(super) async fn machines(flags: &Flags) -> Result<Report> {
    const PARTS: [Part; 4] = [Part::Leader, Part::Prover, Part::Verifier, Part::MainLeader];
    /// Finding a prover's worst moment takes a turn of the rota.
    const PERIOD: f64 = 9.13;
    let cases = PARTS.into_iter().flat_map(|part| [(part, Fault::Killed), (part, Fault::Paused)]);
    let round = 2.0 * PARTS.len() as f64 * PERIOD;
    let size = flags.size(Size::peak(round), Size::small(round));
    let count = (size.seconds / PERIOD).round() as usize;
    let load = Load::peak(&size, WARM_UP + size.seconds)?;
    let calm = Calm::new(flags, &size, &load).await?;
    let mut strikes = Vec::new();
    let run = Run::new("deaths", &size, &load, async |stage| {
        let turns = cases.cycle().zip(size.shards().cycle()).take(count);
        for (nth, ((part, fault), shard)) in turns.enumerate() {
            stage.at(WARM_UP + nth as f64 * PERIOD).await;
            let node = match part {
                Part::Leader => stage.leader(Some(shard)).await?,
                Part::Prover => prover_about_to_finish(stage, shard, size.proof_ms).await?,
                Part::Verifier => stage.follower(None).await?,
                Part::MainLeader => stage.leader(None).await?,
            };
            strikes.push((part, fault, stage.outage(fault, node, OUTAGE).await?));
        }
        Ok(())
    })
    .await?;

    let mut report = Report::new("machine-death", &size);
    for (part, fault, at) in strikes {
        let longest = run.payments().due(at - 2.5..at + OUTAGE).credit().max();
        report.at_most(format!("{part} {fault}: longest credit"), longest, CREDIT_MAX_MS, "ms");
    }
    report.at_most("whole run: longest credit", run.payments().credit().max(), CREDIT_MAX_MS, "ms");
    report.note(format!("calm: {}", calm.payments()));
    Ok(report.comparing(run, &calm))
}

/// Waits until a follower has burnt nearly all of a proof, which is when most is lost with it.
async fn prover_about_to_finish(stage: &Stage, shard: ShardId, proof_ms: u32) -> Result<NodeId> {
    const NEARLY: f64 = 0.96;
    let node = stage.follower(Some(shard)).await?;
    let (give_up, mut last_us, mut began_us) = (stage.now() + 10.0, 0, None);
    while stage.now() < give_up {
        let counters = stage.ledger.client.node(node).status().await?.counters;
        let (burnt_us, made) =
            (counters.get(Counter::ProofCpuUs), counters.get(Counter::ProofsMade));
        // A proof begins where the last ended, or where the prover is first seen to rest.
        match began_us {
            Some((before, at_us)) if before == made => {
                if (burnt_us - at_us) as f64 >= NEARLY * 1e3 * f64::from(proof_ms) {
                    return Ok(node);
                }
            }
            None if burnt_us != last_us => {}
            _ => began_us = Some((made, burnt_us)),
        }
        last_us = burnt_us;
        sleep(Duration::from_millis(if began_us.is_some() { 5 } else { 100 })).await;
    }
    bail!("{node} was never seen to finish a proof")
}

/// The seconds in which a fault at this time can interrupt acknowledgements.
pub(super) fn around(at: f64) -> Range<f64> {
    at - 0.1..at + OUTAGE
}
