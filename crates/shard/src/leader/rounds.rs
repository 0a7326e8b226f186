//! When the leader writes to the log.
//!
//! A round costs the committee eight messages and five syncs, however little is in it. So orders,
//! credits and settlements all go together, and the next round waits for the last to be committed.
//! A committee that is short of processor time thus makes fewer and larger rounds by itself.
//!
//! Under load, rounds are further apart, and reads share them. That delays no seal, and no credits
//! unless they come all the time. A lone payment waits for nothing.

use std::time::Duration;

use kedge_committee::{Committee, LogIndex, Moment};

use crate::BlockSettings;

/// A round waits for the one before it for at most this many of the shorter gaps, so that members
/// who are far apart have several on their way.
const PATIENCE: u32 = 4;
/// A round with this many operations shows that the shard is busy.
const BUSY_OPERATIONS: u64 = 4;

/// What waits for a round.
#[derive(Clone, Copy, Default)]
pub(super) struct Waiting {
    /// Those of orders.
    operations: u64,
    has_credits: bool,
}

pub(super) struct Rounds {
    /// The least time between two, and the same while the shard is busy.
    gap: Duration,
    busy_gap: Duration,
    /// Where the log ends.
    last: LogIndex,
    /// When the last began, and whether it had credits.
    began: Moment,
    had_credits: bool,
    is_busy: bool,
    /// The earliest time for the next, once the last is committed.
    soonest: Moment,
    /// The earliest time for the next, unless more is committed before.
    pub(super) next: Moment,
}

impl Rounds {
    pub(super) fn new(settings: &BlockSettings) -> Self {
        let gap = Duration::from_micros(settings.group_commit_us.into());
        let busy_gap = Duration::from_micros(settings.busy_group_commit_us.into()).max(gap);
        let (last, began, had_credits, is_busy, soonest, next) = Default::default();
        Self { gap, busy_gap, last, began, had_credits, is_busy, soonest, next }
    }

    /// Notes what is waiting. The first credits of a spell get a round as soon as an idle shard's would.
    pub(super) fn look(&mut self, operations: u64, has_credits: bool) -> Waiting {
        if has_credits && !self.had_credits {
            self.soonest = self.began + self.gap;
            self.next = self.next.min(self.began + self.gap * PATIENCE);
        }
        Waiting { operations, has_credits }
    }

    /// After a pause one is due at once, so a lone order does not wait.
    pub(super) fn is_due(&mut self, now: Moment, committed: LogIndex) -> bool {
        if committed >= self.last {
            self.next = self.soonest;
        }
        self.next <= now
    }

    /// Notes what has been proposed, and what was `waiting` for a round before that.
    pub(super) fn note(&mut self, now: Moment, waiting: Waiting, committee: &mut Committee) {
        if self.begin(now, waiting, committee.last()) {
            committee.expect_entries(now, self.soonest);
        }
    }

    /// Tells whether a busy round has begun. Only if a round was due has a longer log begun one. Parcels
    /// and full pieces go in between, and a stream of them must not keep putting the next round off.
    fn begin(&mut self, now: Moment, waiting: Waiting, last: LogIndex) -> bool {
        if last <= std::mem::replace(&mut self.last, last) || now < self.next {
            return false;
        }
        // A round that was hurried has had less time to fill.
        let was_hurried = waiting.has_credits && now < self.began + self.busy_gap && self.is_busy;
        self.is_busy = waiting.operations >= BUSY_OPERATIONS || (was_hurried && !self.had_credits);
        (self.began, self.had_credits) = (now, waiting.has_credits);
        self.soonest = now + if self.is_busy { self.busy_gap } else { self.gap };
        self.next = self.soonest.max(now + self.gap * PATIENCE);
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::millis;

    /// When the round after one of so many `operations` is due, if that one commits at `commit_ms`.
    fn wait_ms(operations: u64, commit_ms: u32) -> Option<u32> {
        let mut rounds = Rounds::new(&BlockSettings::default());
        rounds.begin(Moment::default(), Waiting { operations, has_credits: false }, LogIndex(1));
        (0..).find(|&ms| rounds.is_due(Moment(millis(ms)), LogIndex((ms >= commit_ms).into())))
    }

    #[test]
    fn a_round_waits_for_the_gap_and_for_the_last_commit_but_not_for_long() {
        assert_eq!([1, 5, 80].map(|commit_ms| wait_ms(1, commit_ms)), [2, 5, 8].map(Some));
    }

    #[test]
    fn a_busy_shard_makes_a_round_every_16_ms_however_far_apart_its_members_are() {
        assert_eq!([1, 5, 80].map(|commit_ms| wait_ms(40, commit_ms)), [16, 16, 16].map(Some));
    }

    #[test]
    fn credits_hurry_a_busy_shard_unless_they_come_all_the_time() {
        let mut rounds = Rounds::new(&BlockSettings::default());
        let is_round = |&ms: &u32| {
            let (now, last, has_credits) = (Moment(millis(ms)), LogIndex(ms.into()), ms >= 20);
            let waiting = rounds.look(40, has_credits);
            let is_due = rounds.is_due(now, last);
            rounds.begin(now, waiting, last.next());
            is_due
        };
        assert_eq!(Vec::from_iter((0..60).filter(is_round)), [0, 16, 20, 36, 52]);
    }

    #[test]
    fn entries_between_rounds_do_not_put_the_next_one_off() {
        let mut rounds = Rounds::new(&BlockSettings::default());
        let is_round = |&ms: &u32| {
            let (now, last) = (Moment(millis(ms)), LogIndex(ms.into()));
            let is_due = rounds.is_due(now, last);
            rounds.begin(now, Waiting::default(), last.next());
            is_due
        };
        assert_eq!(Vec::from_iter((0..7).filter(is_round)), [0, 2, 4, 6]);
    }
}
