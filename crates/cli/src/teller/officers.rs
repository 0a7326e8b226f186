//! Making a custodian's lanes officers.

use std::ops::Range;

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use kedge_client::Client;
use kedge_ledger::{Account, AccountId, Appointment, Currency, Opening, Rights, SecretKey};
use kedge_service::Opened;
use kedge_teller::Custodian;

use super::init::ROW;

/// What the lanes of every teller may do.
pub(crate) const RIGHTS: Rights =
    Rights { open: true, freeze: true, recover: false, credit: false };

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

/// Those of these accounts that exist.
async fn read(client: &Client, numbers: Range<u64>) -> Result<Vec<(AccountId, Account)>> {
    let read = async |number| {
        let id = AccountId::new(number)?;
        anyhow::Ok(client.account(id).await?.map(|account| (id, account)))
    };
    Ok(try_join_all(numbers.map(read)).await?.into_iter().flatten().collect())
}
