//! Making the shards refuse the main shard's retired keys.
//!
//! A receipt travels with the signatures that its main block got, so one that a retired key helped
//! to certify must arrive before that key is struck.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use kedge_client::Client;
use kedge_ledger::{Amendment, Books, Clause, SecretKey, Signed};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns once every shard has anchored a block that refuses every retired main key.
pub(crate) async fn strike(client: &Client, operator: &SecretKey, timeout: Duration) -> Result<()> {
    let (client, deadline) = (&client.with_timeout(timeout), Instant::now() + timeout);
    let roster = client.roster().await?.roster.clone();
    let keys = roster.main_keys();
    if !roster.struck().cover(keys) {
        // No main block after this cut has a signature by those keys.
        let sources = newest_books(client).await?;
        let lacks_receipts = |destination: &Books| {
            let received = |source: &Books| destination.channel(source.shard).received.count;
            sources.iter().any(|it| received(it) < it.channel(destination.shard).sent.count)
        };
        until_none(client, deadline, lacks_receipts, "has yet to credit earlier receipts").await?;

        let edition = client.roster().await?.roster.edition().next();
        let amendment = Amendment { edition, clause: Clause::Strike(keys) };
        let signed = Signed::new(client.genesis().id(), amendment, operator);
        client.amend(&signed).await.context("the strike is not confirmed")?;
    }
    let takes_them = |books: &Books| !books.struck.keys().cover(keys);
    until_none(client, deadline, takes_them, "does not refuse the retired keys yet").await
}

async fn until_none(
    client: &Client,
    deadline: Instant,
    is_behind: impl Fn(&Books) -> bool,
    complaint: &str,
) -> Result<()> {
    while let Some(books) = newest_books(client).await?.into_iter().find(&is_behind) {
        if Instant::now() >= deadline {
            bail!("shard {} {complaint}", books.shard);
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn newest_books(client: &Client) -> Result<Vec<Books>> {
    let cut = client.cut(None).await?;
    let books = cut.anchors.iter().map(|anchor| client.books(&cut, anchor.header.shard()));
    Ok(try_join_all(books).await?)
}
