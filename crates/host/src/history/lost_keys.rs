//! Lost blocks in the key window.
//!
//! Any key may have been used in such a block, so no payment by key can be made without its rows. The
//! operator may sign that those keys are given up, and a repeat of one of them is then paid again.

use std::ops::RangeInclusive;

use kedge_ledger::{Height, KeyUse, ScopedKey};
use kedge_service::Refusal;
use kedge_shard::{Adoption, KeyArchive};

use super::History;

/// The key window, without the blocks whose keys are given up.
pub(crate) struct SurvivingKeys<'a>(pub(crate) &'a History);

impl History {
    /// The first of `blocks` that is written off, and whose keys are neither here nor given up.
    pub(crate) fn first_with_lost_keys(&self, blocks: RangeInclusive<u64>) -> Option<u64> {
        let (holes, mut from) = (self.holes.lock(), *blocks.start());
        loop {
            let lost = holes.first_lost_from(from).filter(|it| blocks.contains(it))?;
            from = holes.keys_given_up.first_absent_from(self.index().first_keyless_from(lost));
            if from == lost && holes.written_off_until(lost) > lost {
                return Some(lost);
            }
            from = from.max(lost.saturating_add(1));
        }
    }

    /// The first stretch of `blocks` that is written off, and whose keys this disk should have and lacks.
    pub(crate) fn keys_to_copy(&self, blocks: RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
        self.index.as_ref()?;
        let from = self.last_keyless().next().0.max(*blocks.start());
        let first = self.first_with_lost_keys(from..=*blocks.end())?;
        Some(
            first..=self.holes.lock().written_off_until(first).saturating_sub(1).min(*blocks.end()),
        )
    }

    /// The rows of keys in as many of `blocks` as this disk has, and as fit in one answer.
    pub(crate) fn export_keys(
        &self,
        blocks: RangeInclusive<u64>,
        most_bytes: usize,
    ) -> Option<Vec<Vec<u8>>> {
        self.index.as_ref()?.keys().export(blocks, most_bytes).ok()
    }

    pub(crate) fn import_keys(&self, height: u64, rows: &[u8]) {
        self.index().keys().import(height, rows);
    }

    /// Whether the blocks on both sides of the loss that has the block `lost` show the same bucket map.
    /// Epochs only rise, so no bucket has moved between them then.
    fn is_map_kept_across(&self, lost: u64) -> bool {
        let holes = self.holes.lock();
        let sides = [holes.last_not_written_off(lost), holes.written_off_until(lost)];
        if let Some(&is_kept) = holes.same_maps.get(&sides) {
            return is_kept;
        }
        drop(holes);
        let map_after = |height| match height {
            0 => self.shard.map(|it| self.genesis.origin(it).map),
            _ => self.block(Height(height)).ok().map(|it| it.block.header.state.map),
        };
        let [Some(before), Some(after)] = sides.map(map_after) else { return false };
        *self.holes.lock().same_maps.entry(sides).or_insert(before == after)
    }

    /// What is left of `blocks` without those whose keys are gone and given up, oldest first.
    fn with_surviving_keys(&self, blocks: RangeInclusive<Height>) -> Vec<RangeInclusive<Height>> {
        let (holes, mut spans) = (self.holes.lock(), Vec::new());
        let (Height(mut from), last) = blocks.into_inner();
        while from <= last.0 {
            let gap = self.index().first_keyless_from(from);
            let is_given_up =
                holes.keys_given_up.contains(gap) && holes.written_off_until(gap) > gap;
            if gap > last.0 || !is_given_up {
                spans.push(Height(from)..=last);
                break;
            }
            spans.extend((gap > from).then(|| Height(from)..=Height(gap.saturating_sub(1))));
            from = gap.saturating_add(1);
        }
        spans
    }
}

impl KeyArchive for SurvivingKeys<'_> {
    fn pruned(&self) -> Height {
        self.0.pruned()
    }

    fn last_keyless(&self) -> Height {
        self.0.last_keyless()
    }

    fn has_lost(&self, blocks: RangeInclusive<Height>) -> bool {
        self.0.has_lost(blocks)
    }

    fn find_keys(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Option<KeyUse>>, Refusal> {
        let mut newest = vec![None; keys.len()];
        for span in self.0.with_surviving_keys(blocks) {
            for (known, found) in newest.iter_mut().zip(self.0.find_keys(keys, span)?) {
                *known = found.or(*known);
            }
        }
        Ok(newest)
    }

    /// The keys that a bucket used at an earlier home are not given up. So lost blocks are passed over
    /// only if no bucket can have arrived in them.
    fn adoptions(
        &self,
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<(Height, Adoption)>, Refusal> {
        let (mut found, mut next) = (Vec::new(), *blocks.start());
        for span in self.0.with_surviving_keys(blocks.clone()) {
            if next < *span.start() && !self.0.is_map_kept_across(next.0) {
                break;
            }
            next = span.end().next();
            found.extend(self.0.adoptions(span)?);
        }
        if next <= *blocks.end() {
            found.extend(self.0.adoptions(next..=*blocks.end())?);
        }
        Ok(found)
    }
}
