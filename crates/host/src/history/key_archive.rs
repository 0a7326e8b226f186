//! What a lookup of idempotency keys needs of the archived blocks. It reads none of them.

use std::ops::RangeInclusive;

use kedge_ledger::{Height, KeyUse, ScopedKey, Timestamp};
use kedge_service::Refusal;
use kedge_shard::{Adoption, KeyArchive};

use super::History;

impl History {
    /// The last block up to `archived` that is known to be wholly from before `time`, or whose keys
    /// have left the disk already.
    pub(crate) fn last_lapsed(&self, archived: Height, time: Timestamp) -> Height {
        let earlier = self.lookups(archived).last_piece_before(time).ok().flatten();
        let by_time = earlier.map_or(0, |it| it.height.0.saturating_sub(1));
        Height(by_time.max(self.index().last_stored_key_block())).max(self.pruned())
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
        self.index().find_keys(keys, blocks, self.reaches_store).or(Err(Refusal::HistoryIncomplete))
    }

    fn adoptions(&self, blocks: RangeInclusive<Height>) -> Result<Vec<Adoption>, Refusal> {
        self.index().adoptions(blocks, self.reaches_store).or(Err(Refusal::HistoryIncomplete))
    }
}

#[cfg(test)]
#[path = "key_archive_tests.rs"]
mod tests;
