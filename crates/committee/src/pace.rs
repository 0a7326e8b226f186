//! When a leader under load begins a round for reads, and whom it asks.
//!
//! Waking a member costs more than anything that it then does, so a busy leader begins a round only
//! every few milliseconds, and says when the next is due. A follower then asks once, just in time for it.
//!
//! - **A round goes with the next entries, if those are due soon.** Its number follows the append in the
//!   same packet, and each follower confirms it in the packet that acknowledges that append.
//! - **A round between entries goes to only two followers,** and to the others if those are late.
//!
//! All of this only decides when things are sent. Rule 7 rests on none of it.

use std::time::Duration;

use kedge_ledger::{MAJORITY, SEATS, Seat};

use crate::log::LogIndex;
use crate::time::Uptime;

/// The time between two rounds, unless entries come sooner.
const TICK: Duration = Duration::from_millis(8);
/// No member puts a question or a round off for longer than this.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_millis(11);
/// Entries that are this late may not come at all.
const SLACK: Duration = Duration::from_millis(2);
/// A follower asks this long before a round is due, and earlier by a round trip of up to that.
const LEAD: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(3));
/// If two followers have not confirmed a round in this time and a round trip, all are asked.
const PATIENCE: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(crate) struct Pace {
    /// When the application expects to propose again, as of the last time that it was busy.
    entries_at: Option<Uptime>,
    /// Where the log ended at the last look.
    last: LogIndex,
    /// When followers have been told to expect the next round. Entries that come sooner do not move it,
    /// since their questions would miss such a round, and then wait a whole tick more.
    next_round: Uptime,
    /// When to ask all followers about a round that went to only some.
    pub(crate) ask_all_at: Option<Uptime>,
    /// The followers that confirmed the last round first.
    pub(crate) quickest: [bool; SEATS],
}

/// How a round would begin now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turn {
    /// Entries are about to be sent, and it can go with them.
    WithEntries,
    BetweenEntries,
    /// The leader is not busy, so it waits for nothing but the round before.
    Unpaced,
}

impl Pace {
    pub(crate) fn expect_entries(&mut self, at: Uptime) {
        self.entries_at = Some(at);
    }

    /// There is none while rounds must wait. Call it before each sending of entries, with the `last` of them.
    pub(crate) fn turn(&mut self, now: Uptime, last: LogIndex) -> Option<Turn> {
        let has_grown = std::mem::replace(&mut self.last, last) < last;
        if self.entries_at.is_none_or(|at| now >= at + SLACK) {
            Some(Turn::Unpaced)
        } else if has_grown && now >= self.next_round {
            Some(Turn::WithEntries)
        } else {
            (Some(now) >= self.pause_ends()).then_some(Turn::BetweenEntries)
        }
    }

    /// Until when a round waits. A lone read does not, since no round has begun lately.
    pub(crate) fn pause_ends(&self) -> Option<Uptime> {
        let entries_at = self.entries_at?;
        Some(if entries_at <= self.next_round { entries_at + SLACK } else { self.next_round })
    }

    /// Notes a round that answers these `askers`, and tells which followers are to confirm it.
    pub(crate) fn begin(
        &mut self,
        now: Uptime,
        turn: Turn,
        askers: [bool; SEATS],
        round_trip: Duration,
    ) -> [bool; SEATS] {
        let entries_at = self.entries_at.filter(|at| *at + SLACK <= now + LONGEST_PAUSE);
        self.next_round =
            if turn == Turn::Unpaced { now } else { entries_at.unwrap_or(now + TICK) };
        self.ask_all_at = None;
        let (mut asked, count) = (askers, |it: &[bool]| it.iter().filter(|it| **it).count());
        for seat in Seat::ALL.map(Seat::index) {
            asked[seat] |= self.quickest[seat] && count(&asked) + 1 < MAJORITY;
        }
        if turn != Turn::BetweenEntries || count(&asked) + 1 < MAJORITY {
            return [true; SEATS];
        }
        self.ask_all_at = Some(now + PATIENCE + round_trip);
        asked
    }

    /// How long followers should gather reads, so that their questions just make the next round.
    pub(crate) fn time_to_ask(&self, now: Uptime, round_trip: Duration) -> Duration {
        self.next_round.saturating_sub(now + LEAD.0 + round_trip.min(LEAD.1))
    }
}
