//! Backing off from an overloaded shard, so that busy payers give way to the others.
//!
//! A block that has no room for a busy payer's batch usually has some for a small one. So that refusal
//! pauses only the busy payers, and their batches shrink until one no longer fills a block by itself.

mod uplink;

use std::time::Duration;

use kedge_ledger::MAX_BATCH;
use kedge_service::{Overload, Refusal};

use self::uplink::Uplink;
use crate::Time;

/// The shortest pause, and the longest that a member's word can cause.
const PAUSES: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(500));
const MIN_WEIGHT: u64 = 256;
/// What each batch that is taken adds to the weight of later ones. Each spell of overload halves it.
const WEIGHT_STEP: u64 = 16;

pub(crate) struct Congestion {
    paused_until: Time,
    busy_paused_until: Time,
    busy_weight: u64,
    /// Whether the last refusal was for load, which fewer reads would ease.
    is_for_load: bool,
    has_succeeded: bool,
    pub(crate) uplink: Uplink,
}

impl Default for Congestion {
    fn default() -> Self {
        let (paused_until, busy_paused_until) = Default::default();
        Self {
            paused_until,
            busy_paused_until,
            busy_weight: MAX_BATCH as u64,
            is_for_load: false,
            has_succeeded: true,
            uplink: Uplink::default(),
        }
    }
}

impl Congestion {
    pub(crate) fn is_overloaded(&self, now: Time) -> bool {
        self.is_for_load && now < self.busy_paused_until
    }

    pub(crate) fn opens_at(&self, is_busy: bool) -> Time {
        if is_busy { self.busy_paused_until } else { self.paused_until }
    }

    pub(crate) fn most_weight(&self, is_busy: bool) -> u64 {
        if is_busy { self.busy_weight } else { MAX_BATCH as u64 }
    }

    pub(crate) fn note_success(&mut self) {
        self.has_succeeded = true;
        self.busy_weight = (self.busy_weight + WEIGHT_STEP).min(MAX_BATCH as u64);
    }

    pub(crate) fn note_refusal(
        &mut self,
        now: Time,
        (refusal, retry_after): (Refusal, Duration),
        is_busy: bool,
    ) {
        self.is_for_load = matches!(
            refusal,
            Refusal::Overloaded { cause: Overload::Queue | Overload::BlockFull, .. }
        );
        let mut pause = retry_after.clamp(PAUSES.0, PAUSES.1);
        if !is_busy {
            // The other payers try again first, and so come first in the next block.
            self.paused_until = now + pause / 2;
            pause = pause / 2 + PAUSES.0;
        }
        self.busy_paused_until = self.busy_paused_until.max(now + pause);
        if std::mem::take(&mut self.has_succeeded) {
            self.busy_weight = (self.busy_weight / 2).max(MIN_WEIGHT);
        }
    }
}
