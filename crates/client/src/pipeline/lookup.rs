//! Finding out what took an order's nonce, when the leader's answer does not say enough.

use std::{sync::Arc, time::Instant};

use kedge_api::Error;
use kedge_ledger::{AccountId, Order, OrderId, Record, Reference};
use kedge_service::{Answer, Query, Recorded, Refusal, Reply, Request};
use rustc_hash::FxHashMap;
use tokio::{sync::OnceCell, time::sleep};

use super::{
    batch::{Batch, Found},
    route::{Message, TICK},
    watches::Watch,
};
use crate::{
    access::Access,
    network::Committee,
    turns::{AT_ONCE, Turns},
};

/// An order whose nonce was taken before the attempt that was answered.
pub(super) struct Lookup {
    /// The id by which its route follows it.
    pub(super) id: u64,
    pub(super) order: Order,
    /// The salt of its batch, if that has one.
    pub(super) salt: Option<[u8; 16]>,
    pub(super) deadline: Instant,
}

/// The turns of one route's lookups.
#[derive(Clone, Default)]
pub(super) struct LookupTurns {
    records: Turns,
    /// These have their own, so that a lookup which is half done does not wait behind all the rest.
    salts: Turns,
}

/// The last of many orders of one payer that are to be looked up. Nonces are taken in order, and
/// blocks are pruned in order. So if the payer's only home has pruned this order, it has pruned all.
pub(super) struct LastOrder {
    id: OrderId,
    is_pruned: OnceCell<bool>,
}

impl LastOrder {
    /// That of each payer who has more of `lookups` than can be made at once.
    pub(super) fn by_payer(lookups: &[Lookup]) -> FxHashMap<AccountId, Arc<Self>> {
        let mut ids = Vec::from_iter(lookups.iter().map(|it| it.order.id()));
        ids.sort_unstable_by_key(|id| (id.payer, id.nonce));
        let groups = ids.chunk_by(|a, b| a.payer == b.payer).filter(|it| it.len() > AT_ONCE);
        let entry = |&id: &OrderId| (id.payer, Arc::new(Self { id, is_pruned: OnceCell::new() }));
        groups.filter_map(<[_]>::last).map(entry).collect()
    }

    /// A later home of a bucket never calls an order pruned, but points to the earlier ones.
    async fn is_pruned(&self, access: &Access) -> bool {
        let ask = async || access.order_at_home(self.id).await == Err(Refusal::NotKept.into());
        *self.is_pruned.get_or_init(ask).await
    }
}

/// Asks the whole committee for an arrival that its leader no longer keeps.
pub(super) async fn find_arrival(watch: Watch, access: Access, turns: LookupTurns) -> Message {
    let access = access.within(watch.deadline.saturating_duration_since(Instant::now()));
    let access = access.taking(&turns.records);
    let destination = Committee::Shard(watch.ticket.destination);
    let accept = |reply| match reply {
        Reply::Record(Some(it)) if it.record.arrival() == Some(watch.ticket) => Some(it),
        _ => None,
    };
    loop {
        match access.read(destination, Request::Delivery(watch.ticket), accept).await {
            Ok(arrival) => return Message::Delivered(watch.id, arrival, Instant::now()),
            Err(error) if error.retry_after().is_none() => return Message::NotKept(watch.id),
            Err(_) => sleep(TICK).await,
        }
    }
}

impl Lookup {
    /// Asks for as long as asking may help.
    pub(super) async fn run(
        self,
        access: Access,
        turns: LookupTurns,
        last: Option<Arc<LastOrder>>,
        batch: Batch,
    ) -> Message {
        // With a shorter timeout, it would lose its place in a long line.
        let access = access.within(self.deadline.saturating_duration_since(Instant::now()));
        if let Some(last) = last
            && last.is_pruned(&access.taking(&turns.records)).await
        {
            return Message::NotKept(self.id);
        }
        loop {
            match self.ask(&access, &turns, &batch).await {
                Ok(Some(message)) => return message,
                Err(Error::Refused(Refusal::NotKept | Refusal::Pruned(_))) => {
                    return Message::NotKept(self.id);
                }
                Err(error) if error.retry_after().is_none() => {
                    return Message::LookedUp(self.id, Answer::Used);
                }
                Ok(None) | Err(_) => sleep(TICK).await,
            }
        }
    }

    /// A leader puts a batch in its log only if the batch will take a nonce. So of all the salted
    /// batches for one nonce, the record's block holds only the one that took it, if any did.
    async fn ask(
        &self,
        access: &Access,
        turns: &LookupTurns,
        batch: &Batch,
    ) -> Result<Option<Message>, Error> {
        let order = self.order.id();
        let in_line = access.taking(&turns.records);
        let (recorded, may_be_by_key) = tokio::select! {
            biased;
            Some(found) = batch.find(order) => (Some(found.recorded), found.is_by_key),
            alone = in_line.order(order) => (alone?, true),
        };
        let Some(recorded) = recorded else { return Ok(None) };
        batch.keep(order, Found { recorded, is_by_key: may_be_by_key });
        let answer = Answer::to_repeat(&self.order, recorded);
        let access = access.taking(&turns.salts);
        if matches!((answer, self.salt), (Answer::Replayed(_), None)) && may_be_by_key {
            if is_payment_by_key(&access, &recorded).await? {
                return Ok(Some(match may_pay_same_bill(&self.order, &recorded) {
                    true => Message::Lookalike(self.id, recorded),
                    false => Message::LookedUp(self.id, Answer::Conflict(recorded)),
                }));
            }
            batch.keep(order, Found { recorded, is_by_key: false });
        }
        let (Answer::Replayed(_), Some(_)) = (answer, self.salt) else {
            return Ok(Some(Message::LookedUp(self.id, answer)));
        };
        // One batch can have many valid signatures, so only the salt tells whose it is.
        let holds = async |salt| {
            let query = Query::Salted { height: recorded.place.height, order, salt };
            let accept = |reply| if let Reply::Included(it) = reply { Some(it) } else { None };
            access.read(Committee::Shard(recorded.shard), Request::Query(query), accept).await
        };
        Ok(Some(if holds(self.salt).await? {
            Message::LookedUp(self.id, answer)
        } else if holds(None).await? {
            Message::LookedUp(self.id, Answer::Conflict(recorded))
        } else {
            Message::Lookalike(self.id, recorded)
        }))
    }
}

/// Whether a payment by key, which is never `order` itself, has its terms and its reference. The
/// caller may have meant both for one bill, so it must not be told that paying again is safe.
pub(super) fn may_pay_same_bill(order: &Order, winner: &Recorded) -> bool {
    winner.record.order() == Some(*order)
        && matches!(order, Order::Pay(it) if it.reference != Reference::default())
}

/// Asks what [`kedge_service::Executed::has_payment_by_key`] tells a member.
async fn is_payment_by_key(access: &Access, recorded: &Recorded) -> Result<bool, Error> {
    if let Record::Debited(..) = recorded.record {
        return Ok(true);
    }
    if !matches!(recorded.record.order(), Some(Order::Pay(_))) {
        return Ok(false);
    }
    let query =
        Query::Requests { height: recorded.place.height, indexes: vec![recorded.place.index] };
    let accept = |reply| match reply {
        Reply::Requests(found) => Some(found.first()?.is_some()),
        _ => None,
    };
    access.read(Committee::Shard(recorded.shard), Request::Query(query), accept).await
}
