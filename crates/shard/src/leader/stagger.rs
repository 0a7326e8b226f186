//! Takes shards out of step with each other.
//!
//! When load comes to them all at once, they seal together, and would for hours. The verifiers would
//! then get every proof in the same moment, and nothing for the rest of the interval. So the first
//! block after a pause stays open for a part of the interval that is the shard's own, unless its
//! first order proves to be alone. No order waits longer for that seal than it might for any other.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::ShardId;
use kedge_proof::Cost;

use crate::settings::millis;

/// An order that no other has followed in this time is alone.
const LULL: Duration = millis(20);
/// If blocks are cut, it waits longer, up to this part of a proof's cost. A block of one piece is proved
/// whole, and tellers may send in ticks.
const LULLS_PER_PROOF: u32 = 16;

pub(super) struct Stagger {
    interval: Duration,
    /// How long the first block after a pause stays open.
    offset: Duration,
    lull: Duration,
    /// The open block's operations at the last look, and when it last had any.
    operations: u64,
    busy_at: Moment,
    /// The shard's own time for the first seal after the last pause.
    turn: Moment,
}

impl Stagger {
    /// A new leader has not paused, however long its orders have waited for it.
    pub(super) fn new(now: Moment, shard: ShardId, interval: Duration, cost: &Cost) -> Self {
        // 0, 1/2, 1/4, 3/4 and so on, which is nearly even for any number of shards.
        let offset = interval * u32::from((shard.get() as u8).reverse_bits()) / 256;
        // If blocks are proved in segments, none is so short that it has too few rounds to be cut.
        // Its whole proof would hold up the next.
        let cuts = cost.segments > 1;
        let offset = if cuts { offset.max(interval / 8) } else { offset };
        let lull = if cuts { LULL.max(cost.of_orders(0) / LULLS_PER_PROOF) } else { LULL };
        Self { interval, offset, lull, operations: 0, busy_at: now, turn: now }
    }

    /// A time before which the open block, which now has `operations`, should not be sealed.
    pub(super) fn hold(&mut self, now: Moment, operations: u64) -> Option<Moment> {
        let before = std::mem::replace(&mut self.operations, operations);
        if operations == 0 {
            return None;
        }
        let idle = now.since(std::mem::replace(&mut self.busy_at, now));
        if before == 0 && idle >= self.interval {
            self.turn = now + self.offset;
            return Some(now + self.offset.min(self.lull));
        }
        (operations > before).then_some(self.turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the first block stays open, if its second order comes after `gap_ms`.
    fn open_ms(shard: u64, pause_ms: u32, gap_ms: u32) -> u32 {
        let (at, mut held) = (|ms| Moment::default() + millis(pause_ms + ms), None);
        let mut stagger = Stagger::new(
            Moment::default(),
            ShardId::new(shard).unwrap(),
            millis(500),
            &Cost::default(),
        );
        let is_sealed = |&ms: &u32| {
            held = held.max(stagger.hold(at(ms), if ms < gap_ms { 1 } else { 2 }));
            held <= Some(at(ms))
        };
        (0..1000).find(is_sealed).unwrap()
    }

    #[test]
    fn a_stream_after_a_pause_is_first_sealed_at_its_shards_own_time() {
        assert_eq!([0, 1, 2, 3].map(|shard| open_ms(shard, 500, 40)), [63, 250, 125, 375]);
    }

    #[test]
    fn a_lone_order_is_hardly_held_and_a_new_leaders_first_not_at_all() {
        assert_eq!([open_ms(3, 500, 100), open_ms(3, 499, 5)], [63, 0]);
    }
}
