//! Which boot holds each seat (rule 2), and whether two ever hold one at once.
//!
//! Hearing two boots in turn proves nothing, because old messages can arrive late. Nor does one
//! answer to a challenge, because we cannot tell which boot is the older. But if both answer a
//! challenge made after both were heard, each was running after the other had started.

use kedge_ledger::{SEATS, Seat};

use crate::message::{BootId, Question};

/// How many heartbeats a challenge is repeated for, after the last change of boot.
const CHALLENGE_REPEATS: u32 = 10;

#[derive(Default)]
pub(crate) struct Peers {
    seats: [Peer; SEATS],
    last_challenge: Question,
}

#[derive(Default)]
struct Peer {
    boot: Option<BootId>,
    is_ready: bool,
    is_short_of_disk: bool,
    link_is_down: bool,
    suspicion: Option<Suspicion>,
    has_had_twins: bool,
}

/// The last two boots heard from one seat.
struct Suspicion {
    boots: [BootId; 2],
    answered: [bool; 2],
    challenge: Question,
    repeats_left: u32,
}

impl Peers {
    /// Notes a message from `boot`. Returns whether that is a change of boot, as the first is.
    pub(crate) fn hear(&mut self, seat: Seat, boot: BootId, is_ready: bool) -> bool {
        let peer = &mut self.seats[seat.index()];
        let before = peer.boot.replace(boot);
        let changed = before != Some(boot);
        peer.is_ready = is_ready || (peer.is_ready && !changed);
        peer.link_is_down = false;

        if let Some(before) = before.filter(|_| changed) {
            let boots = [before.min(boot), before.max(boot)];
            peer.suspicion.take_if(|suspicion| suspicion.boots != boots);
            let suspicion = peer.suspicion.get_or_insert_with(|| Suspicion {
                boots,
                answered: [false; 2],
                challenge: self.last_challenge.renew(),
                repeats_left: 0,
            });
            suspicion.repeats_left = CHALLENGE_REPEATS;
        }
        changed
    }

    pub(crate) fn hear_of_disk(&mut self, seat: Seat, is_short: bool) {
        self.seats[seat.index()].is_short_of_disk = is_short;
    }

    /// Whether the last message from `seat` said that its disk is nearly full.
    pub(crate) fn is_short_of_disk(&self, seat: Seat) -> bool {
        self.seats[seat.index()].is_short_of_disk
    }

    pub(crate) fn link_down(&mut self, seat: Seat) {
        self.seats[seat.index()].link_is_down = true;
    }

    pub(crate) fn boot(&self, seat: Seat) -> Option<BootId> {
        self.seats[seat.index()].boot
    }

    /// Whether the seat has said that it is ready, and its link has not gone down since it spoke.
    pub(crate) fn is_available(&self, seat: Seat) -> bool {
        let peer = &self.seats[seat.index()];
        peer.is_ready && !peer.link_is_down
    }

    /// The challenge to send to `seat` at this heartbeat, if any.
    pub(crate) fn next_challenge(&mut self, seat: Seat) -> Option<Question> {
        let suspicion = self.seats[seat.index()].suspicion.as_mut()?;
        suspicion.repeats_left = suspicion.repeats_left.checked_sub(1)?;
        (suspicion.answered != [true; 2]).then_some(suspicion.challenge)
    }

    /// Notes an answer to a challenge. Returns whether it completes the proof of twins.
    pub(crate) fn hear_alive(&mut self, seat: Seat, boot: BootId, challenge: Question) -> bool {
        let peer = &mut self.seats[seat.index()];
        let Some(suspicion) = &mut peer.suspicion else { return false };
        if suspicion.challenge != challenge || suspicion.answered == [true; 2] {
            return false;
        }
        for (suspect, answered) in suspicion.boots.iter().zip(&mut suspicion.answered) {
            *answered |= *suspect == boot;
        }
        let proven = suspicion.answered == [true; 2];
        peer.has_had_twins |= proven;
        proven
    }

    pub(crate) fn twins(&self) -> Vec<Seat> {
        Seat::ALL.into_iter().filter(|seat| self.seats[seat.index()].has_had_twins).collect()
    }
}
