//! Loading a new checkpoint as a test, which otherwise only a start would do.
//!
//! Memory has no room for a second state. So a large one is loaded a *share* of its buckets at a time,
//! beside the next few checkpoints, and only the buckets' hashes are kept.

use std::io::{self, Read};

use kedge_committee::Position;
use kedge_ledger::{BucketId, BucketSummary, ThisThread};
use kedge_shard::CheckpointReader;
use kedge_store::{Checkpoints, StoreError};

use super::{StateSource, loader::in_batches};

/// A share is as large as the log between so many checkpoints, unless that would make too many.
const SHARE_LOGS: u64 = 2;
const MAX_SHARES: u64 = 32;

pub(crate) struct Trial {
    /// The checkpoint, which stays on the disk meanwhile.
    pub(super) position: Position,
    shares: usize,
    loaded: usize,
    summaries: Vec<(BucketId, BucketSummary)>,
    /// How much all its steps read together, at most.
    pub(super) cost_bytes: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Unfinished,
    Passed,
    Failed,
    /// The checkpoint has gone, or the device has failed and may work again.
    Untold,
}

impl Trial {
    pub(super) fn new(
        source: &StateSource,
        (position, size_bytes): (Position, u64),
        checkpoint_log_bytes: u64,
    ) -> Self {
        let share_bytes = checkpoint_log_bytes.max(1).saturating_mul(SHARE_LOGS);
        let origin_bytes = (source.holdings)(0, &mut []).unwrap_or(0);
        let shares = size_bytes.max(origin_bytes).div_ceil(share_bytes).clamp(1, MAX_SHARES);
        let cost_bytes = size_bytes.saturating_add(origin_bytes).saturating_mul(shares);
        Self { position, shares: shares as usize, loaded: 0, summaries: Vec::new(), cost_bytes }
    }

    /// How much one step reads, at most.
    pub(super) fn step_bytes(&self) -> u64 {
        self.cost_bytes.checked_div(self.shares as u64).unwrap_or(0)
    }

    /// Loads the next share.
    pub(super) fn step(&mut self, checkpoints: &Checkpoints, source: &StateSource) -> Verdict {
        let (nth, shares) = (self.loaded, self.shares);
        let wanted = move |bucket: BucketId| bucket.index().checked_rem(shares) == Some(nth);
        let load = |stream: &mut dyn Read| {
            let mut reader = CheckpointReader::new(source.origin_in(wanted));
            reader.keep_only(wanted);
            in_batches(stream, |batch| reader.push(batch, &ThisThread))?;
            reader.add_summaries(&mut self.summaries).map_err(io::Error::other)
        };
        self.loaded += 1;
        match checkpoints.read(self.position, load) {
            Ok(_) if self.loaded < self.shares => Verdict::Unfinished,
            Ok(true) => Verdict::Passed,
            Ok(false) | Err(StoreError::Damaged { .. } | StoreError::Contents { .. })
                if checkpoints.list().contains(&self.position) =>
            {
                Verdict::Failed
            }
            _ => Verdict::Untold,
        }
    }
}
