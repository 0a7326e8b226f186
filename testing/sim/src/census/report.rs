//! What was counted.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use kedge_ledger::{NodeId, SEATS, Seat, encoded_length, testing::shard};
use kedge_wire::{Message, ToShard, Traffic};
use serde::Serialize;

use super::Options;

/// A frame's length, and the message's version. The bytes of TLS and TCP are not counted.
const FRAME_BYTES: u64 = 5;

#[derive(Default)]
pub(super) struct Tally {
    /// Those that the real shards acknowledged.
    pub(super) payments: u64,
    /// The receipts that the real shards sent, and the bundles that held them.
    receipts: u64,
    bundles: u64,
    /// What passed on behalf of the real shards, and on behalf of all.
    real: BTreeMap<&'static str, Volume>,
    common: BTreeMap<&'static str, Volume>,
    /// Every connection that carried something, also from a stand-in.
    links: BTreeSet<(NodeId, NodeId, Traffic)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct Volume {
    pub(super) bytes: f64,
    pub(super) messages: f64,
}

/// The traffic between nodes, for each payment.
#[derive(Debug, Serialize)]
pub struct Census {
    #[serde(flatten)]
    options: Options,
    /// How many the real shards acknowledged during the count.
    payments: u64,
    /// What they sent during it.
    receipts: u64,
    bundles: u64,
    /// How many connections carried something to or from each seat of shard 0, from the fewest up.
    links_in_use: [usize; SEATS],
    pub(super) total: Volume,
    pub(super) kinds: BTreeMap<&'static str, Volume>,
}

impl Tally {
    pub(super) fn count(&mut self, real: usize, (from, to): (NodeId, NodeId), message: &Message) {
        self.links.insert((from, to, message.traffic()));
        let volumes = match (from, to) {
            (NodeId::Shard(shard, _), _) | (_, NodeId::Shard(shard, _)) => {
                if shard.index() >= real {
                    return;
                }
                &mut self.real
            }
            _ => &mut self.common,
        };
        let bytes = (encoded_length(message) + FRAME_BYTES) as f64;
        volumes.entry(kind(from, message)).or_default().add(Volume { bytes, messages: 1.0 }, 1.0);
        if let Message::Shard(ToShard::Receipts(answer)) = message {
            self.bundles += answer.bundles.len() as u64;
            self.receipts += answer.bundles.iter().map(|it| it.claim.count() as u64).sum::<u64>();
        }
    }
}

fn kind(from: NodeId, message: &Message) -> &'static str {
    match message {
        Message::Committee(_) if matches!(from, NodeId::Main(_)) => "main_log",
        Message::Committee(_) => "log",
        Message::Verifier(_)
        | Message::Preload(_)
        | Message::Shard(ToShard::Preloading(_))
        | Message::Shard(ToShard::Segment { .. } | ToShard::StreamedSegment { .. }) => "proofs",
        Message::Shard(ToShard::Receipts(_)) => "receipts",
        Message::Shard(ToShard::Pull(_) | ToShard::Nudge) => "pulls",
        Message::Main(_) | Message::Shard(ToShard::Anchors(_)) => "anchoring",
        Message::Shard(ToShard::Moving(_) | ToShard::Detour(_)) => "moving",
        Message::Shard(_) => "proving",
        _ => "other",
    }
}

impl Volume {
    fn add(&mut self, other: Self, weight: f64) {
        self.bytes += other.bytes * weight;
        self.messages += other.messages * weight;
    }
}

impl Census {
    pub(super) fn new(options: Options, tally: &Tally) -> Self {
        let Tally { payments, receipts, bundles, .. } = *tally;
        let (mut total, mut kinds) = (Volume::default(), BTreeMap::<_, Volume>::new());
        let real_share = options.real as f64 / options.shards as f64;
        for (volumes, share) in [(&tally.real, 1.0), (&tally.common, real_share)] {
            for (&kind, &volume) in volumes {
                kinds.entry(kind).or_default().add(volume, share / payments as f64);
                total.add(volume, share / payments as f64);
            }
        }
        let links = |seat| {
            let member = NodeId::Shard(shard(0), seat);
            tally.links.iter().filter(|(from, to, _)| [*from, *to].contains(&member)).count()
        };
        let mut links_in_use = Seat::ALL.map(links);
        links_in_use.sort();
        Self { options, payments, receipts, bundles, links_in_use, total, kinds }
    }
}

impl Census {
    /// A count means nothing unless the payments were taken, and their receipts moved.
    pub fn passed(&self) -> bool {
        let Options { rate, real, seconds, .. } = self.options;
        let offered = u64::from(rate) * real as u64 * seconds;
        self.payments * 10 >= offered * 9 && self.receipts * 4 >= self.payments
    }
}

impl fmt::Display for Census {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { options: Options { shards, real, .. }, payments, receipts, bundles, .. } = self;
        writeln!(out, "{shards} shards, of which {real} real")?;
        writeln!(out, "{payments} payments, and {receipts} receipts in {bundles} bundles")?;
        writeln!(out, "the members of a shard use {:?} connections", self.links_in_use)?;
        writeln!(out, "{:<10} {:>9} {:>9}", "a payment", "bytes", "messages")?;
        for (kind, Volume { bytes, messages }) in self.kinds.iter().chain([(&"total", &self.total)])
        {
            writeln!(out, "{kind:<10} {bytes:>9.1} {messages:>9.4}")?;
        }
        Ok(())
    }
}
