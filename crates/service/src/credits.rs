//! Which receipts a shard has credited, in a form whose size does not grow with their number.
//!
//! A channel delivers in order, and nearly every receipt is simply credited. So a range for each source
//! and a few exceptions tell the status of any recent payment between shards.

use std::ops::Range;

use kedge_ledger::{Sequence, ShardId};

use crate::Arrival;

/// The most exceptions in a [`CreditedRange`]. It begins after any earlier ones.
pub const MAX_EXCEPTIONS: usize = 32;

/// The channels that have delivered anything since the version that was asked about.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CreditReport {
    /// See [`Finality::rebuilds`](crate::Finality::rebuilds). Reports that differ in it do not add up.
    pub rebuilds: u32,
    /// How far the member had executed its log. Ask for what has changed since this.
    pub version: u64,
    /// Each replaces what was known of its source.
    pub ranges: Vec<CreditedRange>,
}

/// The latest receipts from one source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CreditedRange {
    /// The shard that sent them.
    pub source: ShardId,
    /// No later receipt has arrived. It says nothing of earlier ones.
    pub sequences: Range<u64>,
    /// Those that were not credited for good when they arrived.
    pub exceptions: Vec<u64>,
}

impl CreditedRange {
    /// Whether a receipt is credited or pending. It gives `None` for an exception, or one before the range.
    pub fn arrival(&self, Sequence(sequence): Sequence) -> Option<Arrival> {
        if sequence >= self.sequences.end {
            return Some(Arrival::Pending);
        }
        let is_credited = sequence >= self.sequences.start && !self.exceptions.contains(&sequence);
        is_credited.then_some(Arrival::Credited)
    }
}
