//! What a feed says, in plain numbers.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::Serialize;
use strum::IntoStaticStr;

use crate::terms::Step;

/// A shard's number.
pub type Shard = u16;
/// An account's number.
pub type Account = u64;
/// A bucket's number.
pub type Bucket = u64;
/// How many moves a bucket has made.
pub type Epoch = u64;
/// A currency's number.
pub type Currency = u16;
/// A public key.
pub type Owner = [u8; 32];

/// Gives each item what all the items of a history have in common.
#[macro_export]
macro_rules! plain_data {
    ($($item:item)*) => {
        $(
            #[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
            #[allow(missing_docs, reason = "the fields are those of the ledger's interface")]
            $item
        )*
    };
}

plain_data! {
    /// A payer and a nonce.
    #[derive(Copy, Display, PartialOrd, Ord)]
    #[display("{payer}/{nonce}")]
    pub struct OrderId {
        pub payer: Account,
        pub nonce: u64,
    }

    /// An order to move money.
    #[derive(Copy)]
    pub struct Transfer {
        pub id: OrderId,
        pub payee: Account,
        pub amount: u64,
        pub reference: u128,
        pub currency: Currency,
        /// Whether a closed payee takes it.
        pub is_binding: bool,
        /// Whether it has been between two shards inside an entry.
        pub is_carried: bool,
    }

    /// One use of a nonce.
    #[derive(Copy)]
    pub enum Order {
        Pay(Transfer),
        Cancel(OrderId),
    }

    /// A receipt's place in its channel.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct Ticket {
        pub source: Shard,
        pub destination: Shard,
        pub sequence: u64,
    }

    /// A record's block, and its position there.
    #[derive(Copy, Default, Display, PartialOrd, Ord)]
    #[display("{height}.{index}")]
    pub struct Place {
        pub height: u64,
        pub index: u32,
    }

    /// A record as a client is shown it.
    #[derive(Copy)]
    pub struct Entry {
        pub shard: Shard,
        pub place: Place,
        pub fact: Fact,
        pub time: u64,
        /// An anchored height that is said to include it.
        pub anchored: Option<u64>,
    }

    /// What a record says.
    #[derive(Copy)]
    pub enum Fact {
        Opened(Account, Owner),
        Cancelled(OrderId),
        Declined(Transfer, Decline),
        Paid(Transfer),
        Sent(Transfer, Ticket),
        Received { transfer: Transfer, is_return: bool, ticket: Ticket, delivery: Delivery },
        HandedOver(HandOver, Ticket),
        Adopted(HandOver, Ticket),
        /// A request has used `key`. The `legs` records before this one are its own.
        Requested { scope: Account, key: u128, legs: u8 },
        /// An account's owner or terms were changed.
        Changed(Account),
        /// An account was given the whole supply of a currency.
        Issued(Account, Currency),
        /// The record before this one gave back the hold with this id, because its time had passed.
        Expired(OrderId),
        /// A payment whose amount is worked out came to nothing.
        PaidNothing,
        /// A leg of the travelling entry with this scope and key was debited.
        Debited(Transfer, (Account, u128)),
        /// Where a leg went when its travelling entry was decided.
        Resolved(Transfer, Delivery),
        /// Any other step of a travelling entry.
        Step(Progress),
        Passport(Passport),
        /// The ledger has lent an account more or less than it had.
        Lent { account: Account, currency: Currency, before: u64, after: u64 },
        /// The `records` before this one are those of a travelling entry.
        Stayed { key: (Account, u128), arrival: Option<Ticket>, end: End, records: u8 },
    }

    /// How far a step of a travelling entry has come.
    #[derive(Copy)]
    pub enum Progress {
        Pending(Step),
        Debited(Transfer),
        PaidNothing,
        Found(i128),
    }

    /// What a travelling entry has of its request.
    #[derive(Copy)]
    pub struct Passport {
        pub signer: Owner,
        pub deadline: Option<u64>,
        pub is_binding: bool,
    }

    /// How a travelling entry left a shard.
    #[derive(Copy)]
    pub enum End {
        Onward(Ticket),
        Done,
        Declined(u8, Decline),
    }

    /// A bucket on its way to the home of `epoch`.
    #[derive(Copy)]
    pub struct HandOver {
        pub bucket: Bucket,
        pub epoch: Epoch,
        pub root: [u8; 32],
        pub total: u64,
    }

    /// Why a transfer moved no money.
    #[derive(Copy)]
    pub enum Decline {
        InsufficientFunds,
        NoSuchPayee,
        DestinationBusy,
        Expired,
        WrongCurrency,
        Frozen,
        NoSuchHold,
        CheckFailed,
        AmountTooLarge,
        AboveMax,
        NoSuchAccount,
        NotOwner,
        NoRemoteDebits,
    }

    /// What became of a receipt.
    #[derive(Copy)]
    pub enum Delivery {
        Credited,
        Returned(Ticket),
        Refunded,
        Forwarded(Ticket),
    }

    /// An account's next nonce and balance. Each line of its statement makes this pair greater.
    #[derive(Copy, Default, PartialOrd, Ord)]
    pub struct Standing {
        pub nonce: u64,
        pub balance: u64,
    }

    /// What a client can rely on. `journal/runs/fault-testing.md` gives the rule for each.
    #[derive(Copy, Display, PartialOrd, Ord, Serialize, IntoStaticStr)]
    pub enum Promise {
        #[display("P2, final only once anchored")]
        P2,
        #[display("P3, nothing acknowledged or final is rolled back")]
        P3,
        #[display("P4, balances and receipts in flight equal the supply")]
        P4,
        #[display("P5, each credit once, and only after its debit is final")]
        P5,
        #[display("P6, nonce order")]
        P6,
        #[display("P7, reads see all that was acknowledged")]
        P7,
        #[display("P8, reads at an anchored height are consistent")]
        P8,
        #[display("P10, no write without a majority, and no credit lost")]
        P10,
        #[display("P12, a stopped shard stops no other")]
        P12,
        #[display("one nonce, one answer")]
        Idempotency,
        #[display("what is refused, forged or never sent has no effect")]
        Refusal,
        #[display("payments, declines and returns follow the rules")]
        Rules,
        #[display("a bucket moves whole, when ordered, and has one home at a time")]
        Moves,
        #[display("a statement has each of its account's records once, in order")]
        Statement,
        #[display("the feed has each record once, in order")]
        Feed,
        #[display("evidence is valid and true, and damage is never served")]
        Evidence,
        #[display("nodes stay up, and the ledger heals by itself")]
        Healing,
    }
}

impl Transfer {
    /// What it adds to a total, which counts the first currency alone.
    pub fn total(&self) -> u64 {
        if self.currency == 0 { self.amount } else { 0 }
    }
}

impl Order {
    /// The nonce that it asks for.
    pub fn id(&self) -> OrderId {
        match *self {
            Self::Pay(Transfer { id, .. }) | Self::Cancel(id) => id,
        }
    }
}

impl Fact {
    /// The order that took a nonce here, if any did.
    pub fn order(&self) -> Option<Order> {
        match *self {
            Self::Cancelled(id) => Some(Order::Cancel(id)),
            Self::Declined(it, _) | Self::Paid(it) | Self::Sent(it, _) => Some(Order::Pay(it)),
            Self::Debited(it, _) => Some(Order::Pay(it)),
            Self::Opened(..)
            | Self::Resolved(..)
            | Self::Step(_)
            | Self::Lent { .. }
            | Self::Passport(_)
            | Self::Stayed { .. }
            | Self::Received { .. }
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested { .. }
            | Self::Changed(_)
            | Self::Expired(_)
            | Self::PaidNothing
            | Self::Issued(..) => None,
        }
    }
}
