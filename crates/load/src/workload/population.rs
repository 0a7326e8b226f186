//! The trial accounts of one shard, ranked by how busy they are.

use kedge_ledger::{AccountId, BUCKETS, BucketId, BucketMap, ShardId};
use rand::{Rng, RngExt};
use rand_distr::{Distribution, Zipf};

const ZIPF_EXPONENT: f64 = 0.99;

/// It holds no list of accounts: a rank becomes an account by arithmetic.
#[derive(Clone, Debug)]
pub(super) struct Population {
    buckets: Vec<BucketId>,
    /// One if the treasury lives here. It is the first account, and takes no part.
    skipped: u64,
    count: u64,
    zipf: Zipf<f64>,
    /// Rank `r` is the account at `(r * stride + offset) mod count`, a shuffle for each seed.
    stride: u64,
    offset: u64,
}

impl Population {
    /// Those of accounts `1..=accounts` that live on `shard`, if there are at least two.
    pub(super) fn of(
        shard: ShardId,
        map: &BucketMap,
        accounts: u64,
        random: &mut impl Rng,
    ) -> Option<Self> {
        let buckets: Vec<_> =
            BucketId::first(BUCKETS).filter(|&bucket| map.home(bucket).shard == shard).collect();
        let (full_slots, rest) = ((accounts + 1) / BUCKETS as u64, (accounts + 1) % BUCKETS as u64);
        let in_last_slot = buckets.partition_point(|bucket| bucket.get() < rest) as u64;
        let skipped = u64::from(map.shard_of(AccountId::TREASURY) == shard);
        let count = full_slots * buckets.len() as u64 + in_last_slot - skipped;
        if count < 2 {
            return None;
        }
        let stride =
            (random.random_range(1..count)..).find(|&it| common_divisor(it, count) == 1)?;
        let zipf = Zipf::new(count as f64, ZIPF_EXPONENT).ok()?;
        Some(Self { buckets, skipped, count, zipf, stride, offset: random.random_range(0..count) })
    }

    pub(super) fn by_zipf(&self, random: &mut impl Rng) -> AccountId {
        self.ranked(self.zipf.sample(random) as u64 - 1)
    }

    pub(super) fn evenly(&self, random: &mut impl Rng) -> AccountId {
        self.ranked(random.random_range(0..self.count))
    }

    pub(super) fn quietest(&self) -> AccountId {
        self.ranked(self.count - 1)
    }

    /// Roughly what share of the draws by Zipf go to the first rank.
    pub(super) fn busiest_share(&self) -> f64 {
        1.0 / ((self.count as f64).ln() + 1.0)
    }

    fn ranked(&self, rank: u64) -> AccountId {
        let shuffled = u128::from(rank) * u128::from(self.stride) + u128::from(self.offset);
        let index = (shuffled % u128::from(self.count)) as u64 + self.skipped;
        let width = self.buckets.len() as u64;
        let account = self.buckets[(index % width) as usize].account((index / width) as u32);
        account.expect("a trial account's number is in range")
    }
}

fn common_divisor(left: u64, right: u64) -> u64 {
    if right == 0 { left } else { common_divisor(right, left % right) }
}
