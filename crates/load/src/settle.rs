//! Waiting for the anchored ledger to catch up with the acknowledged one.

use std::time::Duration;

use futures_util::future::try_join_all;
use kedge_client::{Client, Cut, Error};
use kedge_ledger::{Anchor, Height, Place};
use tokio::time::{Instant, sleep, timeout_at};

/// How long to wait between two looks at the main shard.
const POLL: Duration = Duration::from_millis(50);

/// An anchored height that holds everything that has been acknowledged, with no receipt in flight.
/// There is none within `patience` if the ledger is in use or cannot anchor.
pub async fn quiet_cut(client: &Client, patience: Duration) -> Result<Option<Cut>, Error> {
    let is_whole = async |anchor: &Anchor| {
        let shard = anchor.header.shard();
        let beyond =
            client.cursor(shard, Place { height: anchor.header.height().next(), index: 0 });
        Ok::<_, Error>(client.whole_feed(shard, beyond, 1).await?.items.is_empty())
    };
    let give_up = Instant::now() + patience;
    while Instant::now() < give_up {
        let cut = client.cut(None).await?;
        if !try_join_all(cut.anchors.iter().map(is_whole)).await?.contains(&false)
            && is_delivered(client, &cut).await?
        {
            return Ok(Some(cut));
        }
        sleep(POLL).await;
    }
    Ok(None)
}

/// Receipts are counted, since a header's sums are of the first currency alone.
async fn is_delivered(client: &Client, cut: &Cut) -> Result<bool, Error> {
    let books = cut.anchors.iter().map(|anchor| client.books(cut, anchor.header.shard()));
    let books = try_join_all(books).await?;
    let channels = || books.iter().flat_map(|it| &it.channels);
    Ok(channels().map(|it| it.sent.count.0).sum::<u64>()
        == channels().map(|it| it.received.count.0).sum::<u64>())
}

/// Whether each shard's block of these `heights` is anchored by `deadline`.
pub(crate) async fn await_anchoring(
    client: &Client,
    heights: &[Height],
    deadline: Instant,
) -> bool {
    let covers = |cut: Cut| {
        cut.anchors.iter().zip(heights).all(|(anchor, &height)| anchor.header.height() >= height)
    };
    let anchored = async {
        while !client.cut(None).await.is_ok_and(covers) {
            sleep(POLL).await;
        }
    };
    timeout_at(deadline, anchored).await.is_ok()
}
