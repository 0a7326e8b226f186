//! What a lookup of idempotency keys needs of the archived blocks. It reads none of them.

use std::ops::RangeInclusive;

use kedge_ledger::{Height, KeyUse, ScopedKey};
use kedge_service::Refusal;
use kedge_shard::{Adoption, KeyArchive};

use super::History;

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
