//! Waiting for the decisions of acknowledged entries. A restore undoes an entry that is still on its way.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::try_join_all;
use kedge_client::{Client, Cut, Error, cut_with_all_acknowledged};
use kedge_ledger::{Books, EntryId, Level};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A cut with every record that was acknowledged before this call, in which each of those entries is
/// decided. The caller sets a deadline.
pub(super) async fn cut_with_all_decided(client: &Client) -> Result<Cut, Error> {
    let mut cut = cut_with_all_acknowledged(client).await?;
    if client.roster().await?.roster.level() < Level::EXPLICIT {
        return Ok(cut);
    }
    let mut awaited = travelling(client, &cut).await?;
    while !awaited.is_empty() {
        tokio::time::sleep(POLL_INTERVAL).await;
        let next = client.cut(None).await?;
        if next.height > cut.height {
            cut = next;
            awaited = &awaited & &travelling(client, &cut).await?;
        }
    }
    Ok(cut)
}

/// The entries that are in flight at `cut`.
async fn travelling(client: &Client, cut: &Cut) -> Result<BTreeSet<EntryId>, Error> {
    let all = try_join_all(cut.anchors.iter().map(|it| client.books_of(&it.header))).await?;
    let sent_by = |source: &Books| {
        Vec::from_iter(all.iter().map(|it| (it.shard, it.channel(source.shard).received.count)))
    };
    let bundles = try_join_all(all.iter().map(|it| client.all_in_flight(cut, it, sent_by(it))));
    let bundles = bundles.await?;
    Ok(bundles.iter().flatten().flat_map(|it| &it.claim.entries).map(|(_, it)| it.id).collect())
}
