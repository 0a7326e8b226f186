//! A shard's whole state, as its members hold it.

mod executor;
mod overlay;
mod residents;
mod scan;
mod snapshot;
mod table;
mod trees;

use std::io;

use borsh::BorshDeserialize;

pub(crate) use self::overlay::Overlay;
pub use self::{
    executor::*, overlay::Touched, residents::*, scan::*, snapshot::*, table::*, trees::*,
};
use crate::{
    Account, AccountId, Accounts, BUCKETS, Block, Books, BucketId, BucketMap, Checked, Debts,
    Flaws, Genesis, Hash, Height, OpenBlock, Piece, ShardId, Summary, ThisThread, Threads, Void,
    Witness,
};

/// The accounts, their trees, and the open block on top. A member works the two halves on two
/// threads. Here they are worked in turn.
#[derive(Clone, Debug)]
pub struct State {
    executor: Executor,
    trees: Trees,
}

/// A block, and what a verifier needs in order to execute it again.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The block.
    pub block: Block,
    /// The prior state that it looked at.
    pub witness: Witness,
    /// Which of its inputs had bad signatures or evidence.
    pub flaws: Flaws,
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
    /// An account does not come after the one before, in tree order.
    #[error("account {0} is out of order, or appears twice")]
    Unordered(AccountId),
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
        Self::origin_from_table(shard, map, table_of(accounts)?, &ThisThread)
    }

    /// The state that `shard` starts from, hashed on `threads`.
    pub fn origin_from_table(
        shard: ShardId,
        map: BucketMap,
        accounts: AccountTable,
        threads: &dyn Threads,
    ) -> Result<Self, StateError> {
        let mut books = Books::origin(shard, map);
        for (bucket, residents) in BucketId::first(BUCKETS).zip(&accounts.0) {
            for (slot, account) in residents.with_terms() {
                let id = bucket.account(slot).expect("a resident has a number");
                Debts::inherit(&mut books.debts, id, &account);
            }
        }
        Self::build(books, accounts, threads, Hashes::Kept)
    }

    /// The state of a shard that starts with no account.
    pub fn empty(shard: ShardId, map: BucketMap) -> Self {
        Self::origin(shard, map, []).expect("nothing is a state")
    }

    /// The state with these books and accounts. Every hash is computed afresh, so comparing its
    /// [`summary`](Self::summary) with an anchored header checks all of it.
    pub fn restore(
        books: Books,
        accounts: impl IntoIterator<Item = (AccountId, Account)>,
    ) -> Result<Self, StateError> {
        Self::from_table(books, table_of(accounts)?, &ThisThread, Hashes::Kept)
    }

    /// [Restores](Self::restore) a state, hashing it on `threads`.
    pub fn from_table(
        books: Books,
        accounts: AccountTable,
        threads: &dyn Threads,
        hashes: Hashes,
    ) -> Result<Self, StateError> {
        let claimed = books.balances;
        let state = Self::build(books, accounts, threads, hashes)?;
        (state.summary().balances == claimed).then_some(state).ok_or(StateError::Balances)
    }

    /// Executes `piece`, sealing the open block first if it would overflow. It fails, changing
    /// nothing, only for a piece that fits no block or that adopts accounts which are not staged.
    pub fn execute(
        &mut self,
        genesis: &Genesis,
        piece: Piece<Checked>,
    ) -> Result<Executed, LeftOut> {
        if let Some(bucket) = self.executor.lacks(&piece) {
            return Err(LeftOut::NotStaged(bucket));
        }
        let overflows = self.executor.overflows(genesis, &piece);
        let sealed = if overflows { self.seal(genesis) } else { None };
        Ok(Executed { sealed, voids: self.executor.execute(genesis, piece)? })
    }

    /// Takes in some accounts of a bucket that is yet to be adopted.
    pub fn stage(&mut self, parcel: &Parcel) -> Result<(), Spoiled> {
        self.executor.stage(parcel)
    }

    /// Closes the open block, unless it is empty, hashes it, and opens the next.
    pub fn seal(&mut self, genesis: &Genesis) -> Option<Sealed> {
        let closed = self.executor.close()?;
        let commitment = self.trees.commit(&ThisThread, genesis, &closed, Hash::EMPTY);
        Some(self.executor.finish(closed, commitment))
    }

    /// The state at the last seal.
    pub fn sealed(&self) -> &Snapshot {
        self.executor.closed()
    }

    /// The summary at the last seal.
    pub fn summary(&self) -> &Summary {
        self.trees.summary()
    }

    /// The block that is growing.
    pub fn open(&self) -> &OpenBlock {
        self.executor.open()
    }

    /// The two halves.
    pub fn split(self) -> (Executor, Trees) {
        (self.executor, self.trees)
    }

    fn build(
        books: Books,
        accounts: AccountTable,
        threads: &dyn Threads,
        hashes: Hashes,
    ) -> Result<Self, StateError> {
        if books.height == Height(u64::MAX) {
            return Err(StateError::Height);
        }
        let (sealed, trees) = Trees::build(books, accounts, threads, hashes)?;
        Ok(Self { executor: Executor::new(sealed), trees })
    }
}

fn table_of(
    accounts: impl IntoIterator<Item = (AccountId, Account)>,
) -> Result<AccountTable, StateError> {
    let mut table = AccountTable::default();
    accounts.into_iter().try_for_each(|(id, account)| table.add(id, account))?;
    Ok(table)
}

/// Accounts as they stand now, with the open block.
impl Accounts for State {
    fn account(&self, id: AccountId) -> Option<Account> {
        self.executor.account(id)
    }
}

/// Reads what a [`Snapshot`] wrote.
impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut accounts = AccountTable::default();
        let books = accounts.read_snapshot(reader)?;
        Self::from_table(books, accounts, &ThisThread, Hashes::Kept).map_err(io::Error::other)
    }
}
