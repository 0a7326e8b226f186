//! Listing the idempotency keys of some blocks from a member's index, which outlasts the blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Hash, Height, Leaves, Outcome, Record, ScopedKey, ShardId, Stay, StayEnd, Tag, at_most, formats,
};

/// The most blocks that one [`KeyListing`] asks about.
pub const MAX_LISTED_BLOCKS: u64 = 16_384;
/// The most keys in one [`KeyPage`]. Its limit is only approximate, and is far lower.
const MAX_LISTED_KEYS: usize = 1 << 18;

/// The 127 bits of a hash by which an index names a key. Signers choose keys, so that hash is a
/// cryptographic one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    /// The key's group of rows. It never has the top bit.
    pub group: u64,
    /// What each of those rows holds.
    pub check: u64,
}

impl Fingerprint {
    /// That of each of `keys`.
    pub fn of_each(keys: impl ExactSizeIterator<Item = ScopedKey>) -> impl Iterator<Item = Self> {
        let mut hashes = Leaves::new(const { Tag::new("kedge/key-row") }, keys.len());
        keys.for_each(|key| {
            assert!(hashes.push_short(|room| key.serialize(room)), "a key is short")
        });
        hashes.finish().into_iter().map(|leaf| {
            let hash = Hash::from(leaf);
            let (words, _) = hash.0.as_chunks();
            let [group, check] = [words[0], words[1]].map(u64::from_le_bytes);
            Self { group: group & u64::MAX >> 1, check }
        })
    }
}

/// Asks for some of the keys that archived blocks have used. Keys come by a position that follows from
/// their fingerprints, and not by their blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyListing {
    /// The first block.
    pub first: Height,
    /// The last block.
    pub last: Height,
    /// The first position: 0, or a page's `next`.
    pub from: u64,
    /// About how many keys to look at. It is lowered to [`MAX_PAGE`](crate::MAX_PAGE).
    pub limit: u32,
}

/// Every use of the keys from one position up to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyPage {
    /// In order.
    #[borsh(deserialize_with = "at_most::<MAX_LISTED_KEYS, _>")]
    pub keys: Vec<ListedKey>,
    /// The first position that is left out, unless the list has ended.
    pub next: Option<u64>,
}

/// One use of a key, as a request's first key or its second, or the decision of its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ListedKey {
    /// Where it is in the list.
    pub position: u64,
    /// Which key.
    pub fingerprint: Fingerprint,
    /// The block that used it.
    pub height: Height,
    /// What that block did.
    pub usage: Usage,
}

/// What one block did with a key's request. An entry that travels uses its key on its first shard, and is
/// decided in a later block, so it has two of these. Only such entries have the last three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Usage {
    /// It was declined or cancelled.
    Spent,
    /// It was carried out.
    Done,
    /// It went on from its first shard undecided.
    SetOut,
    /// It had set out from that block, and was carried out here.
    DoneOnArrival(ShardId, Height),
    /// It had set out from that block, and was declined here.
    DeclinedOnArrival(ShardId, Height),
}

impl Usage {
    /// That of a request that did not set out.
    pub fn of_outcome(outcome: Outcome) -> Self {
        if matches!(outcome, Outcome::Done { records: 1.. }) { Self::Done } else { Self::Spent }
    }

    /// Whether `record` sends an entry on from its first shard. The record of its key comes next.
    #[inline]
    pub fn is_departure(record: &Record) -> bool {
        matches!(record, Record::Stayed(Stay { arrival: None, .. }))
    }

    /// The key and the decision, if `record` decides an entry that had set out.
    #[inline]
    pub fn of_decision(record: &Record) -> Option<(ScopedKey, Self)> {
        let &Record::Stayed(Stay { id, arrival: Some(_), end, .. }) = record else { return None };
        let (shard, height) = id.origin.block();
        match end {
            StayEnd::Onward(_) => None,
            StayEnd::Done => Some((id.key, Self::DoneOnArrival(shard, height))),
            StayEnd::Declined { .. } => Some((id.key, Self::DeclinedOnArrival(shard, height))),
        }
    }

    /// The block whose use of the key it decides, if it is a decision.
    pub fn decides(self) -> Option<(ShardId, Height)> {
        match self {
            Self::DoneOnArrival(shard, height) | Self::DeclinedOnArrival(shard, height) => {
                Some((shard, height))
            }
            Self::Spent | Self::Done | Self::SetOut => None,
        }
    }
}

impl KeyPage {
    /// The stretch from position `from` that both pages cover, if they have the same keys in it.
    pub fn common_part(&self, other: &Self, from: u64) -> Option<Self> {
        let next = self.next.into_iter().chain(other.next).min();
        let is_covered = |it: &ListedKey| next.is_none_or(|next| it.position < next);
        let [keys, others] =
            [self, other].map(|page| Vec::from_iter(page.keys.iter().copied().filter(is_covered)));
        (keys == others && next.is_none_or(|next| next > from)).then_some(Self { keys, next })
    }
}

formats!(KeyListing = "key-listing", KeyPage = "key-page");

#[cfg(test)]
mod tests {
    use super::*;

    fn page(positions: &[u64], next: Option<u64>) -> KeyPage {
        let (fingerprint, height) = (Fingerprint { group: 1, check: 2 }, Height(3));
        let key = |&position| ListedKey { position, fingerprint, height, usage: Usage::Done };
        KeyPage { keys: positions.iter().map(key).collect(), next }
    }

    #[test]
    fn one_member_can_neither_leave_a_key_out_nor_end_or_stall_the_list() {
        let honest = page(&[5, 7, 9], Some(10));
        assert_eq!(honest.common_part(&page(&[5], Some(7)), 0), Some(page(&[5], Some(7))));
        assert_eq!(honest.common_part(&page(&[5, 7, 9], None), 0), Some(honest.clone()));
        assert_eq!(honest.common_part(&page(&[5, 9], Some(10)), 0), None);
        assert_eq!(honest.common_part(&page(&[], Some(4)), 4), None);
    }
}
