//! Tills, through which a request spends the money of an account in another bucket.

use crate::{Account, AccountId, AccountName, BucketId};

/// An account of a custodian's that keeps some of another account's money in one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Till {
    /// Whose money it keeps.
    pub source: AccountId,
    /// Whether it lends to overdrafts. If not, it pays exchanges.
    pub is_for_credit: bool,
}

impl Till {
    /// The middle of a till's name. A caller's name is a hash, and so never has it.
    const TAG: [u8; 8] = *b"\0a till\0";

    /// The till that has this name, if it is a till's.
    pub fn named(AccountName(name): AccountName) -> Option<Self> {
        let number = u128::from_be_bytes(name) as u64;
        let source = AccountId::new(number << 24 >> 24).ok()?;
        (name[2..10] == Self::TAG).then_some(Self { source, is_for_credit: name[10] == 1 })
    }

    /// The till's name in `bucket`.
    pub fn name_in(self, bucket: BucketId) -> AccountName {
        let mut name = u128::from(self.source.get()).to_be_bytes();
        name[2..10].copy_from_slice(&Self::TAG);
        name[10] = self.is_for_credit.into();
        AccountName(name).in_bucket(bucket)
    }
}

impl Account {
    /// The till that it is, if it has such a name. Only an officer or the operator can give one.
    pub fn till(&self) -> Option<Till> {
        self.terms.name.hashed().and_then(Till::named)
    }
}
