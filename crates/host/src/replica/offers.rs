//! Which of the main shard's records may be kept though they cannot be checked.
//!
//! Those just after pruned or lost records cannot, and a false one would spoil the cuts that need it.
//! So one is kept once two colleagues have sent the same bytes. If every other colleague has been
//! asked in vain, one sender's word must do: it may have the last copy.

use bytes::Bytes;
use kedge_anchor::REPEAT_BLOCKS;
use kedge_ledger::{Hash, SEATS, Seat, Tag};

/// What each colleague has sent for the start of one hole.
#[derive(Default)]
pub(super) struct Offers {
    first: u64,
    /// Of the first [`REPEAT_BLOCKS`] records. Any later one can be checked with those.
    hashes: [Vec<Hash>; SEATS],
}

impl Offers {
    /// Notes an answer, and tells how many of its first records may be kept unchecked.
    pub(super) fn note(&mut self, from: Seat, first: u64, records: &[Vec<Bytes>]) -> usize {
        if self.first != first {
            *self = Self { first, ..Self::default() };
        }
        let hash = |parts: &Vec<Bytes>| {
            const { Tag::new("kedge/offered-record") }.hash(parts.first().map_or(&[], |it| it))
        };
        let own = Vec::from_iter(records.iter().take(REPEAT_BLOCKS as usize).map(hash));
        let agreed = |other: &Vec<Hash>| {
            own.iter().zip(other).take_while(|(own, other)| own == other).count()
        };
        // Its own earlier answer counts too, since it is asked again only after all the others.
        let longest = self.hashes.iter().map(agreed).max().unwrap_or(0);
        self.hashes[from.index()] = own;
        longest
    }
}
