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
use kedge_ledger::{Height, Level, MAJORITY, SEATS, Seat};
use kedge_proof::{Share, Span};
use kedge_wire::{Capacity, FullPulse, Pulse, ToShard};

use crate::{Chain, context::Context, settings::millis};

/// How often a member with work in hand says so.
pub(crate) const INTERVAL: Duration = millis(100);
/// How often one without any says what it could do, while its shard has work.
const IDLE_INTERVAL: Duration = millis(1000);
/// A pulse is current until the next is well overdue.
const LIFE: Duration = millis(200);
/// How long a member that has lost its leader gives its colleagues to notice the same, and to say so.
const SETTLING: Duration = millis(75);

#[derive(Default)]
pub(crate) struct Pulses {
    /// The last from each member, this one included, and when it came.
    heard: [Option<(Moment, FullPulse)>; SEATS],
    /// This member's last, when it was sent, and to which leader if not to all.
    sent: (Moment, Pulse, Option<Seat>),
    sent_capacity: Capacity,
    leaderless_since: Option<Moment>,
}

impl Pulses {
    pub(crate) fn hear(&mut self, now: Moment, seat: Seat, pulse: FullPulse) {
        self.heard[seat.index()] = Some((now, pulse));
    }

    /// The members that have lately spoken, in order, and what they said.
    pub(crate) fn current(&self, now: Moment) -> impl Iterator<Item = (Seat, &Pulse)> {
        let heard = Seat::ALL.into_iter().zip(&self.heard);
        heard.filter_map(move |(seat, heard)| {
            heard.as_ref().filter(|(at, _)| now.since(*at) < LIFE).map(|(_, it)| (seat, &it.pulse))
        })
    }

    /// What `seat` last said that it could do.
    pub(crate) fn capacity(&self, seat: Seat) -> Capacity {
        self.heard[seat.index()].as_ref().map(|(_, it)| it.capacity).unwrap_or_default()
    }

    /// What `seat` last said that this task pays, if it is streamed.
    pub(crate) fn share(&self, seat: Seat, height: Height, span: Span) -> Option<Share> {
        let (_, FullPulse { shares, .. }) = self.heard[seat.index()].as_ref()?;
        shares.iter().find(|it| (it.0, it.1) == (height, span)).map(|it| it.2)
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

    /// Sends a pulse at once if it or the leader has changed, and otherwise now and then.
    pub(crate) fn send(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        FullPulse { mut pulse, capacity, shares }: FullPulse,
        leader: Option<Seat>,
    ) {
        let (now, (sent_at, last, last_leader)) = (context.now, &self.sent);
        self.leaderless_since = leader.is_none().then(|| self.leaderless_since.unwrap_or(now));
        let is_full = context.level(chain) >= Level::VERSIONED;
        let has_work = is_full && chain.unanchored().len() > 0;
        let has_news = has_work && capacity != self.sent_capacity;
        let is_due = if self.is_busy() || leader.is_none() || has_news {
            now.since(*sent_at) >= INTERVAL
        } else {
            has_work && now.since(*sent_at) >= IDLE_INTERVAL
        };
        // These change all the time, so they are no reason to send.
        let (forecast, executed) = (pulse.forecast.take(), std::mem::take(&mut pulse.executed));
        if !is_due && (last, *last_leader) == (&pulse, leader) {
            return;
        }
        (self.sent, self.sent_capacity) = ((now, pulse.clone(), leader), capacity);
        let pulse = Pulse { forecast, executed, ..pulse };
        let message = if is_full {
            ToShard::FullPulse(FullPulse { pulse, capacity, shares })
        } else {
            ToShard::Pulse(pulse)
        };
        match leader {
            Some(leader) => context.tell(leader, message),
            None => context.tell_all(&message),
        }
    }
}
