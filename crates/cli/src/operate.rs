//! `kedge vouch` and `kedge proof-cost`: what only the operator may do.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use kedge_ledger::{NodeId, ShardId};
use kedge_service::Readiness;
use serde_json::json;

use crate::{output, target::Target};

const VOUCH_WARNING: &str = "\
WARNING: a member waits because it cannot tell whether its disk is current. Vouching gives your word
that it is: the very disk that the member last ran on, not restored, replaced, wiped or rolled back.
If you are wrong, payments that were acknowledged can be lost for good.
The safe way is to start the committee's missing members, if their disks still exist.";

#[derive(clap::Args)]
pub(crate) struct VouchArgs {
    #[command(flatten)]
    target: Target,
    /// The member that is waiting, such as shard-3-1
    node: NodeId,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
pub(crate) struct ProofCostArgs {
    #[command(flatten)]
    target: Target,
    /// CPU time for each block, in milliseconds
    #[arg(value_name = "MS")]
    cpu_ms: u32,
    /// More CPU time for each transfer in it, in microseconds
    #[arg(long, value_name = "U", default_value_t = 0)]
    us_per_transfer: u32,
    /// Change only this shard [default: all]
    #[arg(long)]
    shard: Option<ShardId>,
}

pub(crate) fn vouch(args: VouchArgs) -> Result<()> {
    args.target.run(async |connection| {
        let node = args.node;
        let nodes = connection.client.status().await;
        ensure!(nodes.contains_key(&node), "this ledger has no node {node}");
        let member = connection.client.node(node);
        let status = member.status().await.with_context(|| format!("{node} must be running"))?;
        let readiness = status.readiness;
        ensure!(readiness != Readiness::Empty, "all five disks of {node}'s committee are empty");
        ensure!(readiness == Readiness::Waiting, "{node} is {readiness}, and needs nobody's word");
        status.waiting_for.iter().for_each(|what| output::remark!("{node} is waiting: {what}\n"));
        output::remark!("{VOUCH_WARNING}\n");
        if !args.yes {
            confirm(node)?;
        }
        member.vouch().await?;
        let for_people = || format!("{node} has your word; `kedge status` shows who still waits");
        output::print(args.target.json, &json!({ "vouched": node }), for_people)
    })
}

/// The cost holds until a member restarts, and then it reads its settings again.
pub(crate) fn proof_cost(args: ProofCostArgs) -> Result<()> {
    args.target.run(async |connection| {
        let is_chosen = |node: &NodeId| {
            matches!(*node, NodeId::Shard(shard, _) if args.shard.is_none_or(|it| it == shard))
        };
        let members: Vec<_> = connection.client.status().await.into_keys().filter(is_chosen).collect();
        ensure!(!members.is_empty(), "there is no such shard; `kedge status` lists them");
        let tell = async |&node: &NodeId| {
            connection.client.node(node).set_proof_cost(args.cpu_ms, args.us_per_transfer).await
        };
        let (mut changed, mut failed) = (Vec::new(), Vec::new());
        for (node, answer) in members.iter().zip(join_all(members.iter().map(tell)).await) {
            match answer {
                Ok(()) => changed.push(node),
                Err(error) => failed.push(format!("{node}: {error}")),
            }
        }
        let for_people = || {
            let (ms, us) = (args.cpu_ms, args.us_per_transfer);
            let who = format!("{} of {} members", changed.len(), members.len());
            format!("{who} burn {ms} ms a block and {us} us a transfer, until they restart")
        };
        let value = json!({ "changed": changed, "failed": failed });
        output::print(args.target.json, &value, for_people)?;
        ensure!(failed.is_empty(), "some members keep their old cost:\n  {}", failed.join("\n  "));
        Ok(())
    })
}

fn confirm(node: NodeId) -> Result<()> {
    ensure!(io::stdin().is_terminal(), "nothing was done; add --yes if you are sure");
    write!(io::stderr(), "Type the member's name to vouch for it: ")?;
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(answer.trim() == node.to_string(), "that is not {node}, so nothing was done");
    Ok(())
}
