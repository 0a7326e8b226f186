//! Looking idempotency keys up: first in the blocks that are in memory, then in the archive's rows.
//!
//! A hole in a lookup pays twice. So the memory is searched in one instant, which also fixes the
//! blocks that are left to the archive, and the archive answers for all of those or for none.

use std::{collections::BTreeMap, ops::RangeInclusive};

use kedge_ledger::{BucketId, BucketMap, Epoch, Height, Home, KeyUse, Place, ScopedKey, ShardId};
use kedge_locality::ahead;
use kedge_service::{DeepLookup, KeyLookup, KeyReport, KeyStatus, Refusal};

use super::Chain;
use crate::block_keys::Sought;

/// A bucket came to this shard: the epoch that began then, and the shard that it came from.
pub type Adoption = (BucketId, Epoch, ShardId);

/// What a lookup needs of the archived blocks. Each call must refuse if it lacks any of its blocks.
pub trait KeyArchive {
    /// The last block that a retention has dropped, or 0.
    fn pruned(&self) -> Height;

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
    /// A deep search may reach back to blocks that are pruned.
    is_deep: bool,
}

impl Chain {
    /// Begins a lookup in the last `window_blocks` closed blocks, and the open one.
    pub fn search_keys(&self, lookup: KeyLookup, window_blocks: u64) -> KeySearch {
        self.search_keys_from(lookup, self.window_start(window_blocks))
    }

    /// Begins a lookup in all the blocks that it asks for.
    pub fn search_keys_deeply(&self, DeepLookup { lookup, since }: DeepLookup) -> KeySearch {
        let since = since.filter(|(shard, _)| *shard == self.books().shard);
        let start = since.map(|(_, height)| height).unwrap_or_default().max(Height(1));
        KeySearch { is_deep: true, ..self.search_keys_from(lookup, start) }
    }

    fn search_keys_from(&self, lookup: KeyLookup, start: Height) -> KeySearch {
        let blocks = Vec::from_iter(self.in_memory());
        let sought = Vec::from_iter(lookup.keys.iter().map(|&(key, _)| Sought::from(key)));
        let ask = |key: &Sought| blocks.iter().for_each(|block| block.directory.keys.prefetch(key));
        let status = |(&(key, stay), sought): (&(ScopedKey, Option<Epoch>), &Sought)| {
            let used = blocks.iter().find_map(|block| {
                let index = block.directory.keys.get(sought)?;
                KeyUse::at(Place { height: block.height, index }, block.records)
            });
            used.map_or_else(|| self.unless_used(key.scope.bucket(), stay), KeyStatus::Used)
        };
        let keys = lookup.keys.iter().zip(ahead(&sought, ask)).map(status).collect();
        let first_keyed = self.recent_keys.first_keyed().map(|first| first.max(start));
        KeySearch {
            report: KeyReport { seen: self.seen(), finality: self.finality(), keys },
            keys: lookup.keys,
            adoptions: blocks.iter().flat_map(|it| &it.directory.adoptions).copied().collect(),
            window: start..=self.archived,
            keyed: first_keyed.unwrap_or(self.archived.next())..=self.archived,
            is_deep: false,
        }
    }

    /// The first closed block of the window that can have used a key. It must not be pruned.
    pub fn first_block_with_keys(&self, window_blocks: u64) -> Option<Height> {
        Some(self.recent_keys.first_keyed()?.max(self.window_start(window_blocks)))
    }

    /// How many closed blocks come after `height`.
    pub fn blocks_after(&self, height: Height) -> u64 {
        self.closed().since(height)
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
    /// The first archived block whose keys it searches.
    pub fn first_block(&self) -> Height {
        *self.keyed.start()
    }

    /// Searches the archive for the keys that were not in memory, and for their buckets' adoptions.
    /// `first_homes` is the map of the genesis.
    pub fn finish(
        self,
        archive: &impl KeyArchive,
        first_homes: &BucketMap,
    ) -> Result<KeyReport, Refusal> {
        let Self { keys, mut report, mut adoptions, window, keyed, is_deep } = self;
        let first_kept = if is_deep { archive.pruned().next() } else { Height(0) };
        let [lacks_adoptions, lacks_keys] = [&window, &keyed].map(|it| *it.start() < first_kept);
        let [window, keyed] = [window, keyed].map(|it| first_kept.max(*it.start())..=*it.end());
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
        let mut knows_all_adoptions = !lacks_adoptions;
        if !window.is_empty() && statuses.iter().zip(&rows).any(has_moved) {
            match archive.adoptions(window) {
                Ok(archived) => adoptions.extend(archived),
                Err(refusal) if is_deep => return Err(refusal),
                Err(_) => knows_all_adoptions = false,
            }
        }

        let source_of = |(bucket, epoch, source)| ((bucket, epoch), source);
        let sources = BTreeMap::from_iter(adoptions.into_iter().map(source_of));
        let unused = |bucket, epoch: Epoch| {
            let source = match sources.get(&(bucket, epoch)) {
                Some(&source) => Some(source),
                // Only a bucket that came after the pruned blocks has no key in them.
                None if lacks_keys => return Err(Refusal::NotKept),
                None if knows_all_adoptions || epoch == Epoch(0) => None,
                // It may have come in a block that is pruned. Only its first home is known without.
                None if epoch == Epoch(1) => Some(first_homes.home(bucket).shard),
                None if is_deep => return Err(Refusal::NotKept),
                None => return Ok(KeyStatus::NotYet),
            };
            let earlier = source.map(|shard| Home { shard, epoch: Epoch(epoch.since(Epoch(1))) });
            Ok(KeyStatus::Unused { epoch, earlier })
        };
        for ((key, status), row) in keys.iter().zip(statuses).zip(rows) {
            if let KeyStatus::Unused { epoch, .. } = *status {
                *status = match row {
                    Some(row) => KeyStatus::Used(row),
                    None => unused(key.scope.bucket(), epoch)?,
                };
            }
        }
        Ok(report)
    }
}

#[cfg(test)]
#[path = "keys_tests.rs"]
mod tests;
