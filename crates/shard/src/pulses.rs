//! What members tell each other of their proving, and who assigns proofs while there is no leader.
//!
//! A member normally sends its pulse to the leader alone. While it does not hear a leader it tells
//! all its colleagues, even that it is idle. So the survivors of a lost leader soon know who they are,
//! and which blocks have lost their provers. The first of them by seat is the *deputy*, which assigns
//! those blocks at once: an election takes twice as long, and a whole proof has no time to spare.
//!
//! A task is only a hint, so two deputies, or a deputy and a leader, can waste nothing but time.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{MAJORITY, SEATS, Seat};
use kedge_wire::{Pulse, ToShard};

use crate::{context::Context, settings::millis};

/// How often a member with work in hand says so.
const INTERVAL: Duration = millis(100);
/// A pulse is current until the next is well overdue.
const LIFE: Duration = millis(200);
/// How long a member that has lost its leader gives its colleagues to notice the same, and to say so.
const SETTLING: Duration = millis(75);

#[derive(Default)]
pub(crate) struct Pulses {
    /// The last from each member, this one included, and when it came.
    heard: [Option<(Moment, Pulse)>; SEATS],
    /// This member's last, when it was sent, and to which leader if not to all.
    sent: (Moment, Pulse, Option<Seat>),
    leaderless_since: Option<Moment>,
}

impl Pulses {
    pub(crate) fn hear(&mut self, now: Moment, seat: Seat, pulse: Pulse) {
        self.heard[seat.index()] = Some((now, pulse));
    }

    /// The members that have lately spoken, in order, and what they said.
    pub(crate) fn current(&self, now: Moment) -> impl Iterator<Item = (Seat, &Pulse)> {
        let heard = Seat::ALL.into_iter().zip(&self.heard);
        heard.filter_map(move |(seat, heard)| {
            heard.as_ref().filter(|(at, _)| now.since(*at) < LIFE).map(|(_, pulse)| (seat, pulse))
        })
    }

    /// There is none among fewer than a majority. They may be the ones who are cut off.
    pub(crate) fn deputy(&self, now: Moment) -> Option<Seat> {
        let is_settled = now.since(self.leaderless_since?) >= SETTLING;
        let (seat, _) = self.current(now).find(|(_, pulse)| !pulse.declines_turns)?;
        (is_settled && self.current(now).count() >= MAJORITY).then_some(seat)
    }

    /// Whether this member has pulses to repeat.
    pub(crate) fn is_busy(&self) -> bool {
        self.sent.1 != Pulse::default()
    }

    /// Sends `pulse` at once if it or the leader has changed, and otherwise now and then.
    pub(crate) fn send(&mut self, context: &mut Context, mut pulse: Pulse, leader: Option<Seat>) {
        let (now, (sent_at, last, last_leader)) = (context.now, &self.sent);
        self.leaderless_since = leader.is_none().then(|| self.leaderless_since.unwrap_or(now));
        let is_due = (self.is_busy() || leader.is_none()) && now.since(*sent_at) >= INTERVAL;
        // These change all the time, so they are no reason to send.
        let (forecast, executed) = (pulse.forecast.take(), std::mem::take(&mut pulse.executed));
        if is_due || (last, *last_leader) != (&pulse, leader) {
            let message = ToShard::Pulse(Pulse { forecast, executed, ..pulse.clone() });
            match leader {
                Some(leader) => context.tell(leader, message),
                None => context.tell_all(&message),
            }
            self.sent = (now, pulse, leader);
        }
    }
}
