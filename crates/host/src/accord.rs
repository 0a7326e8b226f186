//! The time and the key window, which a member takes from its committee and not from its own machine.
//!
//! Each reply to a probe has its sender's clock and setting. A member goes by the majority's, so that
//! neither one wrong clock nor one forgotten setting decides anything.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Level, MAJORITY, SEATS, Seat, Timestamp};
use kedge_wire::Readings;

use crate::Now;

/// What each colleague last replied.
#[derive(Default)]
pub(crate) struct Accord([Option<Reply>; SEATS]);

#[derive(Clone, Copy)]
struct Reply {
    asked_at: Moment,
    came_at: Moment,
    /// A colleague at a level without them is taken to agree with this member.
    readings: Option<Readings>,
}

/// A committee's key windows, in hours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyWindow {
    /// The longest that a majority has, or the member's own if that is longer. No lookup searches less.
    pub(crate) required_hours: u32,
    /// The longest that any member has. Lookups search as much of it as is left, and no more is pruned.
    pub(crate) longest_hours: u32,
}

impl Accord {
    /// Takes the reply to a probe that was sent at `asked_at`, while this member is at `level`.
    pub(crate) fn hear(
        &mut self,
        now: Moment,
        (seat, level): (Seat, Level),
        asked_at: Moment,
        readings: Option<Readings>,
    ) {
        // A colleague with an empty disk gives no readings until it has the roster.
        if readings.is_none() && level >= Level::STRICT {
            return;
        }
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

    /// The key window, once a majority is known. A member that is not known may have the longest.
    pub(crate) fn key_window(&self, own_hours: u32) -> Option<KeyWindow> {
        let count = self.members_known()?;
        let mut hours = [own_hours; SEATS];
        for (theirs, reply) in hours.iter_mut().zip(self.replies()) {
            *theirs = reply.readings.map_or(own_hours, |it| it.key_window_hours);
        }
        let hours = &mut hours[..count];
        hours.sort_unstable();
        Some(KeyWindow {
            required_hours: own_hours.max(hours[SEATS - MAJORITY]),
            longest_hours: *hours.last()?,
        })
    }

    /// The retention that the colleague in `seat` last told of.
    pub(crate) fn retention_blocks(&self, seat: Seat) -> Option<u64> {
        Some(self.0[seat.index()]?.readings?.retention_blocks)
    }

    /// Whether the colleague in `seat` last said that it lacks history.
    pub(crate) fn lacks_history(&self, seat: Seat) -> bool {
        self.0[seat.index()].and_then(|it| it.readings).is_some_and(|it| it.lacks_history)
    }

    /// Whether a member with no object store must take its committee to have one, once any colleague
    /// has replied. Two that have none outvote one that has, so one liar slows no ledger without a store.
    pub(crate) fn has_store(&self) -> Option<bool> {
        let heard = self.replies().count();
        let with = self.replies().filter(|it| it.readings.is_some_and(|it| it.has_store)).count();
        (heard > 0).then_some(with >= 2 || with == 1 && heard < MAJORITY)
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
            if let Some(readings) = reply.readings {
                *clock = later_by(readings.time, now.moment.since(read_at(reply)));
            }
        }
        clocks[..count].sort_unstable();
        clocks
    }

    /// The replies that count. Once a majority has readings, one without them is from before the level
    /// rose, and would be a second vote for this member's own.
    fn replies(&self) -> impl Iterator<Item = &Reply> {
        let all = || self.0.iter().flatten();
        let are_enough = all().filter(|it| it.readings.is_some()).count() >= MAJORITY - 1;
        all().filter(move |it| it.readings.is_some() || !are_enough)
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

    /// Colleagues with these clocks and windows, which were asked at 0 and heard at 10.
    fn heard(replies: impl IntoIterator<Item = (u64, u32)>) -> Accord {
        let mut accord = Accord::default();
        for (seat, (time, key_window_hours)) in Seat::ALL.into_iter().zip(replies) {
            let readings = Readings {
                time: Timestamp(time),
                key_window_hours,
                retention_blocks: 0,
                lacks_history: false,
                has_store: false,
            };
            accord.hear(at(10), (seat, Level::STRICT), at(0), Some(readings));
        }
        accord
    }

    #[test]
    fn a_minority_of_wrong_clocks_moves_the_time_by_no_more_than_a_round_trip() {
        let time = |own, others: &[u64]| {
            let now = Now { moment: at(20), wall: Timestamp(own) };
            heard(others.iter().map(|&it| (it, 0))).time(now).map(|it| it.0)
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

    /// UC2.
    #[test]
    fn one_colleagues_store_counts_until_two_others_say_that_they_have_none() {
        let has_store = |stores: &[bool]| {
            let mut accord = heard(stores.iter().map(|_| (0, 0)));
            for (reply, &has_store) in accord.0.iter_mut().flatten().zip(stores) {
                reply.readings.as_mut().unwrap().has_store = has_store;
            }
            accord.has_store()
        };
        assert_eq!(has_store(&[]), None);
        assert_eq!(has_store(&[false]), Some(false));
        assert_eq!(has_store(&[true]), Some(true));
        assert_eq!(has_store(&[true, false]), Some(true));
        assert_eq!(has_store(&[true, false, false]), Some(false));
        assert_eq!(has_store(&[true, true, false, false]), Some(true));
    }

    /// TT6.
    #[test]
    fn colleagues_with_empty_disks_lend_no_votes() {
        let mut accord = heard([(1000, 168)]);
        for &seat in &Seat::ALL[1..3] {
            accord.hear(at(10), (seat, Level::STRICT), at(0), None);
        }
        assert_eq!(accord.time(Now { moment: at(10), wall: Timestamp(0) }), None);
    }

    /// TT3.
    #[test]
    fn colleagues_that_stopped_before_the_level_rose_lend_no_votes() {
        let mut accord = heard([(1000, 168); 2]);
        for &seat in &Seat::ALL[2..4] {
            accord.hear(at(10), (seat, Level::BASE), at(0), None);
        }
        let now = |wall| Now { moment: at(10), wall: Timestamp(wall) };
        assert_eq!(accord.time(now(0)), Some(Timestamp(1000)));
        assert_eq!(accord.time_reached(now(9000)), Some(Timestamp(1000)));
        assert_eq!(accord.key_window(1).map(|it| it.required_hours), Some(168));
    }

    #[test]
    fn two_fast_clocks_let_no_key_lapse_whichever_majority_is_heard() {
        let reached = |own, others: &[u64]| {
            let now = Now { moment: at(10), wall: Timestamp(own) };
            heard(others.iter().map(|&it| (it, 0))).time_reached(now).map(|it| it.0)
        };
        assert_eq!(reached(9000, &[9000, 1000]), Some(1000));
        assert_eq!(reached(1000, &[9000, 9000]), Some(1000));
        assert_eq!(reached(9000, &[9000, 1000, 1000]), Some(1000));
        assert_eq!(reached(0, &[0, 1000, 1000, 1000]), Some(1000));
    }

    #[test]
    fn two_short_windows_shorten_nothing_whichever_majority_is_heard() {
        let window = |own, others: &[u32]| {
            let window = heard(others.iter().map(|&it| (0, it))).key_window(own)?;
            Some((window.required_hours, window.longest_hours))
        };
        assert_eq!(window(1, &[1]), None);
        assert_eq!(window(1, &[1, 168]), Some((168, 168)));
        assert_eq!(window(0, &[168, 1, 168, 168]), Some((168, 168)));
        assert_eq!(window(1, &[1, 720, 1, 1]), Some((1, 720)));
        assert_eq!(window(720, &[1, 1, 1, 1]), Some((720, 720)));
    }
}
