//! When a leader under load begins a round for reads, and whom it asks.
//!
//! Waking a member costs more than anything that it then does, so a busy leader begins a round only
//! every few milliseconds, and says when the next is due. A follower then asks once, just in time for it.
//!
//! - **A round goes with the next entries, if those are due soon.** Its number follows the append in the
//!   same packet. Two followers confirm it at once, so that no read waits for a disk, and the others in
//!   the packet that acknowledges that append.
//! - **A round between entries goes to only two followers,** and to the others if those are late.
//! - **A question that has just missed a round gets one of its own,** and does not wait a whole tick.
//!
//! All of this only decides when things are sent. Rule 7 rests on none of it.

use std::time::Duration;

use kedge_ledger::{MAJORITY, SEATS, Seat};

use crate::log::LogIndex;
use crate::time::Uptime;

/// The time between two rounds, unless entries come sooner.
pub const TICK: Duration = Duration::from_millis(8);
/// No member puts a question or a round off for longer than this.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_millis(11);
/// Entries that are this late may not come at all.
const SLACK: Duration = Duration::from_millis(2);
/// A follower asks this long before a round is due, and earlier by a round trip of up to that.
const LEAD: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(3));
/// A leader takes its own clients' requests this long before a round is due.
const OWN_LEAD: Duration = Duration::from_millis(2);
/// Requests that are timed for some entries come within this of them.
const IMMINENT: Duration = Duration::from_millis(6);
/// Among near members, a round is over in this time. A question that comes within it has missed that round.
pub(crate) const ROUND_TIME: Duration = Duration::from_millis(4);
/// If two followers have not confirmed a round in this time and a round trip, all are asked.
const PATIENCE: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(crate) struct Pace {
    /// When the application expects to propose again, as of the last time that it was busy.
    entries_at: Option<Uptime>,
    /// Whether that was a tick away or more.
    are_entries_paced: bool,
    /// Where the log ended at the last look.
    last: LogIndex,
    /// When followers have been told to expect the next round. Entries that come sooner do not move it,
    /// since their questions would miss such a round, and then wait a whole tick more.
    next_round: Uptime,
    /// When the last paced round among near members should be over, and whose questions it answers.
    latest: Option<(Uptime, [bool; SEATS])>,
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
    /// It is for a question that has just missed the last, and does not move the next.
    Late,
    /// The leader is not busy, so it waits for nothing but the round before.
    Unpaced,
}

impl Pace {
    pub(crate) fn expect_entries(&mut self, now: Uptime, at: Uptime) {
        (self.entries_at, self.are_entries_paced) = (Some(at), at >= now + TICK);
    }

    /// There is none while rounds must wait. Call it before each sending of entries, with the `last` of them.
    /// The `askers` are the followers whose questions wait.
    pub(crate) fn turn(
        &mut self,
        now: Uptime,
        last: LogIndex,
        askers: [bool; SEATS],
    ) -> Option<Turn> {
        let has_grown = std::mem::replace(&mut self.last, last) < last;
        if self.entries_at.is_none_or(|at| now >= at + SLACK) {
            Some(Turn::Unpaced)
        } else if has_grown && now >= self.next_round {
            Some(Turn::WithEntries)
        } else if Some(now) >= self.pause_ends(now) {
            Some(Turn::BetweenEntries)
        } else {
            let (_, answered) = self.latest.filter(|(over_at, _)| now < *over_at)?;
            askers.iter().zip(answered).any(|(asks, was)| *asks && !was).then_some(Turn::Late)
        }
    }

    /// When the round that is open should be over, if it is a paced one among near members.
    pub(crate) fn round_over_at(&self) -> Option<Uptime> {
        self.latest.map(|(over_at, _)| over_at)
    }

    /// When the leader should take its own clients' requests: just before its next round for reads, and a
    /// whole number of ticks before its entries.
    pub(crate) fn next_intake(&self, now: Uptime) -> Option<Uptime> {
        let last = self.paced_entries_at()?.saturating_sub(OWN_LEAD);
        let earlier = |at: &Uptime| at.checked_sub(TICK).filter(|it| *it > now);
        let for_entries = std::iter::successors(Some(last), earlier).last()?;
        let for_reads = self.next_round.saturating_sub(OWN_LEAD);
        // Times that are this close are those of one round.
        Some(if now < for_reads && for_reads + SLACK < for_entries {
            for_reads
        } else {
            for_entries
        })
    }

    /// When entries are next expected, if they keep a pace.
    pub(crate) fn paced_entries_at(&self) -> Option<Uptime> {
        self.entries_at.filter(|_| self.are_entries_paced)
    }

    /// Until when a round waits. If none has begun lately, it waits only for entries that are imminent.
    pub(crate) fn pause_ends(&self, now: Uptime) -> Option<Uptime> {
        let entries_at = self.entries_at?;
        let shares = entries_at <= self.next_round.max(now + IMMINENT);
        Some(if shares { entries_at + SLACK } else { self.next_round })
    }

    /// Notes a round that answers these `askers`, and tells which followers are to confirm it at once.
    pub(crate) fn begin(
        &mut self,
        now: Uptime,
        turn: Turn,
        askers: [bool; SEATS],
        round_trip: Duration,
    ) -> [bool; SEATS] {
        let entries_at = self.entries_at.filter(|at| *at + SLACK <= now + LONGEST_PAUSE);
        match (turn, &mut self.latest) {
            (Turn::Unpaced, _) => (self.next_round, self.latest) = (now, None),
            (Turn::Late, Some((_, answered))) => {
                answered.iter_mut().zip(askers).for_each(|(was, asks)| *was |= asks);
            }
            _ => {
                self.next_round = entries_at.unwrap_or(now + TICK);
                self.latest = (round_trip <= LEAD.1).then_some((now + ROUND_TIME, askers));
            }
        }
        self.ask_all_at = None;
        let (mut asked, count) = (askers, |it: &[bool]| it.iter().filter(|it| **it).count());
        for seat in Seat::ALL.map(Seat::index) {
            asked[seat] |= self.quickest[seat] && count(&asked) + 1 < MAJORITY;
        }
        if turn == Turn::Unpaced || count(&asked) + 1 < MAJORITY {
            return [true; SEATS];
        }
        self.ask_all_at = (turn != Turn::WithEntries).then_some(now + PATIENCE + round_trip);
        asked
    }

    /// How long followers should gather reads, so that their questions just make the next round.
    pub(crate) fn time_to_ask(&self, now: Uptime, round_trip: Duration) -> Duration {
        self.next_round.saturating_sub(now + LEAD.0 + round_trip.min(LEAD.1))
    }
}
