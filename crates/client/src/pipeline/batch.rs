//! Finding the records of many orders at once.
//!
//! Orders that are sent again together were mostly carried out together, so their records follow the
//! first one's in its shard's feed. One by one, a large batch could outlast every attempt's timeout.

use std::sync::Arc;

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kedge_api::Error;
use kedge_ledger::OrderId;
use kedge_service::{Cursor, Executed, List, MAX_PAGE, Page, Recorded};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Member,
    access::{Access, Errand},
    network::{Committee, Network},
    turns::AT_ONCE,
};

/// One search for the orders of some lookups. It runs only while one of them waits for it.
#[derive(Clone)]
pub(super) struct Batch {
    search: Shared<BoxFuture<'static, Arc<FxHashMap<OrderId, Found>>>>,
    /// It has what earlier attempts found. Orders that can all be asked about at once do without.
    network: Option<Arc<Network>>,
}

/// What took an order's nonce.
#[derive(Clone, Copy, Debug)]
pub(super) struct Found {
    pub(super) recorded: Recorded,
    /// Whether it may be a [payment by key](Executed::has_payment_by_key).
    pub(super) is_by_key: bool,
}

impl Batch {
    /// `ids` are in the order in which they were sent.
    pub(super) fn of(ids: impl Iterator<Item = OrderId>, access: &Access) -> Self {
        let (ids, access) = (Vec::from_iter(ids), access.clone());
        let network = (ids.len() > AT_ONCE).then(|| access.network.clone());
        let search = async move {
            let mut found = FxHashMap::default();
            // Each order is also looked up by itself, and meets the error again if that concerns it.
            _ = search(&ids, &access, &mut found).await;
            Arc::new(found)
        };
        Self { search: search.boxed().shared(), network }
    }

    pub(super) async fn find(&self, id: OrderId) -> Option<Found> {
        if let Some(earlier) = self.network.as_ref()?.lookup_progress.lock().get(id) {
            return Some(earlier);
        }
        self.search.clone().await.get(&id).copied()
    }

    /// Keeps what a lookup has found for the next attempt.
    pub(super) fn keep(&self, id: OrderId, found: Found) {
        if let Some(network) = &self.network {
            network.lookup_progress.lock().keep(id, found);
        }
    }
}

/// Reads a page from each order that is still missing, for as long as pages save questions.
async fn search(
    ids: &[OrderId],
    access: &Access,
    found: &mut FxHashMap<OrderId, Found>,
) -> Result<(), Error> {
    let mut missing = FxHashSet::from_iter(ids.iter().copied());
    missing.retain(|&id| access.network.lookup_progress.lock().get(id).is_none());
    for id in ids {
        let before = missing.len();
        if before <= AT_ONCE || !missing.contains(id) {
            continue;
        }
        let Some(Recorded { shard, place, .. }) = access.order(*id).await? else { break };
        let from = Cursor::from(place).marked(&access.network.genesis, List::Feed(shard));
        let attempt = |member: Member| async move { member.feed(from, MAX_PAGE).await };
        let page = access.persist(Committee::Shard(shard), Errand::Search, attempt).await?;
        found.extend(orders_in(page).filter(|(id, _)| missing.remove(id)));
        if before - missing.len() <= AT_ONCE {
            break;
        }
    }
    Ok(())
}

/// A request's record follows its payments, so those near the end of part of a block are left out.
fn orders_in(page: Page<Recorded, Cursor>) -> impl Iterator<Item = (OrderId, Found)> {
    let (records, end) = (Vec::from_iter(page.items.iter().map(|it| it.record)), page.next.place);
    (0..).zip(page.items).filter_map(move |(index, recorded)| {
        let is_near_end = recorded.place.height == end.height
            && end.index.saturating_sub(recorded.place.index) <= u8::MAX.into();
        let id = recorded.record.order().filter(|_| !(page.more && is_near_end))?.id();
        Some((id, Found { recorded, is_by_key: Executed::has_payment_by_key(&records, index) }))
    })
}
