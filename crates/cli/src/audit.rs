//! `kedge audit` and `kedge export`: a whole ledger at an anchored height.

use std::io::{self, BufWriter};

use anyhow::{Context, Result, ensure};
use kedge_client::{Client, Cut};
use kedge_ledger::{AccountId, Amount, MainHeight, Nonce, Standing};
use kedge_load::{Audit, Source, Standings};
use serde::Serialize;
use serde_with::{As, DisplayFromStr};

use crate::{
    output::{self, grouped, table},
    target::{LONG_TIMEOUT, Target},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
    /// The anchored height to read at [default: the newest]
    #[arg(long, value_name = "H")]
    at: Option<MainHeight>,
}

/// Accounts as `export` and `balance` print them in JSON.
#[derive(Serialize)]
pub(crate) struct Listing {
    /// The anchored height, unless the accounts were read as they stand.
    pub(crate) height: Option<MainHeight>,
    pub(crate) accounts: Vec<Holding>,
}

/// What `export` prints in JSON.
#[derive(Serialize)]
struct Export {
    #[serde(with = "As::<DisplayFromStr>")]
    supply: Amount,
    /// The money that has left its payers and is in no account yet.
    #[serde(with = "As::<DisplayFromStr>")]
    in_flight: Amount,
    #[serde(flatten)]
    listing: Listing,
}

#[derive(Serialize)]
pub(crate) struct Holding {
    pub(crate) account: AccountId,
    #[serde(with = "As::<DisplayFromStr>")]
    pub(crate) balance: Amount,
    pub(crate) nonce: Nonce,
}

impl From<(AccountId, Standing)> for Holding {
    fn from((account, Standing { balance, nonce }): (AccountId, Standing)) -> Self {
        Self { account, balance, nonce }
    }
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let found = audit(&connection.client, &connection.cut(args.at).await?).await?;
        output::print(args.target.json, &found, || summary(&found))?;
        ensure!(found.ok, "the audit failed; keep every node's disk and logs");
        Ok(())
    })
}

pub(crate) fn export(args: Args) -> Result<()> {
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let cut = connection.cut(args.at).await?;
        let standings = standings(&connection.client, &cut).await?;
        // The main shard anchors no height at which accounts and receipts do not make the supply.
        let supply = connection.client.genesis().supply;
        let in_flight = standings.iter().try_fold(supply, |rest, (_, it)| rest.checked_sub(it.balance));
        let in_flight = in_flight.context("the accounts hold more than the supply; run `kedge audit`")?;
        if args.target.json {
            let accounts = standings.iter().map(Holding::from).collect();
            let listing = Listing { height: Some(cut.height), accounts };
            return output::print_json(&Export { supply, in_flight, listing });
        }
        standings.write(&mut BufWriter::with_capacity(1 << 16, io::stdout().lock()))?;
        output::remark!(
            "at anchored height {}, these accounts and {} in flight between shards make the supply of {}",
            cut.height,
            grouped(in_flight),
            grouped(supply)
        );
        Ok(())
    })
}

pub(crate) async fn audit(
    source: &impl Source<Error: Into<anyhow::Error>>,
    cut: &Cut,
) -> Result<Audit> {
    let bar = output::progress("shards added up", cut.anchors.len() as u64);
    kedge_load::audit(source, cut, || bar.inc(1)).await.map_err(Into::into)
}

pub(crate) async fn standings(client: &Client, cut: &Cut) -> Result<Standings> {
    let bar = output::progress("shards read", cut.anchors.len() as u64);
    Ok(kedge_load::export(client, cut, || bar.inc(1)).await?)
}

pub(crate) fn summary(audit: &Audit) -> String {
    let rows = [
        ["accounts".into(), grouped(audit.accounts), grouped(audit.balances)],
        ["receipts in flight".into(), grouped(audit.receipts), grouped(audit.in_flight)],
        ["supply".into(), String::new(), grouped(audit.supply)],
    ];
    let verdict = if audit.ok {
        "ok: every account and receipt is under an anchored root, and they add up to the supply"
    } else {
        &format!("FAILED:\n  {}", audit.findings.join("\n  "))
    };
    let verdict = match audit.moving {
        0 => verdict.to_owned(),
        moving => format!(
            "{} accounts are between shards, and their money is in flight\n{verdict}",
            grouped(moving)
        ),
    };
    let title = format!("anchored height {}", audit.height);
    format!("{}\n{verdict}", table([&title, ">count", ">money"], rows))
}
