//! A member's part in vacating a seat: it takes the operator's order or a healer's request, and signs the
//! vacancy once that has committed. The main shard replaces no member's key without three such signatures.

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
        if self.roster.level() < Level::VERSIONED {
            return Err(AmendmentError::Level.into());
        }
        if !order.is_order(&self.kind.genesis) {
            return Err(AmendmentError::Signature.into());
        }
        self.begin_vacancy(now, order.body)
    }

    /// Takes a healer's request. Nobody has signed that, so it holds only for a machine that is gone.
    pub(super) fn heal(&mut self, now: Moment, vacancy: Vacancy) -> Result<Reply, Refusal> {
        let seat = self.seat_of(vacancy.node).filter(|_| self.kind.shard.is_some());
        let seat = seat.ok_or(Refusal::WrongRole)?;
        if self.committee.leading().is_none() {
            let leader = self.committee.leader().filter(|it| *it != self.seat);
            return Err(leader.map_or(Refusal::NoMajority, Refusal::NotLeader));
        }
        if !self.absences.is_overdue(now, seat) || self.roster.idle_spares().next().is_none() {
            return Err(Refusal::NotYet);
        }
        self.begin_vacancy(now, vacancy)
    }

    fn begin_vacancy(
        &mut self,
        now: Moment,
        Vacancy { node, generation }: Vacancy,
    ) -> Result<Reply, Refusal> {
        let (seat, issued) =
            (self.seat_of(node).ok_or(Refusal::WrongRole)?, self.issued_generations());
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

    /// Signs each vacancy that has committed, and that no amendment has used. A leader raises an alarm
    /// for those, and for seats that are overdue.
    pub(super) fn report_vacancies(&self, status: &mut Status) {
        for seat in self.seat.others() {
            let (node, is_overdue) = (self.member(seat), self.absences.is_overdue(self.now, seat));
            let committed = self.committee.committed_vacancy(seat);
            let open = committed.map(|generation| Vacancy { node, generation });
            let open = open.filter(|it| self.roster.is_open(*it));
            let sign = |vacancy| Signed::new(self.kind.genesis.id(), vacancy, &self.key);
            status.vacancies.extend(open.map(sign));
            status.overdue.extend(is_overdue.then_some(seat));
            if self.committee.leading().is_none() {
                continue;
            }
            if open.is_some() {
                status.alarms.push(format!(
                    "the seat of {node} is vacant, and its machine will never count again; finish \
                     with `kedge replace --node {node}`"
                ));
            } else if is_overdue {
                status.alarms.push(format!(
                    "its committee is short of a seat, since {node} has been out for longer than \
                     heal.after_ms; start it, or see docs/operating/replacing.md"
                ));
            }
        }
    }

    fn seat_of(&self, node: NodeId) -> Option<Seat> {
        node.seat().filter(|it| self.member(*it) == node)
    }

    fn member(&self, seat: Seat) -> NodeId {
        self.kind.shard.map_or(NodeId::Main(seat), |shard| NodeId::Shard(shard, seat))
    }

    fn issued_generations(&self) -> [Generation; SEATS] {
        Seat::ALL.map(|seat| self.roster.generation(self.member(seat)))
    }
}
