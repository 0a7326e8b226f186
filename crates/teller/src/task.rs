//! What callers ask of a teller.

use std::time::Duration;

use kedge_ledger::{
    AccountId, Amount, BucketId, Currency, Digest, Height, Key, KeyedRequest, Leg,
    MAX_METADATA_BYTES, MAX_STEPS, OrderId, Reference, ScopedKey, ShardId, Step, Steps, Timestamp,
};
use kedge_service::{Executed, Naming, Recorded, Request};

use crate::{Keyed, Kind, procedure::Procedure};

/// Tasks that are answered together. They are neither atomic nor ordered.
#[derive(Clone, Debug)]
pub struct Call {
    /// Each gets its own answer.
    pub tasks: Vec<Task>,
    /// How far payments and cancellations are followed. Reads do not wait.
    pub wait_for: WaitFor,
    /// When to answer with whatever is known by then.
    pub timeout: Duration,
}

/// The point in a payment's life at which it is answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WaitFor {
    /// The outcome is on a majority of its shard's disks.
    Acknowledged,
    /// Its block is proved and anchored.
    Final,
    /// Each payee can spend the money, or certainly never will.
    Credited,
    /// Both final and credited.
    #[default]
    Settled,
}

/// One thing to do or to read.
#[derive(Clone, Debug)]
pub struct Task(pub(crate) Work);

#[derive(Clone, Debug)]
pub(crate) enum Work {
    Write(KeyedRequest),
    /// Gives what a write with this digest would get if the key is used, and writes nothing.
    Replay {
        id: ScopedKey,
        digest: Digest,
    },
    ReadKey {
        id: ScopedKey,
        with_content: bool,
        /// Whether the key's outcome is followed as that of a write is.
        is_for_write: bool,
    },
    /// Reads a key, with its content, in all history since a block.
    ReadOldKey {
        id: ScopedKey,
        since: (ShardId, Height),
    },
    ReadRecord(Box<Sighted>),
    ReadAccount(Naming),
    ReadHold(OrderId),
    /// A question that is not gathered with others.
    Ask(Target, Box<Request>),
    Run(Procedure),
}

/// A record to read the transfer of.
#[derive(Clone, Debug, derive_more::Deref)]
pub(crate) struct Sighted {
    #[deref]
    recorded: Recorded,
    /// The request that left it, or none, if its block need not be asked about.
    pub(crate) request: Option<Option<Executed>>,
}

impl From<Recorded> for Box<Sighted> {
    fn from(recorded: Recorded) -> Self {
        Self::new(Sighted { recorded, request: None })
    }
}

/// Which shard is asked.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Target {
    HomeOf(AccountId),
    Shard(ShardId),
}

/// A payment from one account to one payee or many. Its debits happen all or none.
#[derive(Clone, Debug)]
pub struct Payment<L> {
    /// The payer, who is also the scope of the key.
    pub from: AccountId,
    /// The idempotency key.
    pub key: Key,
    /// The money that the payer and every payee must hold.
    pub currency: Currency,
    /// The [`Payout`]s.
    pub legs: L,
    /// After this time by the shard's clock, the payment is declined.
    pub deadline: Option<Timestamp>,
    /// Kept with the payment for good.
    pub metadata: Vec<u8>,
}

/// One payee's part of a [`Payment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payout {
    /// The payee.
    pub to: AccountId,
    /// How much, in minor units.
    pub amount: Amount,
    /// Shown on both statements.
    pub reference: Reference,
}

/// Why a write could never be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidPayment {
    /// It has no legs, or too many.
    #[error("there must be 1 to {0} legs")]
    LegCount(usize),
    /// A leg moves nothing.
    #[error("an amount must be above zero")]
    ZeroAmount,
    /// A leg pays the payer.
    #[error("an account cannot pay itself")]
    ToPayer(AccountId),
    /// The metadata is too long.
    #[error("the metadata has {0} bytes, and the limit is {MAX_METADATA_BYTES}")]
    Metadata(usize),
    /// An exchange has one currency on both sides.
    #[error("the two sides of an exchange must have different currencies")]
    SameCurrency,
    /// An update changes nothing.
    #[error("give at least one thing to change")]
    NoChange,
    /// An owner is no public key.
    #[error(
        "the owner is not a public key, and may be a secret one; `kedge key show` prints a public one"
    )]
    Owner,
}

impl InvalidPayment {
    pub(crate) fn check_metadata(metadata: &[u8]) -> Result<(), Self> {
        if metadata.len() > MAX_METADATA_BYTES {
            Err(Self::Metadata(metadata.len()))
        } else {
            Ok(())
        }
    }

    /// Whether `leg` pays something, to another account than its payer.
    pub fn check_leg(leg: &Leg) -> Result<(), Self> {
        if leg.amount == Amount::ZERO {
            return Err(Self::ZeroAmount);
        }
        if leg.payee == leg.payer {
            return Err(Self::ToPayer(leg.payer));
        }
        Ok(())
    }
}

impl Payout {
    /// The leg that it is of a payment.
    pub fn paid_by(self, payer: AccountId, currency: Currency) -> Leg {
        Leg { payer, payee: self.to, currency, amount: self.amount, reference: self.reference }
    }
}

impl Task {
    /// Makes `payment`, unless its key is used. Then it gives the first outcome.
    pub fn pay(payment: Payment<impl IntoIterator<Item = Payout>>) -> Result<Self, InvalidPayment> {
        let Payment { from: payer, key, currency, legs, deadline, metadata } = payment;
        InvalidPayment::check_metadata(&metadata)?;
        let mut steps = Steps::new();
        for payout in legs {
            let leg = payout.paid_by(payer, currency);
            InvalidPayment::check_leg(&leg)?;
            steps.push(Step::Pay(leg));
        }
        if !(1..=MAX_STEPS).contains(&steps.len()) {
            return Err(InvalidPayment::LegCount(MAX_STEPS));
        }
        Ok(Self::write(ScopedKey { scope: payer, key }, steps, deadline, metadata))
    }

    /// Pays all that `payer` has, apart from what is held or lent. The payer is the scope of the key.
    pub fn sweep(
        (payer, payee): (AccountId, AccountId),
        currency: Currency,
        reference: Reference,
        keyed: Keyed,
    ) -> Result<Self, InvalidPayment> {
        if payer == payee {
            return Err(InvalidPayment::ToPayer(payer));
        }
        Self::of_kind(
            Kind::Sweep,
            payer,
            vec![Step::Sweep { payer, payee, currency, reference }],
            keyed,
        )
    }

    /// Runs any steps on the accounts of `scope`'s bucket, with none of the checks of the other writes.
    pub fn steps(scope: AccountId, steps: Vec<Step>, keyed: Keyed) -> Result<Self, InvalidPayment> {
        Self::of_kind(Kind::Update, scope, steps, keyed)
    }

    fn of_kind(
        kind: Kind,
        scope: AccountId,
        steps: Vec<Step>,
        keyed: Keyed,
    ) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        if !(1..=MAX_STEPS).contains(&steps.len()) {
            return Err(InvalidPayment::LegCount(MAX_STEPS));
        }
        let digest = kind.digest(&(&steps, keyed.deadline, &keyed.metadata));
        Ok(Self(Work::Write(request(scope, digest, steps, keyed))))
    }

    /// Uses the key up, so that no payment can. If it is used already, it gives the first outcome.
    pub fn cancel(id: ScopedKey) -> Self {
        Self::write(id, Steps::new(), None, Vec::new())
    }

    /// Reads what became of a key. Its legs and metadata cost the shard a block from its disk.
    pub fn read_key(id: ScopedKey, with_content: bool) -> Self {
        Self(Work::ReadKey { id, with_content, is_for_write: false })
    }

    /// Reads a key for a write that cannot be made, and waits as that write would.
    pub fn recall(id: ScopedKey) -> Self {
        Self(Work::ReadKey { id, with_content: false, is_for_write: true })
    }

    /// The same with its content, on the word of two members.
    pub fn recall_content(id: ScopedKey) -> Self {
        Self(Work::ReadKey { id, with_content: true, is_for_write: true })
    }

    /// Reads the transfer that `recorded` is a leg of, unless that is [an entry that travels](Self::trace_entry).
    pub fn read_record(recorded: Recorded) -> Self {
        Self(Work::ReadRecord(recorded.into()))
    }

    /// Reads an account as it stands, by its number or its name.
    pub fn read_account(account: impl Into<Naming>) -> Self {
        Self(Work::ReadAccount(account.into()))
    }

    fn write(id: ScopedKey, steps: Steps, deadline: Option<Timestamp>, metadata: Vec<u8>) -> Self {
        Self(Work::Write(KeyedRequest::payment(id, steps, deadline, metadata)))
    }
}

impl Work {
    pub(crate) fn key(&self) -> Option<ScopedKey> {
        match self {
            Self::Write(KeyedRequest { id, .. })
            | Self::Replay { id, .. }
            | Self::ReadKey { id, .. }
            | Self::ReadOldKey { id, .. } => Some(*id),
            Self::ReadRecord(_)
            | Self::ReadAccount(_)
            | Self::ReadHold(_)
            | Self::Ask(..)
            | Self::Run(_) => None,
        }
    }

    /// The shard that is asked first, given each bucket's home. A procedure has none of its own.
    pub(crate) fn shard(&self, homes: &[ShardId]) -> ShardId {
        match self {
            Self::ReadRecord(recorded) => recorded.shard,
            Self::Ask(Target::Shard(shard), _) => *shard,
            _ => homes[self.bucket().map_or(0, BucketId::index)],
        }
    }

    /// The bucket that it is about, unless it is about a shard.
    pub(crate) fn bucket(&self) -> Option<BucketId> {
        match self {
            Self::ReadAccount(account) => Some(account.bucket()),
            Self::ReadHold(id) => Some(id.payer.bucket()),
            Self::Ask(Target::HomeOf(account), _) => Some(account.bucket()),
            _ => Some(self.key()?.scope.bucket()),
        }
    }

    /// Whether it is followed as far as its call asks, and is no read for the [limits](crate::limits).
    pub(crate) fn is_write(&self) -> bool {
        matches!(
            self,
            Self::Write(_)
                | Self::Replay { .. }
                | Self::ReadKey { is_for_write: true, .. }
                | Self::Run(Procedure { is_write: true, .. })
        )
    }

    /// The digest that its key's request must have. A cancellation takes any outcome.
    pub(crate) fn digest(&self) -> Option<Digest> {
        match self {
            Self::Write(request) if !request.steps.is_empty() => Some(request.digest),
            Self::Replay { digest, .. } => Some(*digest),
            _ => None,
        }
    }

    pub(crate) fn request(&self) -> Option<&KeyedRequest> {
        if let Self::Write(request) = self { Some(request) } else { None }
    }
}

pub(crate) fn request(
    scope: AccountId,
    digest: Digest,
    steps: impl IntoIterator<Item = Step>,
    Keyed { key, deadline, metadata }: Keyed,
) -> KeyedRequest {
    KeyedRequest {
        deadline,
        metadata,
        ..KeyedRequest::new(ScopedKey { scope, key }, digest, steps)
    }
}

/// Whether `step` may have the ledger lend, which takes a lane with the right `credit`.
pub(crate) fn needs_credit(step: &Step) -> bool {
    step.is_forced() || matches!(step, Step::Min(..) | Step::Convert { .. })
}

/// The payments among `steps`.
pub(crate) fn legs_of(steps: &[Step]) -> impl Iterator<Item = &Leg> {
    steps.iter().filter_map(|step| if let Step::Pay(leg) = step { Some(leg) } else { None })
}
