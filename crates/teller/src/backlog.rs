//! The payments that wait for one shard's acknowledgement, and how many more may.
//!
//! A payment that waits for most of its timeout is paid, gets no answer, and comes again. So a line
//! holds only what the shard has lately taken in [`WINDOWS`] windows, and the rest is refused at once.
//! A surge is let in before the shard's pace is known, so its [excess](ShardBacklog::has_excess) is
//! refused as soon as that is.

use std::time::Duration;

use crate::{
    CallId,
    limits::{MAX_SHARD_BACKLOG, MIN_SHARD_BACKLOG},
};

/// How often the limits are set.
pub(crate) const WINDOW: Duration = Duration::from_secs(1);
const WINDOWS: usize = 2;
/// What would wait for more than so many of them is turned out of its line.
const LONGEST_WINDOWS: usize = 3;

/// Large batches and busy payers have a line of their own, so they leave room for single payments.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Traffic {
    Single,
    Bulk,
}

/// One shard's lines. They count as [`MAX_OPEN`](crate::limits::MAX_OPEN) does.
#[derive(Clone, Default)]
pub(crate) struct ShardBacklog([Line; 2]);

#[derive(Clone)]
struct Line {
    weight: usize,
    limit: usize,
    /// The least weight in this window, and how much the shard has taken in it.
    least: usize,
    taken: usize,
    /// What the shard took in each of the last two windows, or nothing if it had time to spare.
    paces: [usize; 2],
    /// The last call that was let in. The rest of that call is let in too.
    admitted: Option<CallId>,
}

impl Default for Line {
    fn default() -> Self {
        Self {
            weight: 0,
            limit: MAX_SHARD_BACKLOG,
            least: 0,
            taken: 0,
            paces: [0; 2],
            admitted: None,
        }
    }
}

impl ShardBacklog {
    /// Counts a payment, and says whether it has room. If not, it must leave again.
    pub(crate) fn join(&mut self, traffic: Traffic, call: CallId, weight: usize) -> bool {
        let line = &mut self.0[traffic as usize];
        if line.weight < line.limit {
            line.admitted = Some(call);
        }
        line.weight += weight;
        line.admitted == Some(call) && self.weight() <= MAX_SHARD_BACKLOG
    }

    /// Takes a payment out, which `is_taken` if it has got its outcome.
    pub(crate) fn leave(&mut self, traffic: Traffic, weight: usize, is_taken: bool) {
        let line = &mut self.0[traffic as usize];
        line.weight -= weight;
        line.least = line.least.min(line.weight);
        line.taken += if is_taken { weight } else { 0 };
    }

    /// Ends a [`WINDOW`].
    pub(crate) fn review(&mut self) {
        for line in &mut self.0 {
            // If the shard had time to spare, what it took says nothing of what it can take.
            let had_time = line.least < MIN_SHARD_BACKLOG / 2;
            line.paces = [line.paces[1], if had_time { 0 } else { line.taken }];
            let limit = match line.taken {
                _ if had_time => line.limit * 2,
                // It may be electing a leader, which payments should wait for.
                0 => line.limit / 2,
                taken => taken * WINDOWS,
            };
            line.limit = limit.clamp(MIN_SHARD_BACKLOG, MAX_SHARD_BACKLOG);
            (line.least, line.taken) = (line.weight, 0);
        }
    }

    /// Whether a line holds more than the shard will take in time. A shard that has lately had time to
    /// spare, or has taken nothing, may only be electing a leader.
    pub(crate) fn has_excess(&self, traffic: Traffic) -> bool {
        let Line { weight, paces: [earlier, later], .. } = self.0[traffic as usize];
        let most = (earlier.max(later) * LONGEST_WINDOWS).max(2 * MIN_SHARD_BACKLOG);
        earlier.min(later) > 0 && weight > most
    }

    /// Whether a large batch would find little or no room.
    pub(crate) fn is_nearly_full(&self) -> bool {
        let bulk = &self.0[Traffic::Bulk as usize];
        bulk.weight >= bulk.limit || self.weight() >= MAX_SHARD_BACKLOG - MAX_SHARD_BACKLOG / 16
    }

    fn weight(&self) -> usize {
        self.0.iter().map(|line| line.weight).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::calls::Calls;

    /// Offers so many batches of a thousand in a window, while the shard takes up to `capacity`.
    fn window(backlog: &mut ShardBacklog, calls: &mut Calls, batches: usize, capacity: usize) {
        for _ in 0..batches {
            let call = calls.begin(1, WINDOW, None);
            let rooms = Vec::from_iter((0..1000).map(|_| backlog.join(Traffic::Bulk, call, 1)));
            assert!(rooms.iter().all(|&it| it == rooms[0]), "a batch is refused whole");
            backlog.leave(Traffic::Bulk, if rooms[0] { 0 } else { 1000 }, false);
            backlog.leave(Traffic::Bulk, backlog.0[1].weight.min(capacity / batches), true);
        }
        backlog.review();
    }

    #[test]
    fn a_flood_waits_two_seconds_at_most_keeps_the_shard_busy_and_spares_single_payments() {
        let (mut backlog, mut calls) = (ShardBacklog::default(), Calls::new(None));
        for second in 0..20 {
            window(&mut backlog, &mut calls, 50, 10_000);
            assert!(second < 8 || (10_000..=21_000).contains(&backlog.weight()));
        }
        assert!(backlog.join(Traffic::Single, calls.begin(1, WINDOW, None), 1));

        (0..10).for_each(|_| window(&mut backlog, &mut calls, 5, 10_000));
        assert_eq!(backlog.0[1].limit, MAX_SHARD_BACKLOG);
    }

    #[test]
    fn payments_wait_out_an_election_but_not_a_stopped_shard() {
        let (mut backlog, mut calls) = (ShardBacklog::default(), Calls::new(None));
        (0..3).for_each(|_| window(&mut backlog, &mut calls, 10, 0));
        assert_eq!((backlog.weight(), backlog.is_nearly_full()), (30_000, false));
        (0..3).for_each(|_| window(&mut backlog, &mut calls, 10, 0));
        assert!(backlog.is_nearly_full());
    }
}
