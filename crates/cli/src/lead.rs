//! `kedge lead` and `kedge drain`: choosing which members of a running ledger lead and prove.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use kedge_client::Client;
use kedge_ledger::{NodeId, Seat};
use kedge_service::Status;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{
    output,
    target::{Target, of_instruction},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a member has to say whether it leads.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct LeadArgs {
    #[command(flatten)]
    target: Target,
    /// The member that is to lead its committee, such as shard-3-1
    node: NodeId,
}

#[derive(clap::Args)]
pub(crate) struct DrainArgs {
    #[command(flatten)]
    target: Target,
    /// The member, such as shard-3-1
    node: NodeId,
    /// Let it lead and prove again
    #[arg(long)]
    undo: bool,
}

pub(crate) fn lead(LeadArgs { target, node }: LeadArgs) -> Result<()> {
    target.run(async |connection| {
        let (member, began) = (connection.client.node(node), Instant::now());
        let status = member_status(&connection.client, node).await?;
        ensure!(!status.drained, "{node} is drained; first run `kedge drain {node} --undo`");
        loop {
            member.take_lead().await.map_err(of_instruction)?;
            if member.status().await?.leading {
                break;
            }
            ensure!(
                began.elapsed() < connection.timeout,
                "{node} has not been given the lead. It is slow, behind or short of disk, or its \
                 committee has no leader; see `kedge status`"
            );
            sleep(POLL_INTERVAL).await;
        }
        output::print(target.json, &json!({ "leader": node }), || format!("{node} leads"))
    })
}

pub(crate) fn drain(DrainArgs { target, node, undo }: DrainArgs) -> Result<()> {
    target.run(async |connection| {
        let (client, began) = (&connection.client, Instant::now());
        member_status(client, node).await?;
        client.node(node).drain(!undo).await.map_err(of_instruction)?;
        while !undo && leader_of(client, node).await.is_none_or(|leader| leader == node) {
            ensure!(
                began.elapsed() < connection.timeout,
                "{node} is drained, but no colleague has taken the lead; see `kedge status`"
            );
            sleep(POLL_INTERVAL).await;
        }
        let for_people = || match undo {
            true => format!("{node} may lead and prove again"),
            false => format!("{node} is drained, until it restarts or you add --undo"),
        };
        output::print(target.json, &json!({ "node": node, "drained": !undo }), for_people)
    })
}

async fn member_status(client: &Client, node: NodeId) -> Result<Status> {
    ensure!(node.seat().is_some(), "{node} is in no committee, so it neither leads nor proves");
    if let Ok(status) = client.with_timeout(STATUS_TIMEOUT).node(node).status().await {
        return Ok(status);
    }
    // The node may have been added or moved since the cluster file was written. This learns of that.
    client.status().await;
    client.node(node).status().await.with_context(|| format!("{node} must be running"))
}

/// Who leads the committee that `member` belongs to.
async fn leader_of(client: &Client, member: NodeId) -> Option<NodeId> {
    let client = &client.with_timeout(STATUS_TIMEOUT);
    let members = Seat::ALL.into_iter().filter_map(|seat| member.colleague(seat));
    let answers = join_all(members.map(|it| async move { client.node(it).status().await })).await;
    Status::leader_among(answers.iter().flatten()).map(|leader| leader.node)
}
