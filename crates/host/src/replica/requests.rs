//! Taking turns at the requests of colleagues who are catching up.
//!
//! Any member serves them, even one that is catching up itself: its checkpoints and its archive are
//! committed, and the receiver checks them.

use std::collections::BTreeSet;

use kedge_committee::Position;
use kedge_wire::CatchUp;

use crate::checkpoint::MAX_WINDOW;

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
