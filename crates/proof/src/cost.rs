//! What proving is made to cost.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::Block;
use serde::{Deserialize, Serialize};

use crate::{MAX_SEGMENTS, Span};

/// What proving is made to cost, and how far a block's proof may be shared out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cost {
    /// The CPU time that each block's proof burns.
    pub cpu_ms: u32,
    /// More CPU time for each order in the block.
    // Off (0) by default, because it only adds cost, and gains a ledger nothing: 200 took credit
    // p99 from 975 ms to 1,084, or from 1,600 to 1,942 with whole proofs (journal/runs/performance.md). Set
    // it to see how a ledger behaves with a prover whose cost grows with the block.
    // journal/decisions/011-backpressure.md says what that does to sealing.
    pub cpu_us_per_transfer: u32,
    /// The most segments that a block is proved in. With 1, every block is proved whole.
    pub segments: u8,
    /// The part of `cpu_ms` that every segment costs, however small it is.
    pub segment_fixed_percent: u8,
    /// Whether a block's first segments are proved while it is still open. Without this, no CPU is
    /// burnt for a block until it is sealed and endorsed.
    pub streamed: bool,
    /// Whether a segment's inputs and witness travel to the verifiers during its burn. They are judged
    /// only after it. Without this, nothing is sent until the burn has ended.
    pub preloaded: bool,
}

/// A part of what a block's segments share, in millionths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Share(pub u32);

impl Share {
    /// All of it.
    pub const WHOLE: Self = Self(1_000_000);

    /// The share of `own` operations among `all`, rounded down.
    pub fn at_most(own: u64, all: u64) -> Self {
        Self((u128::from(Self::WHOLE.0) * u128::from(own.min(all)) / u128::from(all.max(1))) as u32)
    }

    /// What `own` operations among `all` pay of this, rounded up.
    pub fn part(self, own: u64, all: u64) -> Self {
        Self((u128::from(self.0) * u128::from(own.min(all))).div_ceil(all.max(1).into()) as u32)
    }

    /// What is left of the whole once these are paid.
    pub fn unpaid(paid: impl IntoIterator<Item = Self>) -> Self {
        paid.into_iter().fold(Self::WHOLE, |left, it| Self(left.0.saturating_sub(it.0)))
    }

    /// This share of `time`, rounded up. None is more than the whole.
    pub fn of(self, time: Duration) -> Duration {
        let millionths = time.as_nanos() * u128::from(self.min(Self::WHOLE).0);
        Duration::from_nanos_u128(millionths.div_ceil(Self::WHOLE.0.into()))
    }
}

impl Default for Cost {
    fn default() -> Self {
        Self {
            cpu_ms: 1000,
            cpu_us_per_transfer: 0,
            segments: 4,
            segment_fixed_percent: 15,
            streamed: true,
            preloaded: true,
        }
    }
}

/// Why a [`Cost`] makes no sense.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCost {
    /// A block would have no segment, or more than a verifier accepts.
    #[error("proof.segments must be from 1 to {MAX_SEGMENTS}")]
    Segments,
    /// Cutting a block would cost nothing, or a segment would cost more than its block.
    #[error("proof.segment_fixed_percent must be from 1 to 100")]
    FixedPercent,
}

impl Cost {
    /// Checks that the settings make sense.
    pub fn validate(&self) -> Result<(), BadCost> {
        if !(1..=MAX_SEGMENTS).contains(&self.segments.into()) {
            return Err(BadCost::Segments);
        }
        if !(1..=100).contains(&self.segment_fixed_percent) {
            return Err(BadCost::FixedPercent);
        }
        Ok(())
    }

    /// The CPU time that proving `block` whole takes.
    pub fn of(&self, block: &Block) -> Duration {
        let orders = || block.records.iter().filter(|record| record.order().is_some()).count();
        self.of_orders(if self.cpu_us_per_transfer == 0 { 0 } else { orders() as u64 })
    }

    /// The CPU time that proving a block of this many orders whole takes.
    pub fn of_orders(&self, orders: u64) -> Duration {
        Duration::from_millis(self.cpu_ms.into())
            + Duration::from_micros(u64::from(self.cpu_us_per_transfer) * orders)
    }

    /// The CPU time that every segment takes, on top of its share of the rest.
    pub fn fixed(&self) -> Duration {
        self.of_orders(0) * self.segment_fixed_percent.min(100).into() / 100
    }

    /// The CPU time that proving `span` of `block` takes: the fixed part, and as much of the rest as
    /// the span has of the block's operations. It rounds up, so cutting a block never saves any.
    pub fn of_segment(&self, block: &Block, span: Span) -> Duration {
        let [own, all] = [span, Span::whole(block)].map(|it| it.operations(&block.pieces));
        let divisible = (self.of(block) - self.fixed()).as_nanos();
        let share = (divisible * u128::from(own)).div_ceil(all.max(1).into());
        self.fixed() + Duration::from_nanos_u128(share)
    }

    /// The same for a segment that must also pay at least `share`, since earlier ones were streamed.
    pub fn of_task(&self, block: &Block, span: Span, share: Option<Share>) -> Duration {
        let stated = share.map(|it| self.fixed() + it.of(self.of(block) - self.fixed()));
        self.of_segment(block, span).max(stated.unwrap_or_default())
    }

    /// The CPU time of a segment of an open block that pays `share`.
    pub fn of_share(&self, share: Share) -> Duration {
        self.fixed() + share.of(self.of_orders(0) - self.fixed())
    }

    /// Whether blocks that are `interval` apart are streamed. Cheap proofs would gain too little, and
    /// a cost that grows with the block is not known in time.
    pub fn is_streamed(&self, interval: Duration) -> bool {
        self.streamed && self.cpu_us_per_transfer == 0 && 2 * self.of_orders(0) >= interval
    }
}
