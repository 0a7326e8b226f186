//! The currencies that a restored ledger has money of, and that its new roster must be given.

use std::{fs, io, path::Path, time::Duration};

use anyhow::{Context, Result};
use kedge_client::{Client, Cluster};
use kedge_files::{PUBLIC, write_file};
use kedge_ledger::Issue;

use super::Ledger;
use crate::currency;

const CURRENCIES: &str = "operator/currencies.bin";

impl Ledger {
    /// Notes `currencies`, in the order of their amendments, in a ledger's folder that is being made.
    pub(crate) fn bequeath(folder: &Path, currencies: &[Issue]) -> Result<()> {
        Ok(write_file(&folder.join(CURRENCIES), borsh::to_vec(currencies)?, PUBLIC)?)
    }

    /// Defines those of them that the roster lacks. An issuer that was restored is open, and so
    /// gets no second supply.
    pub(crate) async fn inherit(&self, client: &Client, timeout: Duration) -> Result<()> {
        let path = self.folder.join(CURRENCIES);
        let currencies: Vec<Issue> = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            read => read
                .and_then(|bytes| borsh::from_slice(&bytes))
                .with_context(|| format!("cannot read {}", path.display()))?,
        };
        let (cluster, client) =
            (Cluster::load(&self.cluster_file())?, client.with_timeout(timeout));
        for issue in currencies {
            currency::define(&cluster, &client, issue, timeout).await?;
        }
        Ok(())
    }
}
