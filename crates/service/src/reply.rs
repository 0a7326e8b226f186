//! The answers.

use std::{fmt, num::ParseIntError, str::FromStr, sync::Arc};

use kedge_ledger::{
    Account, Amount, Anchor, Balance, BucketMap, Bundle, Epoch, Evidence, Height, Home, Inclusion,
    MainHeight, Order, Place, Record, RosterEvidence, ShardId, Snapshot, Stamp, Standing,
    Timestamp,
};

use crate::Status;

/// The answer to a request that succeeded.
#[derive(Clone, Debug)]
pub enum Reply {
    /// One for each order, in order. All are acknowledged.
    Orders(Vec<Answer>),
    /// The openings are acknowledged.
    Openings {
        /// One for each opening, in order.
        results: Vec<Opened>,
        /// They are all final once this block is.
        height: Height,
    },
    /// The account, if it exists.
    Account(Option<Account>),
    /// The record that was asked for, if there is one yet.
    Record(Option<Recorded>),
    /// Part of a statement.
    Statement(Page<Line, Cursor>),
    /// Part of the feed.
    Feed(Page<Recorded>),
    /// One for each account, in order, with `None` if it did not exist.
    Standings(Vec<Option<Standing>>),
    /// A shard's whole state.
    Snapshot(Snapshot),
    /// Every bundle with a receipt in flight, by destination and then in order.
    Bundles(Vec<Evidence<Bundle>>),
    /// Those of them that the newest blocks sent. The same question about block `after` gives the rest.
    LaterBundles {
        /// By destination and then in order.
        bundles: Vec<Evidence<Bundle>>,
        /// The last block whose bundles are left out.
        after: Height,
    },
    /// Evidence for a record.
    RecordEvidence(Box<Evidence<Record>>),
    /// An account's path to a header, if the account existed.
    BalanceInclusion(Option<Box<Inclusion<Balance>>>),
    /// Where a shard takes the buckets to be.
    Map {
        /// It is certain only of the buckets that it holds.
        map: BucketMap,
        /// How many accounts it had in each bucket at its last seal.
        populations: Vec<u32>,
    },
    /// The block that handed the bucket over, and to whom, if one has.
    Departure(Option<(Height, ShardId)>),
    /// Whether the block holds the batch.
    Included(bool),
    /// One anchor for each shard, in order, all to the same main block.
    Cut(Vec<Anchor>),
    /// Who makes up the ledger.
    Roster(Arc<RosterEvidence>),
    /// How the node is doing.
    Status(Box<Status>),
    /// It was done.
    Done,
}

/// An acknowledged record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recorded {
    /// What happened.
    pub record: Record,
    /// On which shard.
    pub shard: ShardId,
    /// Where it is written, for good.
    pub place: Place,
    /// When, by the leader's clock.
    pub time: Timestamp,
    /// The main block that anchored it, once it is final.
    pub anchored: Option<MainHeight>,
}

impl Recorded {
    /// The record at `place`, given the records and times of its block.
    pub fn at(
        shard: ShardId,
        place: Place,
        (records, stamps): (&[Record], &[Stamp]),
        anchored: Option<MainHeight>,
    ) -> Option<Self> {
        let record = *records.get(place.index as usize)?;
        Some(Self { record, shard, place, time: Stamp::time_of(stamps, place.index), anchored })
    }
}

/// What became of a submitted order. Its record is the same however often the order is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// This submission made the order take its nonce. No other submission is told so.
    Recorded(Recorded),
    /// The shard had the same order already, so this submission changed nothing.
    Replayed(Recorded),
    /// A different order took the nonce, so this one never will.
    Conflict(Recorded),
    /// Some order took the nonce, and this member has not got that part of the archive. Another
    /// member can say which, or an earlier home of the payer's bucket, unless it is pruned.
    Used,
    /// The payer lives on another shard. The same signed orders can be sent there too.
    Elsewhere(Home),
}

impl Answer {
    /// The answer to `order`, given what took its nonce.
    pub fn to(order: &Order, recorded: Recorded) -> Self {
        if recorded.record.order() == Some(*order) {
            Self::Recorded(recorded)
        } else {
            Self::Conflict(recorded)
        }
    }

    /// The answer to an `order` whose nonce was taken before it was submitted.
    pub fn to_repeat(order: &Order, recorded: Recorded) -> Self {
        match Self::to(order, recorded) {
            Self::Recorded(recorded) => Self::Replayed(recorded),
            conflict => conflict,
        }
    }
}

/// What became of a submitted opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opened {
    /// The account exists with that owner, since now or earlier.
    Open,
    /// The account exists with another owner.
    Taken,
}

/// A line of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    /// What happened.
    pub recorded: Recorded,
    /// The account's balance just afterwards.
    pub balance: Amount,
}

/// A position in a statement, which runs through each home that the account has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// Which home.
    pub epoch: Epoch,
    /// Where on that shard.
    pub place: Place,
}

impl Cursor {
    /// The start of block `height`, at the home of `epoch`.
    pub fn at(epoch: Epoch, height: Height) -> Self {
        Self { epoch, place: Place { height, index: 0 } }
    }
}

/// A place in the account's first home.
impl From<Place> for Cursor {
    fn from(place: Place) -> Self {
        Self { epoch: Epoch(0), place }
    }
}

/// As a place is shown, after the epoch and a colon if the account has moved.
impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.epoch {
            Epoch(0) => self.place.fmt(out),
            epoch => write!(out, "{epoch}:{}", self.place),
        }
    }
}

impl FromStr for Cursor {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (epoch, place) = text.split_once(':').unwrap_or(("0", text));
        let (height, index) = place.split_once('.').unwrap_or((place, "0"));
        let place = Place { height: Height(height.parse()?), index: index.parse()? };
        Ok(Self { epoch: Epoch(epoch.parse()?), place })
    }
}

/// Some items of a list that only ever grows at its end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T, C = Place> {
    /// The items, oldest first.
    pub items: Vec<T>,
    /// Where to go on from, now or at any later time.
    pub next: C,
    /// Whether there may be more already. If not, the page reached the end of the list.
    pub more: bool,
}

/// How far a shard is final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Finality {
    /// This block and all before it are anchored.
    pub height: Height,
    /// The main block that anchored it.
    pub main_height: MainHeight,
}
