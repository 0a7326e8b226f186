//! Many payments from one account under one nonce, and following many at once.

mod labels;
mod unfinal;

use std::time::Instant;

use kedge_api::Error;
use kedge_ledger::{
    Decline, Digest, Height, Home, Key, KeyedRequest, Leg, OrderId, Outcome, Requests, ScopedKey,
    SecretKey, ShardId, Signed, Step, Ticket, Unused,
};
use kedge_service::{
    Arrival, Bulk, BulkReply, Fate, KeyLookup, KeyReport, KeyStatus, Probe, Recorded, Refusal,
    Reply, Request, Trace,
};

use self::labels::key_of_batch;
pub use self::{
    labels::{BatchTag, Label},
    unfinal::Sight,
};
use crate::{Client, Member, access::Errand, boxed, network::Committee};

/// Nobody resends these keys, so there are no terms to compare.
const NO_DIGEST: Digest = Digest::Short([0; 8]);

/// The keys in `batch` that [`Client::pay_if_next`] made up. Those are payments by nonce all the same.
pub fn payout_keys(batch: &Requests) -> impl Iterator<Item = ScopedKey> {
    let own = batch.requests.iter().filter(|it| it.id.scope == batch.lane.payer);
    let last = key_of_batch(batch.lane);
    own.filter(move |it| it.digest == NO_DIGEST || it.id == last).map(|it| it.id)
}

/// What came of one payment of [`Client::pay_if_next`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LegFate {
    /// The payer is debited.
    Debited,
    /// No money moved.
    Declined(Decline),
    /// It is not known to have run. The payer's statement tells for certain.
    Unconfirmed,
}

impl Client {
    /// Pays `legs` in order if `next` is still their payer's next nonce, and otherwise none of them. A
    /// batch of orders cannot promise that, since its later orders run even if the first has lost its nonce.
    ///
    /// The batch takes `next` as a cancellation would, and each payment that is not declined takes one
    /// of the nonces after it. After [`Error::Unknown`], it may run for as long as `next` is free.
    #[boxed]
    pub async fn pay_if_next(
        &self,
        next: OrderId,
        legs: &[Leg],
        owner: &SecretKey,
    ) -> Result<Vec<LegFate>, Error> {
        self.pay_batch(None, next, (legs, None), owner).await
    }

    /// The same, with a `label`, and only at the committee of `sight`. If the payer has
    /// another, every leg is [unconfirmed](LegFate::Unconfirmed).
    #[boxed]
    pub async fn pay_in(
        &self,
        sight: Sight,
        next: OrderId,
        (legs, label): (&[Leg], &Label),
        owner: &SecretKey,
    ) -> Result<Vec<LegFate>, Error> {
        self.pay_batch(Some(sight), next, (legs, Some(label)), owner).await
    }

    /// The metadata of the payment that left `debit`, if [`pay_in`](Self::pay_in) made it. It fails with
    /// [`Error::Unknown`] if the ledger has lost that record.
    #[boxed]
    pub async fn payout_metadata(&self, debit: &Recorded) -> Result<Option<Vec<u8>>, Error> {
        let request = self.request_of_debit(debit).await?;
        Ok(request.filter(|it| it.digest == NO_DIGEST).map(|it| it.metadata))
    }

    /// Whether a caller made the payment `id` under an idempotency key of its own, and so not by nonce.
    #[boxed]
    pub async fn is_payment_by_key(&self, id: OrderId) -> Result<bool, Error> {
        let debit = self.order(id).await?.ok_or(Error::Unknown)?;
        Ok(self.request_of_debit(&debit).await?.is_some_and(|it| it.digest != NO_DIGEST))
    }

    async fn request_of_debit(&self, debit: &Recorded) -> Result<Option<KeyedRequest>, Error> {
        let Some(order) = debit.record.order() else { return Ok(None) };
        let request = match self.trace(debit.shard, Probe::Transfer(order.id())).await {
            Some(Trace::Transfer(now, request)) if now.is_same(debit) => request.map(|it| *it),
            _ => self.request_behind(debit).await?,
        };
        match request {
            Some(it) if !it.records.contains(&debit.record) => Err(Error::Unknown),
            it => Ok(it.map(|it| it.request)),
        }
    }

    async fn pay_batch(
        &self,
        sight: Option<Sight>,
        next: OrderId,
        (legs, label): (&[Leg], Option<&Label>),
        owner: &SecretKey,
    ) -> Result<Vec<LegFate>, Error> {
        // The nonce keeps the batch from running twice, so the keys need only be new.
        let new_key = |_| ScopedKey { scope: next.payer, key: Key(rand::random()) };
        let keys = legs.iter().map(new_key).collect();
        let batch = &Batch { sight, next, legs, label, keys, owner };
        let start = Instant::now();
        let submit = |client: Self| async move {
            let home = Committee::Shard(client.shard_of(next.payer));
            let attempt = |member| batch.attempt(&client, member, start);
            client.access.persist(home, Errand::Write, attempt).await
        };
        if legs.is_empty() { Ok(Vec::new()) } else { self.despite_moves(submit).await }
    }

    /// The last block of `shard` that is final.
    #[boxed]
    pub async fn final_height(&self, shard: ShardId) -> Result<Height, Error> {
        let accept = |reply| match reply {
            Reply::Bulk(BulkReply::Progress { final_height, .. }) => Some(final_height),
            _ => None,
        };
        let request = Request::Bulk(Bulk::Arrivals(Vec::new()));
        self.access.read(Committee::Shard(shard), request, accept).await
    }

    /// What has become of up to [`MAX_BULK`](kedge_service::MAX_BULK) receipts for `destination`.
    #[boxed]
    pub async fn arrivals(
        &self,
        destination: ShardId,
        tickets: Vec<Ticket>,
    ) -> Result<Vec<Arrival>, Error> {
        let count = tickets.len();
        let accept = |reply| match reply {
            Reply::Bulk(BulkReply::Progress { arrivals, .. }) if arrivals.len() == count => {
                Some(arrivals)
            }
            _ => None,
        };
        let request = Request::Bulk(Bulk::Arrivals(tickets));
        self.access.read(Committee::Shard(destination), request, accept).await
    }
}

struct Batch<'a> {
    sight: Option<Sight>,
    next: OrderId,
    legs: &'a [Leg],
    label: Option<&'a Label>,
    keys: Vec<ScopedKey>,
    owner: &'a SecretKey,
}

impl Batch<'_> {
    /// Each attempt is signed afresh, because members skip a batch whose lookup is a few blocks old.
    async fn attempt(
        &self,
        client: &Client,
        member: Member,
        start: Instant,
    ) -> Result<Vec<LegFate>, Error> {
        let report = look_up(&member, &self.keys[..1]).await?;
        let epoch = match report.keys[0] {
            KeyStatus::Unused { epoch, .. } => epoch,
            KeyStatus::Used(_) => return Ok(self.recall(&member).await),
            KeyStatus::Elsewhere(home) => {
                client.access.network.learn(self.next.payer.bucket(), home);
                return Err(Refusal::Elsewhere(home).into());
            }
            // A new key needs no history, and with a wrong epoch the batch only pays nothing.
            KeyStatus::NotYet => client.access.network.home(self.next.payer.bucket()).epoch,
        };
        // A committee that is rebuilt after this skips the batch, since it has another lookup.
        let home = Home { shard: report.seen.shard, epoch };
        if self.sight.is_some_and(|it| it != Sight { home, rebuilds: report.seen.rebuilds.into() })
        {
            client.access.network.learn(self.next.payer.bucket(), home);
            return Ok(vec![LegFate::Unconfirmed; self.legs.len()]);
        }
        let request = |(&id, &leg)| {
            let steps = [Step::Pay(leg)];
            KeyedRequest {
                epoch,
                metadata: self.label.map(|it| it.metadata.clone()).unwrap_or_default(),
                ..KeyedRequest::new(id, NO_DIGEST, steps)
            }
        };
        let sign = |is_versioned| {
            let last = self.label.map(|it| it.last_request(self.next, is_versioned));
            let payments = self.keys.iter().zip(self.legs).map(request);
            let requests = payments.chain(last.map(|it| KeyedRequest { epoch, ..it })).collect();
            let requests = Requests { lane: self.next, seen: report.seen, requests };
            Signed::new(client.genesis().id(), requests, self.owner).into()
        };
        let reply = match member.submit_or_relay(&sign(true), start).await {
            Err(Error::Refused(Refusal::NeedsUpgrade)) => {
                member.submit_or_relay(&sign(false), start).await
            }
            reply => reply,
        };
        let Reply::Batch(answer) = reply? else { return Err(Error::Unknown) };
        let count = self.legs.len() + usize::from(self.label.is_some());
        Ok(match answer.ran.filter(|ran| ran.fates.len() == count) {
            Some(ran) => ran.fates[..self.legs.len()].iter().map(LegFate::of_request).collect(),
            None => self.recall(&member).await,
        })
    }

    /// What took the nonce may have been an earlier attempt, whose answer was lost.
    async fn recall(&self, member: &Member) -> Vec<LegFate> {
        let fate = |status| match status {
            KeyStatus::Used(row) => LegFate::of_outcome(row.outcome),
            _ => LegFate::Unconfirmed,
        };
        match look_up(member, &self.keys).await {
            Ok(report) => report.keys.into_iter().map(fate).collect(),
            Err(_) => vec![LegFate::Unconfirmed; self.keys.len()],
        }
    }
}

impl LegFate {
    fn of_request(fate: &Fate) -> Self {
        match fate {
            Fate::Used { row, .. } => Self::of_outcome(row.outcome),
            Fate::Unused(Unused::Busy) => Self::Declined(Decline::DestinationBusy),
            Fate::Unused(_) => Self::Unconfirmed,
        }
    }

    fn of_outcome(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Done { .. } => Self::Debited,
            Outcome::Declined { why, .. } => Self::Declined(why),
        }
    }
}

async fn look_up(member: &Member, keys: &[ScopedKey]) -> Result<KeyReport, Error> {
    let lookup = KeyLookup { keys: keys.iter().map(|&key| (key, None)).collect(), fresh: true };
    match member.ask(Request::Keys(lookup)).await? {
        Reply::Keys(report) if report.keys.len() == keys.len() => Ok(report),
        _ => Err(member.bad_reply()),
    }
}
