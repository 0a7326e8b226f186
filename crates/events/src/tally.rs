//! Whether a refund fits into what was left of its leg. Events and a teller's reads both go by this.
//!
//! A teller gives each refund the next position in its leg's list, as a second key, and checks the sum.
//! A payee that signs for itself need do neither. So a payment counts as a refund only if:
//!
//! - it is the first use of its position since the leg was credited;
//! - the first uses of all lower positions came before it, in their order;
//! - it is no more than the leg, less those of them that count and had not come back by then.
//!
//! All of that lies before the payment, so its verdict never changes while that history is kept. Once
//! any of it is pruned, there is no verdict.

use std::collections::{BTreeMap, btree_map::Entry};

use futures_util::future::join_all;
use kedge_client::Client;
use kedge_ledger::{
    AccountId, Epoch, Height, Home, MainHeight, OrderId, Place, Record, ScopedKey, ShardId, Ticket,
    Transfer,
};
use kedge_service::{Arrival, Executed, FirstUses, Probe, Recorded, Trace, refund_claim};
use kedge_teller::{MAX_REFUNDS, pays_back, refund_key};
use parking_lot::Mutex;

use crate::Error;

/// The most legs whose long lists are remembered. Each takes up to 200 kB.
const MAX_REMEMBERED: usize = 64;
/// The most arrivals that are remembered.
const MAX_ARRIVALS: usize = 4 * MAX_REFUNDS;

type Answer<T> = Result<T, Error>;

/// What a tally reads of a ledger's history. Each call ends in bounded time.
pub trait Past: Sync {
    /// What became of a receipt, if it has arrived.
    fn delivery(&self, ticket: Ticket) -> impl Future<Output = Answer<Option<Recorded>>> + Send;

    /// See [`Client::resolution`].
    fn resolution(&self, debit: Recorded) -> impl Future<Output = Answer<Option<Recorded>>> + Send {
        async move { Ok(Some(debit)) }
    }

    /// The request that first used each of some keys on `shard`.
    fn first_uses(
        &self,
        shard: ShardId,
        asked: FirstUses,
    ) -> impl Future<Output = Answer<Vec<Option<Executed>>>> + Send;

    /// Where `account` lived before `home`, unless it was there already in the block `since`.
    fn home_before(
        &self,
        account: AccountId,
        home: Home,
        since: (ShardId, Height),
    ) -> impl Future<Output = Answer<Option<Home>>> + Send;
}

impl Past for Client {
    async fn resolution(&self, debit: Recorded) -> Answer<Option<Recorded>> {
        Ok(Self::resolution(&self.wary(), debit).await?)
    }

    async fn delivery(&self, ticket: Ticket) -> Answer<Option<Recorded>> {
        if let Some(Trace::Record(found)) =
            self.trace(ticket.destination, Probe::Delivery(ticket)).await
        {
            return Ok(Some(found));
        }
        Ok(Self::delivery(&self.wary(), ticket).await?)
    }

    async fn first_uses(&self, shard: ShardId, asked: FirstUses) -> Answer<Vec<Option<Executed>>> {
        let FirstUses { scope, ref keys, since } = asked;
        let probe = |&key| self.trace(shard, Probe::FirstUse(ScopedKey { scope, key }, since));
        let request =
            |trace| if let Some(Trace::Request(it)) = trace { Some(Some(*it)) } else { None };
        if let Some(all) = join_all(keys.iter().map(probe)).await.into_iter().map(request).collect()
        {
            return Ok(all);
        }
        Ok(Self::first_uses(&self.wary(), shard, asked).await?)
    }

    async fn home_before(
        &self,
        account: AccountId,
        home: Home,
        since: (ShardId, Height),
    ) -> Answer<Option<Home>> {
        Ok(Self::home_before(self, account, home, since).await?)
    }
}

/// A payment that was made, and that [pays back](pays_back) the leg which its second key names.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The leg's debit.
    pub leg: Recorded,
    /// The payment.
    pub payment: Transfer,
    /// The shard that made the payment.
    pub shard: ShardId,
    /// The position that it claims among the leg's refunds.
    pub position: u16,
}

/// Judges claims, and remembers the beginnings of long lists.
#[derive(Default)]
pub struct Tally {
    lists: Mutex<BTreeMap<OrderId, Vec<Use>>>,
    /// Where refunds have come to rest for good.
    arrivals: Mutex<BTreeMap<OrderId, Recorded>>,
}

/// The first use of a position.
#[derive(Clone, Copy)]
struct Use {
    epoch: Epoch,
    shard: ShardId,
    place: Place,
    anchored: Option<MainHeight>,
    /// Its debit, if it paid the leg back.
    debit: Option<Record>,
}

/// Where a leg's payee has lived between the credit and a claim, each with the first block to search.
type Stays = Vec<(ShardId, Height)>;

impl Tally {
    /// Whether `claim` counts as a refund. It fails with [`Error::NotKept`] if that depends on history
    /// which is pruned.
    pub async fn counts(&self, past: &impl Past, claim: &Claim) -> Answer<bool> {
        let Some(paid) = past.resolution(claim.leg).await?.and_then(Recorded::as_paid) else {
            return Ok(false);
        };
        let claim = &Claim { leg: paid, ..*claim };
        let Some((stays, own)) = claim.stays(past).await? else { return Ok(false) };
        let (leg, count) = (claim.leg_id(), usize::from(claim.position) + 1);
        if count > MAX_REFUNDS {
            return Ok(false);
        }
        let known = self.lists.lock().get(&leg).cloned();
        let mut uses = known.unwrap_or_default();
        uses.truncate(count);
        // With one stay, the claim's own position has been looked up everywhere.
        let own = (stays.len() == 1 && uses.len() < count).then_some(own);
        let end = count - usize::from(own.is_some());
        for positions in Vec::from_iter(uses.len() as u16..end as u16).chunks(FirstUses::MAX_KEYS) {
            for found in claim.first_uses(past, &stays, positions).await? {
                let Some(first) = found else { return Ok(false) };
                uses.push(first);
            }
        }
        uses.extend(own);
        if count > FirstUses::MAX_KEYS {
            self.remember(leg, &uses);
        }
        // Another request may have used its position first.
        Ok(uses.last().is_some_and(|last| last.is(claim))
            && uses.is_sorted_by_key(|it| (it.epoch, it.place))
            && self.last_fits(past, claim, &uses).await?)
    }

    /// Whether the last of `uses` was no more than was left then. Nobody is asked what became of a
    /// refund unless the sum depends on it.
    async fn last_fits(&self, past: &impl Past, claim: &Claim, uses: &[Use]) -> Answer<bool> {
        let (mut left, mut fits) = (payment_of(claim.leg.record).amount.0, false);
        let (mut counted, mut arrivals) = (Vec::new(), BTreeMap::new());
        for next in uses {
            let Some(debit) = next.debit else { continue };
            let (amount, mut unasked) = (payment_of(debit).amount.0, counted.len());
            while amount > left && unasked > 0 {
                unasked -= 1;
                let arrival = match arrivals.entry(payment_of(counted[unasked]).id()) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(room) => room.insert(self.arrival(past, counted[unasked]).await),
                };
                if arrival.clone()?.is_some_and(|it| is_return(&it) && next.follows(&it)) {
                    left += payment_of(counted.remove(unasked)).amount.0;
                }
            }
            fits = amount <= left;
            if fits {
                left -= amount;
                counted.push(debit);
            }
        }
        Ok(fits)
    }

    async fn arrival(&self, past: &impl Past, debit: Record) -> Answer<Option<Recorded>> {
        let id = payment_of(debit).id();
        if let Some(&known) = self.arrivals.lock().get(&id) {
            return Ok(Some(known));
        }
        let found = arrival_of(past, debit).await?;
        let mut arrivals = self.arrivals.lock();
        if arrivals.len() >= MAX_ARRIVALS {
            arrivals.clear();
        }
        arrivals.extend(found.filter(|it| it.anchored.is_some()).map(|it| (id, it)));
        Ok(found)
    }

    fn remember(&self, leg: OrderId, uses: &[Use]) {
        let mut lists = self.lists.lock();
        if lists.len() >= MAX_REMEMBERED && !lists.contains_key(&leg) {
            lists.clear();
        }
        let known = lists.entry(leg).or_default();
        let further = uses.iter().skip(known.len());
        known.extend(further.take_while(|it| it.anchored.is_some()));
    }
}

impl Claim {
    fn leg_id(&self) -> OrderId {
        payment_of(self.leg.record).id()
    }

    /// There are none if the leg has not been credited. It also gives the first use of the claim's position
    /// on the claim's shard.
    async fn stays(&self, past: &impl Past) -> Answer<Option<(Stays, Use)>> {
        let credit = match arrival_of(past, self.leg.record).await? {
            _ if self.leg.record.departure().is_none() => self.leg.block(),
            Some(arrival) if !is_return(&arrival) => arrival.block(),
            _ => return Ok(None),
        };
        let stay_at = |shard| if shard == credit.0 { credit } else { (shard, Height(0)) };
        let mut stays = vec![stay_at(self.shard)];
        let Some(own) = self.first_uses(past, &stays, &[self.position]).await?[0] else {
            return Ok(None);
        };
        let mut home = Home { shard: self.shard, epoch: own.epoch };
        while home.epoch > Epoch(0)
            && let Some(earlier) = past.home_before(self.payment.payer, home, credit).await?
        {
            home = earlier;
            if !stays.contains(&stay_at(home.shard)) {
                stays.push(stay_at(home.shard));
            }
        }
        Ok(Some((stays, own)))
    }

    /// The first use of each of these `positions`, if it has one.
    async fn first_uses(
        &self,
        past: &impl Past,
        stays: &[(ShardId, Height)],
        positions: &[u16],
    ) -> Answer<Vec<Option<Use>>> {
        let keys = Vec::from_iter(positions.iter().map(|&it| refund_key(self.leg_id(), it)));
        let mut all = vec![None::<Use>; keys.len()];
        for &(shard, since) in stays {
            let asked = FirstUses { scope: self.payment.payer, keys: keys.clone(), since };
            let requests = past.first_uses(shard, asked).await?;
            for ((found, &key), executed) in all.iter_mut().zip(&keys).zip(requests) {
                let Some(Executed { request, place, records, anchored, .. }) = executed else {
                    continue;
                };
                // A request whose first key is this one claims nothing.
                let pays = refund_claim(&request)
                    .is_some_and(|(second, it)| second == key && pays_back(&it, &self.leg.record));
                let is_debit =
                    |it: &Record| pays && matches!(it, Record::Paid(_) | Record::Sent(..));
                let (epoch, debit) = (request.epoch, records.last().copied().filter(is_debit));
                if found.is_none_or(|other| other.epoch >= epoch) {
                    *found = Some(Use { epoch, shard, place, anchored, debit });
                }
            }
        }
        Ok(all)
    }
}

impl Use {
    fn is(&self, claim: &Claim) -> bool {
        self.debit.is_some_and(|it| payment_of(it).id() == claim.payment.id())
    }

    /// Whether it came after `record`, which is of the same account. A move takes an anchor.
    fn follows(&self, record: &Recorded) -> bool {
        if self.shard == record.shard {
            return record.place < self.place;
        }
        record.anchored.is_some_and(|before| self.anchored.is_none_or(|after| before < after))
    }
}

/// The record with which the money of `debit` came to rest, if it left its shard and has done so.
async fn arrival_of(past: &impl Past, debit: Record) -> Answer<Option<Recorded>> {
    let Record::Sent(payment, mut ticket) = debit else { return Ok(None) };
    loop {
        // A rebuilt shard uses the tickets of its lost payments again.
        let arrival = past.delivery(ticket).await?;
        let arrival = arrival.filter(|it| it.record.received() == Some(&payment));
        match arrival.and_then(|it| it.record.departure()) {
            Some((onward, _)) => ticket = onward,
            None => return Ok(arrival),
        }
    }
}

fn payment_of(debit: Record) -> Transfer {
    let (Record::Paid(payment) | Record::Sent(payment, _)) = debit else {
        unreachable!("only a payment is refunded, or counted as a refund")
    };
    payment
}

fn is_return(arrival: &Recorded) -> bool {
    Arrival::of(&arrival.record) == Some(Arrival::Returned)
}
