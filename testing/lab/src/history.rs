//! A history: what clients sent to a ledger and what came back, timed by one clock.
//!
//! The recorder writes it and the checker reads it. Like the [facts](kedge_model::facts) that it
//! holds, it has none of the ledger's types.

mod file;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
pub use kedge_model::facts::*;
use kedge_model::plain_data;

pub use self::file::{Writer, read};

/// Microseconds since the recording began.
pub type Micros = u64;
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

    /// Where an order's money is.
    #[derive(Copy)]
    pub enum Outcome {
        InFlight,
        Credited,
        Declined,
        Returned,
        Cancelled,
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
