//! How busy each bucket has lately been, by the shards' feeds.

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use kedge_client::{Client, Error};
use kedge_ledger::{BUCKETS, ShardId, Timestamp};
use kedge_service::MAX_PAGE;

/// With so many lines, chance changes a shard's load by a twentieth or so.
const FEWEST_LINES_PER_SHARD: u64 = 400;

/// By bucket, the statement lines of the last `seconds`. A payment leaves one for its payer and one
/// for its payee wherever they live, so no move changes the count.
pub(super) async fn sample(client: &Client, shards: usize, seconds: u32) -> Result<Vec<u64>> {
    let end = client.time().await?;
    let start = Timestamp(end.0.saturating_sub(u64::from(seconds) * 1_000_000));
    let read = async |shard| {
        let lines = count_lines(client, shard, start, end).await;
        lines.with_context(|| format!("cannot read the last {seconds} s of shard {shard}'s feed"))
    };
    let all = try_join_all(ShardId::first(shards).map(read)).await?;
    let loads = Vec::from_iter((0..BUCKETS).map(|at| all.iter().map(|it| it[at]).sum::<u64>()));
    let (found, needed) = (loads.iter().sum::<u64>(), FEWEST_LINES_PER_SHARD * shards as u64);
    ensure!(
        found >= needed,
        "nothing was moved, as the last {seconds} s have only {found} statement lines, and it takes \
         {needed} to tell load from chance; raise --seconds, or run this when the ledger is busy"
    );
    Ok(loads)
}

async fn count_lines(
    client: &Client,
    shard: ShardId,
    start: Timestamp,
    end: Timestamp,
) -> Result<Vec<u64>, Error> {
    let mut lines = vec![0; BUCKETS];
    let Some(first) = client.first_since(shard, start).await? else { return Ok(lines) };
    let mut from = client.cursor(shard, first.place);
    loop {
        let page = client.whole_feed(shard, from, MAX_PAGE).await?;
        for recorded in &page.items {
            if recorded.time >= end {
                return Ok(lines);
            }
            recorded.record.accounts().for_each(|it| lines[it.bucket().index()] += 1);
        }
        if !page.more {
            return Ok(lines);
        }
        from = page.next;
    }
}
