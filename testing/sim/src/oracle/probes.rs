//! What a probe may find. It may always find nothing, and its asker then takes the long way.

use kedge_ledger::Place;
use kedge_service::{Executed, Probe, Probes, Recorded, Trace, Traces};

use super::{
    answers::{Judge, holds},
    model::Instant,
};

impl Judge<'_> {
    pub(super) fn probes(&self, probes: &Probes, traces: &Traces) -> Option<Instant> {
        holds(probes.0.len() == traces.0.len())?;
        let judge = |(probe, trace): (&Probe, &Option<Trace>)| {
            trace.as_ref().map_or(Some(0), |trace| self.trace(*probe, trace))
        };
        probes.0.iter().zip(&traces.0).map(judge).try_fold(0, |last, it| Some(last.max(it?)))
    }

    fn trace(&self, probe: Probe, trace: &Trace) -> Option<Instant> {
        let record = |truth: Option<&Instant>, shown: &Recorded| {
            self.record(*shown).filter(|at| truth == Some(at) && shown.anchored.is_some())
        };
        let request = |it: &Executed| self.executed(&[Some(it.clone())]);
        match (probe, trace) {
            (Probe::Order(id), Trace::Record(it)) => record(self.shard.orders.get(&id), it),
            (Probe::Delivery(ticket), Trace::Record(it)) => {
                record(self.shard.arrivals.get(&ticket), it)
            }
            (Probe::Transfer(id), Trace::Transfer(shown, found)) => {
                let at = record(self.shard.orders.get(&id), shown)?;
                match found {
                    Some(it) => request(it).filter(|_| it.records.contains(&shown.record)),
                    None => (!self.is_payment_by_key(at - 1)).then_some(at),
                }
            }
            (Probe::Placing(id), Trace::Request(it)) => request(it).filter(|_| it.made == Some(id)),
            (Probe::FirstUse(key, since), Trace::Request(it)) => {
                let has_key = it.request.ended(it.outcome).keys().any(|used| used == key);
                request(it).filter(|_| has_key && it.place.height >= since)
            }
            (Probe::Unused(key, (shard, height)), Trace::Unused) => {
                let since = if shard == self.shard.id {
                    Place { height, index: 0 }
                } else {
                    Place::default()
                };
                let known = self.shard.feed[..self.floor].iter().filter(|it| it.place >= since);
                let mut used = known.filter_map(|it| it.record.requested());
                holds(used.all(|it| it.keys().all(|used| used != key)))
            }
            _ => None,
        }
    }
}
