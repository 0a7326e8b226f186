//! The figures of a run. `docs/operating/load-testing.md` defines each.
//!
//! A payment that never reached a stage is infinitely late for it, and a quantile that falls among
//! such payments is `None`. Leaving them out would make a ledger look faster the more it dropped.

mod measurements;
mod waits;

use serde::Serialize;

use crate::Fingerprint;
use crate::Part;
pub(crate) use measurements::ReadWaits;
pub use measurements::{Counts, Measurements, MergeError, Observed, Run};
use measurements::{ShardWaits, TimelineStep};
pub(crate) use waits::Waits;

/// A generator whose own p99 lateness is above this has fallen behind.
const BEHIND_MS: f64 = 10.0;

/// What `kedge bench --json` prints.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// What was run.
    pub run: Run,
    /// How much of it this covers.
    pub part: Part,
    /// How the payments ended.
    #[serde(flatten)]
    pub counts: Counts,
    /// Of those offered, how many had a payee on another shard.
    pub cross_shard_share: f64,
    /// Of those offered, how many were acknowledged, and not as busy.
    pub admitted_share: f64,
    /// What the nodes said.
    #[serde(flatten)]
    pub observed: Observed,
    /// Applied transfers that became final, from the first due to the last final.
    pub final_per_s: f64,
    /// From due to acknowledged, of all payments.
    pub ack_ms: Quantiles,
    /// From due to final, of all payments.
    pub final_ms: Quantiles,
    /// From due to credited, of cross-shard payments that were neither declined nor returned.
    pub credit_ms: Quantiles,
    /// From acknowledged to credited, of those of them that were debited.
    pub ack_to_credit_ms: Quantiles,
    /// From due to answered, of balance reads, if the run had reads.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub balance_ms: Option<Quantiles>,
    /// From due to answered, of status checks, if the run had reads.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status_ms: Option<Quantiles>,
    /// From due to answered, of statement pages, if the run had reads.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statement_ms: Option<Quantiles>,
    /// For each shard, the longest wait for an acknowledgement since the last, or since the start.
    pub longest_ack_gap_ms: Vec<f64>,
    /// How well the generator kept time.
    pub generator: Generator,
    /// Whether every acknowledged effect was anchored by the end.
    pub settled: bool,
    /// What the outcomes add to the ledger's fingerprint.
    pub effect: Fingerprint,
    /// The run, step by step.
    pub timeline: Vec<Point>,
}

/// Waits in milliseconds. `None` is infinitely late, or, if `count` is zero, nothing to measure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Quantiles {
    /// How many payments these are of.
    pub count: u64,
    /// The shortest.
    pub min: Option<f64>,
    /// The median.
    pub p50: Option<f64>,
    /// The 99th percentile.
    pub p99: Option<f64>,
    /// The 99.9th percentile.
    pub p999: Option<f64>,
    /// The longest.
    pub max: Option<f64>,
    /// The highest 99th percentile among the payers' shards.
    pub worst_shard_p99: Option<f64>,
}

/// How late the generator itself was. That lateness is part of every wait that is reported.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Generator {
    /// From due to handed to the client, at the 99th percentile.
    pub lag_p99_ms: Option<f64>,
    /// The same, at worst.
    pub lag_max_ms: Option<f64>,
    /// Whether the waits say more of the generator's machine than they should.
    pub fell_behind: bool,
}

/// One step of the timeline. Rates are of what happened in it, waits of what fell due in it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[expect(missing_docs, reason = "each is a figure of the report, for one step")]
pub struct Point {
    pub from_s: f64,
    pub offered_per_s: f64,
    pub acked_per_s: f64,
    pub final_per_s: f64,
    pub credited_per_s: f64,
    pub ack_p99_ms: Option<f64>,
    pub final_p99_ms: Option<f64>,
    pub credit_p99_ms: Option<f64>,
    pub ack_to_credit_p99_ms: Option<f64>,
}

impl Measurements {
    /// The figures.
    pub fn report(&self) -> Report {
        let share = |count: u64| count as f64 / self.counts.offered.max(1) as f64;
        let span_us = self.last_final_us.zip(self.first_due_us);
        let span_us = span_us.map_or(0, |(last, first)| last.saturating_sub(first)).max(1);
        let gap_ms = |shard: &ShardWaits| shard.longest_ack_gap_us as f64 / 1e3;
        let lag_p99_ms = self.lag.quantile_ms(990);
        let [balance_ms, status_ms, statement_ms] = [0, 1, 2].map(|kind| {
            (!self.reads.is_empty()).then(|| quantiles(self.reads.iter().map(|it| &it[kind])))
        });
        let of_payments = |pick: fn(&ShardWaits) -> &Waits| quantiles(self.shards.iter().map(pick));
        Report {
            run: self.run.clone(),
            part: self.part,
            counts: self.counts,
            cross_shard_share: share(self.counts.cross_shard),
            admitted_share: share(self.counts.admitted),
            observed: self.observed,
            final_per_s: self.counts.applied_and_final as f64 * 1e6 / span_us as f64,
            ack_ms: of_payments(|shard| &shard.ack),
            final_ms: of_payments(|shard| &shard.finality),
            credit_ms: of_payments(|shard| &shard.credit),
            ack_to_credit_ms: of_payments(|shard| &shard.ack_to_credit),
            balance_ms,
            status_ms,
            statement_ms,
            longest_ack_gap_ms: self.shards.iter().map(gap_ms).collect(),
            generator: Generator {
                lag_p99_ms,
                lag_max_ms: self.lag.quantile_ms(1000),
                fell_behind: self.lag.count() > 0 && lag_p99_ms.is_none_or(|lag| lag > BEHIND_MS),
            },
            settled: self.settled,
            effect: self.effect,
            timeline: (0..).zip(&self.timeline).map(|(at, step)| self.point(at, step)).collect(),
        }
    }

    fn point(&self, index: u64, step: &TimelineStep) -> Point {
        let rate = |count: u64| count as f64 * 1e3 / self.run.step_ms as f64;
        Point {
            from_s: (index * self.run.step_ms) as f64 / 1e3,
            offered_per_s: rate(step.ack.count()),
            acked_per_s: rate(step.acked),
            final_per_s: rate(step.finals),
            credited_per_s: rate(step.credited),
            ack_p99_ms: step.ack.quantile_ms(990),
            final_p99_ms: step.finality.quantile_ms(990),
            credit_p99_ms: step.credit.quantile_ms(990),
            ack_to_credit_p99_ms: step.ack_to_credit.quantile_ms(990),
        }
    }
}

fn quantiles<'a>(by_shard: impl Iterator<Item = &'a Waits> + Clone) -> Quantiles {
    let shards = || by_shard.clone().filter(|waits| waits.count() > 0);
    let mut all = Waits::default();
    shards().for_each(|waits| all.merge(waits));
    let by_shard: Option<Vec<_>> = shards().map(|waits| waits.quantile_ms(990)).collect();
    Quantiles {
        count: all.count(),
        min: all.min_ms(),
        p50: all.quantile_ms(500),
        p99: all.quantile_ms(990),
        p999: all.quantile_ms(999),
        max: all.quantile_ms(1000),
        worst_shard_p99: by_shard.and_then(|p99s| p99s.into_iter().reduce(f64::max)),
    }
}

#[cfg(test)]
mod tests;
