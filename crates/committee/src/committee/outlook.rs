//! What lets a member's caller do less: whether anything has changed but the log, and when rounds come.

use kedge_ledger::Seat;

use super::Committee;
use crate::seating::Seating;
use crate::term::Term;
use crate::time::Moment;

/// Who leads, who counts and whether this member can be believed. While it stays the same, the
/// committee only replicates and confirms reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    term: Term,
    leader: Option<Seat>,
    leading: Option<Term>,
    is_ready: bool,
    is_handing_over: bool,
    doubts: (bool, u64),
    seatings: [Seating; 2],
}

/// When a member under load has a use for its clients' requests. It is only advice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rhythm {
    /// Reads and proposals that come before this time wait for it. It may have passed, and comes again
    /// about a [tick](crate::READ_TICK) later.
    pub intake: Option<Moment>,
    /// When a leader expects to send entries. It may have passed.
    pub entries_at: Option<Moment>,
    /// Whether its own timer then begins the round. A follower's requests must wake it.
    pub is_timed: bool,
    /// A round for reads is under way, and a colleague's message should end it by this time.
    pub round_over_at: Option<Moment>,
}

impl Committee {
    /// Any call may change it.
    pub fn outlook(&self) -> Outlook {
        Outlook {
            term: self.replica.term(),
            leader: self.leader(),
            leading: self.leading(),
            is_ready: self.is_ready(),
            is_handing_over: self.is_handing_over(),
            doubts: (self.is_in_doubt(), self.doubts_heard()),
            seatings: [self.seating(), self.replica.committed_seating()],
        }
    }

    /// Any call may change it. An idle committee has none.
    pub fn rhythm(&self) -> Rhythm {
        let now = self.clock.uptime();
        let (intake, round_over_at) = match &self.leadership {
            Some(it) => (it.pace.next_intake(now), it.rounds.open().and(it.pace.round_over_at())),
            None => (self.reads.next_intake(), self.reads.answered_by()),
        };
        let round_over_at = round_over_at.filter(|at| *at > now);
        let entries_at = self.leadership.as_ref().and_then(|it| it.pace.paced_entries_at());
        Rhythm {
            intake: intake.map(|at| self.clock.past_or_future_moment_of(at)),
            entries_at: entries_at.map(|at| self.clock.past_or_future_moment_of(at)),
            is_timed: self.leadership.is_some(),
            round_over_at: round_over_at.map(|at| self.clock.moment_of(at)),
        }
    }
}
