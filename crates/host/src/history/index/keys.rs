//! The table of keys: a row for each use of an idempotency key, and one for each adoption of a bucket.
//!
//! A row names its key by 127 bits of a hash. Signers choose keys, so that hash is a cryptographic one.

use std::ops::RangeInclusive;

use kedge_ledger::{Height, KeyUse, Place, Record, ScopedKey, Tag};
use kedge_shard::{Adoption, AnchoredBlock};
use kedge_store::runs::{Batch, Reader};

use super::{Index, Miss, lookups::read, packing::pack};

/// No key's group has the top bit.
const ADOPTIONS: u64 = 1 << 63;

/// The part of a key's hash that is its group, and the part that its rows hold.
fn fingerprint(ScopedKey { scope, key }: &ScopedKey) -> (u64, u64) {
    let mut bytes = [0; 24];
    bytes[..8].copy_from_slice(&scope.get().to_le_bytes());
    bytes[8..].copy_from_slice(&key.0);
    let hash = const { Tag::new("kedge/key-row") }.hash(&bytes);
    let (words, _) = hash.0.as_chunks();
    (u64::from_le_bytes(words[0]) & !ADOPTIONS, u64::from_le_bytes(words[1]))
}

/// A block's rows in the table of keys.
pub(super) fn rows(AnchoredBlock { block, .. }: &AnchoredBlock) -> Batch {
    let height = block.header.height();
    let (mut batch, buffer) = (Batch::new(height.0), &mut [0; 256]);
    for record in &block.records {
        if let Record::Adopted(hand_over, ticket) = record {
            let adoption: Adoption = (hand_over.bucket, hand_over.epoch, ticket.source);
            batch.push(ADOPTIONS, 0, pack(&adoption, buffer));
        }
    }
    for (key, used) in KeyUse::all(height, &block.records) {
        // The row's id has the place, and zeros take no room.
        let ((group, check), row) = (fingerprint(&key), KeyUse { place: Place::default(), ..used });
        batch.push(group, used.place.index, pack(&(check, row), buffer));
    }
    batch
}

impl Index {
    /// The newest use of each of `keys` in those blocks, if all of the blocks are indexed.
    pub(in crate::history) fn find_keys(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Option<KeyUse>>, Miss> {
        let (groups, checks): (Vec<_>, Vec<_>) = keys.iter().map(fingerprint).unzip();
        let mut found = vec![None; keys.len()];
        self.visit_keys(&groups, blocks, |nth, place, (check, row): (u64, KeyUse)| {
            if check == checks[nth] {
                found[nth] = Some(KeyUse { place, ..row });
            }
        })?;
        Ok(found)
    }

    /// The adoptions in those blocks, if all of the blocks are indexed.
    pub(in crate::history) fn adoptions(
        &self,
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Adoption>, Miss> {
        let mut adoptions = Vec::new();
        self.visit_keys(&[ADOPTIONS], blocks, |_, _, adoption| adoptions.push(adoption))?;
        Ok(adoptions)
    }

    fn visit_keys<T: borsh::BorshDeserialize>(
        &self,
        groups: &[u64],
        blocks: RangeInclusive<Height>,
        mut visit: impl FnMut(usize, Place, T),
    ) -> Result<(), Miss> {
        let (heights, mut is_legible) = (blocks.start().0..=blocks.end().0, true);
        let visited =
            Reader::new(&self.keys).find_each(groups, heights, |nth, row| match read(row) {
                Some((place, row)) => visit(nth, place, row),
                None => is_legible = false,
            });
        visited.map_err(|error| self.miss(error))?;
        is_legible.then_some(()).ok_or(Miss::Unreadable)
    }
}
