//! Messages about checkpoints and the archive, within a committee.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use derive_more::Debug;
use kedge_committee::{BootId, LogIndex, Position};
use kedge_ledger::{Hash, ShardId, at_most, formats};

use crate::limits::MAX_ITEMS;

/// How a member gets from its colleagues what their logs no longer hold.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CatchUp {
    /// Asks for the first chunk of the newest checkpoint, if that reaches this far.
    WantCheckpoint(LogIndex),
    /// Asks for a further chunk.
    WantChunk {
        /// Of which checkpoint.
        position: Position,
        /// Counting from 0.
        index: u64,
    },
    /// Part of a checkpoint.
    Chunk {
        /// Of which checkpoint.
        position: Position,
        /// About how long all of it is.
        size_bytes: u64,
        /// Counting from 0.
        index: u64,
        /// The content.
        #[debug("{} bytes", bytes.len())]
        bytes: Bytes,
        /// Whether that is all.
        last: bool,
    },
    /// Asks for the archive's records at these heights, or as many of their parts as is convenient.
    WantArchive {
        /// The first height.
        first: u64,
        /// How many parts of that one have come already.
        skipped: u32,
        /// The last height.
        last: u64,
    },
    /// Consecutive parts of the archive's records. There are none if the sender does not have the
    /// first yet, or cannot read it just now.
    Archive {
        /// The first one's height.
        first: u64,
        /// How many parts of its record come before it.
        skipped: u32,
        /// Each with whether its record ends there.
        #[debug("{} parts", parts.len())]
        #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
        parts: Vec<(Bytes, bool)>,
    },
    /// The first record that was asked for is pruned, with all up to this height.
    Pruned(u64),
    /// Asks for the archive to be synced.
    WantSynced,
    /// Each record up to this height is synced in the sender's archive, or is behind its checkpoint.
    Synced(u64),
    /// The sender should have these records, from the first that was asked for on, and has lost them.
    Lacks {
        /// The first height.
        first: u64,
        /// The last height.
        last: u64,
    },
    /// Asks the leader for [`Secured`](Self::Secured). The sender has not heard from two colleagues.
    WantSecured,
    /// The sender has learnt that three archives have synced each record up to this height.
    Secured(u64),
    /// Asks for [`Kept`](Self::Kept). The sender's retention has passed these records.
    WantKept {
        /// The sender's process.
        asker: BootId,
        /// The first height.
        first: u64,
        /// The last height.
        last: u64,
    },
    /// The answer to this process.
    Kept(BootId, Kept),
    /// The first record that was asked for is left to the object store, with all up to this height.
    Evicted(u64),
    /// What the leader has put in the object store.
    Stored {
        /// The newest sealed block. Its candidate need wait no longer, nor any earlier one.
        sealed: u64,
        /// Every final record up to here.
        through: u64,
        /// The newest final record.
        newest: u64,
    },
    /// The sender's retention has passed the records up to this height, and the object store has
    /// refused the write that would say so. It is sent from level 4 on.
    Expired(u64),
    /// The sender may lack the shard's starting accounts, and would like the next checkpoint not to
    /// build on them. It is sent from level 4 on.
    WantWhole,
    /// Asks for the shard's starting accounts from this offset on. It is sent from level 4 on.
    WantOrigin(u64),
    /// A piece of the starting accounts, which are a run of encoded pairs of a number and an account.
    Origin {
        /// Where it begins.
        offset: u64,
        /// How long the whole run is.
        size_bytes: u64,
        /// The content.
        #[debug("{} bytes", bytes.len())]
        bytes: Bytes,
    },
    /// Asks for the index's rows of the keys in lost blocks. It is sent from level 4 on.
    WantKeys {
        /// The first height.
        first: u64,
        /// The last height.
        last: u64,
    },
    /// The rows of keys in consecutive blocks, as far as the sender has them and they fit.
    Keys {
        /// The first one's height.
        first: u64,
        /// Each block's rows.
        #[debug("{} blocks", blocks.len())]
        #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
        blocks: Vec<Bytes>,
    },
}

/// What a member has done in the object store. It signs this, and leaves it there for its colleagues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreProgress {
    /// `None` for the main shard.
    pub shard: Option<ShardId>,
    /// The store has every record up to here that is not pruned or lost.
    pub stored: u64,
    /// Those up to here have been read back, and checked.
    pub checked: u64,
    /// The member's retention has passed those up to here.
    pub pruned: u64,
    /// Those up to here have been deleted from the store.
    pub deleted: u64,
    /// The block of the newest checkpoint that it has stored.
    pub base: u64,
    /// The hash of its list of the index's stored runs.
    pub runs: Hash,
}

formats!(StoreProgress = "store-progress");

/// What a member does with the records that a colleague would prune. Neither height is past the last of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    /// It has given up those up to this height.
    pub expired: u64,
    /// It keeps the later ones, and has synced them up to this height.
    pub synced: u64,
}
