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

/// What a lookup needs of the archived blocks. Each call must refuse if it lacks any of its blocks: as
/// [`Refusal::Pruned`], with the next block, if they are gone for good.
pub trait KeyArchive {
    /// The last block that a retention has dropped, or 0.
    fn pruned(&self) -> Height;

    /// The last block whose keys have left the disk, for good or for the object store.
    fn last_keyless(&self) -> Height;

    /// Whether any of those blocks is gone because it was lost, and not for its age.
    fn has_lost(&self, blocks: RangeInclusive<Height>) -> bool;

    /// The use of each of `keys` in those blocks, if it has one.
    fn find_keys(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Option<KeyUse>>, Refusal>;

    /// The adoptions in those blocks, each with its block.
    fn adoptions(&self, blocks: RangeInclusive<Height>)
    -> Result<Vec<(Height, Adoption)>, Refusal>;

    /// Reads those of `blocks` that come after the last one that is gone for good, if any do. Also gives
    /// the block from which it has left none out.
    fn read_kept<T>(
        &self,
        blocks: &RangeInclusive<Height>,
        read: impl Fn(RangeInclusive<Height>) -> Result<T, Refusal>,
    ) -> Result<(Option<T>, Height), Refusal> {
        let mut first = self.pruned().next().max(*blocks.start());
        while first <= *blocks.end() {
            match read(first..=*blocks.end()) {
                Err(Refusal::Pruned(next)) if next.place.height > first => {
                    first = next.place.height
                }
                found => return Ok((Some(found?), first)),
            }
        }
        Ok((None, first))
    }
}

/// A lookup that has searched a member's memory, and can be finished on any thread.
#[derive(Debug)]
pub struct KeySearch {
    keys: Vec<(ScopedKey, Option<Epoch>)>,
    /// What the memory shows. No status names an earlier home yet.
    report: KeyReport,
    adoptions: Vec<(Height, Adoption)>,
    /// The archived blocks of the window, and those of them that can have used a key.
    window: RangeInclusive<Height>,
    keyed: RangeInclusive<Height>,
    /// A deep search may reach back to blocks that are pruned.
    is_deep: bool,
    /// A bucket that came by this block has used none of the keys at an earlier home.
    settled_by: Height,
}

impl Chain {
    /// Begins a lookup in the last `window_blocks` closed blocks, and the open one.
    pub fn search_keys(&self, lookup: KeyLookup, window_blocks: u64) -> KeySearch {
        self.search_keys_from(lookup, self.window_start(window_blocks))
    }

    /// Begins a lookup in all the blocks that it asks for.
    pub fn search_keys_deeply(&self, DeepLookup { lookup, since }: DeepLookup) -> KeySearch {
        let since = since.filter(|(shard, _)| *shard == self.books().shard);
        let settled_by = since.map(|(_, height)| height).unwrap_or_default();
        let search = self.search_keys_from(lookup, settled_by.max(Height(1)));
        KeySearch { is_deep: true, settled_by, ..search }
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
        let adoptions = blocks
            .iter()
            .flat_map(|block| block.directory.adoptions.iter().map(|&it| (block.height, it)));
        KeySearch {
            report: KeyReport { seen: self.seen(), finality: self.finality(), keys },
            keys: lookup.keys,
            adoptions: adoptions.collect(),
            window: start..=self.archived,
            keyed: first_keyed.unwrap_or(self.archived.next())..=self.archived,
            is_deep: false,
            settled_by: Height(0),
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

    /// The answer, if the memory has settled every key.
    pub fn settled(&self) -> Option<&KeyReport> {
        let is_open = |status: &KeyStatus| matches!(status, KeyStatus::Unused { .. });
        (!self.report.keys.iter().any(is_open)).then_some(&self.report)
    }

    /// Searches the archive for the keys that were not in memory, and for their buckets' adoptions.
    /// `first_homes` is the map of the genesis.
    pub fn finish(
        mut self,
        archive: &impl KeyArchive,
        first_homes: &BucketMap,
    ) -> Result<KeyReport, Refusal> {
        if self.is_deep
            && let Some(first) = self.first_block_of_stays(archive)
        {
            for blocks in [&mut self.window, &mut self.keyed] {
                *blocks = first.max(*blocks.start())..=*blocks.end();
            }
        }
        let Self { keys, mut report, mut adoptions, window, keyed, is_deep, settled_by } = self;
        let all = keys.into_iter().map(|(key, _)| key).zip(&mut report.keys);
        let (keys, statuses): (Vec<_>, Vec<_>) =
            all.filter(|(_, status)| matches!(status, KeyStatus::Unused { .. })).unzip();
        if keys.is_empty() {
            return Ok(report);
        }

        let (rows, first) = archive.read_kept(&keyed, |blocks| archive.find_keys(&keys, blocks))?;
        let rows = rows.unwrap_or_else(|| vec![None; keys.len()]);
        assert_eq!(rows.len(), keys.len(), "the archive answers for each key");
        let lacks_keys = first > *keyed.start();
        if lacks_keys && !is_deep {
            // The blocks that are gone will leave the window.
            return Err(Refusal::HistoryIncomplete);
        }

        let has_moved =
            |it: &&mut KeyStatus| !matches!(it, KeyStatus::Unused { epoch: Epoch(0), .. });
        let (mut knows_all_adoptions, mut lacks_live_blocks) = (true, false);
        if statuses.iter().any(has_moved) {
            let read = |blocks| archive.read_kept(blocks, |blocks| archive.adoptions(blocks));
            // A member that is filling its history has the blocks with keys first.
            let (archived, first) = match read(&window) {
                Err(_) if !is_deep => read(&keyed)?,
                read => read?,
            };
            adoptions.extend(archived.into_iter().flatten());
            knows_all_adoptions = first == *window.start();
            lacks_live_blocks = !knows_all_adoptions
                && (first > archive.pruned().next() || archive.has_lost(*window.start()..=first));
        }

        let by_stay = |(height, (bucket, epoch, source))| ((bucket, epoch), (height, source));
        let arrivals = BTreeMap::from_iter(adoptions.into_iter().map(by_stay));
        let status_of = |bucket, epoch: Epoch, row: Option<KeyUse>| {
            let arrival = arrivals.get(&(bucket, epoch)).copied();
            // A use from an earlier stay is reached by way of the homes since, which may have a newer.
            let is_of_stay =
                |row: &KeyUse| arrival.is_none_or(|(came, _)| came <= row.place.height);
            if let Some(row) = row.filter(is_of_stay) {
                return Ok(KeyStatus::Used(row));
            }
            let source = match arrival {
                Some((came, source)) => (came > settled_by).then_some(source),
                // Only a bucket that came after the pruned blocks has no key in them.
                None if lacks_keys => return Err(Refusal::NotKept),
                None if knows_all_adoptions || epoch == Epoch(0) => None,
                // It may have come in a block that is pruned. Only its first home is known without.
                None if epoch == Epoch(1) => Some(first_homes.home(bucket).shard),
                None if is_deep => return Err(Refusal::NotKept),
                None if lacks_live_blocks => return Ok(KeyStatus::NotYet),
                // A block is pruned only once the keys of its time have lapsed, or before there were any.
                None => None,
            };
            let earlier = source.map(|shard| Home { shard, epoch: Epoch(epoch.since(Epoch(1))) });
            Ok(KeyStatus::Unused { epoch, earlier })
        };
        for ((key, status), row) in keys.iter().zip(statuses).zip(rows) {
            if let KeyStatus::Unused { epoch, .. } = *status {
                *status = status_of(key.scope.bucket(), epoch, row)?;
            }
        }
        Ok(report)
    }

    /// Where the earliest of the stays in question began, if the disk or the memory has that of each.
    /// A deep search then needs no earlier block, which may be in the object store.
    fn first_block_of_stays(&self, archive: &impl KeyArchive) -> Option<Height> {
        let on_disk = archive.last_keyless().next()..=*self.window.end();
        if on_disk.start() <= self.window.start() {
            return None;
        }
        let (archived, _) = archive.read_kept(&on_disk, |blocks| archive.adoptions(blocks)).ok()?;
        let adoptions = archived.iter().flatten().chain(&self.adoptions);
        let by_stay = |&(height, (bucket, epoch, _))| ((bucket, epoch), height);
        let arrivals = BTreeMap::from_iter(adoptions.map(by_stay));
        let mut first = self.window.end().next();
        for ((key, _), status) in self.keys.iter().zip(&self.report.keys) {
            if let KeyStatus::Unused { epoch, .. } = *status {
                first = first.min(*arrivals.get(&(key.scope.bucket(), epoch))?);
            }
        }
        Some(first)
    }
}

#[cfg(test)]
#[path = "keys_tests.rs"]
mod tests;
