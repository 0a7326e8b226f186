//! Having every shard log the newest main block, so that any of them can show main disks to be old.
//!
//! A restarted main shard goes on without the shards that are down. Anchors keep a busy shard's log up
//! to date, so only an idle one is asked.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_committee::Moment;
use kedge_ledger::{Hash, MainHeight, NodeId, Seat, ShardId};
use kedge_wire::ToShard;

use crate::{Action, Chain};

/// How often the shards are looked at. Their anchors get as long to bring a main block.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Spreading {
    look_at: Moment,
    /// Every shard is to log this main block, or a later one.
    wanted: MainHeight,
    /// What the shards held in that block. An idle shard seals an empty block now and then, to cut its
    /// log. Were those spread too, a large ledger would never come to rest.
    holdings: Vec<[Hash; 3]>,
    logged: BTreeMap<ShardId, MainHeight>,
}

impl Spreading {
    /// A member says that its shard has logged `height`. Its word counts for no later block than is wanted.
    pub(crate) fn handle_logged(&mut self, shard: ShardId, height: MainHeight) {
        let known = self.logged.entry(shard).or_default();
        *known = height.min(self.wanted).max(*known);
    }

    pub(crate) fn advance(&mut self, now: Moment, chain: &Chain, actions: &mut VecDeque<Action>) {
        if now < self.look_at {
            return;
        }
        self.look_at = now + INTERVAL;
        let Some((round, signatures)) = chain.newest_certified() else { return };
        // It asks for no height, so that a shard which is short of disk keeps its reserve.
        let question =
            ToShard::WantMainBlock(MainHeight(0), Some(round.certified(signatures).into()));
        for tip in round.tips.0.iter().filter(|tip| tip.anchored_at < self.wanted) {
            let shard = tip.header.shard();
            if self.logged.get(&shard).is_none_or(|logged| *logged < self.wanted) {
                let members = Seat::ALL.map(|seat| NodeId::Shard(shard, seat));
                actions.extend(members.map(|member| Action::Send(member, question.clone().into())));
            }
        }
        let states = round.tips.0.iter().map(|tip| tip.header.state);
        let holdings = Vec::from_iter(states.map(|it| [it.map, it.buckets, it.channels]));
        if holdings != self.holdings {
            (self.wanted, self.holdings) = (round.height(), holdings);
        }
    }
}
