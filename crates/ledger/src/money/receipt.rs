//! Money on its way from one shard to another.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;

use crate::{AccountId, Amount, HandOver, Sequence, ShardId, Transfer, at_most, formats};

/// The most receipts that any ledger may put in a bundle.
pub const MAX_BUNDLE: usize = 4096;

/// Money that has left one shard's balances and is owed to an account elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Receipt {
    /// It is owed to the payee.
    Credit(Transfer),
    /// The payee does not exist or does not take it, so it is owed back to the payer.
    Return(Transfer),
}

impl Receipt {
    /// The transfer that it came from.
    pub fn transfer(&self) -> &Transfer {
        let (Self::Credit(transfer) | Self::Return(transfer)) = self;
        transfer
    }

    /// Who is owed the money.
    pub fn beneficiary(&self) -> AccountId {
        match self {
            Self::Credit(transfer) => transfer.payee,
            Self::Return(transfer) => transfer.payer,
        }
    }
}

/// Names one receipt, for ever: its channel and its place there.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[display("receipt {sequence} from shard {source} to shard {destination}")]
pub struct Ticket {
    /// The shard that sent it.
    pub source: ShardId,
    /// The shard that is to receive it.
    pub destination: ShardId,
    /// Its place in that channel.
    pub sequence: Sequence,
}

/// Consecutive receipts of one block for one destination. The block's header names the source.
///
/// A hand-over takes a number and counts its money like a receipt. They never share a bundle.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// Where they are going.
    pub destination: ShardId,
    /// The number of the first.
    pub first: Sequence,
    /// The receipts, in order.
    #[borsh(deserialize_with = "at_most::<MAX_BUNDLE, _>")]
    pub receipts: Vec<Receipt>,
    /// Or the hand-overs, in order.
    #[borsh(deserialize_with = "at_most::<MAX_BUNDLE, _>")]
    pub hand_overs: Vec<HandOver>,
}

impl Bundle {
    /// A bundle of receipts.
    pub fn new(destination: ShardId, first: Sequence, receipts: Vec<Receipt>) -> Self {
        Self { destination, first, receipts, hand_overs: Vec::new() }
    }

    /// How many numbers it takes up in its channel.
    pub fn count(&self) -> usize {
        self.receipts.len() + self.hand_overs.len()
    }

    /// The number of the first receipt after these.
    pub fn end(&self) -> Sequence {
        self.first.plus(self.count() as u64)
    }

    /// Its money of the first currency.
    pub fn total(&self) -> u128 {
        let receipts = self.receipts.iter().map(|receipt| receipt.transfer().total());
        receipts.chain(self.hand_overs.iter().map(|it| it.summary.total)).map(u128::from).sum()
    }
}

/// All that has ever passed one way through a channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    /// How many receipts, and so the number of the next.
    pub count: Sequence,
    /// Their sum. The same money can go round many times, so this outgrows the supply.
    pub amount: u128,
}

impl Tally {
    /// Counts one more receipt, and gives its number.
    pub(crate) fn add(&mut self, amount: Amount) -> Sequence {
        let sequence = self.count;
        self.count = sequence.next();
        self.amount = self.amount.checked_add(amount.into()).expect("there are under 2^64 amounts");
        sequence
    }
}

/// One shard's end of its two channels with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    /// The shard at the other end.
    pub peer: ShardId,
    /// What has gone there.
    pub sent: Tally,
    /// What has come from there.
    pub received: Tally,
}

formats!(Bundle = "bundle", Channel = "channel");
