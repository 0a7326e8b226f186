//! A limit on the orders that are admitted and not yet final, once they come faster than they become so.
//!
//! Admitting an order is a small part of its work. So a shard that is short of processors, or whose
//! verifiers are, can acknowledge many seconds' worth more than it finishes, and whatever it admits next
//! waits behind all that. Each anchor shows how fast the shard gets through its orders. The **window** is
//! what it gets through in the time that an order is allowed. The rest waits at the tellers, which can
//! still refuse it.
//!
//! A shard whose blocks are final in time has no window. Nor has one that is merely held up, as by an
//! election in the main shard, since taking fewer orders would not help it.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::Height;

use crate::settings::millis;

/// How much longer than its block's interval and its proof an order may take to become final.
const SLACK: Duration = millis(1500);
/// A wait behind so few orders is not for the shard's load, and no window is set for it.
const FEW_ORDERS: u64 = 1 << 16;
/// A load of so many times the last that was got through need not wait for an anchor to be limited.
const SURGE: f64 = 2.0;
/// The window is dropped once it has not been full for this long.
const UNUSED_TIME: Duration = millis(5000);

#[derive(Default)]
pub(super) struct Window {
    /// How many orders may be unanchored, and when there last were so many.
    limit: Option<(u64, Moment)>,
    blocks: VecDeque<Sealed>,
    /// The orders of a block whose seal is proposed, and which is not yet among those.
    sealing: u64,
    anchored_at: Moment,
    /// Orders a second, going by the last anchor.
    rate: f64,
    /// How late the last block was that had few orders to wait for.
    idle_lateness: Duration,
}

/// A block that is not anchored.
#[derive(Clone, Copy)]
pub(super) struct Unfinished {
    pub(super) height: Height,
    /// Its orders and credits.
    pub(super) orders: u64,
    /// About when its first order came.
    pub(super) began: Moment,
    /// Its interval, and the cost of its proof.
    pub(super) least_wait: Duration,
}

struct Sealed {
    block: Unfinished,
    /// Its own orders, and those of the blocks that were unanchored at its seal.
    queued: u64,
    /// If there were any of those, since when the shard had been working on them with no anchor.
    behind: Option<Moment>,
}

impl Window {
    /// How many more orders may come, beside the `open` ones that are in no sealed block.
    pub(super) fn orders_left(&self, open: u64) -> u64 {
        self.limit.map_or(u64::MAX, |(most, _)| most.saturating_sub(self.unanchored(open)))
    }

    pub(super) fn note_seal(&mut self, orders: u64) {
        self.sealing = orders;
    }

    /// Takes in the shard's unanchored `blocks`, oldest first, and its last `anchored` one.
    pub(super) fn advance(
        &mut self,
        now: Moment,
        (anchored, blocks): (Height, impl Iterator<Item = Unfinished>),
        open: u64,
    ) {
        while let Some(sealed) = self.blocks.pop_front_if(|it| it.block.height <= anchored) {
            self.note_anchor(now, &sealed);
        }
        for block in blocks.skip(self.blocks.len()) {
            self.sealing = 0;
            let behind = self.blocks.front().map(|oldest| oldest.block.began.max(self.anchored_at));
            self.blocks.push_back(Sealed { block, queued: self.unanchored(block.orders), behind });
        }
        let orders = self.unanchored(open);
        if let Some((most, filled_at)) = &mut self.limit
            && orders >= *most
        {
            *filled_at = now;
        }
        self.limit.take_if(|(_, filled_at)| now.since(*filled_at) > UNUSED_TIME);

        let Some(Sealed { block, .. }) = self.blocks.front().filter(|_| self.limit.is_none())
        else {
            return;
        };
        let (waited, allowed) = (now.since(block.began), self.allowed(block));
        let is_surge = orders as f64 > SURGE * self.rate * waited.as_secs_f64();
        if waited > allowed && orders > FEW_ORDERS && is_surge {
            self.limit = Some(((self.rate * allowed.as_secs_f64()) as u64, now));
        }
    }

    fn note_anchor(&mut self, now: Moment, &Sealed { ref block, queued, behind }: &Sealed) {
        let waited = now.since(block.began).max(millis(1));
        if queued <= FEW_ORDERS {
            self.idle_lateness = waited.saturating_sub(block.least_wait);
        }
        // Work on the blocks ahead of it did not begin with its seal.
        let elapsed = behind.map_or(waited, |since| now.since(since).max(waited));
        (self.rate, self.anchored_at) = (queued as f64 / elapsed.as_secs_f64(), now);
        let allowed = self.allowed(block);
        let fitting = (self.rate * allowed.as_secs_f64()) as u64;
        if waited > allowed {
            self.limit = Some((fitting, self.limit.map_or(now, |(_, filled_at)| filled_at)));
        } else if let Some((most, _)) = &mut self.limit {
            // A block that was in time may have had the shard to itself, so it only ever adds.
            *most = fitting.min(queued.saturating_mul(2)).max(*most);
        }
    }

    /// A lateness that remains with few orders is not the load's, so it is allowed for.
    fn allowed(&self, block: &Unfinished) -> Duration {
        block.least_wait + SLACK.max(self.idle_lateness * 3 / 2)
    }

    fn unanchored(&self, open: u64) -> u64 {
        let unsealed = open.saturating_add(self.sealing);
        self.blocks.iter().fold(unsealed, |sum, it| sum.saturating_add(it.block.orders))
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
