//! What the nodes say of themselves during a run: blocks sealed, and CPU time burned on proofs.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use kedge_client::Client;
use kedge_ledger::{Height, NodeId, ShardId};
use kedge_service::Status;
use tokio::time::sleep_until;

use crate::Observed;

/// A node that restarts forgets its counters, and loses what it counted since the last look.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// How long a look waits for a node that does not answer.
const PATIENCE: Duration = Duration::from_secs(1);

/// The nodes' counters, followed from look to look.
pub(super) struct Watch {
    client: Client,
    proofs: Proofs,
    blocks_per_shard_per_s: Option<f64>,
}

#[derive(Default)]
struct Proofs {
    /// Each node's proofs and their CPU microseconds, when it last answered.
    seen: BTreeMap<NodeId, (u64, u64)>,
    made: u64,
    cpu_us: u64,
}

impl Watch {
    /// Connects to every node, so that later looks are quick.
    pub(super) async fn new(client: &Client) -> Self {
        let client = client.with_timeout(PATIENCE);
        let mut watch = Self { client, proofs: Proofs::default(), blocks_per_shard_per_s: None };
        watch.look().await;
        watch
    }

    /// Watches while payments are being sent.
    pub(super) async fn during(mut self, start: Instant, end: Instant) -> Self {
        sleep_until(start.into()).await;
        let (began, first) = (Instant::now(), self.look().await);
        (self.proofs.made, self.proofs.cpu_us) = (0, 0);
        while Instant::now() + LOOK_EVERY + PATIENCE < end {
            tokio::time::sleep(LOOK_EVERY).await;
            self.look().await;
        }
        sleep_until(end.into()).await;
        let (seconds, last) = (began.elapsed().as_secs_f64(), self.look().await);
        let sealed = |(shard, last): (_, &Height)| Some(last.0.saturating_sub(first.get(shard)?.0));
        let sealed: Vec<_> = last.iter().filter_map(sealed).collect();
        self.blocks_per_shard_per_s = (!sealed.is_empty() && end > start)
            .then(|| sealed.iter().sum::<u64>() as f64 / sealed.len() as f64 / seconds);
        self
    }

    /// Takes a last look, for the proofs that were finished in the drain.
    pub(super) async fn finish(mut self) -> Observed {
        self.look().await;
        let Proofs { made, cpu_us, .. } = self.proofs;
        Observed {
            blocks_per_shard_per_s: self.blocks_per_shard_per_s,
            proof_cpu_ms_per_block: (made > 0).then(|| cpu_us as f64 / made as f64 / 1e3),
        }
    }

    /// The last sealed block of each shard that has a member up.
    async fn look(&mut self) -> BTreeMap<ShardId, Height> {
        let mut sealed = BTreeMap::<ShardId, Height>::new();
        for status in self.client.status().await.into_values().flatten() {
            if let NodeId::Shard(shard, _) = status.node {
                let newest = sealed.entry(shard).or_default();
                *newest = status.sealed.max(*newest);
                self.proofs.note(&status);
            }
        }
        sealed
    }
}

impl Proofs {
    fn note(&mut self, status: &Status) {
        let now = (status.counters.get("proofs_made"), status.counters.get("proof_cpu_us"));
        let Some(before) = self.seen.insert(status.node, now) else { return };
        let has_restarted = now.0 < before.0 || now.1 < before.1;
        let before = if has_restarted { (0, 0) } else { before };
        self.made += now.0 - before.0;
        self.cpu_us += now.1 - before.1;
    }
}
