//! How much of a download is kept before it can be checked, and how long it may take.
//!
//! Nothing proves its size beforehand. So one that passes the limit is dropped, and the limit rises
//! only once two members have passed it. The last member of a shard must still be able to give a backup.
//! So if no other has said that it is busy, one may go on alone, to a size that the caller has chosen.
//!
//! Its timeout runs from its last progress. A member makes progress only by getting further than it
//! has under the same limit. So a liar's time runs out.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The first limit, which is about 150,000 accounts.
const FIRST_BYTES: usize = 8 << 20;
/// The most that one member alone may send, unless the caller says otherwise.
pub(crate) const LONE_BYTES: usize = 2 * FIRST_BYTES;
/// How many times higher each next limit is.
const GROWTH: usize = 16;
/// The least that counts as progress.
pub(crate) const STEP_BYTES: usize = 64 << 10;
/// How long the first attempt waits for each part or heartbeat.
const FIRST_SILENCE: Duration = Duration::from_secs(2);

/// The limit for all attempts at one download.
pub(crate) struct Allowance {
    lone_bytes: usize,
    limit: Mutex<Limit>,
    pace: Mutex<Pace>,
}

#[derive(Default)]
struct Pace {
    /// The most steps that each member has sent in one attempt, since the limit last rose.
    steps: BTreeMap<NodeId, usize>,
    last_progress: Option<Instant>,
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
    /// Whether one member has passed it twice, with no word from another.
    is_alone: bool,
}

impl Allowance {
    pub(crate) fn new(lone_bytes: usize) -> Self {
        Self { lone_bytes, limit: Mutex::default(), pace: Mutex::default() }
    }

    /// For a caller that has named the member, and takes its word.
    pub(crate) fn boundless() -> Self {
        let limit = Mutex::new(Limit { is_alone: true, ..Limit::default() });
        Self { limit, ..Self::new(usize::MAX) }
    }

    /// Whether an attempt at `member` may go on that has come to `bytes`.
    pub(crate) fn admits(&self, member: NodeId, bytes: usize) -> bool {
        let (mut limit, mut pace) = (self.limit.lock(), self.pace.lock());
        if bytes <= FIRST_BYTES.saturating_mul(GROWTH.saturating_pow(limit.rises))
            || (limit.is_alone && bytes <= self.lone_bytes)
        {
            pace.note(member, bytes / STEP_BYTES);
            return true;
        }
        let awaited_another = std::mem::take(&mut limit.awaits_another);
        match limit.passed_by.take() {
            Some(first) if first != member => limit.rises += 1,
            Some(_) if !awaited_another && !limit.is_alone => limit.is_alone = true,
            _ => {
                limit.passed_by = Some(member);
                return false;
            }
        }
        pace.steps.clear();
        false
    }

    /// The member that has sent more than one alone may, if no other has borne that out.
    pub(crate) fn overrun_by(&self) -> Option<NodeId> {
        let limit = self.limit.lock();
        limit.passed_by.filter(|_| limit.is_alone)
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
        if steps > *most {
            (*most, self.last_progress) = (steps, Some(Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members() -> [NodeId; 2] {
        ["shard-0-0", "shard-0-1"].map(|it| it.parse().unwrap())
    }

    #[test]
    fn a_long_download_is_kept_once_two_have_been_as_long() {
        let (allowance, [one, other]) = (Allowance::new(LONE_BYTES), members());
        let admits = |node| allowance.admits(node, FIRST_BYTES * GROWTH);
        assert_eq!([one, other, one].map(admits), [false, false, true]);
        assert!(!allowance.admits(one, FIRST_BYTES * GROWTH + 1));
        assert!(Allowance::boundless().admits(one, usize::MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_member_gains_room_and_time_only_up_to_the_size_that_is_chosen() {
        let (most, [node, _]) = (100 * FIRST_BYTES, members());
        let allowance = Allowance::new(most);
        assert_eq!([(); 3].map(|()| allowance.admits(node, FIRST_BYTES + 1)), [false, false, true]);
        tokio::time::advance(FIRST_SILENCE).await;
        assert!(allowance.admits(node, most) && allowance.overrun_by().is_none());
        let last = Instant::now();
        tokio::time::advance(FIRST_SILENCE).await;
        for _ in 0..4 {
            assert!(allowance.admits(node, most) && !allowance.admits(node, most + 1));
            assert_eq!(
                (allowance.last_progress(), allowance.overrun_by()),
                (Some(last), Some(node))
            );
        }
    }
}
