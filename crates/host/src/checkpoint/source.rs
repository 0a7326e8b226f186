//! A shard's starting accounts, from the node's own file or from a copy of a colleague's.

use std::{
    io::{self, BufRead, BufReader, Read},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Account, AccountId, AccountTable, BucketId, Genesis, ShardId, State, Threads};
use kedge_shard::{Chain, Origin};
use kedge_store::Disk;

use crate::OpenError;

/// So much is read at once, and so much goes into one message.
pub(crate) const PIECE_BYTES: usize = 1 << 20;
/// A colleague's starting accounts, in the data folder.
pub(crate) const COPY: &str = "origin";

/// Reads a run of encoded `(AccountId, Account)` pairs. It fills the buffer from an offset on, as
/// far as the run goes, and gives the length of the whole run.
type Holdings = Arc<dyn Fn(u64, &mut [u8]) -> io::Result<u64> + Send + Sync>;

/// What a shard's member needs, besides its disk, to build its state.
#[derive(Clone)]
pub struct StateSource {
    /// The shard's starting accounts.
    pub holdings: Holdings,
    /// The threads that share the hashing of a whole state.
    pub threads: Arc<dyn Threads + Send>,
    /// Whether the member is known to have run, and so to have colleagues with those accounts.
    pub has_run: bool,
    /// Whether it was a spare, which is given no starting accounts and fetches its colleagues' instead.
    pub was_spare: bool,
}

/// The holdings from an offset on.
struct Stream<'a>(&'a StateSource, u64);

impl StateSource {
    /// One whose starting `accounts` are in memory.
    pub fn in_memory(
        accounts: impl Iterator<Item = (AccountId, Account)>,
        threads: Arc<dyn Threads + Send>,
    ) -> Self {
        let mut bytes = Vec::new();
        accounts.for_each(|it| it.serialize(&mut bytes).expect("it is in memory"));
        let holdings = Arc::new(move |offset, buffer: &mut [u8]| {
            let mut rest = bytes.get(offset as usize..).unwrap_or_default();
            rest.read(buffer).map(|_| bytes.len() as u64)
        });
        Self { holdings, threads, has_run: false, was_spare: false }
    }

    /// Fails unless these are the starting accounts that `genesis` names for `shard`.
    pub fn check(&self, genesis: &Genesis, shard: ShardId) -> Result<(), OpenError> {
        self.clone().of(genesis, shard).first_chain(genesis, shard).map(drop)
    }

    /// The same source, for a shard that may have been admitted since genesis, and so began with no accounts.
    pub(crate) fn of(mut self, genesis: &Genesis, shard: ShardId) -> Self {
        if genesis.registry.committee(shard).is_none() {
            self.holdings = Arc::new(|_, _| Ok(0));
        }
        self
    }

    /// The same, with the copy of a colleague's starting accounts, if `disk` has one.
    pub(crate) fn copy_on(&self, disk: &dyn Disk) -> Option<Self> {
        self.reading(disk, COPY).ok()
    }

    /// The same, with the accounts in the file `name`.
    pub(crate) fn reading(&self, disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let file = disk.open(name)?;
        let holdings = Arc::new(move |offset, buffer: &mut [u8]| {
            let size_bytes = file.size_bytes()?;
            let length = buffer.len().min(size_bytes.saturating_sub(offset) as usize);
            file.read_at(offset.min(size_bytes), &mut buffer[..length]).map(|()| size_bytes)
        });
        Ok(Self { holdings, ..self.clone() })
    }

    /// The piece of the holdings at `offset`, and the length of them all.
    pub(super) fn piece(&self, offset: u64) -> io::Result<(Vec<u8>, u64)> {
        let mut bytes = vec![0; PIECE_BYTES];
        let size_bytes = (self.holdings)(offset, &mut bytes)?;
        bytes.truncate(size_bytes.saturating_sub(offset) as usize);
        Ok((bytes, size_bytes))
    }

    pub(crate) fn origin(&self) -> Origin {
        self.origin_in(|_| true)
    }

    /// The starting accounts of the buckets that are `wanted`.
    pub(super) fn origin_in(
        &self,
        wanted: impl Fn(BucketId) -> bool + Send + Sync + 'static,
    ) -> Origin {
        let source = self.clone();
        Arc::new(move || {
            let capacity = (source.holdings)(0, &mut [])?.clamp(1, PIECE_BYTES as u64);
            let mut stream = BufReader::with_capacity(capacity as usize, Stream(&source, 0));
            let mut accounts = AccountTable::default();
            while !stream.fill_buf()?.is_empty() {
                let (id, account) = <(AccountId, Account)>::deserialize_reader(&mut stream)?;
                if wanted(id.bucket()) {
                    accounts.add(id, account).map_err(io::Error::other)?;
                }
            }
            Ok(accounts)
        })
    }

    /// The chain of `shard` before its first block.
    pub(crate) fn first_chain(
        &self,
        genesis: &Genesis,
        shard: ShardId,
    ) -> Result<Chain, OpenError> {
        let accounts = self.origin()().map_err(OpenError::Origin)?;
        let state = State::origin_from_table(shard, genesis.map(), accounts, &*self.threads);
        let state = state.ok().filter(|it| genesis.origin(shard) == *it.summary());
        Ok(Chain::origin(state.ok_or(OpenError::WrongOrigin)?))
    }
}

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(source, offset) = self;
        let left = (source.holdings)(*offset, buffer)?.saturating_sub(*offset);
        let length = buffer.len().min(left as usize);
        *offset = offset.saturating_add(length as u64);
        Ok(length)
    }
}
