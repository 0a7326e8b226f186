//! What was signed and not refused, and whether the feeds hold only that.
//!
//! A feed shows a request's key, digest and outcome, and not what it asked for. So each one is held
//! against the batches that were signed for its lane:
//!
//! - A key is used once, on whichever shard.
//! - It is used by a request that was signed for that lane and epoch. The model then works out what
//!   that request must come to, and every other order must be one that its payer's owner signed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kedge_ledger::{
    Appointment, EncodedRequests, Input, Issue, KeyedRequest, Note, Order, OrderId, Outcome,
    PublicKey, Record, Requested, ScopedKey, Stay,
};
use kedge_model::{terms::Signatures, translate};
use kedge_service::{Answer, Failure, Recorded, Reply};

use super::{
    Check, broken,
    logs::Logs,
    model::{Instant, Model, Shard},
    require,
};
use crate::world::Response;

/// The request that used each key, and its `Requested` record.
pub(crate) type UsedKeys = BTreeMap<ScopedKey, (KeyedRequest, Recorded)>;

#[derive(Default)]
pub(super) struct Wishes {
    /// Each with its signer, encoded.
    orders: BTreeSet<Vec<u8>>,
    /// By the nonce of their lane.
    batches: BTreeMap<OrderId, Vec<Arc<EncodedRequests>>>,
    appointments: Vec<Appointment>,
}

impl Wishes {
    pub(super) fn submitted(&mut self, input: &Input, response: &Response) {
        let is_passed_over = |at: usize| match response {
            Some(Ok(Reply::Orders(all))) => matches!(all.get(at), Some(Answer::Elsewhere(_))),
            _ => false,
        };
        match input {
            _ if matches!(response, Some(Err(Failure::Refused(_)))) => {}
            Input::Orders(signed) => {
                let orders = signed.body.0.iter().enumerate().filter(|it| !is_passed_over(it.0));
                self.orders.extend(orders.map(|(_, order)| encode(order, signed.signer)));
            }
            Input::Requests(batch) => {
                let lane = batch.signed.body.lane;
                self.orders.insert(encode(&Order::Cancel(lane), batch.signed.signer));
                self.batches.entry(lane).or_default().push(batch.signed.clone());
            }
            Input::Appointments(signed) => self.appointments.extend(&signed.body.0),
            _ => {}
        }
    }

    /// The operator has signed for a currency, and so for its issuer's account or the end of its reservation.
    pub(super) fn issued(&mut self, issue @ Issue { currency, issuer: opening, .. }: Issue) {
        if self.appointments.contains(&issue.reservation()) {
            return self.appointments.push(Appointment::Dismiss(opening.account));
        }
        let (name, rights) = Default::default();
        self.appointments.push(Appointment::Open { opening, currency, name, rights });
    }

    /// What the model needs in order to follow owners and terms through `feeds`.
    pub(super) fn signatures(&self, feeds: &[Vec<Recorded>], logs: &Logs) -> Check<Signatures> {
        let mut all = Signatures::default();
        for &appointment in &self.appointments {
            match appointment {
                Appointment::Open { opening, currency, name, rights } => {
                    let terms = translate::new_terms(currency, name, rights);
                    all.appointed.insert((opening.account.get(), opening.owner.0), terms);
                }
                Appointment::Dismiss(officer) => _ = all.dismissed.insert(officer.get()),
            }
        }
        for (shard, feed) in (0..).zip(feeds) {
            for (at, recorded) in feed.iter().enumerate() {
                let Record::Requested(left) = recorded.record else { continue };
                let signed = self.requests_behind(feed, at, left)?;
                let plain = signed.map(|(signer, it)| translate::request(signer, it, left.outcome));
                let times = logs.times_of_batch(lane_of(feed, at)?, recorded);
                let at_each_time = plain.flat_map(|it| {
                    times.iter().map(move |time| kedge_model::terms::Request {
                        ran_at: Some(time.0),
                        ..it.clone()
                    })
                });
                all.requests.insert((shard, at), at_each_time.collect());
            }
        }
        Ok(all)
    }

    pub(super) fn judge(&self, model: &Model) -> Check<UsedKeys> {
        let mut used = UsedKeys::new();
        for shard in model.shards() {
            // Backwards, because only a `Requested` tells which records before it are legs.
            let mut end = shard.feed.len();
            while let Some(at) = end.checked_sub(1) {
                let recorded = shard.feed[at];
                // Nobody signs an expiry. The model checks that the record before it gives a hold back.
                if let Record::Noted(Note::Expired(_)) = recorded.record {
                    end = at - 1;
                    continue;
                }
                // An entry was signed on its first shard. The model works out what it does on a later one.
                if let Record::Stayed(Stay { arrival: Some(_), records, .. }) = recorded.record {
                    end = at.saturating_sub(records.into());
                    continue;
                }
                let Record::Requested(left) = recorded.record else {
                    self.check_order(shard, at)?;
                    end = at;
                    continue;
                };
                let epoch = shard.home_at(left.id.scope.bucket(), at).epoch;
                let mut signed = self.requests_behind(&shard.feed, at, left)?;
                let Some((_, request)) = signed.find(|(_, it)| it.epoch == epoch) else {
                    broken!("refusals", "{left:?} was refused, or never signed for epoch {epoch}");
                };
                end = start_of(left, at);
                for key in left.keys() {
                    let other = used.insert(key, (request.clone(), recorded)).map(|it| it.1);
                    require!(
                        other.is_none(),
                        "keys",
                        "{key} is used twice: {recorded:?}, {other:?}"
                    );
                }
            }
        }
        Ok(used)
    }

    fn check_order(&self, shard: &Shard, at: Instant) -> Check {
        let Some(order) = shard.feed[at].record.order() else { return Ok(()) };
        let payer = shard.account_at(order.id().payer, at);
        let is_wanted = payer.is_some_and(|it| self.orders.contains(&encode(&order, it.owner)));
        require!(is_wanted, "refusals", "{order:?} applies, and was refused or never signed");
        Ok(())
    }

    /// The signed requests that could have left the record at `at`, each with its signer.
    fn requests_behind(
        &self,
        feed: &[Recorded],
        at: Instant,
        left: Requested,
    ) -> Check<impl Iterator<Item = (PublicKey, &KeyedRequest)>> {
        let batches = self.batches.get(&lane_of(feed, at)?).into_iter().flatten();
        let all = batches.flat_map(|batch| batch.body.requests.iter().map(|it| (batch.signer, it)));
        Ok(all.filter(move |(_, it)| it.ended(left.outcome) == left))
    }
}

/// The nonce that was taken by the batch of the request whose `Requested` is at `at`.
fn lane_of(feed: &[Recorded], at: Instant) -> Check<OrderId> {
    let mut before = &feed[..=at];
    while let [rest @ .., Recorded { record: Record::Requested(it), .. }] = before {
        before = &rest[..start_of(*it, rest.len())];
    }
    let last = before.last().filter(|it| it.place.height == feed[at].place.height);
    let Some(Record::Cancelled(lane)) = last.map(|it| it.record) else {
        broken!("keys", "{:?} is in no batch: the requests begin after {last:?}", feed[at]);
    };
    Ok(lane)
}

/// Where the records begin of the request whose `Requested` is at `at`.
fn start_of(requested: Requested, at: Instant) -> Instant {
    match requested.outcome {
        Outcome::Done { records } => at.saturating_sub(records.into()),
        Outcome::Declined { .. } => at,
    }
}

fn encode(order: &Order, signer: PublicKey) -> Vec<u8> {
    borsh::to_vec(&(order, signer)).expect("writing to memory cannot fail")
}
