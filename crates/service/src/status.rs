//! A node's account of itself. None of it is linearizable: it is for people and for routing.

use std::collections::BTreeMap;

use derive_more::Display;
use kedge_ledger::{Height, MainHeight, NodeId, Seat};
use serde::{Deserialize, Serialize};

/// How a node is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Who is speaking.
    pub node: NodeId,
    /// How far it has come since it started.
    pub readiness: Readiness,
    /// What stands between it and [`Readiness::Healthy`], in words.
    pub waiting_for: Option<String>,
    /// What an operator should look into, in words.
    pub alarms: Vec<String>,
    /// Who it takes to be its committee's leader.
    pub leader: Option<Seat>,
    /// Whether it leads, and has applied all that earlier leaders committed.
    pub leading: bool,
    /// Its committee's term, as far as it knows.
    pub term: u64,
    /// A shard member's last sealed block.
    pub sealed: Height,
    /// A shard member's last anchored block.
    pub anchored: Height,
    /// The newest certified main block that it knows of.
    pub main_height: MainHeight,
    /// How often things have happened since it started.
    pub counters: Counters,
}

/// The stages of a start.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Readiness {
    /// It has yet to learn from its colleagues what its disk may have forgotten.
    #[display("waiting")]
    Waiting,
    /// It is fetching that, and neither campaigns nor answers.
    #[display("catching up")]
    CatchingUp,
    /// It votes and answers, but refers some questions about the past to its colleagues.
    #[display("filling history")]
    FillingHistory,
    /// Nothing is missing.
    #[display("healthy")]
    Healthy,
}

/// Counts by name, such as `blocks_sealed` and `proofs_made`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters(pub BTreeMap<String, u64>);

impl Counters {
    /// Counts `name` once more.
    pub fn count(&mut self, name: &str) {
        self.add(name, 1);
    }

    /// Counts `name` `times` more.
    pub fn add(&mut self, name: &str, times: u64) {
        match self.0.get_mut(name) {
            Some(count) => *count += times,
            None => drop(self.0.insert(name.to_owned(), times)),
        }
    }

    /// How often `name` was counted.
    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &times)| self.add(name, times));
    }
}
