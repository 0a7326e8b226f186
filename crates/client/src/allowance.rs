//! How much of a download is kept before it can be checked.
//!
//! Nothing proves its size beforehand. So one that passes the limit is dropped, and the limit rises
//! only at every second such download. Members are asked in turn, so a liar raises it alone only
//! while no other member can answer.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The first limit, which is about 150,000 accounts.
const FIRST_BYTES: usize = 8 << 20;
/// How many times higher each next limit is.
const GROWTH: usize = 16;

/// The limit for all attempts at one download.
#[derive(Default)]
pub(crate) struct Allowance {
    passes: AtomicU32,
}

impl Allowance {
    /// For a caller that has named the member, and takes its word.
    pub(crate) fn boundless() -> Self {
        Self { passes: AtomicU32::new(2 * usize::BITS) }
    }

    /// Whether an attempt may go on that has come to `bytes`.
    pub(crate) fn admits(&self, bytes: usize) -> bool {
        let rises = self.passes.load(Relaxed) / 2;
        let is_within = bytes <= FIRST_BYTES.saturating_mul(GROWTH.saturating_pow(rises));
        self.passes.fetch_add(u32::from(!is_within), Relaxed);
        is_within
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_download_is_kept_once_two_have_been_as_long() {
        let allowance = Allowance::default();
        assert_eq!([(); 3].map(|()| allowance.admits(FIRST_BYTES + 1)), [false, false, true]);
        assert!(!allowance.admits(FIRST_BYTES * GROWTH + 1));
        assert!(Allowance::boundless().admits(usize::MAX));
    }
}
