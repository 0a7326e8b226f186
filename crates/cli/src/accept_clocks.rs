//! `kedge accept-clocks`: taking a shard's time back to its clocks', after those were fast.

use std::time::Duration;

use anyhow::{Result, ensure};
use kedge_client::{Error, format_time};
use kedge_ledger::{NodeId, ShardId};
use kedge_service::Status;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{
    output,
    target::{Target, of_instruction},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How far the shard's clocks may be from this machine's, with the time that an answer takes.
const TOLERANCE_US: u64 = 5_000_000;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
    /// The shard whose leader has the alarm
    shard: ShardId,
}

pub(crate) fn run(Args { target, shard }: Args) -> Result<()> {
    target.run(async |connection| {
        let (client, began) = (&connection.client, Instant::now());
        loop {
            let statuses = client.status().await;
            let is_member = |node: &NodeId| matches!(*node, NodeId::Shard(it, _) if it == shard);
            ensure!(statuses.keys().any(is_member), "there is no such shard; see `kedge status`");
            let members = statuses.iter().filter(|(node, _)| is_member(node));
            let leader = Status::leader_among(members.filter_map(|(_, it)| it.as_ref().ok()));
            if let Some(leader) = leader.map(|it| client.node(it.node))
                && let Some(time) = leader.status().await?.time
            {
                // With slow clocks this would reopen periods that have truly ended.
                let own_us = jiff::Timestamp::now().as_microsecond().unsigned_abs();
                ensure!(
                    time.0.abs_diff(own_us) <= TOLERANCE_US,
                    "the clocks of shard {shard} show {}, and this machine's does not; set the \
                     wrong ones first",
                    format_time(time)
                );
                match leader.accept_clocks().await {
                    Ok(()) => break,
                    Err(Error::Refused(refusal)) if refusal.retry_after().is_some() => {}
                    Err(error) => return Err(of_instruction(error)),
                }
            }
            ensure!(
                began.elapsed() < connection.timeout,
                "shard {shard} has not taken its clocks' time; see `kedge status`"
            );
            sleep(POLL_INTERVAL).await;
        }
        let for_people = || format!("shard {shard} dates its records by its clocks");
        output::print(target.json, &json!({ "shard": shard.get() }), for_people)
    })
}
