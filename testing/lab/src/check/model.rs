//! All that ever happened, arranged for looking things up.
//!
//! A record's *position* is the number of records before it in its shard's feed.

use std::{collections::BTreeMap, ops::Range};

use rustc_hash::FxHashMap;

use crate::history::{
    Account, Bucket, Cut, Entry, Epoch, HandOver, OrderId, Owner, Place, Shard, Standing, Ticket,
    Transfer,
};

pub(super) const BUCKETS: u64 = 4096;

pub(super) struct Model {
    pub(super) supply: u64,
    pub(super) own: Range<Account>,
    pub(super) feeds: Vec<Vec<Entry>>,
    pub(super) cuts: Vec<Cut>,
    pub(super) accounts: FxHashMap<Account, Life>,
    /// For each bucket, its homes by epoch.
    pub(super) stays: Vec<Vec<Stay>>,
    /// What took each nonce.
    pub(super) orders: FxHashMap<OrderId, Spot>,
    /// By source and destination.
    pub(super) channels: BTreeMap<(Shard, Shard), Channel>,
    /// For each shard, its sums at genesis and then after each record.
    pub(super) totals: Vec<Vec<Totals>>,
}

/// A record's shard and position.
pub(super) type Spot = (Shard, usize);

/// One account's whole past, through all its homes.
pub(super) struct Life {
    pub(super) owner: Owner,
    /// How it stood at genesis, if it existed.
    pub(super) origin: Option<Standing>,
    pub(super) lines: Vec<Line>,
}

/// A line of a statement.
#[derive(Clone, Copy, Debug)]
pub(super) struct Line {
    pub(super) epoch: Epoch,
    pub(super) spot: Spot,
    /// How the account stood afterwards.
    pub(super) standing: Standing,
}

/// The time that a bucket spent in one home.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stay {
    pub(super) shard: Shard,
    /// The position of its adoption, unless it was there at genesis.
    pub(super) came: Option<usize>,
    /// The position of its hand-over, unless it is there still.
    pub(super) left: Option<usize>,
}

/// All that went from one shard to another, by sequence number.
#[derive(Default)]
pub(super) struct Channel {
    pub(super) sent: Vec<Passage>,
    pub(super) received: Vec<Passage>,
}

/// Something as it passed one end of its channel.
#[derive(Clone, Copy, Debug)]
pub(super) struct Passage {
    pub(super) position: usize,
    pub(super) cargo: Cargo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cargo {
    Credit(Transfer),
    Return(Transfer),
    Bucket(HandOver),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Totals {
    pub(super) balances: u128,
    pub(super) sent: u128,
    pub(super) received: u128,
}

impl Life {
    /// How it stood after the lines that `has_happened`, which must be the first ones.
    pub(super) fn after(&self, has_happened: impl FnMut(&Line) -> bool) -> Option<Standing> {
        let lines = &self.lines[..self.lines.partition_point(has_happened)];
        lines.last().map(|line| line.standing).or(self.origin)
    }
}

impl Cargo {
    pub(super) fn amount(&self) -> u64 {
        match self {
            Self::Credit(it) | Self::Return(it) => it.amount,
            Self::Bucket(it) => it.total,
        }
    }

    /// Who is owed the money of a receipt.
    pub(super) fn owed(&self) -> Option<Account> {
        match self {
            Self::Credit(it) => Some(it.payee),
            Self::Return(it) => Some(it.id.payer),
            Self::Bucket(_) => None,
        }
    }
}

impl Model {
    pub(super) fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        0..self.feeds.len() as Shard
    }

    /// The homes of an account, or of a bucket, by epoch.
    pub(super) fn homes(&self, account: Account) -> &[Stay] {
        &self.stays[bucket(account) as usize]
    }

    /// The epoch in which `shard` held `account` once it had `length` records, if it did.
    pub(super) fn held(&self, account: Account, shard: Shard, length: usize) -> Option<Epoch> {
        let covers = |stay: &Stay| {
            stay.shard == shard
                && stay.came.is_none_or(|it| it < length)
                && stay.left.is_none_or(|it| length <= it)
        };
        self.homes(account).iter().position(covers).map(|it| it as Epoch)
    }

    pub(super) fn feed(&self, shard: Shard) -> &[Entry] {
        self.feeds.get(usize::from(shard)).map_or(&[], Vec::as_slice)
    }

    pub(super) fn record(&self, (shard, position): Spot) -> &Entry {
        &self.feed(shard)[position]
    }

    /// How many of a shard's records come before `place`.
    pub(super) fn position(&self, shard: Shard, place: Place) -> usize {
        self.feed(shard).partition_point(|entry| entry.place < place)
    }

    /// How many records a shard's blocks hold, up to and including this one.
    pub(super) fn length(&self, shard: Shard, height: u64) -> usize {
        self.feed(shard).partition_point(|entry| entry.place.height <= height)
    }

    /// The first anchored height that includes a record. If none does, it is the one past the last.
    pub(super) fn anchoring(&self, spot @ (shard, _): Spot) -> usize {
        let height = self.record(spot).place.height;
        let header = |cut: &Cut| cut.headers.get(usize::from(shard)).map(|it| it.height);
        self.cuts.partition_point(|cut| header(cut) < Some(height))
    }

    /// Where a receipt or a bucket left.
    pub(super) fn departure(&self, ticket: Ticket) -> Option<Spot> {
        let channel = self.channels.get(&(ticket.source, ticket.destination))?;
        channel.sent.get(ticket.sequence as usize).map(|it| (ticket.source, it.position))
    }

    /// Where it arrived.
    pub(super) fn arrival(&self, ticket: Ticket) -> Option<Spot> {
        let channel = self.channels.get(&(ticket.source, ticket.destination))?;
        channel.received.get(ticket.sequence as usize).map(|it| (ticket.destination, it.position))
    }
}

pub(super) fn bucket(account: Account) -> Bucket {
    account % BUCKETS
}
