//! Accounts as they are read from a file or a stream, before they are hashed into a state.

use std::io;

use borsh::BorshDeserialize;

use crate::{
    Account, AccountId, BUCKETS, Books, BucketId, BucketSummary, Residents, Snapshot, StateError,
    Summary,
};

/// Accounts by bucket. Nothing vouches for them until they have become a [`State`](crate::State).
#[derive(Clone, Debug)]
pub struct AccountTable(pub(crate) Vec<Residents>);

impl Default for AccountTable {
    fn default() -> Self {
        Self(vec![Residents::default(); BUCKETS])
    }
}

impl AccountTable {
    /// The accounts of one bucket.
    pub fn bucket_mut(&mut self, id: BucketId) -> &mut Residents {
        &mut self.0[id.index()]
    }

    /// Adds an account, unless there is one with its number.
    pub fn add(&mut self, id: AccountId, account: Account) -> Result<(), StateError> {
        let bucket = self.bucket_mut(id.bucket());
        if bucket.get(id.slot()).is_some() {
            return Err(StateError::Repeated(id));
        }
        bucket.set(id.slot(), Some(account));
        Ok(())
    }

    /// Hashes each bucket that has accounts. It fails if a bucket's balances overflow.
    pub fn summaries(&self) -> Option<Vec<(BucketId, BucketSummary)>> {
        let occupied = BucketId::first(BUCKETS).zip(&self.0).filter(|(_, it)| it.count() > 0);
        let hash =
            |it: &Residents| Some(BucketSummary { root: it.tree().root(), total: it.total()? });
        occupied.map(|(id, accounts)| Some((id, hash(accounts)?))).collect()
    }

    /// Adds the accounts that a [`Snapshot`] wrote, and gives its books.
    pub fn read_snapshot(&mut self, reader: &mut impl io::Read) -> io::Result<Books> {
        let (books, count) = <(Books, u64)>::deserialize_reader(reader)?;
        let mut previous = None;
        for _ in 0..count {
            let (id, account) = <(AccountId, Account)>::deserialize_reader(reader)?;
            if previous.replace(id.tree_order()) > Some(id.tree_order()) {
                return Err(io::Error::other("the accounts are not in tree order"));
            }
            self.add(id, account).map_err(io::Error::other)?;
        }
        Ok(books)
    }
}

impl Books {
    /// The summary of the state that has these books, and buckets with these `summaries`.
    pub fn summary_over(self, summaries: &[(BucketId, BucketSummary)]) -> Summary {
        let mut snapshot = Snapshot::empty(self);
        summaries.iter().for_each(|&(id, it)| snapshot.bucket_mut(id).summary = Some(it));
        snapshot.summary()
    }
}
