//! What the nodes say of themselves during a run: blocks sealed, and CPU time burned on proofs.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use kedge_client::Client;
use kedge_ledger::{Height, NodeId, Seat, ShardId};
use kedge_service::Counter;
use tokio::time::{sleep, sleep_until};

use crate::{Observed, Part};

/// A node that restarts forgets its counters, and loses what it counted since the last look.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// An idle shard seals as soon as the first payment comes. Blocks are counted from and until this
/// much later than the sending, so that both ends of the count do not fall on a seal.
const OFFSET: Duration = Duration::from_millis(200);
/// How long a look waits for a node that does not answer.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

/// The nodes' counters, followed from look to look.
pub(super) struct Watch {
    client: Client,
    part: Part,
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
    /// Connects to the members of the part's shards, so that later looks are quick.
    pub(super) async fn new(client: &Client, part: Part) -> Self {
        let client = client.with_timeout(PATIENCE);
        let mut watch =
            Self { client, part, proofs: Proofs::default(), blocks_per_shard_per_s: None };
        watch.look().await;
        watch
    }

    /// Watches while payments are being sent.
    pub(super) async fn during(mut self, start: Instant, end: Instant) -> Self {
        sleep_until((start + OFFSET).into()).await;
        let first = self.look().await;
        (self.proofs.made, self.proofs.cpu_us) = (0, 0);
        while Instant::now() + LOOK_EVERY + PATIENCE < end {
            sleep(LOOK_EVERY).await;
            self.look().await;
        }
        sleep_until((end + OFFSET).into()).await;
        let rate = |(shard, (last, ended)): (ShardId, (Height, Instant))| {
            let (first, began) = first.get(&shard).filter(|_| end > start)?;
            let time = (ended - *began).max(end - start);
            Some(last.0.saturating_sub(first.0) as f64 / time.as_secs_f64())
        };
        let rates: Vec<_> = self.look().await.into_iter().filter_map(rate).collect();
        self.blocks_per_shard_per_s =
            (!rates.is_empty()).then(|| rates.iter().sum::<f64>() / rates.len() as f64);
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

    /// The last sealed block of each shard that has a member up, and when that was first heard.
    async fn look(&mut self) -> BTreeMap<ShardId, (Height, Instant)> {
        let client = &self.client;
        let ask = |shard, seat| async move {
            (shard, client.node(NodeId::Shard(shard, seat)).status().await, Instant::now())
        };
        let shards = ShardId::first(client.map().shards()).filter(|&it| self.part.reads(it));
        let asks = shards.flat_map(|shard| Seat::ALL.map(|seat| ask(shard, seat)));
        let mut answers = FuturesUnordered::from_iter(asks);
        let mut sealed = BTreeMap::new();
        while let Some((shard, status, at)) = answers.next().await {
            let Ok(status) = status else { continue };
            let count = |name| status.counters.get(name);
            self.proofs.note(status.node, (count(Counter::ProofsMade), count(Counter::ProofCpuUs)));
            if sealed.get(&shard).is_none_or(|&(newest, _)| status.sealed > newest) {
                sealed.insert(shard, (status.sealed, at));
            }
        }
        sealed
    }
}

impl Proofs {
    fn note(&mut self, node: NodeId, now: (u64, u64)) {
        let Some(before) = self.seen.insert(node, now) else { return };
        let has_restarted = now.0 < before.0 || now.1 < before.1;
        let before = if has_restarted { (0, 0) } else { before };
        self.made += now.0 - before.0;
        self.cpu_us += now.1 - before.1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_counted_between_looks_is_added_also_over_a_restart() {
        let mut proofs = Proofs::default();
        let [first, second] = [0, 1].map(|seat| NodeId::Main(Seat::ALL[seat]));
        for (node, counts) in
            [(first, (7, 700)), (first, (9, 900)), (second, (5, 5)), (first, (1, 300))]
        {
            proofs.note(node, counts);
        }
        assert_eq!((proofs.made, proofs.cpu_us), (3, 500));
    }
}
