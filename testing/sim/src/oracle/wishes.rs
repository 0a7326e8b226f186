//! What was signed and not refused, and whether the feeds hold only that.
//!
//! A feed shows a request's key, digest and outcome, and not what it asked for. So each one is held
//! against the batches that were signed for its lane:
//!
//! - A key is used once, on whichever shard.
//! - A request's records are all there, just before its `Requested`, and no other request leaves any.
//! - Its outcome is the one that its deadline, its payers' funds and its payees call for.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kedge_ledger::{
    AccountId, Decline, Input, KeyedRequest, Order, OrderId, Outcome, PublicKey, Record, Requested,
    Requests, ScopedKey, Signed, Step, Timestamp,
};
use kedge_service::{Answer, Failure, Recorded, Reply};

use super::{
    Check, broken,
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
    batches: BTreeMap<OrderId, Vec<Arc<Signed<Requests>>>>,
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
            _ => {}
        }
    }

    pub(super) fn judge(&self, model: &Model) -> Check<UsedKeys> {
        let mut used = UsedKeys::new();
        for shard in model.shards() {
            // Backwards, because only a `Requested` tells which records before it are legs.
            let mut end = shard.feed.len();
            while let Some(at) = end.checked_sub(1) {
                let recorded = shard.feed[at];
                let Record::Requested(requested) = recorded.record else {
                    self.check_order(shard, at)?;
                    end = at;
                    continue;
                };
                let request = self.request_behind(shard, at, requested)?;
                end = start_of(requested, at);
                check_request(shard, request, requested.outcome, (end, at))?;
                for key in requested.keys() {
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

    /// The signed request that left the record at `at`.
    fn request_behind(&self, shard: &Shard, at: Instant, left: Requested) -> Check<&KeyedRequest> {
        let mut before = &shard.feed[..=at];
        while let [rest @ .., Recorded { record: Record::Requested(it), .. }] = before {
            before = &rest[..start_of(*it, rest.len())];
        }
        let last = before.last().filter(|it| it.place.height == shard.feed[at].place.height);
        let Some(Record::Cancelled(lane)) = last.map(|it| it.record) else {
            broken!("keys", "{left:?} is in no batch: the requests begin after {last:?}");
        };
        let scope = left.id.scope;
        let owner = shard.account_at(scope, at).map(|it| it.owner);
        let epoch = shard.home_at(scope.bucket(), at).epoch;
        let batches = self.batches.get(&lane).into_iter().flatten();
        let mut all =
            batches.filter(|it| Some(it.signer) == owner).flat_map(|it| &it.body.requests);
        match all.find(|it| it.ended(left.outcome) == left && it.epoch == epoch) {
            Some(request) => Ok(request),
            None => broken!("refusals", "{left:?} was refused, or never signed for epoch {epoch}"),
        }
    }
}

/// Where the records begin of the request whose `Requested` is at `at`.
fn start_of(requested: Requested, at: Instant) -> Instant {
    match requested.outcome {
        Outcome::Done { records } => at.saturating_sub(records.into()),
        Outcome::Declined { .. } => at,
    }
}

fn check_request(
    shard: &Shard,
    request: &KeyedRequest,
    outcome: Outcome,
    (start, at): (Instant, Instant),
) -> Check {
    let expected = outcome_of(request, shard, start, shard.feed[at].time);
    require!(outcome == expected, "keys", "{outcome:?} should be {expected:?} for {request:?}");
    for (step, Recorded { record, .. }) in request.steps.iter().zip(&shard.feed[start..at]) {
        let is_done = matches!(
            (step, record),
            (Step::Pay(leg), Record::Paid(it) | Record::Sent(it, _)) if leg.with(it.nonce) == *it
        );
        require!(is_done, "keys", "{record:?} is not what {step:?} asks for");
    }
    Ok(())
}

/// What must come of a request that begins at the instant `start`, in a piece with this `time`.
fn outcome_of(request: &KeyedRequest, shard: &Shard, start: Instant, time: Timestamp) -> Outcome {
    if request.deadline.is_some_and(|deadline| deadline < time) {
        return Outcome::Declined { step: 0, why: Decline::Expired };
    }
    let balance = |id| shard.account_at(id, start).map(|it| i128::from(it.balance.0));
    let mut gains = BTreeMap::<AccountId, i128>::new();
    for (step, asked) in (0..).zip(&request.steps) {
        let Step::Pay(leg) = asked else { unreachable!("requests only pay") };
        let gain = gains.entry(leg.payer).or_default();
        *gain -= i128::from(leg.amount.0);
        if balance(leg.payer).unwrap_or(0) + *gain < 0 {
            return Outcome::Declined { step, why: Decline::InsufficientFunds };
        }
        if shard.holds_at(leg.payee.bucket(), start) && balance(leg.payee).is_none() {
            return Outcome::Declined { step, why: Decline::NoSuchPayee };
        }
        *gains.entry(leg.payee).or_default() += i128::from(leg.amount.0);
    }
    Outcome::Done { records: request.steps.len() as u8 }
}

fn encode(order: &Order, signer: PublicKey) -> Vec<u8> {
    borsh::to_vec(&(order, signer)).expect("writing to memory cannot fail")
}
