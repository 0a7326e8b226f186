//! Three regions, with seats that lie two, two and one, and the wide links between them.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{NodeId, SEATS, encoded_length};
use kedge_wire::{Message, Traffic};

use crate::{agenda::Time, hostile::Kind};

/// The priority that `kedge init` gives each seat.
pub(crate) const PRIORITIES: [u8; SEATS] = [2, 2, 1, 1, 0];

/// The longest that a packet waits in a router. Beyond that, TCP keeps a backlog at its sender.
const ROUTER_QUEUE: Duration = Duration::from_millis(150);

/// The first two have two seats each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
pub enum Region {
    /// Where the leaders belong.
    A,
    /// Their second choice.
    B,
    /// It has one seat.
    C,
}

#[derive(Debug, Default)]
pub(crate) struct WideLinks {
    /// Between a and b, a and c, and b and c. They are all zero if the ledger is in one place.
    round_trips: [Duration; 3],
    /// How many bytes a second pass each way between two regions, if that is limited.
    pub(crate) rate: Option<u64>,
    /// A region, and how many in a hundred of the packets that enter or leave it are lost.
    pub(crate) loss: Option<(Region, u64)>,
    /// The bytes of messages that have crossed.
    pub(crate) crossed: BTreeMap<Kind, u64>,
    busy_until: [[Time; 3]; 3],
}

impl Region {
    /// Further verifiers are dealt out as seats are.
    pub(crate) fn of(node: NodeId) -> Self {
        let number = match node {
            NodeId::Main(seat) | NodeId::Shard(_, seat) => seat.index(),
            NodeId::Verifier(id) => id.index() % SEATS,
        };
        [Self::A, Self::B, Self::C][number / 2]
    }
}

impl WideLinks {
    pub(super) fn new(round_trips: [Duration; 3]) -> Self {
        Self { round_trips, ..Self::default() }
    }

    /// How much longer `message` takes than it would within a region.
    pub(super) fn carry(
        &mut self,
        now: Time,
        (from, to): (NodeId, NodeId),
        message: &Message,
    ) -> Duration {
        let (from, to) = (Region::of(from) as usize, Region::of(to) as usize);
        if from == to || self.round_trips == [Duration::ZERO; 3] {
            return Duration::ZERO;
        }
        let bytes = encoded_length(message);
        *self.crossed.entry(Kind::of(message)).or_default() += bytes;
        let sending = self.rate.map(|rate| Duration::from_micros(bytes * 1_000_000 / rate));
        let busy_until = &mut self.busy_until[from][to];
        *busy_until = sending.map_or(now, |sending| now.max(*busy_until) + sending);
        let longest = if message.traffic() == Traffic::Bulk { Duration::MAX } else { ROUTER_QUEUE };
        longest.min(*busy_until - now) + self.round_trips[from + to - 1] / 2
    }

    pub(super) fn loss_percent(&self, (from, to): (NodeId, NodeId)) -> Option<u64> {
        let (region, percent) = self.loss?;
        ((Region::of(from) == region) != (Region::of(to) == region)).then_some(percent)
    }
}
