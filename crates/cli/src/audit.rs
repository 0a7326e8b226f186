//! `kedge audit` and `kedge export`: a whole ledger at an anchored height.

use std::{
    cell::RefCell,
    env,
    io::{self, BufWriter},
};

use anyhow::{Context, Result, ensure};
use kedge_client::{Client, Cut};
use kedge_ledger::{AccountId, Amount, MainHeight, Nonce, Standing};
use kedge_load::{Audit, Source, Spool, Spooled, Standings};
use serde::{
    Serialize, Serializer,
    ser::{Error, SerializeSeq},
};
use serde_with::{As, DisplayFromStr};

use crate::{
    output::{self, grouped, table},
    target::{LONG_TIMEOUT, Target},
    watched::Watched,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
    /// The anchored height to read at [default: the newest]
    #[arg(long, value_name = "H")]
    at: Option<MainHeight>,
}

/// Accounts as `balance` prints them in JSON.
#[derive(Serialize)]
pub(crate) struct Listing {
    /// The anchored height, unless the accounts were read as they stand.
    pub(crate) height: Option<MainHeight>,
    pub(crate) accounts: Vec<Holding>,
}

/// What `export` prints in JSON.
#[derive(Serialize)]
struct Export<'a> {
    #[serde(with = "As::<DisplayFromStr>")]
    supply: Amount,
    /// The money that has left its payers and is in no account yet.
    #[serde(with = "As::<DisplayFromStr>")]
    in_flight: u128,
    height: MainHeight,
    accounts: Streamed<'a>,
}

/// A list that is read as it is printed.
struct Streamed<'a>(RefCell<&'a mut dyn Iterator<Item = io::Result<(AccountId, Standing)>>>);

impl Serialize for Streamed<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(None)?;
        for row in &mut *self.0.borrow_mut() {
            list.serialize_element(&Holding::from(row.map_err(S::Error::custom)?))?;
        }
        list.end()
    }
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
        let spool = Spool::new(tempfile::tempfile().with_context(no_room)?);
        let ledger = Watched::new(&connection.client);
        let parts = kedge_load::read_accounts(&ledger, &cut, move || spool.sink()).await?;
        drop(ledger);
        // The main shard anchors no height at which accounts and receipts do not make the supply.
        let supply = connection.client.genesis().supply;
        let in_flight = u128::from(supply).checked_sub(parts.iter().map(Spooled::total).sum());
        let in_flight = in_flight.context("the accounts hold more than the supply; run `kedge audit`")?;
        let mut rows = Spool::merge(parts).with_context(no_room)?;
        if args.target.json {
            let accounts = Streamed(RefCell::new(&mut rows));
            let export = Export { supply, in_flight, height: cut.height, accounts };
return output::print_json(&export);
        }
        Standings::write(rows, &mut BufWriter::with_capacity(1 << 16, io::stdout().lock()))?;
        output::remark!(
            "at anchored height {}, these accounts and {} in flight between shards make the supply of {}",
            cut.height,
            grouped(in_flight),
            grouped(supply)
        );
        Ok(())
    })
}

fn no_room() -> String {
    let folder = env::temp_dir();
    format!("cannot sort the accounts in {}; set TMPDIR to a folder with room", folder.display())
}

pub(crate) async fn audit(
    source: &impl Source<Error: Into<anyhow::Error>>,
    cut: &Cut,
) -> Result<Audit> {
    kedge_load::audit(&Watched::new(source), cut).await.map_err(Into::into)
}

pub(crate) async fn standings(client: &Client, cut: &Cut) -> Result<Standings> {
    Ok(kedge_load::export(&Watched::new(client), cut).await?)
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
