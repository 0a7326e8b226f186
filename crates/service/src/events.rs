//! What a final block did to accounts, in the terms of those who asked for it.
//!
//! A record alone does not say whether a payment placed a hold, or what its request's metadata was.
//! A member reads those from the block's inputs, so that no reader needs the inputs.

mod reading;

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    AccountId, Amount, Currency, Decline, HoldChange, Key, Leg, Loan, MAX_METADATA_BYTES,
    MainHeight, Opening, OrderId, Origin, Place, PublicKey, ScopedKey, Timestamp, Transfer,
    Versions, at_most, formats,
};

/// A section ends once its entries take up this much memory.
const SECTION_BYTES: usize = 8 << 20;
/// What a cause counts as, besides its metadata. Every build must divide a block alike, so it never changes.
const CAUSE_BYTES: usize = 128;
/// The most sections in one reply.
pub const MAX_SECTIONS: usize = 64;
/// The most entries in one section.
const MAX_ENTRIES: usize = SECTION_BYTES / size_of::<Entry>() + 1;

/// Consecutive sections of one shard. There is at least one.
///
/// If any cause has a [step](Cause::step) or an origin, the encoding is of version 2, and ends with those of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sections(pub Vec<Section>);

/// A final block, or a part of a very large one. Every member divides a block in the same way.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Section {
    /// The main block that anchored the block.
    pub anchored: MainHeight,
    /// The first record that the section covers.
    pub start: Place,
    /// Where the next section starts: later in this block, or at the start of the next.
    pub next: Place,
    /// In the order of their records. A record that concerns no account has none.
    #[borsh(deserialize_with = "at_most::<MAX_ENTRIES, _>")]
    pub entries: Vec<Entry>,
}

/// One record, with the request that left it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The record's position in its block.
    pub index: u32,
    /// When it happened, by the leader's clock.
    pub time: Timestamp,
    /// What happened.
    pub fact: Fact,
    /// The keyed request that did it. An arrival has none, since its request ran on another shard.
    pub cause: Option<Arc<Cause>>,
    /// Which of that request's legs it is.
    pub leg: u8,
}

/// A keyed request, as the cause of one of its records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cause {
    /// The request's key.
    pub key: ScopedKey,
    /// The other key that the request used. A refund has one, which names the refunded leg.
    pub second_key: Option<Key>,
    /// The first leg that the request paid, which gives the transfer its id.
    pub first: Option<OrderId>,
    /// The payer and the id of the hold that this record captures: it is a leg that was paid from the hold, or
    /// the change of the hold that paid one.
    pub captured: Option<(AccountId, OrderId)>,
    /// The caller's own bytes.
    #[borsh(deserialize_with = "at_most::<MAX_METADATA_BYTES, _>")]
    pub metadata: Vec<u8>,
    /// The position of the step that left this record, if the request is an entry. It takes
    /// [level 6](kedge_ledger::Level::EXPLICIT).
    #[borsh(skip)]
    pub step: Option<u8>,
    /// Where the request ran, if it is an entry that has left its first shard.
    #[borsh(skip)]
    pub origin: Option<Origin>,
}

impl Cause {
    /// The second key of a cause that is [partial](Self::is_partial).
    const PARTIAL: Key = Key([0xf3; 16]);

    /// Whether it is of an entry that came from another shard, where its metadata has stayed.
    pub fn is_partial(&self) -> bool {
        self.second_key == Some(Self::PARTIAL)
    }
}

/// What a record did.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// The payer was debited and the payee credited, on one shard.
    Paid(Transfer),
    /// The payer was debited, and the money left for another shard.
    Sent(Transfer),
    /// The money of a transfer that was sent reached its payee.
    Credited(Transfer),
    /// The money of a transfer that was sent came back to its payer.
    Returned(Transfer),
    /// A transfer took its nonce and moved no money.
    Declined(Transfer, Decline),
    /// A nonce was cancelled.
    Cancelled(OrderId),
    /// A request used its key and did nothing, or a travelling entry was declined.
    /// It has the [leg](kedge_ledger::Step::asked_leg) that failed, if a leg did.
    RequestDeclined(AccountId, Option<Leg>, Decline),
    /// A key of this account was cancelled.
    KeyCancelled(AccountId),
    /// Money went into a hold.
    Held(Box<Held>),
    /// A hold's account paid all that it had back. The transfer's id is the hold's.
    Released(Transfer),
    /// Money moved between a borrower and its till, because a credit line changed.
    Lent(Transfer),
    /// An account was opened.
    Opened(Opening, Currency),
    /// An account's owner or terms were changed.
    Changed(AccountId, Alteration),
    /// An issuer was given the whole supply of its currency.
    Issued(AccountId, Currency),
    /// A hold was adjusted or captured in part, and goes on. It has its new time, if that was set.
    Adjusted(Box<(HoldChange, Option<Timestamp>)>),
    /// The ledger lent an account more, or less.
    Loan(Loan),
    /// An entry left its first shard. That is no event, but its later legs get their cause from here.
    SetOut,
}

/// A new hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Held {
    /// The payment that is authorised.
    pub leg: Leg,
    /// The hold's account, and that account's nonce.
    pub hold: OrderId,
    /// After this time anybody may release the hold.
    pub expires: Timestamp,
}

/// How an account was changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Alteration {
    /// It was frozen, or with `false`, thawed.
    Frozen(bool),
    /// It was closed, or with `false`, reopened.
    Closed(bool),
    /// It was given to this owner.
    Owner(PublicKey),
    /// It may overdraw by so much from now on.
    Limit(Amount),
    /// It was an officer, and has lost its rights.
    Dismissed,
    /// Entries from other buckets may debit it, or with `false`, no longer.
    RemoteDebits(bool),
    /// It has this ceiling from now on, or none.
    Max(Option<Amount>),
}

impl Entry {
    /// About the memory that it takes, which is more than its encoding does.
    pub fn size_bytes(&self) -> usize {
        let of_cause = |cause: &Arc<Cause>| CAUSE_BYTES.saturating_add(cause.metadata.len());
        let is_boxed = matches!(self.fact, Fact::Held(_) | Fact::Adjusted(_));
        let of_hold = if is_boxed { size_of::<Held>() } else { 0 };
        [size_of::<Self>(), self.cause.as_ref().map_or(0, of_cause), of_hold].into_iter().sum()
    }
}

impl Section {
    /// The memory that it takes.
    pub fn size_bytes(&self) -> usize {
        self.entries.iter().map(Entry::size_bytes).chain([size_of::<Self>()]).sum()
    }
}

impl Sections {
    /// The same without the steps, which a reader from before level 6 cannot decode.
    #[must_use]
    pub fn without_steps(mut self) -> Self {
        for cause in self.causes_mut().filter(|it| it.step.is_some()) {
            Arc::make_mut(cause).step = None;
        }
        self
    }

    fn causes(&self) -> impl Iterator<Item = &Arc<Cause>> {
        self.0.iter().flat_map(|it| &it.entries).flat_map(|it| &it.cause)
    }

    fn causes_mut(&mut self) -> impl Iterator<Item = &mut Arc<Cause>> {
        self.0.iter_mut().flat_map(|it| &mut it.entries).flat_map(|it| &mut it.cause)
    }

    fn has_steps(&self) -> bool {
        self.causes().any(|it| it.step.is_some() || it.origin.is_some())
    }
}

/// [`Sections`] of version 1.
#[derive(BorshDeserialize)]
struct Stepless(#[borsh(deserialize_with = "at_most::<MAX_SECTIONS, _>")] Vec<Section>);

impl BorshSerialize for Sections {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.serialize(writer)?;
        if self.has_steps() {
            self.causes().try_for_each(|cause| (cause.step, cause.origin).serialize(writer))?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Sections {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut sections = Self(Stepless::deserialize_reader(reader)?.0);
        for cause in sections.causes_mut() {
            let Cause { step, origin, .. } = Arc::make_mut(cause);
            (*step, *origin) = BorshDeserialize::deserialize_reader(reader)?;
        }
        let is_of_version_2 = sections.has_steps();
        is_of_version_2.then_some(sections).ok_or_else(|| io::Error::other("no cause has a step"))
    }
}

impl Versions for Sections {
    fn own_version(&self) -> u8 {
        if self.has_steps() { 2 } else { 1 }
    }

    fn read_earlier(version: u8, fields: &[u8]) -> Option<io::Result<Self>> {
        (version == 1).then(|| borsh::from_slice(fields).map(|Stepless(it)| Self(it)))
    }
}

formats!(Sections = "event-sections" versions 2);
