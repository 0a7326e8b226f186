//! What a lookup of idempotency keys needs of the archived blocks. It reads none of them.

use std::ops::{ControlFlow, RangeInclusive};

use kedge_ledger::{Height, KeyUse, Place, ScopedKey, Timestamp};
use kedge_service::{KeyListing, KeyPage, KeySeries, MAX_LISTED_BLOCKS, Refusal};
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
        let mut lapsed = self.last_keyless().max(*blocks.start());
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

    /// Where each of `keys` was first used, in those of `blocks` that are kept.
    pub(super) fn first_uses(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Option<Place>>, Refusal> {
        let find = |blocks| {
            let found = self.index().first_uses(keys, blocks, self.reaches_store);
            found.map_err(|it| self.refusal_of(it))
        };
        Ok(self.read_kept(&blocks, find)?.0.unwrap_or_else(|| vec![None; keys.len()]))
    }

    /// It needs no block, so it also gives the keys of blocks that are evicted or lost.
    pub(super) fn list_keys(&self, listing: KeyListing) -> Result<KeyPage, Refusal> {
        if listing.last.0.checked_sub(listing.first.0).is_none_or(|it| it >= MAX_LISTED_BLOCKS) {
            return Err(Refusal::TooLarge);
        }
        self.has_kept(listing.first)?;
        self.index().list_keys(listing, self.reaches_store).map_err(|it| self.refusal_of(it))
    }

    /// Where the newest request up to block `archived` is whose second key is of `series`, among those
    /// whose keys are on the disk.
    pub(super) fn last_in_series(
        &self,
        series: KeySeries,
        archived: Height,
    ) -> Result<Option<Place>, Refusal> {
        let find =
            |blocks| self.index().last_in_series(series, blocks).map_err(|it| self.refusal_of(it));
        Ok(self.read_kept(&(self.last_keyless().next()..=archived), find)?.0.flatten())
    }
}

impl KeyArchive for History {
    fn pruned(&self) -> Height {
        History::pruned(self)
    }

    fn last_keyless(&self) -> Height {
        self.pruned().max(Height(self.index().last_stored_key_block()))
    }

    fn has_lost(&self, blocks: RangeInclusive<Height>) -> bool {
        self.last_signed_loss(blocks.end().0) >= blocks.start().0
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
