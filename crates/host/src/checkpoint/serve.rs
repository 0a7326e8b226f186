//! Reading checkpoints for colleagues who are catching up.

use kedge_committee::{LogIndex, Position};
use kedge_store::{Checkpoints, Chunk, StoreError};
use kedge_wire::CatchUp;

/// What came of a colleague's request.
pub(crate) struct Served {
    pub(crate) answer: Option<CatchUp>,
    /// There is no checkpoint as new as was asked for, or it could not be read.
    pub(super) lacks_checkpoint: bool,
}

impl From<Option<CatchUp>> for Served {
    fn from(answer: Option<CatchUp>) -> Self {
        Self { answer, lacks_checkpoint: false }
    }
}

/// The first chunk of the newest checkpoint, if that reaches `at_least`.
pub(super) fn first_chunk(checkpoints: &Checkpoints, at_least: LogIndex) -> Served {
    match checkpoints.list().first() {
        Some(&newest) if newest.index >= at_least => chunk(checkpoints, newest, 0),
        _ => Served { answer: None, lacks_checkpoint: true },
    }
}

pub(super) fn chunk(checkpoints: &Checkpoints, position: Position, index: u64) -> Served {
    match checkpoints.read_chunk(position, index) {
        // Every checkpoint has a first chunk, so the file has been deleted.
        Ok(None) if index == 0 && checkpoints.list().contains(&position) => {
            tracing::error!(%position, "a checkpoint is missing");
            Served { answer: None, lacks_checkpoint: checkpoints.remove(position).is_ok() }
        }
        Ok(chunk) => {
            let answer = |Chunk { bytes, last }| CatchUp::Chunk {
                position,
                index,
                bytes: bytes.into(),
                last,
            };
            Served { answer: chunk.map(answer), lacks_checkpoint: false }
        }
        Err(error) => {
            tracing::error!(%error, "cannot serve a checkpoint");
            // A device that fails may work again, so only a checkpoint that is damaged is removed.
            let is_stuck = matches!(error, StoreError::Damaged { .. })
                && checkpoints.remove(position).is_err();
            Served { answer: None, lacks_checkpoint: !is_stuck }
        }
    }
}
