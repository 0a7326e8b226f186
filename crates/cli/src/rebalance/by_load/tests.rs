use kedge_ledger::BucketMap;

use super::*;

fn dealt(shards: usize) -> Vec<ShardId> {
    BucketMap::dealt(shards).lines().map(|(_, home)| home.shard).collect()
}

fn loads(of: impl Fn(usize) -> u64) -> Vec<u64> {
    (0..BUCKETS).map(of).collect()
}

/// Gives each shard's load as a multiple of the mean, in rising order, and how many buckets moved.
/// A second plan must move nothing, though each load is then up to a twentieth higher.
fn settle(shards: usize, loads: &[u64]) -> (Vec<f64>, usize) {
    let takers = Vec::from_iter(ShardId::first(shards));
    let problem = Problem { loads, takers: &takers, stuck: &[] };
    let homes = problem.solve(dealt(shards));
    assert!(problem.solve(homes.clone()) == homes);
    let later = self::loads(|it| loads[it] + loads[it] * (it as u64 * 7 % 6) / 100);
    assert!(Problem { loads: &later, ..problem }.solve(homes.clone()) == homes);

    let share = |&it| problem.loads_on(it, &homes).sum::<u64>() as f64 / problem.mean();
    let mut shares = Vec::from_iter(takers.iter().map(share));
    shares.sort_by(f64::total_cmp);
    (shares, homes.iter().zip(dealt(shards)).filter(|it| *it.0 != it.1).count())
}

#[test]
fn load_on_one_shard_is_spread_and_only_its_busy_buckets_move() {
    for shards in [2, 3, 4, 16] {
        let is_hot = |it| it % shards == 0 && it / shards < 200;
        let (shares, moved) = settle(shards, &loads(|it| if is_hot(it) { 1000 } else { 0 }));
        assert!(shares[shards - 1] <= 1.05, "{shares:?}");
        assert!(moved <= 200 - 200 / shards, "{moved}");
    }
}

#[test]
fn skewed_load_ends_under_the_limit_unless_one_bucket_is_above_it() {
    for (shards, stride) in [(2, 2), (3, 3), (5, 1), (8, 8), (8, 3), (64, 1), (64, 64)] {
        let loads =
            loads(|it| if it % stride == 0 { 1_000_000 / (1 + it / stride) as u64 } else { 9 });
        let mean = loads.iter().sum::<u64>() as f64 / shards as f64;
        let giants = loads.iter().filter(|&&it| it as f64 > LIMIT * mean).count();
        let (shares, _) = settle(shards, &loads);
        assert!(shares[shards - 1 - giants] <= LIMIT, "{shares:?}");
        assert!(shares[shards - 1] <= LIMIT.max(loads[0] as f64 / mean + SLACK), "{shares:?}");
    }
}

#[test]
fn nothing_moves_under_the_limit_or_with_no_load() {
    assert_eq!(settle(2, &loads(|it| [1200, 800][it % 2])).1, 0);
    assert_eq!(settle(3, &loads(|_| 0)).1, 0);
    assert_eq!(settle(1, &loads(|it| it as u64)).1, 0);
}

#[test]
fn quiet_buckets_make_room_for_a_busy_one_that_fits_nowhere() {
    let loads = loads(|it| match it {
        0 | 8 => 37_000,
        _ if it % 8 == 0 => 0,
        _ => 100,
    });
    let (shares, _) = settle(8, &loads);
    assert!(shares[7] <= 1.05, "{shares:?}");
}

#[test]
fn buckets_with_no_even_split_are_not_passed_round() {
    let (shares, moved) = settle(3, &loads(|it| if it % 3 == 0 && it < 12 { 1000 } else { 0 }));
    assert!(shares[0] > 0.7 && moved == 2, "{shares:?} {moved}");
}

#[test]
fn a_shard_that_takes_nothing_keeps_only_what_is_stuck() {
    let (all, stuck) = (Vec::from_iter(ShardId::first(3)), Vec::from_iter(BucketId::first(2)));
    let loads = loads(|it| if it < 300 { 100 } else { 0 });
    let problem = Problem { loads: &loads, takers: &all[1..], stuck: &stuck };
    let homes = problem.solve(dealt(3));
    assert_eq!((&homes[..2], problem.loads_on(all[0], &homes).count()), (&all[..2], 1));
    for &shard in &all[1..] {
        assert!(problem.loads_on(shard, &homes).sum::<u64>() as f64 <= LIMIT * problem.mean());
        assert!(problem.loads_on(shard, &homes).count().abs_diff(BUCKETS / 2) <= 1);
    }
}
