//! What callers are told.

use std::{fmt, str::FromStr};

use kedge_ledger::{Account, AccountId, Decline, Genesis, Key, Leg, OrderId, ScopedKey, Steps};
use kedge_service::{Mark, Refusal};
use smallvec::SmallVec;

use crate::{limits::Limit, task::legs_of};

/// What came of one task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The transfer has come as far as was asked.
    Transfer(Transfer),
    /// The transfer is acknowledged, and the timeout came before the end of the wait.
    Unfinished(Transfer),
    /// The account that was read.
    Account(Box<Account>),
    /// There is no outcome to give.
    Failed(Failure),
}

/// The outcome of a key, or of a payment by nonce.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The same in every answer about it.
    pub id: TransferId,
    /// On a restored ledger, its mark. That ledger uses the nonces of lost payments again.
    pub mark: Option<Mark>,
    /// Where the money is.
    pub status: Status,
    /// Whether its block on the payer's shard is proved and anchored.
    pub is_final: bool,
    /// Whether a write found the key used. That may have been by its own attempt, if the answer to
    /// that was lost with a leader.
    pub replayed: bool,
    /// Where each leg's money is. It is empty if none moved.
    pub legs: SmallVec<[LegStatus; 8]>,
    /// What was asked for, unless the key was cancelled or was read without it.
    pub content: Option<Content>,
}

/// What a transfer's caller asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content {
    pub(crate) steps: Steps,
    /// The caller's own bytes.
    pub metadata: Vec<u8>,
}

impl Content {
    /// The legs, in the caller's order.
    pub fn legs(&self) -> impl Iterator<Item = &Leg> {
        legs_of(&self.steps)
    }
}

/// Where a transfer's money is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// Every payee can spend it.
    Credited,
    /// The payer is debited, and some leg is between shards.
    InFlight,
    /// No payee exists, and the payer has it all again.
    Returned,
    /// Some legs are credited, and the payer has the others again.
    PartlyReturned,
    /// The key was cancelled before any payment used it.
    Cancelled,
    /// No money moved.
    Declined {
        /// The position of the leg that failed.
        leg: u8,
        /// Why it did.
        reason: Decline,
    },
}

/// Where one leg's money is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LegStatus {
    /// With the payee.
    Credited,
    /// Between shards.
    InFlight,
    /// With the payer again.
    Returned,
}

impl Status {
    /// The status of a request that was not declined.
    pub(crate) fn of(legs: &[LegStatus]) -> Self {
        let has = |status| legs.contains(&status);
        match (has(LegStatus::InFlight), has(LegStatus::Credited), has(LegStatus::Returned)) {
            (true, _, _) => Self::InFlight,
            (false, true, false) => Self::Credited,
            (false, true, true) => Self::PartlyReturned,
            (false, false, true) => Self::Returned,
            (false, false, false) => Self::Cancelled,
        }
    }
}

/// Names a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferId {
    /// `PAYER-NONCE`, of the first leg.
    Nonce(OrderId),
    /// `PAYER-kHASH`, for a decline or a cancellation, which takes no nonce.
    Key(ScopedKey),
}

impl TransferId {
    /// The [mark](Transfer::mark) of this ledger's transfers: the first bytes of its id, if it was restored.
    pub fn mark_on(genesis: &Genesis) -> Option<Mark> {
        genesis.is_restored().then(|| Mark(u64::from_be_bytes(genesis.id().0.0.as_chunks().0[0])))
    }

    /// The payer.
    pub fn payer(self) -> AccountId {
        match self {
            Self::Nonce(id) => id.payer,
            Self::Key(id) => id.scope,
        }
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nonce(id) => write!(formatter, "{}-{}", id.payer.get(), id.nonce.0),
            Self::Key(id) => write!(formatter, "{}-k{}", id.scope, hex::encode(id.key.0)),
        }
    }
}

impl FromStr for TransferId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (payer, rest) = text.split_once('-')?;
            let payer = payer.parse().ok()?;
            Some(match rest.strip_prefix('k') {
                Some(digits) => {
                    let key = Key(hex::FromHex::from_hex(digits).ok()?);
                    Self::Key(ScopedKey { scope: payer, key })
                }
                None => Self::Nonce(OrderId { payer, nonce: rest.parse().ok()? }),
            })
        };
        parse().filter(|id| id.to_string() == text).ok_or("a transfer's id is of the form 17-4")
    }
}

/// Why a task has no outcome. None of these uses the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The key has an outcome already, for other content.
    #[error("this key was already used for a different request from this account")]
    KeyReused,
    /// A read found nothing. An attempt that is on its way may yet use the key.
    #[error("there is no such transfer so far")]
    NotFound,
    /// The payer, or the account that was read, does not exist.
    #[error("account {0} does not exist")]
    NoSuchAccount(AccountId),
    /// A payee of a split does not exist, so the split was not sent.
    #[error("payee {0} does not exist, so no leg was paid")]
    NoSuchPayee(AccountId),
    /// The teller lacks the key of the payer's owner.
    #[error("this teller does not hold the key of account {0}")]
    NotOwner(AccountId),
    /// A lane does not exist, or is not the custodian's.
    #[error("lane {0} is not an account of the custodian's; run `kedge teller init` again")]
    BadLane(AccountId),
    /// Too many receipts are waiting for a payee's shard.
    #[error("too many payments are waiting for the payee's shard")]
    DestinationBusy,
    /// One of the teller's limits has been reached.
    #[error(transparent)]
    Full(Limit),
    /// The ledger is a restored one, and the operator has not dealt with the old keys.
    #[error(
        "this ledger was restored from a backup, and does not know which keys were used before; \
         the operator must run `kedge teller accept-restore`"
    )]
    Restored,
    /// The shard refused for good.
    #[error(transparent)]
    Refused(Refusal),
    /// The timeout came first, and this call had no effect. It has the shard's last refusal, if any.
    #[error("the shard did not answer in time{}", .0.map(|it| format!(": {it}")).unwrap_or_default())]
    Unavailable(Option<Refusal>),
    /// The timeout came first, and the request may have been executed, or may yet be.
    #[error("the outcome is unknown; send the same request with the same key")]
    Unknown,
}

impl Failure {
    /// Whether to send the same task again.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::DestinationBusy | Self::Full(_) | Self::Unavailable(_) | Self::Unknown)
    }
}
