//! Which buckets go where. It follows from where they are, so a rebalance keeps no notes.

use std::{cmp::Reverse, collections::BTreeMap};

use kedge_ledger::{BUCKETS, BucketId, BucketMap, Home, Move, ShardId};

/// The most accounts that leave or reach one shard in a wave, unless a single bucket has more. So
/// many are copied well within the time that their hand-over takes to prove.
const WAVE_ACCOUNTS: u64 = 1 << 16;

/// One bucket's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub(super) bucket: BucketId,
    pub(super) from: Home,
    pub(super) to: ShardId,
}

/// The fewest moves after which no shard has two buckets more than another. Those that are `stuck` stay.
pub(super) fn plan(map: &BucketMap, shards: usize, stuck: &[BucketId]) -> Vec<Step> {
    let mut surplus = vec![0_i64; shards];
    map.lines().for_each(|(_, home)| surplus[home.shard.index()] += 1);
    let mut fullest: Vec<_> = (0..shards).collect();
    fullest.sort_by_key(|&shard| Reverse(surplus[shard]));
    for (rank, shard) in fullest.into_iter().enumerate() {
        surplus[shard] -= (BUCKETS / shards + usize::from(rank < BUCKETS % shards)) as i64;
    }

    // Accounts are numbered in sequence, so buckets that are dealt in turn spread them best.
    let (dealt, mut steps) = (BucketMap::dealt(shards), BTreeMap::new());
    for is_choosy in [true, false] {
        for (bucket, from) in map.lines().filter(|(bucket, _)| !stuck.contains(bucket)) {
            let is_short = |shard: &ShardId| surplus[shard.index()] < 0;
            let in_turn = Some(dealt.home(bucket).shard).filter(is_short);
            let to = if is_choosy { in_turn } else { ShardId::first(shards).find(is_short) };
            if let Some(to) = to
                && surplus[from.shard.index()] > 0
                && !steps.contains_key(&bucket)
            {
                surplus[from.shard.index()] -= 1;
                surplus[to.index()] += 1;
                steps.insert(bucket, Step { bucket, from, to });
            }
        }
    }
    steps.into_values().collect()
}

/// The next orders: at most one for each source. No shard gives or takes more than `most` buckets.
pub(super) fn wave(steps: &[Step], populations: &[u32], most: usize) -> BTreeMap<ShardId, Move> {
    let mut orders = BTreeMap::<ShardId, Move>::new();
    let mut loads = BTreeMap::<ShardId, (usize, u64)>::new();
    for &Step { bucket, from, to } in steps {
        let accounts = u64::from(populations[bucket.index()]);
        let has_room = |shard| {
            loads.get(shard).is_none_or(|load| load.0 < most && load.1 + accounts <= WAVE_ACCOUNTS)
        };
        let ends = [from.shard, to];
        if ends.iter().all(has_room)
            && orders.get(&from.shard).is_none_or(|it| it.destination == to)
        {
            let order =
                orders.entry(from.shard).or_insert(Move { destination: to, buckets: Vec::new() });
            order.buckets.push((bucket, from.epoch));
            for shard in ends {
                let load = loads.entry(shard).or_default();
                *load = (load.0 + 1, load.1 + accounts);
            }
        }
    }
    orders
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plans afresh before each wave, as a rebalance does. Gives how many buckets moved.
    fn even_out(map: &mut BucketMap, shards: usize) -> usize {
        let mut moved = 0;
        while let orders = wave(&plan(map, shards, &[]), &[100; BUCKETS], 128)
            && !orders.is_empty()
        {
            for Move { destination, buckets } in orders.into_values() {
                for (bucket, epoch) in buckets {
                    assert!(map.learn(bucket, Home { shard: destination, epoch: epoch.next() }));
                    moved += 1;
                }
            }
        }
        moved
    }

    #[test]
    fn shards_end_up_even_and_no_bucket_moves_in_vain() {
        for (before, after) in [(1, 1), (1, 3), (2, 3), (2, 4), (3, 7), (5, 6), (64, 65)] {
            let mut map = BucketMap::dealt(before);
            let moved = even_out(&mut map, after);
            let count = |shard| map.lines().filter(|(_, home)| home.shard == shard).count();
            let counts: Vec<_> = ShardId::first(after).map(count).collect();
            assert!(counts.iter().all(|&it| it - BUCKETS / after <= 1), "{counts:?}");
            assert_eq!(moved, counts[before..].iter().sum::<usize>(), "{before} to {after}");
        }
    }

    #[test]
    fn a_ledger_that_doubles_is_like_one_that_began_at_that_size() {
        let mut map = BucketMap::dealt(4);
        even_out(&mut map, 8);
        let dealt = BucketMap::dealt(8);
        assert!(map.lines().all(|(bucket, home)| home.shard == dealt.home(bucket).shard));
    }

    #[test]
    fn another_bucket_goes_in_the_place_of_one_that_cannot_move() {
        let first = plan(&BucketMap::dealt(1), 2, &[]);
        let second = plan(&BucketMap::dealt(1), 2, &[first[0].bucket]);
        assert_eq!(second.len(), first.len());
        assert!(second.iter().all(|it| it.bucket != first[0].bucket));
    }

    #[test]
    fn a_wave_is_bounded_in_accounts_and_yet_takes_a_bucket_of_more() {
        let steps = plan(&BucketMap::dealt(1), 2, &[]);
        let first = |accounts| wave(&steps, &[accounts; BUCKETS], 128).pop_first().unwrap().1;
        assert_eq!([1, 10_000, 1_000_000].map(|it| first(it).buckets.len()), [128, 6, 1]);
    }
}
