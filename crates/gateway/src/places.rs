//! How many reads one token may have in the node at once.
//!
//! A read keeps its place while it is confirmed, which takes a round trip between regions. So cheap
//! reads need many places, and must not stand in line behind dear ones.

use std::sync::Arc;

use kedge_service::{Bulk, Catalog, DeepLookup, Query, Request};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Places for reads from memory. One takes a place for so many items, and the longest takes 16.
const IN_MEMORY: usize = 1024;
const ITEMS_PER_PLACE: usize = 64;
const MOST_IN_MEMORY: usize = 16;
/// Places for lookups on the disk: half of the node's queue for it. A statement takes a place for so
/// many lines, and the longest takes a quarter of them all.
const ON_DISK: usize = 128;
const LINES_PER_PLACE: usize = 32;
const PROBES_PER_PLACE: usize = 8;
/// Places for questions that may read any number of blocks.
const SEARCHES: usize = 4;

pub(crate) struct Places {
    memory: Arc<Semaphore>,
    disk: Arc<Semaphore>,
    searches: Arc<Semaphore>,
}

impl Default for Places {
    fn default() -> Self {
        let [memory, disk, searches] =
            [IN_MEMORY, ON_DISK, SEARCHES].map(|count| Arc::new(Semaphore::new(count)));
        Self { memory, disk, searches }
    }
}

impl Places {
    /// Waits behind earlier reads of the same kind. What is no read takes no place.
    pub(crate) async fn take(&self, request: &Request) -> OwnedSemaphorePermit {
        let (line, count) = self.needed_by(request);
        line.clone().acquire_many_owned(count as u32).await.expect("no line is ever closed")
    }

    pub(crate) fn counts(&self, request: &Request) -> bool {
        self.needed_by(request).1 > 0
    }

    fn needed_by(&self, request: &Request) -> (&Arc<Semaphore>, usize) {
        let list =
            |items: usize| (&self.memory, items.div_ceil(ITEMS_PER_PLACE).clamp(1, MOST_IN_MEMORY));
        match request {
            Request::Account(_) | Request::Bulk(Bulk::Credits { waits: false, .. }) => list(1),
            Request::Keys(lookup) if lookup.fresh => list(lookup.keys.len()),
            Request::Bulk(Bulk::Accounts(all)) => list(all.len()),
            Request::Catalog(Catalog::Accounts(all)) => list(all.len()),
            Request::Catalog(_) => (&self.memory, MOST_IN_MEMORY),
            Request::DeepKeys(DeepLookup { lookup, .. }) if lookup.fresh => {
                (&self.memory, MOST_IN_MEMORY)
            }
            Request::Bulk(Bulk::Arrivals(all)) => {
                (&self.disk, if all.len() <= ITEMS_PER_PLACE { 1 } else { 2 })
            }
            Request::Order(_) | Request::Delivery(_) | Request::Cut(_) | Request::Anchors(_) => {
                (&self.disk, 2)
            }
            Request::Probes(all) => (&self.disk, all.0.len().div_ceil(PROBES_PER_PLACE).max(1)),
            Request::Query(Query::Statement { limit, .. }) => {
                (&self.disk, (*limit as usize).div_ceil(LINES_PER_PLACE).clamp(1, ON_DISK / 4))
            }
            // It looks through the blocks in memory, and then up in the index.
            Request::Query(Query::Taken(_)) => (&self.disk, 4),
            // It reads one block.
            Request::Query(
                Query::Requests { .. }
                | Query::LastInSeries(_)
                | Query::FirstUses(_)
                | Query::SenderOf(_),
            ) => (&self.disk, 8),
            Request::Query(_) => (&self.searches, 1),
            _ => (&self.memory, 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use kedge_ledger::{Place, testing::account};
    use kedge_service::{MAX_BULK, MAX_PAGE};

    use super::*;

    fn statement(limit: u32) -> Request {
        let (from, selection) = Default::default();
        Request::Query(Query::Statement { account: account(1), from, limit, selection })
    }

    /// As many of `request` as need not wait.
    fn fill(places: &Places, request: &Request) -> Vec<OwnedSemaphorePermit> {
        std::iter::from_fn(|| places.take(request).now_or_never()).collect()
    }

    #[test]
    fn searches_pages_and_balances_never_wait_for_one_another() {
        let places = Places::default();
        let feed = Request::Query(Query::Feed { from: Place::default(), limit: 1 });
        let held = [feed, statement(20), Request::Account(account(1))].map(|it| fill(&places, &it));
        assert_eq!(held.each_ref().map(Vec::len), [4, 128, 1024]);
    }

    #[test]
    fn long_replies_are_few_at_a_time() {
        let accounts = Request::Bulk(Bulk::Accounts(vec![account(1); MAX_BULK]));
        let requests = [statement(MAX_PAGE), statement(u32::MAX), accounts];
        assert_eq!(requests.map(|it| fill(&Places::default(), &it).len()), [4, 4, 64]);
    }
}
