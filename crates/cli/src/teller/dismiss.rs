//! `kedge teller dismiss`.
//!
//! A dismissed lane can be given to any key, so only a lane that is still an officer shows whose it is.
//! The rows are therefore dismissed from the last to the first, and a run that is cut short leaves the
//! first row for the next to go by.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use kedge_client::Client;
use kedge_ledger::{Account, AccountId, Appointment, BucketId, PublicKey, Rights, SecretKey};
use serde_json::json;

use super::init::{CREDIT_FIRST_LANE, MAX_ROWS, ROW};
use crate::{
    finality::Unconfirmed,
    output::{self, grouped},
    target::{LONG_TIMEOUT, Target, operator_key},
};

/// How long a silent shard holds up the dismissals on the others.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    target: Target,
    /// The first of the lanes: `first_lane` in teller.toml. The rows that follow it, with the same
    /// owner, are dismissed too
    first_lane: AccountId,
}

type Row = Vec<(AccountId, Account)>;

struct Dismissal {
    first: AccountId,
    /// The custodian's key, once an officer has shown it.
    key: Option<PublicKey>,
    /// The number after the last row that had an officer of that key.
    end: u64,
    dismissed: u64,
    /// The buckets that could not be read or written in this pass, and why one could not.
    silent: BTreeSet<BucketId>,
    obstacle: Option<kedge_client::Error>,
}

pub(super) fn run(args: Args) -> Result<()> {
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let (client, operator) = (&connection.client, operator_key(&connection.cluster)?);
        let first = args.first_lane;
        let unconfirmed = Unconfirmed::begin(&connection);
        let (key, dismissed, silent, obstacle) = Default::default();
        let mut work = Dismissal { first, key, end: first.get(), dismissed, silent, obstacle };
        work.pass(&client.with_timeout(PATIENCE), client, operator).await?;
        if work.obstacle.is_some() {
            work.pass(client, client, operator).await?;
        }
        // An earlier run's dismissal must not be reported before it is final either.
        let has_found_none = work.key.is_none() && work.obstacle.is_none();
        let checked = work.check(client).await;
        if checked.is_ok() || has_found_none {
            let advice = "the dismissal is not confirmed; run this again";
            unconfirmed.await_finality().await.context(advice)?;
        }
        checked?;

        let Dismissal { end, dismissed, .. } = work;
        let value =
            json!({ "first_lane": first.get(), "lanes": end - first.get(), "dismissed": dismissed });
        output::print(args.target.json, &value, || {
            format!(
                "{} lanes from {first} to {} have lost their rights for good. Their key still pays \
                 from the accounts that it owns.",
                grouped(dismissed),
                end - 1
            )
        })
    })
}

impl Dismissal {
    /// Dismisses the lanes of every shard that answers `reader`.
    async fn pass(&mut self, reader: &Client, client: &Client, operator: &SecretKey) -> Result<()> {
        (self.silent, self.obstacle) = Default::default();
        let mut rows = Vec::new();
        for start in (self.first.get()..).step_by(ROW as usize) {
            let mut row = self.read(reader, start).await;
            if self.key.is_none() {
                self.key = self.key_in(&row)?;
            }
            row.retain(|(_, account)| self.is_due(account));
            if row.is_empty() {
                break;
            }
            self.end = self.end.max(start + u64::from(ROW));
            rows.push(row);
        }
        // Each shard goes by itself, so that one which refuses writes holds up no other.
        let mut by_shard = BTreeMap::<_, Vec<AccountId>>::new();
        for (lane, _) in rows.into_iter().flatten().rev() {
            // A bucket that fell silent midway keeps its earlier lanes, which lead to its later ones.
            if !self.silent.contains(&lane.bucket()) {
                by_shard.entry(client.shard_of(lane)).or_default().push(lane);
            }
        }
        let dismiss = async |lanes: &Vec<AccountId>| {
            let lines = Vec::from_iter(lanes.iter().copied().map(Appointment::Dismiss));
            client.appoint(operator, &lines).await
        };
        let results = join_all(by_shard.values().map(dismiss)).await;
        for (lanes, result) in by_shard.values().zip(results) {
            match result {
                Ok(_) => self.dismissed += lanes.len() as u64,
                Err(error) => {
                    self.silent.extend(lanes.iter().map(|lane| lane.bucket()));
                    self.obstacle = Some(error);
                }
            }
        }
        Ok(())
    }

    /// The key of the named lane, or if that cannot be read, of the next officer in its `row`. A mistyped
    /// number, or a dismissed lane, must not dismiss anybody.
    fn key_in(&self, row: &Row) -> Result<Option<PublicKey>> {
        let first = self.first;
        let named = row.first().filter(|(id, _)| *id == first).map(|(_, account)| account);
        ensure!(
            named.is_some() || self.silent.contains(&first.bucket()),
            "account {first} does not exist; give the `first_lane` of teller.toml"
        );
        let Some(officer) = row.iter().find(|(_, it)| is_officer(it)) else { return Ok(None) };
        ensure!(named.is_none_or(is_officer), "account {first} has no rights{}", mention(officer));
        Ok(Some(officer.1.owner))
    }

    /// Fails unless lanes were dismissed, and none of their key's is left beside them, or among those
    /// that lend.
    async fn check(&mut self, client: &Client) -> Result<()> {
        let first = self.first;
        if self.key.is_none() {
            self.explain_why_none(client).await?;
        }
        if let Some(obstacle) = self.obstacle.take() {
            return Err(obstacle).context(format!(
                "{} lanes are dismissed, but those in {} buckets could not be done, and may still \
                 have their rights; run this again once every shard works",
                grouped(self.dismissed),
                grouped(self.silent.len() as u64)
            ));
        }
        let before = client.account(AccountId::new(first.get().saturating_sub(1))?).await?;
        ensure!(
            !before.is_some_and(|it| self.is_due(&it)),
            "the lanes from {first} on are dismissed, but those before them have the same key and \
             still have their rights; give the first of them"
        );
        // `kedge teller init --credit` opens these far from the others, though no flag names them.
        let lending = client.account(AccountId::new(CREDIT_FIRST_LANE)?).await?;
        ensure!(
            !lending.is_some_and(|it| self.is_due(&it)),
            "the lanes from {first} on are dismissed, but the same key can still make money through \
             its lanes with the right `credit`; run `kedge teller dismiss {CREDIT_FIRST_LANE}`"
        );
        Ok(())
    }

    /// Officers after a dismissed row may be a new custodian's, so they are only named.
    async fn explain_why_none(&mut self, client: &Client) -> Result<()> {
        let (first, mut start) = (self.first, self.first.get());
        while self.obstacle.is_none() {
            start += u64::from(ROW);
            let row = self.read(client, start).await;
            let next = row.iter().find(|(_, it)| is_officer(it));
            let is_last =
                row.len() < ROW as usize || start - first.get() >= u64::from(MAX_ROWS * ROW);
            if self.obstacle.is_none() && (next.is_some() || is_last) {
                bail!(
                    "the accounts {first} to {} have no rights: they were dismissed already, or that \
                     is not the `first_lane` of teller.toml{}",
                    start - 1,
                    next.map(mention).unwrap_or_default()
                );
            }
        }
        Ok(())
    }

    /// The accounts of the row from `start` on that exist, but for those of silent buckets.
    async fn read(&mut self, client: &Client, start: u64) -> Row {
        let ids = (start..start + u64::from(ROW)).filter_map(|it| AccountId::new(it).ok());
        let ids = Vec::from_iter(ids.filter(|id| !self.silent.contains(&id.bucket())));
        let found = join_all(ids.iter().map(|&id| client.account(id))).await;
        let mut row = Row::new();
        for (id, found) in ids.into_iter().zip(found) {
            match found {
                Ok(account) => row.extend(account.map(|account| (id, account))),
                Err(error) => {
                    self.silent.insert(id.bucket());
                    self.obstacle = Some(error);
                }
            }
        }
        row
    }

    fn is_due(&self, account: &Account) -> bool {
        Some(account.owner) == self.key && is_officer(account)
    }
}

fn is_officer(account: &Account) -> bool {
    account.terms.role.rights() != Rights::default()
}

fn mention((lane, officer): &(AccountId, Account)) -> String {
    format!(
        ". Lane {lane} STILL HAS ITS RIGHTS, under the key {}. If that is the key to dismiss, run \
         `kedge teller dismiss {lane}`",
        officer.owner
    )
}
