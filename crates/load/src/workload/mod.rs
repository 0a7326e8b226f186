//! The named workloads. Arrivals are Poisson, and everything follows from the seed, down to which
//! accounts are the busy ones.
//!
//! Payers and payees are drawn from one ranking, so an account takes in about what it pays out, and
//! amounts are small against the balances. That is what keeps declines rare over many runs.

mod population;

use std::{iter, str::FromStr};

use derive_more::Display;
use kedge_ledger::{AccountId, Amount, BucketMap, ShardId};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use crate::{Part, Payment};
use population::Population;

/// The share of payments that cross shards, where neither the workload nor the user says otherwise.
const USUAL_CROSS_SHARE: f64 = 0.3;
/// Amounts are drawn from 1 up to at most this.
const MAX_AMOUNT: u64 = 100;
/// Amounts are lowered until the busiest payer could afford this many runs with no income.
const RUNS_AFFORDED: f64 = 100.0;

/// How many payees an order of `marketplace` has.
pub const ORDER_LEGS: usize = 3;

/// A kind of traffic.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Shards evenly loaded, Zipf 0.99 payers and payees within a shard, 30% cross-shard.
    #[display("peak")]
    Peak,
    /// The same, with the payee's shard drawn at random.
    #[display("scatter")]
    Scatter,
    /// `Peak`, but every cross-shard payment goes to one account. That account's own shard sends
    /// none, and so carries less than the others if the cross-shard share is above (S-1)/S.
    #[display("hot-merchant")]
    HotMerchant,
    /// One account pays everyone, evenly.
    #[display("hot-payer")]
    HotPayer,
    /// `Peak`, signed in batches by a custodian.
    #[display("bulk")]
    Bulk,
    /// Orders, of two calls each: a hold, and its capture for three payees. The rate counts calls.
    /// Each payee is drawn as in `Peak`, and each order is [`ORDER_LEGS`] payments in a row.
    #[display("marketplace")]
    Marketplace,
}

/// Why there can be no such traffic.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WorkloadError {
    /// The name is not known.
    #[error("the workloads are peak, scatter, hot-merchant, hot-payer, bulk and marketplace")]
    Name,
    /// A payment needs two accounts.
    #[error("shard {0} has fewer than two trial accounts; make a ledger with more `--accounts`")]
    TooFewAccounts(ShardId),
    /// A number is out of range.
    #[error("the rate and the seconds must be above zero, and the cross-shard share from 0 to 1")]
    Range,
}

impl FromStr for Workload {
    type Err = WorkloadError;

    fn from_str(name: &str) -> Result<Self, WorkloadError> {
        let all = [
            Self::Peak,
            Self::Scatter,
            Self::HotMerchant,
            Self::HotPayer,
            Self::Bulk,
            Self::Marketplace,
        ];
        all.into_iter().find(|workload| workload.to_string() == name).ok_or(WorkloadError::Name)
    }
}

/// How much of which traffic.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// The kind.
    pub workload: Workload,
    /// Payments a second, on average.
    pub rate: f64,
    /// For how long.
    pub seconds: f64,
    /// What every draw follows from.
    pub seed: u64,
    /// The share of payments that cross shards, in place of the workload's own.
    pub cross_share: Option<f64>,
}

/// The payments of a recipe on one ledger, in the order that they are due.
#[derive(Clone, Debug)]
pub struct Traffic {
    recipe: Recipe,
    shards: Vec<Population>,
    cross_share: f64,
    /// The merchant or the payer of the `Hot` workloads, and its shard.
    hot: (AccountId, usize),
    max_amount: u64,
    random: ChaCha8Rng,
    clock_us: f64,
    part: Part,
    /// The rest of the latest order.
    later_legs: Vec<Payment>,
}

impl Traffic {
    /// Traffic among accounts `1..=accounts`, which hold about `balance` each.
    pub fn new(
        recipe: Recipe,
        map: &BucketMap,
        accounts: u64,
        balance: Amount,
    ) -> Result<Self, WorkloadError> {
        let positive = |number: f64| number.is_finite() && number > 0.0;
        let is_share = |share| (0.0..=1.0).contains(&share);
        let Recipe { rate, seconds, cross_share, .. } = recipe;
        if !(positive(rate) && positive(seconds) && cross_share.is_none_or(is_share)) {
            return Err(WorkloadError::Range);
        }
        let mut random = ChaCha8Rng::seed_from_u64(recipe.seed);
        let count = map.shards();
        let populate = |shard| {
            let population = Population::of(shard, map, accounts, &mut random);
            population.ok_or(WorkloadError::TooFewAccounts(shard))
        };
        let shards = ShardId::first(count).map(populate).collect::<Result<Vec<_>, _>>()?;

        let at_random = 1.0 - 1.0 / count as f64;
        let cross_share = match recipe.workload {
            _ if count == 1 => 0.0,
            Workload::Scatter | Workload::HotPayer => cross_share.unwrap_or(at_random),
            _ => cross_share.unwrap_or(USUAL_CROSS_SHARE),
        };
        let busiest_share = match recipe.workload {
            Workload::HotPayer => 1.0,
            _ => shards[0].busiest_share() / count as f64,
        };
        let busiest_payments = rate * seconds * busiest_share;
        let affordable = balance.0 as f64 / (RUNS_AFFORDED * busiest_payments.max(1.0));
        let max_amount = (affordable as u64).clamp(1, MAX_AMOUNT);

        let hot_shard = random.random_range(0..count);
        let hot = (shards[hot_shard].quietest(), hot_shard);
        let (clock_us, part, later_legs) = (0.0, Part::WHOLE, Vec::new());
        Ok(Self {
            recipe,
            shards,
            cross_share,
            hot,
            max_amount,
            random,
            clock_us,
            part,
            later_legs,
        })
    }

    /// Leaves out the payments of the shards that `part` does not serve, and changes no other.
    #[must_use]
    pub fn for_part(self, part: Part) -> Self {
        Self { part, ..self }
    }

    /// The one payer of `hot-payer`, and about the most that it could have to pay.
    pub fn hot_payer(&self) -> Option<(AccountId, Amount)> {
        let most = self.recipe.rate * self.recipe.seconds * self.max_amount as f64;
        (self.recipe.workload == Workload::HotPayer).then_some((self.hot.0, Amount(most as u64)))
    }

    /// Has the treasury take the place of a hot payer who could not afford the run.
    pub fn pay_from_treasury(&mut self, map: &BucketMap) {
        self.hot = (AccountId::TREASURY, map.shard_of(AccountId::TREASURY).index());
    }

    /// Both are drawn again if they are the same, so that busy accounts do not lose on balance.
    fn draw_pair(
        &self,
        (source, destination): (usize, usize),
        random: &mut Xoshiro256PlusPlus,
    ) -> (AccountId, AccountId) {
        let crosses = source != destination;
        let (source, destination) = (&self.shards[source], &self.shards[destination]);
        loop {
            let (payer, payee) = match self.recipe.workload {
                Workload::HotPayer => (self.hot.0, destination.evenly(random)),
                Workload::HotMerchant if crosses => (source.by_zipf(random), self.hot.0),
                _ => (source.by_zipf(random), destination.by_zipf(random)),
            };
            if payer != payee {
                return (payer, payee);
            }
        }
    }

    fn draw_shards(&mut self, crosses: bool) -> (usize, usize) {
        let (count, hot) = (self.shards.len(), self.hot.1);
        let source = match self.recipe.workload {
            Workload::HotPayer => hot,
            Workload::HotMerchant if crosses => return (self.shard_other_than(hot), hot),
            // The merchant's shard makes up with local payments for the ones that it cannot send.
            Workload::HotMerchant => {
                let its_share = 1.0 / (count as f64 * (1.0 - self.cross_share));
                let is_its = self.random.random_bool(its_share.min(1.0));
                if is_its { hot } else { self.shard_other_than(hot) }
            }
            _ => self.random.random_range(0..count),
        };
        (source, if crosses { self.shard_other_than(source) } else { source })
    }

    /// A further leg of the order that begins with `first`, whose payer lives on `source`.
    fn draw_leg(&self, first: Payment, source: usize, random: &mut Xoshiro256PlusPlus) -> Payment {
        let count = self.shards.len();
        let crosses = random.random_bool(self.cross_share);
        let hops = if crosses { random.random_range(1..count) } else { 0 };
        let mut payees = iter::repeat_with(|| self.shards[(source + hops) % count].by_zipf(random));
        let payee = payees.find(|&it| it != first.payer).expect("a shard has two accounts");
        Payment { payee, amount: Amount(random.random_range(1..=self.max_amount)), ..first }
    }

    fn shard_other_than(&mut self, shard: usize) -> usize {
        (shard + self.random.random_range(1..self.shards.len())) % self.shards.len()
    }
}

impl Iterator for Traffic {
    type Item = Payment;

    fn next(&mut self) -> Option<Payment> {
        if let Some(leg) = self.later_legs.pop() {
            return Some(leg);
        }
        let count = self.shards.len();
        let (calls, legs) = match self.recipe.workload {
            Workload::Marketplace => (2.0, ORDER_LEGS),
            _ => (1.0, 1),
        };
        loop {
            self.clock_us += self.random.sample::<f64, _>(Exp1) * 1e6 * calls / self.recipe.rate;
            if self.clock_us >= self.recipe.seconds * 1e6 {
                return None;
            }
            let crosses = self.random.random_bool(self.cross_share);
            // The dear draws have a seed of their own, so that other parts can skip them.
            let (shards, seed) = (self.draw_shards(crosses), self.random.random());
            if ShardId::new(shards.0 as u64).is_ok_and(|it| self.part.serves(it, count)) {
                let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
                let (payer, payee) = self.draw_pair(shards, random);
                let amount = Amount(random.random_range(1..=self.max_amount));
                let first = Payment { due_us: self.clock_us as u64, payer, payee, amount };
                self.later_legs =
                    (1..legs).map(|_| self.draw_leg(first, shards.0, random)).collect();
                return Some(first);
            }
        }
    }
}

#[cfg(test)]
mod tests;
