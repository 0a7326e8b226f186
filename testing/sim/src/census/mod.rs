//! Counts the bytes and messages that pass between nodes, for each payment.
//!
//! A thousand shards at full load do not fit one thread. So the main shard and the first few shards
//! are production hosts in simulated time, with real signatures, and the rest are
//! stand-ins. All shards have the same load, so the ledger's traffic for each shard is
//! what a real one sends, what the main shard and the verifiers send to it, and its share of what
//! the main members send to each other. Nothing that a stand-in sends is counted.

mod fleet;
mod report;
mod stand_in;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use kedge_host::Settings;
use kedge_ledger::{
    AccountId, Amount, BucketMap, MAX_SHARDS, Nonce, ShardId, Transfer, check_inputs,
    testing::{Setup, account, transfer},
};
use kedge_load::{Recipe, Traffic, Workload};
use serde::Serialize;

use self::fleet::Fleet;
pub use self::report::Census;
use super::agenda::{millis, seconds};

/// Enough that no payment is declined.
const BALANCE: Amount = Amount(1 << 36);
/// How long the committees get to elect their leaders, before the load begins.
const START: Duration = seconds(3);
/// A client gathers its orders for this long.
const GATHER: Duration = millis(2);

/// What to count.
#[derive(Clone, Copy, Debug, clap::Args, Serialize)]
pub struct Options {
    /// How many shards the ledger has.
    #[arg(long, default_value_t = 64)]
    pub shards: usize,
    /// How many of them are real. The rest are stand-ins.
    #[arg(long, default_value_t = 1)]
    pub real: usize,
    /// Payments a second, for each shard.
    #[arg(long, default_value_t = 3125)]
    pub rate: u32,
    /// Accounts, for each shard.
    #[arg(long, default_value_t = 625_000)]
    pub accounts: u64,
    /// In `scatter` nearly every payment crosses shards, and in `peak` 30% do.
    #[arg(long, default_value = "scatter")]
    pub workload: Workload,
    /// The most segments in a proof. With 1, every block is proved whole.
    // Off (1) by default here, though a node's default is 4; no reason is recorded. Give 4 to count
    // what a node does by default. Four segments took credit p99 from about 1,590 ms to 950, and
    // the CPU a block from 1,016 ms to 1,448 (journal/runs/performance.md). See journal/decisions/041-segments.md.
    #[arg(long, default_value_t = 1)]
    pub segments: u8,
    /// Simulated seconds of load before the count begins.
    #[arg(long, default_value_t = 10)]
    pub warm_up: u64,
    /// Simulated seconds to count for.
    #[arg(long, default_value_t = 20)]
    pub seconds: u64,
}

/// Puts a ledger under load, and counts.
pub fn run(options: Options) -> Result<Census> {
    let Options { shards, real, rate, workload, warm_up, .. } = options;
    ensure!((2..=MAX_SHARDS).contains(&shards), "there must be 2 to {MAX_SHARDS} shards");
    ensure!((1..=shards).contains(&real), "from 1 to {shards} of the shards can be real");
    let (map, accounts) = (BucketMap::dealt(shards), options.accounts * shards as u64);
    let (rate, length) = (f64::from(rate) * shards as f64, seconds(warm_up + options.seconds));
    let recipe =
        Recipe { workload, rate, seconds: length.as_secs_f64(), seed: 0, cross_share: None };
    let mut payments = Traffic::new(recipe, &map, accounts, BALANCE)?.peekable();

    // A stand-in keeps no accounts, and needs only some money in its books.
    let is_kept = |id: &AccountId| map.shard_of(*id).index() < real || id.get() < shards as u64;
    let balances = (0..=accounts).map(account).filter(is_kept).map(|id| (id, BALANCE)).collect();
    let ledger = Setup { balances, ..Setup::new(shards, []) }.build();
    let mut settings = Settings::default();
    settings.proof.segments = options.segments;
    let mut fleet = Fleet::start(ledger, real, &settings)?;
    fleet.run_until(START)?;

    let (mut nonces, mut elapsed) = (BTreeMap::<AccountId, Nonce>::new(), Duration::ZERO);
    while elapsed < length {
        if elapsed == seconds(warm_up) {
            fleet.tally = Default::default();
        }
        elapsed += GATHER;
        let mut orders = BTreeMap::<ShardId, Vec<_>>::new();
        while let Some(due) = payments.next_if(|it| u128::from(it.due_us) < elapsed.as_micros()) {
            let transfer = transfer(due.payer.get(), 0, due.payee.get(), due.amount.0);
            let source = map.shard_of(due.payer);
            if let Some(stand_in) = fleet.stand_in(source) {
                stand_in.pay(transfer);
                continue;
            }
            let next = nonces.entry(due.payer).or_default();
            let nonce = std::mem::replace(next, next.next());
            let order = fleet.ledger.pay(Transfer { nonce, ..transfer });
            orders.entry(source).or_default().push(order);
        }
        for (shard, orders) in orders {
            fleet.submit(shard, check_inputs(&fleet.ledger.genesis, orders))?;
        }
        fleet.run_until(START + elapsed)?;
    }
    Ok(Census::new(options, &fleet.tally))
}
