//! Finding the member of a committee that answers reads soonest, with no setting and no extra calls.
//!
//! While reads are slow enough to have crossed a wide link, one now and then goes to another member.
//! If that one proves clearly quicker, reads go there from then on.

use std::time::Duration;

use kedge_ledger::Seat;
use tokio::time::Instant;

/// No other member is tried while the quickest read takes less than this.
const NEAR: Duration = Duration::from_millis(15);
/// How much quicker another must be.
const MIN_GAIN: Duration = Duration::from_millis(5);
/// How many reads the usual member gets between two trials, at the least.
const MIN_READS: u32 = 16;
/// The rest between two rounds of trials. The next finds a region that has come back.
const REST: Duration = Duration::from_secs(60);

/// Where one committee's reads go.
#[derive(Debug)]
pub(crate) struct Nearest {
    seat: Seat,
    /// Its reads since the last trial, and the quickest of those.
    reads: (u32, Duration),
    /// The time that a member on trial has to beat.
    to_beat: Option<Duration>,
    /// Those still to be tried in this round, the next one last.
    untried: Vec<Seat>,
    next_round: Instant,
}

impl Nearest {
    pub(crate) fn new(now: Instant, seat: Seat) -> Self {
        Self {
            seat,
            reads: (0, Duration::MAX),
            to_beat: None,
            untried: Vec::new(),
            next_round: now,
        }
    }

    /// Where the next read goes first.
    pub(crate) fn choose(&mut self, now: Instant) -> Seat {
        let (count, quickest) = self.reads;
        if count < MIN_READS {
            return self.seat;
        }
        self.reads = (0, Duration::MAX);
        if quickest < NEAR {
            return self.seat;
        }
        if self.untried.is_empty() && now >= self.next_round {
            // The first read at a member also connects, so each is tried twice.
            self.untried = self.seat.others().chain(self.seat.others()).collect();
            self.next_round = now + REST;
        }
        let Some(seat) = self.untried.pop() else { return self.seat };
        self.to_beat = Some(quickest);
        seat
    }

    /// A read that went `first` to one member was answered `by` that one or another.
    pub(crate) fn note(&mut self, first: Seat, by: Seat, took: Duration) {
        let has_won = by == first && self.to_beat.is_some_and(|best| took + MIN_GAIN < best);
        if (first, by) == (self.seat, self.seat) {
            self.reads = (self.reads.0.saturating_add(1), self.reads.1.min(took));
        } else if first == self.seat || has_won {
            (self.seat, self.reads) = (by, (0, Duration::MAX));
            self.to_beat = has_won.then_some(took);
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::SEATS;

    use super::*;

    /// Makes a read every 100 ms, and counts those that went first to each seat. One that takes 0 ms is down.
    fn read_for(
        nearest: &mut Nearest,
        now: &mut Instant,
        seconds: u64,
        takes_ms: [u64; SEATS],
    ) -> [u32; SEATS] {
        let mut counts = [0; SEATS];
        for _ in 0..10 * seconds {
            *now += Duration::from_millis(100);
            let first = nearest.choose(*now);
            let by = [first]
                .into_iter()
                .chain(first.others())
                .find(|it| takes_ms[it.index()] > 0)
                .unwrap();
            nearest.note(first, by, Duration::from_millis(takes_ms[by.index()]));
            counts[first.index()] += 1;
        }
        counts
    }

    #[test]
    fn reads_find_their_region_leave_it_while_it_is_down_and_come_back() {
        for first in Seat::ALL {
            let now = &mut Instant::now();
            let nearest = &mut Nearest::new(*now, first);
            for (takes_ms, best) in
                [([22, 21, 60, 60, 140], 0), ([0, 0, 90, 90, 200], 2), ([22, 21, 60, 60, 140], 0)]
            {
                read_for(nearest, now, 90, takes_ms);
                let counts = read_for(nearest, now, 120, takes_ms);
                assert!(counts[best] + counts[best + 1] >= 1200 * 98 / 100, "{counts:?}");
            }
        }
    }

    #[test]
    fn no_other_member_is_tried_in_a_ledger_that_is_near() {
        let now = &mut Instant::now();
        let nearest = &mut Nearest::new(*now, Seat::ALL[3]);
        assert_eq!(read_for(nearest, now, 200, [1, 1, 1, 12, 1]), [0, 0, 0, 2000, 0]);
    }
}
