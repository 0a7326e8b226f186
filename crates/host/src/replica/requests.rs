//! Reading checkpoints and the archive for colleagues who are catching up.
//!
//! Any member does this, even one that is catching up itself: all of it is committed, and the
//! receiver checks it.

use std::collections::BTreeSet;

use kedge_committee::Position;
use kedge_store::{Checkpoints, Chunk, Part, Spot, StoreError};
use kedge_wire::{CatchUp, MAX_ITEMS};

use super::{fetch::MAX_WINDOW, retention};
use crate::history::History;

/// The most requests of one colleague that are being served. More are dropped.
const MAX_SERVING: usize = 2;

/// What one colleague has asked for. Its chunks are read one at a time, so that a whole window of
/// them holds up neither its other requests nor another colleague's.
#[derive(Default)]
pub(super) struct Requests {
    serving: usize,
    /// The chunks that wait, all of one checkpoint.
    position: Position,
    chunks: BTreeSet<u64>,
}

impl Requests {
    /// Takes a request, and gives one to serve now, if there is room.
    pub(super) fn admit(&mut self, request: CatchUp) -> Option<CatchUp> {
        let CatchUp::WantChunk { position, index } = request else {
            let has_room = self.serving < MAX_SERVING;
            self.serving += usize::from(has_room);
            return has_room.then_some(request);
        };
        if std::mem::replace(&mut self.position, position) != position {
            self.chunks.clear();
        }
        if (self.chunks.len() as u64) < MAX_WINDOW {
            self.chunks.insert(index);
        }
        self.next_chunk()
    }

    /// Notes that a request has been served, and gives the one to serve next.
    pub(super) fn finish(&mut self) -> Option<CatchUp> {
        self.serving -= 1;
        self.next_chunk()
    }

    fn next_chunk(&mut self) -> Option<CatchUp> {
        if self.serving > 0 {
            return None;
        }
        let index = self.chunks.pop_first()?;
        self.serving = 1;
        Some(CatchUp::WantChunk { position: self.position, index })
    }
}

/// What came of a colleague's request.
#[derive(Default)]
pub(crate) struct Served {
    pub(super) answer: Option<CatchUp>,
    /// There is no checkpoint as new as was asked for, or it could not be read.
    pub(super) lacks_checkpoint: bool,
}

/// An answer from the archive stops growing at `answer_bytes`. This member has given up the slots up
/// to `expired`.
pub(super) fn serve(
    checkpoints: &Checkpoints,
    history: &History,
    request: &CatchUp,
    (answer_bytes, top): (u64, u64),
    expired: u64,
) -> Served {
    match *request {
        CatchUp::WantKept { asker, first, last } => {
            let kept = retention::kept(history, expired, first..=last);
            Served { answer: kept.map(|it| CatchUp::Kept(asker, it)), lacks_checkpoint: false }
        }
        CatchUp::WantSynced => {
            let answer = history.sync_archive().ok().map(|()| CatchUp::Synced(top));
            Served { answer, lacks_checkpoint: false }
        }
        CatchUp::WantCheckpoint(at_least) => match checkpoints.list().first() {
            Some(&newest) if newest.index >= at_least => chunk(checkpoints, newest, 0),
            _ => Served { answer: None, lacks_checkpoint: true },
        },
        CatchUp::WantChunk { position, index } => chunk(checkpoints, position, index),
        CatchUp::WantArchive { first, .. } if first <= history.pruned().0 => {
            Served { answer: Some(CatchUp::Pruned(history.pruned().0)), lacks_checkpoint: false }
        }
        CatchUp::WantArchive { first, last, .. }
            if let Some(last) = history.lacks_through(first, last.min(top)) =>
        {
            Served { answer: Some(CatchUp::Lacks { first, last }), lacks_checkpoint: false }
        }
        CatchUp::WantArchive { first, skipped, last } => {
            let (mut parts, mut next, mut sum) =
                (Vec::new(), Spot { height: first, part: skipped }, 0);
            while next.height <= last
                && parts.len() < MAX_ITEMS
                && sum as u64 <= answer_bytes
                && let Some(Part { bytes, is_last }) = history.part(next)
            {
                (next, sum) = (next.next(is_last), sum + bytes.len());
                parts.push((bytes.into(), is_last));
            }
            Served {
                answer: Some(CatchUp::Archive { first, skipped, parts }),
                lacks_checkpoint: false,
            }
        }
        CatchUp::Chunk { .. }
        | CatchUp::Archive { .. }
        | CatchUp::Lacks { .. }
        | CatchUp::Pruned(_)
        | CatchUp::Synced(_)
        | CatchUp::Kept(..)
        | CatchUp::WantSecured
        | CatchUp::Secured(_) => Served::default(),
    }
}

fn chunk(checkpoints: &Checkpoints, position: Position, index: u64) -> Served {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_requests_for_chunks_is_bounded_and_leaves_room_for_another_request() {
        let (mut requests, position) = (Requests::default(), Position::default());
        let flood = (0..3 * MAX_WINDOW).map(|index| CatchUp::WantChunk { position, index });
        assert_eq!(flood.filter_map(|it| requests.admit(it)).count(), 1);
        assert!(requests.admit(CatchUp::WantSynced).is_some());
        assert!(requests.admit(CatchUp::WantSynced).is_none());
        assert!(requests.finish().is_none());
        assert_eq!(std::iter::from_fn(|| requests.finish()).count() as u64, MAX_WINDOW);
    }
}
