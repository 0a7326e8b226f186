//! A member's part in vacating a seat: it takes the operator's order, and signs the vacancy once that
//! has committed. The main shard replaces no member's key without three such signatures.

use kedge_committee::Moment;
use kedge_ledger::{AmendmentError, Generation, Level, NodeId, SEATS, Seat, Signed, Vacancy};
use kedge_service::{Refusal, Reply, Status};

use super::Replica;

impl Replica {
    /// Takes an order to vacate a seat. A leader that is itself named resigns.
    pub(super) fn vacate(
        &mut self,
        now: Moment,
        order: &Signed<Vacancy>,
    ) -> Result<Reply, Refusal> {
        let Vacancy { node, generation } = order.body;
        if self.roster.level() < Level::VERSIONED {
            return Err(AmendmentError::Level.into());
        }
        if !order.is_order(&self.kind.genesis) {
            return Err(AmendmentError::Signature.into());
        }
        let seat = node.seat().filter(|it| self.member(*it) == node);
        let (seat, issued) = (seat.ok_or(Refusal::WrongRole)?, self.issued_generations());
        if generation < issued[seat.index()] {
            return Err(AmendmentError::Taken.into());
        }
        if generation > issued[seat.index()] {
            return Err(Refusal::CatchingUp);
        }
        if seat != self.seat {
            self.committee.vacate(now, seat, issued);
        } else if self.committee.leading().is_some() {
            self.leadership.resign(now);
        }
        Ok(Reply::Done)
    }

    /// Signs each vacancy that has committed, and that no amendment has used.
    pub(super) fn report_vacancies(&self, status: &mut Status) {
        for seat in self.seat.others() {
            let Some(generation) = self.committee.committed_vacancy(seat) else { continue };
            let node = self.member(seat);
            let vacancy = Vacancy { node, generation };
            if !self.roster.is_open(vacancy) {
                continue;
            }
            status.vacancies.push(Signed::new(self.kind.genesis.id(), vacancy, &self.key));
            if self.committee.leading().is_some() {
                status.alarms.push(format!(
                    "the seat of {node} is vacant, and its machine will never count again; finish \
                     with `kedge replace --node {node}`"
                ));
            }
        }
    }

    fn member(&self, seat: Seat) -> NodeId {
        self.kind.shard.map_or(NodeId::Main(seat), |shard| NodeId::Shard(shard, seat))
    }

    fn issued_generations(&self) -> [Generation; SEATS] {
        Seat::ALL.map(|seat| self.roster.generation(self.member(seat)))
    }
}
