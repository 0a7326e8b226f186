//! Seats that a leader misses, though a follower hears them.
//!
//! Such a seat is sound, and it is the leader's link that is lost. Answers to heartbeats need no
//! disk, so a follower whose disk is no use can then keep a leader in office that commits nothing.
//! The leader therefore asks its followers after each active seat that it misses. It does not
//! excuse one that they find, and when it cannot work it makes way for the follower that found it.

use std::time::Duration;

use kedge_ledger::{MAJORITY, Seat};

use super::Committee;
use crate::leadership::IN_STEP_BEATS;
use crate::message::{Body, Question};
use crate::time::Moment;

/// For how many election timeouts a leader is hindered before it makes way.
const HINDERED_TIMEOUTS: u32 = 4;

impl Committee {
    /// If this member leads and has been unable to work for some seconds, the successors that hear
    /// a seat which it misses. It should hand over to one of them.
    pub fn better_connected(&self, now: Moment) -> Vec<Seat> {
        let Some(leadership) = &self.leadership else { return Vec::new() };
        let (uptime, timeout) = (self.clock.uptime_at(now), self.timing.election_max());
        if uptime < leadership.unhindered_at + timeout * HINDERED_TIMEOUTS {
            return Vec::new();
        }
        let has_found = |heir: &Seat| {
            let mut finds = self.missing().filter_map(|seat| leadership.found_by(*heir, seat));
            finds.any(|at| uptime <= at + timeout)
        };
        self.followers_with_room(now).filter(has_found).collect()
    }

    /// A leader's part, at each heartbeat.
    pub(super) fn seek_missing(&mut self) {
        let missing = Vec::from_iter(self.missing());
        let sought =
            Vec::from_iter(missing.iter().copied().filter(|it| self.is_worth_seeking(*it)));
        for to in self.seat.others().filter(|it| !missing.contains(it)) {
            sought.iter().for_each(|&seat| self.send(to, Body::Seek(seat)));
        }
        let has_room = usize::from(!self.is_short_of_disk());
        let could_commit = self.followers_with_room(self.now()).count() + has_room >= MAJORITY;
        if let Some(leadership) = self.leadership.as_mut().filter(|_| could_commit) {
            leadership.unhindered_at = leadership.unhindered_at.max(leadership.committed_at);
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

    /// The answer matters only to a leader that is hindered, or is on its way to excusing the seat.
    fn is_worth_seeking(&self, seat: Seat) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let now = self.clock.uptime();
        now >= leadership.unhindered_at + self.timing.election_max()
            || self.peers.is_link_down(seat)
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
