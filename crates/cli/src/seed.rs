//! `kedge seed`

use std::path::PathBuf;

use anyhow::Result;
use kedge_ledger::ShardId;

use crate::{output, provision::Ledger};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The ledger's folder, as `kedge init` made it
    #[arg(long, default_value = "ledger")]
    dir: PathBuf,
    /// Whose accounts to make
    #[arg(long)]
    shard: ShardId,
}

pub(crate) fn run(args: Args) -> Result<()> {
    output::print_line(Ledger::open(&args.dir)?.seed(args.shard)?.display())?;
    Ok(())
}
