//! `kedge allow-debts`: the only way in which a ledger comes to have more money than its supply.

use std::time::Duration;

use anyhow::Result;
use kedge_client::{Client, Cluster};
use kedge_ledger::Clause;
use serde_json::json;
use tokio::time::sleep;

use crate::{
    output,
    retention::enact,
    target::{LONG_TIMEOUT, Target},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        allow(&connection.cluster, &connection.client).await?;
        output::print(
            args.target.json,
            &json!({ "allows_debts": true }),
            || "Debts are allowed for good. Any lane with the right `credit` can now make money.",
        )
    })
}

/// Signs the amendment unless the roster has it, and waits until it is final on every shard.
pub(crate) async fn allow(cluster: &Cluster, client: &Client) -> Result<()> {
    if client.roster().await?.roster.debts_allowed().is_none() {
        enact(cluster, client, Clause::Debts).await?;
    }
    let everywhere = async {
        while client.cut(None).await?.anchors.iter().any(|it| it.header.state.loans.is_none()) {
            sleep(POLL_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(LONG_TIMEOUT, everywhere).await.unwrap_or_else(|_| {
        anyhow::bail!("debts are allowed, but some shard has not taken that up; see `kedge status`")
    })
}
