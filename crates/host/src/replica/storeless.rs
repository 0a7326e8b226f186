//! A member that has no object store, in a committee that has one.
//!
//! One forgotten setting must not let a block become final with no copy outside its committee. So such
//! a member holds its candidates back as its colleagues do, and as leader it deposits every block.
//! Colleagues tell of their store only from level 4, which brings deposits.

use std::time::Duration;

use kedge_ledger::Seat;
use kedge_service::Status;
use kedge_shard::Chain;
use kedge_wire::CatchUp;

use crate::{effect::Outlet, kind::Kind, stored::Gate};

pub(super) struct Storeless {
    pub(super) gate: Gate,
    seat: Seat,
}

impl Storeless {
    pub(super) fn new(kind: Kind, seat: Seat) -> Self {
        let mut gate = Gate::new(kind, Duration::ZERO);
        gate.never_give_up();
        Self { gate, seat }
    }

    pub(super) fn advance(&mut self, outlet: &mut Outlet, chain: &Chain, is_leading: bool) {
        if is_leading {
            self.gate.handle_told(0);
        }
        if self.gate.end_deposits(outlet) && is_leading {
            let sealed = self.gate.stored();
            for seat in self.seat.others() {
                outlet.tell(seat, CatchUp::Stored { sealed, through: 0, newest: 0 });
            }
        }
        self.gate.advance(outlet, chain, is_leading.then_some(0));
    }

    pub(super) fn report(status: &mut Status) {
        let alarm = "objects.url is not set, and its colleagues have an object store; see \
                     docs/operating/object-store.md#alarms";
        status.alarms.push(alarm.to_owned());
    }
}
