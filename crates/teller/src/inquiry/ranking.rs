//! Which members of a shard to ask first: the quickest, which are also the nearest.
//!
//! Of those that are about as quick, every teller takes the same: the seats after the leader's.
//! So a tick's questions share few frames, and only two followers need reads confirmed.
//! Two followers also agree on a busy account more often than one does with its leader, which is ahead.
//!
//! A signer's lookup takes only the trip to the member, and so finds the teller's own region. Any other
//! question also waits for the leader or the disk. So the two are timed apart.

use std::time::Duration;

use kedge_ledger::{SEATS, Seat, ShardId};

use super::Topic;
use crate::{Teller, Time, teller::ShardView};

/// How often one more member is asked than is needed, so that one that has recovered is noticed.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How far behind the worst member one that has failed is put.
const DEMOTION: Duration = Duration::from_secs(1);
/// A member that takes no more than this beyond the quickest is about as quick: over lookups, and over
/// other questions, whose times also depend on where they fall between two rounds of the log.
const SLACKS: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(20));
/// A frugal teller waits this much longer for a lookup, rather than send one more frame.
const FRUGAL_SLACK: Duration = Duration::from_millis(80);

/// Which comes first of the members that are about as quick.
#[derive(Clone, Copy)]
pub(super) enum Order {
    Usual,
    LeaderLast,
    /// These two readers and the leader, who all get frames anyway.
    InUse([Seat; 2]),
}

#[derive(Default)]
pub(crate) struct Ranking {
    lookups: Times,
    others: Times,
}

#[derive(Default)]
pub(super) struct Times {
    /// Each member's smoothed time to reply. It is zero for one that has yet to be tried.
    costs: [Duration; SEATS],
    /// Those that were waited for in vain, and have not replied since.
    is_silent: [bool; SEATS],
    next_sample: Time,
    samples: usize,
}

impl Teller {
    /// For each shard that it has asked anything, the member that a read goes to first.
    pub fn first_readers(&self) -> impl Iterator<Item = (ShardId, Seat)> {
        let first = |view: &ShardView| view.ranking.best_readers(view.leader.seat)[0];
        self.shards.iter().map(move |(&shard, view)| (shard, first(view)))
    }
}

impl Ranking {
    pub(super) fn of(&mut self, topic: Topic) -> &mut Times {
        match topic {
            Topic::Lookup | Topic::Retrace => &mut self.lookups,
            _ => &mut self.others,
        }
    }

    /// The lowest is asked first.
    pub(super) fn rank(
        &self,
        topic: Topic,
        seat: Seat,
        (leader, order): (Seat, Order),
    ) -> (Duration, usize) {
        let after_leader = (seat.index() + SEATS - leader.index()) % SEATS;
        let (slack, position) = match order {
            Order::Usual => (SLACKS.0, [2, 0, 1, 3, 4][after_leader]),
            Order::LeaderLast => (SLACKS.0, [4, 0, 1, 2, 3][after_leader]),
            Order::InUse(readers) if readers.contains(&seat) => (FRUGAL_SLACK, 0),
            Order::InUse(_) => (FRUGAL_SLACK, 1 + after_leader),
        };
        let distance = self.lookups.excess(seat, slack);
        let excess = match topic {
            Topic::Lookup | Topic::Retrace => distance,
            // A teller that only reads has no fresh times of lookups.
            _ => self.others.excess(seat, SLACKS.1).saturating_add(distance.min(SLACKS.1)),
        };
        (excess, position)
    }

    /// The two members that a read goes to first.
    pub(crate) fn best_readers(&self, leader: Seat) -> [Seat; 2] {
        let mut seats = Seat::ALL;
        seats.sort_by_key(|&seat| self.rank(Topic::KeyRead, seat, (leader, Order::Usual)));
        [seats[0], seats[1]]
    }

    /// Puts the member last.
    pub(crate) fn demote(&mut self, seat: Seat) {
        self.lookups.demote(seat);
        self.others.demote(seat);
    }
}

impl Times {
    /// How much longer than the quickest the member takes, beyond `slack`.
    fn excess(&self, seat: Seat, slack: Duration) -> Duration {
        let quickest = self.costs.into_iter().min().unwrap_or_default();
        self.costs[seat.index()].saturating_sub(quickest.saturating_add(slack))
    }

    pub(super) fn note_reply(&mut self, seat: Seat, took: Duration) {
        self.is_silent[seat.index()] = false;
        let cost = &mut self.costs[seat.index()];
        *cost = if cost.is_zero() || *cost >= DEMOTION { took } else { (*cost * 3 + took) / 4 };
    }

    pub(super) fn note_silence(&mut self, seat: Seat) {
        self.is_silent[seat.index()] = true;
    }

    pub(super) fn is_silent(&self, seat: Seat) -> bool {
        self.is_silent[seat.index()]
    }

    /// The member has owed a reply for this long.
    pub(super) fn note_wait(&mut self, seat: Seat, waited: Duration) {
        self.costs[seat.index()] = self.costs[seat.index()].max(waited);
    }

    fn demote(&mut self, seat: Seat) {
        let worst = seat.others().map(|other| self.costs[other.index()]).max();
        self.costs[seat.index()] = worst.unwrap_or_default().saturating_add(DEMOTION);
    }

    pub(super) fn next_to_sample(&mut self, now: Time) -> Option<Seat> {
        if now < self.next_sample {
            return None;
        }
        self.next_sample = now + SAMPLE_INTERVAL;
        self.samples += 1;
        Some(Seat::ALL[self.samples % SEATS])
    }
}
