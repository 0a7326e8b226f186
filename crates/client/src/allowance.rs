//! How much of a download is kept before it can be checked.
//!
//! Nothing proves its size beforehand. So one that passes the limit is dropped, and the limit rises
//! only at every second such download. One member raises it alone only if no other has said in between
//! that it is busy, since the last member of a shard must still be able to give a backup.

use kedge_ledger::NodeId;
use parking_lot::Mutex;

/// The first limit, which is about 150,000 accounts.
const FIRST_BYTES: usize = 8 << 20;
/// How many times higher each next limit is.
const GROWTH: usize = 16;

/// The limit for all attempts at one download.
#[derive(Default)]
pub(crate) struct Allowance(Mutex<Limit>);

#[derive(Default)]
struct Limit {
    rises: u32,
    /// The member whose download has passed it.
    passed_by: Option<NodeId>,
    /// Whether another has said since then that it is busy, and so will be able to answer.
    awaits_another: bool,
}

impl Allowance {
    /// For a caller that has named the member, and takes its word.
    pub(crate) fn boundless() -> Self {
        Self(Mutex::new(Limit { rises: usize::BITS, ..Limit::default() }))
    }

    /// Whether an attempt at `member` may go on that has come to `bytes`.
    pub(crate) fn admits(&self, member: NodeId, bytes: usize) -> bool {
        let mut limit = self.0.lock();
        if bytes <= FIRST_BYTES.saturating_mul(GROWTH.saturating_pow(limit.rises)) {
            return true;
        }
        let rises = limit.rises;
        *limit = match limit.passed_by {
            Some(first) if first != member || !limit.awaits_another => {
                Limit { rises: rises + 1, ..Limit::default() }
            }
            _ => Limit { rises, passed_by: Some(member), awaits_another: false },
        };
        false
    }

    pub(crate) fn note_busy(&self, member: NodeId) {
        let mut limit = self.0.lock();
        limit.awaits_another |= limit.passed_by != Some(member);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_download_is_kept_once_two_have_been_as_long() {
        let (allowance, node) = (Allowance::default(), "shard-0-0".parse().unwrap());
        assert_eq!([(); 3].map(|()| allowance.admits(node, FIRST_BYTES + 1)), [false, false, true]);
        assert!(!allowance.admits(node, FIRST_BYTES * GROWTH + 1));
        assert!(Allowance::boundless().admits(node, usize::MAX));
    }
}
