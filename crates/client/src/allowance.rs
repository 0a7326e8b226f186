//! How much of a download is kept before it can be checked, and how long it may take.
//!
//! Nothing proves its size beforehand. So one that passes the limit is dropped, and the limit rises
//! only at every second such download. One member raises it alone only if no other has said in between
//! that it is busy, since the last member of a shard must still be able to give a backup.
//!
//! Its timeout runs from its last progress. A member makes progress only by getting further than it
//! has under the same limit, and a limit that it raised alone gives no time. So a liar's time runs out.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The first limit, which is about 150,000 accounts.
const FIRST_BYTES: usize = 8 << 20;
/// How many times higher each next limit is.
const GROWTH: usize = 16;
/// The least that counts as progress.
pub(crate) const STEP_BYTES: usize = 64 << 10;
/// How long the first attempt waits for each part or heartbeat.
const FIRST_SILENCE: Duration = Duration::from_secs(2);

/// The limit for all attempts at one download.
#[derive(Default)]
pub(crate) struct Allowance {
    limit: Mutex<Limit>,
    pace: Mutex<Pace>,
}

#[derive(Default)]
struct Pace {
    /// The most steps that each member has sent in one attempt, since the limit last rose.
    steps: BTreeMap<NodeId, usize>,
    last_progress: Option<Instant>,
    is_raised_alone: bool,
    /// How many attempts have been given up while they waited for a part.
    silences: u32,
}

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
        Self {
            limit: Mutex::new(Limit { rises: usize::BITS, ..Limit::default() }),
            ..Self::default()
        }
    }

    /// Whether an attempt at `member` may go on that has come to `bytes`.
    pub(crate) fn admits(&self, member: NodeId, bytes: usize) -> bool {
        let (mut limit, mut pace) = (self.limit.lock(), self.pace.lock());
        if bytes <= FIRST_BYTES.saturating_mul(GROWTH.saturating_pow(limit.rises)) {
            pace.note(member, bytes / STEP_BYTES);
            return true;
        }
        let rises = limit.rises;
        *limit = match limit.passed_by {
            Some(first) if first != member || !limit.awaits_another => {
                (pace.steps, pace.is_raised_alone) = (BTreeMap::new(), first == member);
                Limit { rises: rises + 1, ..Limit::default() }
            }
            _ => Limit { rises, passed_by: Some(member), awaits_another: false },
        };
        false
    }

    pub(crate) fn note_busy(&self, member: NodeId) {
        let mut limit = self.limit.lock();
        limit.awaits_another |= limit.passed_by != Some(member);
    }

    pub(crate) fn last_progress(&self) -> Option<Instant> {
        self.pace.lock().last_progress
    }

    /// How long an attempt may wait for one part. It doubles after each that has waited in vain,
    /// since the link may be too slow to carry a part in that time.
    pub(crate) fn silence(&self) -> Duration {
        FIRST_SILENCE.saturating_mul(2u32.saturating_pow(self.pace.lock().silences))
    }

    pub(crate) fn note_silence(&self) {
        self.pace.lock().silences += 1;
    }
}

impl Pace {
    fn note(&mut self, member: NodeId, steps: usize) {
        let most = self.steps.entry(member).or_default();
        if steps > *most && !self.is_raised_alone {
            (*most, self.last_progress) = (steps, Some(Instant::now()));
        }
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

    #[tokio::test(start_paused = true)]
    async fn a_lone_member_gains_no_time_by_repeating_itself_or_by_raising_the_limit() {
        let (allowance, node) = (Allowance::default(), "shard-0-0".parse().unwrap());
        allowance.admits(node, FIRST_BYTES);
        let first = allowance.last_progress().unwrap();
        tokio::time::advance(FIRST_SILENCE).await;
        for times in 1..=4 {
            allowance.admits(node, times * FIRST_BYTES);
            assert_eq!(allowance.last_progress(), Some(first));
        }
    }
}
