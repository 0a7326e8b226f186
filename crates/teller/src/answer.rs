//! What callers are told.

use std::{fmt, str::FromStr};

use kedge_ledger::{
    AccountId, Amount, Decline, EntryId, Genesis, Height, HoldFault, Key, OrderId, Origin,
    ScopedKey, Seen, ShardId,
};
use kedge_service::{Executed, HoldPage, Holder, Mark, Recorded, Refusal};
use smallvec::SmallVec;

use crate::{Content, Effect, FoundLeg, HoldReport, Refunds, Unrefundable, limits::Limit};

/// What came of one task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The transfer has come as far as was asked.
    Transfer(Transfer),
    /// The transfer is acknowledged, and the timeout came before the end of the wait.
    Unfinished(Transfer),
    /// The account that was read.
    Account(Box<Holder>),
    /// The account is opened or changed.
    Changed {
        /// The account as it stands, which may be after later changes.
        holder: Box<Holder>,
        /// Whether that had been done already.
        replayed: bool,
    },
    /// The hold that was read.
    Hold(Box<HoldReport>),
    /// Some holds.
    Holds(HoldPage),
    /// The tills that have money.
    Tills(Vec<Holder>),
    /// The leg that was looked for.
    Leg(Box<FoundLeg>),
    /// The record that took a nonce, and its transfer.
    Traced(Box<(Recorded, Transfer)>),
    /// The request that placed a hold.
    Placing(Box<Executed>),
    /// No call of a hold's payee has run with the key.
    Unshared,
    /// A leg's refunds.
    Refunds(Box<Refunds>),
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
    /// Its block, and which of that shard's committees showed it.
    pub block: Seen,
    /// The block of the leg that it refunds, once that has been found.
    pub refunded_block: Option<(ShardId, Height)>,
    /// Where the money is.
    pub status: Status,
    /// Whether its block on the payer's shard is proved and anchored, and the decision of an entry that
    /// travels is too.
    pub is_final: bool,
    /// Whether a write found the key used. That may have been by its own attempt, if the answer to
    /// that was lost with a leader.
    pub replayed: bool,
    /// Where each leg's money is. It is empty if none moved, and leaves out the legs that a travelling
    /// entry has not come to.
    pub legs: SmallVec<[LegStatus; 8]>,
    /// What was asked for, unless the key was cancelled or was read without it.
    pub content: Option<Content>,
}

/// Where a transfer's money is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// Every payee can spend it.
    Credited,
    /// The payer is debited, and some leg is between shards. Or an entry travels, and is undecided.
    InFlight,
    /// No payee takes the money, and the payer has it all again. Nothing of the request stands.
    Returned,
    /// The payer has some legs again, and the rest stands: another leg, or a change of a hold or an account.
    PartlyReturned,
    /// The key was cancelled before any payment used it.
    Cancelled,
    /// It was a hold, a release or an update, and has been made.
    Done,
    /// No money moved, or all that an entry had debited goes back.
    Declined {
        /// The position of the leg that failed, or in an entry, of the step.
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
    /// `PAYER-kHASH`, for a request that has no leg, or was declined on its first shard.
    Key(ScopedKey),
    /// `PAYER-kHASH-SHARD-HEIGHT-INDEX`, for an entry that has left its first shard, unless its first step paid.
    Entry(EntryId),
}

impl From<OrderId> for TransferId {
    fn from(first_leg: OrderId) -> Self {
        Self::Nonce(first_leg)
    }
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
            Self::Entry(id) => id.key.scope,
        }
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nonce(id) => write!(formatter, "{}-{}", id.payer.get(), id.nonce.0),
            Self::Key(id) => write!(formatter, "{}-k{}", id.scope, hex::encode(id.key.0)),
            Self::Entry(EntryId { key, origin: Origin { shard, height, index } }) => {
                write!(formatter, "{}-{shard}-{height}-{index}", Self::Key(*key))
            }
        }
    }
}

impl FromStr for TransferId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (payer, rest) = text.split_once('-')?;
            let payer = payer.parse().ok()?;
            let Some(rest) = rest.strip_prefix('k') else {
                return Some(Self::Nonce(OrderId { payer, nonce: rest.parse().ok()? }));
            };
            let mut parts = rest.split('-');
            let key =
                ScopedKey { scope: payer, key: Key(hex::FromHex::from_hex(parts.next()?).ok()?) };
            let Some(shard) = parts.next() else { return Some(Self::Key(key)) };
            let (shard, height) = (shard.parse().ok()?, Height(parts.next()?.parse().ok()?));
            let origin = Origin { shard, height, index: parts.next()?.parse().ok()? };
            Some(Self::Entry(EntryId { key, origin }))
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
    /// A hold's payee has used the same key, and the caller has not said whose call it means.
    #[error(
        "a hold's payee has also made a call with this key, which may have paid. To ask about that, give \
         the payee as `account`, and the `hold`. To learn the outcome of this account's own call, send it again"
    )]
    KeyShared,
    /// A read found nothing. An attempt that is on its way may yet use the key.
    #[error("there is no such transfer so far")]
    NotFound,
    /// The payer, or the account that was read, does not exist.
    #[error("account {0} does not exist")]
    NoSuchAccount(AccountId),
    /// No account has the name that was read.
    #[error("no account has that name")]
    NoSuchName,
    /// A payee of a split, a hold or an exchange could not be paid, so the request was not sent.
    #[error("payee {0} does not exist, is closed, or has another currency, so nothing was done")]
    NoSuchPayee(AccountId),
    /// The same of the payee of the step at this position of an entry.
    #[error("payee {1} does not exist, is closed, or has another currency, so nothing was done")]
    NoPayeeInStep(u8, AccountId),
    /// That payer has had no hold with that id.
    #[error("there is no such hold")]
    NoSuchHold,
    /// The transfer has no leg at that position.
    #[error("the transfer has no such leg")]
    NoSuchLeg,
    /// The transfer has several legs, and none was named.
    #[error("the transfer has several legs, so say which as `leg`")]
    WhichLeg,
    /// The name is that of an account with another currency or owner.
    #[error("an account with another currency or owner has that name")]
    NameTaken,
    /// A capture's legs add up to more than its hold.
    #[error("that is more than the hold, which is {0}")]
    ExceedsHold(Amount),
    /// The step at this position could not change its hold.
    #[error("{1}")]
    Hold(u8, HoldFault),
    /// A refund is for more than is left of its leg, or nothing is left.
    #[error("only {0} of that leg is left to refund")]
    ExceedsRefundable(Amount),
    /// The leg is still between shards.
    #[error("that leg has not been credited yet")]
    NotCredited,
    /// The leg can never be refunded.
    #[error(transparent)]
    NotRefundable(Unrefundable),
    /// Another request has used a write's second key. Only a procedure is told this.
    #[error("another request came first")]
    Overtaken,
    /// A call named no currency, and its payer does not hold the first.
    #[error("the payer does not hold the ledger's first currency, so give `currency`")]
    CurrencyNeeded,
    /// A change of limit would now repay its lender what may be another's.
    #[error("the account's loan has just changed, so nothing was done; send the request again")]
    LoanChanged,
    /// The dealer of an exchange, or the lender of an overdraft, cannot pay its part.
    #[error("account {0} is short of that currency, frozen or closed, so it cannot pay its part")]
    CannotFund(AccountId),
    /// The ledger would have to lend to the account, and may not.
    #[error(
        "the ledger cannot lend to account {0}: that takes `kedge allow-debts`, a teller from `kedge teller \
         init --credit`, and an account of its custodian's"
    )]
    NoCredit(AccountId),
    /// The ledger would have to lend to an account that has a loan from another, or has not the loan named.
    #[error(
        "account {0} has a credit line that another account has funded, or has not the one that was named; \
         convert it by giving its `lender`, and `lent` as the account shows it"
    )]
    FundedLine(AccountId),
    /// An overdraft has no lender.
    #[error(
        "overdrafts are lent by another account, named `float:` and the currency's code; open it"
    )]
    NoLender,
    /// The account is not the custodian's, is frozen against a new owner, or is a lane or a hold. Or it
    /// would have both a ceiling and a funded overdraft.
    #[error(
        "this teller may not do that to account {0}: that takes the custodian's own account, \
         unfrozen for a new owner, or a right that its lanes lack; and no account has both a \
         `max` and an overdraft that another account funds"
    )]
    NotAllowed(AccountId),
    /// The custodian's lanes cannot open accounts.
    #[error("this teller has no lanes with the right to open accounts; run `kedge teller init`")]
    NoOfficer,
    /// The teller lacks the key of the payer's owner.
    #[error("this teller does not hold the key of account {0}")]
    NotOwner(AccountId),
    /// A cancellation could call off only this custodian's own change of another's account.
    #[error(
        "only the owner of account {0} can cancel its keys, and it can still pay with this one. \
         This custodian's freeze, closing or change of owner with the key is called off"
    )]
    KeyLeftFree(AccountId),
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
        "this ledger was restored from a backup, and takes no key until the operator has run \
         `kedge teller accept-restore`"
    )]
    Restored,
    /// The backup that this ledger was restored from has this key.
    #[error("this key was used before the ledger was restored, by a request that {0}")]
    OldKey(Effect),
    /// The request works out its amounts, and may be one that a restore has lost.
    #[error(
        "a request like this one was lost in the restore, and would now come to other amounts; send \
         what it paid as fixed amounts, with the same key"
    )]
    LostAmounts,
    /// The key is used, and its block is pruned or lost.
    #[error("this key's block is no longer kept. It was used by a request that {0}")]
    Forgotten(Effect),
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
    /// What the key's request did, if the failure is that no more is left of it.
    pub fn effect(self) -> Option<Effect> {
        if let Self::OldKey(effect) | Self::Forgotten(effect) = self { Some(effect) } else { None }
    }

    /// Whether to send the same task again.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::DestinationBusy | Self::Full(_) | Self::Unavailable(_) | Self::Unknown)
    }
}
