//! Which accounts are other custodians', and so are not shown to this teller's callers.
//!
//! A teller keeps the other custodians' keys, so that no call asks for them. Where there are none, no
//! account's owner is read either.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use kedge_client::{Client, Error};
use kedge_ledger::{Account, AccountId, BucketId, Level, PublicKey};
use kedge_service::Naming;
use kedge_teller::Keyring;
use parking_lot::RwLock;
use tokio::time::sleep;

/// How often the keys are read, and how long that may take.
const INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Custodians {
    /// This teller's key, if it is a custodian's teller.
    own: Option<PublicKey>,
    others: RwLock<Option<Others>>,
}

/// The keys of the other custodians.
#[derive(Clone, Default)]
pub(crate) struct Others(Option<Arc<[PublicKey]>>);

impl Custodians {
    pub(crate) fn beside(keyring: &Keyring) -> Arc<Self> {
        let custodian = keyring.custodian.as_ref().filter(|it| !it.lanes.is_empty());
        let own = custodian.map(|it| it.key.public());
        Arc::new(Self { own, others: RwLock::new(own.is_none().then(Others::default)) })
    }

    /// Until they have been read once, it asks the shard of `near`, which the call needs anyway.
    pub(crate) async fn others(&self, client: &Client, near: AccountId) -> Result<Others, Error> {
        let known = self.others.read().clone();
        match known {
            Some(others) => Ok(others),
            None => Box::pin(self.read(client, near.bucket())).await,
        }
    }

    /// Those of `accounts` that are another custodian's now.
    pub(crate) async fn hidden(
        &self,
        client: &Client,
        accounts: impl IntoIterator<Item = AccountId>,
    ) -> Result<BTreeSet<AccountId>, Error> {
        let mut accounts = accounts.into_iter().peekable();
        let Some(&first) = accounts.peek() else { return Ok(BTreeSet::new()) };
        let others = self.others(client, first).await?;
        if others.0.is_none() {
            return Ok(BTreeSet::new());
        }
        let distinct = BTreeSet::from_iter(accounts).into_iter().map(Naming::Number);
        let holders = client.holders(&Vec::from_iter(distinct)).await?.into_iter().flatten();
        Ok(holders.filter(|it| others.own(&it.account)).map(|it| it.id).collect())
    }

    /// Every bucket has every custodian's lanes, so it asks about any, and a shard that is down only
    /// delays it.
    pub(crate) async fn keep_fresh(&self, client: &Client) {
        if self.own.is_none() {
            return pending().await;
        }
        let client = client.with_timeout(INTERVAL);
        loop {
            let anywhere = AccountId::new(rand::random::<u16>().into());
            _ = self.read(&client, anywhere.expect("16 bits make a number").bucket()).await;
            sleep(INTERVAL).await;
        }
    }

    async fn read(&self, client: &Client, bucket: BucketId) -> Result<Others, Error> {
        let can_ask = || client.known_roster().level() >= Level::VERSIONED;
        if !can_ask() && self.others.read().is_none() {
            client.learn_roster_of_any_shard().await?;
        }
        let officers = if can_ask() { client.officers(bucket).await? } else { Vec::new() };
        let (own, others): (Vec<_>, Vec<_>) =
            officers.into_iter().partition(|&(key, _)| Some(key) == self.own);
        let keys = Arc::<[_]>::from_iter(others.iter().filter(|it| !it.1.recover).map(|it| it.0));
        let sees_all = keys.is_empty() || own.iter().any(|(_, rights)| rights.recover);
        let others = Others((!sees_all).then_some(keys));
        *self.others.write() = Some(others.clone());
        Ok(others)
    }
}

impl Others {
    /// An account that keeps holds is used again, and its owner is whoever used it first.
    pub(crate) fn own(&self, account: &Account) -> bool {
        let is_theirs = self.0.as_ref().is_some_and(|keys| keys.contains(&account.owner));
        is_theirs && !account.terms.role.is_hold()
    }
}
