//! Telling a node that is silent from one that is slow over a question.
//!
//! A node gives its status without reading its disk, so one that gives none is stopped or cut off. All
//! calls share one probe of each node, so that a batch of reads waits out a silence only once.
//! The status also says whether a silent colleague could keep what the node has pruned.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use kedge_api::Error;
use kedge_ledger::NodeId;
use kedge_service::Counter;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{access::Access, homes::SILENCE};

/// The pause before each attempt of a probe, so that many reads still cost a node few statuses.
const PAUSE: Duration = Duration::from_millis(100);
/// A probe ends after this, so that a client does not call a dead node for ever.
const LONGEST_PROBE: Duration = Duration::from_secs(30);

/// How long a node's word holds that no colleague keeps more history.
const WORD_LIFE: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Probes {
    /// When each probe that is still unanswered began.
    unanswered: Mutex<BTreeMap<NodeId, Instant>>,
    /// When each node last said that no colleague keeps more history.
    longest_keepers: Mutex<BTreeMap<NodeId, Instant>>,
}

/// Its entry in [`Probes`] lasts as long as it does, even if its runtime stops.
struct Probe {
    access: Access,
    node: NodeId,
}

impl Access {
    /// Whether `node` has left a probe unanswered for a second. This begins one if none is under way.
    pub(crate) fn is_silent(&self, node: NodeId) -> bool {
        match self.network.probes.unanswered.lock().entry(node) {
            Entry::Occupied(began) => return began.get().elapsed() >= SILENCE,
            Entry::Vacant(none) => _ = none.insert(Instant::now()),
        }
        let probe = Probe { access: self.within(LONGEST_PROBE), node };
        tokio::spawn(timeout(LONGEST_PROBE, probe.run()));
        false
    }

    /// Takes `node`'s word that no colleague keeps more history.
    pub(crate) fn note_longest_keeper(&self, node: NodeId) {
        self.network.probes.longest_keepers.lock().insert(node, Instant::now());
    }

    /// Whether `node` has just said that no colleague keeps more history. If not, this asks it.
    pub(crate) fn keeps_longest(&self, node: NodeId) -> bool {
        let said_at = self.network.probes.longest_keepers.lock().get(&node).copied();
        let has_said = said_at.is_some_and(|it| it.elapsed() < WORD_LIFE);
        if !has_said {
            self.is_silent(node);
        }
        has_said
    }
}

impl Probe {
    async fn run(self) {
        loop {
            sleep(PAUSE).await;
            match self.access.member(self.node).status().await {
                Ok(status) => {
                    if status.counters.get(Counter::KeepsLongest) > 0 {
                        self.access.note_longest_keeper(self.node);
                    }
                    return;
                }
                Err(Error::Unreachable(_)) => {}
                Err(_) => return,
            }
        }
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.access.network.probes.unanswered.lock().remove(&self.node);
    }
}
