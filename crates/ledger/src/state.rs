//! A shard's whole state, as its members hold it.

use std::{collections::BTreeMap, io};

use borsh::BorshDeserialize;
use kedge_merkle::Tree;

use crate::{
    Account, AccountId, Accounts, Amount, Block, BlockFull, Books, BucketId, BucketMap,
    BucketSummary, BucketWitness, Change, Checked, Format, Genesis, Height, OpenBlock, Piece,
    ShardId, Snapshot, Summary, Touched, Void, Witness,
};

/// The state at the last seal, its trees, and the open block on top.
#[derive(Clone, derive_more::Debug)]
pub struct State {
    sealed: Snapshot,
    summary: Summary,
    #[debug(skip)]
    account_trees: BTreeMap<BucketId, Tree>,
    #[debug(skip)]
    bucket_tree: Tree,
    open: OpenBlock,
}

/// A block, and what a verifier needs in order to execute it again.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The block.
    pub block: Block,
    /// The prior state that it looked at.
    pub witness: Witness,
}

/// What came of executing a piece.
#[derive(Debug)]
pub struct Executed {
    /// The block that had to be sealed first, because the piece did not fit in it.
    pub sealed: Option<Sealed>,
    /// The parts that had no effect.
    pub voids: Vec<Void>,
}

/// Why some accounts are not a shard's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    /// An account is in a bucket that another shard holds.
    #[error("account {0} belongs on another shard")]
    Elsewhere(AccountId),
    /// An account is there twice.
    #[error("account {0} appears twice")]
    Repeated(AccountId),
    /// The balances overflow, or are not what the books say.
    #[error("the balances do not add up")]
    Balances,
    /// Nothing could follow it.
    #[error("the height is out of range")]
    Height,
}

impl State {
    /// The state that `shard` starts from.
    pub fn origin(
        shard: ShardId,
        map: BucketMap,
        accounts: impl IntoIterator<Item = (AccountId, Account)>,
    ) -> Result<Self, StateError> {
        let books =
            Books { shard, height: Height(0), map, channels: Vec::new(), balances: Amount::ZERO };
        Self::build(books, accounts)
    }

    /// The state with these books and accounts. Every hash is computed afresh, so comparing its
    /// [`summary`](Self::summary) with an anchored header checks all of it.
    pub fn restore(
        books: Books,
        accounts: impl IntoIterator<Item = (AccountId, Account)>,
    ) -> Result<Self, StateError> {
        let claimed = books.balances;
        let state = Self::build(books, accounts)?;
        (state.summary.balances == claimed).then_some(state).ok_or(StateError::Balances)
    }

    /// Executes `piece`, sealing the open block first if it would overflow. It fails, changing
    /// nothing, only for a piece that would overflow even an empty block.
    pub fn execute(
        &mut self,
        genesis: &Genesis,
        piece: Piece<Checked>,
    ) -> Result<Executed, BlockFull> {
        let (size, limit) = (piece.size(), genesis.limits.block());
        if !size.fits(limit) {
            return Err(BlockFull);
        }
        let overflows = !(self.open.size() + size).fits(limit);
        let sealed = if overflows { self.seal(genesis) } else { None };
        let voids = self.open.execute(genesis, &self.sealed, piece)?;
        Ok(Executed { sealed, voids })
    }

    /// Closes the open block, unless it is empty, and opens the next.
    pub fn seal(&mut self, genesis: &Genesis) -> Option<Sealed> {
        if self.open.pieces.is_empty() {
            return None;
        }
        let touched: Vec<Touched> = self.open.touched().copied().collect();
        let groups = || touched.chunk_by(|left, right| left.id.bucket() == right.id.bucket());
        let prior_buckets: Vec<_> =
            groups().map(|it| it[0].id.bucket()).map(|id| (id, self.bucket_summary(id))).collect();
        let witness = Witness {
            books: self.sealed.books.clone(),
            accounts: touched.iter().map(|account| (account.id, account.before)).collect(),
            buckets: groups().map(|group| self.witness_bucket(group)).collect(),
            proof: self.bucket_tree.multiproof(prior_buckets.iter().map(|it| it.0.position())),
        };

        let leaves: Vec<_> = groups().filter_map(|group| self.update_bucket(group)).collect();
        self.bucket_tree.update(leaves.iter().map(|(id, it)| (id.position(), it.leaf())));
        let header = self.open.header(genesis, self.bucket_tree.root());
        let next = OpenBlock::after(&self.open.books, header.state.root());
        let OpenBlock { books, pieces, records, stamps, .. } =
            std::mem::replace(&mut self.open, next);
        let prior = std::mem::replace(&mut self.sealed.books, books);
        self.summary = header.state;

        let block = Block {
            header,
            pieces,
            records,
            stamps,
            changes: touched.iter().filter_map(change).collect(),
            prior_buckets,
            prior_channels: prior.channels,
            prior_balances: prior.balances,
        };
        Some(Sealed { block, witness })
    }

    /// The state at the last seal.
    pub fn sealed(&self) -> &Snapshot {
        &self.sealed
    }

    /// The summary at the last seal.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// The block that is growing.
    pub fn open(&self) -> &OpenBlock {
        &self.open
    }

    fn build(
        mut books: Books,
        accounts: impl IntoIterator<Item = (AccountId, Account)>,
    ) -> Result<Self, StateError> {
        if books.height == Height(u64::MAX) {
            return Err(StateError::Height);
        }
        let mut sealed = Snapshot::empty(books.clone());
        let mut totals = BTreeMap::<BucketId, u64>::new();
        books.balances = Amount::ZERO;
        for (id, account) in accounts {
            if books.map.shard_of(id) != books.shard {
                return Err(StateError::Elsewhere(id));
            }
            if sealed.account(id).is_some() {
                return Err(StateError::Repeated(id));
            }
            books.balances =
                books.balances.checked_add(account.balance).ok_or(StateError::Balances)?;
            *totals.entry(id.bucket()).or_default() += account.balance.0;
            sealed.bucket_mut(id.bucket()).accounts.set(id.slot(), Some(account));
        }
        sealed.books = books;

        let mut account_trees = BTreeMap::new();
        for (id, total) in totals {
            let bucket = sealed.bucket_mut(id);
            let tree = bucket.tree();
            bucket.summary = Some(BucketSummary { root: tree.root(), total: Amount(total) });
            account_trees.insert(id, tree);
        }
        let bucket_tree = sealed.bucket_tree();
        let summary = sealed.books.summary(bucket_tree.root());
        let open = OpenBlock::after(&sealed.books, summary.root());
        Ok(Self { sealed, summary, account_trees, bucket_tree, open })
    }

    fn bucket_summary(&self, id: BucketId) -> Option<BucketSummary> {
        self.sealed.bucket(id)?.summary
    }

    fn witness_bucket(&self, group: &[Touched]) -> BucketWitness {
        let (id, slots) = (group[0].id.bucket(), group.iter().map(|account| account.id.slot()));
        BucketWitness {
            total: self.bucket_summary(id).map_or(Amount::ZERO, |summary| summary.total),
            proof: match self.account_trees.get(&id) {
                Some(tree) => tree.multiproof(slots),
                None => Tree::default().multiproof(slots),
            },
        }
    }

    /// Writes the changed accounts of one bucket through, and gives its summary if there were any.
    fn update_bucket(&mut self, group: &[Touched]) -> Option<(BucketId, BucketSummary)> {
        let changed = || group.iter().filter(|account| account.before != account.after);
        let id = changed().next()?.id.bucket();
        let tree = self.account_trees.entry(id).or_default();
        tree.update(changed().map(|it| (it.id.slot(), Account::leaf_of(it.after))));

        let bucket = self.sealed.bucket_mut(id);
        changed().for_each(|account| bucket.accounts.set(account.id.slot(), account.after));
        let total = bucket.summary.map_or(Amount::ZERO, |summary| summary.total);
        let total = Touched::total_after(total, group).expect("a total covers its accounts");
        Some((id, *bucket.summary.insert(BucketSummary { root: tree.root(), total })))
    }
}

/// Accounts as they stand now, with the open block.
impl Accounts for State {
    fn account(&self, id: AccountId) -> Option<Account> {
        match self.open.touched.get(&id.tree_order()) {
            Some(touched) => touched.after,
            None => self.sealed.account(id),
        }
    }
}

/// Reads what a [`Snapshot`] wrote.
impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (books, count) = <(Books, u64)>::deserialize_reader(reader)?;
        let (mut previous, mut failure) = (None, None);
        let mut read = || {
            let (id, account) = <(AccountId, Account)>::deserialize_reader(reader)?;
            if previous.replace(id.tree_order()) > Some(id.tree_order()) {
                return Err(io::Error::other("the accounts are not in tree order"));
            }
            Ok((id, account))
        };
        let accounts = (0..count).map_while(|_| read().map_err(|it| failure = Some(it)).ok());
        let state = Self::restore(books, accounts);
        failure.map_or(state.map_err(io::Error::other), Err)
    }
}

impl Touched {
    /// A bucket's total once the accounts in `group` have changed, unless that is out of range.
    pub fn total_after(total: Amount, group: &[Self]) -> Option<Amount> {
        let mut before = group.iter().filter_map(|account| account.before);
        let mut after = group.iter().filter_map(|account| account.after);
        let others = before.try_fold(total, |sum, account| sum.checked_sub(account.balance))?;
        after.try_fold(others, |sum, account| sum.checked_add(account.balance))
    }
}

fn change(touched: &Touched) -> Option<Change> {
    let before = touched.before.map(|account| account.standing());
    Some(Change { id: touched.id, before, after: touched.after?.standing() })
}
