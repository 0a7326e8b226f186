//! Keeping a shard's lead from a follower that has room on its disk, and cannot reach the main shard.
//!
//! A leader that is short of disk takes no orders, but it makes final what is acknowledged. One that hears
//! no main member cannot. So a short leader has main members pinged before it transfers, and for as long as it cannot.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{NodeId, SEATS, Seat};
use kedge_wire::Reach;

use crate::effect::Outlet;

/// The time between two rounds of pings.
const ROUND: Duration = Duration::from_millis(500);
/// How long the leader waits for answers. With none of its own, it is no better placed than any follower.
const PATIENCE: Duration = Duration::from_secs(1);
/// For how long an answer counts.
const ANSWER_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Lifeline {
    asking_since: Option<Moment>,
    ask_at: Moment,
    /// When each member last heard a main member.
    heard_at: [Option<Moment>; SEATS],
}

impl Lifeline {
    pub(super) fn handle_heard(&mut self, now: Moment, seat: Seat, node: NodeId) {
        if matches!(node, NodeId::Main(_)) {
            self.heard_at[seat.index()] = Some(now);
        }
    }

    /// Those of `heirs` to which a leader that is short of disk may transfer now. It asks while it is called.
    pub(super) fn vet(&mut self, outlet: &mut Outlet, mut heirs: Vec<Seat>) -> Vec<Seat> {
        let NodeId::Shard(_, own) = outlet.node else { return heirs };
        let now = outlet.now.moment;
        self.asking_since.take_if(|_| now.since(self.ask_at) > PATIENCE);
        if now >= self.ask_at {
            self.ask_at = now + ROUND;
            for &seat in heirs.iter().chain([&own]) {
                outlet.tell(seat, Reach::Try(Seat::ALL.map(NodeId::Main).into()));
            }
        }
        let has_waited = now.since(*self.asking_since.get_or_insert(now)) >= PATIENCE;
        let hears =
            |seat: &Seat| self.heard_at[seat.index()].is_some_and(|at| now.since(at) < ANSWER_LIFE);
        // Otherwise the first to be answered would get the lead, though it is drained or of no priority.
        if !has_waited && !heirs.iter().all(hears) {
            return Vec::new();
        }
        if hears(&own) || heirs.iter().any(hears) {
            heirs.retain(hears);
        }
        heirs
    }
}
