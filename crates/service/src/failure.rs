//! The two ways in which a request can fail, which must never be confused.

use std::time::Duration;

use derive_more::Display;
use kedge_ledger::{AccountId, AmendmentError, Flaw, Home, OrderId, Seat};

use crate::Cursor;

/// Why a request has no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// This attempt was never proposed, or was void. It has had no effect and never will.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The submission may have been proposed, and may yet take effect. Only the use of its nonces
    /// settles that: send it again, or cancel it.
    #[error("the outcome is unknown, because the leader changed; send the same orders again")]
    Unknown,
}

/// Why a request was turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Only the leader does this, and it is believed to be at this seat.
    #[error("this member does not lead; seat {0} does")]
    NotLeader(Seat),
    /// No leader is known, or it could not be reached.
    #[error("the committee has no leader, or this member cannot reach a majority")]
    NoMajority,
    /// The member has restarted, and may not answer until it has caught up.
    #[error("this member is catching up; ask another")]
    CatchingUp,
    /// The same, but for some seconds it has heard most of its committee and no leader. It waits for
    /// machines that are down, so only an operator can end that.
    #[error(
        "this committee has had no leader since a restart, and needs an operator; `kedge status` names \
         the machines to start, and whether `kedge switched-off` can do without them"
    )]
    NeedsOperator,
    /// As far as the leader has heard, the ledger's level is too low for this submission.
    #[error("the ledger takes this only at a higher level; its operator must run `kedge upgrade`")]
    NeedsUpgrade,
    /// The answer lies in a part of the archive that this member is still fetching.
    #[error("this member is still filling in its history; ask another")]
    HistoryIncomplete,
    /// A limit has been reached.
    #[error("{cause}; try again in {} ms", retry_after.as_millis())]
    Overloaded {
        /// Which.
        cause: Overload,
        /// When another try makes sense.
        retry_after: Duration,
    },
    /// The order waited in vain for the nonces before it.
    #[error("order {0} has not arrived, and must come first")]
    NonceGap(OrderId),
    /// The block is not sealed, or not anchored, yet.
    #[error("that height has not been reached yet")]
    NotYet,
    /// The account or receipt belongs to another shard, as far as this one knows. Whoever has heard
    /// of a higher epoch knows better: if that one is here, the bucket is still on its way.
    #[error("that belongs to shard {}", .0.shard)]
    Elsewhere(Home),
    /// The account's bucket is between two shards.
    #[error("the account is moving to another shard; try again")]
    Moving,
    /// The nonce is used, and this shard has no record of it. One of the bucket's homes has.
    #[error("that happened before the account moved here")]
    Earlier,
    /// The nonce is used, and its record or its receipt's is pruned, or from before a restore.
    #[error("that nonce is used, and its outcome is no longer kept")]
    NotKept,
    /// The answer needs blocks that are pruned. A statement or a feed can go on from this cursor.
    /// For a cut it is the default, since the main shard has no cursors.
    #[error("that part of the history is no longer kept{}", what_is_left(*.0))]
    Pruned(Cursor),
    /// The signature is bad, or something else that needs no state.
    #[error(transparent)]
    Flawed(#[from] Flaw),
    /// The account does not exist.
    #[error("account {0} does not exist")]
    NoSuchAccount(AccountId),
    /// The signer does not own this payer's account.
    #[error("the signer does not own account {0}")]
    NotOwner(AccountId),
    /// A transfer must move something.
    #[error("the amount must be above zero")]
    ZeroAmount,
    /// The request is larger than this ledger ever allows.
    #[error("the request is too large; split it")]
    TooLarge,
    /// The block has no record at that place.
    #[error("there is no record at that place")]
    NoSuchRecord,
    /// Evidence of balances is made for recent blocks only.
    #[error("that height is too long ago for evidence of a balance")]
    TooOld,
    /// The amendment does not apply to the roster.
    #[error(transparent)]
    Amendment(#[from] AmendmentError),
    /// The request is for another kind of node.
    #[error("this kind of node does not answer that")]
    WrongRole,
    /// The ledger's rules allow it, and this build does not offer it.
    #[error("this version, or these settings, do not offer that")]
    Unsupported,
}

fn what_is_left(from: Cursor) -> String {
    if from == Cursor::default() {
        String::new()
    } else {
        format!("; what is left begins at {from}")
    }
}

impl Refusal {
    /// How long to wait before the same request could succeed, at this member or another.
    /// `None` means that trying again will not help.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Moving | Self::NeedsUpgrade => Some(Duration::from_millis(100)),
            Self::NotLeader(_) | Self::Elsewhere(_) | Self::Earlier => Some(Duration::ZERO),
            Self::Overloaded { retry_after, .. } => Some(*retry_after),
            Self::NoMajority
            | Self::CatchingUp | Self::NeedsOperator
            | Self::HistoryIncomplete
            | Self::NonceGap(_)
            // A leader that has been replaced may not have heard of the amendment before.
            | Self::Amendment(AmendmentError::Early)
            | Self::NotYet => Some(Duration::from_millis(25)),
            Self::Flawed(_)
            | Self::NoSuchAccount(_)
            | Self::NotOwner(_)
            | Self::ZeroAmount
            | Self::TooLarge
            | Self::NoSuchRecord
            | Self::TooOld
            | Self::NotKept
            | Self::Pruned(_)
            | Self::Amendment(_)
            | Self::WrongRole
            | Self::Unsupported => None,
        }
    }
}

/// The limit that a request ran into.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
pub enum Overload {
    /// Too many requests are waiting at this node.
    #[display("too many requests are waiting")]
    Queue,
    /// The open block has no more room for transfers, and no prover is free to take it.
    #[display("the open block is full")]
    BlockFull,
    /// Too much is waiting to be proved and anchored, or it has waited too long.
    #[display("proving or anchoring is behind")]
    Unanchored,
    /// The disk is nearly full.
    #[display("the disk is nearly full")]
    Disk,
}
