//! When a leader under load begins a round for reads.
//!
//! A round of its own costs eight packets, and as many wake-ups. But a busy leader sends entries every
//! few milliseconds anyway. So the round's number follows the next append in the same packet, and each
//! follower confirms it in the packet that acknowledges that append. The leader also says when the
//! next is due, so that a follower asks once, just in time for it.
//!
//! All of this only decides when things are sent. Rule 7 rests on none of it.

use std::time::Duration;

use crate::log::LogIndex;
use crate::time::Uptime;

/// No member puts a question or a round off for longer than this.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_millis(12);
/// Entries that are this late may not come at all.
const SLACK: Duration = Duration::from_millis(4);
/// A follower asks this long before a round is due, and earlier by a round trip of up to that.
const LEAD: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(3));

#[derive(Default)]
pub(crate) struct Pace {
    /// When the application expects to propose again, as of the last time that it was busy.
    entries_at: Option<Uptime>,
    /// Where the log ended at the last look.
    last: LogIndex,
    round_began: Option<Uptime>,
}

/// Whether a round may begin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turn {
    /// Entries are about to be sent, and it can go with them.
    WithEntries,
    Alone,
    Later,
}

impl Pace {
    pub(crate) fn expect_entries(&mut self, at: Uptime) {
        self.entries_at = Some(at);
    }

    pub(crate) fn note_round(&mut self, now: Uptime) {
        self.round_began = Some(now);
    }

    /// Call it before each sending of entries, with the `last` of them.
    pub(crate) fn turn(&mut self, now: Uptime, last: LogIndex) -> Turn {
        let has_grown = std::mem::replace(&mut self.last, last) < last;
        if has_grown && self.entries_at.is_some_and(|at| now < at + SLACK) {
            Turn::WithEntries
        } else if self.pause_ends().is_some_and(|end| now < end) {
            Turn::Later
        } else {
            Turn::Alone
        }
    }

    /// Until when a round waits for entries. A lone read does not, since no round has begun lately.
    pub(crate) fn pause_ends(&self) -> Option<Uptime> {
        Some((self.entries_at? + SLACK).min(self.round_began? + LONGEST_PAUSE))
    }

    /// How long followers should gather reads, so that their questions just make the next round.
    pub(crate) fn time_to_ask(&self, now: Uptime, round_trip: Duration) -> Duration {
        let until_round = self.entries_at.unwrap_or(now).saturating_sub(now).min(LONGEST_PAUSE);
        until_round.saturating_sub(LEAD.0 + round_trip.min(LEAD.1))
    }
}
