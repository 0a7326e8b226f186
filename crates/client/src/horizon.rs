//! Waiting for an anchored height that has every acknowledged record.
//!
//! The newest anchored height lacks the payments whose blocks are still being proved, though they
//! have been acknowledged, and credited too within a shard. Backups and closing balances wait.

use std::time::Duration;

use futures_util::future::try_join_all;
use kedge_ledger::{Anchor, Height, Place, ShardId};
use kedge_service::{Refusal, Reply, Request};

use crate::{Client, Cut, Error, boxed, network::Committee};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A cut that holds every record that was acknowledged before this call. The ledger need not be at
/// rest. It waits for as long as some shard cannot anchor, so the caller sets a deadline.
#[boxed]
pub async fn cut_with_all_acknowledged(client: &Client) -> Result<Cut, Error> {
    // A shard that is not in this cut has no accounts yet.
    let mut cut = client.cut(None).await?;
    let bounds = try_join_all(cut.anchors.iter().map(|it| upper_bound(client, it))).await?;
    loop {
        let checks = cut.anchors.iter().zip(&bounds).map(|(it, &bound)| covers(client, it, bound));
        if !try_join_all(checks).await?.contains(&false) {
            return Ok(cut);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        cut = client.cut(None).await?;
    }
}

impl Client {
    /// Has `shard` run no exchange whose key was looked up before now. Any that it does run has been
    /// acknowledged when this returns.
    #[boxed]
    pub async fn fence_exchanges(&self, shard: ShardId) -> Result<(), Error> {
        let done = |reply| matches!(reply, Reply::Done).then_some(());
        self.access.read(Committee::Shard(shard), Request::FenceExchanges, done).await
    }
}

/// A height above which the shard has no record. The steps double, so that a busy shard is overtaken.
async fn upper_bound(client: &Client, anchor: &Anchor) -> Result<Height, Error> {
    let mut bound = anchor.header.height();
    let mut step = 1;
    while let Some(next) = next_record(client, anchor.header.shard(), bound).await? {
        bound = next.max(Height(bound.0.saturating_add(step)));
        step = step.saturating_mul(2);
    }
    Ok(bound)
}

/// Whether `anchor` holds every record up to `bound`. An idle shard may never reach that height.
async fn covers(client: &Client, anchor: &Anchor, bound: Height) -> Result<bool, Error> {
    if anchor.header.height() >= bound {
        return Ok(true);
    }
    let next = next_record(client, anchor.header.shard(), anchor.header.height()).await?;
    Ok(next.is_none_or(|next| next > bound))
}

/// The lowest height above `height` that may hold an acknowledged record, if any does.
async fn next_record(
    client: &Client,
    shard: ShardId,
    height: Height,
) -> Result<Option<Height>, Error> {
    let from = Place { height: Height(height.0.saturating_add(1)), index: 0 };
    match client.whole_feed(shard, client.cursor(shard, from), 1).await {
        Ok(page) => {
            let first = page.items.first().map(|it| it.place.height);
            Ok(first.or(page.more.then_some(from.height)))
        }
        Err(Error::Refused(Refusal::Pruned(_))) => Ok(Some(from.height)),
        Err(error) => Err(error),
    }
}
