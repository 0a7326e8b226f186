//! Reading checkpoints and the archive for colleagues who are catching up.
//!
//! Any member does this, even one that is catching up itself: all of it is committed, and the
//! receiver checks it.

use kedge_committee::Position;
use kedge_store::{Checkpoints, Chunk, StoreError};
use kedge_wire::{CatchUp, MAX_ITEMS};

use crate::history::History;

/// An answer stops growing at this size.
const ANSWER_BYTES: usize = 2 << 20;

/// What came of a colleague's request.
#[derive(Default)]
pub(crate) struct Served {
    pub(super) answer: Option<CatchUp>,
    /// There is no checkpoint as new as was asked for, or it turned out to be damaged and is gone.
    pub(super) lacks_checkpoint: bool,
}

pub(super) fn serve(checkpoints: &Checkpoints, history: &History, request: &CatchUp) -> Served {
    match *request {
        CatchUp::WantCheckpoint(at_least) => match checkpoints.list().first() {
            Some(&newest) if newest.index >= at_least => chunk(checkpoints, newest, 0),
            _ => Served { answer: None, lacks_checkpoint: true },
        },
        CatchUp::WantChunk { position, index } => chunk(checkpoints, position, index),
        CatchUp::WantArchive { first, .. } if first <= history.pruned().0 => {
            Served { answer: Some(CatchUp::Pruned(history.pruned().0)), lacks_checkpoint: false }
        }
        CatchUp::WantArchive { first, last } => {
            let (mut records, mut bytes) = (Vec::new(), 0);
            for slot in (first..=last).take(MAX_ITEMS) {
                let Some(record) = history.record(slot) else { break };
                bytes += record.len();
                records.push(record.into());
                if bytes >= ANSWER_BYTES {
                    break;
                }
            }
            Served { answer: Some(CatchUp::Archive { first, records }), lacks_checkpoint: false }
        }
        CatchUp::Chunk { .. } | CatchUp::Archive { .. } | CatchUp::Pruned(_) => Served::default(),
    }
}

fn chunk(checkpoints: &Checkpoints, position: Position, index: u64) -> Served {
    match checkpoints.read_chunk(position, index) {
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
            let damaged = matches!(error, StoreError::Damaged { .. });
            Served {
                answer: None,
                lacks_checkpoint: damaged && checkpoints.remove(position).is_ok(),
            }
        }
    }
}
