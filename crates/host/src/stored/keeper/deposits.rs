//! Joins the keeper to the two ends of a deposit: a shard's leader, and a main member.

use std::sync::Arc;

use bytes::Bytes;
use kedge_ledger::{Block, Hash, Level, NodeId, Seat};
use kedge_service::{Readiness, Status};
use kedge_shard::Chain;
use kedge_store::objects;
use kedge_wire::Deposit;

use super::{Keeper, StoreOutcome};
use crate::{effect::Outlet, job::Outcome};

/// The result of a job for a deposit.
pub(crate) enum DepositOutcome {
    /// The object for the block with this header.
    Packed(Hash, Bytes),
    /// A final block from before level 4, if the archive could give it.
    Owed(Option<Arc<Block>>),
    Spooled(kedge_store::Result<()>),
    /// The answer for a colleague with a new disk.
    Served(Seat, Option<Deposit>),
    /// Some of a colleague's deposits have been copied.
    Copied(Seat, kedge_store::Result<()>),
    /// With whether it got further.
    PassedOn(objects::Result<bool>),
}

impl Keeper {
    pub(crate) fn handle_deposit(&mut self, outlet: &mut Outlet, from: NodeId, deposit: Deposit) {
        match (from, deposit, &mut self.depot) {
            (NodeId::Shard(..), Deposit::Keep(height, header, object), Some(depot)) => {
                depot.handle_block(outlet, (from, height, header), object);
            }
            (_, answer, None) => {
                self.gate.handle_answer(from, &answer);
                self.arrears.iter_mut().for_each(|it| it.depositor.handle_answer(from, &answer));
            }
            (NodeId::Main(seat), Deposit::WantCopies(from), Some(depot)) => {
                depot.handover.serve(outlet, seat, from);
            }
            (NodeId::Main(seat), Deposit::Copies { from, next, objects }, Some(depot)) => {
                depot.handover.handle_copies(seat, (from, next, objects));
            }
            _ => {}
        }
    }

    /// Keeps the anchors that the store may lack. It must be called before `chain` can have forgotten any.
    pub(crate) fn keep_anchors(&mut self, chain: &kedge_anchor::Chain) {
        let is_store_away = self.syncing.trouble.is_some() || self.sharing.last_shared().is_some();
        let keeps_all = is_store_away && self.level >= Level::STRICT;
        self.depot.iter_mut().for_each(|it| it.add_anchors(chain, keeps_all));
    }

    /// Lets the candidates of safe blocks go, and deposits the blocks that the store is late with.
    pub(super) fn advance_gate(&mut self, outlet: &mut Outlet, chain: &Chain, is_leading: bool) {
        if self.gate.end_deposits(outlet) && is_leading {
            self.tell_followers(outlet);
        }
        let may_deposit = is_leading && self.level >= Level::STRICT;
        self.gate.advance(outlet, chain, may_deposit.then_some(self.last_body));
        let stored = self.sharing.shared_of(self.through());
        if let Some(arrears) = &mut self.arrears {
            arrears.advance(outlet, (&self.history, chain), (stored, self.top));
        }
        self.arrears.take_if(|it| it.is_settled());
    }

    pub(super) fn advance_depot(&mut self, outlet: &mut Outlet, spare_bytes: Option<u64>) {
        let is_shared = self.own_word.is_some() && self.sharing.last_shared().is_none();
        let is_due = is_shared && self.depot.as_ref().is_some_and(|it| it.is_due(outlet));
        let inspector = is_due.then(|| (self.inspector(), self.keys));
        if let Some(depot) = &mut self.depot {
            depot.advance(outlet, spare_bytes, inspector);
            if let Some(spare_bytes) = spare_bytes.filter(|_| self.level >= Level::STRICT) {
                depot.handover.advance(outlet, spare_bytes);
            }
        }
    }

    /// Health waits for a copy if the store is away or refuses writes, or if there are deposits at all,
    /// as with a slow store. Otherwise a colleague that is down need not hold it up.
    pub(super) fn report_depot(&self, status: &mut Status) {
        let Some(depot) = &self.depot else { return };
        depot.gauge(&mut status.gauges);
        let is_store_away = !self.words.are_shared() || self.syncing.trouble.is_some();
        let matters =
            self.level >= Level::STRICT && (is_store_away || depot.handover.has_found_any());
        if matters && depot.handover.is_under_way() && status.readiness == Readiness::Healthy {
            status.readiness = Readiness::FillingHistory;
            status.waiting_for =
                Some("the blocks that its colleagues keep for the object store".into());
        }
    }

    pub(super) fn handle_deposit_outcome(&mut self, outlet: &mut Outlet, outcome: DepositOutcome) {
        match (outcome, &mut self.depot) {
            (DepositOutcome::Packed(header, object), _) => {
                if let Some(arrears) = &mut self.arrears {
                    arrears.depositor.handle_packed(outlet, header, &object);
                }
                let packed = DepositOutcome::Packed(header, object);
                self.gate.handle_packed(outlet, StoreOutcome::Deposit(packed))
            }
            (DepositOutcome::Owed(block), _) => {
                if let Some(arrears) = &mut self.arrears {
                    arrears.handle_block(outlet, block);
                }
            }
            (DepositOutcome::Spooled(it), Some(depot)) => depot.handle_spooled(outlet, it),
            (DepositOutcome::PassedOn(it), Some(depot)) => depot.handle_passed_on(outlet, it),
            (DepositOutcome::Served(seat, it), Some(depot)) => {
                depot.handover.handle_served(outlet, seat, it)
            }
            (DepositOutcome::Copied(seat, it), Some(depot)) => {
                depot.handover.handle_copied(outlet, seat, it)
            }
            (_, None) => unreachable!("only a depot hands out such a job"),
        }
    }
}

impl From<DepositOutcome> for Outcome {
    fn from(outcome: DepositOutcome) -> Self {
        StoreOutcome::Deposit(outcome).into()
    }
}
