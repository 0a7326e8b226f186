//! Joins the keeper to the two ends of a deposit: a shard's leader, and a main member.

use kedge_committee::Moment;
use kedge_ledger::{NodeId, Seat};
use kedge_service::{Heard, Readiness, Status};
use kedge_shard::Chain;
use kedge_wire::Deposit;

use super::{Keeper, Sight, report::ADVICE};
use crate::{
    effect::Outlet,
    stored::{courier::Assurance, depot::Depot},
};

impl Keeper {
    pub(crate) fn handle_deposit(&mut self, outlet: &mut Outlet, from: NodeId, deposit: Deposit) {
        if let Some(depot) = &mut self.depot {
            depot.handle_message(outlet, (from, deposit), self.store_id);
        } else {
            self.gate.depositor.handle_answer(outlet.now.moment, from, &deposit);
            self.witnesses.handle_answer(from, &deposit);
        }
    }

    /// More has come of a long message from the colleague in `seat`.
    pub(crate) fn handle_arriving(&mut self, now: Moment, seat: Seat) {
        self.depot.iter_mut().for_each(|it| it.comparison.handle_arriving(now, seat));
    }

    /// Keeps the anchors that the store may lack. It must be called before `chain` can have forgotten any.
    pub(crate) fn keep_anchors(&mut self, chain: &kedge_anchor::Chain) {
        let is_store_away = self.is_store_failing() || self.sharing.last_shared().is_some();
        self.depot.iter_mut().for_each(|it| it.add_anchors(chain, is_store_away));
    }

    /// Lets the candidates of safe blocks go, and deposits the blocks that the store is late with.
    pub(super) fn advance_gate(&mut self, outlet: &mut Outlet, chain: &Chain, is_leading: bool) {
        let before = self.gate.stored();
        self.gate.end_deposits(outlet, chain);
        if let Some(height) = self.witnesses.advance(outlet, self.gate.safe(chain)) {
            self.count_as_stored(height);
        }
        if is_leading && self.gate.stored() > before {
            self.tell_followers(outlet);
        }
        self.gate.advance(outlet, chain, is_leading.then_some(self.last_body));
    }

    pub(super) fn advance_depot(&mut self, outlet: &mut Outlet, sight: &Sight) {
        let Some(mut depot) = self.depot.take() else { return };
        depot.comparison.set_seating(sight.seating);
        depot.comparison.review_filling(self.is_store_away(), depot.scrub.has_found_damage());
        depot.advance(outlet, sight.spare_bytes, self.store_id);
        if let Some(id) = self.store_id.filter(|_| self.unmarked_since.is_some()) {
            depot.marker.advance(outlet, id);
        }
        depot.courier.advance(outlet, || {
            let assurance = match self.store_id {
                Some(_) => Assurance::Witnesses,
                None if self.sharing.last_shared().is_none() => Assurance::Words(self.keys),
                None => return None,
            };
            self.own_word.map(|_| (self.inspector(), assurance))
        });
        self.depot = Some(depot);
    }

    fn is_store_away(&self) -> bool {
        !self.words.are_shared() || self.is_store_failing()
    }

    fn may_need_deposits(&self, depot: &Depot) -> bool {
        self.is_store_away() || depot.scrub.has_found_damage() || depot.comparison.has_found_any()
    }

    /// Health always waits for three colleagues' deposits. It waits for the fourth's too, if the store is
    /// away or there is any sign of deposits.
    pub(super) fn report_depot(&self, status: &mut Status) {
        let Some(depot) = &self.depot else { return };
        depot.gauge(&mut status.gauges);
        let is_damaged = depot.scrub.has_found_damage();
        match depot.comparison.shown(self.may_need_deposits(depot)) {
            Heard::Silence(silent) if status.readiness == Readiness::Healthy => {
                status.readiness = Readiness::FillingHistory;
                status.waiting_for = Some(format!("the deposits of {silent}"));
            }
            Heard::Silence(_) | Heard::Answer(_) => {}
        }
        if is_damaged {
            status.alarms.push(format!(
                "deposits on its disk are damaged, so it copies them from its colleagues; {ADVICE}"
            ));
        }
    }
}
