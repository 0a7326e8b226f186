//! A large block as several objects, so that no message and no main member has to hold all of it.
//!
//! Main members keep and store the parts as they do any deposit. The block's own members later store
//! it whole. If they are lost first, whoever [reads](Shelf::blocks) the block joins its parts.

use std::collections::BTreeSet;

use kedge_ledger::{Anchor, Format};
use kedge_shard::AnchoredBlock;
use kedge_store::objects::{Result, pack, unpack};

use super::{
    Shelf,
    progress::absent_if_lost,
    shelf::{Object, anchored},
};

const INFIX: &str = "-part-";

/// The name of a part of the object `whole`. An only part is the object itself.
pub(super) fn part_name(whole: &str, index: u32, count: u32) -> String {
    if count == 1 { whole.to_owned() } else { format!("{whole}{INFIX}{index}-of-{count}") }
}

/// The object that `name` is, or is a part of.
pub(super) fn whole_name(name: &str) -> &str {
    name.rsplit_once(INFIX).map_or(name, |(whole, _)| whole)
}

/// Cuts an object into the fewest parts that have `most_bytes` of it each. Their number alone decides
/// where it is cut, so members with different settings never give one name two contents.
pub(super) fn split((name, bytes): Object, most_bytes: usize) -> Vec<Vec<u8>> {
    let count = bytes.len().div_ceil(most_bytes);
    if count <= 1 {
        return vec![bytes];
    }
    let chunks = (0..).zip(bytes.chunks(bytes.len().div_ceil(count)));
    let count = chunks.clone().count() as u32;
    chunks.map(|(index, chunk)| pack(&part_name(&name, index, count), [chunk])).collect()
}

impl Shelf {
    /// The block of `anchor`, if the store has all its parts. It is written back whole, and is given even
    /// if the store does not take that.
    pub(super) fn block_from_parts(&self, anchor: &Anchor) -> Result<Option<AnchoredBlock>> {
        let name = self.body_name_at(anchor.header.height().0, anchor.header.hash());
        let Some(block) = self.joined(&name, |parts| anchored(anchor.clone(), parts))? else {
            return Ok(None);
        };
        if let Err(error) = self.objects.put_all(vec![self.body(&block.block)]) {
            tracing::warn!(%error, "{name} was joined from its parts, and cannot be written back");
        }
        Ok(Some(block))
    }

    /// What `decode` makes of the object `whole`, from any full set of its parts.
    pub(super) fn joined<T>(
        &self,
        whole: &str,
        decode: impl Fn(&[Vec<u8>]) -> Option<T>,
    ) -> Result<Option<T>> {
        let Some((folder, file)) = whole.rsplit_once('/') else { return Ok(None) };
        let (files, first) = (self.objects.files(folder)?, format!("{file}{INFIX}0-of-"));
        let counts = files.iter().filter_map(|it| it.strip_prefix(&first)?.parse::<u32>().ok());
        for count in BTreeSet::from_iter(counts.filter(|&it| it as usize <= files.len())) {
            let fetch = |index| self.fetch_one(part_name(whole, index, count));
            let bytes = (0..count).try_fold(Vec::new(), |mut bytes, index| {
                fetch(index)?.iter().for_each(|chunk| bytes.extend_from_slice(chunk));
                Ok(bytes)
            });
            let unpacked = bytes.and_then(|it| unpack(whole, &it));
            if let Some(found) = absent_if_lost(unpacked)?.and_then(|it| decode(&it)) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}
