//! Judges the answers about many accounts or receipts, each part as if it had been asked alone.

use kedge_ledger::{Account, AccountId, Home, Ticket};
use kedge_service::{Arrival, Bulk, BulkReply, CreditReport, CreditedRange};

use super::{answers::Judge, model::Instant, requests::latest};

impl Judge<'_> {
    pub(super) fn bulk(&self, bulk: &Bulk, reply: &BulkReply) -> Option<Instant> {
        let parts: Vec<_> = match (bulk, reply) {
            (Bulk::Accounts(ids), BulkReply::Accounts(shown)) if ids.len() == shown.len() => {
                ids.iter().zip(shown).map(|(&id, &shown)| self.whereabouts(id, shown)).collect()
            }
            (
                Bulk::Arrivals(tickets) | Bulk::Watch { tickets, .. },
                BulkReply::Progress { final_height, arrivals, .. },
            ) if tickets.len() == arrivals.len() => {
                let is_final =
                    self.shard.block(*final_height).iter().all(|it| it.anchored.is_some());
                let may_lag = matches!(bulk, Bulk::Watch { .. });
                let arrivals = tickets.iter().zip(arrivals);
                let arrivals =
                    arrivals.map(|(ticket, &shown)| self.arrival(ticket, shown, may_lag));
                arrivals.chain([is_final.then_some(0)]).collect()
            }
            (&Bulk::Credits { since, waits }, BulkReply::Credits(report)) => {
                self.credits(report, since == 0, waits)
            }
            _ => return None,
        };
        latest(parts)
    }

    fn whereabouts(&self, id: AccountId, shown: Result<Option<Account>, Home>) -> Option<Instant> {
        match shown {
            Ok(account) => self.when(id, |at| {
                self.shard.holds_at(id.bucket(), at) && self.shard.account_at(id, at) == account
            }),
            Err(home) => {
                (self.model.home(id.bucket(), home.epoch) == Some(home.shard)).then_some(0)
            }
        }
    }

    /// Judges what it says of every receipt that has arrived, and that each range ends with one of those.
    fn credits(
        &self,
        report: &CreditReport,
        is_whole: bool,
        may_lag: bool,
    ) -> Vec<Option<Instant>> {
        let range_of = |source| report.ranges.iter().find(|it| it.source == source);
        let shown = |ticket: &Ticket| match range_of(ticket.source) {
            Some(range) => range.arrival(ticket.sequence),
            None => is_whole.then_some(Arrival::Pending),
        };
        let arrived = self.shard.arrivals.keys();
        let judged = arrived.filter_map(|it| Some(self.arrival(it, shown(it)?, may_lag)));
        let last = |range: &CreditedRange| {
            let is_last =
                |it: &Ticket| (it.source, it.sequence.0 + 1) == (range.source, range.sequences.end);
            self.shard.arrivals.iter().find(|(it, _)| is_last(it)).map(|(_, &at)| at)
        };
        judged.chain(report.ranges.iter().map(last)).chain([Some(0)]).collect()
    }

    fn arrival(&self, ticket: &Ticket, shown: Arrival, may_lag: bool) -> Option<Instant> {
        let arrived = self.shard.arrivals.get(ticket).copied();
        match shown {
            Arrival::Pending => (may_lag || arrived.is_none_or(|at| at > self.floor)).then_some(0),
            Arrival::Archived => arrived,
            _ => arrived.filter(|at| Arrival::of(&self.shard.feed[at - 1].record) == Some(shown)),
        }
    }
}
