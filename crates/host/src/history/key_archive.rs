//! What a lookup of idempotency keys needs of the archived blocks. It reads none of them.

use std::ops::{ControlFlow, RangeInclusive};

use kedge_ledger::{Height, KeyUse, ScopedKey, Timestamp};
use kedge_service::Refusal;
use kedge_shard::{Adoption, KeyArchive};

use super::History;

impl History {
    /// The last of `blocks` up to which no block is from the `window` of time, or whose keys have left
    /// the disk already. The first of `blocks` is known to be such a one.
    ///
    /// It searches from the oldest, so a time that is too early ends the window for no block before it.
    /// A time after the window is wrong for certain, and says nothing.
    pub(crate) fn last_lapsed(
        &self,
        blocks: RangeInclusive<Height>,
        window: RangeInclusive<Timestamp>,
    ) -> Height {
        let gone = self.pruned().max(Height(self.index().last_stored_key_block()));
        let mut lapsed = gone.max(*blocks.start());
        // What has been found by the time of a failure holds.
        _ = self.lookups(*blocks.end()).block_times(lapsed, |place, earliest| {
            if earliest < *window.start() {
                // This block may end within the window.
                lapsed = Height(place.height.0.saturating_sub(1));
            }
            if window.contains(&earliest) {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        });
        lapsed
    }
}

impl KeyArchive for History {
    fn pruned(&self) -> Height {
        History::pruned(self)
    }

    fn find_keys(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Option<KeyUse>>, Refusal> {
        self.index().find_keys(keys, blocks, self.reaches_store).map_err(|it| self.refusal_of(it))
    }

    fn adoptions(
        &self,
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<(Height, Adoption)>, Refusal> {
        self.index().adoptions(blocks, self.reaches_store).map_err(|it| self.refusal_of(it))
    }
}

#[cfg(test)]
#[path = "key_archive_tests.rs"]
mod tests;
