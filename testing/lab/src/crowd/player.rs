//! One machine's share of the played shards. The first player also watches the real nodes.

use std::{
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail};
use kedge_client::Client;
use kedge_ledger::{NodeId, Seat, ShardId};
use kedge_node::Switchboard;
use kedge_service::{Readiness, Status};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::{net::TcpListener, runtime::Runtime, time};

use super::{
    layout::Layout,
    proofs::{self, BLOCKS_A_SECOND},
    report::WARM_UP_S,
    stand_in::{Passage, StandIn},
};
use crate::local::load_average;

/// A real proof ends up to this much later than its shard's beat, as its prover is kept waiting.
const JITTER: Duration = Duration::from_millis(20);
/// How long the nodes may take to start and to elect a leader.
const START_PATIENCE: Duration = Duration::from_secs(60);

/// How the played provers behave.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Manner {
    /// Ask only the first so many verifiers, as if there were no others.
    // Off by default, because it leaves verifiers idle, and gains no speed: at 64 shards, five gave
    // a p99 of 79 ms and ten gave 84, but at 256 five never kept up. Set it to compare numbers of
    // verifiers on one ledger. See journal/decisions/013-where-verification-runs.md.
    #[arg(long, value_name = "VERIFIERS", value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(2..))]
    pub ask: Option<usize>,
}

/// What one player measured.
#[derive(Serialize, Deserialize)]
pub(super) struct Part {
    pub(super) passages: Vec<Passage>,
    /// The real nodes' statuses after the warm-up, and when the last proofs are finished.
    pub(super) statuses: Option<[Vec<Status>; 2]>,
    pub(super) load_average: Option<f64>,
}

/// Begins `at` so many seconds since 1970, or else as soon as the nodes are ready.
pub(super) fn play(
    layout: &Layout,
    player: usize,
    at: Option<u64>,
    manner: Manner,
) -> Result<Part> {
    let runtime = Runtime::new()?;
    let prepare = |shard| runtime.block_on(stand_in(layout, shard, manner));
    let stand_ins =
        layout.plan.shards_of(player).into_iter().map(prepare).collect::<Result<Vec<_>>>()?;
    let client = runtime.block_on(async { layout.client() })?;
    runtime.block_on(await_leader(&client))?;
    let wait = match at {
        None => Duration::from_millis(200),
        Some(at) => Duration::from_secs(at)
            .checked_sub(SystemTime::UNIX_EPOCH.elapsed()?)
            .context("the time to begin has passed")?,
    };
    let start = Instant::now() + wait;

    thread::scope(|scope| {
        let begin = |stand_in: StandIn| scope.spawn(move || stand_in.play(start));
        let shards: Vec<_> = stand_ins.into_iter().map(begin).collect();
        let look =
            |second| runtime.block_on(statuses(&client, start + Duration::from_secs(second)));
        let watch = || anyhow::Ok([look(WARM_UP_S)?, look(layout.plan.seconds)?]);
        let statuses = (player == 0).then(watch).transpose()?;
        let load_average = load_average();
        let mut passages = Vec::new();
        for shard in shards {
            passages.extend(shard.join().expect("a played shard does not panic")?);
        }
        Ok(Part { passages, statuses, load_average })
    })
}

/// Real shards seal by their own clocks, so their phases are anything at all.
async fn stand_in(layout: &Layout, shard: ShardId, manner: Manner) -> Result<StandIn> {
    let mut board = Switchboard::new(layout.genesis.clone(), layout.peers());
    for node in Seat::ALL.map(|seat| NodeId::Shard(shard, seat)) {
        let address = (layout.plan.interface(node), layout.plan.place(node).1);
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address:?}"))?;
        board.add(node, &layout.authority.issue(node)?, listener)?;
    }
    let mut random = ChaCha8Rng::seed_from_u64(shard.get());
    let beat = Duration::from_secs(1) / BLOCKS_A_SECOND as u32;
    let phase = beat.mul_f64(random.random());
    let times = (0..).map(|nth| phase + beat * nth + JITTER.mul_f64(random.random()));
    let chain = proofs::load(layout, shard)?.into_iter().zip(times).collect();
    Ok(StandIn::new(layout.genesis.clone(), shard, manner, board, chain))
}

async fn await_leader(client: &Client) -> Result<()> {
    let deadline = Instant::now() + START_PATIENCE;
    while Instant::now() < deadline {
        let Ok(all) = statuses(client, Instant::now() + Duration::from_millis(100)).await else {
            continue;
        };
        for status in all.iter().filter(|status| status.readiness == Readiness::Empty) {
            client.node(status.node).bootstrap().await?;
        }
        if all.iter().all(|status| status.readiness == Readiness::Healthy)
            && all.iter().any(|status| status.leading)
        {
            return Ok(());
        }
    }
    bail!("the main members and verifiers did not become ready; see their logs")
}

async fn statuses(client: &Client, at: Instant) -> Result<Vec<Status>> {
    time::sleep_until(at.into()).await;
    Ok(client.status().await.into_values().collect::<Result<_, _>>()?)
}
