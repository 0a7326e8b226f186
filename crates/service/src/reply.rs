//! The answers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Account, Amount, Anchor, Balance, BucketMap, Bundle, Evidence, Height, Home, Inclusion,
    MainHeight, Order, Place, Record, RosterEvidence, ShardId, Snapshot, Stamp, Standing,
    Timestamp,
};

use crate::{BatchAnswer, Cursor, Executed, KeyReport, Status};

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
    /// What came of a batch of keyed requests.
    Batch(BatchAnswer),
    /// What this member knows of some keys.
    Keys(KeyReport),
    /// Part of a list of keys.
    KeyPage(crate::KeyPage),
    /// The answer about names or holds.
    Catalog(crate::CatalogReply),
    /// One for each place, in order, with `None` if the record there is no request's.
    Requests(Vec<Option<Executed>>),
    /// What some probes have found.
    Traces(crate::Traces),
    /// The account, if it exists.
    Account(Option<Account>),
    /// The record that was asked for, if there is one yet.
    Record(Option<Recorded>),
    /// Part of a statement.
    Statement(Page<Line, Cursor>),
    /// Part of the feed.
    Feed(Page<Recorded>),
    /// What some final blocks did.
    Events(crate::Sections),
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
    /// The answer about many accounts or receipts.
    Bulk(crate::BulkReply),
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    /// Whether it is the very record that was `seen`, though it may have become final since. One that
    /// has taken the place of a lost record has another time.
    pub fn is_same(&self, seen: &Self) -> bool {
        Self { anchored: seen.anchored, ..*self } == *seen
    }

    /// The block that it is in.
    pub fn block(&self) -> (ShardId, Height) {
        (self.shard, self.place.height)
    }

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
        // An entry can take the nonce of an order that has been admitted.
        let is_of_entry = matches!(recorded.record, Record::Debited(..));
        if recorded.record.order() == Some(*order) && !is_of_entry {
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
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Finality {
    /// This block and all before it are anchored.
    pub height: Height,
    /// The main block that anchored it.
    pub main_height: MainHeight,
    /// It rises when the shard's committee is rebuilt. What had not been final by then is gone, and
    /// other records take its places and its tickets.
    #[borsh(skip)]
    pub rebuilds: u32,
}

impl<T, C> Page<T, C> {
    /// The same page, with `next` in another form.
    pub fn map_next<D>(self, convert: impl FnOnce(C) -> D) -> Page<T, D> {
        Page { items: self.items, next: convert(self.next), more: self.more }
    }
}
