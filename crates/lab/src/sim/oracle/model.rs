//! The rules once more, as naively as can be: they are replayed over each shard's feed, and must
//! give exactly the records that it holds.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{
    Account, AccountId, Amount, BUCKETS, Decline, Delivery, Genesis, Height, Order, OrderId, Place,
    Receipt, Record, Sequence, ShardId, Ticket, Transfer,
};
use kedge_service::{Counters, Recorded};

use super::{Check, Logs, broken, order_key, require};

/// A point in a shard's history: how many records there are before it.
pub(super) type Instant = usize;

/// A receipt, with the block that sent or received it.
type Passage = (Receipt, Height);

pub(super) struct Model(Vec<Shard>);

pub(super) struct Shard {
    pub(super) id: ShardId,
    shards: u64,
    pub(super) feed: Vec<Recorded>,
    /// Each account from the instant that it appeared, and again after each line of its statement.
    pub(super) timelines: BTreeMap<AccountId, Vec<(Instant, Account)>>,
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
        unrefused: &BTreeSet<Vec<u8>>,
        paths: &mut Counters,
    ) -> Check<Self> {
        let mut shards = Vec::new();
        for ((id, origin), feed) in ShardId::first(origins.len()).zip(origins).zip(feeds) {
            let mut shard = Shard {
                id,
                shards: genesis.origins.len() as u64,
                feed: Vec::new(),
                timelines: origin.iter().map(|(&id, &account)| (id, vec![(0, account)])).collect(),
                orders: BTreeMap::new(),
                arrivals: BTreeMap::new(),
                sent: BTreeMap::new(),
                received: BTreeMap::new(),
            };
            for recorded in feed {
                paths.count(name(&recorded.record));
                shard.replay(recorded, unrefused)?;
            }
            shards.push(shard);
        }
        Ok(Self(shards))
    }

    pub(super) fn shard(&self, shard: ShardId) -> &Shard {
        &self.0[shard.index()]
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
        for (shard, &height) in self.0.iter().zip(cut) {
            let accounts = shard.accounts_at(shard.end_of(height));
            money += accounts.values().map(|account| u128::from(account.balance)).sum::<u128>();
        }
        // A shard that was admitted later had done nothing yet.
        let height = |shard: ShardId| cut.get(shard.index()).copied().unwrap_or_default();
        for (source, destination, sent, received) in self.channels() {
            let sent_count = sent.partition_point(|it| it.1 <= height(source));
            let received_count = received.partition_point(|it| it.1 <= height(destination));
            let in_flight = sent.get(received_count..sent_count)?;
            money += in_flight.iter().map(|it| u128::from(it.0.transfer().amount)).sum::<u128>();
        }
        Some(money)
    }

    fn channels(&self) -> impl Iterator<Item = (ShardId, ShardId, &[Passage], &[Passage])> {
        let pairs = self.0.iter().flat_map(|from| self.0.iter().map(move |to| (from, to)));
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
        self.timelines.get(&id)?.iter().rfind(|it| it.0 <= instant).map(|it| it.1)
    }

    pub(super) fn accounts_at(&self, instant: Instant) -> BTreeMap<AccountId, Account> {
        self.timelines.keys().filter_map(|&id| Some((id, self.account_at(id, instant)?))).collect()
    }

    pub(super) fn home(&self, id: AccountId) -> ShardId {
        ShardId::new(id.get() % BUCKETS as u64 % self.shards).expect("it is below a shard's number")
    }

    fn replay(&mut self, recorded: Recorded, unrefused: &BTreeSet<Vec<u8>>) -> Check {
        let Recorded { record, place, .. } = recorded;
        let follows = match self.feed.last().map(|last| last.place) {
            Some(last) if last.height == place.height => place.index == last.index + 1,
            last => place.index == 0 && last < Some(place),
        };
        require!(follows, "P7", "shard {}'s feed has a hole before {place}", self.id);
        self.feed.push(recorded);

        let expected = match record {
            Record::Opened(opening) => {
                let is_new = self.account(opening.account).is_none();
                require!(is_new && self.home(opening.account) == self.id, "rules", "{record:?}");
                self.set(opening.account, Account::new(opening.owner, Amount(0)));
                record
            }
            Record::Cancelled(id) => {
                self.take_nonce(Order::Cancel(id), unrefused)?;
                record
            }
            Record::Declined(transfer, _) | Record::Paid(transfer) | Record::Sent(transfer, _) => {
                self.take_nonce(Order::Pay(transfer), unrefused)?;
                let is_busy = matches!(record, Record::Declined(_, Decline::DestinationBusy));
                self.pay(transfer, is_busy, place.height)
            }
            Record::Received(receipt, ticket, _) => self.receive(receipt, ticket, place.height)?,
        };
        require!(record == expected, "rules", "{record:?} should be {expected:?}");
        Ok(())
    }

    fn take_nonce(&mut self, order: Order, unrefused: &BTreeSet<Vec<u8>>) -> Check {
        let id = order.id();
        let Some(payer) = self.account(id.payer) else { broken!("rules", "{id} has no payer") };
        require!(id.nonce == payer.nonce, "P6", "{id} applies in place of nonce {}", payer.nonce);
        let is_wanted = unrefused.contains(&order_key(&order, payer.owner));
        require!(is_wanted, "refusals", "{order:?} applies, and was refused or never signed");
        self.set(id.payer, Account { nonce: id.nonce.next(), ..payer });
        self.orders.insert(id, self.feed.len());
        Ok(())
    }

    /// Only the leader can tell whether a destination is busy, so its word is taken for that.
    fn pay(&mut self, transfer: Transfer, is_busy: bool, height: Height) -> Record {
        let Transfer { payer, payee, amount, .. } = transfer;
        let is_local = self.home(payee) == self.id;
        if self.account(payer).is_none_or(|account| account.balance < amount) {
            return Record::Declined(transfer, Decline::InsufficientFunds);
        }
        if is_local && self.account(payee).is_none() {
            return Record::Declined(transfer, Decline::NoSuchPayee);
        }
        if !is_local && is_busy {
            return Record::Declined(transfer, Decline::DestinationBusy);
        }
        self.change_balance(payer, |balance| balance - amount.0);
        if is_local {
            self.change_balance(payee, |balance| balance + amount.0);
            return Record::Paid(transfer);
        }
        Record::Sent(transfer, self.send(self.home(payee), Receipt::Credit(transfer), height))
    }

    fn receive(&mut self, receipt: Receipt, ticket: Ticket, height: Height) -> Check<Record> {
        let channel = self.received.entry(ticket.source).or_default();
        let is_next = ticket.destination == self.id && ticket.sequence.0 == channel.len() as u64;
        require!(is_next, "P5", "{ticket} arrives after {} others", channel.len());
        channel.push((receipt, height));
        self.arrivals.insert(ticket, self.feed.len());

        let (transfer, owed) = match receipt {
            Receipt::Credit(transfer) => (transfer, transfer.payee),
            Receipt::Return(transfer) => (transfer, transfer.payer),
        };
        let delivery = if self.account(owed).is_some() {
            self.change_balance(owed, |balance| balance + transfer.amount.0);
            Delivery::Credited
        } else {
            Delivery::Returned(self.send(ticket.source, Receipt::Return(transfer), height))
        };
        Ok(Record::Received(receipt, ticket, delivery))
    }

    fn send(&mut self, destination: ShardId, receipt: Receipt, height: Height) -> Ticket {
        let channel = self.sent.entry(destination).or_default();
        channel.push((receipt, height));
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

fn name(record: &Record) -> &'static str {
    match record {
        Record::Opened(_) => "records_opened",
        Record::Cancelled(_) => "records_cancelled",
        Record::Declined(_, Decline::InsufficientFunds) => "records_no_funds",
        Record::Declined(_, Decline::NoSuchPayee) => "records_no_payee",
        Record::Declined(_, Decline::DestinationBusy) => "records_busy",
        Record::Paid(_) => "records_paid",
        Record::Sent(..) => "records_sent",
        Record::Received(.., Delivery::Credited) => "records_credited",
        Record::Received(..) => "records_returned",
    }
}
