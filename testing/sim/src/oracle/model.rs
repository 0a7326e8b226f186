//! The rules once more, as naively as can be: they are replayed over each shard's feed, and must
//! give exactly the records that it holds.

use std::collections::{BTreeMap, VecDeque};

use kedge_ledger::{
    Account, AccountId, Amount, BucketId, Decline, Delivery, Epoch, Genesis, HandOver, Height,
    Home, OrderId, Place, Receipt, Record, Residents, Sequence, ShardId, Ticket, Transfer,
};
use kedge_service::{Counters, Recorded};

use super::{Check, Logs, broken, require};
use crate::coverage::Path;

/// A point in a shard's history: how many records there are before it.
pub(super) type Instant = usize;

/// What takes a number in a channel.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cargo {
    Receipt(Receipt),
    Bucket(HandOver),
}

/// That, with the block that sent or received it.
type Passage = (Cargo, Height);

/// Each hand-over's destination and accounts, by bucket and new epoch.
type Departures = BTreeMap<(BucketId, Epoch), (ShardId, Vec<(AccountId, Account)>)>;

pub(super) struct Model {
    shards: Vec<Shard>,
    departures: Departures,
}

pub(super) struct Shard {
    pub(super) id: ShardId,
    /// How many shards there were at genesis.
    founders: u64,
    pub(super) feed: Vec<Recorded>,
    /// Each account from each instant that it appeared, and again after each line of its statement.
    pub(super) timelines: BTreeMap<AccountId, Vec<(Instant, Account)>>,
    /// The instant just after each hand-over and adoption, and the home that it gave its bucket.
    pub(super) moves: BTreeMap<BucketId, Vec<(Instant, Home)>>,
    /// The instant just after each order and each receipt took effect.
    pub(super) orders: BTreeMap<OrderId, Instant>,
    pub(super) arrivals: BTreeMap<Ticket, Instant>,
    /// By peer, and then by sequence.
    pub(super) sent: BTreeMap<ShardId, Vec<Passage>>,
    received: BTreeMap<ShardId, Vec<Passage>>,
}

impl Model {
    pub(super) fn replay(
        (genesis, origins): (&Genesis, &[BTreeMap<AccountId, Account>]),
        feeds: Vec<Vec<Recorded>>,
        paths: &mut Counters<Path>,
    ) -> Check<Self> {
        let (mut shards, mut departures) = (Vec::new(), Departures::new());
        for (id, origin) in ShardId::first(origins.len()).zip(origins) {
            shards.push(Shard {
                moves: BTreeMap::new(),
                id,
                founders: genesis.origins.len() as u64,
                feed: Vec::new(),
                timelines: origin.iter().map(|(&id, &account)| (id, vec![(0, account)])).collect(),
                orders: BTreeMap::new(),
                arrivals: BTreeMap::new(),
                sent: BTreeMap::new(),
                received: BTreeMap::new(),
            });
        }
        // A shard is replayed until it adopts a bucket whose hand-over has not been replayed yet.
        let mut feeds: Vec<_> = feeds.into_iter().map(VecDeque::from).collect();
        while let Some(stuck) = feeds.iter().find_map(|feed| feed.front().copied()) {
            let left: usize = feeds.iter().map(VecDeque::len).sum();
            for (shard, feed) in shards.iter_mut().zip(&mut feeds) {
                while let Some(recorded) = feed.pop_front_if(|it| match it.record {
                    Record::Adopted(it, _) => departures.contains_key(&(it.bucket, it.epoch)),
                    _ => true,
                }) {
                    paths.count(path(&recorded.record));
                    shard.replay(recorded, &mut departures)?;
                }
            }
            let is_less = feeds.iter().map(VecDeque::len).sum::<usize>() < left;
            require!(is_less, "P5", "{stuck:?} adopts a bucket that was not handed over");
        }
        Ok(Self { shards, departures })
    }

    /// The shard that had `bucket` in `epoch`, if it got that far.
    pub(super) fn home(&self, bucket: BucketId, epoch: Epoch) -> Option<ShardId> {
        match epoch {
            Epoch(0) => Some(self.shards[0].home_at(bucket, 0).shard),
            _ => self.departures.get(&(bucket, epoch)).map(|it| it.0),
        }
    }

    /// What took a nonce, on any shard.
    pub(super) fn taken(&self, id: OrderId) -> Option<Recorded> {
        self.shards.iter().find_map(|shard| Some(shard.feed[shard.orders.get(&id)? - 1]))
    }

    pub(super) fn shards(&self) -> &[Shard] {
        &self.shards
    }

    pub(super) fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[shard.index()]
    }

    /// Every receipt has arrived once, unchanged, and got into no log before its debit's anchor.
    pub(super) fn check_channels(&self, logs: &Logs) -> Check {
        for (source, destination, sent, received) in self.channels() {
            let is_same = sent.iter().map(|it| it.0).eq(received.iter().map(|it| it.0));
            require!(is_same, "P5", "{destination} has not received what {source} sent it");
            for (sequence, &(_, height)) in (0..).map(Sequence).zip(sent) {
                let ticket = Ticket { source, destination, sequence };
                let was_final = logs.source_heights.get(&ticket) >= Some(&height);
                require!(was_final, "P5", "{ticket} was credited before its debit was anchored");
            }
        }
        Ok(())
    }

    /// Balances plus receipts in flight after these blocks, unless a receipt has arrived unsent.
    pub(super) fn money_at(&self, cut: &[Height]) -> Option<u128> {
        let mut money = 0;
        for (shard, &height) in self.shards.iter().zip(cut) {
            let accounts = shard.accounts_at(shard.end_of(height));
            money += accounts.values().map(|account| u128::from(account.balance)).sum::<u128>();
        }
        // A shard that was admitted later had done nothing yet.
        let height = |shard: ShardId| cut.get(shard.index()).copied().unwrap_or_default();
        for (source, destination, sent, received) in self.channels() {
            let sent_count = sent.partition_point(|it| it.1 <= height(source));
            let received_count = received.partition_point(|it| it.1 <= height(destination));
            let in_flight = sent.get(received_count..sent_count)?;
            let amount = |(cargo, _): &Passage| match cargo {
                Cargo::Receipt(receipt) => u128::from(receipt.transfer().amount),
                Cargo::Bucket(hand_over) => hand_over.summary.total.into(),
            };
            money += in_flight.iter().map(amount).sum::<u128>();
        }
        Some(money)
    }

    fn channels(&self) -> impl Iterator<Item = (ShardId, ShardId, &[Passage], &[Passage])> {
        let pairs =
            self.shards.iter().flat_map(|from| self.shards.iter().map(move |to| (from, to)));
        pairs.map(|(from, to)| {
            let sent = from.sent.get(&to.id).map_or(&[][..], Vec::as_slice);
            (from.id, to.id, sent, to.received.get(&from.id).map_or(&[][..], Vec::as_slice))
        })
    }
}

impl Shard {
    /// The instant just before `place`.
    pub(super) fn instant_of(&self, place: Place) -> Instant {
        self.feed.partition_point(|recorded| recorded.place < place)
    }

    pub(super) fn end_of(&self, height: Height) -> Instant {
        self.feed.partition_point(|recorded| recorded.place.height <= height)
    }

    pub(super) fn block(&self, height: Height) -> &[Recorded] {
        &self.feed[self.instant_of(Place { height, index: 0 })..self.end_of(height)]
    }

    pub(super) fn account_at(&self, id: AccountId, instant: Instant) -> Option<Account> {
        let last = self.timelines.get(&id)?.iter().rfind(|it| it.0 <= instant);
        last.filter(|_| self.holds_at(id.bucket(), instant)).map(|it| it.1)
    }

    pub(super) fn accounts_at(&self, instant: Instant) -> BTreeMap<AccountId, Account> {
        self.timelines.keys().filter_map(|&id| Some((id, self.account_at(id, instant)?))).collect()
    }

    pub(super) fn holds_at(&self, bucket: BucketId, instant: Instant) -> bool {
        self.home_at(bucket, instant).shard == self.id
    }

    /// The instants just after `bucket` came here for `epoch`, and just after it left again.
    pub(super) fn stay(
        &self,
        bucket: BucketId,
        epoch: Epoch,
    ) -> Option<(Instant, Option<Instant>)> {
        let moves = self.moves.get(&bucket).into_iter().flatten().copied();
        let mut homes = [(0, self.home_at(bucket, 0))].into_iter().chain(moves);
        let (start, _) = homes.find(|it| it.1 == Home { shard: self.id, epoch })?;
        Some((start, homes.next().map(|it| it.0)))
    }

    /// By its own moves. What it hears of others' is in no feed.
    pub(super) fn home_at(&self, bucket: BucketId, instant: Instant) -> Home {
        let last = self.moves.get(&bucket).and_then(|all| all.iter().rfind(|it| it.0 <= instant));
        let first =
            ShardId::new(bucket.get() % self.founders).expect("it is below a shard's number");
        last.map_or(Home { shard: first, epoch: Epoch(0) }, |it| it.1)
    }

    fn holds(&self, id: AccountId) -> bool {
        self.holds_at(id.bucket(), self.feed.len())
    }

    fn replay(&mut self, recorded: Recorded, departures: &mut Departures) -> Check {
        let Recorded { record, place, shard, .. } = recorded;
        require!(shard == self.id, "contract", "{recorded:?} is in the feed of shard {}", self.id);
        let follows = match self.feed.last().map(|last| last.place) {
            Some(last) if last.height == place.height => place.index == last.index + 1,
            last => place.index == 0 && last < Some(place),
        };
        require!(follows, "P7", "shard {}'s feed has a hole before {place}", self.id);
        self.feed.push(recorded);

        let expected = match record {
            Record::Opened(opening) => {
                let is_new = self.account(opening.account).is_none();
                require!(is_new && self.holds(opening.account), "rules", "{record:?}");
                self.set(opening.account, Account::new(opening.owner, Amount(0)));
                record
            }
            Record::Cancelled(id) => {
                self.take_nonce(id)?;
                record
            }
            Record::Declined(transfer, _) | Record::Paid(transfer) | Record::Sent(transfer, _) => {
                self.take_nonce(transfer.id())?;
                self.pay(transfer, record.departure().map(|it| it.0.destination), place.height)
            }
            Record::Received(receipt, ticket, _) => {
                let onward = record.departure().map_or(self.id, |it| it.0.destination);
                self.receive((receipt, ticket), onward, place.height)?
            }
            Record::Requested(it) => {
                require!(self.account(it.id.scope).is_some(), "rules", "{record:?} has no scope");
                record
            }
            Record::Changed(_) | Record::Issued(..) => unreachable!("requests only pay"),
            Record::HandedOver(it, ticket) => {
                self.hand_over((it, ticket), place.height, departures)?
            }
            Record::Adopted(it, ticket) => {
                self.arrive(Cargo::Bucket(it), ticket, place.height)?;
                self.note_move(it, self.id);
                departures[&(it.bucket, it.epoch)].1.iter().for_each(|&(id, it)| self.set(id, it));
                record
            }
        };
        require!(record == expected, "rules", "{record:?} should be {expected:?}");
        Ok(())
    }

    fn take_nonce(&mut self, id: OrderId) -> Check {
        let Some(payer) = self.account(id.payer) else { broken!("rules", "{id} has no payer") };
        require!(id.nonce == payer.nonce, "P6", "{id} applies in place of nonce {}", payer.nonce);
        self.set(id.payer, Account { nonce: id.nonce.next(), ..payer });
        self.orders.insert(id, self.feed.len());
        Ok(())
    }

    /// Only the leader can tell whether a destination is busy, so its word is taken for that. So is
    /// its choice of destination: a shard that has never had the payee's bucket will not take the receipt.
    fn pay(&mut self, transfer: Transfer, to: Option<ShardId>, height: Height) -> Record {
        let Transfer { payer, payee, amount, .. } = transfer;
        let is_local = self.holds(payee);
        if self.account(payer).is_none_or(|account| account.balance < amount) {
            return Record::Declined(transfer, Decline::InsufficientFunds);
        }
        if is_local && self.account(payee).is_none() {
            return Record::Declined(transfer, Decline::NoSuchPayee);
        }
        let Some(to) = to.or(is_local.then_some(self.id)) else {
            return Record::Declined(transfer, Decline::DestinationBusy);
        };
        self.change_balance(payer, |balance| balance - amount.0);
        if is_local {
            self.change_balance(payee, |balance| balance + amount.0);
            return Record::Paid(transfer);
        }
        Record::Sent(transfer, self.send(to, Cargo::Receipt(Receipt::Credit(transfer)), height))
    }

    fn hand_over(
        &mut self,
        (claimed, ticket): (HandOver, Ticket),
        height: Height,
        departures: &mut Departures,
    ) -> Check<Record> {
        let HandOver { bucket, epoch, summary } = claimed;
        let (home, to) = (self.home_at(bucket, self.feed.len()), ticket.destination);
        let mut accounts = Vec::from_iter(self.accounts_at(self.feed.len()));
        accounts.retain(|it| it.0.bucket() == bucket);
        let residents: Residents = accounts.iter().map(|&(id, it)| (id.slot(), it)).collect();
        let is_next = (home.shard, home.epoch.next()) == (self.id, epoch) && to != self.id;
        require!(is_next && residents.make(summary), "rules", "{claimed:?} is not of {accounts:?}");
        departures.insert((bucket, epoch), (to, accounts));
        self.note_move(claimed, to);
        Ok(Record::HandedOver(claimed, self.send(to, Cargo::Bucket(claimed), height)))
    }

    fn note_move(&mut self, HandOver { bucket, epoch, .. }: HandOver, shard: ShardId) {
        self.moves.entry(bucket).or_default().push((self.feed.len(), Home { shard, epoch }));
    }

    fn arrive(&mut self, cargo: Cargo, ticket: Ticket, height: Height) -> Check {
        let channel = self.received.entry(ticket.source).or_default();
        let is_next = ticket.destination == self.id && ticket.sequence.0 == channel.len() as u64;
        require!(is_next, "P5", "{ticket} arrives after {} others", channel.len());
        channel.push((cargo, height));
        self.arrivals.insert(ticket, self.feed.len());
        Ok(())
    }

    /// Anything that goes on is taken to go `onward`, where it must not come before its bucket.
    fn receive(
        &mut self,
        (receipt, ticket): (Receipt, Ticket),
        onward: ShardId,
        height: Height,
    ) -> Check<Record> {
        self.arrive(Cargo::Receipt(receipt), ticket, height)?;
        let (transfer, owed) = match receipt {
            Receipt::Credit(transfer) => (transfer, transfer.payee),
            Receipt::Return(transfer) => (transfer, transfer.payer),
        };
        let delivery = if self.account(owed).is_some() {
            self.change_balance(owed, |balance| balance + transfer.amount.0);
            Delivery::Credited
        } else if !self.holds(owed) {
            let has_left = self.moves.contains_key(&owed.bucket());
            require!(has_left, "P5", "{ticket} comes to a shard that has never had account {owed}");
            Delivery::Forwarded(self.send(onward, Cargo::Receipt(receipt), height))
        } else if self.holds(transfer.payer) {
            self.change_balance(transfer.payer, |balance| balance + transfer.amount.0);
            Delivery::Refunded
        } else {
            Delivery::Returned(self.send(onward, Cargo::Receipt(Receipt::Return(transfer)), height))
        };
        Ok(Record::Received(receipt, ticket, delivery))
    }

    fn send(&mut self, destination: ShardId, cargo: Cargo, height: Height) -> Ticket {
        let channel = self.sent.entry(destination).or_default();
        channel.push((cargo, height));
        Ticket { source: self.id, destination, sequence: Sequence(channel.len() as u64 - 1) }
    }

    fn account(&self, id: AccountId) -> Option<Account> {
        self.account_at(id, self.feed.len())
    }

    fn change_balance(&mut self, id: AccountId, change: impl Fn(u64) -> u64) {
        let account = self.account(id).expect("it was seen to exist");
        self.set(id, Account { balance: Amount(change(account.balance.0)), ..account });
    }

    fn set(&mut self, id: AccountId, account: Account) {
        let (timeline, instant) = (self.timelines.entry(id).or_default(), self.feed.len());
        timeline.pop_if(|last| last.0 == instant);
        timeline.push((instant, account));
    }
}

fn path(record: &Record) -> Path {
    match record {
        Record::Opened(_) => Path::RecordsOpened,
        Record::Cancelled(_) => Path::RecordsCancelled,
        Record::Declined(_, Decline::InsufficientFunds) => Path::RecordsNoFunds,
        Record::Declined(_, Decline::NoSuchPayee) => Path::RecordsNoPayee,
        Record::Declined(_, Decline::DestinationBusy) => Path::RecordsBusy,
        Record::Paid(_) => Path::RecordsPaid,
        Record::Sent(..) => Path::RecordsSent,
        Record::Received(.., Delivery::Credited) => Path::RecordsCredited,
        Record::Received(.., Delivery::Returned(_)) => Path::RecordsReturned,
        Record::Received(.., Delivery::Refunded) => Path::RecordsRefunded,
        Record::Received(.., Delivery::Forwarded(_)) => Path::RecordsForwarded,
        Record::HandedOver(..) => Path::RecordsHandedOver,
        Record::Adopted(..) => Path::RecordsAdopted,
        Record::Requested(_) => Path::RecordsRequested,
        Record::Declined(..) | Record::Changed(_) | Record::Issued(..) => {
            unreachable!("requests only pay")
        }
    }
}
