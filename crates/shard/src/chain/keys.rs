//! Looking idempotency keys up: first in the blocks that are in memory, then in the archive's rows.
//!
//! A hole in a lookup pays twice. So the memory is searched in one instant, which also fixes the
//! blocks that are left to the archive, and the archive answers for all of those or for none.

use std::{collections::BTreeMap, ops::RangeInclusive};

use kedge_ledger::{BucketId, BucketMap, Epoch, Height, Home, KeyUse, Place, ScopedKey, ShardId};
use kedge_service::{KeyLookup, KeyReport, KeyStatus, Refusal};

use super::Chain;

/// A bucket came to this shard: the epoch that began then, and the shard that it came from.
pub type Adoption = (BucketId, Epoch, ShardId);

/// What a lookup needs of the archived blocks. Each call must refuse if it lacks any of its blocks.
pub trait KeyArchive {
    /// The use of each of `keys` in those blocks, if it has one.
    fn find_keys(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Option<KeyUse>>, Refusal>;

    /// The adoptions in those blocks.
    fn adoptions(&self, blocks: RangeInclusive<Height>) -> Result<Vec<Adoption>, Refusal>;
}

/// A lookup that has searched a member's memory, and can be finished on any thread.
#[derive(Debug)]
pub struct KeySearch {
    keys: Vec<(ScopedKey, Option<Epoch>)>,
    /// What the memory shows. No status names an earlier home yet.
    report: KeyReport,
    adoptions: Vec<Adoption>,
    /// The archived blocks of the window, and those of them that can have used a key.
    window: RangeInclusive<Height>,
    keyed: RangeInclusive<Height>,
}

impl Chain {
    /// Begins a lookup in the last `window_blocks` closed blocks, and the open one.
    pub fn search_keys(&self, lookup: KeyLookup, window_blocks: u64) -> KeySearch {
        let blocks = Vec::from_iter(self.in_memory());
        let status = |&(key, stay): &(ScopedKey, Option<Epoch>)| {
            let used = blocks.iter().find_map(|block| {
                let index = *block.directory.keys.get(&key)?;
                KeyUse::at(Place { height: block.height, index }, block.records)
            });
            used.map_or_else(|| self.unless_used(key.scope.bucket(), stay), KeyStatus::Used)
        };
        let keys = lookup.keys.iter().map(status).collect();
        let first_keyed = self.first_block_with_keys(window_blocks);
        KeySearch {
            report: KeyReport { seen: self.seen(), finality: self.finality(), keys },
            keys: lookup.keys,
            adoptions: blocks.iter().flat_map(|it| &it.directory.adoptions).copied().collect(),
            window: self.window_start(window_blocks)..=self.archived,
            keyed: first_keyed.unwrap_or(self.archived.next())..=self.archived,
        }
    }

    /// The first closed block of the window that can have used a key. It must not be pruned.
    pub fn first_block_with_keys(&self, window_blocks: u64) -> Option<Height> {
        Some(self.recent_keys.first_keyed()?.max(self.window_start(window_blocks)))
    }

    fn window_start(&self, window_blocks: u64) -> Height {
        Height(self.closed().0.saturating_sub(window_blocks)).next()
    }

    /// An earlier home can still use a key until it has applied the hand-over.
    fn unless_used(&self, bucket: BucketId, stay: Option<Epoch>) -> KeyStatus {
        let home = self.map().home(bucket);
        match stay {
            None if home.shard != self.books().shard => KeyStatus::Elsewhere(home),
            None => KeyStatus::Unused { epoch: home.epoch, earlier: None },
            Some(epoch) if epoch >= home.epoch => KeyStatus::NotYet,
            Some(epoch) => KeyStatus::Unused { epoch, earlier: None },
        }
    }
}

impl KeySearch {
    /// Searches the archive for the keys that were not in memory, and for their buckets' adoptions.
    /// `first_homes` is the map of the genesis.
    pub fn finish(
        self,
        archive: &impl KeyArchive,
        first_homes: &BucketMap,
    ) -> Result<KeyReport, Refusal> {
        let Self { keys, mut report, mut adoptions, window, keyed } = self;
        let all = keys.into_iter().map(|(key, _)| key).zip(&mut report.keys);
        let (keys, statuses): (Vec<_>, Vec<_>) =
            all.filter(|(_, status)| matches!(status, KeyStatus::Unused { .. })).unzip();

        let rows = if keys.is_empty() || keyed.is_empty() {
            vec![None; keys.len()]
        } else {
            archive.find_keys(&keys, keyed)?
        };
        assert_eq!(rows.len(), keys.len(), "the archive answers for each key");
        let has_moved = |(status, row): (&&mut KeyStatus, &Option<KeyUse>)| {
            row.is_none() && !matches!(status, KeyStatus::Unused { epoch: Epoch(0), .. })
        };
        let mut knows_all_adoptions = true;
        if !window.is_empty() && statuses.iter().zip(&rows).any(has_moved) {
            match archive.adoptions(window) {
                Ok(archived) => adoptions.extend(archived),
                Err(_) => knows_all_adoptions = false,
            }
        }

        let source_of = |(bucket, epoch, source)| ((bucket, epoch), source);
        let sources = BTreeMap::from_iter(adoptions.into_iter().map(source_of));
        let unused = |bucket, epoch: Epoch| {
            let source = match sources.get(&(bucket, epoch)) {
                Some(&source) => Some(source),
                None if knows_all_adoptions || epoch == Epoch(0) => None,
                // It may have come in a block that is pruned. Only its first home is known without.
                None if epoch == Epoch(1) => Some(first_homes.home(bucket).shard),
                None => return KeyStatus::NotYet,
            };
            let earlier = source.map(|shard| Home { shard, epoch: Epoch(epoch.since(Epoch(1))) });
            KeyStatus::Unused { epoch, earlier }
        };
        for ((key, status), row) in keys.iter().zip(statuses).zip(rows) {
            if let KeyStatus::Unused { epoch, .. } = *status {
                *status = row.map_or_else(|| unused(key.scope.bucket(), epoch), KeyStatus::Used);
            }
        }
        Ok(report)
    }
}

#[cfg(test)]
#[path = "keys_tests.rs"]
mod tests;
