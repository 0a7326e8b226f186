//! `kedge audit`: a whole ledger at an anchored height, added up.

use anyhow::{Result, ensure};
use kedge_client::{Client, Cut};
use kedge_ledger::{AccountId, Amount, MainHeight, Nonce, Standing};
use kedge_load::{Audit, Coverage, CurrencyAudit, Source, Standings};
use serde::Serialize;
use serde_with::{As, DisplayFromStr};

use crate::{
    output::{self, grouped, table},
    target::{LONG_TIMEOUT, Target},
    watched::Watched,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    pub(crate) target: Target,
    /// The anchored height to read at [default: the newest]
    #[arg(long, value_name = "H")]
    pub(crate) at: Option<MainHeight>,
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

pub(crate) async fn audit(
    source: &impl Source<Error: Into<anyhow::Error>>,
    cut: &Cut,
) -> Result<Audit> {
    kedge_load::audit(&Watched::new(source), cut).await.map_err(Into::into)
}

pub(crate) async fn standings(client: &Client, cut: &Cut, coverage: Coverage) -> Result<Standings> {
    Ok(kedge_load::export_of(&Watched::new(client), cut, coverage).await?)
}

pub(crate) fn summary(audit: &Audit) -> String {
    let rows = [
        ["accounts".into(), grouped(audit.accounts), grouped(audit.balances)],
        ["receipts in flight".into(), grouped(audit.receipts), grouped(audit.in_flight)],
        ["supply".into(), String::new(), grouped(audit.supply)],
    ];
    let later = audit.currencies.iter().flat_map(|it @ CurrencyAudit { code, .. }| {
        [
            [format!("{code} accounts"), grouped(it.accounts), grouped(it.balances)],
            [format!("{code} receipts in flight"), grouped(it.receipts), grouped(it.in_flight)],
            [format!("{code} supply"), String::new(), grouped(it.supply)],
            [format!("{code} issued"), String::new(), grouped(it.issued)],
        ]
    });
    let first = [(String::new(), audit.lent, audit.debts)];
    let others = audit.currencies.iter().map(|it| (format!("{} ", it.code), it.lent, it.debts));
    let credit =
        first.into_iter().chain(others).filter(|it| it.1 > 0).flat_map(|(code, lent, debts)| {
            [("lent beyond the supply", lent), ("debts", debts)]
                .map(|(what, sum)| [format!("{code}{what}"), String::new(), grouped(sum)])
        });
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
    format!(
        "{}\n{verdict}",
        table([&title, ">count", ">money"], rows.into_iter().chain(later).chain(credit))
    )
}
