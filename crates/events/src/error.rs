//! Why the stream cannot go on. No error makes a reader pass over an event.

use kedge_ledger::ShardId;
use kedge_service::Refusal;

/// Why there are no events to give. A reader stays where it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The text says no place to start.
    #[error(
        "the start must be an event's `id`, a page's `next`, `beginning`, `now`, a date, or a time \
         such as 2027-01-31T09:30:00Z"
    )]
    Unreadable,
    /// The cursor is well formed, and this ledger did not give it out.
    #[error("that cursor is another ledger's, or is from before a restore")]
    OtherLedger,
    /// The next events, or the debit behind the next credit, are in blocks that are gone for good.
    #[error("the history that the next events need is no longer kept; start from a later time")]
    NotKept,
    /// A member gave a block that does not fit what the main shard has anchored.
    #[error("a block of shard {0} does not agree with the main shard")]
    Disagreement(ShardId),
    /// The ledger did not answer, or refused.
    #[error(transparent)]
    Ledger(kedge_client::Error),
}

impl Error {
    /// Whether the same read may succeed later.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Unreadable | Self::OtherLedger | Self::NotKept => false,
            Self::Disagreement(_) => true,
            Self::Ledger(error) => error.retry_after().is_some(),
        }
    }
}

impl From<kedge_client::Error> for Error {
    fn from(error: kedge_client::Error) -> Self {
        match error {
            kedge_client::Error::Refused(Refusal::NotKept | Refusal::Pruned(_)) => Self::NotKept,
            error => Self::Ledger(error),
        }
    }
}
