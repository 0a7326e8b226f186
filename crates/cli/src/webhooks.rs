//! `kedge webhooks`

use std::path::PathBuf;

use anyhow::{Context, Result};
use kedge_node::StopSignals;
use kedge_webhooks::Config;

use crate::{logging::Logging, output};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    files: Option<Files>,
    #[command(flatten)]
    logging: Logging,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a fixed `from` for each endpoint that has none: its saved cursor, or the ledger's for now
    Init(Files),
}

#[derive(clap::Args)]
struct Files {
    /// The file that lists the endpoints
    #[arg(long, value_name = "FILE", default_value = "webhooks.toml")]
    config: PathBuf,
    /// The folder that keeps each endpoint's cursor. It is made if it is missing
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
}

pub(crate) fn run(Args { action, files, logging }: Args) -> Result<()> {
    match action {
        Some(Action::Init(files)) => init(&files),
        None => relay(files.context("--state must name a folder")?, logging),
    }
}

fn init(Files { config, state }: &Files) -> Result<()> {
    let config = Config::load(config)?;
    let starts =
        tokio::runtime::Runtime::new()?.block_on(kedge_webhooks::set_up(&config, state))?;
    if starts.is_empty() {
        output::remark!("Every endpoint has a fixed `from` already.");
    }
    for (name, cursor) in starts {
        output::remark!("Endpoint `{name}` now has from = \"{cursor}\".");
    }
    Ok(())
}

fn relay(Files { config, state }: Files, logging: Logging) -> Result<()> {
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
