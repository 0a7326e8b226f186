//! The rules once more, as plainly as they can be put. It shares the ledger's data types and none
//! of its logic: there are no hashes, signatures, overlays or running totals here.

use std::collections::BTreeMap;

use kedge_ledger::{
    AccountId, Amount, BucketId, BucketSummary, Busy, Decline, Delivery, Epoch, Flaw, HandOver,
    Hash, Home, Opening, Order, PublicKey, Receipt, Record, Sequence, ShardId, Ticket, Transfer,
    Void,
};

/// What an input means, as told by whoever made it.
#[derive(Clone, Debug)]
pub(crate) enum Meaning {
    Orders(PublicKey, Vec<Order>),
    Openings(Vec<Opening>),
    Bundle(Bundle),
    Move(ShardId, Vec<(BucketId, Epoch)>),
    /// These buckets were adopted there.
    Homes(Vec<(BucketId, Home)>),
    Flawed(Flaw),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Bundle {
    pub(crate) first: Ticket,
    pub(crate) items: Vec<Item>,
}

/// What travels in a channel. Here a bucket simply takes its accounts along.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Item {
    Receipt(Receipt),
    Bucket(HandOver, BTreeMap<AccountId, Account>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Account {
    pub(crate) owner: PublicKey,
    pub(crate) balance: u128,
    pub(crate) nonce: u64,
}

pub(crate) struct Shard {
    pub(crate) id: ShardId,
    pub(crate) supply: u128,
    /// By bucket.
    pub(crate) homes: Vec<Home>,
    pub(crate) accounts: BTreeMap<AccountId, Account>,
    /// Every receipt that ever left, by destination.
    pub(crate) sent: BTreeMap<ShardId, Vec<Item>>,
    /// Every receipt that ever came, by source.
    pub(crate) received: BTreeMap<ShardId, Vec<Item>>,
    /// The open block's.
    pub(crate) records: Vec<Record>,
    /// The open block's receipts.
    pub(crate) outbox: Vec<(Ticket, Item)>,
}

impl Shard {
    pub(crate) fn home(&self, account: AccountId) -> ShardId {
        self.homes[(account.get() % 4096) as usize].shard
    }

    pub(crate) fn balances(&self) -> u128 {
        self.accounts.values().map(|account| account.balance).sum()
    }

    pub(crate) fn next_from(&self, source: ShardId) -> Sequence {
        Sequence(self.received.get(&source).map_or(0, Vec::len) as u64)
    }

    pub(crate) fn execute(&mut self, input: &Meaning, busy: &[Busy]) -> Vec<Void> {
        let outcomes = match input {
            Meaning::Flawed(flaw) => vec![Err(Void::Flawed(*flaw))],
            Meaning::Orders(signer, orders) => {
                orders.iter().map(|order| self.order(*signer, *order, busy)).collect()
            }
            Meaning::Openings(openings) => openings.iter().map(|it| self.open(*it)).collect(),
            Meaning::Bundle(bundle) => self.receive(bundle),
            Meaning::Move(to, buckets) => {
                buckets.iter().map(|it| self.hand_over(*it, *to)).collect()
            }
            Meaning::Homes(homes) => return Vec::from_iter(self.hear(homes).err()),
        };
        self.records.extend(outcomes.iter().flatten());
        outcomes.into_iter().filter_map(Result::err).collect()
    }

    /// Closes the block, and gives its records and its bundles.
    pub(crate) fn seal(&mut self, bundle_receipts: usize) -> (Vec<Record>, Vec<Bundle>) {
        let mut outbox = std::mem::take(&mut self.outbox);
        outbox.sort_by_key(|sent| sent.0);
        let kind = |sent: &(Ticket, Item)| (sent.0.destination, std::mem::discriminant(&sent.1));
        let runs = outbox.chunk_by(|left, right| kind(left) == kind(right));
        let bundles = runs.flat_map(|run| run.chunks(bundle_receipts)).map(|chunk| Bundle {
            first: chunk[0].0,
            items: chunk.iter().map(|sent| sent.1.clone()).collect(),
        });
        (std::mem::take(&mut self.records), bundles.collect())
    }

    fn open(&mut self, opening: Opening) -> Result<Record, Void> {
        if self.home(opening.account) != self.id {
            return Err(Void::Elsewhere);
        }
        if self.accounts.contains_key(&opening.account) {
            return Err(Void::AlreadyOpen);
        }
        let account = Account { owner: opening.owner, balance: 0, nonce: 0 };
        self.accounts.insert(opening.account, account);
        Ok(Record::Opened(opening))
    }

    fn order(&mut self, signer: PublicKey, order: Order, busy: &[Busy]) -> Result<Record, Void> {
        let (payer, nonce) = match order {
            Order::Pay(transfer) if transfer.amount.0 == 0 => return Err(Void::ZeroAmount),
            Order::Pay(transfer) => (transfer.payer, transfer.nonce),
            Order::Cancel(id) => (id.payer, id.nonce),
        };
        let here = self.home(payer) == self.id;
        match self.accounts.get_mut(&payer) {
            _ if !here => return Err(Void::Elsewhere),
            None => return Err(Void::NoSuchPayer),
            Some(account) if account.owner != signer => return Err(Void::NotOwner),
            Some(account) if account.nonce != nonce.0 => return Err(Void::WrongNonce),
            Some(account) => account.nonce += 1,
        }
        Ok(match order {
            Order::Pay(transfer) => self.pay(transfer, busy),
            Order::Cancel(id) => Record::Cancelled(id),
        })
    }

    fn pay(&mut self, transfer: Transfer, busy: &[Busy]) -> Record {
        let (amount, home) = (u128::from(transfer.amount.0), self.home(transfer.payee));
        let local = home == self.id;
        if self.accounts[&transfer.payer].balance < amount {
            return Record::Declined(transfer, Decline::InsufficientFunds);
        }
        if local && !self.accounts.contains_key(&transfer.payee) {
            return Record::Declined(transfer, Decline::NoSuchPayee);
        }
        let bucket = Busy::Bucket(transfer.payee.bucket());
        if !local && (busy.contains(&Busy::Shard(home)) || busy.contains(&bucket)) {
            return Record::Declined(transfer, Decline::DestinationBusy);
        }
        *self.balance(transfer.payer) -= amount;
        if local {
            *self.balance(transfer.payee) += amount;
            return Record::Paid(transfer);
        }
        Record::Sent(transfer, self.send(home, Receipt::Credit(transfer)))
    }

    fn receive(&mut self, Bundle { first, items }: &Bundle) -> Vec<Result<Record, Void>> {
        if first.destination != self.id {
            return vec![Err(Void::Elsewhere)];
        }
        if first.sequence != self.next_from(first.source) {
            return vec![Err(Void::OutOfSequence)];
        }
        let never_existed = |item: &Item| {
            let Item::Receipt(receipt) = item else { return false };
            let payer = receipt.transfer().payer;
            self.home(payer) == self.id && !self.accounts.contains_key(&payer)
        };
        if self.balances() + total(items) > self.supply || items.iter().any(never_existed) {
            return vec![Err(Void::Impossible)];
        }
        let take = |item: &Item| {
            let ticket = Ticket { sequence: self.next_from(first.source), ..*first };
            self.received.entry(first.source).or_default().push(item.clone());
            Ok(match item.clone() {
                Item::Receipt(receipt) => Record::Received(receipt, ticket, self.deliver(receipt)),
                Item::Bucket(it, accounts) => {
                    self.homes[it.bucket.index()] = Home { shard: self.id, epoch: it.epoch };
                    self.accounts.extend(accounts);
                    Record::Adopted(it, ticket)
                }
            })
        };
        items.iter().map(take).collect()
    }

    fn hand_over(
        &mut self,
        (bucket, epoch): (BucketId, Epoch),
        to: ShardId,
    ) -> Result<Record, Void> {
        if self.homes[bucket.index()] != (Home { shard: self.id, epoch }) || to == self.id {
            return Err(Void::StaleMove);
        }
        if self.records.iter().any(|record| !matches!(record, Record::HandedOver(..))) {
            return Err(Void::LateMove);
        }
        let accounts: BTreeMap<_, _> =
            self.accounts.extract_if(.., |id, _| id.bucket() == bucket).collect();
        let total = Amount(accounts.values().map(|it| it.balance as u64).sum());
        let summary = BucketSummary { root: Hash::EMPTY, total };
        let hand_over = HandOver { bucket, epoch: Epoch(epoch.0 + 1), summary };
        self.homes[bucket.index()] = Home { shard: to, epoch: hand_over.epoch };
        Ok(Record::HandedOver(hand_over, self.post(to, Item::Bucket(hand_over, accounts))))
    }

    fn hear(&mut self, homes: &[(BucketId, Home)]) -> Result<(), Void> {
        let before = self.homes.clone();
        for &(bucket, home) in homes.iter().filter(|it| it.1.epoch > before[it.0.index()].epoch) {
            self.homes[bucket.index()] = home;
        }
        if self.homes == before { Err(Void::OldNews) } else { Ok(()) }
    }

    fn deliver(&mut self, receipt: Receipt) -> Delivery {
        let (transfer, owed) = match receipt {
            Receipt::Credit(transfer) => (transfer, transfer.payee),
            Receipt::Return(transfer) => (transfer, transfer.payer),
        };
        if self.accounts.contains_key(&owed) {
            *self.balance(owed) += u128::from(transfer.amount.0);
            Delivery::Credited
        } else if self.home(owed) != self.id {
            Delivery::Forwarded(self.send(self.home(owed), receipt))
        } else if self.accounts.contains_key(&transfer.payer) {
            *self.balance(transfer.payer) += u128::from(transfer.amount.0);
            Delivery::Refunded
        } else {
            Delivery::Returned(self.send(self.home(transfer.payer), Receipt::Return(transfer)))
        }
    }

    fn send(&mut self, destination: ShardId, receipt: Receipt) -> Ticket {
        self.post(destination, Item::Receipt(receipt))
    }

    fn post(&mut self, destination: ShardId, item: Item) -> Ticket {
        let channel = self.sent.entry(destination).or_default();
        let sequence = Sequence(channel.len() as u64);
        channel.push(item.clone());
        let ticket = Ticket { source: self.id, destination, sequence };
        self.outbox.push((ticket, item));
        ticket
    }

    fn balance(&mut self, account: AccountId) -> &mut u128 {
        &mut self.accounts.get_mut(&account).unwrap().balance
    }
}

pub(crate) fn total(items: &[Item]) -> u128 {
    let amount = |item: &Item| match item {
        Item::Receipt(receipt) => receipt.transfer().amount.into(),
        Item::Bucket(_, accounts) => accounts.values().map(|it| it.balance).sum::<u128>(),
    };
    items.iter().map(amount).sum()
}

/// Real records as the model would write them, which knows no roots.
pub(crate) fn unhashed(records: &[Record]) -> Vec<Record> {
    let mut records = records.to_vec();
    for record in &mut records {
        if let Record::HandedOver(it, _) | Record::Adopted(it, _) = record {
            it.summary.root = Hash::EMPTY;
        }
    }
    records
}
