//! Reading a shard's feed in pages that the link carries well within the timeout.

use std::time::Duration;

use kedge_client::{Client, Error};
use kedge_ledger::{Place, ShardId};
use kedge_service::{MAX_PAGE, Page, Recorded};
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
        if start.elapsed() > PAGE_TIME {
            self.limit = (self.limit / 2).max(SMALLEST_PAGE);
        } else if page.items.len() >= self.limit as usize {
            self.limit = (self.limit * 2).min(MAX_PAGE);
        }
        Ok(page)
    }
}
