//! A shard's replicated state at an anchored seal.
//!
//! Cutting the log only at such a seal leaves every member able to rebuild, and so to prove, every
//! block that is not yet anchored. It also means that a checkpoint need not be trusted: all of it
//! is checked against the main shard's signatures whenever it is read.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::Position;
use kedge_ledger::{Anchor, EvidenceError, Genesis, Height, ShardId, Snapshot, State};

use crate::{Chain, outbox::Outbox};

const VERSION: u8 = 1;

/// A checkpoint that is ready to be written, on any thread.
#[derive(Debug)]
pub struct Checkpoint {
    pub(crate) position: Position,
    pub(crate) anchor: Arc<Anchor>,
    pub(crate) outbox: Outbox,
    pub(crate) snapshot: Snapshot,
}

/// Why some bytes are not a checkpoint of this shard.
#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    /// It cannot be read.
    #[error("it is malformed: {0}")]
    Malformed(#[from] io::Error),
    /// Another version of Kedge wrote it.
    #[error("it is of version {0}, and this build reads only version {VERSION}")]
    Version(u8),
    /// Its anchor is not valid.
    #[error("its anchor is not valid: {0}")]
    Anchor(#[from] EvidenceError),
    /// Its accounts do not hash to the anchored root of this shard.
    #[error("its state is not the anchored one")]
    State,
    /// An undelivered receipt is missing, or its evidence is bad.
    #[error("its outbox is not whole")]
    Outbox,
}

impl Checkpoint {
    /// The last entry that it includes.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The last block that it includes.
    pub fn height(&self) -> Height {
        self.anchor.header.height()
    }

    /// Writes it out.
    pub fn write(&self, mut writer: &mut dyn io::Write) -> io::Result<()> {
        (VERSION, self.position, &self.anchor, &self.outbox, &self.snapshot).serialize(&mut writer)
    }

    /// Reads one back, and checks it.
    pub fn read(
        genesis: &Genesis,
        shard: ShardId,
        mut reader: &mut dyn io::Read,
    ) -> Result<Chain, CheckpointError> {
        let version = u8::deserialize_reader(&mut reader)?;
        if version != VERSION {
            return Err(CheckpointError::Version(version));
        }
        let (position, anchor, outbox, state): (Position, Arc<Anchor>, Outbox, State) =
            borsh::from_reader(&mut reader)?;
        anchor.check(genesis)?;
        if anchor.header.shard() != shard || anchor.header.state != *state.summary() {
            return Err(CheckpointError::State);
        }
        if !outbox.is_whole(genesis, state.sealed().books()) {
            return Err(CheckpointError::Outbox);
        }
        Ok(Chain::resume(state, position, Some(anchor), outbox))
    }
}
