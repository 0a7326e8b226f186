//! Why a call failed, in a form that survives the wire.

use std::time::Duration;

use kedge_ledger::{AmendmentError, Epoch, Flaw, Height, Home, Nonce, OrderId};
use kedge_service::{Cursor, Failure, ForeignCursor, Mark, Overload, Refusal};
use prost::Message;
use tonic::{Code, Status};

use crate::{
    Malformed, Scope, TokenError, number,
    proto::{self, failure::Reason},
};

const FAILURE_TYPE: &str = "type.googleapis.com/kedge.v1.Failure";

/// Why a call failed. Every error but [`Unknown`](Self::Unknown) means that it had no effect, and
/// never will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The submission may have been proposed. Only the use of its nonces settles that. Of an
    /// instruction or an amendment, it says that it may have been carried out, or may yet be.
    #[error("the outcome is unknown; send the same orders again, or cancel them")]
    Unknown,
    /// A node turned it away.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The token is no good.
    #[error(transparent)]
    Token(#[from] TokenError),
    /// The token is good, but this needs a wider scope.
    #[error("this needs a token of the scope `{0}`")]
    Forbidden(Scope),
    /// The request makes no sense.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// Going on from that cursor would skip whatever this ledger has before it.
    #[error(
        "that cursor does not name this ledger, so it is another's or from before a restore; \
         begin again at 0.0"
    )]
    OtherLedger,
    /// Nobody answered a read in time, or nobody could be handed a submission.
    #[error("{0}")]
    Unreachable(String),
    /// The reply to a read makes no sense, or does not agree with the anchored roots.
    #[error("{0}")]
    BadReply(String),
}

impl Error {
    /// How long to wait before the same request could succeed, at this node or another.
    /// `None` means that trying again will not help.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Refused(refusal) => refusal.retry_after(),
            Self::Unknown | Self::Unreachable(_) | Self::BadReply(_) => {
                Some(Duration::from_millis(25))
            }
            Self::Token(_) | Self::Forbidden(_) | Self::Malformed(_) | Self::OtherLedger => None,
        }
    }

    /// The error that a node put in `status`. There is none if gRPC itself failed, and then nothing
    /// is known of what the node did.
    pub fn in_status(status: &Status) -> Option<Self> {
        let details = RpcStatus::decode(status.details()).ok()?.details;
        let detail = details.into_iter().find(|detail| detail.type_url == FAILURE_TYPE)?;
        proto::Failure::decode(&detail.value[..]).ok().map(Self::from)
    }

    /// The gRPC code that comes closest.
    pub fn code(&self) -> Code {
        match self {
            Self::Unknown => Code::Unknown,
            Self::Token(_) => Code::Unauthenticated,
            Self::Forbidden(_) | Self::Refused(Refusal::NotOwner(_)) => Code::PermissionDenied,
            Self::BadReply(_) => Code::Internal,
            Self::Refused(Refusal::Unsupported) => Code::Unimplemented,
            Self::Malformed(_)
            | Self::OtherLedger
            | Self::Refused(Refusal::Flawed(_) | Refusal::ZeroAmount | Refusal::TooLarge) => {
                Code::InvalidArgument
            }
            Self::Refused(Refusal::Overloaded { .. }) => Code::ResourceExhausted,
            Self::Refused(Refusal::NoSuchAccount(_) | Refusal::NoSuchRecord) => Code::NotFound,
            Self::Refused(
                Refusal::NotYet | Refusal::TooOld | Refusal::NotKept | Refusal::Pruned(_),
            ) => Code::OutOfRange,
            Self::Refused(
                Refusal::NonceGap(_)
                | Refusal::Elsewhere(_)
                | Refusal::Amendment(_)
                | Refusal::Earlier
                | Refusal::WrongRole,
            ) => Code::FailedPrecondition,
            Self::Unreachable(_)
            | Self::Refused(
                Refusal::NotLeader(_)
                | Refusal::NoMajority
                | Refusal::CatchingUp
                | Refusal::NeedsOperator
                | Refusal::NeedsUpgrade
                | Refusal::Moving
                | Refusal::HistoryIncomplete,
            ) => Code::Unavailable,
        }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(refusal) => Self::Refused(refusal),
            Failure::Unknown => Self::Unknown,
        }
    }
}

impl From<ForeignCursor> for Error {
    fn from(cursor: ForeignCursor) -> Self {
        match cursor {
            ForeignCursor::OtherLedger => Self::OtherLedger,
            ForeignCursor::NotOf(list) => Self::Malformed(Malformed(format!(
                "that cursor is not from {list}, and would skip records; keep one cursor for each \
                 account and each shard, and pass it back unchanged"
            ))),
        }
    }
}

/// `google.rpc.Status`, which is where gRPC libraries look for details.
#[derive(Message)]
struct RpcStatus {
    #[prost(int32, tag = 1)]
    code: i32,
    #[prost(string, tag = 2)]
    message: String,
    #[prost(message, repeated, tag = 3)]
    details: Vec<prost_types::Any>,
}

impl From<Error> for Status {
    fn from(error: Error) -> Self {
        let (code, message) = (error.code(), error.to_string());
        let value = proto::Failure::from(error).encode_to_vec();
        let details = vec![prost_types::Any { type_url: FAILURE_TYPE.into(), value }];
        let whole = RpcStatus { code: code.into(), message: message.clone(), details };
        Self::with_details(code, message, whole.encode_to_vec().into())
    }
}

impl From<Malformed> for Status {
    fn from(malformed: Malformed) -> Self {
        Error::from(malformed).into()
    }
}

impl From<Error> for proto::Failure {
    fn from(error: Error) -> Self {
        let (reason, subject) = match &error {
            Error::Unknown => (Reason::Unknown, 0),
            Error::Refused(refusal) => reason_for(*refusal),
            Error::Token(TokenError::Missing) => (Reason::TokenMissing, 0),
            Error::Token(TokenError::Malformed) => (Reason::TokenMalformed, 0),
            Error::Token(TokenError::NotIssued) => (Reason::TokenNotIssued, 0),
            Error::Token(TokenError::Expired) => (Reason::TokenExpired, 0),
            Error::Token(TokenError::Revoked) => (Reason::TokenRevoked, 0),
            Error::Token(TokenError::Unsigned { challenge }) => (Reason::Unsigned, *challenge),
            Error::Token(TokenError::Misused) => (Reason::PassMisused, 0),
            Error::Token(TokenError::Stale { challenge, is_onward }) => {
                (if *is_onward { Reason::OnwardPassStale } else { Reason::PassStale }, *challenge)
            }
            Error::Forbidden(scope) => (Reason::Forbidden, *scope as u64),
            Error::Malformed(_) => (Reason::Malformed, 0),
            Error::OtherLedger => (Reason::OtherLedger, 0),
            Error::Unreachable(_) => (Reason::Unreachable, 0),
            Error::BadReply(_) => (Reason::BadReply, 0),
        };
        let microseconds = |wait: Duration| wait.as_micros().try_into().unwrap_or(u64::MAX);
        Self {
            reason: reason.into(),
            message: error.to_string(),
            retry_after_us: error.retry_after().map(microseconds),
            subject,
            nonce: if let Error::Refused(Refusal::NonceGap(id)) = error { id.nonce.0 } else { 0 },
            epoch: match error {
                Error::Refused(
                    Refusal::Elsewhere(Home { epoch, .. }) | Refusal::Pruned(Cursor { epoch, .. }),
                ) => epoch.0,
                _ => 0,
            },
            ledger: match error {
                Error::Refused(Refusal::Pruned(kept)) => kept.mark.map(|it| it.0),
                _ => None,
            },
        }
    }
}

fn reason_for(refusal: Refusal) -> (Reason, u64) {
    match refusal {
        Refusal::NotLeader(seat) => (Reason::NotLeader, seat.get()),
        Refusal::NoMajority => (Reason::NoMajority, 0),
        Refusal::CatchingUp => (Reason::CatchingUp, 0),
        Refusal::NeedsOperator => (Reason::CatchingUp, 1),
        Refusal::NeedsUpgrade => (Reason::CatchingUp, 2),
        Refusal::HistoryIncomplete => (Reason::HistoryIncomplete, 0),
        Refusal::Overloaded { cause: Overload::Queue, .. } => (Reason::QueueFull, 0),
        Refusal::Overloaded { cause: Overload::BlockFull, .. } => (Reason::BlockFull, 0),
        Refusal::Overloaded { cause: Overload::Unanchored, .. } => (Reason::ProvingBehind, 0),
        Refusal::Overloaded { cause: Overload::Disk, .. } => (Reason::DiskFull, 0),
        Refusal::NonceGap(id) => (Reason::NonceGap, id.payer.get()),
        Refusal::NotYet => (Reason::NotYet, 0),
        Refusal::Elsewhere(home) => (Reason::Elsewhere, home.shard.get()),
        Refusal::Moving => (Reason::Moving, 0),
        Refusal::NotKept => (Reason::NotKept, 0),
        Refusal::Pruned(kept) => (Reason::Pruned, kept.place.height.0),
        Refusal::Earlier => (Reason::Earlier, 0),
        Refusal::Flawed(Flaw::NoSuchShard) => (Reason::NoSuchShard, 0),
        Refusal::Flawed(Flaw::BatchSize) => (Reason::BatchSize, 0),
        // The schema has no way to submit evidence, so it needs no reason of its own.
        Refusal::Flawed(Flaw::Signature | Flaw::Evidence(_)) => (Reason::BadSignature, 0),
        Refusal::Flawed(Flaw::NotOperator) => (Reason::NotOperator, 0),
        Refusal::Flawed(Flaw::WeakKey) => (Reason::WeakKey, 0),
        Refusal::NoSuchAccount(account) => (Reason::NoSuchAccount, account.get()),
        Refusal::NotOwner(account) => (Reason::NotOwner, account.get()),
        Refusal::ZeroAmount => (Reason::ZeroAmount, 0),
        Refusal::TooLarge => (Reason::TooLarge, 0),
        Refusal::NoSuchRecord => (Reason::NoSuchRecord, 0),
        Refusal::TooOld => (Reason::TooOld, 0),
        Refusal::Amendment(error) => (Reason::BadAmendment, error as u64),
        Refusal::WrongRole => (Reason::WrongRole, 0),
        Refusal::Unsupported => (Reason::Unsupported, 0),
    }
}

/// A failure that cannot be understood is [`Error::Unknown`], which promises nothing.
impl From<proto::Failure> for Error {
    fn from(failure: proto::Failure) -> Self {
        understand(failure).unwrap_or(Self::Unknown)
    }
}

fn understand(failure: proto::Failure) -> Result<Error, Malformed> {
    let subject = failure.subject;
    let retry_after = Duration::from_micros(failure.retry_after_us());
    let overloaded = |cause| Refusal::Overloaded { cause, retry_after }.into();
    Ok(match failure.reason() {
        Reason::Unknown => Error::Unknown,
        Reason::Unreachable => Error::Unreachable(failure.message),
        Reason::BadReply => Error::BadReply(failure.message),
        Reason::Malformed => Malformed(failure.message).into(),
        Reason::OtherLedger => Error::OtherLedger,
        Reason::TokenMissing => TokenError::Missing.into(),
        Reason::TokenMalformed => TokenError::Malformed.into(),
        Reason::TokenNotIssued => TokenError::NotIssued.into(),
        Reason::TokenExpired => TokenError::Expired.into(),
        Reason::TokenRevoked => TokenError::Revoked.into(),
        Reason::Unsigned => TokenError::Unsigned { challenge: subject }.into(),
        Reason::PassMisused => TokenError::Misused.into(),
        Reason::PassStale => TokenError::Stale { challenge: subject, is_onward: false }.into(),
        Reason::OnwardPassStale => TokenError::Stale { challenge: subject, is_onward: true }.into(),
        Reason::Forbidden => Error::Forbidden(match subject {
            0 => Scope::Read,
            1 => Scope::Pay,
            3 => Scope::Heal,
            _ => Scope::Operate,
        }),
        Reason::NotLeader => Refusal::NotLeader(number(subject)?).into(),
        Reason::NoMajority => Refusal::NoMajority.into(),
        Reason::CatchingUp if subject == 1 => Refusal::NeedsOperator.into(),
        Reason::CatchingUp if subject == 2 => Refusal::NeedsUpgrade.into(),
        Reason::CatchingUp => Refusal::CatchingUp.into(),
        Reason::HistoryIncomplete => Refusal::HistoryIncomplete.into(),
        Reason::QueueFull => overloaded(Overload::Queue),
        Reason::BlockFull => overloaded(Overload::BlockFull),
        Reason::ProvingBehind => overloaded(Overload::Unanchored),
        Reason::DiskFull => overloaded(Overload::Disk),
        Reason::NonceGap => {
            let id = OrderId { payer: number(subject)?, nonce: Nonce(failure.nonce) };
            Refusal::NonceGap(id).into()
        }
        Reason::NotYet => Refusal::NotYet.into(),
        Reason::Elsewhere => {
            Refusal::Elsewhere(Home { shard: number(subject)?, epoch: Epoch(failure.epoch) }).into()
        }
        Reason::Moving => Refusal::Moving.into(),
        Reason::NotKept => Refusal::NotKept.into(),
        Reason::Pruned => {
            let kept = Cursor::at(Epoch(failure.epoch), Height(subject));
            Refusal::Pruned(Cursor { mark: failure.ledger.map(Mark), ..kept }).into()
        }
        Reason::Earlier => Refusal::Earlier.into(),
        Reason::NoSuchShard => Refusal::Flawed(Flaw::NoSuchShard).into(),
        Reason::BatchSize => Refusal::Flawed(Flaw::BatchSize).into(),
        Reason::BadSignature => Refusal::Flawed(Flaw::Signature).into(),
        Reason::NotOperator => Refusal::Flawed(Flaw::NotOperator).into(),
        Reason::WeakKey => Refusal::Flawed(Flaw::WeakKey).into(),
        Reason::NoSuchAccount => Refusal::NoSuchAccount(number(subject)?).into(),
        Reason::NotOwner => Refusal::NotOwner(number(subject)?).into(),
        Reason::ZeroAmount => Refusal::ZeroAmount.into(),
        Reason::TooLarge => Refusal::TooLarge.into(),
        Reason::NoSuchRecord => Refusal::NoSuchRecord.into(),
        Reason::TooOld => Refusal::TooOld.into(),
        Reason::BadAmendment => {
            let error = AmendmentError::ALL.into_iter().find(|&it| it as u64 == subject);
            Refusal::from(error.ok_or_else(|| Malformed("there is no such subject".into()))?).into()
        }
        Reason::Unsupported => Refusal::Unsupported.into(),
        Reason::WrongRole => Refusal::WrongRole.into(),
    })
}
