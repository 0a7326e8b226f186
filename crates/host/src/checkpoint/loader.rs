//! Turning a checkpoint's stream into a chain, whether it comes from the disk or from a colleague.

use std::{
    io::{self, Read},
    sync::Arc,
};

use kedge_committee::Position;
use kedge_ledger::{AccountTable, Height, ShardId, ThisThread, Threads};
use kedge_shard::{CheckpointError, CheckpointReader, Parent};
use kedge_store::{Checkpoints, Result, StoreError};

use super::{StateSource, write::write};
use crate::kind::{Checkpoint, Kind, Loaded};

/// So much is parsed at once, which is some dozens of buckets for threads to share.
const BATCH_BYTES: u64 = 8 << 20;

#[derive(Clone)]
pub(crate) struct Loader {
    pub(crate) kind: Kind,
    /// `None` for the main shard.
    pub(crate) source: Option<StateSource>,
}

/// A stream that has been read in part.
pub(crate) enum Intake {
    Shard(ShardId, Box<CheckpointReader>, Arc<dyn Threads + Send>),
    Main(Vec<u8>),
}

impl Loader {
    pub(crate) fn begin(&self) -> Intake {
        match self.kind.shard.zip(self.source.clone()) {
            Some((shard, source)) => Intake::Shard(
                shard,
                Box::new(CheckpointReader::new(source.origin())),
                source.threads,
            ),
            None => Intake::Main(Vec::new()),
        }
    }

    /// Damaged checkpoints are removed. One that is intact and yet unusable is not damage but some
    /// mistake, such as an older build, and the member does not start.
    pub(crate) fn load_newest(&self, checkpoints: &Checkpoints) -> Result<Option<Loaded>> {
        for position in checkpoints.list() {
            let load = |stream: &mut dyn io::Read| {
                let mut intake = self.begin();
                in_batches(stream, |batch| intake.push(batch))?;
                self.check(intake, position)
            };
            match checkpoints.read(position, load) {
                Err(error @ StoreError::Damaged { .. }) => {
                    tracing::error!(%error, "falling back on an older state");
                    checkpoints.remove(position)?;
                }
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    /// Stores a colleague's checkpoint, unless it is bad. Nothing reaches the disk, and `prepare` is
    /// not called, until it has been checked against the anchored root. A shard's is then written
    /// afresh, so no colleague has a say in which layers later checkpoints rely on.
    pub(crate) fn install(
        &self,
        (mut intake, position): (Intake, Position),
        (checkpoints, layer_accounts): (&Checkpoints, u64),
        prepare: impl FnOnce() -> Result<()>,
    ) -> Result<Option<(Loaded, Parent)>> {
        let mut bytes = Vec::new();
        match &mut intake {
            Intake::Shard(_, reader, _) => reader.defer_trees(),
            Intake::Main(all) => bytes.clone_from(all),
        }
        let loaded = match self.check(intake, position) {
            Ok(loaded) => loaded,
            // A spare is sent such a one until its colleagues have written a whole one.
            Err(error) if needs_origin(&error) => {
                tracing::warn!(%position, %error, "a colleague's checkpoint is of no use here");
                return Ok(None);
            }
            Err(error) => {
                tracing::error!(%position, %error, "a colleague sent a bad checkpoint");
                return Ok(None);
            }
        };
        prepare()?;
        let parent = match &loaded {
            Loaded::Shard(chain) => {
                let whole = chain.as_checkpoint(layer_accounts).expect("it was read from one");
                let mut draft = checkpoints.draft(position);
                draft.hurry();
                write(draft, Checkpoint::Shard(Box::new(whole)))?.0
            }
            Loaded::Main(_) => {
                checkpoints.write(position, |writer| writer.write_all(&bytes))?;
                Parent { position, height: Height(loaded.slot()), swept: None }
            }
        };
        Ok(Some((loaded, parent)))
    }

    /// Checks a whole stream, which is said to be the checkpoint at `position`.
    fn check(&self, intake: Intake, position: Position) -> io::Result<Loaded> {
        let genesis = &self.kind.genesis;
        let loaded = match intake {
            Intake::Shard(shard, reader, threads) => Loaded::Shard(Box::new(
                reader.finish(genesis, shard, &*threads).map_err(io::Error::other)?,
            )),
            Intake::Main(bytes) => Loaded::Main(Box::new(
                kedge_anchor::Checkpoint::read(genesis, &mut &*bytes).map_err(io::Error::other)?,
            )),
        };
        if loaded.position() != position {
            return Err(io::Error::other("it is for another place in the log"));
        }
        Ok(loaded)
    }
}

/// The position and the block of a shard's newest checkpoint. It holds none of its accounts in memory.
pub(crate) fn newest_place(checkpoints: &Checkpoints) -> Result<(Position, Height)> {
    let Some(&position) = checkpoints.list().first() else { return Ok(Default::default()) };
    let read = |stream: &mut dyn Read| {
        let mut reader = CheckpointReader::new(Arc::new(|| Ok(AccountTable::default())));
        reader.keep_only(|_| false);
        in_batches(stream, |batch| reader.push(batch, &ThisThread))?;
        reader.height().map_err(io::Error::other)
    };
    Ok((position, checkpoints.read(position, read)?))
}

pub(super) fn in_batches(stream: &mut dyn Read, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut batch = Vec::new();
    while stream.take(BATCH_BYTES).read_to_end(&mut batch)? > 0 {
        take(&batch);
        batch.clear();
    }
    Ok(())
}

fn needs_origin(error: &io::Error) -> bool {
    matches!(error.get_ref().and_then(|it| it.downcast_ref()), Some(CheckpointError::Origin(_)))
}

impl Intake {
    pub(crate) fn push(&mut self, bytes: &[u8]) {
        match self {
            Self::Shard(_, reader, threads) => reader.push(bytes, &**threads),
            Self::Main(all) => all.extend_from_slice(bytes),
        }
    }
}
