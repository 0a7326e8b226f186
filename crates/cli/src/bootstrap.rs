//! `kedge bootstrap`: the one time that a committee starts from the genesis.
//!
//! Five empty disks look the same whether a committee is new or has lost them all, so they wait for
//! the operator. Two things keep that word from being given twice: the operator's folder lists the
//! committees that have had it, and members ignore it once they have heard of a block of theirs.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use kedge_client::{Client, Cluster};
use kedge_ledger::{NodeId, Registry, Seat, ShardId};
use kedge_service::{Readiness, Status};

use crate::{enrol::Office, output, provision::Ledger};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a node has to answer one request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The shard that a committee serves, or `None` for the main shard.
type Committee = Option<ShardId>;

pub(crate) fn run(Office { dir, timeout }: Office) -> Result<()> {
    let ledger = Ledger::open(&dir)?;
    let cluster = Cluster::load(&ledger.cluster_file())?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let client = Client::connect(&cluster)?;
        let registry = &ledger.genesis.registry;
        match start_new_committees(&ledger, &client, registry, timeout).await? {
            0 => explain_why_not(&client).await,
            count => output::print_line(format_args!("{count} committees have started")),
        }
    });
    runtime.shutdown_background();
    result
}

/// Bootstraps each committee of `registry` that has never had it, waits until those have leaders, and
/// tells how many they were.
pub(crate) async fn start_new_committees(
    ledger: &Ledger,
    client: &Client,
    registry: &Registry,
    timeout: Duration,
) -> Result<usize> {
    let mut started = ledger.bootstrapped()?;
    let all = [None].into_iter().chain(ShardId::first(registry.committees.len()).map(Some));
    let mut new: Vec<Committee> = all.filter(|&it| !started.contains(&name(it))).collect();
    let (count, began) = (new.len(), Instant::now());
    let client = client.with_timeout(REQUEST_TIMEOUT);
    loop {
        let attempts = join_all(new.iter().map(|&committee| start(&client, committee))).await;
        let (mut obstacle, before) = (None, started.len());
        for (committee, attempt) in std::mem::take(&mut new).into_iter().zip(attempts) {
            match attempt {
                Ok(()) => started.push(name(committee)),
                Err(error) => {
                    new.push(committee);
                    obstacle = obstacle.or(Some(error));
                }
            }
        }
        if started.len() > before {
            ledger.set_bootstrapped(&started)?;
        }
        match obstacle {
            None => return Ok(count),
            Some(error) if began.elapsed() >= timeout => return Err(error),
            Some(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

/// Gives the word to the members that wait for it. It succeeds once the committee has a leader.
async fn start(client: &Client, committee: Committee) -> Result<()> {
    let ask = async |node: NodeId| {
        let status = client.node(node).status().await;
        let status = status.with_context(|| format!("start {node}, and run this again"))?;
        if status.readiness == Readiness::Empty {
            client.node(node).bootstrap().await?;
        }
        anyhow::Ok(status)
    };
    let answers = join_all(members(committee).map(ask)).await;
    if answers.iter().flatten().any(|status| status.leading) {
        return Ok(());
    }
    let statuses = answers.into_iter().collect::<Result<Vec<Status>>>()?;
    match statuses.iter().flat_map(|status| &status.alarms).next() {
        Some(alarm) => bail!("{} does not start: {alarm}", name(committee)),
        None => bail!("{} has no leader yet; see `kedge status`", name(committee)),
    }
}

/// Running it again is harmless, unless it was meant to revive a committee that has lost its disks.
async fn explain_why_not(client: &Client) -> Result<()> {
    let statuses = client.with_timeout(REQUEST_TIMEOUT).status().await;
    if let Some(status) = statuses.values().flatten().find(|it| it.readiness == Readiness::Empty) {
        bail!(
            "the committee of {} has run before, and now all its disks are empty. Starting it from \
             the genesis would undo its payments. See \"A committee has gone back in time\" in the \
             runbook",
            status.node
        );
    }
    output::print_line("every committee has been bootstrapped already")
}

fn members(committee: Committee) -> [NodeId; 5] {
    Seat::ALL.map(|seat| committee.map_or(NodeId::Main(seat), |shard| NodeId::Shard(shard, seat)))
}

fn name(committee: Committee) -> String {
    committee.map_or_else(|| "main".to_owned(), |shard| format!("shard-{shard}"))
}
