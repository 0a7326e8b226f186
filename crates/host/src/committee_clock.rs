//! The time, which a member takes from its committee and not from its own machine.
//!
//! Each reply to a probe has its sender's clock. A member goes by the majority's, so that one wrong
//! clock decides nothing.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{MAJORITY, SEATS, Seat, Timestamp};
use kedge_wire::Readings;

use crate::Now;

/// What each colleague last replied.
#[derive(Default)]
pub(crate) struct CommitteeClock([Option<Reply>; SEATS]);

#[derive(Clone, Copy)]
struct Reply {
    asked_at: Moment,
    came_at: Moment,
    readings: Readings,
}

impl CommitteeClock {
    /// Takes the reply to a probe that was sent at `asked_at`.
    pub(crate) fn hear(&mut self, now: Moment, seat: Seat, asked_at: Moment, readings: Readings) {
        let last = &mut self.0[seat.index()];
        // A reply from the future was meant for an earlier process.
        if asked_at <= now && last.is_none_or(|it| it.asked_at <= asked_at) {
            *last = Some(Reply { asked_at, came_at: now, readings });
        }
    }

    /// The median of the members' clocks, once a majority is known. A colleague's clock is known only
    /// to within a round trip, and as far as that leaves it open, this member's own clock decides.
    pub(crate) fn time(&self, now: Now) -> Option<Timestamp> {
        let count = self.members_known()?;
        let sorted = |read_at| self.sorted_clocks(now, count, read_at);
        let earliest = sorted(|reply| reply.came_at)[count.saturating_sub(1) / 2];
        let latest = sorted(|reply| reply.asked_at)[count / 2];
        Some(now.wall.max(earliest).min(latest))
    }

    /// The latest time that three members' clocks have all reached. Keys lapse by this, since the median
    /// is wrong if only three members are known and two of them are fast.
    pub(crate) fn time_reached(&self, now: Now) -> Option<Timestamp> {
        let count = self.members_known()?;
        Some(self.sorted_clocks(now, count, |reply| reply.came_at)[count.saturating_sub(MAJORITY)])
    }

    /// What each colleague that has replied last said.
    pub(crate) fn readings(&self) -> impl Iterator<Item = Readings> {
        self.replies().map(|it| it.readings)
    }

    /// The retention that the colleague in `seat` last told of.
    pub(crate) fn retention_blocks(&self, seat: Seat) -> Option<u64> {
        Some(self.0[seat.index()]?.readings.retention_blocks)
    }

    /// Whether the colleague in `seat` last said that it lacks history.
    pub(crate) fn lacks_history(&self, seat: Seat) -> bool {
        self.0[seat.index()].is_some_and(|it| it.readings.lacks_history)
    }

    /// The clocks of the `count` known members come first, if each colleague's was read at that moment.
    fn sorted_clocks(
        &self,
        now: Now,
        count: usize,
        read_at: fn(&Reply) -> Moment,
    ) -> [Timestamp; SEATS] {
        let mut clocks = [now.wall; SEATS];
        for (clock, reply) in clocks.iter_mut().zip(self.replies()) {
            *clock = later_by(reply.readings.time, now.moment.since(read_at(reply)));
        }
        clocks[..count].sort_unstable();
        clocks
    }

    fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.0.iter().flatten()
    }

    /// How many members are known, with this one, if they are a majority.
    fn members_known(&self) -> Option<usize> {
        Some(self.replies().count().saturating_add(1)).filter(|&it| it >= MAJORITY)
    }
}

fn later_by(time: Timestamp, elapsed: Duration) -> Timestamp {
    Timestamp(time.0.saturating_add(elapsed.as_micros() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(microseconds: u64) -> Moment {
        Moment(Duration::from_micros(microseconds))
    }

    /// Colleagues with these clocks, which were asked at 0 and heard at 10.
    fn heard(clocks: &[u64]) -> CommitteeClock {
        let mut committee_clock = CommitteeClock::default();
        for (seat, &time) in Seat::ALL.into_iter().zip(clocks) {
            let readings = Readings {
                time: Timestamp(time),
                key_window_hours: 0,
                retention_blocks: 0,
                lacks_history: false,
                has_store: false,
            };
            committee_clock.hear(at(10), seat, at(0), readings);
        }
        committee_clock
    }

    #[test]
    fn a_minority_of_wrong_clocks_moves_the_time_by_no_more_than_a_round_trip() {
        let time = |own, others: &[u64]| {
            let now = Now { moment: at(20), wall: Timestamp(own) };
            heard(others).time(now).map(|it| it.0)
        };
        assert_eq!(time(1015, &[1000]), None);
        for (wrong, nearest) in [(0, 1010), (u64::MAX, 1020)] {
            assert_eq!(time(wrong, &[1000, 1000]), Some(nearest));
            assert_eq!(time(wrong, &[1000, 1000, 1000]), Some(nearest));
            assert_eq!(time(wrong, &[wrong, 1000, 1000, 1000]), Some(nearest));
            assert_eq!(time(1015, &[wrong, 1000]), Some(1015));
            assert_eq!(time(1015, &[wrong, wrong, 1000, 1000]), Some(1015));
        }
    }

    #[test]
    fn two_fast_clocks_let_no_key_lapse_whichever_majority_is_heard() {
        let reached = |own, others: &[u64]| {
            let now = Now { moment: at(10), wall: Timestamp(own) };
            heard(others).time_reached(now).map(|it| it.0)
        };
        assert_eq!(reached(9000, &[9000, 1000]), Some(1000));
        assert_eq!(reached(1000, &[9000, 9000]), Some(1000));
        assert_eq!(reached(9000, &[9000, 1000, 1000]), Some(1000));
        assert_eq!(reached(0, &[0, 1000, 1000, 1000]), Some(1000));
    }
}
