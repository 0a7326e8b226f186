//! How far a payment has come.

use derive_more::{Display, FromStr};
use kedge_ledger::{Decline, Delivery, Receipt, Record, Stay, StayEnd};
use kedge_service::Recorded;

/// A point in a payment's life that can be waited for.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    /// It is on a majority of its shard's disks, and will never be undone.
    #[display("acknowledged")]
    Acknowledged,
    /// Its block is proved and anchored.
    #[display("final")]
    Final,
    /// The payee can spend it, or certainly never will. Within one shard, that is so at
    /// acknowledgement.
    #[display("credited")]
    Credited,
}

/// What is known of an acknowledged order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// What took the nonce, on the payer's shard.
    pub recorded: Recorded,
    /// Whether that is final.
    pub is_final: bool,
    /// Where the money ended up, once it has, if it left the payer's shard.
    pub delivery: Option<Recorded>,
    /// Whether the ledger had this same order already when it got the attempt that it answered. If
    /// not, this call made the payment. If so, an earlier attempt did: another call's, or one of
    /// this call's own whose answer was lost with a leader. A read never sets it.
    pub replayed: bool,
}

/// Where an acknowledged order's money is.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum Outcome {
    /// Between shards.
    #[display("in flight")]
    InFlight,
    /// With the payee.
    #[display("credited")]
    Credited,
    /// It never moved.
    #[display("declined: {_0}")]
    Declined(Decline),
    /// With the payer again, because the payee does not exist.
    #[display("returned: no such payee")]
    Returned,
    /// The order was a cancellation.
    #[display("cancelled")]
    Cancelled,
}

impl Outcome {
    /// Where the money is, if `record` is the last that is known of it.
    pub fn after(record: &Record) -> Self {
        match record {
            Record::Paid(_)
            | Record::Adopted(..)
            | Record::Received(Receipt::Credit(_), _, Delivery::Credited) => Self::Credited,
            Record::Received(_, _, Delivery::Credited | Delivery::Refunded) => Self::Returned,
            Record::Sent(..) | Record::Received(..) | Record::HandedOver(..) => Self::InFlight,
            Record::Resolved(_, Delivery::Credited) => Self::Credited,
            Record::Resolved(_, Delivery::Refunded) => Self::Returned,
            Record::Declined(_, why)
            | Record::Stayed(Stay { end: StayEnd::Declined { why, .. }, .. }) => {
                Self::Declined(*why)
            }
            Record::Debited(..) | Record::Resolved(..) | Record::Stayed(_) => Self::InFlight,
            Record::Cancelled(_)
            | Record::Opened(_)
            | Record::OpenedIn(..)
            | Record::Requested(_)
            | Record::Changed(_)
            | Record::Noted(_)
            | Record::Lent(_)
            | Record::Issued(..) => Self::Cancelled,
        }
    }
}

impl Progress {
    /// What an acknowledgement alone tells.
    pub fn new(recorded: Recorded) -> Self {
        Self { recorded, is_final: recorded.anchored.is_some(), delivery: None, replayed: false }
    }

    /// Where the money is.
    pub fn outcome(&self) -> Outcome {
        Outcome::after(&self.delivery.as_ref().unwrap_or(&self.recorded).record)
    }

    /// Whether a wait for `stage` is over.
    pub fn reached(&self, stage: Stage) -> bool {
        match stage {
            Stage::Acknowledged => true,
            Stage::Final => self.is_final,
            Stage::Credited => self.outcome() != Outcome::InFlight,
        }
    }
}
