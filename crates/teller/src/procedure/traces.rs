//! The quick way to final history, which procedures try before the ordinary questions.

use kedge_ledger::{Height, Level, OrderId, Place, Record, ScopedKey, ShardId, Ticket};
use kedge_service::{Executed, Probe, Probes, Recorded, Reply, Request, Trace};

use super::desk::{Desk, Halt};
use crate::{
    Answer, Failure, Task,
    task::{Target, Work},
};

impl Task {
    /// Reads the transfer that took a nonce, which gives [`Answer::Traced`]. [`Failure::NotFound`] says only
    /// that it must be read in the ordinary way.
    pub fn trace_transfer(id: OrderId) -> Self {
        Self::procedure(id, |desk, id| async move {
            let found = desk.trace_order(id).await;
            // An entry that has travelled takes more to read.
            let found = found.filter(|it| !matches!(it.record, Record::Debited(..)));
            let recorded = found.ok_or(Failure::NotFound)?;
            let transfer = desk.transfer(Work::ReadRecord(recorded.into())).await?;
            Ok(Answer::Traced(Box::new((recorded, transfer))))
        })
        .reading()
    }

    /// The same for the request that placed a hold, which gives [`Answer::Placing`].
    pub fn trace_placing(hold: OrderId) -> Self {
        Self::procedure(hold, |desk, hold| async move {
            match desk.probe(Target::HomeOf(hold.payer), Probe::Placing(hold)).await {
                Some(Trace::Request(request)) => Ok(Answer::Placing(request)),
                _ => Err(Halt::Failed(Failure::NotFound)),
            }
        })
        .reading()
    }
}

impl Desk {
    /// What took a nonce, if a probe finds it. The desk then knows its request too.
    pub(super) async fn trace_order(&self, id: OrderId) -> Option<Recorded> {
        let trace = self.probe(Target::HomeOf(id.payer), Probe::Transfer(id)).await?;
        let Trace::Transfer(recorded, request) = trace else { return None };
        self.remember(recorded, request);
        Some(recorded)
    }

    /// How a receipt has arrived, if it has.
    pub(super) async fn delivery(&self, ticket: Ticket) -> Result<Option<Recorded>, Failure> {
        let target = Target::Shard(ticket.destination);
        match self.probe(target, Probe::Delivery(ticket)).await {
            Some(Trace::Record(recorded)) => Ok(Some(recorded)),
            _ => self.record(target, Request::Delivery(ticket)).await,
        }
    }

    /// Whether a probe shows that a key has had no use `since` a block. If not, it may still have had none.
    pub(super) async fn is_surely_unused(&self, key: ScopedKey, since: (ShardId, Height)) -> bool {
        self.probe(Target::HomeOf(key.scope), Probe::Unused(key, since)).await
            == Some(Trace::Unused)
    }

    async fn probe(&self, target: Target, probe: Probe) -> Option<Trace> {
        if !self.has(Level::EXPLICIT) {
            return None;
        }
        let reply = self.ask(target, Request::Probes(Probes(vec![probe]))).await.ok()?;
        let Reply::Traces(mut traces) = reply else { unreachable!() };
        traces.0.pop()?
    }
}

/// The record that a procedure has traced last, with the request that left it. Both are final.
pub(super) struct Traced(pub(super) Recorded, pub(super) Option<Box<Executed>>);

impl Traced {
    /// The request, if its record is at that place.
    pub(super) fn request_at(&self, shard: ShardId, place: Place) -> Option<Option<Executed>> {
        let is_there = (self.0.shard, self.0.place) == (shard, place);
        is_there.then(|| self.1.as_deref().cloned())
    }
}
