//! The accounts that a ledger starts with, made from the operator's seed.
//!
//! Keys are derived on every core, a batch at a time. Several shards are made at once, so that
//! no core waits at the end of a batch, but only as many as a bounded memory allows.

use std::{
    iter,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use kedge_client::Trial;
use kedge_ledger::{
    Account, AccountId, Amount, BUCKETS, BucketId, BucketMap, PublicKey, ShardId, Summary,
};
use kedge_node::{Holding, OriginWriter, origin_state};
use rayon::prelude::*;

use super::Topology;

const BATCH_ACCOUNTS: usize = 1 << 16;
/// The most accounts in memory at once, which takes under 2 GB, unless one shard has more.
const RESIDENT_ACCOUNTS: u64 = 8_000_000;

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
        let accounts_each = self.trial.accounts / shards.len() as u64 + 1;
        let mut origins = Vec::new();
        for group in shards.chunks((RESIDENT_ACCOUNTS / accounts_each).max(1) as usize) {
            let made = group.par_iter().map(|(shard, file)| self.origin(*shard, file.as_deref()));
            origins.extend(made.collect::<Result<Vec<_>>>()?);
        }
        Ok(origins)
    }

    /// Sums up the state that `shard` starts from, and writes its accounts to `file` if asked.
    pub(super) fn origin(&self, shard: ShardId, file: Option<&Path>) -> Result<Summary> {
        write_origin(shard, &self.map, self.holdings(shard), file)
    }

    fn holdings(&self, shard: ShardId) -> impl Iterator<Item = Holding> {
        let mut accounts = BucketId::first(BUCKETS)
            .flat_map(|bucket| bucket.account(0))
            .filter(move |&first| self.map.shard_of(first) == shard)
            .flat_map(|first| (first.get()..=self.trial.accounts).step_by(BUCKETS))
            .flat_map(AccountId::new);
        let batches = iter::from_fn(move || {
            let batch: Vec<_> = accounts.by_ref().take(BATCH_ACCOUNTS).collect();
            let holdings: Vec<_> = batch.into_par_iter().map(|it| self.holding(it)).collect();
            self.progress.inc(holdings.len() as u64);
            (!holdings.is_empty()).then_some(holdings)
        });
        batches.flatten()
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

/// Sums up the state that `holdings` give `shard`, and writes them to `file` if asked.
pub(super) fn write_origin(
    shard: ShardId,
    map: &BucketMap,
    holdings: impl Iterator<Item = Holding>,
    file: Option<&Path>,
) -> Result<Summary> {
    let write = || {
        let mut writer = file.map(OriginWriter::create).transpose()?;
        let holdings = holdings.map(|holding| match &mut writer {
            Some(writer) => writer.push(holding).map(|()| holding),
            None => Ok(holding),
        });
        let summary = *origin_state(shard, map.clone(), holdings)?.summary();
        writer.map_or(Ok(()), OriginWriter::finish).map(|()| summary)
    };
    write().with_context(|| format!("cannot write the accounts of shard {shard}"))
}
