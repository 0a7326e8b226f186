//! When the leader writes to the log.
//!
//! A round costs the committee eight messages and five syncs, however little is in it. So orders,
//! credits and settlements all go together, and the next round waits for the last to be committed.
//! A committee that is short of processor time thus makes fewer and larger rounds by itself.

use std::time::Duration;

use kedge_committee::{LogIndex, Moment};

/// A round waits for the one before it for at most this many gaps, so that members who are far
/// apart have several on their way.
const PATIENCE: u32 = 4;

pub(super) struct Rounds {
    /// The least time between two.
    gap: Duration,
    /// When the last one began, and where the log ends.
    began: Moment,
    last: LogIndex,
    /// The earliest time for the next, unless more is committed before.
    pub(super) next: Moment,
}

impl Rounds {
    pub(super) fn new(gap: Duration) -> Self {
        Self { gap, began: Moment::default(), last: LogIndex::default(), next: Moment::default() }
    }

    /// After a pause one is due at once, so a lone order does not wait.
    pub(super) fn is_due(&mut self, now: Moment, committed: LogIndex) -> bool {
        if committed >= self.last {
            self.next = self.next.min(self.began + self.gap);
        }
        self.next <= now
    }

    /// Notes where the log ends. Only if a round was due has a longer log begun one. Parcels and full
    /// pieces go in between, and a stream of them must not keep putting the next round off.
    pub(super) fn note(&mut self, now: Moment, last: LogIndex) {
        if last > self.last && self.next <= now {
            (self.began, self.next) = (now, now + self.gap * PATIENCE);
        }
        self.last = last;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::millis;

    #[test]
    fn a_round_waits_for_the_gap_and_for_the_last_commit_but_not_for_long() {
        let wait_ms = |commit_ms| {
            let mut rounds = Rounds::new(millis(2));
            rounds.note(Moment::default(), LogIndex(1));
            (0..).find(|&ms| rounds.is_due(Moment(millis(ms)), LogIndex((ms >= commit_ms).into())))
        };
        assert_eq!([1, 5, 80].map(wait_ms), [2, 5, 8].map(Some));
    }

    #[test]
    fn entries_between_rounds_do_not_put_the_next_one_off() {
        let mut rounds = Rounds::new(millis(2));
        let is_round = |&ms: &u32| {
            let (now, last) = (Moment(millis(ms)), LogIndex(ms.into()));
            let is_due = rounds.is_due(now, last);
            rounds.note(now, last.next());
            is_due
        };
        assert_eq!(Vec::from_iter((0..7).filter(is_round)), [0, 2, 4, 6]);
    }
}
