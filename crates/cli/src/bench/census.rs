//! `kedge bench-census`

use anyhow::Result;
use kedge_load::Part;

use crate::{
    output, reconcile,
    target::{LONG_TIMEOUT, Target},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
    /// Read only this share of the shards
    #[arg(long, value_name = "I/N")]
    part: Part,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let cut = reconcile::at_rest(&connection.client, connection.timeout).await?;
        output::print_json(&kedge_load::share(&connection.client, &cut, args.part).await?)
    })
}
