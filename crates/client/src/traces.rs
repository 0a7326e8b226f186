//! [Probes](Probe) of final history, gathered into one question for each shard.

use std::{sync::Arc, time::Duration};

use kedge_ledger::{Level, ShardId};
use kedge_service::{MAX_PROBES, Probe, Probes, Reply, Request, Trace, Traces};
use tokio::time::timeout;

use crate::{Client, account_reads::Queue, boxed, network::Committee};

/// How long a probe is waited for. It allows for one silent member.
const PATIENCE: Duration = Duration::from_millis(500);

impl Client {
    /// What one member of `shard` finds at hand. If that is nothing, put the ordinary question.
    #[boxed]
    pub async fn trace(&self, shard: ShardId, probe: Probe) -> Option<Trace> {
        if self.known_roster().level() < Level::EXPLICIT {
            return None;
        }
        let new = || Arc::new(Queue::new(MAX_PROBES, Duration::ZERO));
        let queue = self.probe_queues.lock().entry(shard).or_insert_with(new).clone();
        let ask = |probes: Vec<_>| {
            let count = probes.len();
            let accept = move |reply| match reply {
                Reply::Traces(Traces(all)) if all.len() == count => {
                    Some(Vec::from_iter(all.into_iter().map(|it| it.ok_or(()))))
                }
                _ => None,
            };
            Box::pin(self.access.read(
                Committee::Shard(shard),
                Request::Probes(Probes(probes)),
                accept,
            ))
        };
        timeout(PATIENCE.min(self.access.timeout / 2), queue.read(probe, ask)).await.ok()?
    }
}
