//! Which buckets a loss of blocks touches. A lost block may have adopted a bucket, which only the shard
//! that handed it over can tell now.
//!
//! The ids of those buckets get a new ending. With one too few a lost id names another payment, and with
//! one too many a sound shard's payments lose their ids. So nothing is guessed.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join, join_all, try_join_all};
use kedge_client::Client;
use kedge_ledger::{
    Anchor, Books, BucketMap, FinalTip, Header, Height, Home, Sequence, ShardId, Truncation,
};
use tokio::{task::block_in_place, time::Instant};

use super::{
    rebuild::{await_deposits, newest_anchors},
    truncation::ensure_others_heard,
};
use crate::{backup::survivors::Survivors, output};

/// How long another shard has to show its map. It may be lost too, and the store then has its moves.
const MAP_PATIENCE: Duration = Duration::from_secs(10);

/// What is left of the shard that has lost blocks.
pub(super) struct Kept<'a> {
    pub(super) shard: ShardId,
    /// Its last block.
    pub(super) height: Height,
    pub(super) map: BucketMap,
    /// Its books after that block, if its members cannot be asked for them.
    pub(super) books: Option<&'a Books>,
}

/// Asks the other shards for their moves, and reads those of a silent one from what `survivors` have.
pub(super) async fn truncation(
    (client, survivors): (&Client, &Survivors<'_>),
    Kept { shard: lost, height, mut map, books }: Kept<'_>,
    is_rebuild: bool,
    deadline: Instant,
) -> Result<Truncation> {
    ensure_others_heard(client, lost).await?;
    let shards = client.known_roster().shards();
    let anchors = try_join_all(shards.map(|it| newest_anchors(client, it, deadline))).await?;
    let newest = |all: &Vec<Anchor>| all.iter().map(|it| it.header).max_by_key(|it| it.height());
    let headers = Vec::from_iter(anchors.iter().map(newest));

    let may_know_more =
        |it: &&Header| it.shard() != lost && it.height() > Height(0) && it.state.map != map.root();
    let others = headers.iter().flatten().filter(may_know_more);
    let client = client.with_timeout(MAP_PATIENCE);
    let maps = join_all(others.map(async |it| (it, client.map_of(it).await)));
    let tips = join_all(headers.iter().map(|it| tip(&client, it.as_ref(), lost)));
    let (maps, tips) = join(maps, tips).await;
    for (header, shown) in maps {
        let shard = header.shard();
        match shown {
            Ok(shown) => shown.lines().for_each(|(bucket, home)| _ = map.learn(bucket, home)),
            Err(error) => {
                output::remark!("Shard {shard} has not shown its buckets: {error}.");
                let own = headers[lost.index()].filter(|it| it.height() > Height(0));
                let received = match (books, own) {
                    (Some(books), _) => books.channel(shard).received.count,
                    (None, Some(own)) => client.books_of(&own).await?.channel(shard).received.count,
                    (None, None) => Sequence(0),
                };
                // A block that the store still lacks is an error below.
                _ = await_deposits(&client, MAP_PATIENCE).await;
                let source = (header, &anchors[shard.index()][..]);
                block_in_place(|| learn_stored(survivors, source, (lost, received), &mut map))
                    .with_context(|| {
                        format!(
                            "only shard {shard} knows which buckets it had sent to shard {lost}. Bring \
                             it back, or let this machine read it from the object store with --set"
                        )
                    })?;
            }
        }
    }
    Ok(Truncation::new((lost, height), is_rebuild, &map, tips))
}

/// Adds to `map` the buckets that a shard had handed to `lost` by its `newest` final block, after the
/// receipts that were `received` in kept blocks.
fn learn_stored(
    survivors: &Survivors,
    (newest, anchors): (&Header, &[Anchor]),
    (lost, received): (ShardId, Sequence),
    map: &mut BucketMap,
) -> Result<()> {
    for anchored in survivors.stored(newest.shard(), anchors)?.down_from(newest.height()) {
        let block = anchored?.context("one of its last final blocks is not in reach")?.block;
        for (it, ..) in block.hand_overs().filter(|(_, ticket, _)| ticket.destination == lost) {
            map.learn(it.bucket, Home { shard: lost, epoch: it.epoch });
        }
        if block.prior_channels.iter().all(|it| it.peer != lost || it.sent.count <= received) {
            break;
        }
    }
    Ok(())
}

/// What a shard had sent to `truncated` by its `newest` final block.
async fn tip(client: &Client, newest: Option<&Header>, truncated: ShardId) -> FinalTip {
    let Some(header) = newest else { return FinalTip::ORIGIN };
    let height = header.height();
    if header.shard() == truncated || height == Height(0) {
        return FinalTip { height, ..FinalTip::ORIGIN };
    }
    let books = client.books_of(header).await.ok();
    FinalTip { height, sent: books.map(|it| it.channel(truncated).sent.count) }
}
