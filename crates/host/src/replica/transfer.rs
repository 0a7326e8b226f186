//! Why a leader transfers its leadership, and when.
//!
//! The committee chooses the successor. A leader that is about to stop transfers too, but its role
//! does that, because a shard's leader first has to finish answering its clients.

use kedge_committee::Committee;
use kedge_ledger::Seat;
use kedge_service::Counter;

use crate::effect::Outlet;

/// Why another member would lead better.
#[derive(Clone, Copy, Debug)]
pub(super) enum Reason {
    /// An operator has asked for the transfer.
    Operator,
    /// The leader's syncs hold its committee up.
    SlowDisk,
    /// The member in this seat reaches more of the ledger than the leader does.
    LostLinks(Seat),
}

/// Begins a leadership transfer, if this member leads and has a successor.
pub(super) fn begin(outlet: &mut Outlet, committee: &mut Committee, reason: Reason) {
    let now = outlet.now.moment;
    match reason {
        Reason::Operator => committee.hand_over(now),
        Reason::SlowDisk => {
            outlet.counters.count(Counter::SyncsStalled);
            committee.hand_over(now);
        }
        Reason::LostLinks(heir) => {
            outlet.counters.count(Counter::LeadsPassedForLinks);
            committee.hand_over_among(now, &[heir]);
        }
    }
}
