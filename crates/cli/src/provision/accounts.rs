//! The accounts that a ledger starts with, made from the operator's seed.
//!
//! Keys are derived on every core, a batch at a time. Several shards are made at once, so that
//! no core waits at the end of a batch. Of each, only a batch and a bucket are in memory.

use std::{
    iter,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use kedge_client::Trial;
use kedge_ledger::{
    Account, AccountId, Amount, BUCKETS, Books, BucketId, BucketMap, PublicKey, Residents, Scan,
    ShardId, Summary,
};
use kedge_node::{Holding, OriginWriter};
use rayon::prelude::*;

use super::Topology;
use crate::output;

const BATCH_ACCOUNTS: usize = 1 << 16;
const SHARDS_AT_ONCE: usize = 16;

/// Makes each shard's starting state.
pub(super) struct Seeder {
    trial: Trial,
    balance: Amount,
    treasury: Amount,
    map: BucketMap,
    /// The owner of every account but the treasury, if they share one.
    custodian: Option<PublicKey>,
    progress: ProgressBar,
}

impl Seeder {
    /// Its progress bar expects the accounts of `shards` shards.
    pub(super) fn new(topology: &Topology, seed: [u8; 32], shards: usize) -> Result<Self> {
        let super::TrialAccounts { accounts, balance, custodial } = topology.trial;
        let trial = Trial { seed, accounts, custodial };
        let expected = (accounts + 1) * shards as u64 / topology.shards.len() as u64;
        let style = "seeding accounts {wide_bar} {human_pos}/{human_len}, {eta} left";
        Ok(Self {
            trial,
            balance,
            treasury: topology.treasury(),
            map: BucketMap::dealt(topology.shards.len()),
            custodian: custodial.then_some(trial.key(AccountId::new(1)?).public()),
            progress: ProgressBar::new(expected).with_style(ProgressStyle::with_template(style)?),
        })
    }

    /// Does [`origin`](Self::origin) for each of `shards`, which are all that there are.
    pub(super) fn origins(&self, shards: &[(ShardId, Option<PathBuf>)]) -> Result<Vec<Summary>> {
        for_each_shard(shards, |(shard, file)| self.origin(*shard, file.as_deref()))
    }

    /// Sums up the state that `shard` starts from, and writes its accounts to `file` if asked.
    pub(super) fn origin(&self, shard: ShardId, file: Option<&Path>) -> Result<Summary> {
        write_origin(shard, &self.map, self.holdings(shard).map(Ok), file)
    }

    fn holdings(&self, shard: ShardId) -> impl Iterator<Item = Vec<Holding>> {
        let mut accounts = BucketId::first(BUCKETS)
            .flat_map(|bucket| bucket.account(0))
            .filter(move |&first| self.map.shard_of(first) == shard)
            .flat_map(|first| (first.get()..=self.trial.accounts).step_by(BUCKETS))
            .flat_map(AccountId::new);
        iter::from_fn(move || {
            let batch: Vec<_> = accounts.by_ref().take(BATCH_ACCOUNTS).collect();
            let holdings: Vec<_> = batch.into_par_iter().map(|it| self.holding(it)).collect();
            self.progress.inc(holdings.len() as u64);
            (!holdings.is_empty()).then_some(holdings)
        })
    }

    fn holding(&self, account: AccountId) -> Holding {
        let own_key = || self.trial.key(account).public();
        let (owner, balance) = match account {
            AccountId::TREASURY => (own_key(), self.treasury),
            _ => (self.custodian.unwrap_or_else(own_key), self.balance),
        };
        (account, Account::new(owner, balance))
    }
}

/// Writes each shard's starting accounts to its file, given the accounts of any bucket.
pub(super) fn restore_origins(
    shards: &[(ShardId, PathBuf)],
    accounts_of: impl Fn(BucketId) -> Result<Residents> + Sync,
) -> Result<Vec<Summary>> {
    let map = BucketMap::dealt(shards.len());
    let progress = output::progress("buckets restored", BUCKETS as u64);
    let holdings = |bucket| {
        progress.inc(1);
        Ok(Vec::from_iter(accounts_of(bucket)?.of(bucket)))
    };
    for_each_shard(shards, |(shard, file)| {
        let buckets = BucketId::first(BUCKETS).filter(|&it| map.home(it).shard == *shard);
        write_origin(*shard, &map, buckets.map(holdings), Some(file))
    })
}

fn for_each_shard<T: Sync>(
    shards: &[T],
    make: impl Fn(&T) -> Result<Summary> + Sync,
) -> Result<Vec<Summary>> {
    let mut origins = Vec::new();
    for group in shards.chunks(SHARDS_AT_ONCE) {
        origins.extend(group.par_iter().map(&make).collect::<Result<Vec<_>>>()?);
    }
    Ok(origins)
}

/// Sums up the state that `batches`, in tree order, give `shard`, and writes them to `file` if asked.
fn write_origin(
    shard: ShardId,
    map: &BucketMap,
    batches: impl Iterator<Item = Result<Vec<Holding>>>,
    file: Option<&Path>,
) -> Result<Summary> {
    let write = || {
        let mut writer = file.map(OriginWriter::create).transpose()?;
        let mut scan = Scan::new(Books::origin(shard, map.clone()), ());
        for batch in batches {
            for (id, account) in batch? {
                scan.push_first(id, account)?;
                writer.as_mut().map_or(Ok(()), |writer| writer.push((id, account)))?;
            }
        }
        writer.map_or(Ok(()), OriginWriter::finish)?;
        anyhow::Ok(*scan.finish()?.0.summary())
    };
    write().with_context(|| format!("cannot write the accounts of shard {shard}"))
}
