//! When the leader writes to the log.
//!
//! A round costs the committee eight messages and five syncs, however little is in it. So orders,
//! credits and settlements all go together, and the next round waits for the last to be committed.
//! A committee that is short of processor time thus makes fewer and larger rounds by itself.
//!
//! Under load, rounds keep a steady **beat**, so that tellers can time their frames for them, and reads
//! share them. That delays no seal, and no credits unless they come often. A lone payment waits for nothing.

use std::time::Duration;

use kedge_committee::{Committee, LogIndex, Moment};

use crate::BlockSettings;

/// A round waits for the one before it for at most this many of the shorter gaps, so that members
/// who are far apart have several on their way.
const PATIENCE: u32 = 4;
/// A round with this many operations shows that the shard is busy.
const BUSY_OPERATIONS: u64 = 4;
/// Credits hurry no round if others came within this many beats.
const CREDITS_SPELL: u32 = 4;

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
    /// When the last began.
    began: Moment,
    /// Until when the shard counts as busy. One thin round does not end that.
    busy_until: Moment,
    /// Until when credits wait for the beat.
    spell_ends: Moment,
    /// The earliest time for the next, once the last is committed.
    soonest: Moment,
    /// The earliest time for the next, unless more is committed before.
    pub(super) next: Moment,
}

impl Rounds {
    pub(super) fn new(settings: &BlockSettings) -> Self {
        let gap = Duration::from_micros(settings.group_commit_us.into());
        let busy_gap = Duration::from_micros(settings.busy_group_commit_us.into()).max(gap);
        let (last, began, busy_until, spell_ends, soonest, next) = Default::default();
        Self { gap, busy_gap, last, began, busy_until, spell_ends, soonest, next }
    }

    /// Notes what is waiting. The first credits of a spell get a round as soon as an idle shard's would.
    pub(super) fn look(&mut self, operations: u64, has_credits: bool) -> Waiting {
        if has_credits && self.began >= self.spell_ends {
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
        if waiting.operations >= BUSY_OPERATIONS {
            self.busy_until = now + self.busy_gap * 3 / 2;
        }
        if waiting.has_credits {
            self.spell_ends = now + self.busy_gap * CREDITS_SPELL;
        }
        let is_busy = now < self.busy_until;
        self.began = now;
        self.soonest = if is_busy { self.beat_after(now) } else { now + self.gap };
        self.next = self.soonest.max(now + self.gap * PATIENCE);
        is_busy
    }

    /// The first beat that is over a quarter of a beat away. A round that is late or early does not move it.
    fn beat_after(&self, now: Moment) -> Moment {
        let latest = (now + self.busy_gap * 5 / 4).0;
        let excess_ns = latest.as_nanos().checked_rem(self.busy_gap.as_nanos()).unwrap_or(0);
        Moment(latest.saturating_sub(Duration::from_nanos(excess_ns as u64))).max(now + self.gap)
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

    /// When rounds begin, if the leader looks at these `times`, and finds so many operations and any credits.
    fn begun_ms(times: impl Iterator<Item = u32>, found: fn(u32) -> (u64, bool)) -> Vec<u32> {
        let mut rounds = Rounds::new(&BlockSettings::default());
        let is_round = |&ms: &u32| {
            let (now, last) = (Moment(millis(ms)), LogIndex(ms.into()));
            let (operations, has_credits) = found(ms);
            let waiting = rounds.look(operations, has_credits);
            let is_due = rounds.is_due(now, last);
            rounds.begin(now, waiting, last.next());
            is_due
        };
        times.filter(is_round).collect()
    }

    #[test]
    fn credits_hurry_a_busy_shard_unless_they_come_often() {
        assert_eq!(begun_ms(0..60, |ms| (40, ms >= 20)), [0, 16, 20, 32, 48]);
        let bursts = begun_ms(0..120, |ms| (40, [20, 55, 100].contains(&ms)));
        assert_eq!(bursts, [0, 16, 20, 32, 48, 64, 80, 96, 100, 112]);
    }

    #[test]
    fn neither_a_late_round_nor_one_thin_one_moves_the_beat() {
        assert_eq!(
            begun_ms((0..70).filter(|ms| ms % 5 == 0), |_| (40, false)),
            [0, 20, 35, 50, 65]
        );
        let thin = |ms| (if ms == 16 || ms >= 48 { 1 } else { 40 }, false);
        assert_eq!(begun_ms(0..70, thin), [0, 16, 32, 48, 64, 66, 68]);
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
