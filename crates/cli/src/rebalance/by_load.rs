//! Where buckets should live so that no shard is much busier than the mean.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;

use kedge_ledger::{BUCKETS, BucketId, ShardId};

/// Nothing moves unless a shard has more than this many times the mean load.
pub(super) const LIMIT: f64 = 1.25;
/// What a plan aims for, best first. The gap to the limit keeps chance from starting another.
const AIMS: [f64; 3] = [1.05, 1.15, LIMIT];
/// A gain of less than this share of the mean may be chance, and is worth no move.
const SLACK: f64 = 0.1;

/// The buckets' loads, and what may be done about them.
pub(super) struct Problem<'a> {
    /// By bucket.
    pub(super) loads: &'a [u64],
    /// The shards that may have buckets. There is at least one.
    pub(super) takers: &'a [ShardId],
    /// These stay where they are.
    pub(super) stuck: &'a [BucketId],
}

/// A shard, while buckets are placed from the busiest down.
#[derive(Clone, Copy)]
struct Bin {
    shard: ShardId,
    /// The load that is certain to be here.
    placed: u64,
    /// That, and the load of the buckets that are here now and have yet to be placed.
    expected: u64,
    buckets: usize,
}

impl Problem<'_> {
    /// Each bucket's shard, given its present one. Solving the result changes nothing.
    pub(super) fn solve(&self, mut homes: Vec<ShardId>) -> Vec<ShardId> {
        loop {
            let must_move = self.busiest_first().any(|it| !self.takers.contains(&homes[it]));
            let before = self.excess(&homes);
            if before == 0.0 && !must_move {
                return homes;
            }
            let plans = AIMS.iter().map(|aim| self.pack(&homes, aim * self.mean(), true));
            let plans = plans.chain([self.pack(&homes, 0.0, false)]);
            // Of those that are as good, the first is taken.
            let scored = plans.map(|it| (self.excess(&it), it));
            let (after, best) = scored.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are aims");
            if !(must_move || after == 0.0 || after < before - SLACK * self.mean()) {
                return homes;
            }
            homes = best;
        }
    }

    /// The load that each taker would have if all were equal.
    pub(super) fn mean(&self) -> f64 {
        self.loads.iter().sum::<u64>() as f64 / self.takers.len() as f64
    }

    /// The loads of the buckets on `shard`.
    pub(super) fn loads_on(&self, shard: ShardId, homes: &[ShardId]) -> impl Iterator<Item = u64> {
        homes.iter().zip(self.loads).filter(move |it| *it.0 == shard).map(|it| *it.1)
    }

    /// The load above the limit, in all. A bucket that is above it alone is excused.
    fn excess(&self, homes: &[ShardId]) -> f64 {
        let mean = self.mean();
        let of_shard = |&shard| {
            let busiest = self.loads_on(shard, homes).max().unwrap_or(0) as f64;
            let bound = if busiest > LIMIT * mean { busiest + SLACK * mean } else { LIMIT * mean };
            (self.loads_on(shard, homes).sum::<u64>() as f64 - bound).max(0.0)
        };
        self.takers.iter().map(of_shard).sum()
    }

    /// The indexes of the buckets that can move.
    fn busiest_first(&self) -> impl Iterator<Item = usize> {
        let free = BucketId::first(BUCKETS).filter(|it| !self.stuck.contains(it));
        let mut indexes = Vec::from_iter(free.map(|it| it.index()));
        indexes.sort_by_key(|&it| Reverse(self.loads[it]));
        indexes.into_iter()
    }

    /// Places the buckets from the busiest down, keeping shards under `cap` where it can. A busy
    /// bucket may so push quieter ones out. Unless it `spares_moves`, each goes to the emptiest shard.
    fn pack(&self, homes: &[ShardId], cap: f64, spares_moves: bool) -> Vec<ShardId> {
        let bin = |&shard: &ShardId| {
            let stuck = self.stuck.iter().filter(|it| homes[it.index()] == shard);
            Bin {
                shard,
                placed: stuck.map(|it| self.loads[it.index()]).sum(),
                expected: self.loads_on(shard, homes).sum(),
                buckets: self.loads_on(shard, homes).count(),
            }
        };
        let (mut bins, mut plan) = (Vec::from_iter(self.takers.iter().map(bin)), homes.to_vec());
        for index in self.busiest_first() {
            let load = self.loads[index];
            let home = bins.iter().position(|it| it.shard == homes[index]);
            if let Some(home) = home {
                bins[home].expected -= load;
                bins[home].buckets -= 1;
            }
            let all = || 0..bins.len();
            let fits = |others: u64| spares_moves && (others + load) as f64 <= cap;
            let quietest = |it: &usize| bins[*it].expected;
            let to = if load == 0 {
                home.or_else(|| all().min_by_key(|&it| bins[it].buckets))
            } else {
                home.filter(|&it| fits(bins[it].expected))
                    .or_else(|| all().filter(|&it| fits(bins[it].expected)).min_by_key(quietest))
                    .or_else(|| home.filter(|&it| fits(bins[it].placed)))
                    .or_else(|| all().filter(|&it| fits(bins[it].placed)).min_by_key(quietest))
                    .or_else(|| all().min_by_key(|&it| (bins[it].placed, Some(it) != home)))
            };
            let bin = &mut bins[to.expect("there is a taker")];
            bin.placed += load;
            bin.expected += load;
            bin.buckets += 1;
            plan[index] = bin.shard;
        }
        plan
    }
}
