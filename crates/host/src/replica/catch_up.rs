//! Passing colleagues' messages about checkpoints and history on to the part that they concern.

use kedge_ledger::Seat;
use kedge_wire::CatchUp;

use super::Replica;
use crate::{Lane, effect::Outlet, job::DiskOutcome};

impl Replica {
    pub(super) fn handle_catch_up(&mut self, outlet: &mut Outlet, seat: Seat, message: CatchUp) {
        if matches!(message, CatchUp::WantWhole | CatchUp::WantOrigin(_)) {
            self.absences.hear(seat);
        }
        match message {
            CatchUp::Chunk { .. }
            | CatchUp::Synced(_)
            | CatchUp::WantSecured
            | CatchUp::WantWhole
            | CatchUp::Secured(_) => {
                self.checkpointing.handle_message(outlet, &self.committee, seat, message);
            }
            CatchUp::Stored { sealed, through, newest } => {
                if self.committee.leader() == Some(seat) {
                    self.keeper.handle_told(sealed, through, newest);
                }
            }
            // It was asked for before this member could start.
            CatchUp::Origin { .. } => {}
            CatchUp::Expired(through) => {
                self.keeper.handle_expired(outlet.now.moment, seat, through)
            }
            CatchUp::Archive { .. }
            | CatchUp::Evicted(_)
            | CatchUp::Pruned(_)
            | CatchUp::Keys { .. }
            | CatchUp::Lacks { .. }
            | CatchUp::Kept(..) => {
                self.archivist.handle_message(outlet, seat, message);
            }
            CatchUp::WantCheckpoint(_)
            | CatchUp::WantChunk { .. }
            | CatchUp::WantArchive { .. }
            | CatchUp::WantOrigin(_)
            | CatchUp::WantKeys { .. }
            | CatchUp::WantSynced
            | CatchUp::WantKept { .. } => {
                let admitted = self.requests[seat.index()].admit(message);
                self.serve(outlet, seat, admitted);
            }
        }
    }

    pub(super) fn serve(&self, outlet: &mut Outlet, seat: Seat, request: Option<CatchUp>) {
        let Some(request) = request else { return };
        let read = self.checkpointing.server(&request).unwrap_or_else(|| {
            let server = self.archivist.server();
            Box::new(move || server.answer(&request).into())
        });
        outlet.run(Lane::Serve, move |_| DiskOutcome::Served(seat, read()).into());
    }
}
