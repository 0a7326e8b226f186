//! What some seeds found, and how much of the system they reached.

use std::{collections::BTreeMap, fmt};

use kedge_service::Counters;
use serde::Serialize;

use crate::coverage::{Injected, Path};

/// How many failures are spelt out for people. The JSON has all.
const FAILURES_SHOWN: usize = 40;

/// What came of one seed.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Outcome {
    pub(super) failure: Option<String>,
    /// A hash of every message and answer, and of when each was sent.
    pub(super) digest: u64,
    pub(super) faults: Counters<Injected>,
    pub(super) paths: Counters<Path>,
}

impl Outcome {
    pub(super) fn aborted(failure: String) -> Self {
        Self { failure: Some(failure), ..Self::default() }
    }
}

/// The findings of a range of seeds. They are the same on any number of threads.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// What the command line needs to give the seeds the meaning that they had.
    #[serde(skip)]
    pub flag: String,
    /// How many seeds ran.
    pub seeds: u64,
    /// Those in which a promise was broken, in order.
    pub failed: Vec<u64>,
    /// What went wrong in each.
    pub failures: BTreeMap<u64, String>,
    /// A hash of each seed's messages and their times. A change of structure alone leaves it the same.
    pub digests: BTreeMap<u64, String>,
    /// How often each kind of fault was injected.
    pub faults: BTreeMap<String, u64>,
    /// The nodes' own counters, and what the simulator saw of them.
    pub paths: BTreeMap<String, Reach>,
}

/// How well some path through the system was covered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Reach {
    /// How often it was taken.
    pub count: u64,
    /// In how many seeds.
    pub seeds: u64,
}

impl Report {
    pub(super) fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds += 1;
        self.digests.insert(seed, format!("{:016x}", outcome.digest));
        if let Some(failure) = outcome.failure {
            self.failed.insert(self.failed.partition_point(|&other| other < seed), seed);
            self.failures.insert(seed, failure);
        }
        for (name, count) in outcome.faults.0 {
            *self.faults.entry(name.to_string()).or_default() += count;
        }
        for (name, count) in outcome.paths.0 {
            let reach = self.paths.entry(name.to_string()).or_default();
            reach.count += count;
            reach.seeds += u64::from(count > 0);
        }
    }

    /// Whether every seed kept every promise.
    pub fn passed(&self) -> bool {
        self.failed.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{:<32}{:>12}", "fault", "times")?;
        for (name, count) in &self.faults {
            writeln!(out, "{name:<32}{count:>12}")?;
        }
        writeln!(out, "\n{:<32}{:>12}{:>10}", "path", "times", "seeds")?;
        for (name, Reach { count, seeds }) in &self.paths {
            writeln!(out, "{name:<32}{count:>12}{seeds:>10}")?;
        }
        writeln!(out)?;
        for (seed, failure) in self.failures.iter().take(FAILURES_SHOWN) {
            writeln!(out, "seed {seed}: {failure}")?;
        }
        writeln!(out, "{} of {} seeds failed", self.failed.len(), self.seeds)?;
        if let Some(seed) = self.failed.first() {
            let flag = &self.flag;
            writeln!(out, "to see one again: kedge-lab sim{flag} --seeds {seed} --trace")?;
        }
        Ok(())
    }
}
