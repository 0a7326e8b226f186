//! The final records that lookups of large batches have found. A resend goes on from these, so attempts
//! that are each too short still settle a batch between them.

use std::{
    mem,
    time::{Duration, Instant},
};

use kedge_ledger::{MAX_BATCH, OrderId};
use rustc_hash::FxHashMap;

use super::batch::Found;

/// The most records in one generation, and how long it lasts. The one before it is kept too.
const GENERATION_RECORDS: usize = 2 * MAX_BATCH;
const GENERATION: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct LookupProgress {
    newer: FxHashMap<OrderId, Found>,
    older: FxHashMap<OrderId, Found>,
    began_at: Option<Instant>,
}

impl LookupProgress {
    pub(super) fn get(&mut self, id: OrderId) -> Option<Found> {
        self.age();
        let found = *self.newer.get(&id).or(self.older.get(&id))?;
        self.newer.insert(id, found);
        Some(found)
    }

    /// A record that is not final is left out, since a loss of blocks can free its nonce.
    pub(super) fn keep(&mut self, id: OrderId, found: Found) {
        if found.recorded.anchored.is_some() {
            self.age();
            self.newer.insert(id, found);
        }
    }

    fn age(&mut self) {
        let age = self.began_at.get_or_insert_with(Instant::now).elapsed();
        if age >= 2 * GENERATION {
            self.newer.clear();
        }
        if age >= GENERATION || self.newer.len() >= GENERATION_RECORDS {
            self.older = mem::take(&mut self.newer);
            self.began_at = Some(Instant::now());
        }
    }
}
