//! A shard's state as of one seal, cheap to copy and to carry to another thread.

use std::{io, sync::Arc};

use borsh::BorshSerialize;
use kedge_locality::{WINDOW, prefetch};
use kedge_merkle::Tree;

use crate::{
    Account, AccountId, AccountTable, Accounts, Amount, BUCKETS, Balance, Block, Books, BucketId,
    BucketMap, BucketSummary, Channel, Height, Inclusion, Residents, ShardId, Summary, Touched,
};

/// The books and accounts after some block. Copies share memory until one of them changes.
#[derive(Clone, derive_more::Debug)]
pub struct Snapshot {
    pub(crate) books: Books,
    #[debug(skip)]
    buckets: Arc<Vec<Option<Bucket>>>,
}

#[derive(Clone, Default)]
pub(crate) struct Bucket {
    pub(crate) accounts: Residents,
    pub(crate) summary: Option<BucketSummary>,
}

/// The block is not the one that led to this snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the block does not lead to this state")]
pub struct WrongBlock;

impl Snapshot {
    /// The books alone, with no accounts.
    pub fn empty(books: Books) -> Self {
        Self { books, buckets: Arc::new(vec![None; BUCKETS]) }
    }

    /// Everything but the accounts.
    pub fn books(&self) -> &Books {
        &self.books
    }

    /// Every account, in tree order.
    pub fn accounts(&self) -> impl Iterator<Item = (AccountId, Account)> {
        self.held().flat_map(|(id, bucket)| bucket.accounts.of(id))
    }

    /// The accounts of one bucket.
    pub fn residents(&self, id: BucketId) -> Residents {
        self.bucket(id).map(|bucket| bucket.accounts.clone()).unwrap_or_default()
    }

    /// A copy of every account.
    pub fn table(&self) -> AccountTable {
        AccountTable(BucketId::first(BUCKETS).map(|id| self.residents(id)).collect())
    }

    /// How many accounts one bucket has.
    pub fn population(&self, id: BucketId) -> u32 {
        self.bucket(id).map_or(0, |bucket| bucket.accounts.count())
    }

    /// How many accounts all buckets have.
    pub fn total_population(&self) -> u64 {
        self.buckets.iter().flatten().map(|bucket| u64::from(bucket.accounts.count())).sum()
    }

    /// The summary, from the buckets' own summaries.
    pub fn summary(&self) -> Summary {
        self.books.summary(self.bucket_tree().root())
    }

    /// Steps back to the state before `block`, which must be the last that this includes, and
    /// [have its departed](Block::has_departed).
    pub fn undo(&mut self, block: &Block) -> Result<(), WrongBlock> {
        let header = &block.header;
        let is_last = (header.shard(), header.height()) == (self.books.shard, self.books.height);
        if !is_last || !block.has_departed() {
            return Err(WrongBlock);
        }
        self.books.height.0 = self.books.height.0.checked_sub(1).ok_or(WrongBlock)?;
        self.books.channels.clone_from(&block.prior_channels);
        self.books.balances = block.prior_balances;
        self.books.struck.rewind(self.books.height);
        self.books.strict.take_if(|since| since.0 > self.books.height);
        self.books.undo_loans(&block.records);
        self.books.debts.take_if(|debts| debts.since > self.books.height);
        for change in &block.changes {
            let before = self.account(change.id).and_then(|after| change.undo(after));
            self.bucket_mut(change.id.bucket()).accounts.set(change.id.slot(), before);
        }
        for shift in &block.shifts {
            self.books.map.undo(shift);
            if !self.books.holds(shift.bucket) {
                self.remove(shift.bucket);
            }
        }
        for (hand_over, _, accounts) in block.hand_overs() {
            self.bucket_mut(hand_over.bucket).accounts = accounts.clone();
        }
        for &(id, summary) in &block.prior_buckets {
            self.bucket_mut(id).summary = summary;
        }
        Ok(())
    }

    /// Drops the accounts of every other bucket. It can still be undone, and prove this bucket's balances.
    pub fn keep_accounts_of(&mut self, kept: BucketId) {
        for (index, bucket) in Arc::make_mut(&mut self.buckets).iter_mut().enumerate() {
            if let Some(bucket) = bucket.as_mut().filter(|_| index != kept.index()) {
                bucket.accounts = Residents::default();
            }
        }
    }

    /// An account, with its path to the header. It costs a hash for each account in the bucket.
    pub fn prove_balance(&self, id: AccountId) -> Option<Inclusion<Balance>> {
        let bucket = self.bucket(id.bucket())?;
        let claim = Balance {
            id,
            account: self.account(id)?,
            path: bucket.accounts.tree().path(id.slot()),
            bucket_total: bucket.summary?.total,
        };
        Some(Inclusion { claim, path: self.bucket_tree().path(id.bucket().position()) })
    }

    /// Starts to bring some accounts into the cache. Each step needs what the one before has brought.
    pub(crate) fn prefetch(&self, ids: impl Iterator<Item = AccountId> + Clone) {
        ids.clone().for_each(|id| prefetch(&self.buckets[id.bucket().index()]));
        self.visit(ids.clone(), Residents::prefetch_pages);
        self.visit(ids, Residents::prefetch);
    }

    #[inline]
    fn visit(&self, ids: impl Iterator<Item = AccountId>, visit: impl Fn(&Residents, u32)) {
        for id in ids {
            self.bucket(id.bucket()).inspect(|bucket| visit(&bucket.accounts, id.slot()));
        }
    }

    #[inline]
    pub(crate) fn bucket(&self, id: BucketId) -> Option<&Bucket> {
        self.buckets[id.index()].as_ref()
    }

    pub(crate) fn bucket_mut(&mut self, id: BucketId) -> &mut Bucket {
        Arc::make_mut(&mut self.buckets)[id.index()].get_or_insert_default()
    }

    /// Writes the accounts that a block has changed.
    pub(crate) fn store(&mut self, touched: &[Touched]) {
        for batch in touched.chunks(WINDOW) {
            let ids = batch.iter().map(|account| account.id);
            self.prefetch(ids.clone());
            self.visit(ids, Residents::prefetch_sharers);
            let buckets = Arc::make_mut(&mut self.buckets);
            for account in batch.iter().filter(|it| it.is_changed()) {
                let bucket = buckets[account.id.bucket().index()].get_or_insert_default();
                account.store(&mut bucket.accounts);
            }
        }
    }

    pub(crate) fn remove(&mut self, id: BucketId) -> Residents {
        let bucket = Arc::make_mut(&mut self.buckets)[id.index()].take();
        bucket.map(|bucket| bucket.accounts).unwrap_or_default()
    }

    pub(crate) fn held(&self) -> impl Iterator<Item = (BucketId, &Bucket)> {
        BucketId::first(BUCKETS).filter_map(|id| Some((id, self.bucket(id)?)))
    }

    pub(crate) fn bucket_tree(&self) -> Tree {
        let mut tree = Tree::with_depth(BucketId::TREE_DEPTH);
        let leaf =
            |(id, it): (BucketId, &Bucket)| (id.position(), BucketSummary::leaf_of(it.summary));
        tree.update(self.held().map(leaf));
        tree
    }
}

impl Accounts for Snapshot {
    fn account(&self, id: AccountId) -> Option<Account> {
        self.bucket(id.bucket())?.accounts.get(id.slot())
    }
}

/// The books, the number of accounts, and each with its id. No hash is written: reading it back as
/// a [`State`](crate::State) computes them all afresh.
impl BorshSerialize for Snapshot {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        const BUFFER_BYTES: usize = 32 << 10;
        let count: u64 = self.held().map(|(_, it)| u64::from(it.accounts.count())).sum();
        // The writer may cost a dynamic call for each field.
        let mut buffer = io::BufWriter::with_capacity(BUFFER_BYTES, writer);
        (&self.books, count).serialize(&mut buffer)?;
        self.accounts().try_for_each(|entry| entry.serialize(&mut buffer))?;
        buffer.into_inner().map(drop).map_err(io::IntoInnerError::into_error)
    }
}

impl Books {
    /// The books that `shard` starts with, before its accounts are added up.
    pub fn origin(shard: ShardId, map: BucketMap) -> Self {
        let (channels, struck, strict, debts) = Default::default();
        Self {
            shard,
            height: Height(0),
            map,
            channels,
            balances: Amount::ZERO,
            struck,
            strict,
            debts,
        }
    }

    /// Each channel that has been used, with its path to the header.
    pub fn prove_channels(&self) -> impl Iterator<Item = (ShardId, Inclusion<Channel>)> {
        let tree = self.channel_tree();
        let prove = move |(at, &claim): (u32, &Channel)| {
            (claim.peer, Inclusion { claim, path: tree.path(at) })
        };
        (0..).zip(&self.channels).map(prove)
    }
}
