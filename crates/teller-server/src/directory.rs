//! What a teller remembers so that a call need not ask: the roster, and which account has a name.

mod names;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::join3;
use kedge_client::{Client, Error};
use kedge_ledger::{
    AccountName, BucketId, Currency, Edition, Issue, MAX_SHARDS, MainHeight, Rebuilds, Seen,
    ShardId,
};
use kedge_service::Recorded;
use parking_lot::RwLock;

use self::names::FinalNames;
use crate::closings::Closings;

/// How often the roster is read, and how long that may take.
const ROSTER_INTERVAL: Duration = Duration::from_secs(5);
/// The rest after no shard has given the first roster.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The code that stands for the first currency until it has one of its own.
pub(crate) const NO_CODE: &str = "XXX";

pub(crate) struct Directory {
    client: Client,
    currencies: RwLock<Arc<Currencies>>,
    /// They are good for all that is anchored up to here.
    read_at: RwLock<MainHeight>,
    /// The same for one shard's records, which that shard has been asked about since.
    checked_at: RwLock<Vec<MainHeight>>,
    /// It is set once any node has shown which roster the ledger goes by.
    has_roster: tokio::sync::watch::Sender<bool>,
    /// Where each bucket was when one of its transfers was last shown.
    homes: RwLock<Vec<ShardId>>,
    /// When each shard was last asked for its edition, because a bucket had come to it.
    asked_at: Vec<tokio::sync::Mutex<Instant>>,
    /// Only one member has called each opening final, so all are forgotten when blocks are lost.
    pub(crate) names: FinalNames,
    pub(crate) closings: Arc<Closings>,
}

/// The currencies of one edition of the roster, and the rebuilds that ids go by.
#[derive(Default)]
pub(crate) struct Currencies {
    edition: Option<Edition>,
    pub(crate) issues: Vec<Issue>,
    pub(crate) rebuilds: Rebuilds,
}

impl Directory {
    pub(crate) fn new(client: &Client) -> Self {
        let client = client.with_timeout(ROSTER_INTERVAL);
        let (currencies, read_at, has_roster) = Default::default();
        let homes = RwLock::new(client.genesis().map().lines().map(|(_, it)| it.shard).collect());
        let asked_at = (0..MAX_SHARDS).map(|_| Instant::now().into()).collect();
        Self {
            closings: Closings::new(&client),
            client,
            currencies,
            read_at,
            checked_at: vec![MainHeight::default(); MAX_SHARDS].into(),
            has_roster,
            homes,
            asked_at,
            names: FinalNames::new(),
        }
    }

    /// The currencies, read again unless they are `enough`.
    pub(crate) async fn currencies(
        &self,
        enough: impl Fn(&Currencies) -> bool,
    ) -> Result<Arc<Currencies>, Error> {
        let known = self.currencies.read().clone();
        if enough(&known) {
            return Ok(known);
        }
        // While the main shard is down, another node may have shown a roster that will do.
        let shown =
            |error| Some(self.currencies.read().clone()).filter(|it| enough(it)).ok_or(error);
        Box::pin(self.refresh()).await.or_else(shown)
    }

    /// An edition that has the rebuilds before a record that has just been read. The record's shard
    /// says which that is, so that reads do not need the main shard.
    pub(crate) async fn as_of(&self, recorded: &Recorded) -> Result<Arc<Currencies>, Error> {
        let known = self.checked_at.read()[recorded.shard.index()].max(*self.read_at.read());
        if recorded.anchored.is_some_and(|anchored| anchored <= known) {
            return Ok(self.currencies.read().clone());
        }
        let needed = Box::pin(self.client.edition_at(recorded.shard)).await?;
        let currencies = self.currencies(|it| it.edition.unwrap_or_default() >= needed).await?;
        let checked = &mut self.checked_at.write()[recorded.shard.index()];
        *checked = recorded.anchored.unwrap_or_default().max(*checked);
        Ok(currencies)
    }

    /// Reads the roster under which `bucket` came to `shard`, if it is new there. It may be from a shard
    /// that has lost blocks, and its ids then go by that.
    pub(crate) async fn follow(&self, (shard, bucket): (ShardId, BucketId)) -> Result<(), Error> {
        if self.homes.read()[bucket.index()] == shard {
            return Ok(());
        }
        let seen_at = Instant::now();
        let mut asked_at = self.asked_at[shard.index()].lock().await;
        if *asked_at <= seen_at {
            let (now, time_left) =
                (Instant::now(), ROSTER_INTERVAL.saturating_sub(seen_at.elapsed()));
            let needed = Box::pin(self.client.with_timeout(time_left).edition_at(shard)).await?;
            self.currencies(|known| known.edition.unwrap_or_default() >= needed).await?;
            *asked_at = now;
        }
        self.homes.write()[bucket.index()] = shard;
        Ok(())
    }

    /// Ends once a roster has been read. Until then, the first currency only seems to have no code.
    pub(crate) async fn await_first_roster(&self) {
        _ = self.has_roster.subscribe().wait_for(|&it| it).await;
    }

    pub(crate) fn has_roster(&self) -> bool {
        *self.has_roster.borrow()
    }

    pub(crate) async fn keep_fresh(&self) -> ! {
        let names = self.names.keep_confirming(&self.client);
        join3(self.keep_reading_roster(), names, self.read_first_roster()).await.0
    }

    /// Any shard that can answer a call can also give this, so no call waits for the main shard.
    async fn read_first_roster(&self) {
        while !self.has_roster() && self.client.learn_roster_of_any_shard().await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        self.adopt_known_roster();
        self.has_roster.send_replace(true);
    }

    async fn keep_reading_roster(&self) -> ! {
        loop {
            // A call that needs a later roster reads it, and reports the failure.
            _ = self.refresh().await;
            tokio::time::sleep(ROSTER_INTERVAL).await;
        }
    }

    pub(crate) async fn refresh(&self) -> Result<Arc<Currencies>, Error> {
        // Any node knows a roster, so a teller that starts while the main shard is down still learns one.
        let newest = self.client.roster().await;
        if newest.is_err() {
            self.client.discover().await;
        }
        let known = self.adopt_known_roster();
        *self.read_at.write() = newest?.main.block.height;
        self.has_roster.send_replace(true);
        Ok(known)
    }

    fn adopt_known_roster(&self) -> Arc<Currencies> {
        let roster = self.client.known_roster();
        let (edition, mut known) = (Some(roster.edition()), self.currencies.write());
        if edition > known.edition {
            let (issues, rebuilds) =
                (roster.currencies().copied().collect(), Rebuilds::of(&roster));
            if rebuilds != known.rebuilds {
                self.names.clear();
            }
            *known = Arc::new(Currencies { edition, issues, rebuilds });
        }
        known.clone()
    }
}

impl Currencies {
    /// The first currency has none until the operator names it. A signer can put any number in a
    /// request that is declined, and that shows as `?`.
    pub(crate) fn code(&self, currency: Currency) -> Option<&str> {
        if !self.can_show(currency) {
            return Some("?");
        }
        self.issues.iter().find(|issue| issue.currency == currency)?.code()
    }

    pub(crate) fn with_code(&self, code: &str) -> Option<Currency> {
        let named = self.issues.iter().find(|issue| issue.code() == Some(code));
        named.map(|issue| issue.currency).or((code == NO_CODE).then_some(Currency::FIRST))
    }

    /// Whether `currency` exists in this edition.
    pub(crate) fn can_show(&self, currency: Currency) -> bool {
        currency == Currency::FIRST || self.issues.iter().any(|issue| issue.currency == currency)
    }

    /// Whether it has the rebuild of the committee that showed `block`.
    pub(crate) fn can_name(&self, block: Seen) -> bool {
        self.edition.unwrap_or_default().0 >= block.rebuilds.into()
    }

    /// Whether `currency` has its code in this edition, and so for good.
    pub(crate) fn has_code_of(&self, currency: Currency) -> bool {
        self.issues.iter().any(|issue| issue.currency == currency)
    }

    /// The name of the account that lends to overdrafts, if this edition has the currency.
    pub(crate) fn lender(&self, currency: Currency) -> Option<AccountName> {
        let code = self.can_show(currency).then(|| self.code(currency).unwrap_or(NO_CODE))?;
        Some(AccountName::of(format!("float:{code}").as_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_teller_that_has_not_heard_of_a_currency_names_no_lender_for_it() {
        let known = Currencies::default();
        assert_eq!((known.has_code_of(Currency(1)), known.lender(Currency(1))), (false, None));
    }
}
