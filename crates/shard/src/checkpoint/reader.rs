//! Reading a checkpoint, as its bytes come, and checking it.

use std::{collections::BTreeSet, io, sync::Arc};

use borsh::BorshDeserialize;
use kedge_committee::{Position, Seating};
use kedge_ledger::{
    AccountTable, Anchor, BUCKETS, Books, BucketId, BucketSummary, EvidenceError, Genesis, Hashes,
    Height, Residents, ShardId, Signature, Staging, State, Threads, Timestamp, at_most,
};

use super::{
    head::{Seal, VERSION, VERSION_RESUMED, VERSION_WITH_KEYS, VERSION_WITH_TIME},
    section::{self, OVER_ORIGIN},
};
use crate::{
    Chain, RecentKeys, Resumption, chain::MAX_UNANCHORED, departed::Departed, outbox::Outbox,
};

/// Gives a shard's starting accounts. They are needed until its checkpoints have swept every bucket.
pub type Origin = Arc<dyn Fn() -> io::Result<AccountTable> + Send + Sync>;

/// Why some bytes are not a checkpoint of this shard.
#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    /// It cannot be read.
    #[error("it is malformed: {0}")]
    Malformed(#[from] io::Error),
    /// It builds on the shard's starting accounts, and those cannot be read.
    #[error("it needs the shard's starting accounts, which cannot be read: {0}")]
    Origin(io::Error),
    /// Another version of Kedge wrote it.
    #[error("it is of version {0}, and this build reads only {VERSION} to {VERSION_WITH_TIME}")]
    Version(u8),
    /// Its anchor is not valid.
    #[error("its anchor is not valid: {0}")]
    Anchor(#[from] EvidenceError),
    /// Its accounts do not hash to the anchored root of this shard.
    #[error("its state is not the anchored one")]
    State,
    /// The same, of one that builds on the shard's starting accounts.
    #[error("its state is not the anchored one, or the shard's starting accounts are damaged")]
    StateOverOrigin,
    /// Its header names another position in the log, another seating, or other accounts as staged.
    #[error("its position, its seating, or what it has staged, is not the anchored one")]
    Seal,
    /// An undelivered receipt or bucket is missing, or its evidence is bad.
    #[error("its outbox is not whole")]
    Outbox,
}

/// Takes in a checkpoint's stream. Of the layers it keeps only the accounts that they leave.
pub struct CheckpointReader {
    /// It is taken at the first byte.
    origin: Option<Origin>,
    is_over_origin: bool,
    hashes: Hashes,
    /// The buckets whose accounts are passed over.
    skipped: BTreeSet<BucketId>,
    accounts: Result<AccountTable, CheckpointError>,
    /// The start of a section, or of the head.
    unread: Vec<u8>,
}

impl CheckpointReader {
    /// A reader that has had no bytes yet.
    pub fn new(origin: Origin) -> Self {
        let accounts = Ok(AccountTable::default());
        Self {
            origin: Some(origin),
            is_over_origin: false,
            hashes: Hashes::Kept,
            skipped: BTreeSet::new(),
            accounts,
            unread: Vec::new(),
        }
    }

    /// Has the chain build its trees only at its first block. Until then it takes under half the
    /// memory, which suits one that is read beside the state that it will replace.
    pub fn defer_trees(&mut self) {
        self.hashes = Hashes::Shed;
    }

    /// Has it pass over all buckets but the `wanted` ones. It cannot be [finished](Self::finish) then.
    pub fn keep_only(&mut self, wanted: impl Fn(BucketId) -> bool) {
        self.skipped = BucketId::first(BUCKETS).filter(|&it| !wanted(it)).collect();
    }

    /// Adds the hashes of the buckets that it has kept, and tells whether `summaries` are then all
    /// those of the state that its anchor names.
    pub fn add_summaries(
        self,
        summaries: &mut Vec<(BucketId, BucketSummary)>,
    ) -> Result<bool, CheckpointError> {
        let mut accounts = self.accounts?;
        let Head { anchor, books, .. } = Head::read(&self.unread, &mut accounts)?;
        self.skipped.into_iter().for_each(|id| *accounts.bucket_mut(id) = Residents::default());
        summaries.extend(accounts.summaries().ok_or(CheckpointError::State)?);
        Ok(books.summary_over(summaries) == anchor.header.state)
    }

    /// The checkpoint's last block, by its own word.
    pub fn height(self) -> Result<Height, CheckpointError> {
        Ok(Head::read(&self.unread, &mut self.accounts?)?.anchor.header.height())
    }

    /// Takes the next bytes. What is wrong with them is told at the [finish](Self::finish).
    pub fn push(&mut self, bytes: &[u8], threads: &dyn Threads) {
        if let Err(error) = self.apply(bytes, threads) {
            self.accounts = Err(error);
        }
    }

    /// Hashes every account, and checks all of it against the main shard's signatures.
    pub fn finish(
        self,
        genesis: &Genesis,
        shard: ShardId,
        threads: &dyn Threads,
    ) -> Result<Chain, CheckpointError> {
        let mut accounts = self.accounts?;
        let Head {
            time,
            resumption,
            keys,
            position,
            seating,
            logged,
            unlogged,
            staging,
            anchor,
            outbox,
            departed,
            books,
        } = Head::read(&self.unread, &mut accounts)?;
        drop(self.unread);

        anchor.check(genesis)?;
        let is_anchored = |state: &State| {
            anchor.header.shard() == shard && anchor.header.state == *state.summary()
        };
        let state = match State::from_table(books, accounts, threads, self.hashes) {
            Ok(state) if is_anchored(&state) => state,
            _ if self.is_over_origin => return Err(CheckpointError::StateOverOrigin),
            _ => return Err(CheckpointError::State),
        };
        let seal = Seal { logged, unlogged, keys, time, ..Seal::new(position, seating, &staging) };
        let is_vouched_for = match resumption {
            Some(signature) => Resumption::of(&anchor.header, &seal).is_signed(genesis, signature),
            None => anchor.header.matches_seal(seal.hash()),
        };
        if !is_vouched_for {
            return Err(CheckpointError::Seal);
        }
        if !outbox.is_whole(genesis, state.sealed().books()) {
            return Err(CheckpointError::Outbox);
        }
        let departed = Departed::restore(&outbox, departed).ok_or(CheckpointError::Outbox)?;
        let mut chain = Chain::resume(
            state,
            (position, seating, staging),
            (logged, seal.unlogged, seal.keys, time),
            Some(anchor),
            (outbox, departed),
        );
        chain.set_resumption(resumption);
        Ok(chain)
    }

    fn apply(&mut self, mut bytes: &[u8], threads: &dyn Threads) -> Result<(), CheckpointError> {
        let (Ok(accounts), Some((&first, rest))) = (&mut self.accounts, bytes.split_first()) else {
            return Ok(());
        };
        if let Some(origin) = self.origin.take().filter(|_| first == OVER_ORIGIN) {
            *accounts = origin().map_err(CheckpointError::Origin)?;
            (self.is_over_origin, bytes) = (true, rest);
        }
        self.unread.extend_from_slice(bytes);
        let left = section::apply_all(accounts, &self.unread, &self.skipped, threads)?.len();
        self.unread.drain(..self.unread.len() - left);
        Ok(())
    }
}

/// The end of a stream, before anything has been checked.
struct Head {
    time: Option<Timestamp>,
    resumption: Option<Signature>,
    keys: RecentKeys,
    position: Position,
    seating: Seating,
    logged: Height,
    unlogged: Vec<u64>,
    staging: Staging,
    anchor: Arc<Anchor>,
    outbox: Outbox,
    departed: Vec<Residents>,
    books: Books,
}

impl Head {
    /// Any accounts in it are added to `accounts`.
    fn read(mut head: &[u8], accounts: &mut AccountTable) -> Result<Self, CheckpointError> {
        let (time, resumption, keys) = match u8::deserialize(&mut head)? {
            VERSION => (None, None, RecentKeys::default()),
            VERSION_WITH_KEYS => (None, None, RecentKeys::deserialize(&mut head)?),
            VERSION_RESUMED => {
                <(_, _)>::deserialize(&mut head).map(|(it, keys)| (None, Some(it), keys))?
            }
            VERSION_WITH_TIME => <(_, _, _)>::deserialize(&mut head)
                .map(|(time, it, keys)| (Some(time), it, keys))?,
            version => return Err(CheckpointError::Version(version)),
        };
        let (position, seating, logged) = BorshDeserialize::deserialize(&mut head)?;
        let unlogged = at_most::<MAX_UNANCHORED, u64>(&mut head)?;
        let (staging, anchor, outbox, departed) = BorshDeserialize::deserialize(&mut head)?;
        let books = accounts.read_snapshot(&mut head)?;
        borsh::from_slice::<()>(head)?;
        Ok(Self {
            time,
            resumption,
            keys,
            position,
            seating,
            logged,
            unlogged,
            staging,
            anchor,
            outbox,
            departed,
            books,
        })
    }
}
