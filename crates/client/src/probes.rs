//! Telling a node that is silent from one that is slow over a question.
//!
//! A node gives its status without reading its disk, so one that gives none is stopped or cut off. All
//! calls share one probe of each node, so that a batch of reads waits out a silence only once.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use kedge_api::Error;
use kedge_ledger::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{access::Access, homes::SILENCE};

/// The pause before each attempt of a probe, so that many reads still cost a node few statuses.
const PAUSE: Duration = Duration::from_millis(100);
/// A probe ends after this, so that a client does not call a dead node for ever.
const LONGEST_PROBE: Duration = Duration::from_secs(30);

/// When each probe that is still unanswered began.
#[derive(Debug, Default)]
pub(crate) struct Probes(Mutex<BTreeMap<NodeId, Instant>>);

/// Its entry in [`Probes`] lasts as long as it does, even if its runtime stops.
struct Probe {
    access: Access,
    node: NodeId,
}

impl Access {
    /// Whether `node` has left a probe unanswered for a second. This begins one if none is under way.
    pub(crate) fn is_silent(&self, node: NodeId) -> bool {
        match self.network.probes.0.lock().entry(node) {
            Entry::Occupied(began) => return began.get().elapsed() >= SILENCE,
            Entry::Vacant(none) => _ = none.insert(Instant::now()),
        }
        let probe = Probe { access: self.within(LONGEST_PROBE), node };
        tokio::spawn(timeout(LONGEST_PROBE, probe.run()));
        false
    }
}

impl Probe {
    async fn run(self) {
        loop {
            sleep(PAUSE).await;
            if !matches!(self.access.member(self.node).status().await, Err(Error::Unreachable(_))) {
                return;
            }
        }
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.access.network.probes.0.lock().remove(&self.node);
    }
}
