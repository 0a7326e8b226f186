//! Finding an account in a witness.

use std::ops::Range;

use kedge_ledger::{AccountId, BUCKETS, Witness};
use kedge_locality::prefetch;

/// Where each of a witness's accounts is. It is small enough to stay in the processor's cache,
/// which the accounts themselves are not.
pub(crate) struct Directory {
    /// Each account's slot.
    slots: Vec<u32>,
    /// For each bucket, where its accounts are.
    ranges: Vec<Range<u32>>,
}

impl Directory {
    /// It finds nothing that is not there, and all that is if the accounts are in tree order.
    pub(crate) fn of(witness: &Witness) -> Self {
        let slots = witness.accounts.iter().map(|(id, _)| id.slot()).collect();
        let mut ranges = vec![0..0; BUCKETS];
        let mut start = 0;
        for group in by_bucket(&witness.accounts) {
            let end = start + group.len() as u32;
            ranges[group[0].0.bucket().index()] = start..end;
            start = end;
        }
        Self { slots, ranges }
    }

    /// Starts to bring the entries of `ids` into the cache, from a list with one for each account.
    pub(crate) fn prefetch<T>(&self, ids: &[AccountId], list: &[T]) {
        for id in ids {
            let Range { start, end } = self.ranges[id.bucket().index()];
            self.slots.get(start.midpoint(end) as usize).map(prefetch);
        }
        ids.iter().filter_map(|&id| self.find(id)).for_each(|index| prefetch(&list[index]));
    }

    /// The account's index in the witness.
    #[inline]
    pub(crate) fn find(&self, id: AccountId) -> Option<usize> {
        let Range { start, end } = self.ranges[id.bucket().index()];
        let slots = &self.slots[start as usize..end as usize];
        Some(start as usize + slots.binary_search(&id.slot()).ok()?)
    }
}

/// The accounts of each bucket in turn.
pub(crate) fn by_bucket<T>(accounts: &[(AccountId, T)]) -> impl Iterator<Item = &[(AccountId, T)]> {
    accounts.chunk_by(|left, right| left.0.bucket() == right.0.bucket())
}
