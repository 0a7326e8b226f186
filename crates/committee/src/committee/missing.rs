//! Seats that a leader misses, though a follower hears them.
//!
//! Such a seat is sound, and it is the leader's link that is lost. So before a leader excuses an
//! active seat it asks its followers after it, and does not excuse one that they find.

use std::time::Duration;

use kedge_ledger::Seat;

use super::Committee;
use crate::leadership::IN_STEP_BEATS;
use crate::message::{Body, Question};

impl Committee {
    /// A leader's part, at each heartbeat.
    pub(super) fn seek_missing(&mut self) {
        let missing = Vec::from_iter(self.missing());
        let sought =
            Vec::from_iter(missing.iter().copied().filter(|it| self.is_worth_seeking(*it)));
        for to in self.seat.others().filter(|it| !missing.contains(it)) {
            sought.iter().for_each(|&seat| self.send(to, Body::Seek(seat)));
        }
    }

    /// Followers do not hear each other as a rule. So this one calls the seat, and will know the
    /// next time that it is asked.
    pub(super) fn receive_seek(&mut self, from: Seat, seat: Seat) {
        if seat == self.seat {
            return;
        }
        self.send(seat, Body::Challenge(Question::default()));
        if self.is_present(seat) && self.peers.is_available(seat) {
            self.send(from, Body::Found(seat));
        }
    }

    pub(super) fn receive_found(&mut self, from: Seat, seat: Seat) {
        let now = self.clock.uptime();
        self.leadership.iter_mut().for_each(|leadership| leadership.find(now, from, seat));
    }

    /// The answer matters only to a leader that is on its way to excusing the seat.
    fn is_worth_seeking(&self, seat: Seat) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let now = self.clock.uptime();
        self.peers.is_link_down(seat)
            || !leadership.has_heard(
                now,
                seat,
                Duration::from_millis(self.timing.excuse_silent_ms / 2),
            )
    }

    /// On a leader, the active followers that have not answered it in the last few heartbeats.
    fn missing(&self) -> impl Iterator<Item = Seat> {
        let (now, within) = (self.clock.uptime(), self.timing.heartbeat() * IN_STEP_BEATS as u32);
        self.active_followers().filter(move |seat| {
            self.leadership.as_ref().is_some_and(|it| !it.has_heard(now, *seat, within))
        })
    }
}
