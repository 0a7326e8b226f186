//! The flags of a command that acts as a custodian.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use kedge_teller_server::Config;

use super::config_file;
use crate::target::{Connection, LONG_TIMEOUT, Target};

#[derive(clap::Args)]
pub(crate) struct Custody {
    /// The folder that `kedge teller init` made. Without --cluster, it also names the ledger
    /// [default: the folder `teller` beside the cluster file]
    #[arg(long, value_name = "DIR", env = "KEDGE_TELLER_CONFIG")]
    config: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) target: Target,
}

impl Custody {
    /// Connects, and does `work`.
    pub(crate) fn run(
        &self,
        work: impl AsyncFnOnce(Connection, Config) -> Result<()>,
    ) -> Result<()> {
        let beside = || self.target.cluster.with_file_name("teller");
        let file = config_file(&self.config.clone().unwrap_or_else(beside))?;
        let config = Config::load(&file)?;
        let own = file.parent().unwrap_or(Path::new("")).join(&config.file.cluster);
        self.target.or_cluster(own).run_with_timeout(LONG_TIMEOUT, async |connection| {
            ensure!(
                connection.cluster.genesis.id() == config.cluster.genesis.id(),
                "{} is for another ledger than the cluster file",
                file.display()
            );
            work(connection, config).await
        })
    }
}
