//! Regions on one machine, for trying a ledger with wide links.

use std::time::Duration;

use kedge_ledger::{NodeId, SEATS};

use super::LinkSettings;

/// Which of three pretended regions a node is in. Seats lie two, two and one, and so do further verifiers.
pub fn pretended_region(node: NodeId) -> usize {
    match node {
        NodeId::Main(seat) | NodeId::Shard(_, seat) => seat.index() / 2,
        NodeId::Verifier(id) => id.index() % SEATS / 2,
    }
}

impl LinkSettings {
    /// How long each message between these two is held back.
    pub(super) fn added_delay(&self, from: NodeId, to: NodeId) -> Duration {
        let (from, to) = (pretended_region(from), pretended_region(to));
        if from == to {
            return Duration::ZERO;
        }
        Duration::from_millis(self.added_round_trips_ms[from + to - 1].into()) / 2
    }
}
