//! How long orders have waited, in buckets that can be added up over nodes and subtracted over time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The longest wait in each bucket. They are finest where an acknowledgement, and finality, usually fall.
pub const WAIT_BOUNDS_MS: [u32; 28] = [
    1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 100, 200, 350, 500, 750, 1000, 1250, 1500, 1750, 2000, 3000,
    4000, 5000, 7500, 10_000, 15_000, 20_000, 30_000,
];

/// The waits of the orders that a node took while it led, from when each reached it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// Until they were acknowledged.
    pub acknowledged: Histogram,
    /// Until they were final.
    pub finality: Histogram,
    /// The parts of those waits, and of the wait for a credit.
    #[serde(default)]
    pub steps: Steps,
}

/// How long each step from an order to its credit took, on the node where the step ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    /// For each order, from its arrival at the leader to the seal of its block.
    pub sealing: Histogram,
    /// For each block, from its seal until its proof left for the verifiers.
    pub proving: Histogram,
    /// From then to the second verdict.
    pub verifying: Histogram,
    /// From then until the candidate left, which needs endorsements, and a copy outside the shard.
    pub storing: Histogram,
    /// From then until the block's anchor was in the log.
    pub anchoring: Histogram,
    /// For each receipt, from then until it left for its destination.
    pub sending: Histogram,
    /// From its arrival there until it was credited.
    pub crediting: Histogram,
}

impl Steps {
    /// Each step with its name, in the order in which they are taken.
    pub fn by_name(&mut self) -> [(&'static str, &mut Histogram); 7] {
        [
            ("sealing", &mut self.sealing),
            ("proving", &mut self.proving),
            ("verifying", &mut self.verifying),
            ("storing", &mut self.storing),
            ("anchoring", &mut self.anchoring),
            ("sending", &mut self.sending),
            ("crediting", &mut self.crediting),
        ]
    }
}

/// Some waits. The counts may be another node's word, so every sum of them stops at `u64::MAX`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// One for each of [`WAIT_BOUNDS_MS`], and a last for all longer waits.
    pub counts: [u64; WAIT_BOUNDS_MS.len() + 1],
    /// Their sum.
    pub sum_us: u64,
}

impl Histogram {
    /// Counts `wait`, `times` over.
    pub fn record(&mut self, wait: Duration, times: u64) {
        let wait_us = wait.as_micros() as u64;
        let bucket = WAIT_BOUNDS_MS.partition_point(|&it| u64::from(it) < wait_us.div_ceil(1000));
        self.counts[bucket] = self.counts[bucket].saturating_add(times);
        self.sum_us = self.sum_us.saturating_add(wait_us.saturating_mul(times));
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.counts.into_iter().fold(0, u64::saturating_add)
    }

    /// Adds what one node has counted between two readings, unless it has restarted between them.
    pub fn add_between(&mut self, earlier: &Self, later: &Self) {
        let pairs = || earlier.counts.iter().zip(&later.counts);
        if earlier.sum_us <= later.sum_us && pairs().all(|(earlier, later)| earlier <= later) {
            for (count, (earlier, later)) in self.counts.iter_mut().zip(pairs()) {
                *count = count.saturating_add(later.abs_diff(*earlier));
            }
            self.sum_us = self.sum_us.saturating_add(later.sum_us.abs_diff(earlier.sum_us));
        }
    }

    /// The wait that `share` of them did not exceed, if they are spread evenly within each bucket.
    /// Waits beyond the last bound count as that bound.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        let (mut rank, mut lower) = (share * self.count() as f64, 0.0);
        for (upper, count) in WAIT_BOUNDS_MS.into_iter().zip(self.counts) {
            let (upper, count) = (f64::from(upper), count as f64);
            if count > 0.0 && rank <= count {
                return Some(lower + (upper - lower) * rank / count);
            }
            (rank, lower) = (rank - count, upper);
        }
        (self.count() > 0).then_some(lower)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_of_the_waits_between_two_readings_of_one_life() {
        let mut earlier = Histogram::default();
        earlier.record(Duration::from_millis(1), 1000);
        let mut later = earlier;
        later.record(Duration::from_millis(1250), 80);
        later.record(Duration::from_secs(3600), 20);

        let mut between = Histogram::default();
        between.add_between(&later, &earlier);
        assert_eq!(between.quantile_ms(0.5), None);
        between.add_between(&earlier, &later);
        assert_eq!([0.4, 0.99].map(|it| between.quantile_ms(it)), [Some(1125.0), Some(30_000.0)]);
    }

    #[test]
    fn no_count_that_another_node_reports_overflows_a_sum() {
        let huge = Histogram { counts: [u64::MAX; _], sum_us: u64::MAX };
        let mut between = Histogram::default();
        between.add_between(&Histogram::default(), &huge);
        between.add_between(&Histogram::default(), &huge);
        assert_eq!(between.count(), u64::MAX);
    }
}
