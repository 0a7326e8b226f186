//! `kedge reconcile`: checks a ledger against an earlier export and the outcomes of the runs since.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kedge_client::{Client, Cut};
use kedge_load::{Coverage, Expected, Reconciliation, Row, Standings, quiet_cut};

use crate::{
    audit,
    output::{self, grouped},
    target::{LONG_TIMEOUT, Target},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
    /// What `kedge export` printed before the runs, while the ledger was at rest
    #[arg(long, value_name = "FILE")]
    before: PathBuf,
    /// The outcomes file of every run, or part, since then
    #[arg(required = true)]
    outcomes: Vec<PathBuf>,
    /// The runs were made with --keyed, whose declines take no nonce
    #[arg(long)]
    keyed: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let before = Standings::read(&args.before)?;
    let before = if args.keyed { Expected::keyed(before) } else { Expected::new(before) };
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let cut = at_rest(&connection.client, connection.timeout).await?;
        let found =
            compare(&connection.client, &cut, (before, Coverage::First), &args.outcomes).await?;
        output::print(args.target.json, &found, || summary(&found))?;
        ensure!(found.mismatches == 0, "the ledger is not what the outcomes imply");
        Ok(())
    })
}

/// A cut that holds all that has been acknowledged. The newest can lack payments that the outcomes
/// call credited, and also those that they leave out.
pub(crate) async fn at_rest(client: &Client, patience: Duration) -> Result<Cut> {
    let cut = quiet_cut(client, patience).await?;
    cut.context("the check needs a ledger at rest, and this one is in use or cannot anchor")
}

pub(crate) async fn compare(
    client: &Client,
    cut: &Cut,
    (mut expected, coverage): (Expected, Coverage),
    outcomes: &[impl AsRef<Path>],
) -> Result<Reconciliation> {
    for file in outcomes {
        Row::read(file.as_ref())?.try_for_each(|row| row.map(|row| expected.add(&row)))?;
    }
    Ok(expected.compare(&audit::standings(client, cut, coverage).await?))
}

pub(crate) fn summary(found: &Reconciliation) -> String {
    let [accounts, in_doubt, wrong] =
        [found.accounts, found.in_doubt, found.mismatches].map(grouped);
    match (found.mismatches, found.in_doubt) {
        (0, 0) => format!("ok: all {accounts} balances and nonces are what the outcomes imply"),
        (0, _) => format!(
            "ok: all {accounts} balances and nonces agree with the outcomes, \
             though unknown payments leave only a range for {in_doubt}"
        ),
        _ => format!("FAILED for {wrong} accounts:\n  {}", found.examples.join("\n  ")),
    }
}
