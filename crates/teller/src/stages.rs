//! Where a task's time goes on its way through the teller.

use std::time::Duration;

use kedge_service::Timing;
use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

/// The longest wait in each bucket. They are finest where ticks and round trips fall.
const BOUNDS_MS: [u16; 28] = [
    1, 2, 3, 4, 6, 8, 11, 15, 20, 25, 30, 35, 40, 50, 60, 80, 100, 130, 160, 200, 300, 500, 750,
    1000, 1250, 1500, 2000, 5000,
];

/// One trip to a shard. A payment makes the first four in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// Until members have said that its key is unused.
    Lookup,
    /// From then until its acknowledgement.
    Batch,
    /// From then until its block is known to be final, if it crosses shards.
    Finality,
    /// From then until its receipt is known to be credited.
    Credit,
    /// A read of an account or of a key.
    Read,
    /// A read of a shard's ranges of credits.
    Ranges,
}

/// A part of a [`Stage`]. The first two are counted for each task, and add up to the stage. The others are
/// counted for each member's reply, and add up to its round trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Part {
    /// Waiting in the teller for a frame.
    Tick,
    /// From then until enough members had answered.
    Answer,
    /// On the way there and back, and in both ends' queues.
    Wire,
    /// See [`Timing::served`].
    Member,
    /// See [`Timing::held`].
    Held,
}

/// All the waits since the teller started.
#[derive(Clone, Debug, Default)]
pub struct Stages([[Spread; Part::COUNT]; Stage::COUNT]);

/// The waits in one part of one stage.
#[derive(Clone, Debug, Default)]
pub struct Spread {
    counts: [u64; BOUNDS_MS.len() + 1],
    sum_us: u64,
}

impl Stages {
    /// Those parts in which anything has waited.
    pub fn iter(&self) -> impl Iterator<Item = (Stage, Part, &Spread)> {
        let stages = Stage::iter().zip(&self.0);
        let all = stages
            .flat_map(|(stage, it)| Part::iter().zip(it).map(move |(part, it)| (stage, part, it)));
        all.filter(|(.., spread)| spread.count() > 0)
    }

    pub(crate) fn record(&mut self, (stage, part): (Stage, Part), wait: Duration, tasks: usize) {
        let Spread { counts, sum_us } = &mut self.0[stage as usize][part as usize];
        let wait_us = wait.as_micros() as u64;
        counts[BOUNDS_MS.partition_point(|&it| u64::from(it) * 1000 < wait_us)] += tasks as u64;
        *sum_us = sum_us.saturating_add(wait_us.saturating_mul(tasks as u64));
    }

    /// A member cannot claim more than the reply `took`.
    pub(crate) fn record_reply(&mut self, stage: Stage, took: Duration, timing: Timing) {
        let held = timing.held.min(took);
        let served = timing.served.min(took - held);
        self.record((stage, Part::Wire), took - held - served, 1);
        self.record((stage, Part::Member), served, 1);
        self.record((stage, Part::Held), held, 1);
    }
}

impl Spread {
    /// How many waits there were.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Their sum.
    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }

    /// Each bucket's longest wait, which the last has not, and its own count.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let bounds = BOUNDS_MS.into_iter().map(|it| Some(Duration::from_millis(it.into())));
        bounds.chain([None]).zip(self.counts)
    }
}
