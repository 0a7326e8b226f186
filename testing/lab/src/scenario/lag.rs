//! Proving falls behind for a while. Everything must level off, and recover unaided.

use std::ops::Range;

use anyhow::Result;
use kedge_ledger::NodeId;
use kedge_load::Outcome;
use kedge_service::Counter;

use super::{
    Calm, Fault, Flags, Load, Report, Run, Sample, Size, Stage, failover::SAME,
    plot::member_memory, samples::peak,
};

const WARM_UP: f64 = 8.0;
/// Waits must be normal again this long after the trouble, and are then watched for the rest.
const RECOVERY: f64 = 10.0;
const AFTERWARDS: f64 = 16.0;
/// A shard's followers prove, and its leader is spared.
const PROVERS: f64 = 4.0;

/// Why proving lags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    /// Each proof costs four times as much.
    DearProofs,
    /// Each transfer costs so much that the provers can do half of the load.
    DearTransfers,
    /// The main shard, and with it every verifier, is paused.
    MainStopped,
}

pub(super) async fn play(flags: &Flags, cause: Cause) -> Result<Report> {
    let (name, seconds) = match cause {
        Cause::DearProofs => ("dear-proofs", 120.0),
        Cause::DearTransfers => ("dear-transfers", 120.0),
        Cause::MainStopped => ("main-stopped", 60.0),
    };
    let size = flags.size(Size::peak(seconds), Size::small(30.0));
    let trouble = WARM_UP..WARM_UP + size.seconds;
    let load = Load::peak(&size, trouble.end + AFTERWARDS)?.impatient();
    let calm = Calm::new(flags, &size, &load).await?;
    let run = Run::new("lagging", &size, &load, async |stage| {
        stage.at(trouble.start).await;
        stage.mark(name.replace('-', " "));
        cause.begin(stage, &size).await?;
        stage.at(trouble.end).await;
        stage.mark("over");
        cause.end(stage, &size).await
    })
    .await?;

    let mut report = Report::new(name, &size);
    let payments = run.payments();
    let during = payments.due(trouble.clone());
    levels_off(&mut report, cause, &run, &calm, &trouble);
    let dropped = payments.only(|row| row.was_applied() && row.outcome != Outcome::Credited);
    report.at_most("acknowledged and not credited", dropped.count(), 0.0, "");
    if cause != Cause::DearProofs {
        report.at_least("refusals with a time to retry", run.bench.counts.refusals as f64, 1.0, "");
    }
    if cause != Cause::MainStopped {
        let provable = if cause == Cause::DearProofs { size.rate } else { size.rate / 2.0 };
        let percent = |seconds| 100.0 * payments.rate(|row| row.final_us, seconds) / provable;
        // Little can be final until the first dear proofs have ended.
        let left_out = size.seconds / 8.0;
        let what = format!("final after the first {left_out} s, of the {provable}/s that could be");
        report.at_least(what, percent(trouble.start + left_out..trouble.end), 80.0, "%");
        report.note(format!("final over the whole trouble: {:.1}%", percent(trouble.clone())));
    }
    let later = trouble.end + RECOVERY..trouble.end + AFTERWARDS;
    let normal = SAME * calm.payments().due(later.clone()).credit().p99();
    report.at_most("credit p99 from 10 s after", payments.due(later).credit().p99(), normal, "ms");
    let is_normal = |second: &u32| {
        let from = trouble.end + f64::from(*second);
        payments.due(from..from + 1.0).credit().p99() <= normal
    };
    let first_normal = (0..AFTERWARDS as u32).find(is_normal).map_or(f64::INFINITY, f64::from);
    report.note(format!("credit p99 was first normal {first_normal} s after the trouble"));
    report.note(format!(
        "meanwhile {:.1}% were admitted; from acknowledged to credited, p50 {:.0} and p99 {:.0} ms",
        during.admitted_percent(),
        during.ack_to_credit().p50(),
        during.ack_to_credit().p99(),
    ));
    Ok(report.comparing(run, &calm))
}

/// Holds the second half of the trouble against the first.
fn levels_off(report: &mut Report, cause: Cause, run: &Run, calm: &Calm, trouble: &Range<f64>) {
    let middle = trouble.start.midpoint(trouble.end);
    let halves = [trouble.start..middle, middle..trouble.end];
    let peaks = |line: &[(f64, f64)]| halves.clone().map(|half| peak(line, half));
    let mut compare = |what: &str, [first, second]: [f64; 2], unit| {
        report.at_most(
            format!("second half's {what} (first: {first:.1})"),
            second,
            SAME * first,
            unit,
        );
    };
    let megabytes = |it: &Sample| Some(it.gauge("limits.unanchored_bytes")?.used as f64 / 1e6);
    compare("unanchored work", peaks(&run.samples.highest(megabytes)), "MB");
    compare("memory", peaks(&run.samples.highest(member_memory)), "MB");
    if cause == Cause::MainStopped {
        // Nothing can be credited, so the waits level off by there being no more of them.
        let rate = run.payments().rate(|row| row.acked_us, halves[1].clone());
        report.at_most("admitted in the second half", rate, 0.0, "a second");
    } else {
        compare(
            "p99 to credit",
            halves.clone().map(|half| run.payments().due(half).ack_to_credit().p99()),
            "ms",
        );
    }
    let of_budget = |it: &Sample| {
        let budget = it.status.as_ref()?.counters.get(Counter::ProcessBudgetBytes);
        (budget > 0).then(|| 100.0 * it.usage.memory_mb * 1e6 / budget as f64)
    };
    let fullest = run.samples.peak(0.0..f64::INFINITY, of_budget);
    report.at_most("memory of the fullest member", fullest, 100.0, "% of its budget");
    report.note(format!("memory in the calm run's halves: {:.1?} MB", peaks(calm.memory())));
}

impl Cause {
    async fn begin(self, stage: &Stage, size: &Size) -> Result<()> {
        let half_of_a_shard = size.rate / f64::from(size.shards) / 2.0;
        match self {
            Self::DearProofs => set_cost(stage, 4 * size.proof_ms, 0).await,
            Self::DearTransfers => {
                set_cost(stage, size.proof_ms, (PROVERS * 1e6 / half_of_a_shard) as u32).await
            }
            Self::MainStopped => Stage::members(None)
                .into_iter()
                .try_for_each(|node| stage.ledger.strike(Fault::Paused, node)),
        }
    }

    async fn end(self, stage: &Stage, size: &Size) -> Result<()> {
        match self {
            Self::DearProofs | Self::DearTransfers => set_cost(stage, size.proof_ms, 0).await,
            Self::MainStopped => {
                Stage::members(None).into_iter().try_for_each(|node| stage.ledger.revive(node))
            }
        }
    }
}

async fn set_cost(stage: &Stage, cpu_ms: u32, cpu_us_per_transfer: u32) -> Result<()> {
    for node in stage.ledger.nodes().into_iter().filter(|it| matches!(it, NodeId::Shard(..))) {
        stage.ledger.client.node(node).set_proof_cost(cpu_ms, cpu_us_per_transfer).await?;
    }
    Ok(())
}
