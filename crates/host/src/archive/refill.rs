//! Asking colleagues for the records that the archive lacks.
//!
//! A long record takes many answers, and can be checked only when it is whole. So all of it comes
//! from one colleague, who then takes the blame, and who gets only so long: a liar could otherwise go
//! on for ever.

use std::{mem, ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use kedge_committee::{Moment, Patience};
use kedge_ledger::{SEATS, Seat};
use kedge_store::Spot;
use kedge_wire::CatchUp;

use crate::checkpoint::Allowance;

/// How long a colleague gets for an answer at first, and at most.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_PATIENCE: Duration = Duration::from_secs(64);
/// How often it is asked, in the middle of a record. Otherwise the next is asked at once.
const ATTEMPTS: usize = 3;
/// How long it gets for a whole record. If that was too short, the next gets twice as long.
const FIRST_TURN: Duration = Duration::from_secs(30);
/// The pause after a colleague had nothing, or the disk had no room.
pub(super) const RETRY: Duration = Duration::from_millis(200);

/// The slots that are wanted, if any are.
pub(super) type Gap = Option<RangeInclusive<u64>>;
/// The first one's slot, and the parts of each.
pub(super) type Records = (u64, Vec<Vec<Bytes>>);

pub(super) struct Refill {
    seat: Seat,
    source: Seat,
    /// Who owes an answer. It is taken however late, but nobody can push in unasked.
    is_asked: [bool; SEATS],
    /// Whether the source has said that it lacks what it was last asked for.
    lacks: bool,
    ask_at: Moment,
    patience: Patience,
    turn: Duration,
    begun: Option<Begun>,
    allowance: Allowance,
}

/// A record of which some parts have come.
struct Begun {
    slot: u64,
    parts: Vec<Bytes>,
    /// What they take in memory.
    bytes: usize,
    attempts: usize,
    until: Moment,
}

impl Refill {
    pub(super) fn new(seat: Seat) -> Self {
        Self {
            seat,
            source: seat,
            is_asked: [false; SEATS],
            lacks: false,
            ask_at: Moment::default(),
            patience: Patience::between(PATIENCE, MAX_PATIENCE),
            turn: FIRST_TURN,
            begun: None,
            allowance: Allowance::default(),
        }
    }

    /// Takes an answer, and gives the records that it makes whole. None of them is checked.
    pub(super) fn handle_parts(
        &mut self,
        now: Moment,
        gap: Gap,
        (from, spot): (Seat, Spot),
        parts: Vec<(Bytes, bool)>,
    ) -> Option<Records> {
        if parts.is_empty() {
            self.handle_lack(now, from);
            return None;
        }
        if spot != self.next(*gap?.start()) {
            self.patience.handle_late_answer();
            return None;
        }
        if (self.begun.is_some() && from != self.source)
            || !mem::take(&mut self.is_asked[from.index()])
        {
            return None;
        }
        let (mut records, until) = (Vec::new(), now + self.turn);
        for (part, is_last) in parts {
            let slot = spot.height.saturating_add(records.len() as u64);
            let fresh = || Begun { slot, parts: Vec::new(), bytes: 0, attempts: 0, until };
            let begun = self.begun.get_or_insert_with(fresh);
            (begun.bytes, begun.attempts) = (begun.bytes + part.len() + size_of::<Bytes>(), 0);
            begun.parts.push(part);
            records.extend(self.begun.take_if(|_| is_last).map(|it| it.parts));
        }
        self.source = from;
        self.patience.end_arrival();
        if records.is_empty() {
            self.ask_at = now;
        }
        (!records.is_empty()).then_some((spot.height, records))
    }

    /// More has come of a long message from a colleague.
    pub(super) fn handle_arriving(&mut self, now: Moment, from: Seat) {
        if from == self.source && self.is_asked[from.index()] {
            self.patience.handle_arriving(now);
        }
    }

    /// A colleague lacks what it was asked for.
    pub(super) fn handle_lack(&mut self, now: Moment, from: Seat) {
        if from == self.source {
            self.ask_at = self.ask_at.min(now + RETRY);
            self.lacks = true;
            self.give_up();
        }
    }

    /// Whose turn it is: the last that was asked, or that answered.
    pub(super) fn source(&self) -> Seat {
        self.source
    }

    /// The next colleague is asked soon, unless the records that have come are stored.
    pub(super) fn hurry(&mut self, now: Moment) {
        self.ask_at = self.ask_at.min(now + RETRY);
    }

    /// The records were sound, so the same colleague is asked for more.
    pub(super) fn handle_stored(&mut self, now: Moment, gap: Gap) -> Option<(Seat, CatchUp)> {
        self.turn = FIRST_TURN;
        Some(self.ask(now, gap.filter(|_| self.source != self.seat)?))
    }

    /// The request that is due, if one is.
    pub(super) fn poll(
        &mut self,
        now: Moment,
        gap: impl FnOnce() -> Gap,
    ) -> Option<(Seat, CatchUp)> {
        if now < self.ask_at {
            return None;
        }
        self.ask_at = now + RETRY;
        let Some(gap) = gap() else {
            self.give_up();
            self.patience = Patience::between(PATIENCE, MAX_PATIENCE);
            return None;
        };
        if self.patience.is_arriving(now) && !self.lacks {
            return Some(self.ask(now, gap));
        }
        self.patience.end_arrival();
        if self.is_asked[self.source.index()] {
            self.patience.handle_timeout();
        }
        if let Some(it) = &self.begun {
            if it.until <= now {
                self.turn *= 2;
            }
            if it.until <= now
                || it.slot != *gap.start()
                || it.attempts >= ATTEMPTS
                || !self.allowance.admits(self.source, it.bytes)
            {
                self.give_up();
            }
        }
        if self.begun.is_none() {
            self.source = self.source.others().find(|&it| it != self.seat).unwrap_or(self.source);
        }
        Some(self.ask(now, gap))
    }

    fn ask(&mut self, now: Moment, gap: RangeInclusive<u64>) -> (Seat, CatchUp) {
        self.ask_at = now + self.patience.timeout();
        (self.is_asked[self.source.index()], self.lacks) = (true, false);
        let Spot { height: first, part: skipped } = self.next(*gap.start());
        self.begun.iter_mut().for_each(|it| it.attempts += 1);
        (self.source, CatchUp::WantArchive { first, skipped, last: *gap.end() })
    }

    /// Drops the record that is begun, if one is. Its sender must wait to be asked again.
    fn give_up(&mut self) {
        if self.begun.take().is_some() {
            self.is_asked[self.source.index()] = false;
        }
    }

    /// The part that is needed next, if `slot` is the first that the archive lacks.
    fn next(&mut self, slot: u64) -> Spot {
        if self.begun.as_ref().is_some_and(|it| it.slot != slot) {
            self.give_up();
        }
        Spot { height: slot, part: self.begun.as_ref().map_or(0, |it| it.parts.len() as u32) }
    }
}

#[cfg(test)]
#[path = "refill_tests.rs"]
mod tests;
