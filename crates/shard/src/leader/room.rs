//! Whether there is room for more: in the open block, among the unanchored ones, and on the disks.

use std::time::Duration;

use kedge_committee::Committee;
use kedge_ledger::{Books, Checked, Piece, Size, Timestamp};
use kedge_service::{Gauges, Overload, Refusal};

use crate::{Chain, context::Context, settings::millis};

/// Orders and credits may each take three quarters of a block, so each is sure of one quarter.
const SHARE_QUARTERS: u64 = 3;
/// The least time that a refused client is asked to wait.
const MIN_RETRY: Duration = millis(50);

/// What has been proposed for the open block, and what else stands in the way of new orders.
pub(crate) struct Room {
    orders: Size,
    credits: Size,
    obstacle: Option<Overload>,
    provers_starved: bool,
    has_reserve: bool,
    /// A shard that has always held every bucket is owed no credits, and keeps no room for them.
    is_alone: bool,
    /// The cost of the oldest unanchored block's proof, which is too dear to work out every time.
    oldest_cost: Option<(kedge_ledger::Height, Duration)>,
    /// How much longer than that it has been waiting.
    lateness: Duration,
}

impl Room {
    pub(crate) fn new(chain: &Chain) -> Self {
        Self {
            orders: chain.open_size(),
            credits: Size::default(),
            obstacle: None,
            provers_starved: false,
            has_reserve: true,
            is_alone: false,
            oldest_cost: None,
            lateness: Duration::ZERO,
        }
    }

    pub(crate) fn operations(&self) -> u64 {
        (self.orders + self.credits).operations
    }

    /// How many of those are orders.
    pub(crate) fn orders(&self) -> u64 {
        self.orders.operations
    }

    pub(crate) fn add_orders(&mut self, size: Size) {
        self.orders = self.orders + size;
    }

    pub(crate) fn add_credits(&mut self, size: Size) {
        self.credits = self.credits + size;
    }

    /// Empties the open block, and gives the size of its orders.
    pub(crate) fn seal(&mut self) -> Size {
        self.credits = Size::default();
        std::mem::take(&mut self.orders)
    }

    pub(crate) fn forget_cost(&mut self) {
        self.oldest_cost = None;
    }

    /// Whether the committee is short of disk. The log then takes only what finishes acknowledged
    /// work, which is finite: seals, anchors, settlements, and moves that have begun.
    pub(crate) fn lacks_disk(&self) -> bool {
        self.obstacle == Some(Overload::Disk)
    }

    /// Whether the disks could take a bucket that has left its source, and the receipts ahead of it.
    /// It cannot be called back, so it may use half of the reserve.
    pub(crate) fn has_reserve(&self) -> bool {
        self.has_reserve
    }

    /// Whether they can now. What is acknowledged here has the first claim on the reserve.
    pub(crate) fn finishes_moves(&self, chain: &Chain) -> bool {
        self.has_reserve && self.orders.operations == 0 && chain.archived() == chain.closed()
    }

    /// Brings the obstacles outside the open block up to date.
    pub(crate) fn look_around(
        &mut self,
        context: &Context,
        chain: &Chain,
        provers_starved: bool,
        committee: &Committee,
    ) {
        let limits = &context.settings.limits;
        self.lateness = chain.unanchored().next().map_or(Duration::ZERO, |oldest| {
            self.oldest_cost.take_if(|(height, _)| *height != oldest.height());
            let cost = || (oldest.height(), context.settings.proof.of(&oldest.block));
            let (_, cost) = *self.oldest_cost.get_or_insert_with(cost);
            context.now.since(oldest.sealed_at).saturating_sub(cost)
        });
        self.provers_starved = provers_starved;
        let Books { shard, map, channels, .. } = chain.books();
        self.is_alone = channels.is_empty() && map.0.iter().all(|home| home.shard == *shard);
        let overdue = self.lateness > millis(limits.unanchored_ms);
        self.has_reserve = !committee.lacks_reserve(context.now);
        self.obstacle = if committee.lacks_disk(context.now) {
            Some(Overload::Disk)
        } else if overdue || chain.recent_bytes() > limits.unanchored_bytes {
            Some(Overload::Unanchored)
        } else {
            None
        };
    }

    /// What keeps every new order out, however empty the open block is.
    pub(crate) fn obstacle(&self) -> Option<Overload> {
        self.obstacle
    }

    /// Whether orders of `size` can join those that are `drafted`.
    pub(crate) fn admits(
        &self,
        context: &Context,
        drafted: Size,
        size: Size,
    ) -> Result<(), Refusal> {
        let overloaded = |cause, fraction: u32| {
            let retry_after =
                (millis(context.settings.block.interval_ms) / fraction).max(MIN_RETRY);
            Err(Refusal::Overloaded { cause, retry_after })
        };
        if !size.fits(share(context)) {
            return Err(Refusal::TooLarge);
        }
        if let Some(cause) = self.obstacle {
            return overloaded(cause, 1);
        }
        let before = self.orders + drafted;
        if self.provers_starved && before.operations >= context.settings.limits.starved_orders {
            return overloaded(Overload::Unanchored, 4);
        }
        let provable = before.operations == 0 || (before + size).operations <= provable(context);
        if !provable || !fits(context, self.orders_share(context), before + size, self.credits) {
            return overloaded(Overload::BlockFull, 4);
        }
        Ok(())
    }

    /// How many more orders [`admits`](Self::admits) would let in, if they are small. It gives nothing
    /// while there is an obstacle, which unlike a full block may last for any length of time.
    pub(crate) fn orders_left(&self, context: &Context, drafted: Size) -> Option<u64> {
        let block =
            context.genesis.limits.block().operations.saturating_sub(self.credits.operations);
        let mut most =
            self.orders_share(context).operations.min(block).min(provable(context).max(1));
        if self.provers_starved {
            most = most.min(context.settings.limits.starved_orders);
        }
        self.obstacle.is_none().then(|| most.saturating_sub((self.orders + drafted).operations))
    }

    /// Whether credits of `size` fit. They are already owed, so only the block and the disks limit them.
    pub(crate) fn admits_credits(&self, context: &Context, drafted: Size, size: Size) -> bool {
        !self.lacks_disk() && self.fits_credits(context, drafted, size)
    }

    /// Whether they fit the open block.
    pub(crate) fn fits_credits(&self, context: &Context, drafted: Size, size: Size) -> bool {
        fits(context, share(context), self.credits + size, self.orders + drafted)
    }

    pub(crate) fn gauge(&self, context: &Context, gauges: &mut Gauges) {
        let (limits, share) = (&context.settings.limits, share(context));
        let orders_share = self.orders_share(context);
        let per_order_us = u64::from(context.settings.proof.cpu_us_per_transfer);
        let proof_ms = self.orders.operations * per_order_us / 1000;
        for (name, used, limit) in [
            ("block.orders", self.orders.operations, orders_share.operations),
            ("block.order_bytes", self.orders.bytes, orders_share.bytes),
            ("block.credits", self.credits.operations, share.operations),
            ("limits.transfer_proof_ms", proof_ms, limits.transfer_proof_ms.into()),
            ("limits.unanchored_ms", self.lateness.as_millis() as u64, limits.unanchored_ms.into()),
        ] {
            gauges.set(name, used, limit);
        }
    }

    fn orders_share(&self, context: &Context) -> Size {
        if !self.is_alone {
            return share(context);
        }
        // A piece is a little longer than its orders, and one that fits no block is left out.
        let block = context.genesis.limits.block();
        Size { bytes: block.bytes - empty_piece().bytes, ..block }
    }
}

pub(super) fn empty_piece() -> Size {
    Piece::<Checked> { time: Timestamp(0), busy: Vec::new(), inputs: Vec::new() }.size()
}

pub(super) fn share(context: &Context) -> Size {
    let Size { operations, bytes } = context.genesis.limits.block();
    Size { operations: operations * SHARE_QUARTERS / 4, bytes: bytes * SHARE_QUARTERS / 4 }
}

/// Whether a block of this size has room to grow to twice that.
pub(super) fn could_double(context: &Context, size: Size) -> bool {
    let double = size + size;
    double.fits(share(context)) && double.operations <= provable(context)
}

fn fits(context: &Context, share: Size, own: Size, other: Size) -> bool {
    own.fits(share) && (own + other).fits(context.genesis.limits.block())
}

/// The most orders whose proof costs no more than is allowed.
fn provable(context: &Context) -> u64 {
    let budget_us = u64::from(context.settings.limits.transfer_proof_ms) * 1000;
    budget_us.checked_div(context.settings.proof.cpu_us_per_transfer.into()).unwrap_or(u64::MAX)
}
