//! `kedge upgrade`: switches a ledger to this build's level, once every node has that.

mod backlog;

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::{Client, Cluster};
use kedge_ledger::{Amendment, Clause, Level, NodeId, Roster, RosterEvidence, Signed};
use kedge_service::Status;
use serde_json::json;

use crate::{
    output, policy,
    provision::Ledger,
    target::{Target, operator_key},
    tokens::inform_nodes,
    wait::{Statuses, admitted_statuses},
};

#[derive(clap::Args)]
#[command(after_help = "Run it with the new build, once every node runs that. \
Until then a node can go back to its earlier build, and afterwards it cannot. It is safe to run again.")]
pub(crate) struct Args {
    /// Go on without a node that is down. It must get the new build before it returns
    #[arg(long, value_name = "NODE")]
    without: Vec<NodeId>,
    #[command(flatten)]
    target: Target,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.target.run(async |connection| {
        let (cluster, client) = (&connection.cluster, &connection.client);
        let roster = client.roster().await?.roster.clone();
        let (before, level) = (roster.level(), Level::highest());
        let statuses = admitted_statuses(client, &args.without).await?;
        ensure_all_have(level, &statuses, &args.without)?;

        let evidence = switch(cluster, client, &args.without, connection.timeout).await?;
        Ledger::keep_roster_beside(&args.target.cluster, &evidence);
        let edition = evidence.roster.edition();
        let unaware =
            inform_nodes(client, &evidence, edition, &args.without, connection.timeout).await;
        let value = json!({ "level": level, "level_before": before, "unconfirmed": unaware });
        output::print(args.target.json, &value, || match before < level {
            true => format!("the ledger has gone from level {before} to level {level}"),
            false => format!("the ledger is at level {level} already, the highest of this build"),
        })?;
        let names = Vec::from_iter(unaware.iter().map(NodeId::to_string)).join(", ");
        ensure!(unaware.is_empty(), "{names} did not confirm it; run this again to check");
        if roster.policy().is_none() {
            policy::await_store(client, &args.without, connection.timeout).await?;
        }
        Ok(())
    })
}

/// Upgrades a ledger all of whose nodes this program has started, if it is not up to date.
pub(crate) async fn switch_own(
    cluster: &Cluster,
    client: &Client,
    timeout: Duration,
) -> Result<()> {
    if !is_switched(&client.roster().await?.roster) {
        output::remark!("Switching the ledger to level {}", Level::highest());
        let evidence = switch(cluster, client, &[], timeout).await?;
        inform_nodes(client, &evidence, evidence.roster.edition(), &[], timeout).await;
    }
    Ok(())
}

fn is_switched(roster: &Roster) -> bool {
    roster.level() >= Level::highest() && roster.policy().is_some()
}

/// Signs whatever the roster lacks, so it also finishes the work of a run that was interrupted.
async fn switch(
    cluster: &Cluster,
    client: &Client,
    without: &[NodeId],
    timeout: Duration,
) -> Result<Arc<RosterEvidence>> {
    let mut evidence = client.roster().await?;
    let is_below = evidence.roster.level() < Level::highest();
    // A ledger that has had level 5 has waited already.
    if evidence.roster.level() < Level::VERSIONED {
        backlog::await_stored(client, timeout).await.context("nothing was switched")?;
    }
    let mut clauses = Vec::from_iter(is_below.then_some(Clause::Level(Level::highest())));
    // Members that disagree must stop the upgrade while a node can still go back.
    if evidence.roster.policy().is_none() {
        let policy = policy::of_running(client, without, timeout).await;
        clauses.push(Clause::Policy(policy.context("nothing was switched")?));
    }
    for clause in clauses {
        evidence = sign(cluster, client, &evidence.roster, clause).await?;
    }
    Ok(evidence)
}

async fn sign(
    cluster: &Cluster,
    client: &Client,
    roster: &Roster,
    clause: Clause,
) -> Result<Arc<RosterEvidence>> {
    let amendment = Amendment { edition: roster.edition().next(), clause };
    let signed = Signed::new(cluster.genesis.id(), amendment, operator_key(cluster)?);
    let made = client.amend(&signed).await;
    made.context("the switch may have begun, so put no earlier build back; run this again")
}

/// Fails unless the node's build has `level`, and gives the highest that it has.
pub(crate) fn ensure_has(level: Level, Status { node, build, .. }: &Status) -> Result<Level> {
    let build = build.as_ref().with_context(|| {
        format!("{node} runs a build that has no levels; see docs/operating/upgrading.md")
    })?;
    ensure!(
        build.highest_level >= level,
        "{node} runs {}, which has no level {level}; put the new build on it",
        build.version
    );
    Ok(build.highest_level)
}

/// Fails unless every node has `level`, and some node has no later one.
fn ensure_all_have(level: Level, statuses: &Statuses, without: &[NodeId]) -> Result<()> {
    let mut highest = Vec::new();
    for (node, status) in statuses {
        match status {
            Ok(status) => {
                highest.push(ensure_has(level, status).context("finish `kedge roll` first")?)
            }
            Err(_) if without.contains(node) => {}
            Err(error) => bail!(
                "{node} does not answer ({error}), so its build is unknown; start it, or go on \
                 with --without {node}"
            ),
        }
    }
    let shared = highest.into_iter().min().context("no node answered")?;
    ensure!(
        shared == level,
        "the nodes have level {shared}, and this command's build only level {level}; run it with \
         their build"
    );
    Ok(())
}
