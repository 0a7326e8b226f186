//! What the players measured, beside the targets.

use std::fmt;

use anyhow::{Context, Result, ensure};
use kedge_ledger::NodeId;
use kedge_service::{Counter, Status};
use serde::Serialize;

use super::{layout::Plan, player::Part, stand_in::Passage};
use crate::{
    Findings,
    scenario::{self, Mark, Panel, Plot, Series},
};

/// Every played member dials the verifiers in the first seconds. A running ledger has done that.
pub(super) const WARM_UP_S: u64 = 5;
/// The target for the p99 of a ledger of up to so many shards, and of a larger one.
const TARGETS: (usize, f64, f64) = (64, 100.0, 150.0);
/// The last third's median may be this much above the first's. A queue that grows does far more.
const GROWTH: f64 = 1.25;

/// A crowd's findings.
#[derive(Debug, Serialize)]
pub struct Report {
    plan: Plan,
    /// Blocks whose proofs were finished after the warm-up.
    pub blocks: usize,
    /// Blocks of the whole run that were never anchored. They count as infinitely late.
    pub unanchored: usize,
    proof_kb: f64,
    verifiers_asked_per_proof: f64,
    /// From a finished proof to its checked anchor.
    anchored: Waits,
    /// The part of that until two verifiers had accepted it.
    accepted: Waits,
    thirds: [Waits; 3],
    /// For each second, including the warm-up.
    seconds: Vec<Waits>,
    target_p99_ms: f64,
    main_blocks_per_s: f64,
    elections: u64,
    nodes: Vec<Usage>,
    load_average: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Waits {
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Usage {
    node: NodeId,
    leading: bool,
    cores: f64,
    received_mb_per_s: f64,
    sent_mb_per_s: f64,
    proofs_per_s: f64,
    resident_mb: f64,
}

impl Report {
    pub(super) fn of(plan: &Plan, mut parts: Vec<Part>) -> Result<Self> {
        ensure!(parts.len() == plan.players.len(), "there are {} players", plan.players.len());
        ensure!(plan.seconds > WARM_UP_S, "the run ended with its warm-up");
        let first = parts.iter_mut().find_map(|it| Some((it.statuses.take()?, it.load_average)));
        let ([before, after], load_average) =
            first.context("the first player's file is missing")?;
        let all: Vec<_> = parts.into_iter().flat_map(|part| part.passages).collect();
        let between = |from_s: f64, to_s: f64| {
            let is_within =
                move |it: &&Passage| (from_s..to_s).contains(&(it.finished_us as f64 / 1e6));
            all.iter().filter(is_within)
        };
        let anchored = |from_s, to_s| Waits::of(between(from_s, to_s), |it| it.anchored_us);
        let (start_s, span_s) = (WARM_UP_S as f64, (plan.seconds - WARM_UP_S) as f64);
        let measured = || between(start_s, f64::INFINITY);
        let blocks = measured().count();
        let mean = |of: fn(&Passage) -> f64| measured().map(of).sum::<f64>() / blocks as f64;
        let third =
            |nth: f64| anchored(start_s + nth * span_s / 3.0, start_s + (nth + 1.0) * span_s / 3.0);
        let rise = |of: fn(&Status) -> u64| {
            let highest = |statuses: &[Status]| statuses.iter().map(of).max().unwrap_or(0);
            highest(&after) - highest(&before)
        };
        Ok(Self {
            plan: plan.clone(),
            blocks,
            unanchored: all.iter().filter(|it| it.anchored_us.is_none()).count(),
            proof_kb: mean(|it| it.proof_bytes as f64 / 1e3),
            verifiers_asked_per_proof: mean(|it| it.verifiers_asked.into()),
            anchored: anchored(start_s, f64::INFINITY),
            accepted: Waits::of(measured(), |it| it.accepted_us),
            thirds: [0.0, 1.0, 2.0].map(third),
            seconds: (0..plan.seconds).map(|it| anchored(it as f64, it as f64 + 1.0)).collect(),
            target_p99_ms: if plan.shards <= TARGETS.0 { TARGETS.1 } else { TARGETS.2 },
            main_blocks_per_s: rise(|it| it.main_height.0) as f64 / span_s,
            elections: rise(|it| it.term),
            nodes: before
                .iter()
                .zip(&after)
                .map(|(from, to)| Usage::of(from, to, span_s))
                .collect(),
            load_average,
        })
    }

    /// The waits over the run.
    pub(super) fn to_svg(&self) -> Result<String> {
        let line = |name, of: &dyn Fn(&Waits) -> f64| {
            Series::new(
                name,
                (0..).map(|it| f64::from(it) + 0.5).zip(self.seconds.iter().map(of)).collect(),
            )
        };
        let series = vec![
            line("p99", &|it| it.p99_ms),
            line("target", &|_| self.target_p99_ms),
            line("p50", &|it| it.p50_ms),
        ];
        let plot = Plot {
            panels: vec![Panel { title: "proof finished to anchored, ms", series }],
            marks: vec![Mark { at_s: WARM_UP_S as f64, what: "warm".into() }],
        };
        plot.to_svg(&format!("a crowd of {} shards", self.plan.shards))
    }

    fn is_quick(&self) -> bool {
        self.anchored.p99_ms <= self.target_p99_ms
    }

    fn is_steady(&self) -> bool {
        let [first, _, last] = self.thirds;
        self.unanchored == 0
            && last.p50_ms <= GROWTH * first.p50_ms
            && last.p99_ms <= self.target_p99_ms
    }
}

impl Waits {
    fn of<'a>(blocks: impl Iterator<Item = &'a Passage>, end: fn(&Passage) -> Option<u64>) -> Self {
        let wait =
            |it: &Passage| end(it).map_or(f64::INFINITY, |at| (at - it.finished_us) as f64 / 1e3);
        let waits: scenario::Waits = blocks.map(wait).collect();
        Self { p50_ms: waits.p50(), p99_ms: waits.p99(), max_ms: waits.max() }
    }
}

impl Usage {
    /// A verifier that was never asked is of no kind.
    fn kind(&self) -> Option<&'static str> {
        match self.node {
            NodeId::Main(_) if self.leading => Some("main leader"),
            NodeId::Main(_) => Some("main followers"),
            _ => (self.proofs_per_s > 0.0).then_some("added verifiers"),
        }
    }

    fn of(before: &Status, after: &Status, span_s: f64) -> Self {
        let rate = |name| (after.counters.get(name) - before.counters.get(name)) as f64 / span_s;
        Self {
            node: after.node,
            leading: after.leading,
            cores: rate(Counter::ProcessCpuUs) / 1e6,
            received_mb_per_s: rate(Counter::PeerBytesReceived) / 1e6,
            sent_mb_per_s: rate(Counter::PeerBytesSent) / 1e6,
            proofs_per_s: rate(Counter::ProofsJudged),
            resident_mb: after.counters.get(Counter::ProcessResidentBytes) as f64 / 1e6,
        }
    }
}

impl Findings for Report {
    fn passed(&self) -> bool {
        self.is_quick() && self.is_steady()
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            out,
            "p50 {:.0} ms, p99 {:.0} ms, worst {:.0} ms",
            self.p50_ms, self.p99_ms, self.max_ms
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Plan { shards, transfers, accounts, hosts, .. } = &self.plan;
        let verdict = |is_met| if is_met { "met" } else { "MISSED" };
        writeln!(
            out,
            "{shards} played shards of {accounts} accounts; real nodes on {} machine(s)",
            hosts.len()
        )?;
        writeln!(
            out,
            "{} proofs of {transfers} transfers, {:.0} KB each, {:.2} verifiers asked for each",
            self.blocks, self.proof_kb, self.verifiers_asked_per_proof
        )?;
        writeln!(
            out,
            "{:.0} main blocks a second, {} elections",
            self.main_blocks_per_s, self.elections
        )?;
        if let Some(load) = self.load_average {
            writeln!(out, "load average {load:.1} on the first player's machine")?;
        }

        writeln!(out, "\n{:<22}  cores  MB/s in  MB/s out  proofs/s  MB held", "each of")?;
        for name in ["main leader", "main followers", "added verifiers"] {
            let group: Vec<_> = self.nodes.iter().filter(|it| it.kind() == Some(name)).collect();
            let mean = |of: fn(&Usage) -> f64| {
                group.iter().map(|it| of(it)).sum::<f64>() / group.len() as f64
            };
            if !group.is_empty() {
                writeln!(
                    out,
                    "{:>3} {name:<18}{:>7.2}{:>9.1}{:>10.2}{:>10.1}{:>9.0}",
                    group.len(),
                    mean(|it| it.cores),
                    mean(|it| it.received_mb_per_s),
                    mean(|it| it.sent_mb_per_s),
                    mean(|it| it.proofs_per_s),
                    mean(|it| it.resident_mb),
                )?;
            }
        }

        writeln!(out, "\nproof finished to accepted  {}", self.accepted)?;
        writeln!(out, "proof finished to anchored  {}", self.anchored)?;
        for (name, third) in ["first", "second", "last"].iter().zip(self.thirds) {
            writeln!(out, "{:>26}  {third}", format!("{name} third"))?;
        }
        writeln!(out, "never anchored: {}", self.unanchored)?;
        writeln!(out, "p99 at most {:.0} ms: {}", self.target_p99_ms, verdict(self.is_quick()))?;
        writeln!(out, "not growing over the run: {}", verdict(self.is_steady()))
    }
}
