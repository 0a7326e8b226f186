//! Hashing a shard's accounts as they pass by, with one bucket in memory at a time.

use std::{io, mem};

use borsh::BorshDeserialize;

use crate::{
    Account, AccountId, Amount, Books, BucketId, BucketSummary, Debts, Hash, Residents, Snapshot,
    StateError, Summary,
};

/// Whatever wants to see the accounts of a [`Scan`]. Nothing vouches for them until that has ended.
pub trait BucketSink: Send + 'static {
    /// Takes a bucket that has accounts, with their root and total.
    fn take(&mut self, bucket: BucketId, accounts: &Residents, summary: BucketSummary);
}

impl BucketSink for () {
    fn take(&mut self, _: BucketId, _: &Residents, _: BucketSummary) {}
}

impl<A: BucketSink, B: BucketSink> BucketSink for (A, B) {
    fn take(&mut self, bucket: BucketId, accounts: &Residents, summary: BucketSummary) {
        self.0.take(bucket, accounts, summary);
        self.1.take(bucket, accounts, summary);
    }
}

/// Takes a shard's accounts in tree order, and gives each bucket to a sink.
#[derive(Debug)]
pub struct Scan<S> {
    /// The books and the buckets' summaries, with no accounts.
    outline: Snapshot,
    balances: Amount,
    last: Option<AccountId>,
    /// The accounts so far of the last one's bucket.
    bucket: Residents,
    sink: S,
}

/// A shard's books, and the summary that they and its accounts hash to. Only a [`Scan`] makes one.
#[derive(Clone, Debug)]
pub struct Scanned {
    books: Books,
    summary: Summary,
}

impl<S: BucketSink> Scan<S> {
    /// Begins with the books that the accounts are said to belong to.
    pub fn new(books: Books, sink: S) -> Self {
        let (outline, bucket) = (Snapshot::empty(books), Residents::default());
        Self { outline, balances: Amount::ZERO, last: None, bucket, sink }
    }

    /// Scans what a [`Snapshot`] wrote.
    pub fn read(
        reader: &mut impl io::Read,
        new_sink: impl FnOnce(&Books) -> S,
    ) -> io::Result<(Scanned, S)> {
        let (books, count) = <(Books, u64)>::deserialize_reader(reader)?;
        let sink = new_sink(&books);
        let mut scan = Self::new(books, sink);
        for _ in 0..count {
            let (id, account) = BorshDeserialize::deserialize_reader(reader)?;
            scan.push(id, account).map_err(io::Error::other)?;
        }
        scan.finish().map_err(io::Error::other)
    }

    /// Takes the next account.
    pub fn push(&mut self, id: AccountId, account: Account) -> Result<(), StateError> {
        if self.last.is_some_and(|last| last.tree_order() >= id.tree_order()) {
            return Err(StateError::Unordered(id));
        }
        if !self.outline.books.holds(id.bucket()) {
            return Err(StateError::Elsewhere(id));
        }
        if self.last.is_some_and(|last| last.bucket() != id.bucket()) {
            self.end_bucket()?;
        }
        self.bucket.set(id.slot(), Some(account));
        self.last = Some(id);
        Ok(())
    }

    /// Takes the next account that a shard starts with, whose books count what it has been lent.
    pub fn push_first(&mut self, id: AccountId, account: Account) -> Result<(), StateError> {
        Debts::inherit(&mut self.outline.books.debts, id, &account);
        self.push(id, account)
    }

    /// Ends it, and gives back the sink.
    pub fn finish(mut self) -> Result<(Scanned, S), StateError> {
        self.end_bucket()?;
        let summary = Summary { balances: self.balances, ..self.outline.summary() };
        Ok((Scanned { books: self.outline.books, summary }, self.sink))
    }

    fn end_bucket(&mut self) -> Result<(), StateError> {
        let Some(id) = self.last.map(AccountId::bucket) else { return Ok(()) };
        let accounts = mem::take(&mut self.bucket);
        let total = accounts.total().ok_or(StateError::Balances)?;
        self.balances = self.balances.checked_add(total).ok_or(StateError::Balances)?;
        let summary = BucketSummary { root: accounts.tree().root(), total };
        self.outline.bucket_mut(id).summary = Some(summary);
        self.sink.take(id, &accounts, summary);
        Ok(())
    }
}

impl Scanned {
    /// The books, as they were given.
    pub fn books(&self) -> &Books {
        &self.books
    }

    /// The summary. Its sum of the balances is that of the accounts, whatever the books say.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Whether the books and every account are those that the state root `root` commits to.
    pub fn has_root(&self, root: Hash) -> bool {
        self.summary.root() == root && self.books.balances == self.summary.balances
    }
}
