//! Reading the archive for colleagues who are catching up.

use std::sync::Arc;

use kedge_store::{Part, Spot};
use kedge_wire::{CatchUp, MAX_ITEMS};

use super::retention;
use crate::history::History;

/// All that a job needs to answer a colleague's request.
pub(crate) struct Server {
    pub(super) history: Arc<History>,
    /// An answer stops growing at this size.
    pub(super) answer_bytes: u64,
    /// The archive should have every slot up to here.
    pub(super) top: u64,
    /// This member has given up the slots up to here.
    pub(super) expired: u64,
}

impl Server {
    /// There is no answer to a message that is not a request about the archive.
    pub(crate) fn answer(&self, request: &CatchUp) -> Option<CatchUp> {
        let history = &self.history;
        match *request {
            CatchUp::WantKept { asker, first, last } => {
                let kept = retention::kept(history, self.expired, first..=last)?;
                Some(CatchUp::Kept(asker, kept))
            }
            CatchUp::WantSynced => history.sync().ok().map(|()| CatchUp::Synced(self.top)),
            CatchUp::WantArchive { first, skipped, last } => Some(self.parts(first, skipped, last)),
            CatchUp::WantKeys { first, last } => {
                let last = last.min(first.saturating_add(MAX_ITEMS as u64).saturating_sub(1));
                let blocks = history.export_keys(first..=last, self.answer_bytes as usize)?;
                Some(CatchUp::Keys { first, blocks: blocks.into_iter().map(Into::into).collect() })
            }
            _ => None,
        }
    }

    fn parts(&self, first: u64, skipped: u32, last: u64) -> CatchUp {
        let history = &self.history;
        if first <= history.pruned().0 {
            return CatchUp::Pruned(history.pruned().0);
        }
        if first <= history.evicted() {
            return CatchUp::Evicted(history.evicted());
        }
        if let Some(last) = history.lacks_through(first, last.min(self.top)) {
            return CatchUp::Lacks { first, last };
        }
        let (mut parts, mut next, mut sum) = (Vec::new(), Spot { height: first, part: skipped }, 0);
        while next.height <= last
            && parts.len() < MAX_ITEMS
            && sum as u64 <= self.answer_bytes
            && let Some(Part { bytes, is_last }) = history.part(next)
        {
            (next, sum) = (next.next(is_last), sum + bytes.len());
            parts.push((bytes.into(), is_last));
        }
        CatchUp::Archive { first, skipped, parts }
    }
}
