//! What a rebalance is to bring about.

use anyhow::{Result, ensure};
use kedge_ledger::{BucketId, BucketMap, ShardId};
use serde::Serialize;

use super::{
    by_load::{LIMIT, Problem},
    plan::{Step, plan},
};
use crate::output::table;

pub(super) struct Goal {
    /// Buckets that have proved too large to move.
    stuck: Vec<BucketId>,
    /// Without one, every shard is to have as many buckets as the others.
    placing: Option<Placing>,
}

/// A shard for every bucket. It is kept between waves, since a new plan would stop at the limit.
struct Placing {
    loads: Vec<u64>,
    takers: Vec<ShardId>,
    homes: Vec<ShardId>,
}

/// A shard's load, as a multiple of the mean.
#[derive(Serialize)]
pub(super) struct Share {
    shard: ShardId,
    before: f64,
    after: f64,
}

impl Goal {
    pub(super) fn even_counts() -> Self {
        Self { stuck: Vec::new(), placing: None }
    }

    /// Only `takers` are to have buckets, and none much more of the `loads` than the mean.
    pub(super) fn placing(map: &BucketMap, takers: Vec<ShardId>, loads: Vec<u64>) -> Self {
        let homes = Problem { loads: &loads, takers: &takers, stuck: &[] }.solve(homes_in(map));
        Self { stuck: Vec::new(), placing: Some(Placing { loads, takers, homes }) }
    }

    /// The moves that are left.
    pub(super) fn steps(&self, map: &BucketMap, shards: usize) -> Vec<Step> {
        let Some(Placing { homes, .. }) = &self.placing else {
            return plan(map, shards, &self.stuck);
        };
        let steps = map.lines().zip(homes).map(|((bucket, from), &to)| Step { bucket, from, to });
        steps.filter(|it| it.from.shard != it.to).collect()
    }

    /// Takes account of the buckets that somebody else has moved between two surveys. None is taken back,
    /// since two commands would move it to and fro. It stays where it is, unless that undoes the goal.
    pub(super) fn give_way(&mut self, before: &BucketMap, now: &BucketMap) -> Result<()> {
        let Some(Placing { takers, homes, .. }) = &mut self.placing else { return Ok(()) };
        for (bucket, home) in now.lines().filter(|&(bucket, home)| home != before.home(bucket)) {
            ensure!(
                takers.contains(&home.shard),
                "another command has moved bucket {bucket} to shard {}, which was to be emptied. Run \
                 this again once that has ended, with every shard that is to be empty",
                home.shard
            );
            homes[bucket.index()] = home.shard;
        }
        Ok(())
    }

    /// What to say if no move is left.
    pub(super) fn when_reached(&self) -> &'static str {
        if self.placing.is_some() { "no bucket needs to move" } else { "the shards are even" }
    }

    /// Plans around a bucket that cannot leave its home in `map`.
    pub(super) fn leave(&mut self, bucket: BucketId, map: &BucketMap) {
        self.stuck.push(bucket);
        if let Some(Placing { loads, takers, homes }) = &mut self.placing {
            homes[bucket.index()] = map.home(bucket).shard;
            *homes = Problem { loads, takers, stuck: &self.stuck }.solve(std::mem::take(homes));
        }
    }

    /// A bucket that stays on a shard which was to be emptied, and that shard.
    pub(super) fn left_behind(&self) -> Option<(BucketId, ShardId)> {
        let Placing { takers, homes, .. } = self.placing.as_ref()?;
        self.stuck.iter().map(|&it| (it, homes[it.index()])).find(|it| !takers.contains(&it.1))
    }

    /// Each shard's load under `map`, and at the goal. There are none if no load was measured.
    pub(super) fn shares(&self, map: &BucketMap, shards: usize) -> Vec<Share> {
        let Some(Placing { loads, takers, homes }) = &self.placing else { return Vec::new() };
        let (problem, now) = (Problem { loads, takers, stuck: &[] }, homes_in(map));
        let of = |shard, homes| problem.loads_on(shard, homes).sum::<u64>() as f64 / problem.mean();
        let share = |shard| Share { shard, before: of(shard, &now), after: of(shard, homes) };
        ShardId::first(shards).filter(|_| problem.mean() > 0.0).map(share).collect()
    }
}

/// A table of the shards' loads, and a line for each shard that stays above the limit.
pub(super) fn describe_shares(shares: &[Share]) -> String {
    let row = |it: &Share| {
        [it.shard.to_string(), format!("{:.2}", it.before), format!("{:.2}", it.after)]
    };
    let mut text = table([">shard", ">load / mean", ">afterwards"], shares.iter().map(row));
    for Share { shard, .. } in shares.iter().filter(|it| it.after > LIMIT) {
        text += &format!(
            "\nshard {shard} stays above {LIMIT} times the mean, since no move splits a busy bucket"
        );
    }
    text
}

fn homes_in(map: &BucketMap) -> Vec<ShardId> {
    map.lines().map(|(_, home)| home.shard).collect()
}
