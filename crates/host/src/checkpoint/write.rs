//! Putting a checkpoint's layers and head into the store.

use kedge_ledger::Height;
use kedge_shard::Parent;
use kedge_store::{CheckpointDraft, Checkpoints, Result};

use crate::kind::{Checkpoint, Loaded};

pub(super) fn has_room(checkpoints: &Checkpoints, checkpoint: &Checkpoint) -> bool {
    checkpoints.has_room_for(|writer| match checkpoint {
        Checkpoint::Main(it) => it.write(writer),
        Checkpoint::Shard(it) => {
            it.layers().iter().try_for_each(|layer| layer.write(writer))?;
            it.write_head(writer)
        }
    })
}

/// Gives what the next checkpoint must know to build on this one, and the size of all its files.
pub(crate) fn write(mut draft: CheckpointDraft, checkpoint: Checkpoint) -> Result<(Parent, u64)> {
    let (position, height) = (checkpoint.position(), Height(checkpoint.slot()));
    let mut written = Parent { position, height, swept: None };
    let mut checkpoint = match checkpoint {
        Checkpoint::Main(it) => return Ok((written, draft.finish(|writer| it.write(writer))?)),
        Checkpoint::Shard(it) => it,
    };
    if let Some(parent) = checkpoint.parent() {
        draft.inherit(parent, |swept| checkpoint.needs_layer(swept))?;
    }
    // Each is let go of once it is written, so that the state need no longer copy its pages.
    for layer in checkpoint.take_layers() {
        draft.add_layer(layer.swept(), |writer| layer.write(writer))?;
        written.swept = Some(layer.swept());
    }
    Ok((written, draft.finish(|writer| checkpoint.write_head(writer))?))
}

/// What the next checkpoint must know to build on one that has been loaded, and is on the disk.
pub(super) fn parent_of(checkpoints: &Checkpoints, loaded: &Loaded) -> Result<Parent> {
    let (position, height) = (loaded.position(), Height(loaded.slot()));
    Ok(Parent { position, height, swept: checkpoints.last_mark(position)? })
}
