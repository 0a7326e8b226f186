//! Questions about many accounts or receipts at once, so that following payments takes no call for each.

use std::time::Duration;

use kedge_ledger::{
    Account, AccountId, Delivery, Epoch, Height, Home, Receipt, Record, ShardId, Stay, StayEnd,
    Ticket,
};

use crate::CreditReport;

/// The most accounts or tickets in one [`Bulk`] question.
pub const MAX_BULK: usize = 4096;
/// The longest that a leader holds a [`Bulk::Watch`]. The answer also shows that it is alive.
pub const WATCH_TIMEOUT: Duration = Duration::from_millis(250);

/// A question about many things on one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Bulk {
    /// Of any member: these accounts as they stand. Gives [`BulkReply::Accounts`].
    Accounts(Vec<AccountId>),
    /// Of any member of the tickets' destination: what became of their receipts.
    /// Gives [`BulkReply::Progress`].
    Arrivals(Vec<Ticket>),
    /// Of the leader: as [`Bulk::Arrivals`], but it first waits up to [`WATCH_TIMEOUT`] for one of the
    /// receipts to arrive, or for `height` to be final. It is not linearizable.
    Watch {
        /// A block of this shard. With block 0, the answer comes at once.
        height: Option<Height>,
        /// Receipts for this shard.
        tickets: Vec<Ticket>,
    },
    /// Of any member: which receipts it has credited. Gives [`BulkReply::Credits`].
    Credits {
        /// The [version](CreditReport::version) of the last report, or 0 for a whole one.
        since: u64,
        /// Whether it is a watch: only the leader answers, after waiting up to [`WATCH_TIMEOUT`] for a
        /// change. That is not linearizable.
        waits: bool,
    },
}

impl Bulk {
    /// Asks only for a shard's count of [rebuilds](CreditReport::rebuilds), since no range has changed after
    /// that version.
    pub const REBUILDS: Self = Self::Credits { since: u64::MAX, waits: false };
    /// What a suspended member answers to that. It may have lost blocks that no count has yet.
    pub const SUSPENDED: u32 = u32::MAX;

    /// Where to ask instead, if one of the receipts is not for `shard`.
    pub fn misdirected(&self, shard: ShardId) -> Option<Home> {
        let (Self::Arrivals(tickets) | Self::Watch { tickets, .. }) = self else { return None };
        let stray = tickets.iter().find(|ticket| ticket.destination != shard)?;
        Some(Home { shard: stray.destination, epoch: Epoch(0) })
    }
}

/// The answer to a [`Bulk`] question.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BulkReply {
    /// For each account in order: the account if it exists, or the home of its bucket if that is
    /// another shard.
    Accounts(Vec<Result<Option<Account>, Home>>),
    /// How far the shard has come.
    Progress {
        /// This block and all before it are final.
        final_height: Height,
        /// See [`Finality::rebuilds`](crate::Finality::rebuilds).
        rebuilds: u32,
        /// One for each ticket, in order.
        arrivals: Vec<Arrival>,
    },
    /// The ranges of credited receipts that have changed.
    Credits(CreditReport),
}

/// What became of a receipt at its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It has not arrived.
    Pending,
    /// The payee has the money.
    Credited,
    /// The payer has the money again.
    Returned,
    /// This receipt carries the money on, to the payee's new shard or back to the payer.
    Onward(Ticket),
    /// It has arrived, and its record has left memory. [`Request::Delivery`](crate::Request::Delivery)
    /// reads that from the disk.
    Archived,
}

impl Arrival {
    /// What `record` says, if it is that of a receipt's arrival. An entry counts as credited once it is done,
    /// and as returned once it is declined, though its legs may still be on their way.
    pub fn of(record: &Record) -> Option<Self> {
        if let Record::Stayed(Stay { arrival: Some(_), end, .. }) = *record {
            return Some(match end {
                StayEnd::Onward(next) => Self::Onward(next),
                StayEnd::Done => Self::Credited,
                StayEnd::Declined { .. } => Self::Returned,
            });
        }
        let Record::Received(receipt, _, delivery) = *record else { return None };
        Some(match (receipt, delivery) {
            (Receipt::Credit(_), Delivery::Credited) => Self::Credited,
            (_, Delivery::Credited | Delivery::Refunded) => Self::Returned,
            (_, Delivery::Returned(next) | Delivery::Forwarded(next)) => Self::Onward(next),
        })
    }
}
