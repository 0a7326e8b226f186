//! Which members of a shard to ask first: the quickest, which are also the nearest.
//!
//! A signer's lookup takes only the trip to the member, and so finds the teller's own region. Any other
//! question also waits for the leader or the disk. So the two are timed apart.

use std::time::Duration;

use kedge_ledger::{SEATS, Seat};

use super::Topic;
use crate::Time;

/// How often one more member is asked than is needed, so that one that has recovered is noticed.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How far behind the worst member one that has failed is put.
const DEMOTION: Duration = Duration::from_secs(1);
/// The leader has the most other work, so it is asked only if it is this much quicker.
const LEADER_HANDICAP: Duration = Duration::from_millis(10);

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

impl Ranking {
    pub(super) fn of(&mut self, topic: Topic) -> &mut Times {
        match topic {
            Topic::Lookup | Topic::Retrace => &mut self.lookups,
            _ => &mut self.others,
        }
    }

    /// The two members that a read goes to first.
    pub(crate) fn best_readers(&self, leader: Seat) -> [Seat; 2] {
        let mut seats = Seat::ALL;
        seats.sort_by_key(|&seat| self.others.cost(seat, leader));
        [seats[0], seats[1]]
    }

    /// Puts the member last.
    pub(crate) fn demote(&mut self, seat: Seat) {
        self.lookups.demote(seat);
        self.others.demote(seat);
    }
}

impl Times {
    pub(super) fn cost(&self, seat: Seat, leader: Seat) -> Duration {
        let handicap = if seat == leader { LEADER_HANDICAP } else { Duration::ZERO };
        self.costs[seat.index()].saturating_add(handicap)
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
