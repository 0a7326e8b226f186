//! What was timed.

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};

use kedge_ledger::ShardId;
use serde::Serialize;

use super::{Options, load::Payment};
use crate::{
    agenda::{Time, seconds},
    hostile::Kind,
};

/// One part of a drill, as it was played.
pub(super) struct Stretch {
    pub(super) name: &'static str,
    pub(super) span: Range<Time>,
    pub(super) most_moves: u64,
    pub(super) copies: u64,
    pub(super) crossed: BTreeMap<Kind, u64>,
}

/// The waits in each part of a drill.
#[derive(Debug, Serialize)]
pub struct Timings {
    #[serde(flatten)]
    options: Options,
    pub(super) phases: Vec<Phase>,
}

/// The payments that fell due in one part.
#[derive(Debug, Serialize)]
pub(super) struct Phase {
    name: &'static str,
    pub(super) acknowledged_p99_ms: u64,
    pub(super) acknowledged_longest_ms: u64,
    credited_p50_ms: u64,
    pub(super) credited_p99_ms: u64,
    pub(super) worst_shard_p99_ms: u64,
    pub(super) credited_longest_ms: u64,
    /// The most times that one committee's lead moved.
    pub(super) most_moves: u64,
    /// The late segments that were dealt to one more prover.
    pub(super) copies: u64,
    /// The bytes of messages between regions, for each payment.
    pub(super) wide_bytes: u64,
    pub(super) wide_bytes_by_kind: BTreeMap<String, u64>,
    longest_by_second_ms: Vec<u64>,
}

impl Timings {
    pub(super) fn new(options: Options, stretches: &[Stretch], payments: &[Payment]) -> Self {
        let phases = stretches.iter().map(|it| Phase::new(options.shards, it, payments)).collect();
        Self { options, phases }
    }
}

impl Phase {
    fn new(shards: usize, stretch: &Stretch, payments: &[Payment]) -> Self {
        let Stretch { name, span, most_moves, copies, crossed } = stretch;
        let payments = Vec::from_iter(payments.iter().filter(|it| span.contains(&it.due)));
        let acknowledged = |rank| percentile_ms(payments.iter().map(|it| it.acknowledged), rank);
        let credited = |rank, is_chosen: &dyn Fn(&Payment) -> bool| {
            percentile_ms(payments.iter().filter(|it| is_chosen(it)).map(|it| it.credited), rank)
        };
        let by_shard = ShardId::first(shards).map(|shard| credited(99, &|it| it.source == shard));
        let by_second = (0..(span.end - span.start).div_duration_f64(seconds(1)) as u64)
            .map(|second| credited(100, &|it| (it.due - span.start).as_secs() == second));
        let each = |bytes: u64| bytes / payments.len().max(1) as u64;
        let by_kind = crossed.iter().map(|(kind, bytes)| (format!("{kind:?}"), each(*bytes)));
        Self {
            name,
            acknowledged_p99_ms: acknowledged(99),
            acknowledged_longest_ms: acknowledged(100),
            credited_p50_ms: credited(50, &|_| true),
            credited_p99_ms: credited(99, &|_| true),
            worst_shard_p99_ms: by_shard.max().unwrap_or_default(),
            credited_longest_ms: credited(100, &|_| true),
            most_moves: *most_moves,
            copies: *copies,
            wide_bytes: each(crossed.values().sum()),
            wide_bytes_by_kind: by_kind.filter(|(_, bytes)| *bytes > 0).collect(),
            longest_by_second_ms: by_second.collect(),
        }
    }
}

fn percentile_ms(waits: impl Iterator<Item = Duration>, rank: usize) -> u64 {
    let mut waits = Vec::from_iter(waits);
    waits.sort();
    waits.get(waits.len() * rank / 100).or(waits.last()).map_or(0, |it| it.as_millis() as u64)
}

impl fmt::Display for Timings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "         acknowledged, ms                      credited, ms    moves     wide"
        )?;
        writeln!(
            f,
            "             p99  longest      p50      p99  (worst)  longest   a lead    bytes"
        )?;
        for it in &self.phases {
            write!(f, "{:7}", it.name)?;
            let figures = [
                it.acknowledged_p99_ms,
                it.acknowledged_longest_ms,
                it.credited_p50_ms,
                it.credited_p99_ms,
                it.worst_shard_p99_ms,
                it.credited_longest_ms,
                it.most_moves,
                it.wide_bytes,
            ];
            figures.iter().try_for_each(|figure| write!(f, "{figure:9}"))?;
            writeln!(f)?;
        }
        Ok(())
    }
}
