//! What this node refuses of peers that may be honest, so that a stop which follows has an alarm.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A refusal that has not been repeated for this long is forgotten.
const LIFE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Refused {
    ExpiredCertificate,
    LongProof,
}

struct Last {
    at: Instant,
    /// One alone is no stop: the first long proof of any shard is passed over.
    is_repeated: bool,
}

#[derive(Default)]
pub(super) struct Refusals(Mutex<BTreeMap<(Refused, NodeId), Last>>);

impl Refusals {
    pub(super) fn note(&self, what: Refused, peer: NodeId) {
        let mut all = self.0.lock();
        let is_repeated = all.get(&(what, peer)).is_some_and(|it| it.at.elapsed() < LIFE);
        all.insert((what, peer), Last { at: Instant::now(), is_repeated });
    }

    pub(super) fn end(&self, what: Refused, peer: NodeId) {
        self.0.lock().remove(&(what, peer));
    }

    /// At most one for each kind, which names one of its peers.
    pub(super) fn alarms(&self) -> impl Iterator<Item = String> {
        let mut all = self.0.lock();
        all.retain(|_, last| last.at.elapsed() < LIFE);
        let repeated = all.iter().filter(|(_, last)| last.is_repeated).map(|(key, _)| *key);
        BTreeMap::from_iter(repeated).into_iter().map(|(what, peer)| match what {
            Refused::ExpiredCertificate => format!(
                "it turns {peer} away, whose certificate has expired; run `kedge renew`, or set the \
                 time here if that is ahead"
            ),
            Refused::LongProof => format!(
                "it passes over a long proof of {peer} that too few colleagues bear out; look at \
                 the links from that shard's other members"
            ),
        })
    }
}
