//! What an account is called: a hash of its custodian's name for it, or a label under its parent.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Account, AccountId, AccountName};

/// What an account can be found by, besides its number. Members keep it unique within its bucket.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum Name {
    /// It has only its number.
    #[default]
    None,
    /// Any officer can give an account any such name.
    Hashed(AccountName),
    /// It is a sub-account. Only its parent's owner can give it this name.
    Child {
        /// The slot of its parent, in the same bucket, in little-endian bytes. A number would be aligned,
        /// and so would add to every account that is not plain.
        parent_slot: [u8; 4],
        /// What tells it from its parent's other sub-accounts.
        label: Label,
    },
}

impl Name {
    /// The name of the sub-account of `parent` that has `label`.
    pub fn child(parent: AccountId, label: Label) -> Self {
        Self::Child { parent_slot: parent.slot().to_le_bytes(), label }
    }

    /// The hash, if it is one.
    pub fn hashed(self) -> Option<AccountName> {
        if let Self::Hashed(name) = self { Some(name) } else { None }
    }
}

impl From<Option<AccountName>> for Name {
    fn from(name: Option<AccountName>) -> Self {
        name.map_or(Self::None, Self::Hashed)
    }
}

impl Account {
    /// The parent and the label of this account, which has the number `id`, if it is a sub-account.
    pub fn parent(&self, id: AccountId) -> Option<(AccountId, Label)> {
        let Name::Child { parent_slot, label } = self.terms.name else { return None };
        Some((id.bucket().account(u32::from_le_bytes(parent_slot)).ok()?, label))
    }
}

/// A sub-account's own part of its name, padded with zero bytes.
#[derive(Clone, Copy, derive_more::Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
#[debug("{self}")]
pub struct Label([u8; Self::MAX_BYTES]);

impl Label {
    /// The longest label. With its parent's slot, it is as large as an [`AccountName`].
    pub const MAX_BYTES: usize = 12;

    const RULE: &str = "a label has 1 to 12 ASCII letters, digits and `._:@+=-`, and begins with a \
                        letter or a digit";
}

/// Whether `text` has the characters of a name. They have one spelling, and need no escape in a path.
pub fn is_spelled_as_a_name(text: &str) -> bool {
    let is_legal = |letter: u8| letter.is_ascii_alphanumeric() || b"._:@+=-".contains(&letter);
    text.starts_with(|first: char| first.is_ascii_alphanumeric()) && text.bytes().all(is_legal)
}

impl AccountName {
    /// The longest name.
    const MAX_BYTES: usize = 128;

    /// The name that a caller writes as `text`, if that can be one.
    pub fn parse(text: &str) -> Option<Self> {
        let is_name = text.len() <= Self::MAX_BYTES && is_spelled_as_a_name(text);
        is_name.then(|| Self::of(text.as_bytes()))
    }
}

impl FromStr for Label {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [0; Self::MAX_BYTES];
        let start = bytes.get_mut(..text.len()).filter(|_| is_spelled_as_a_name(text));
        start.ok_or(Self::RULE)?.copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}

impl BorshDeserialize for Label {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = <[u8; Self::MAX_BYTES]>::deserialize_reader(reader)?;
        String::from_utf8_lossy(&bytes).trim_end_matches('\0').parse().map_err(io::Error::other)
    }
}
