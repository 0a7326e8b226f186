//! Making a custodian's lanes officers, and `kedge teller dismiss`.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use kedge_client::Client;
use kedge_ledger::{
    Account, AccountId, Appointment, Currency, Opening, PublicKey, Rights, SecretKey,
};
use kedge_service::Opened;
use kedge_teller::Custodian;
use serde_json::json;

use super::init::ROW;
use crate::{
    output::{self, grouped},
    target::{LONG_TIMEOUT, Target, operator_key},
};

/// What the lanes of every teller may do.
pub(crate) const RIGHTS: Rights = Rights { open: true, freeze: true, recover: false };

#[derive(clap::Args)]
pub(super) struct DismissArgs {
    #[command(flatten)]
    target: Target,
    /// The first of the lanes: `first_lane` in teller.toml. The rows that follow it, with the same
    /// owner, are dismissed too
    first_lane: AccountId,
}

/// A lane that is open already, and can never be the officer that is wanted.
pub(crate) async fn obstacle(
    client: &Client,
    of: &Custodian,
    rights: Rights,
) -> Result<Option<(AccountId, Account)>> {
    let wanted = (of.key.public(), rights);
    for first in of.lanes.clone().step_by(ROW as usize) {
        let row = read(client, first..of.lanes.end.min(first + u64::from(ROW))).await?;
        let other = row.into_iter().find(|(_, it)| (it.owner, it.terms.role.rights()) != wanted);
        if other.is_some() {
            return Ok(other);
        }
    }
    Ok(None)
}

/// Opens each lane that is not open yet.
pub(crate) async fn appoint(
    client: &Client,
    operator: &SecretKey,
    of: &Custodian,
    rights: Rights,
) -> Result<()> {
    let (owner, currency) = (of.key.public(), Currency::FIRST);
    let open = |account| Appointment::Open {
        opening: Opening { account, owner },
        currency,
        name: None,
        rights,
    };
    let lanes = of.lanes.clone().map(|number| AccountId::new(number).map(open));
    let lanes: Vec<_> = lanes.collect::<Result<_, _>>()?;
    let results = client.appoint(operator, &lanes).await?;
    if let Some(at) = results.iter().position(|&result| result == Opened::Taken) {
        bail!("account {} has just been opened; choose another --first-lane", lanes[at].account());
    }
    Ok(())
}

pub(super) fn dismiss(args: DismissArgs) -> Result<()> {
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let (client, operator) = (&connection.client, operator_key(&connection.cluster)?);
        let (first, mut owner) = (args.first_lane.get(), None::<PublicKey>);
        let (mut end, mut dismissed) = (first, 0u64);
        loop {
            let mut row = read(client, end..end + u64::from(ROW)).await?;
            owner = owner.or(row.first().filter(|it| it.0 == args.first_lane).map(|it| it.1.owner));
            row.retain(|(_, account)| Some(account.owner) == owner);
            if row.is_empty() {
                break;
            }
            row.retain(|(_, account)| is_officer(account));
            let lanes = Vec::from_iter(row.iter().map(|&(lane, _)| Appointment::Dismiss(lane)));
            client.appoint(operator, &lanes).await?;
            (end, dismissed) = (end + u64::from(ROW), dismissed + lanes.len() as u64);
        }
        ensure!(
            end > first,
            "account {first} does not exist; give the `first_lane` of teller.toml"
        );
        ensure!(
            dismissed > 0,
            "the accounts {first} to {} have no rights: they were dismissed already, or that is not \
             the `first_lane` of teller.toml",
            end - 1
        );
        let before = read(client, first.saturating_sub(1)..first).await?;
        ensure!(
            !before.iter().any(|(_, it)| Some(it.owner) == owner && is_officer(it)),
            "the lanes from {first} on are dismissed, but those before them have the same key and \
             still have their rights; give the first of them"
        );
        let value = json!({ "first_lane": first, "lanes": end - first, "dismissed": dismissed });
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

fn is_officer(account: &Account) -> bool {
    account.terms.role.rights() != Rights::default()
}

/// Those of these accounts that exist.
async fn read(client: &Client, numbers: Range<u64>) -> Result<Vec<(AccountId, Account)>> {
    let read = async |number| {
        let id = AccountId::new(number)?;
        anyhow::Ok(client.account(id).await?.map(|account| (id, account)))
    };
    Ok(try_join_all(numbers.map(read)).await?.into_iter().flatten().collect())
}
