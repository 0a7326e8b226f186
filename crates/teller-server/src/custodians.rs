//! Which accounts are other custodians', and so are not shown to this teller's callers.
//!
//! An account that a teller has opened for a customer's own key could be any custodian's, so it is not
//! shown either. One that has been given away stays with the custodian whose key it was opened for.
//!
//! A teller keeps the other custodians' keys, so that no call asks for them. Where there are none, no
//! account's owner is read either.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use kedge_client::{Client, Error};
use kedge_ledger::{Account, AccountId, BucketId, Level, Name, PublicKey};
use kedge_service::{Holder, Naming, Refusal};
use kedge_teller::Keyring;
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use tokio::time::sleep;

/// How often the keys are read, and how long that may take.
const INTERVAL: Duration = Duration::from_secs(1);
/// How many accounts' openings are remembered, and how many one call looks for at once.
const MAX_OPENINGS: usize = 1 << 20;
const SEARCHES_AT_ONCE: usize = 32;

pub(crate) struct Custodians {
    /// This teller's key, if it is a custodian's teller.
    own: Option<PublicKey>,
    stager: Option<PublicKey>,
    others: RwLock<Option<Others>>,
    /// Whether accounts that no custodian owns were opened for this teller's key.
    were_own: Cache<AccountId, bool>,
}

/// The keys of the other custodians.
#[derive(Clone, Default)]
pub(crate) struct Others(Option<Arc<[PublicKey]>>);

impl Custodians {
    pub(crate) fn beside(keyring: &Keyring) -> Arc<Self> {
        let custodian = keyring.custodian.as_ref().filter(|it| !it.lanes.is_empty());
        let own = custodian.map(|it| it.key.public());
        let others = RwLock::new(own.is_none().then(Others::default));
        Arc::new(Self {
            own,
            stager: custodian.map(|it| it.stager().public()),
            others,
            were_own: Cache::new(MAX_OPENINGS),
        })
    }

    /// Until they have been read once, it asks the shard of `near`, which the call needs anyway.
    pub(crate) async fn others(&self, client: &Client, near: AccountId) -> Result<Others, Error> {
        let known = self.others.read().clone();
        match known {
            Some(others) => Ok(others),
            None => Box::pin(self.read(client, near.bucket())).await,
        }
    }

    /// Those of `accounts` that are withheld now.
    pub(crate) async fn hidden(
        &self,
        client: &Client,
        accounts: impl IntoIterator<Item = AccountId>,
    ) -> Result<BTreeSet<AccountId>, Error> {
        let mut accounts = accounts.into_iter().peekable();
        let Some(&first) = accounts.peek() else { return Ok(BTreeSet::new()) };
        let others = self.others(client, first).await?;
        if !others.exist() {
            return Ok(BTreeSet::new());
        }
        let distinct = BTreeSet::from_iter(accounts).into_iter().map(Naming::Number);
        let holders = client.holders(&Vec::from_iter(distinct)).await?.into_iter().flatten();
        let each = Vec::from_iter(holders.map(|Holder { id, account, .. }| {
            let hides = self.hides(client, &others, id, account);
            hides.map_ok(move |is_hidden| is_hidden.then_some(id))
        }));
        let found = stream::iter(each).buffer_unordered(SEARCHES_AT_ONCE);
        Ok(found.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Whether an account that has been read is withheld. One that keeps holds is used again, and its
    /// owner is whoever used it first. One with no name was opened by the operator, and by no custodian.
    pub(crate) async fn hides(
        &self,
        client: &Client,
        others: &Others,
        id: AccountId,
        Account { owner, terms, .. }: Account,
    ) -> Result<bool, Error> {
        if !others.exist() || self.is_own(owner) || terms.role.is_hold() {
            return Ok(false);
        }
        if others.include(owner) || terms.name == Name::None {
            return Ok(others.include(owner));
        }
        Ok(!Box::pin(self.was_own(client, id)).await?)
    }

    fn is_own(&self, owner: PublicKey) -> bool {
        [self.own, self.stager].contains(&Some(owner))
    }

    /// An account whose opening is no longer kept is nobody's.
    async fn was_own(&self, client: &Client, id: AccountId) -> Result<bool, Error> {
        if let Some(known) = self.were_own.get(&id) {
            return Ok(known);
        }
        let opening = match client.corroborating().record_of_opening(id).await {
            Err(Error::Refused(Refusal::Pruned(_) | Refusal::NotKept)) => None,
            found => found?.and_then(|it| it.record.opening()),
        };
        let was_own = opening.is_some_and(|it| self.is_own(it.owner));
        self.were_own.insert(id, was_own);
        Ok(was_own)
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
    pub(crate) fn exist(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn include(&self, key: PublicKey) -> bool {
        self.0.as_ref().is_some_and(|keys| keys.contains(&key))
    }
}
