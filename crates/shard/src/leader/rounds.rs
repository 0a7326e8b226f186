//! When the leader writes to the log.
//!
//! A round costs the committee eight messages and five syncs, however little is in it. So orders,
//! credits and settlements all go together, and the next round waits for the last to be committed.
//! A committee that is short of processor time thus makes fewer and larger rounds by itself.
//!
//! Under load, rounds are further apart, and reads share them. A lone payment waits for nothing.

use std::time::Duration;

use kedge_committee::{Committee, LogIndex, Moment};

use crate::BlockSettings;

/// A round waits for the one before it for at most this many of the shorter gaps, so that members
/// who are far apart have several on their way.
const PATIENCE: u32 = 4;
/// A round with this many operations shows that the shard is busy.
const BUSY_OPERATIONS: u64 = 4;

pub(super) struct Rounds {
    /// The least time between two, and the same while the shard is busy.
    gap: Duration,
    busy_gap: Duration,
    /// Where the log ends.
    last: LogIndex,
    /// The earliest time for the next, once the last is committed.
    soonest: Moment,
    /// The earliest time for the next, unless more is committed before.
    pub(super) next: Moment,
}

impl Rounds {
    pub(super) fn new(settings: &BlockSettings) -> Self {
        let gap = Duration::from_micros(settings.group_commit_us.into());
        let busy_gap = Duration::from_micros(settings.busy_group_commit_us.into()).max(gap);
        let (last, soonest, next) = Default::default();
        Self { gap, busy_gap, last, soonest, next }
    }

    /// After a pause one is due at once, so a lone order does not wait.
    pub(super) fn is_due(&mut self, now: Moment, committed: LogIndex) -> bool {
        if committed >= self.last {
            self.next = self.soonest;
        }
        self.next <= now
    }

    /// Notes what has been proposed, of which so many `operations` were waiting for a round.
    pub(super) fn note(&mut self, now: Moment, operations: u64, committee: &mut Committee) {
        if self.begin(now, operations, committee.last()) {
            committee.expect_entries(now, self.soonest);
        }
    }

    /// Tells whether a busy round has begun. Only if a round was due has a longer log begun one. Parcels
    /// and full pieces go in between, and a stream of them must not keep putting the next round off.
    fn begin(&mut self, now: Moment, operations: u64, last: LogIndex) -> bool {
        if last <= std::mem::replace(&mut self.last, last) || now < self.next {
            return false;
        }
        let is_busy = operations >= BUSY_OPERATIONS;
        self.soonest = now + if is_busy { self.busy_gap } else { self.gap };
        self.next = self.soonest.max(now + self.gap * PATIENCE);
        is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::millis;

    /// When the round after one of so many `operations` is due, if that one commits at `commit_ms`.
    fn wait_ms(operations: u64, commit_ms: u32) -> Option<u32> {
        let mut rounds = Rounds::new(&BlockSettings::default());
        rounds.begin(Moment::default(), operations, LogIndex(1));
        (0..).find(|&ms| rounds.is_due(Moment(millis(ms)), LogIndex((ms >= commit_ms).into())))
    }

    #[test]
    fn a_round_waits_for_the_gap_and_for_the_last_commit_but_not_for_long() {
        assert_eq!([1, 5, 80].map(|commit_ms| wait_ms(1, commit_ms)), [2, 5, 8].map(Some));
    }

    #[test]
    fn a_busy_shard_makes_a_round_every_8_ms_however_far_apart_its_members_are() {
        assert_eq!([1, 5, 80].map(|commit_ms| wait_ms(40, commit_ms)), [8, 8, 8].map(Some));
    }

    #[test]
    fn entries_between_rounds_do_not_put_the_next_one_off() {
        let mut rounds = Rounds::new(&BlockSettings::default());
        let is_round = |&ms: &u32| {
            let (now, last) = (Moment(millis(ms)), LogIndex(ms.into()));
            let is_due = rounds.is_due(now, last);
            rounds.begin(now, 1, last.next());
            is_due
        };
        assert_eq!(Vec::from_iter((0..7).filter(is_round)), [0, 2, 4, 6]);
    }
}
