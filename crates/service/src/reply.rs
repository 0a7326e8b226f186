//! The answers.

use std::sync::Arc;

use kedge_ledger::{
    Account, Amount, Anchor, Balance, Bundle, Evidence, Height, Inclusion, MainHeight, Order,
    Place, Record, RosterEvidence, Snapshot, Standing, Timestamp,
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
    Statement(Page<Line>),
    /// Part of the feed.
    Feed(Page<Recorded>),
    /// One for each account, in order, with `None` if it did not exist.
    Standings(Vec<Option<Standing>>),
    /// A shard's whole state.
    Snapshot(Snapshot),
    /// Every bundle with a receipt in flight, by destination and then in order.
    Bundles(Vec<Evidence<Bundle>>),
    /// Evidence for a record.
    RecordEvidence(Box<Evidence<Record>>),
    /// An account's path to a header, if the account existed.
    BalanceInclusion(Option<Box<Inclusion<Balance>>>),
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
    /// Where it is written, for good.
    pub place: Place,
    /// When, by the leader's clock.
    pub time: Timestamp,
    /// The main block that anchored it, once it is final.
    pub anchored: Option<MainHeight>,
}

/// What became of a submitted order. It is the same however often the order is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// This order took the nonce, now or earlier.
    Recorded(Recorded),
    /// A different order took the nonce, so this one never will.
    Conflict(Recorded),
    /// Some order took the nonce, and this member has not got that part of the archive. Another
    /// member can say which.
    Used,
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
pub struct Page<T> {
    /// The items, oldest first.
    pub items: Vec<T>,
    /// Where to go on from, now or at any later time.
    pub next: Place,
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
