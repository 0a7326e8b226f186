//! `kedge webhooks`

use std::path::PathBuf;

use anyhow::Result;
use kedge_node::StopSignals;
use kedge_webhooks::Config;

use crate::logging::Logging;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The file that lists the endpoints
    #[arg(long, value_name = "FILE", default_value = "webhooks.toml")]
    config: PathBuf,
    /// The folder that keeps each endpoint's cursor. It is made if it is missing
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    #[command(flatten)]
    logging: Logging,
}

pub(crate) fn run(Args { config, state, logging }: Args) -> Result<()> {
    logging.around(|| {
        let config = Config::load(&config)?;
        // The ledger may be on this machine.
        kedge_node::keep_off_provers()?;
        kedge_node::allow_many_files();
        let runtime = tokio::runtime::Runtime::new()?;
        let relayed = runtime.block_on(async {
            let mut signals = StopSignals::listen()?;
            Ok(kedge_webhooks::relay(config, &state, signals.received()).await?)
        });
        runtime.shutdown_background();
        relayed
    })
}
