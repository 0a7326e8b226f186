//! Each shard's feed, once it has been replayed by the rules of [`kedge_model`], arranged by instant and
//! in the ledger's types, so that answers can be compared with it.

use std::collections::BTreeMap;

use kedge_ledger::{
    Account, AccountId, BucketId, Decline, Delivery, Epoch, Genesis, HandOver, Height, Home, Note,
    OrderId, Place, Receipt, Record, Residents, Sequence, ShardId, Stay, StayEnd, Ticket,
    testing::account,
};
use kedge_model::{Broken, Past, terms::Signatures, translate};
use kedge_service::{Counters, Recorded};

use super::{Check, Logs, Violation, require};
use crate::coverage::Path;

/// A point in a shard's history: how many records there are before it.
pub(super) type Instant = usize;

/// What takes a number in a channel.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cargo {
    Receipt(Receipt),
    Bucket(HandOver),
    /// With so much of the first currency.
    Entry(u128),
}

/// That, with the block that sent it.
type Passage = (Cargo, Height);

pub(super) struct Model {
    shards: Vec<Shard>,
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
    received: BTreeMap<ShardId, Vec<Height>>,
}

impl Model {
    pub(super) fn replay(
        (genesis, origins): (&Genesis, &[BTreeMap<AccountId, Account>]),
        mut feeds: Vec<Vec<Recorded>>,
        signatures: &Signatures,
        paths: &mut Counters<Path>,
    ) -> Check<Self> {
        // A shard that the operator has signed for may never have been admitted.
        feeds.resize(origins.len(), Vec::new());
        let (founders, mut first) = (genesis.origins.len(), None);
        let origin = translate::accounts(origins.iter().flatten().map(|(&id, &it)| (id, it)));
        let entries = feeds.iter().map(|feed| feed.iter().copied().map(translate::entry).collect());
        let past =
            Past::replay_signed((founders, origin), entries.collect(), signatures, |broken| {
                first.get_or_insert(broken);
            });
        if let Some(Broken(promise, what)) = first {
            return Err(Violation { promise: promise.into(), what });
        }
        feeds.iter().flatten().for_each(|recorded| paths.count(path(&recorded.record)));
        let shard = |(id, feed)| Shard::new(id, founders as u64, feed, &past);
        let shards = Vec::from_iter(ShardId::first(origins.len()).zip(feeds).map(shard));
        shards.iter().try_for_each(Shard::check_hand_overs)?;
        Ok(Self { shards })
    }

    /// The shard that had `bucket` in `epoch`, if it got that far.
    pub(super) fn home(&self, bucket: BucketId, epoch: Epoch) -> Option<ShardId> {
        self.shards.iter().find(|shard| shard.stay(bucket, epoch).is_some()).map(|shard| shard.id)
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

    /// No receipt got into any log before its debit's anchor.
    pub(super) fn check_channels(&self, logs: &Logs) -> Check {
        for (source, destination, sent, _) in self.channels() {
            for (sequence, &(_, height)) in (0..).map(Sequence).zip(sent) {
                let ticket = Ticket { source, destination, sequence };
                let was_final = logs.source_heights.get(&ticket) >= Some(&height);
                require!(was_final, "P5", "{ticket} was credited before its debit was anchored");
            }
        }
        Ok(())
    }

    /// Balances plus receipts in flight of the first currency after these blocks, less what is lent, unless
    /// a receipt has arrived unsent.
    pub(super) fn money_at(&self, cut: &[Height]) -> Option<u128> {
        let mut money = 0;
        for (shard, &height) in self.shards.iter().zip(cut) {
            let accounts = shard.accounts_at(shard.end_of(height));
            money += accounts.values().map(|account| u128::from(account.total())).sum::<u128>();
        }
        // A shard that was admitted later had done nothing yet.
        let height = |shard: ShardId| cut.get(shard.index()).copied().unwrap_or_default();
        for (source, destination, sent, received) in self.channels() {
            let sent_count = sent.partition_point(|it| it.1 <= height(source));
            let received_count = received.partition_point(|&it| it <= height(destination));
            let in_flight = sent.get(received_count..sent_count)?;
            let amount = |(cargo, _): &Passage| match cargo {
                Cargo::Receipt(receipt) => u128::from(receipt.transfer().total()),
                Cargo::Bucket(hand_over) => hand_over.summary.total.into(),
                Cargo::Entry(total) => *total,
            };
            money += in_flight.iter().map(amount).sum::<u128>();
        }
        let (mut lent, mut repaid) = (0, 0);
        for (shard, &height) in self.shards.iter().zip(cut) {
            for recorded in &shard.feed[..shard.end_of(height)] {
                if let Record::Lent(loan) = recorded.record {
                    lent += u128::from(loan.currency.total(loan.after));
                    repaid += u128::from(loan.currency.total(loan.before));
                }
            }
        }
        (money + repaid).checked_sub(lent)
    }

    fn channels(&self) -> impl Iterator<Item = (ShardId, ShardId, &[Passage], &[Height])> {
        let pairs =
            self.shards.iter().flat_map(|from| self.shards.iter().map(move |to| (from, to)));
        pairs.map(|(from, to)| {
            let sent = from.sent.get(&to.id).map_or(&[][..], Vec::as_slice);
            (from.id, to.id, sent, to.received.get(&from.id).map_or(&[][..], Vec::as_slice))
        })
    }
}

impl Shard {
    fn new(id: ShardId, founders: u64, feed: Vec<Recorded>, past: &Past) -> Self {
        let mut shard = Self {
            id,
            founders,
            feed: Vec::new(),
            timelines: timelines(past, id),
            moves: BTreeMap::new(),
            orders: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            sent: BTreeMap::new(),
            received: BTreeMap::new(),
        };
        feed.into_iter().for_each(|recorded| shard.index(recorded));
        shard
    }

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

    fn index(&mut self, recorded @ Recorded { record, place, .. }: Recorded) {
        self.feed.push(recorded);
        let instant = self.feed.len();
        self.orders.extend(record.order().map(|order| (order.id(), instant)));
        let departure = match record {
            Record::HandedOver(it, ticket) => Some((ticket, Cargo::Bucket(it))),
            Record::Stayed(stay) => {
                let own = &self.feed[instant - 1 - usize::from(stay.records)..instant - 1];
                let departure = stay.departure(&Vec::from_iter(own.iter().map(|it| it.record)));
                departure.map(|(ticket, entry)| (ticket, Cargo::Entry(entry.total())))
            }
            _ => record.departure().map(|(ticket, receipt)| (ticket, Cargo::Receipt(receipt))),
        };
        if let Some((ticket, cargo)) = departure {
            self.sent.entry(ticket.destination).or_default().push((cargo, place.height));
        }
        if let Some(ticket) = record.arrival() {
            self.received.entry(ticket.source).or_default().push(place.height);
            self.arrivals.insert(ticket, instant);
        }
        if let Record::HandedOver(it, ticket) | Record::Adopted(it, ticket) = record {
            let home = Home { shard: ticket.destination, epoch: it.epoch };
            self.moves.entry(it.bucket).or_default().push((instant, home));
        }
    }

    /// The replay hashes nothing, so it has tested each bucket's total and not its root.
    fn check_hand_overs(&self) -> Check {
        for (instant, recorded) in self.feed.iter().enumerate() {
            let Record::HandedOver(claimed, _) = recorded.record else { continue };
            let mut accounts = self.accounts_at(instant);
            accounts.retain(|id, _| id.bucket() == claimed.bucket);
            let residents: Residents = accounts.iter().map(|(id, &it)| (id.slot(), it)).collect();
            require!(
                residents.make(claimed.summary),
                "rules",
                "{claimed:?} is not of {accounts:?}"
            );
        }
        Ok(())
    }
}

fn timelines(past: &Past, shard: ShardId) -> BTreeMap<AccountId, Vec<(Instant, Account)>> {
    let mut timelines = BTreeMap::<_, Vec<_>>::new();
    for (&id, life) in BTreeMap::from_iter(&past.accounts) {
        let stays = (0..).zip(past.homes(id));
        for (epoch, stay) in stays.filter(|(_, stay)| stay.shard == translate::shard(shard)) {
            let start = stay.came.map_or(0, |position| position + 1);
            let earlier = life.lines.partition_point(|line| line.epoch < epoch);
            let lines = (1..).zip(&life.lines).filter(|(_, line)| line.epoch == epoch);
            let lines = lines.map(|(count, line)| (line.spot.1 + 1, count));
            for (instant, count) in [(start, earlier)].into_iter().chain(lines) {
                if let Some(state) = life.state(count) {
                    let timeline = timelines.entry(account(id)).or_default();
                    timeline.push((instant, translate::ledger_account(state)));
                }
            }
        }
    }
    timelines
}

fn path(record: &Record) -> Path {
    match record {
        Record::Opened(_) | Record::OpenedIn(..) => Path::RecordsOpened,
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
        Record::Declined(..) => Path::RecordsAgainstTerms,
        Record::Changed(_) => Path::RecordsChanged,
        Record::Noted(Note::Expired(_)) => Path::RecordsExpired,
        Record::Noted(Note::PaidNothing) => Path::RecordsOfNothingPaid,
        Record::Noted(Note::Step(_) | Note::Passport(_)) | Record::Debited(..) => {
            Path::Entry("carried")
        }
        Record::Resolved(_, Delivery::Credited) => Path::Entry("credited"),
        Record::Resolved(_, Delivery::Forwarded(_)) => Path::Entry("sent"),
        Record::Resolved(_, Delivery::Refunded) => Path::Entry("refunded"),
        Record::Resolved(_, Delivery::Returned(_)) => Path::Entry("returned"),
        Record::Stayed(Stay { arrival: None, .. }) => Path::Entry("set_out"),
        Record::Stayed(Stay { end: StayEnd::Onward(_), .. }) => Path::Entry("went_on"),
        Record::Stayed(Stay { end: StayEnd::Done, .. }) => Path::Entry("done"),
        Record::Stayed(Stay { end: StayEnd::Declined { .. }, .. }) => Path::Entry("declined"),
        Record::Lent(_) => Path::RecordsLent,
        Record::Issued(..) => Path::RecordsIssued,
    }
}
