//! What an operator can tune. None of it is part of the rules, so members need not agree on it.

use std::time::Duration;

use kedge_proof::Cost;
use serde::{Deserialize, Serialize};

/// A key window has one block to spare for each so many.
const SPARE_PART: u64 = 16;

/// A member's settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// The pace of the log and of blocks.
    pub block: BlockSettings,
    /// What a proof costs.
    pub proof: Cost,
    /// Where backpressure sets in.
    pub limits: LimitSettings,
    /// The accounts and holds that requests make.
    pub accounts: AccountSettings,
}

impl Settings {
    /// How long an idempotency key is honoured at least.
    pub fn key_window(&self) -> Duration {
        Duration::from_hours(self.block.key_window_hours.into())
    }

    /// The fewest blocks that a lookup of keys searches. It counts blocks, so that no wrong
    /// clock can have a key forgotten. A new leader or a full block can seal before the interval is
    /// over, so there is a sixteenth to spare.
    pub fn key_window_blocks(&self) -> u64 {
        let window = self.key_window();
        let blocks = (window.as_millis() as u64).div_ceil(self.block.interval_ms.max(1).into());
        blocks.saturating_add(blocks.div_ceil(SPARE_PART))
    }

    /// The longest key window for which a lookup searches no more than so many `blocks`.
    pub fn key_window_hours_within(&self, blocks: u64) -> u32 {
        let counted = blocks.saturating_sub(blocks.div_ceil(SPARE_PART + 1));
        let length_ms = counted.saturating_mul(self.block.interval_ms.max(1).into());
        (length_ms / 3_600_000).try_into().unwrap_or(u32::MAX)
    }
}

/// The pace of the log and of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BlockSettings {
    /// The least time between two seals.
    pub interval_ms: u32,
    /// The least time between two rounds of the log, so that many orders share one sync.
    pub group_commit_us: u32,
    /// The same while the shard is busy, which is when a round holds several payments. It delays
    /// acknowledgements, but neither blocks nor reads.
    pub busy_group_commit_us: u32,
    /// How long an idempotency key is honoured at least. It seeds a new ledger's policy, which
    /// `kedge policy` changes. A member goes by the longer of the two. No block of this time is pruned,
    /// from a shard's first key on. With 0, payments by key are refused, and a retention may be as
    /// short as you like.
    pub key_window_hours: u32,
}

impl Default for BlockSettings {
    fn default() -> Self {
        Self {
            interval_ms: 500,
            group_commit_us: 2000,
            busy_group_commit_us: 16_000,
            key_window_hours: 7 * 24,
        }
    }
}

/// The accounts and holds that requests make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccountSettings {
    /// Leaders number new accounts and holds from here upwards. Keep your own numbers below it. It
    /// seeds a new ledger's policy, which `kedge policy` changes. A member goes by the higher of the two.
    pub first_dealt: u64,
    /// With this many holds live on a shard, no more are made.
    pub live_holds: u64,
}

impl Default for AccountSettings {
    fn default() -> Self {
        Self { first_dealt: 10_000_000_000, live_holds: 1 << 22 }
    }
}

/// Where backpressure sets in. All of it acts before an order is acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitSettings {
    /// Orders that are admitted and not yet acknowledged. More are refused.
    pub pending_orders: u64,
    /// Orders that wait for an earlier nonce, and how far ahead one may be. More are refused.
    pub early_orders: u64,
    /// How long an order waits for an earlier nonce before it is refused.
    pub early_ms: u32,
    /// The part of a proof's cost that grows with its block. It caps the orders in a block.
    pub transfer_proof_ms: u32,
    /// Blocks that are sealed and not anchored. With this many, the open block stays open.
    pub unanchored_blocks: u64,
    /// Bytes of inputs in blocks that are not yet archived. Past this, orders are refused.
    pub unanchored_bytes: u64,
    /// How long past its proof's cost a block may stay unanchored before orders are refused.
    pub unanchored_ms: u32,
    /// The provers count as starved of CPU when two are this late at once, or late by their proofs'
    /// whole cost if that is more.
    pub prover_lag_ms: u32,
    /// The most orders that the open block takes while the provers are starved.
    pub starved_orders: u64,
    /// Anchored receipts that one destination has not credited. Past this, payments to it are
    /// declined as busy.
    pub channel_receipts: u64,
    /// Receipts from one source that are fetched and wait for room in a block.
    pub window_receipts: u32,
    /// Clients that wait for a receipt to arrive. More are refused.
    pub awaited_deliveries: u64,
    /// Bytes of committed entries that wait to be applied. Past this, a member takes no more.
    pub backlog_bytes: u64,
    /// The most accounts that a move takes without copying them to its destination first.
    pub uncopied_accounts: u64,
    /// Room for accounts that have come and are not yet adopted. Past this, all are dropped.
    pub staged_accounts: u64,
}

impl Default for LimitSettings {
    fn default() -> Self {
        Self {
            pending_orders: 65_536,
            early_orders: 8192,
            early_ms: 250,
            transfer_proof_ms: 6000,
            unanchored_blocks: 16,
            unanchored_bytes: 96 << 20,
            unanchored_ms: 10_000,
            prover_lag_ms: 1000,
            starved_orders: 8192,
            channel_receipts: 65_536,
            window_receipts: 16_384,
            awaited_deliveries: 1 << 19,
            backlog_bytes: 128 << 20,
            uncopied_accounts: 65_536,
            staged_accounts: 1 << 23,
        }
    }
}

pub(crate) const fn millis(count: u32) -> Duration {
    Duration::from_millis(count as u64)
}
