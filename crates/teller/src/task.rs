//! What callers ask of a teller.

use std::time::Duration;

use kedge_ledger::{
    AccountId, Amount, Currency, Digest, Key, KeyedRequest, Leg, MAX_METADATA_BYTES, MAX_STEPS,
    Reference, ScopedKey, Step, Steps, Timestamp,
};
use kedge_service::Recorded;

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
    ReadKey { id: ScopedKey, with_content: bool },
    ReadRecord(Box<Recorded>),
    ReadAccount(AccountId),
}

/// A payment from one account to one payee or many. Its debits happen all or none.
#[derive(Clone, Debug)]
pub struct Payment<L> {
    /// The payer, who is also the scope of the key.
    pub from: AccountId,
    /// The idempotency key.
    pub key: Key,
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

/// Why a [`Payment`] could never be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidPayment {
    /// It has no legs, or too many.
    #[error("a transfer has 1 to {MAX_STEPS} legs")]
    LegCount,
    /// A leg moves nothing.
    #[error("an amount must be above zero")]
    ZeroAmount,
    /// A leg pays the payer.
    #[error("account {0} cannot pay itself")]
    ToPayer(AccountId),
    /// The metadata is too long.
    #[error("the metadata has {0} bytes, and the limit is {MAX_METADATA_BYTES}")]
    Metadata(usize),
}

impl Task {
    /// Makes `payment`, unless its key is used. Then it gives the first outcome.
    pub fn pay(payment: Payment<impl IntoIterator<Item = Payout>>) -> Result<Self, InvalidPayment> {
        let Payment { from: payer, key, legs, deadline, metadata } = payment;
        if metadata.len() > MAX_METADATA_BYTES {
            return Err(InvalidPayment::Metadata(metadata.len()));
        }
        let mut steps = Steps::new();
        for Payout { to: payee, amount, reference } in legs {
            if amount == Amount::ZERO {
                return Err(InvalidPayment::ZeroAmount);
            }
            if payee == payer {
                return Err(InvalidPayment::ToPayer(payer));
            }
            let currency = Currency::FIRST;
            steps.push(Step::Pay(Leg { payer, payee, currency, amount, reference }));
        }
        if !(1..=MAX_STEPS).contains(&steps.len()) {
            return Err(InvalidPayment::LegCount);
        }
        Ok(Self::write(ScopedKey { scope: payer, key }, steps, deadline, metadata))
    }

    /// Uses the key up, so that no payment can. If it is used already, it gives the first outcome.
    pub fn cancel(id: ScopedKey) -> Self {
        Self::write(id, Steps::new(), None, Vec::new())
    }

    /// Reads what became of a key. Its legs and metadata cost the shard a block from its disk.
    pub fn read_key(id: ScopedKey, with_content: bool) -> Self {
        Self(Work::ReadKey { id, with_content })
    }

    /// Reads the transfer that `recorded` is a leg of.
    pub fn read_record(recorded: Recorded) -> Self {
        Self(Work::ReadRecord(Box::new(recorded)))
    }

    /// Reads an account as it stands.
    pub fn read_account(account: AccountId) -> Self {
        Self(Work::ReadAccount(account))
    }

    /// A retry may reach a teller of another version, so what the digest covers must never change.
    fn write(id: ScopedKey, steps: Steps, deadline: Option<Timestamp>, metadata: Vec<u8>) -> Self {
        let mut content = Vec::with_capacity(64 + metadata.len());
        borsh::to_writer(&mut content, &(&steps[..], deadline, &metadata))
            .expect("writing to memory cannot fail");
        let request = KeyedRequest::new(id, Digest::of(&content), steps);
        Self(Work::Write(KeyedRequest { deadline, metadata, ..request }))
    }
}

impl Work {
    pub(crate) fn key(&self) -> Option<ScopedKey> {
        match self {
            Self::Write(KeyedRequest { id, .. }) | Self::ReadKey { id, .. } => Some(*id),
            Self::ReadRecord(_) | Self::ReadAccount(_) => None,
        }
    }

    pub(crate) fn request(&self) -> Option<&KeyedRequest> {
        if let Self::Write(request) = self { Some(request) } else { None }
    }
}

/// The payments among `steps`.
pub(crate) fn legs_of(steps: &[Step]) -> impl Iterator<Item = &Leg> {
    steps.iter().filter_map(|step| if let Step::Pay(leg) = step { Some(leg) } else { None })
}
