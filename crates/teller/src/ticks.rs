//! When each shard is next sent anything. What comes up between two **ticks** shares a frame.
//!
//! A shard that has been asked nothing for a gap is asked at once. While the teller is busy, the gaps
//! are the [`Cadence`] that the members ask for.

use std::time::Duration;

use kedge_ledger::{NodeId, SEATS, ShardId};
use kedge_service::Cadence;

use crate::{Teller, Time};

/// A teller with no more tasks than this has nothing to gather, and keeps only the least gap.
const FEW_TASKS: usize = 4;
const LEAST_GAP: Duration = Duration::from_millis(1);
/// Frames cost the teller too, so it counts this many shards as a member counts one more link.
const SHARDS_LIKE_A_LINK: usize = 4;

#[derive(Default)]
pub(crate) struct Ticks {
    last: Option<Time>,
    last_with_lookups: Option<Time>,
    told: [Cadence; SEATS],
    /// The slowest that two members have asked for, so that one liar slows nothing.
    cadence: Cadence,
}

impl Teller {
    /// Notes how often a member wants to hear from it.
    pub fn handle_cadence(&mut self, node: NodeId, cadence: Cadence) {
        let NodeId::Shard(shard, seat) = node else { return };
        let ticks = &mut self.shard(shard).ticks;
        ticks.told[seat.index()] = cadence.bounded();
        let mut told = ticks.told;
        told.sort_unstable();
        ticks.cadence = told[SEATS - 2];
    }

    /// Whether `shard` may be asked questions in this advance. If not, the loop is woken when it may.
    pub(crate) fn is_tick(&mut self, shard: ShardId) -> bool {
        let gap = self.cadence(shard).frame_gap;
        self.has_come(shard, gap, |ticks| &mut ticks.last)
    }

    /// The same for the lookups of new payments. There is a batch for each, so they are rarer.
    pub(crate) fn is_tick_for_lookups(&mut self, shard: ShardId) -> bool {
        let (now, gap) = (self.now, self.cadence(shard).batch_gap);
        let last = self.shard(shard).ticks.last_with_lookups;
        // They wait for a frame that goes anyway.
        let is_due = last.is_none_or(|last| now == last || now >= last + gap);
        (!is_due || self.is_tick(shard))
            && self.has_come(shard, gap, |it| &mut it.last_with_lookups)
    }

    pub(crate) fn cadence(&mut self, shard: ShardId) -> Cadence {
        if self.calls.weight() <= FEW_TASKS {
            return Cadence { frame_gap: LEAST_GAP, batch_gap: LEAST_GAP };
        }
        let own_gap = Cadence::among(self.shard_count / SHARDS_LIKE_A_LINK).frame_gap;
        let told = self.shard(shard).ticks.cadence;
        Cadence {
            frame_gap: told.frame_gap.max(own_gap),
            batch_gap: told.batch_gap.max(2 * own_gap),
        }
    }

    fn has_come(
        &mut self,
        shard: ShardId,
        gap: Duration,
        last: impl FnOnce(&mut Ticks) -> &mut Option<Time>,
    ) -> bool {
        let now = self.now;
        let last = last(&mut self.shard(shard).ticks);
        let Some(due) = last.filter(|&it| it < now).map(|it| it + gap).filter(|&it| it > now)
        else {
            *last = Some(now);
            return true;
        };
        self.wake_by(due);
        false
    }
}
