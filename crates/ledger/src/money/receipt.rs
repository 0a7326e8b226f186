//! Money on its way from one shard to another.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;

use crate::{
    AccountId, Amount, HandOver, Sequence, ShardId, Transfer, TravellingEntry, at_most, formats,
};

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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bundle {
    /// Where they are going.
    pub destination: ShardId,
    /// The number of the first.
    pub first: Sequence,
    /// The receipts that are no entries, in order.
    pub receipts: Vec<Receipt>,
    /// The entries in order, each with its position among all of the bundle's receipts.
    pub entries: Vec<(u16, TravellingEntry)>,
    /// Or the hand-overs, in order.
    pub hand_overs: Vec<HandOver>,
}

/// This bit of the destination's number says that [`Bundle::entries`] follow the rest.
const HAS_ENTRIES: u16 = 1 << 15;

impl BorshSerialize for Bundle {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { destination, first, receipts, entries, hand_overs } = self;
        let tag = destination.get() as u16 | if entries.is_empty() { 0 } else { HAS_ENTRIES };
        (tag, first, receipts, hand_overs).serialize(writer)?;
        if entries.is_empty() { Ok(()) } else { entries.serialize(writer) }
    }
}

impl BorshDeserialize for Bundle {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (tag, first) = <(u16, Sequence)>::deserialize_reader(reader)?;
        let destination = ShardId::new((tag & !HAS_ENTRIES).into()).map_err(io::Error::other)?;
        let mut bundle = Self::new(destination, first, at_most::<MAX_BUNDLE, _>(reader)?);
        bundle.hand_overs = at_most::<MAX_BUNDLE, _>(reader)?;
        if tag & HAS_ENTRIES != 0 {
            bundle.entries = at_most::<MAX_BUNDLE, _>(reader)?;
            if bundle.entries.is_empty() || !bundle.has_possible_entries() {
                return Err(io::Error::other("a bundle's entries are missing, or out of place"));
            }
        }
        Ok(bundle)
    }
}

impl Bundle {
    /// A bundle of receipts.
    pub fn new(destination: ShardId, first: Sequence, receipts: Vec<Receipt>) -> Self {
        Self { destination, first, receipts, entries: Vec::new(), hand_overs: Vec::new() }
    }

    /// How many numbers it takes up in its channel.
    pub fn count(&self) -> usize {
        self.receipts.len() + self.entries.len() + self.hand_overs.len()
    }

    /// How many of a block's operations it takes up.
    pub fn weight(&self) -> usize {
        let entries: usize = self.entries.iter().map(|(_, entry)| entry.weight()).sum();
        self.receipts.len() + entries + self.hand_overs.len()
    }

    /// The number of the first receipt after these.
    pub fn end(&self) -> Sequence {
        self.first.plus(self.count() as u64)
    }

    /// The receipts that are no entries, each with its number.
    pub fn numbered_receipts(&self) -> impl Iterator<Item = (Sequence, &Receipt)> {
        let mut entries = self.entries.iter().peekable();
        let free = (0..=u16::MAX).filter(move |&at| entries.next_if(|it| it.0 == at).is_none());
        free.map(|at| self.first.plus(at.into())).zip(&self.receipts)
    }

    /// Every payment whose money it has, in a receipt or as the leg of an entry.
    pub fn transfers(&self) -> impl Iterator<Item = &Transfer> {
        let legs = self.entries.iter().flat_map(|(_, entry)| entry.legs());
        self.receipts.iter().map(Receipt::transfer).chain(legs)
    }

    /// Its money of the first currency.
    pub fn total(&self) -> u128 {
        let payments: u128 = self.transfers().map(|it| u128::from(it.total())).sum();
        let buckets = self.hand_overs.iter().map(|it| u128::from(it.summary.total));
        buckets.chain([payments]).sum()
    }

    /// Whether each entry has a place of its own, and could have been sent.
    pub(crate) fn has_possible_entries(&self) -> bool {
        let is_possible = |(at, entry): &(u16, TravellingEntry)| {
            usize::from(*at) < self.count() && entry.is_possible()
        };
        self.entries.iter().all(is_possible)
            && self.entries.is_sorted_by(|left, right| left.0 < right.0)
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
