//! Reading checkpoints for colleagues who are catching up.

use kedge_committee::{LogIndex, Position};
use kedge_store::{Checkpoints, Chunk, StoreError};
use kedge_wire::CatchUp;

use super::StateSource;

/// What came of a colleague's request.
pub(crate) struct Served {
    pub(crate) answer: Option<CatchUp>,
    pub(super) trouble: Option<Trouble>,
}

/// Why another checkpoint is needed.
#[derive(Clone, Copy)]
pub(super) enum Trouble {
    /// There is none as new as was asked for.
    TooOld,
    Unreadable,
}

impl From<Option<CatchUp>> for Served {
    fn from(answer: Option<CatchUp>) -> Self {
        Self { answer, trouble: None }
    }
}

/// A piece of the starting accounts, unless this member has lost them too.
pub(super) fn origin(source: &StateSource, offset: u64) -> Option<CatchUp> {
    let (bytes, size_bytes) = source.piece(offset).ok()?;
    Some(CatchUp::Origin { offset, size_bytes, bytes: bytes.into_boxed_slice().into() })
}

/// The first chunk of the newest checkpoint, if that reaches `at_least`.
pub(super) fn first_chunk(checkpoints: &Checkpoints, at_least: LogIndex) -> Served {
    match checkpoints.list().first() {
        Some(&newest) if newest.index >= at_least => chunk(checkpoints, newest, 0),
        _ => Served { answer: None, trouble: Some(Trouble::TooOld) },
    }
}

pub(super) fn chunk(checkpoints: &Checkpoints, position: Position, index: u64) -> Served {
    let read = || {
        let size_bytes = checkpoints.size_bytes(position)?;
        let answer = |Chunk { bytes, last }| CatchUp::Chunk {
            position,
            size_bytes,
            index,
            bytes: bytes.into(),
            last,
        };
        Ok::<_, StoreError>(checkpoints.read_chunk(position, index)?.map(answer))
    };
    let is_lost = match read() {
        // Every checkpoint has a first chunk, so the file has been deleted.
        Ok(None) if index == 0 && checkpoints.list().contains(&position) => {
            tracing::error!(%position, "a checkpoint is missing");
            true
        }
        Ok(answer) => return answer.into(),
        Err(error) => {
            tracing::error!(%error, "cannot serve a checkpoint");
            // A device that fails may work again, so only a checkpoint that is damaged is removed.
            matches!(error, StoreError::Damaged { .. })
        }
    };
    let is_stuck = is_lost && checkpoints.remove(position).is_err();
    Served { answer: None, trouble: (!is_stuck).then_some(Trouble::Unreadable) }
}
