//! Answering [probes](kedge_service::Probe) from the index and the annexes. No whole block is read.

use std::{mem, ops::ControlFlow};

use kedge_ledger::{Height, OrderId, Place, Record, encoded_length};
use kedge_service::{DeepLookup, Executed, KeyLookup, KeyStatus, Probe, Probes, Trace, Traces};
use kedge_shard::{Chain, KeySearch};
use kedge_store::runs::Direction;

use super::{History, index::Lookups};

/// Later probes find nothing once a reply has so much.
const REPLY_BYTES: u64 = 256 << 10;

/// A question that has searched the member's memory, where it has to.
pub(crate) struct Probing {
    probes: Vec<(Probe, Option<KeySearch>)>,
    archived: Height,
}

impl Probing {
    pub(crate) fn new(Probes(probes): Probes, chain: &Chain) -> Self {
        let begin = |probe| {
            let Probe::Unused(key, since) = probe else { return (probe, None) };
            let lookup = KeyLookup { keys: vec![(key, None)], fresh: true };
            (probe, Some(chain.search_keys_deeply(DeepLookup { lookup, since: Some(since) })))
        };
        Self { probes: probes.into_iter().map(begin).collect(), archived: chain.archived() }
    }

    /// It takes one step, since a question has few probes and each reads a few pages.
    pub(super) fn finish(&mut self, history: &History) -> Traces {
        let (index, mut size_bytes) = (history.lookups(self.archived), 0u64);
        let find = |(probe, search)| {
            let trace = (size_bytes < REPLY_BYTES)
                .then(|| history.trace(&index, self.archived, probe, search))?;
            size_bytes = size_bytes.saturating_add(encoded_length(&trace));
            trace
        };
        Traces(mem::take(&mut self.probes).into_iter().map(find).collect())
    }
}

impl History {
    fn trace(
        &self,
        index: &Lookups,
        archived: Height,
        probe: Probe,
        search: Option<KeySearch>,
    ) -> Option<Trace> {
        Some(match probe {
            Probe::Order(id) => Trace::Record(index.order(id).ok()??),
            Probe::Transfer(id) => {
                let recorded = index.order(id).ok()??;
                Trace::Transfer(recorded, self.request_at(recorded.place)?)
            }
            Probe::Delivery(ticket) => Trace::Record(index.arrival(ticket).ok()??),
            Probe::Placing(id) => {
                let request = self.request_at(last_payment_before(index, id)?)?;
                Trace::Request(request.filter(|it| it.made == Some(id))?)
            }
            Probe::FirstUse(key, since) => {
                let place = self.first_uses(&[key], since..=archived).ok()?.pop()??;
                Trace::Request(self.request_at(place)??)
            }
            Probe::Unused(_, (shard, since)) => {
                let first = if Some(shard) == self.shard { since.0 } else { 1 };
                let search = search.filter(|_| !self.has_stored_keys_from(first))?;
                let report = search.finish(self, &self.first_homes).ok()?;
                let is_unused =
                    matches!(report.keys[..], [KeyStatus::Unused { earlier: None, .. }]);
                is_unused.then_some(Trace::Unused)?
            }
        })
    }

    /// The request that left a record, or none, if its block's annex tells.
    fn request_at(&self, Place { height, index }: Place) -> Option<Option<Box<Executed>>> {
        Some(self.requests_by_annex(height, &[index])?.pop()?.map(Box::new))
    }
}

/// The last payment into the account of `hold` before that took the nonce in its id, if it has yet.
fn last_payment_before(index: &Lookups, hold: OrderId) -> Option<Place> {
    let last = Place { height: Height(u64::MAX), index: u32::MAX };
    let end = index.order(hold).ok()?.map_or(last, |it| it.place);
    let (mut found, mut lines_left) = (None, 0..2);
    let scanned = index.lines(hold.payer, Place::default()..=end, Direction::Descending, |line| {
        let is_paid_in = matches!(line.recorded.record, Record::Paid(it) if it.payee == hold.payer);
        found = is_paid_in.then_some(line.recorded.place);
        if is_paid_in || lines_left.next().is_none() {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    });
    scanned.ok().and(found)
}
