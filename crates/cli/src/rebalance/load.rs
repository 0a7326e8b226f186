//! How busy each bucket has lately been, by the shards' feeds.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use kedge_client::{Client, Error};
use kedge_ledger::{BUCKETS, BucketMap, Record, ShardId, Timestamp};
use kedge_service::MAX_PAGE;

/// With so many lines, chance changes a shard's load by a twentieth or so.
const FEWEST_LINES_PER_SHARD: u64 = 400;
/// The load of one line. An estimate can be a small part of that.
const LINE: u64 = 1 << 16;

/// A bucket's lines, each dealt by chance to one of two halves of the sample.
type Halves = [u64; 2];

/// By bucket, the load of the last `seconds`, judged by statement lines. A payment leaves one for
/// its payer and one for its payee wherever they live, so no move changes the count.
pub(super) async fn sample(
    client: &Client,
    map: &BucketMap,
    shards: usize,
    seconds: u32,
) -> Result<Vec<u64>> {
    let end = client.time().await?;
    let start = Timestamp(end.0.saturating_sub(u64::from(seconds) * 1_000_000));
    let read = async |shard| {
        let lines = count_lines(client, shard, start, end).await;
        lines.with_context(|| format!("cannot read the last {seconds} s of shard {shard}'s feed"))
    };
    let all = try_join_all(ShardId::first(shards).map(read)).await?;
    let sum = |bucket: usize| [0, 1].map(|half| all.iter().map(|it| it[bucket][half]).sum());
    let lines: Vec<Halves> = (0..BUCKETS).map(sum).collect();
    let (found, needed) =
        (lines.iter().flatten().sum::<u64>(), FEWEST_LINES_PER_SHARD * shards as u64);
    ensure!(
        found >= needed,
        "nothing was moved, as the last {seconds} s have only {found} statement lines, and it takes \
         {needed} to tell load from chance; raise --seconds, or run this when the ledger is busy"
    );
    Ok(estimate(map, &lines))
}

/// The buckets with the most lines in a thin sample were mostly lucky, and moving them would relieve
/// their shard less than planned. So each half only says which of a shard's buckets are alike, and
/// those share their lines of the other half. Each shard keeps its total.
fn estimate(map: &BucketMap, lines: &[Halves]) -> Vec<u64> {
    let mut loads = vec![0; BUCKETS];
    for (judge, other) in [(0, 1), (1, 0)] {
        let mut alike = BTreeMap::<_, Vec<usize>>::new();
        for (index, (_, home)) in map.lines().enumerate() {
            alike.entry((home.shard, lines[index][judge])).or_default().push(index);
        }
        for group in alike.values() {
            let total: u64 = group.iter().map(|&it| lines[it][other]).sum();
            group.iter().for_each(|&it| loads[it] += total * LINE / group.len() as u64);
        }
    }
    loads
}

/// It is the same in every run, and follows no pattern that traffic could have.
fn chance(seed: impl std::hash::Hash) -> usize {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(seed) as usize
}

async fn count_lines(
    client: &Client,
    shard: ShardId,
    start: Timestamp,
    end: Timestamp,
) -> Result<Vec<Halves>, Error> {
    let mut lines = vec![[0; 2]; BUCKETS];
    let Some(first) = client.first_since(shard, start).await? else { return Ok(lines) };
    let mut from = client.cursor(shard, first.place);
    loop {
        let page = client.whole_feed(shard, from, MAX_PAGE).await?;
        for recorded in &page.items {
            if recorded.time >= end {
                return Ok(lines);
            }
            // Each batch by key leaves such a line for a lane. If the lane moves, tellers take another.
            if matches!(recorded.record, Record::Cancelled(_)) {
                continue;
            }
            for bucket in recorded.record.accounts().map(|it| it.bucket().index()) {
                let half = chance((recorded.place.height.0, recorded.place.index, bucket)) % 2;
                lines[bucket][half] += 1;
            }
        }
        if !page.more {
            return Ok(lines);
        }
        from = page.next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rebalance::by_load::Problem;

    /// One merchant has a fifth of the lines, and the other buckets have about one each.
    #[test]
    fn a_plan_from_a_thin_sample_holds_for_the_true_load() {
        let (map, takers) = (BucketMap::dealt(3), Vec::from_iter(ShardId::first(3)));
        let mut lines = vec![[0; 2]; BUCKETS];
        for line in 0..5120 {
            let bucket = if line < BUCKETS { chance(line) % BUCKETS } else { 0 };
            lines[bucket][chance((line, "half")) % 2] += 1;
        }
        let problem = Problem { loads: &estimate(&map, &lines), takers: &takers, stuck: &[] };
        let homes = problem.solve(map.lines().map(|it| it.1.shard).collect());

        let loads = Vec::from_iter((0..BUCKETS).map(|it| if it == 0 { 1025 } else { 1 }));
        let truth = Problem { loads: &loads, ..problem };
        for &shard in &takers {
            let share = truth.loads_on(shard, &homes).sum::<u64>() as f64 / truth.mean();
            assert!(share < 1.12, "shard {shard} has {share}");
        }
    }
}
