//! The keys that were lately answered as credited. No later status check may say otherwise.

use std::sync::atomic::{AtomicU64, Ordering};

use super::call::Key;

/// Enough for several seconds of the most that one generator sends.
const SLOTS: usize = 1 << 20;

/// A key takes the place of an earlier one in its slot, whose check then goes unjudged.
pub(super) struct CreditedKeys(Vec<AtomicU64>);

impl CreditedKeys {
    pub(super) fn new() -> Self {
        Self((0..SLOTS).map(|_| AtomicU64::new(0)).collect())
    }

    pub(super) fn insert(&self, key: Key) {
        self.slot(key).store(key.fingerprint(), Ordering::Release);
    }

    pub(super) fn contains(&self, key: Key) -> bool {
        self.slot(key).load(Ordering::Acquire) == key.fingerprint()
    }

    fn slot(&self, key: Key) -> &AtomicU64 {
        &self.0[key.fingerprint() as usize % SLOTS]
    }
}
