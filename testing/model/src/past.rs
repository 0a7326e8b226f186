//! All that ever happened, arranged for looking things up.
//!
//! A record's *position* is the number of records before it in its shard's feed.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::facts::{
    Account, Bucket, Entry, Epoch, HandOver, OrderId, Owner, Place, Shard, Standing, Ticket,
    Transfer,
};
use crate::terms::{State, Terms};

/// How many buckets there are.
pub const BUCKETS: u64 = 4096;

/// Every shard's feed, and what [replaying](Self::replay) them gives.
pub struct Past {
    /// By shard.
    pub feeds: Vec<Vec<Entry>>,
    /// Every account that ever existed.
    pub accounts: FxHashMap<Account, Life>,
    /// For each bucket, its homes by epoch.
    pub stays: Vec<Vec<Stay>>,
    /// What took each nonce.
    pub orders: FxHashMap<OrderId, Spot>,
    /// By source and destination.
    pub channels: BTreeMap<(Shard, Shard), Channel>,
    /// For each shard, its sums at genesis and then after each record.
    pub totals: Vec<Vec<Totals>>,
}

/// A record's shard and position.
pub type Spot = (Shard, usize);

/// One account's whole past, through all its homes.
pub struct Life {
    /// Its first owner.
    pub owner: Owner,
    /// Each later owner and set of terms, with the number of lines from which on they hold.
    pub changes: Vec<(usize, Owner, Terms)>,
    /// How it stood at genesis, if it existed.
    pub origin: Option<Standing>,
    /// Its statement.
    pub lines: Vec<Line>,
}

/// A line of a statement.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    /// The epoch of the account's bucket.
    pub epoch: Epoch,
    /// Where the record is.
    pub spot: Spot,
    /// How the account stood afterwards.
    pub standing: Standing,
}

/// The time that a bucket spent in one home.
#[derive(Clone, Copy, Debug)]
pub struct Stay {
    /// The home.
    pub shard: Shard,
    /// The position of its adoption, unless it was there at genesis.
    pub came: Option<usize>,
    /// The position of its hand-over, unless it is there still.
    pub left: Option<usize>,
}

/// All that went from one shard to another, by sequence number.
#[derive(Default)]
pub struct Channel {
    /// What the source put in.
    pub sent: Vec<Passage>,
    /// What the destination took out.
    pub received: Vec<Passage>,
}

/// Something as it passed one end of its channel.
#[derive(Clone, Copy, Debug)]
pub struct Passage {
    /// The position of the record that sent or received it.
    pub position: usize,
    /// What it was.
    pub cargo: Cargo,
}

/// What takes a number in a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cargo {
    /// Money for the payee.
    Credit(Transfer),
    /// Money that goes back to the payer.
    Return(Transfer),
    /// A bucket that moves.
    Bucket(HandOver),
    /// The entry with this scope and key, and its money of the first currency.
    Entry((Account, u128), u64),
}

/// A shard's sums at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// The money in its accounts.
    pub balances: u128,
    /// All the money that it has sent so far.
    pub sent: u128,
    /// All the money that it has received so far.
    pub received: u128,
}

impl Life {
    /// A plain account with no lines.
    pub(crate) fn new(owner: Owner, origin: Option<Standing>) -> Self {
        Self { owner, changes: Vec::new(), origin, lines: Vec::new() }
    }

    /// All that there was to it after so many `lines`, if it existed.
    pub fn state(&self, lines: usize) -> Option<State> {
        let standing = self.lines[..lines].last().map(|line| line.standing).or(self.origin)?;
        let change = self.changes.iter().rfind(|change| change.0 <= lines);
        let (owner, terms) = change.map_or((self.owner, Terms::default()), |it| (it.1, it.2));
        Some(State { owner, terms, standing })
    }

    /// How it stood after the lines that `has_happened`, which must be the first ones.
    pub fn after(&self, has_happened: impl FnMut(&Line) -> bool) -> Option<Standing> {
        let lines = &self.lines[..self.lines.partition_point(has_happened)];
        lines.last().map(|line| line.standing).or(self.origin)
    }
}

impl Cargo {
    /// The money of the first currency in it.
    pub fn amount(&self) -> u64 {
        match self {
            Self::Credit(it) | Self::Return(it) => it.total(),
            Self::Bucket(it) => it.total,
            Self::Entry(_, total) => *total,
        }
    }

    /// Who is owed the money of a receipt.
    pub fn owed(&self) -> Option<Account> {
        match self {
            Self::Credit(it) => Some(it.payee),
            Self::Return(it) => Some(it.id.payer),
            Self::Bucket(_) | Self::Entry(..) => None,
        }
    }
}

impl Past {
    /// Every shard.
    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        0..self.feeds.len() as Shard
    }

    /// The homes of an account, or of a bucket, by epoch.
    pub fn homes(&self, account: Account) -> &[Stay] {
        &self.stays[bucket(account) as usize]
    }

    /// The epoch in which `shard` held `account` once it had `length` records, if it did.
    pub fn held(&self, account: Account, shard: Shard, length: usize) -> Option<Epoch> {
        let covers = |stay: &Stay| {
            stay.shard == shard
                && stay.came.is_none_or(|it| it < length)
                && stay.left.is_none_or(|it| length <= it)
        };
        self.homes(account).iter().position(covers).map(|it| it as Epoch)
    }

    /// A shard's records. An unknown shard has none.
    pub fn feed(&self, shard: Shard) -> &[Entry] {
        self.feeds.get(usize::from(shard)).map_or(&[], Vec::as_slice)
    }

    /// The record at a spot.
    pub fn record(&self, (shard, position): Spot) -> &Entry {
        &self.feed(shard)[position]
    }

    /// How many of a shard's records come before `place`.
    pub fn position(&self, shard: Shard, place: Place) -> usize {
        self.feed(shard).partition_point(|entry| entry.place < place)
    }

    /// How many records a shard's blocks hold, up to and including this one.
    pub fn length(&self, shard: Shard, height: u64) -> usize {
        self.feed(shard).partition_point(|entry| entry.place.height <= height)
    }

    /// Where a receipt or a bucket left.
    pub fn departure(&self, ticket: Ticket) -> Option<Spot> {
        let channel = self.channels.get(&(ticket.source, ticket.destination))?;
        channel.sent.get(ticket.sequence as usize).map(|it| (ticket.source, it.position))
    }

    /// Where it arrived.
    pub fn arrival(&self, ticket: Ticket) -> Option<Spot> {
        let channel = self.channels.get(&(ticket.source, ticket.destination))?;
        channel.received.get(ticket.sequence as usize).map(|it| (ticket.destination, it.position))
    }
}

/// An account's bucket.
pub fn bucket(account: Account) -> Bucket {
    account % BUCKETS
}
