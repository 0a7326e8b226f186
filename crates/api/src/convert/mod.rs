//! Between the ledger's types and the schema's messages.

mod bulk;
mod encoded;
mod orders;
mod records;
mod replies;
mod requests;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kedge_ledger::{Account, AccountId, BadNumber, DecodeError, at_most, formats};
use kedge_service::Cursor;
pub use replies::{MaybeBalance, MaybeRequests};

/// A message that follows the schema's syntax and not its rules.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub String);

impl Malformed {
    /// For a statement of an account that has moved, from a cursor that names none of its homes.
    pub fn homeless(account: AccountId, from: Cursor) -> Self {
        Self(format!(
            "account {account} has moved, and {from} does not say in which of its homes it is; \
             go on from the `next` of a page of its statement, or begin again at 0.0"
        ))
    }
}

impl From<DecodeError> for Malformed {
    fn from(error: DecodeError) -> Self {
        Self(error.to_string())
    }
}

/// Some of a snapshot's accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountChunk(
    #[borsh(deserialize_with = "at_most::<{ AccountChunk::MAX }, _>")] pub Vec<(AccountId, Account)>,
);

impl AccountChunk {
    /// The most accounts in one.
    pub const MAX: usize = 4096;
}

formats!(AccountChunk = "account-chunk");

/// An account, shard or seat, if `raw` is in range.
pub fn number<T: TryFrom<u64, Error = BadNumber>>(raw: impl Into<u64>) -> Result<T, Malformed> {
    T::try_from(raw.into()).map_err(|error| Malformed(error.to_string()))
}

/// Converts a field that must be there.
pub fn required<M, T>(field: Option<M>, name: &str) -> Result<T, Malformed>
where
    T: TryFrom<M, Error = Malformed>,
{
    field.ok_or_else(|| missing(name))?.try_into()
}

/// Converts a list of at most `limit` items.
pub fn list<M, T>(
    items: Vec<M>,
    (name, limit): (&str, usize),
    convert: impl FnMut(M) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    if items.len() > limit {
        return Err(Malformed(format!("`{name}` has {} items; the limit is {limit}", items.len())));
    }
    items.into_iter().map(convert).collect()
}

fn optional<M, T: TryFrom<M, Error = Malformed>>(field: Option<M>) -> Result<Option<T>, Malformed> {
    field.map(T::try_from).transpose()
}

fn missing(name: &str) -> Malformed {
    Malformed(format!("`{name}` is missing, or of a kind that this version does not know"))
}

fn exactly<const LENGTH: usize>(bytes: &[u8], name: &str) -> Result<[u8; LENGTH], Malformed> {
    let wrong = |_| Malformed(format!("`{name}` must be {LENGTH} bytes, not {}", bytes.len()));
    bytes.try_into().map_err(wrong)
}

fn copy(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}

fn each<T, M: From<T>>(items: Vec<T>) -> Vec<M> {
    items.into_iter().map(M::from).collect()
}
