//! Serving other shards' requests for receipts. Any member can, since bundles carry their evidence.

use std::{collections::BTreeMap, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{NodeId, Seat, Sequence, ShardId};
use kedge_wire::{Pull, Receipts, ToShard};

use crate::{context::Context, outbox::Outbox, settings::millis};

/// How long the leader holds a pull that it has nothing for. Receipts leave the moment they are
/// anchored, and the empty answer at the end shows that the leader is alive.
pub(crate) const LEADER_HOLD: Duration = millis(500);
/// A follower soon answers, to point at the leader.
const FOLLOWER_HOLD: Duration = millis(50);
/// The most bundles in one answer.
const MAX_BUNDLES: usize = 64;

struct Held {
    from: Sequence,
    window: u32,
    since: Moment,
}

/// At most one pull from each member of each other shard.
#[derive(Default)]
pub(crate) struct Pulls(BTreeMap<(ShardId, Seat), Held>);

impl Pulls {
    pub(crate) fn hold(&mut self, context: &Context, asker: (ShardId, Seat), pull: &Pull) {
        self.0.insert(asker, Held { from: pull.from, window: pull.window, since: context.now });
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn advance(&mut self, context: &mut Context, outbox: &Outbox, leader: Option<Seat>) {
        let hold = if leader == Some(context.seat) { LEADER_HOLD } else { FOLLOWER_HOLD };
        self.0.retain(|&(destination, seat), held| {
            let end = held.from.0.saturating_add(held.window.into());
            let ready = outbox.bundles_from(destination, held.from).take(MAX_BUNDLES);
            let bundles: Vec<_> = ready.take_while(|it| it.claim.first.0 < end).cloned().collect();
            if bundles.is_empty() && context.now.since(held.since) < hold {
                return true;
            }
            let receipts = Receipts { bundles, settled: outbox.settled(destination), leader };
            context.send(NodeId::Shard(destination, seat), ToShard::Receipts(receipts));
            false
        });
    }
}
