//! A shard's feed and keys, for a reader that acts on what is not in them. Two members must give the same.

use std::collections::BTreeMap;

use kedge_api::Error;
use kedge_ledger::{Place, ShardId};
use kedge_service::{KeyListing, KeyPage, Page, Query, Recorded, Reply, Request};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    Client, Member,
    access::{Errand, SEARCH_HEDGE},
    boxed,
    hearsay::unconfirmed,
};

impl Client {
    /// Up to `limit` of a shard's records of every kind, from `from` on. One member can neither add a record
    /// nor leave one out.
    #[boxed]
    pub async fn witnessed_feed(
        &self,
        shard: ShardId,
        from: Place,
        limit: u32,
    ) -> Result<Page<Recorded>, Error> {
        let ask = |member: Member| async move {
            let page = member.feed(self.cursor(shard, from), limit).await?;
            Ok(page.map_next(|it| it.place))
        };
        self.agreed_page(shard, ask, |one, other| common_part(from, one, other)).await
    }

    /// A page of the keys that some of a shard's blocks have used, on the same terms.
    #[boxed]
    pub async fn witnessed_keys(
        &self,
        shard: ShardId,
        listing: KeyListing,
    ) -> Result<KeyPage, Error> {
        let ask = |member: Member| async move {
            match member.ask(Request::Query(Query::ListKeys(listing))).await? {
                Reply::KeyPage(page) => Ok(page),
                _ => Err(unconfirmed(member.id())),
            }
        };
        self.agreed_page(shard, ask, |one, other| one.common_part(other, listing.from)).await
    }

    async fn agreed_page<T, F: Future<Output = Result<T, Error>>>(
        &self,
        shard: ShardId,
        ask: impl Fn(Member) -> F,
        common_part: impl Fn(&T, &T) -> Option<T>,
    ) -> Result<T, Error> {
        let (heard, ask, common_part) = (&Mutex::new(BTreeMap::new()), &ask, &common_part);
        let attempt = |member: Member| async move {
            let page = ask(member.clone()).await?;
            let is_first = {
                let mut heard = heard.lock();
                heard.remove(&member.id());
                if let Some(agreed) = heard.values().find_map(|it| common_part(&page, it)) {
                    return Ok(agreed);
                }
                heard.insert(member.id(), page);
                heard.len() == 1
            };
            if is_first {
                // A failure has a third member asked, and the second is usually about to answer.
                sleep(SEARCH_HEDGE).await;
            }
            Err(unconfirmed(member.id()))
        };
        self.access.wary().persist(self.committee(shard).await?, Errand::Witnessed, attempt).await
    }
}

/// The stretch that both pages cover, if they have the same records in it.
fn common_part(
    from: Place,
    one: &Page<Recorded>,
    other: &Page<Recorded>,
) -> Option<Page<Recorded>> {
    let next = one.next.min(other.next);
    let [items, others] = [one, other]
        .map(|page| Vec::from_iter(page.items.iter().copied().filter(|it| it.place < next)));
    let more = [one, other].iter().any(|page| page.more || page.items.len() > items.len());
    let said = |it: &Recorded| (it.place, it.record);
    let is_same = items.iter().map(said).eq(others.iter().map(said));
    (is_same && (next > from || (next == from && !more))).then_some(Page { items, next, more })
}
