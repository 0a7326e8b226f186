//! The credits that a rebuilt shard may have reported and then lost, on a ledger below level 4.
//!
//! Their sources send them again, and one would be returned if its payee were closed first. At level 4
//! leaders put such a closing off. Below it they cannot, so the teller does.

use std::time::Duration;

use futures_util::future::try_join_all;
use kedge_client::{Client, Error};
use kedge_ledger::{AccountId, Books, Epoch, Level, Rebuilds};
use tokio::time::sleep;

use super::Directory;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How far the receipts from before some rebuilds are known to have come.
#[derive(Default)]
pub(super) struct Arrears {
    rebuilds: Rebuilds,
    /// Each such receipt has ended, or has passed so many shards.
    hops: u64,
    /// Every shard's books when the present hop began.
    sent: Option<Vec<Books>>,
}

impl Directory {
    /// Waits until no credit that a rebuild has lost can still be on its way to `account`.
    pub(crate) async fn await_lost_credits(&self, account: AccountId) -> Result<(), Error> {
        let client = &self.client;
        if client.known_roster().level() >= Level::STRICT {
            return Ok(());
        }
        // This finds its home, which has heard of every rebuild that its bucket has been through.
        client.account(account).await?;
        let needed = client.edition_at(client.shard_of(account)).await?;
        let known = self.currencies(|it| it.edition.unwrap_or_default() >= needed).await?;
        let shards = client.known_roster().shards().count() as u64;
        let home = client.home_of(account);
        let has_stayed_safe =
            home.epoch == Epoch(0) && known.rebuilds.last_of(home.shard).is_none();
        if known.rebuilds.is_empty() || has_stayed_safe || shards == 1 {
            return Ok(());
        }

        let mut arrears = self.arrears.lock().await;
        if arrears.rebuilds != known.rebuilds {
            *arrears = Arrears { rebuilds: known.rebuilds.clone(), ..Arrears::default() };
        }
        // A receipt is forwarded at most once for each move, and by each other shard.
        while arrears.hops <= home.epoch.0.min(shards - 1) {
            let now = final_books(client).await?;
            if have_arrived(arrears.sent.get_or_insert_with(|| now.clone()), &now) {
                (arrears.hops, arrears.sent) = (arrears.hops + 1, Some(now));
            } else {
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}

async fn final_books(client: &Client) -> Result<Vec<Books>, Error> {
    let cut = client.cut(None).await?;
    let headers = Vec::from_iter(cut.anchors.iter().map(|it| it.header));
    try_join_all(headers.into_iter().map(|it| async move { client.books_of(&it).await })).await
}

/// Whether all that had been sent `then` is received `now`.
fn have_arrived(then: &[Books], now: &[Books]) -> bool {
    then.iter().all(|source| {
        now.iter().all(|it| {
            it.channel(source.shard).received.count >= source.channel(it.shard).sent.count
        })
    })
}
