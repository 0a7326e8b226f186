//! Which members of a shard to ask first: the quickest, which are also the nearest.
//!
//! Of those that are about as quick, every teller takes the same: the seats after the leader's.
//! So a tick's questions share few frames, and only two followers need reads confirmed.
//! Two followers also agree on a busy account more often than one does with its leader, which is ahead.
//! But a frugal teller reads from the leader, so that a shard takes it two frames a tick and not three.
//!
//! A signer's lookup takes only the trip to the member, and so finds the teller's own region. Any other
//! question also waits for the leader or the disk. So the two are timed apart.

use std::time::Duration;

use kedge_ledger::{SEATS, Seat, ShardId};
use kedge_service::MAX_HOLD;

use super::Topic;
use crate::{Teller, Time};

/// How often one more member is asked than is needed, so that one that has recovered is noticed.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A member's time that is this old says nothing, and the next replaces it.
const STALE: Duration = Duration::from_millis(500);
/// Replies that come within this of each other tell of the same stall.
const BURST: Duration = Duration::from_millis(3);
/// How far behind the worst member one that has failed is put.
const DEMOTION: Duration = Duration::from_secs(1);
/// A member that takes no more than this beyond the quickest is about as quick: over lookups, and over
/// other questions, whose times also depend on where they fall between two rounds of the log.
const SLACKS: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(20));
/// A frugal teller's lookups are answered with its reads, so its readers seem further away by a round.
const READER_SLACK: Duration = Duration::from_millis(14);
/// A frugal teller waits this much longer for a lookup, rather than send one more frame.
const FRUGAL_SLACK: Duration = Duration::from_millis(80);

/// Which comes first of the members that are about as quick.
#[derive(Clone, Copy)]
pub(super) enum Order {
    Usual,
    LeaderFirst,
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
    timed_at: [Time; SEATS],
    /// How long each has owed a reply, if that is unusual, and it has given none since.
    waits: [Duration; SEATS],
    next_sample: Time,
    samples: usize,
}

impl Teller {
    /// For each shard, the member that a read goes to first.
    pub fn first_readers(&self) -> impl Iterator<Item = (ShardId, Seat)> {
        self.shards.iter().map(|(shard, view)| {
            (shard, view.ranking.best_readers(view.leader.seat, self.is_frugal_with(shard))[0])
        })
    }
}

impl Order {
    pub(super) fn of_reads(is_frugal: bool) -> Self {
        if is_frugal { Self::LeaderFirst } else { Self::Usual }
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
            Order::InUse(_) if seat == leader => (FRUGAL_SLACK, 1),
            Order::LeaderFirst => (READER_SLACK, 1 + after_leader),
            Order::InUse(_) => (SLACKS.0, 1 + after_leader),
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
    pub(crate) fn best_readers(&self, leader: Seat, is_frugal: bool) -> [Seat; 2] {
        let (mut seats, order) = (Seat::ALL, Order::of_reads(is_frugal));
        seats.sort_by_key(|&seat| self.rank(Topic::KeyRead, seat, (leader, order)));
        [seats[0], seats[1]]
    }

    /// How long a member usually takes over a frame, whose reads hold its lookups back.
    pub(super) fn usual(&self, seat: Seat, topic: Topic) -> Option<Duration> {
        let is_lookup = matches!(topic, Topic::Lookup | Topic::Retrace);
        let reads = self.others.usual(seat);
        if is_lookup { self.lookups.usual(seat).max(reads.min(Some(MAX_HOLD))) } else { reads }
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
        let cost = self.costs[seat.index()].max(self.waits[seat.index()]);
        cost.saturating_sub(quickest.saturating_add(slack))
    }

    /// One stall must not send a teller to a distant member for long, so the time rises only by steps.
    pub(super) fn note_reply(&mut self, now: Time, seat: Seat, took: Duration) {
        let index = seat.index();
        (self.is_silent[index], self.waits[index]) = (false, Duration::ZERO);
        let (cost, age) = (&mut self.costs[index], now.saturating_sub(self.timed_at[index]));
        if cost.is_zero() || *cost >= DEMOTION || age >= STALE {
            *cost = took;
        } else if age >= BURST {
            *cost = (*cost * 3 + took.min(*cost * 3 / 2 + SLACKS.0)) / 4;
        } else {
            return;
        }
        self.timed_at[index] = now;
    }

    /// How long the member usually takes, if that is known.
    fn usual(&self, seat: Seat) -> Option<Duration> {
        Some(self.costs[seat.index()]).filter(|it| !it.is_zero())
    }

    pub(super) fn note_silence(&mut self, seat: Seat) {
        self.is_silent[seat.index()] = true;
    }

    pub(super) fn is_silent(&self, seat: Seat) -> bool {
        self.is_silent[seat.index()]
    }

    /// The member has owed a reply for this long.
    pub(super) fn note_wait(&mut self, seat: Seat, waited: Duration) {
        self.waits[seat.index()] = self.waits[seat.index()].max(waited);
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
