//! Currencies' codes, which only the roster has.

use std::{sync::Arc, time::Duration};

use kedge_ledger::{Currency, Roster};

use crate::Client;

/// How long a read of a shard waits for the main shard to give a code.
const PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// A roster that has `currency`, if any node soon gives one. Nobody is asked about the first.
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
    pub async fn currency_code(&self, currency: Currency) -> String {
        let roster = self.roster_with(currency).await;
        let code = roster.currencies().find(|it| it.currency == currency).and_then(|it| it.code());
        code.map_or_else(|| currency.to_string(), str::to_owned)
    }
}
