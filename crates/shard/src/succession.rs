//! Passing the lead on, from a member that was elected while it still replays its log.
//!
//! After a loss of power, only the members with the longest logs can be elected, and nobody knows yet
//! who will have replayed first. Members endorse blocks as they replay them, so that soon shows.

use kedge_committee::{Committee, Moment};
use kedge_ledger::{Height, SEATS, Seat};

/// How many blocks further a colleague must be. Members that replay at one pace then stay as they are.
const MIN_LEAD: u64 = 8;

#[derive(Default)]
pub(crate) struct Succession {
    /// The block that each member endorsed last. It is only a hint, so it is not checked.
    executed: [Height; SEATS],
}

impl Succession {
    pub(crate) fn handle_endorsement(&mut self, seat: Seat, height: Height) {
        self.executed[seat.index()] = height;
    }

    /// For a member that does not act as the leader, and has sealed the blocks up to `sealed`.
    pub(crate) fn advance(&mut self, now: Moment, committee: &mut Committee, sealed: Height) {
        let furthest = committee.successors(now).max_by_key(|seat| self.executed[seat.index()]);
        if let Some(heir) = furthest
            && self.executed[heir.index()] >= sealed.plus(MIN_LEAD)
            && !committee.is_handing_over()
        {
            // A transfer that fails holds up the log, so each endorsement earns only one attempt.
            self.executed[heir.index()] = Height(0);
            committee.hand_over_among(now, &[heir]);
        }
    }
}
