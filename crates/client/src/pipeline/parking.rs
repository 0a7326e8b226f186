//! Submissions whose payers' bucket is on its way to this shard.
//!
//! A move takes a second or two. Sending all of them again and again would have the leader check
//! the same signatures dozens of times, so one for each bucket asks on behalf of the rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use kedge_ledger::BucketId;

use crate::homes::ARRIVAL_POLL;

#[derive(Default)]
pub(super) struct Parking {
    buckets: BTreeMap<BucketId, BTreeSet<u64>>,
    ask_at: Option<Instant>,
}

impl Parking {
    pub(super) fn park(&mut self, bucket: BucketId, id: u64, now: Instant) {
        self.buckets.entry(bucket).or_default().insert(id);
        self.ask_at.get_or_insert(now + ARRIVAL_POLL);
    }

    /// All that waited for `bucket`, which is no longer on its way here.
    pub(super) fn release(&mut self, bucket: BucketId) -> BTreeSet<u64> {
        self.buckets.remove(&bucket).unwrap_or_default()
    }

    /// The oldest for each bucket that `is_open` still, if it is time to ask again.
    pub(super) fn scouts(&mut self, now: Instant, is_open: impl Fn(&u64) -> bool) -> Vec<u64> {
        if self.ask_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let oldest =
            |ids: &mut BTreeSet<u64>| std::iter::from_fn(|| ids.pop_first()).find(&is_open);
        let scouts = self.buckets.values_mut().filter_map(oldest).collect();
        self.buckets.retain(|_, ids| !ids.is_empty());
        self.ask_at = (!self.buckets.is_empty()).then_some(now + ARRIVAL_POLL);
        scouts
    }
}
