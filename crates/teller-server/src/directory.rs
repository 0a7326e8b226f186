//! What a teller remembers so that a call need not ask: the currencies, and which account has a name.

use std::{sync::Arc, time::Duration};

use kedge_client::{Client, Error};
use kedge_ledger::{AccountId, AccountName, Currency, Edition, Issue};
use parking_lot::RwLock;
use quick_cache::sync::Cache;

/// The most names that are remembered. Each takes about 60 bytes.
const MAX_NAMES: usize = 1 << 22;
/// How often the roster is read, and how long that may take.
const ROSTER_INTERVAL: Duration = Duration::from_secs(5);
/// The code that stands for the first currency in the name of its lender, until it has one of its own.
const NO_CODE: &str = "XXX";

pub(crate) struct Directory {
    client: Client,
    currencies: RwLock<Arc<Currencies>>,
    /// A name is its account's for good, unless a rebuilt committee loses the opening. A rebuild
    /// changes the roster, so they are all forgotten whenever that changes.
    pub(crate) names: Cache<AccountName, AccountId>,
}

/// The currencies of one edition of the roster.
#[derive(Default)]
pub(crate) struct Currencies {
    edition: Option<Edition>,
    pub(crate) issues: Vec<Issue>,
}

impl Directory {
    pub(crate) fn new(client: &Client) -> Self {
        let client = client.with_timeout(ROSTER_INTERVAL);
        Self { client, currencies: RwLock::default(), names: Cache::new(MAX_NAMES) }
    }

    /// The currencies, read again unless they are `enough`.
    pub(crate) async fn currencies(
        &self,
        enough: impl Fn(&Currencies) -> bool,
    ) -> Result<Arc<Currencies>, Error> {
        let known = self.currencies.read().clone();
        if enough(&known) { Ok(known) } else { self.refresh().await }
    }

    pub(crate) async fn keep_fresh(&self) -> ! {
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
        let roster = self.client.known_roster();
        let (edition, mut known) = (Some(roster.edition()), self.currencies.write());
        if edition > known.edition {
            *known =
                Arc::new(Currencies { edition, issues: roster.currencies().copied().collect() });
            self.names.clear();
        }
        newest.map(|_| known.clone())
    }
}

impl Currencies {
    /// The first currency has none until the operator names it.
    pub(crate) fn code(&self, currency: Currency) -> Option<&str> {
        self.issues.iter().find(|issue| issue.currency == currency)?.code()
    }

    pub(crate) fn with_code(&self, code: &str) -> Option<Currency> {
        self.issues.iter().find(|issue| issue.code() == Some(code)).map(|issue| issue.currency)
    }

    /// Whether an answer can show `currency`. One with no code would be taken for the first.
    pub(crate) fn can_show(&self, currency: Currency) -> bool {
        currency == Currency::FIRST || self.code(currency).is_some()
    }

    /// The name of the account that lends to overdrafts.
    pub(crate) fn lender(&self, currency: Currency) -> AccountName {
        AccountName::of(format!("float:{}", self.code(currency).unwrap_or(NO_CODE)).as_bytes())
    }
}
