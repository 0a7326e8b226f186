//! A shard's replicated state at an anchored seal.
//!
//! Cutting the log only at such a seal leaves every member able to rebuild, and so to prove, every
//! block that is not yet anchored. It is checked against the main shard's signatures whenever it is
//! read, except for accounts that are staged. False ones can never be adopted, but a member that is
//! sent them leaves out the piece that should adopt them, and diverges (journal 008).

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::Position;
use kedge_ledger::{
    Anchor, EvidenceError, Genesis, Height, Residents, ShardId, Snapshot, Staging, State,
};

use crate::{Chain, departed::Departed, outbox::Outbox};

const VERSION: u8 = 1;

/// A checkpoint that is ready to be written, on any thread.
#[derive(Debug)]
pub struct Checkpoint {
    pub(crate) position: Position,
    pub(crate) anchor: Arc<Anchor>,
    pub(crate) outbox: Outbox,
    /// The accounts for each hand-over in the outbox.
    pub(crate) departed: Vec<Residents>,
    pub(crate) staging: Staging,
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
    /// An undelivered receipt or bucket is missing, or its evidence is bad.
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
        let Self { position, anchor, outbox, departed, staging, snapshot } = self;
        (VERSION, position, anchor, outbox, departed, staging, snapshot).serialize(&mut writer)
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
        let (position, anchor, outbox): (Position, Arc<Anchor>, Outbox) =
            BorshDeserialize::deserialize_reader(&mut reader)?;
        let (departed, staging, state): (_, Staging, State) = borsh::from_reader(&mut reader)?;
        anchor.check(genesis)?;
        if anchor.header.shard() != shard || anchor.header.state != *state.summary() {
            return Err(CheckpointError::State);
        }
        if !outbox.is_whole(genesis, state.sealed().books()) {
            return Err(CheckpointError::Outbox);
        }
        let departed = Departed::restore(&outbox, departed).ok_or(CheckpointError::Outbox)?;
        Ok(Chain::resume((state, staging), position, Some(anchor), (outbox, departed)))
    }
}
