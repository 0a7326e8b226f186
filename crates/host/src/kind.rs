//! The two kinds of thing that a replica can keep: a shard's, and the main shard's.

use std::{io, sync::Arc};

use borsh::BorshDeserialize;
use kedge_anchor::ArchivedRound;
use kedge_committee::{Position, Seating};
use kedge_ledger::{Anchor, Genesis, MainBlock, MainHeight, ShardId};
use kedge_shard::AnchoredBlock;
use kedge_store::{Checkpoints, Result, StoreError};

/// Whose disk this is.
#[derive(Clone)]
pub(crate) struct Kind {
    pub(crate) genesis: Arc<Genesis>,
    /// `None` for the main shard.
    pub(crate) shard: Option<ShardId>,
}

/// A checkpoint on its way to the disk.
pub(crate) enum Checkpoint {
    Shard(Box<kedge_shard::Checkpoint>),
    Main(Box<kedge_anchor::Checkpoint>),
}

/// A checkpoint that has been read, and checked against the main shard's signatures.
pub(crate) enum Loaded {
    Shard(Box<kedge_shard::Chain>),
    Main(Box<kedge_anchor::Chain>),
}

/// A record on its way to the archive.
#[derive(Clone)]
pub(crate) enum Record {
    Shard(AnchoredBlock),
    Main(Box<ArchivedRound>),
}

/// The archive's slots count from 1, as a shard's blocks do. Main blocks count from 0.
pub(crate) fn slot_of(height: MainHeight) -> u64 {
    height.0.saturating_add(1)
}

impl Kind {
    /// Reads the checkpoint that is said to be at `position`.
    pub(crate) fn load(&self, position: Position, reader: &mut dyn io::Read) -> io::Result<Loaded> {
        let loaded = match self.shard {
            Some(shard) => kedge_shard::Checkpoint::read(&self.genesis, shard, reader)
                .map(|chain| Loaded::Shard(Box::new(chain)))
                .map_err(io::Error::other)?,
            None => kedge_anchor::Checkpoint::read(&self.genesis, reader)
                .map(|chain| Loaded::Main(Box::new(chain)))
                .map_err(io::Error::other)?,
        };
        if loaded.position() != position {
            return Err(io::Error::other("it is for another place in the log"));
        }
        Ok(loaded)
    }

    /// Damaged checkpoints are removed. One that is intact and yet unusable is not damage but some
    /// mistake, such as an older build, and the member does not start.
    pub(crate) fn load_newest(&self, checkpoints: &Checkpoints) -> Result<Option<Loaded>> {
        for position in checkpoints.list() {
            match checkpoints.read(position, |reader| self.load(position, reader)) {
                Err(error @ StoreError::Damaged { .. }) => {
                    tracing::error!(%error, "falling back on an older state");
                    checkpoints.remove(position)?;
                }
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    /// Whether `part` begins the record for `slot` in this archive, and not in that of another
    /// ledger or shard. It looks no further than the first field.
    pub(crate) fn owns(&self, slot: u64, part: &[u8]) -> bool {
        let (ledger, mut fields) = (self.genesis.id(), part.get(1..).unwrap_or_default());
        match self.shard {
            Some(shard) => Anchor::deserialize(&mut fields).is_ok_and(|it| {
                (it.header.ledger, it.header.shard(), it.header.height().0) == (ledger, shard, slot)
            }),
            None => MainBlock::deserialize(&mut fields)
                .is_ok_and(|it| (it.ledger, slot_of(it.height)) == (ledger, slot)),
        }
    }
}

impl Checkpoint {
    pub(crate) fn position(&self) -> Position {
        match self {
            Self::Shard(checkpoint) => checkpoint.position(),
            Self::Main(checkpoint) => checkpoint.position(),
        }
    }

    /// The last slot that replaying from here will not write again.
    pub(crate) fn slot(&self) -> u64 {
        match self {
            Self::Shard(checkpoint) => checkpoint.height().0,
            Self::Main(checkpoint) => slot_of(checkpoint.height()),
        }
    }

    pub(crate) fn write(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        match self {
            Self::Shard(checkpoint) => checkpoint.write(writer),
            Self::Main(checkpoint) => checkpoint.write(writer),
        }
    }
}

impl Loaded {
    pub(crate) fn position(&self) -> Position {
        match self {
            Self::Shard(chain) => chain.applied(),
            Self::Main(chain) => chain.applied(),
        }
    }

    pub(crate) fn seating(&self) -> Seating {
        match self {
            Self::Shard(chain) => chain.seating(),
            Self::Main(chain) => chain.seating(),
        }
    }

    /// The last slot that replaying from here will not write again.
    pub(crate) fn slot(&self) -> u64 {
        match self {
            Self::Shard(chain) => chain.archived().0,
            Self::Main(chain) => chain.certified().map_or(0, slot_of),
        }
    }
}

impl Record {
    pub(crate) fn slot(&self) -> u64 {
        match self {
            Self::Shard(anchored) => anchored.block.header.height().0,
            Self::Main(round) => slot_of(round.main.block.height),
        }
    }
}
