//! Accounts' currencies, and their codes, which only the roster has.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_api::Error;
use kedge_ledger::{Account, AccountId, Currency, Epoch, Height, Record, Roster};
use kedge_service::{Cursor, Naming, Query, Refusal, Reply, Request};
use tokio::time::sleep;

use crate::{Client, boxed, homes::SILENCE, network::Committee};

/// How long a read of a shard waits for the main shard to give a code.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long accounts' shards have to tell their currencies, before the main shard is asked too.
const HEAD_START: Duration = Duration::from_millis(250);
/// How many of an account's first kept lines are searched for one that has its currency.
const FIRST_LINES: u32 = 16;
/// The most accounts whose past is searched at once.
const SEARCHES_AT_ONCE: usize = 4;

impl Client {
    /// The currency of each account, or the first for one that does not exist.
    ///
    /// An account has its currency for life, so the present tells it for any height. While its shard is
    /// silent, the main shard can say that the ledger has only one, or a former home can show a line,
    /// or the account as it was before a recent move.
    #[boxed]
    pub async fn currencies_of(&self, accounts: &[AccountId]) -> Result<Vec<Currency>, Error> {
        let by_roster = async {
            sleep(HEAD_START).await;
            let roster = &self.roster().await.ok()?.roster;
            let has_one = roster.currencies().all(|issue| issue.currency == Currency::FIRST);
            has_one.then(|| vec![Currency::FIRST; accounts.len()])
        };
        let by_past = async {
            sleep(SILENCE).await;
            let each = stream::iter(accounts.to_vec()).map(|it| self.currency_at_any_home(it));
            each.buffered(SEARCHES_AT_ONCE).try_collect().await
        };
        tokio::select! {
            found = self.present_currencies(accounts) => found,
            Some(found) = by_roster => Ok(found),
            Ok(found) = Box::pin(by_past) => Ok(found),
        }
    }

    async fn present_currencies(&self, accounts: &[AccountId]) -> Result<Vec<Currency>, Error> {
        let namings = Vec::from_iter(accounts.iter().copied().map(Naming::from));
        let holders = self.holders(&namings).await?.into_iter();
        Ok(holders.map(|it| it.map(|it| it.account.terms.currency).unwrap_or_default()).collect())
    }

    async fn currency_at_any_home(&self, account: AccountId) -> Result<Currency, Error> {
        let by_statement = async {
            let mut from = Cursor::default();
            let page = loop {
                match self.statement(account, from, FIRST_LINES).await {
                    Err(Error::Refused(Refusal::Pruned(kept))) if kept > from => from = kept,
                    page => break page.ok()?,
                }
            };
            let tells = |it: &Record| it.opening().is_some() || it.postings().next().is_some();
            page.items.iter().map(|line| line.recorded.record).find(tells).map(|it| it.currency())
        };
        let by_former_home = async {
            sleep(SILENCE).await;
            Some(self.account_before_move(account).await?.terms.currency)
        };
        tokio::select! {
            found = self.account(account) => Ok(found?.map(|it| it.terms.currency).unwrap_or_default()),
            Some(found) = by_statement => Ok(found),
            Some(found) = Box::pin(by_former_home) => Ok(found),
        }
    }

    /// Members show a whole account only as of their recent blocks.
    pub(crate) async fn account_before_move(&self, account: AccountId) -> Option<Account> {
        let (access, bucket) = (&self.access, account.bucket());
        let epoch = Epoch(access.network.home(bucket).epoch.0.checked_sub(1)?);
        let former = access.home_in(bucket, epoch, None).await.ok()?;
        let (departure, _) = access.departure(bucket, former).await.ok()??;
        let height = Height(departure.0.checked_sub(1)?);
        let request = Request::Query(Query::BalanceInclusion { height, account });
        let accept = |reply| if let Reply::BalanceInclusion(it) = reply { Some(it) } else { None };
        let shown = access.read(Committee::Shard(former.shard), request, accept).await.ok()??;
        (shown.claim.id == account).then_some(shown.claim.account)
    }

    /// A roster that has `currency`, if any node soon gives one. Nobody is asked about the first.
    #[boxed]
    pub async fn roster_with(&self, currency: Currency) -> Arc<Roster> {
        let is_known = self.known_roster().currencies().any(|it| it.currency == currency);
        if currency != Currency::FIRST && !is_known {
            let hasty = self.with_timeout(PATIENCE);
            if hasty.roster().await.is_err() {
                hasty.discover().await;
            }
        }
        self.known_roster()
    }

    /// The code of `currency`, or its number if it has none.
    #[boxed]
    pub async fn currency_code(&self, currency: Currency) -> String {
        let roster = self.roster_with(currency).await;
        let code = roster.currencies().find(|it| it.currency == currency).and_then(|it| it.code());
        code.map_or_else(|| currency.to_string(), str::to_owned)
    }
}
