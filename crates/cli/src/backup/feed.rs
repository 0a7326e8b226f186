//! Reading a shard's feed and keys in pages that the link carries well within the timeout.

use std::time::Duration;

use kedge_client::{Client, Error};
use kedge_ledger::{Height, Place, ShardId};
use kedge_service::{KeyListing, KeyPage, MAX_PAGE, Page, Recorded};
use tokio::time::Instant;

const SMALLEST_PAGE: u32 = 64;
/// Pages grow while they take less than this, and shrink while they take more.
const PAGE_TIME: Duration = Duration::from_secs(4);

pub(super) struct Feed<'a> {
    client: &'a Client,
    shard: ShardId,
    limit: u32,
}

impl<'a> Feed<'a> {
    pub(super) fn new(client: &'a Client, shard: ShardId) -> Self {
        Self { client, shard, limit: SMALLEST_PAGE }
    }

    /// Some records from `from` on, on the word of two members.
    pub(super) async fn read(&mut self, from: Place) -> Result<Page<Recorded>, Error> {
        let start = Instant::now();
        let page = self.client.witnessed_feed(self.shard, from, self.limit).await?;
        self.adapt(start, page.items.len() >= self.limit as usize);
        Ok(page)
    }

    /// Some of the keys that the blocks `first` to `last` have used, from the members' indexes.
    pub(super) async fn read_keys(
        &mut self,
        (first, last): (Height, Height),
        from: u64,
    ) -> Result<KeyPage, Error> {
        let (start, listing) =
            (Instant::now(), KeyListing { first, last, from, limit: self.limit });
        let page = self.client.witnessed_keys(self.shard, listing).await?;
        self.adapt(start, page.next.is_some());
        Ok(page)
    }

    fn adapt(&mut self, start: Instant, was_full: bool) {
        if start.elapsed() > PAGE_TIME {
            self.limit = (self.limit / 2).max(SMALLEST_PAGE);
        } else if was_full {
            self.limit = (self.limit * 2).min(MAX_PAGE);
        }
    }
}
