//! What the nodes say of themselves during a run, and what the system says of them.

use std::{convert::Infallible, fs, ops::Range, time::Duration};

use futures_util::future::join_all;
use kedge_ledger::NodeId;
use kedge_service::{Counter, Gauge, Status};
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use super::Ledger;

const INTERVAL: Duration = Duration::from_millis(500);
/// A node that takes longer is left out of the round.
const PATIENCE: Duration = Duration::from_millis(400);

/// One look at one running node.
#[derive(Clone, Debug)]
pub struct Sample {
    /// Which.
    pub node: NodeId,
    /// What it has used.
    pub usage: Usage,
    /// What it said, if it answered.
    pub status: Option<Status>,
}

/// What a process has used of the machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// CPU time since it started.
    pub cpu_s: f64,
    /// Resident memory.
    pub memory_mb: f64,
}

/// Rounds of samples, each with its time in seconds from the start.
#[derive(Debug, Default)]
pub struct Samples(pub Vec<(f64, Vec<Sample>)>);

impl Sample {
    /// The reading of one of its gauges.
    pub fn gauge(&self, name: &str) -> Option<Gauge> {
        self.status.as_ref()?.gauges.get(name)
    }
}

impl Usage {
    /// Of a running node, on a system that has `/proc`.
    pub fn of(ledger: &Ledger, node: NodeId) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", ledger.pid(node)?)).ok()?;
        // The fields are numbered as in proc(5), where the name is the second.
        let after_name: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| after_name.get(number - 3)?.parse::<f64>().ok();
        Some(Self {
            cpu_s: (field(14)? + field(15)?) / rustix::param::clock_ticks_per_second() as f64,
            memory_mb: field(24)? * rustix::param::page_size() as f64 / 1e6,
        })
    }
}

impl Samples {
    /// Adds a round every half second from `start`, until it is dropped.
    pub async fn gather(into: &Mutex<Self>, ledger: &Ledger, start: Instant) -> Infallible {
        let look = async |node| {
            ledger.pid(node)?;
            let usage = Usage::of(ledger, node).unwrap_or_default();
            let status = timeout(PATIENCE, ledger.client.node(node).status()).await;
            Some(Sample { node, usage, status: status.ok().and_then(Result::ok) })
        };
        let mut ticks = interval_at(start, INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let at_s = start.elapsed().as_secs_f64();
            let round = join_all(ledger.nodes().into_iter().map(look)).await;
            into.lock().0.push((at_s, round.into_iter().flatten().collect()));
        }
    }

    /// For each round, the highest that `measure` gives for any node.
    pub fn highest(&self, measure: impl Fn(&Sample) -> Option<f64>) -> Vec<(f64, f64)> {
        let highest = |round: &[Sample]| round.iter().filter_map(&measure).reduce(f64::max);
        self.0.iter().filter_map(|(at_s, round)| Some((*at_s, highest(round)?))).collect()
    }

    /// The highest that `measure` gives for any node within these seconds.
    pub fn peak(&self, seconds: Range<f64>, measure: impl Fn(&Sample) -> Option<f64>) -> f64 {
        peak(&self.highest(measure), seconds)
    }

    /// How long a block spent on average in the stage that this counter times, in milliseconds.
    pub fn stage_ms(&self, counter: Counter) -> f64 {
        let last = self.0.iter().rev().take(1).flat_map(|(_, round)| round);
        let counters = last.filter_map(|sample| Some(&sample.status.as_ref()?.counters));
        let total = |name| counters.clone().map(|it| it.get(name)).sum::<u64>() as f64;
        total(counter) / total(Counter::ProofsMade) / 1e3
    }

    /// By how much the committees' terms rose in all, which is how many elections there were.
    pub fn elections(&self) -> u64 {
        self.elections_since(0.0)
    }

    /// The same, counted from the last round before this time.
    pub fn elections_since(&self, seconds: f64) -> u64 {
        self.elections_by_committee(seconds).sum()
    }

    /// The same, for each committee.
    pub fn elections_by_committee(&self, seconds: f64) -> impl Iterator<Item = u64> {
        let first = self.0.partition_point(|&(at_s, _)| at_s < seconds).saturating_sub(1);
        let mut terms = std::collections::BTreeMap::<_, (u64, u64)>::new();
        let samples = self.0[first..].iter().flat_map(|(_, round)| round);
        for status in samples.filter_map(|sample| sample.status.as_ref()) {
            let shard = if let NodeId::Shard(shard, _) = status.node { Some(shard) } else { None };
            let (_, last) = terms.entry(shard).or_insert((status.term, status.term));
            *last = status.term.max(*last);
        }
        terms.into_values().map(|(first, last)| last - first)
    }

    /// Each node that was seen to lead in a later term than the first round's leaders, and when.
    pub fn new_leaders(&self) -> Vec<(f64, NodeId)> {
        let (mut seen, mut leaders) = (std::collections::BTreeSet::new(), Vec::new());
        for (nth, (at_s, round)) in self.0.iter().enumerate() {
            for status in round.iter().filter_map(|sample| sample.status.as_ref()) {
                if status.leading && seen.insert((status.node, status.term)) && nth > 0 {
                    leaders.push((*at_s, status.node));
                }
            }
        }
        leaders
    }
}

/// The highest point of a line within these seconds.
pub(super) fn peak(line: &[(f64, f64)], seconds: Range<f64>) -> f64 {
    let within = line.iter().filter(|(at_s, _)| seconds.contains(at_s));
    within.map(|&(_, value)| value).fold(f64::NAN, f64::max)
}
