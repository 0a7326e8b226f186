//! `kedge retention` and `kedge accept-loss`: the only two ways in which history stops being kept.

use anyhow::{Context, Result, ensure};
use kedge_client::{Client, Cluster};
use kedge_ledger::{Amendment, Clause, Loss};
use serde_json::json;

use crate::{
    enrol::send_amendment,
    last_resort::rebuild::newest_anchors,
    output,
    provision::Committee,
    target::{Target, operator_key},
};

#[derive(clap::Args)]
pub(crate) struct RetentionArgs {
    #[command(flatten)]
    target: Target,
    /// How many of its newest blocks every member must keep; 0 stops all pruning [default: only show it]
    blocks: Option<u64>,
}

#[derive(clap::Args)]
pub(crate) struct LossArgs {
    #[command(flatten)]
    target: Target,
    /// The committee whose members have the alarm: `main`, or a shard such as `shard-3`
    #[arg(value_parser = committee)]
    committee: Committee,
    /// The first record that the alarm names
    first: u64,
    /// The last record that the alarm names
    last: u64,
    /// Give up their idempotency keys too, so that payments by key go on. A repeat of one of those keys is paid again
    // Off by default, because it can pay twice. Turn it on when the alarm names lost keys, once no
    // client still repeats them. See journal/bugs/k45-lost-keys-stopped-payments.md.
    #[arg(long)]
    with_keys: bool,
}

pub(crate) fn retention(args: RetentionArgs) -> Result<()> {
    args.target.run(async |connection| {
        let (cluster, client) = (&connection.cluster, &connection.client);
        if let Some(blocks) = args.blocks {
            sign_retention(cluster, client, blocks).await?;
        }
        let blocks = client.roster().await?.roster.retention();
        if blocks.is_some() {
            output::remark!("A member prunes only if its own `disk.retention_blocks` lets it too.");
        }
        let value = json!({ "retention_blocks": blocks });
        output::print(args.target.json, &value, || Clause::Retention(blocks.unwrap_or(0)))
    })
}

/// Signs the retention in a trial ledger's `settings`, for `kedge dev`, which is its operator. It never
/// overrules what has been signed before.
pub(crate) async fn sign_first(
    cluster: &Cluster,
    client: &Client,
    settings: &toml::Table,
) -> Result<()> {
    let set = || u64::try_from(settings.get("disk")?.get("retention_blocks")?.as_integer()?).ok();
    let roster = client.known_roster();
    let mut clauses = roster.since(Default::default()).iter().map(|it| &it.clause);
    match set() {
        Some(blocks) if !clauses.any(|it| matches!(it, Clause::Retention(_))) => {
            sign_retention(cluster, client, blocks).await
        }
        _ => Ok(()),
    }
}

/// Makes `blocks` the ledger's retention, unless it is that already.
async fn sign_retention(cluster: &Cluster, client: &Client, blocks: u64) -> Result<()> {
    if client.roster().await?.roster.retention().unwrap_or(0) == blocks {
        return Ok(());
    }
    enact(cluster, client, Clause::Retention(blocks)).await
}

pub(crate) fn accept_loss(args: LossArgs) -> Result<()> {
    let LossArgs { committee: Committee(shard), first, last, .. } = args;
    ensure!((1..=last).contains(&first), "the first record must be from 1 to the last");
    args.target.run(async |connection| {
        let (cluster, client) = (&connection.cluster, &connection.client);
        let newest = match shard {
            None => client.cut(None).await?.height.next().0,
            Some(shard) => {
                client.roster().await?.roster.committee(shard).context("there is no such shard")?;
                let deadline = tokio::time::Instant::now() + connection.timeout;
                let anchors = newest_anchors(client, shard, deadline).await?;
                anchors.iter().map(|it| it.header.height().0).max().unwrap_or(0)
            }
        };
        ensure!(last <= newest, "that committee has made only {newest} records so far");
        let loss = Loss { shard, first, last };
        ensure!(!args.with_keys || shard.is_some(), "the main shard has no idempotency keys");
        if !client.roster().await?.roster.losses().any(|it| it == loss) {
            enact(cluster, client, Clause::Loss(loss)).await?;
        }
        let clause = if args.with_keys { Clause::LostKeys(loss) } else { Clause::Loss(loss) };
        if args.with_keys && !client.roster().await?.roster.lost_keys().any(|it| it == loss) {
            enact(cluster, client, clause.clone()).await?;
        }
        let value = json!({ "shard": shard, "first": first, "last": last });
        output::print(args.target.json, &value, || clause)
    })
}

pub(crate) async fn enact(cluster: &Cluster, client: &Client, clause: Clause) -> Result<()> {
    let amendment = Amendment { edition: client.known_roster().edition().next(), clause };
    let sent = send_amendment(client, operator_key(cluster)?, &amendment).await;
    sent.map(drop).context("it may not be in force yet; run this again")
}

fn committee(name: &str) -> Result<Committee> {
    if name == "main" {
        return Ok(Committee(None));
    }
    Ok(Committee(Some(name.strip_prefix("shard-").unwrap_or(name).parse()?)))
}
