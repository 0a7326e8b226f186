//! How a member finds out that its machine has gone back to a snapshot of its memory (rule 15).
//!
//! A pulse is a challenge with a number that only rises. Each colleague keeps the highest, and gives
//! it back as the answer. An answer to a pulse that was never sent shows that its boot has gone back.

use kedge_ledger::{MAJORITY, SEATS, Seat};

use super::Committee;
use crate::log::LogIndex;
use crate::message::{Body, BootId, Question};
use crate::outbox::Output;

/// Pulses are numbered from here, and all other challenges from zero.
const FIRST: u64 = 1 << 63;
const BEATS_APART: u64 = 10;

#[derive(Default)]
pub(super) struct Pulses {
    beats: u64,
    /// The highest from the boot that was last heard in each seat.
    heard: [Option<(BootId, Question)>; SEATS],
    /// The seats that have heard a pulse which this boot has forgotten. Any one may be lying.
    accusers: [bool; SEATS],
}

impl Pulses {
    fn last_sent(&self) -> Question {
        Question(FIRST + self.beats / BEATS_APART)
    }

    pub(super) fn is_accused_by(&self, seat: Seat) -> bool {
        self.accusers[seat.index()]
    }

    /// A liar's word must not count against the honest boot that follows it.
    pub(super) fn forget(&mut self, seat: Seat) {
        self.accusers[seat.index()] = false;
    }
}

pub(super) fn is_pulse(challenge: Question) -> bool {
    challenge.0 >= FIRST
}

impl Committee {
    pub(super) fn beat_pulse(&mut self) {
        self.pulses.beats += 1;
        if self.pulses.beats.is_multiple_of(BEATS_APART) && self.committed() > LogIndex(0) {
            let pulse = self.pulses.last_sent();
            self.seat.others().for_each(|seat| self.send(seat, Body::Challenge(pulse)));
        }
    }

    pub(super) fn receive_pulse(&mut self, from: Seat, boot: BootId, pulse: Question) {
        match &mut self.pulses.heard[from.index()] {
            Some((heard, highest)) if *heard == boot && *highest > pulse => self.remind(from),
            heard => *heard = Some((boot, pulse)),
        }
    }

    /// Gives `seat` its highest pulse. Call it before sending what could make that seat count again.
    pub(super) fn remind(&mut self, seat: Seat) {
        if let Some((boot, highest)) = self.pulses.heard[seat.index()]
            && self.peers.boot(seat) == Some(boot)
        {
            self.send(seat, Body::Alive(highest));
        }
    }

    pub(super) fn receive_reminder(&mut self, from: Seat, pulse: Question) {
        if pulse > self.pulses.last_sent() && !self.pulses.is_accused_by(from) {
            self.pulses.accusers[from.index()] = true;
            if self.pulses.accusers.into_iter().filter(|it| *it).count() == MAJORITY - 1 {
                self.outbox.push(Output::WentBack);
            }
        }
    }
}
