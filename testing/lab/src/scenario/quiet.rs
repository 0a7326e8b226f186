//! A quiet ledger: nothing waits for a timer that was meant for a busy one, and nothing spins.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result};
use kedge_ledger::{AccountId, Amount, NodeId};
use kedge_load::{Payment, quiet_cut};

use super::{Flags, Load, Plot, Report, Run, Size, Stage, Usage};

/// What a lone payment may take beyond its proof.
const OVERHEAD_MS: f64 = 150.0;
const IDLE_CPU_PERCENT: f64 = 1.0;

pub(super) async fn play(flags: &Flags) -> Result<Report> {
    let lone = |size| Size { rate: 0.25, verifiers: 1, ..size };
    let size = flags.size(lone(Size::peak(40.0)), lone(Size::small(12.0)));
    let count = (size.seconds * size.rate).ceil() as u64;
    // Neighbouring accounts live on different shards.
    let payment = |number| {
        let due_us = ((1.0 + number as f64 / size.rate) * 1e6) as u64;
        let (payer, payee) = (AccountId::try_from(1 + number)?, AccountId::try_from(2 + number)?);
        Ok(Payment { due_us, payer, payee, amount: Amount(1) })
    };
    let load = (0..count).map(payment).collect::<Result<Load>>()?;

    let mut idle = BTreeMap::new();
    let run = Run::new("quiet", &size, &load, async |stage| {
        stage.at(size.seconds + 2.0).await;
        let rest = quiet_cut(&stage.ledger.client, Duration::from_secs(60)).await?;
        rest.context("the ledger never came to rest")?;
        stage.mark("idle");
        idle = idle_cpu(stage, size.seconds / 2.0).await?;
        Ok(())
    })
    .await?;

    let mut report = Report::new("quiet", &size);
    let (credit, bound) = (run.payments().credit(), f64::from(size.proof_ms) + OVERHEAD_MS);
    report.at_most(format!("slowest of {count} lone credits"), credit.max(), bound, "ms");
    for (kind, percent) in idle {
        report.at_most(format!("busiest idle {kind}"), percent, IDLE_CPU_PERCENT, "% of a core");
    }
    let ack = run.payments().ack().p50();
    report.note(format!("median: credit {:.0} ms, acknowledgement {ack:.1} ms", credit.p50()));
    report.plot = Plot::of(&run, None);
    report.runs.push(run);
    Ok(report)
}

/// The most that any node of each kind uses. That includes answering the run's own samples.
async fn idle_cpu(stage: &Stage, seconds: f64) -> Result<BTreeMap<&'static str, f64>> {
    let mut kinds = Vec::new();
    for node in stage.ledger.nodes() {
        let kind = match node {
            NodeId::Shard(shard, _) if stage.leader(Some(shard)).await? == node => "shard leader",
            NodeId::Shard(..) => "shard follower",
            NodeId::Main(_) if stage.leader(None).await? == node => "main leader",
            NodeId::Main(_) => "main follower",
            NodeId::Verifier(_) => "verifier",
        };
        kinds.push((node, kind));
    }
    let cpu_s = |node| Usage::of(&stage.ledger, node).map_or(f64::INFINITY, |usage| usage.cpu_s);
    let before: Vec<_> = kinds.iter().map(|&(node, _)| cpu_s(node)).collect();
    stage.at(stage.now() + seconds).await;
    let mut most = BTreeMap::new();
    for ((node, kind), before) in kinds.into_iter().zip(before) {
        let percent = 100.0 * (cpu_s(node) - before) / seconds;
        most.entry(kind).and_modify(|it| *it = percent.max(*it)).or_insert(percent);
    }
    Ok(most)
}
