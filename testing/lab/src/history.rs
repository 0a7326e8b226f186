//! A history: what clients sent to a ledger and what came back, timed by one clock.
//!
//! The recorder writes it and the checker reads it. Its types are its own, and are plain numbers,
//! so that no mistake in the ledger's types or arithmetic can hide in both.

mod file;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::Serialize;

pub use self::file::{Writer, read};

/// Microseconds since the recording began.
pub type Micros = u64;
/// A shard's number.
pub type Shard = u16;
/// An account's number.
pub type Account = u64;
/// A bucket's number.
pub type Bucket = u64;
/// How many moves a bucket has made.
pub type Epoch = u64;
/// A public key.
pub type Owner = [u8; 32];

/// Gives each item what all the items of a history have in common.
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
    /// One thing that a client learned. A call that tells several things makes several.
    pub struct Operation {
        pub via: Via,
        /// No later than the call was made.
        pub invoked: Micros,
        /// No earlier than its answer came.
        pub completed: Micros,
        pub seen: Seen,
    }

    /// Who was asked.
    #[derive(Copy)]
    pub enum Via {
        /// The Rust client, which retries at any member.
        Client,
        /// This node, once.
        Member(Node),
        /// This node's front door, which retries at any member.
        Door(Node),
        /// Nobody: it is a note by the recorder or the fault runner.
        Note,
    }

    /// A process.
    #[derive(Copy)]
    pub enum Node {
        Main(u8),
        Shard(Shard, u8),
        Verifier(u16),
    }

    /// What was asked and answered.
    pub enum Seen {
        /// Orders under one signature. Those that are `forged` must never take effect.
        Submit { orders: Vec<(Order, Answer)>, forged: bool },
        Open { account: Account, owner: Owner, answer: Opening },
        /// The operator's order to move buckets, each from the home of that epoch.
        Move { buckets: Vec<(Bucket, Epoch)>, destination: Shard, failure: Option<Failure> },
        /// The block in which a bucket had left the home of an epoch, and for which shard.
        Departure { stay: (Bucket, Epoch), left: Option<(u64, Shard)> },
        /// Nothing had taken this nonce on this shard.
        NotTaken(Shard, OrderId),
        /// What had taken a nonce.
        Order { id: OrderId, entry: Option<Entry> },
        /// What had become of a receipt.
        Delivery { ticket: Ticket, entry: Option<Entry> },
        /// What took this nonce was said to be final.
        Final(OrderId),
        /// Where the money of what took this nonce was said to be.
        Outcome(OrderId, Outcome),
        Account { account: Account, found: Option<(Owner, Standing)> },
        /// Lines, each with the balance after it.
        Statement { account: Account, page: Page<(Entry, u64), (Epoch, Place)> },
        Feed { shard: Shard, page: Page<Entry> },
        /// An anchored height, which was given as the newest if none was `asked` for.
        Cut { asked: Option<u64>, cut: Cut },
        Standings { at: At, accounts: Vec<(Account, Option<Standing>)> },
        /// All of a shard's accounts after a block.
        Export { shard: Shard, height: u64, accounts: Vec<(Account, Owner, Standing)> },
        /// All that was in flight at an anchored height: receipts, by their transfers, and buckets.
        InFlight { anchored: u64, receipts: Vec<(Ticket, Transfer)>, buckets: Vec<(Ticket, HandOver)> },
        /// All the accounts of a bucket that was in flight at an anchored height.
        Travellers { anchored: u64, bucket: Bucket, accounts: Vec<(Account, Owner, Standing)> },
        /// Evidence of a record, which was valid against the genesis.
        Evidence { shard: Shard, place: Place, fact: Fact, anchored: u64 },
        /// A sensible question had no answer.
        Unanswered { question: String, failure: Failure },
        /// A fault was in force. The checker only counts these.
        Fault { kind: String, detail: String },
        /// All through this operation, these seats could not be part of any majority.
        NoMajority { shard: Shard, seats: Vec<u8> },
        /// A promise was seen to be broken in a way that leaves no other trace.
        Alarm(Promise, String),
        Truth(Box<Truth>),
    }

    /// The whole ledger, as it was read once it had healed and fallen quiet.
    pub struct Truth {
        pub supply: u64,
        /// The first of the accounts that nobody but the recorder uses, and the one past the last.
        pub own: (Account, Account),
        /// The accounts at genesis.
        pub origin: Vec<(Account, Owner, Standing)>,
        /// By shard.
        pub feeds: Vec<Vec<Entry>>,
        /// By anchored height, from 0.
        pub cuts: Vec<Cut>,
    }

    /// What an order's sender was told.
    pub enum Answer {
        Recorded(Entry),
        Conflict(Entry),
        /// Something took the nonce.
        Used,
        Failed(Failure),
    }

    /// What an opening's sender was told.
    pub enum Opening {
        Open,
        Taken,
        Failed(Failure),
    }

    /// Why there is no answer.
    pub enum Failure {
        Unknown,
        /// It had no effect, and is worth trying again.
        Refused(String),
        /// It had no effect, and trying again is said to be useless.
        Rejected(String),
        /// The reply did not pass the client's checks.
        Garbled(String),
    }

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
        /// A change of an account's owner or terms, or a new currency. No node admits those.
        Forbidden,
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
    }

    /// What became of a receipt.
    #[derive(Copy)]
    pub enum Delivery {
        Credited,
        Returned(Ticket),
        Refunded,
        Forwarded(Ticket),
    }

    /// Where an order's money is.
    #[derive(Copy)]
    pub enum Outcome {
        InFlight,
        Credited,
        Declined,
        Returned,
        Cancelled,
    }

    /// An account's next nonce and balance. Each line of its statement makes this pair greater.
    #[derive(Copy, Default, PartialOrd, Ord)]
    pub struct Standing {
        pub nonce: u64,
        pub balance: u64,
    }

    /// A request for part of a list, and its answer.
    pub struct Page<T, Cursor = Place> {
        pub from: Cursor,
        pub limit: u32,
        pub items: Vec<T>,
        pub next: Cursor,
        pub more: bool,
    }

    /// A point in the past.
    #[derive(Copy)]
    pub enum At {
        /// After this block of this shard, which held the account then.
        Block(Shard, u64),
        /// At this anchored height.
        Anchored(u64),
    }

    /// An anchored height, and the header of each shard that it names.
    pub struct Cut {
        pub height: u64,
        pub hash: [u8; 32],
        pub headers: Vec<Header>,
    }

    /// What a block's header says about money.
    #[derive(Copy)]
    pub struct Header {
        pub height: u64,
        pub balances: u128,
        pub sent: u128,
        pub received: u128,
    }

    /// What a client can rely on. `journal/runs/fault-testing.md` gives the rule for each.
    #[derive(Copy, Display, PartialOrd, Ord, Serialize)]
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
            Self::Opened(..)
            | Self::Received { .. }
            | Self::HandedOver(..)
            | Self::Adopted(..)
            | Self::Requested { .. }
            | Self::Forbidden => None,
        }
    }
}

impl fmt::Display for Operation {
    /// One line, which is cut short if the operation is long.
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        const MAX_CHARACTERS: usize = 700;
        let [from, to] = [self.invoked, self.completed].map(|it| it as f64 / 1e6);
        let seen = format!("{:?}", self.seen);
        write!(out, "{from:.6} to {to:.6} s, {:?}: {seen:.MAX_CHARACTERS$}", self.via)
    }
}
