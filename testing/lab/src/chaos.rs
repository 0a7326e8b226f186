//! Starts a ledger of real processes, records its clients while breaking it, and checks the record.
//!
//! Besides what the checker finds, it is a violation if a node ends by itself, if a log tells of
//! something that no fault here can explain, or if the ledger does not heal.

mod disks;
mod faults;
mod nemesis;

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, anyhow, bail};
use kedge_client::{Client, Cluster};
use tokio::signal::unix::{SignalKind, signal};

use self::nemesis::Nemesis;
use crate::{
    Findings,
    check::{self, Report},
    history::Promise,
    local::{
        fleet::{Fleet, Shape},
        kedge_binary,
        network::Network,
    },
    record::{self, Load, Session},
};

const HISTORY: &str = "history.bin";

/// Small files, and frequent blocks and checkpoints, so that a short run fills and cuts many, and
/// a member that was down for seconds needs a checkpoint.
const SETTINGS: &str = "
[settings]
block.interval_ms = 200
disk = { checkpoint_log_bytes = 131072, reserve_bytes = 16777216 }
store = { log_segment_bytes = 262144, checkpoint_chunk_bytes = 16384, archive_segment_heights = 32, index_memtable_bytes = 262144 }
[limits]
bundle_receipts = 64
[trial]
accounts = 100
balance = 1000
";

/// What to run.
#[derive(clap::Args)]
pub struct Options {
    /// The load. Faults last as long as it does.
    #[command(flatten)]
    pub load: Load,
    /// How many shards the ledger begins with.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..=8))]
    pub shards: u16,
    /// Admit no further shard. Otherwise one is admitted a third of the way through.
    #[arg(long)]
    pub no_growth: bool,
    /// The CPU time that a block's proof burns.
    #[arg(long, default_value_t = 50)]
    pub proof_ms: u32,
    /// Another setting for every node, as in --set block.interval_ms=500.
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// Inject only the faults with these names.
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<faults::Fault>,
    /// The `kedge` binary, if it is not beside this one.
    #[arg(long)]
    pub kedge: Option<PathBuf>,
    /// Keep the history, the logs and the disks even if nothing was wrong.
    #[arg(long)]
    pub keep: bool,
}

/// Runs it all. The files of a run that found something are kept, and stderr says where.
pub fn run(options: &Options) -> Result<Report> {
    let kedge = kedge_binary(options.kedge.as_deref())?;
    let mut folder = tempfile::Builder::new().prefix("kedge-chaos-").tempdir()?;

    let runtime = tokio::runtime::Runtime::new()?;
    let recorded = runtime.block_on(async {
        let [mut interrupt, mut terminate] =
            [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        anyhow::Ok(tokio::select! {
            result = storm(options, &kedge, folder.path()) => Some(result),
            _ = interrupt.recv() => None,
            _ = terminate.recv() => None,
        })
    })?;
    runtime.shutdown_background();
    let Some(recorded) = recorded else { bail!("interrupted") };

    let file = folder.path().join(HISTORY);
    let report = recorded.and_then(|()| check::run(&check::Options { file }));
    if options.keep || !report.as_ref().is_ok_and(Report::passed) {
        folder.disable_cleanup(true);
        eprintln!("the history, the logs and the disks are in {}", folder.path().display());
    }
    report
}

async fn storm(options: &Options, kedge: &Path, folder: &Path) -> Result<()> {
    let proof = format!("proof.cpu_ms={}", options.proof_ms);
    let settings = [proof].into_iter().chain(options.set.clone()).collect();
    let shape = Shape {
        shards: options.shards,
        verifiers: 1,
        topology: SETTINGS.into(),
        settings,
        zoned: false,
    };
    let (mut fleet, direct) = Fleet::create(kedge, folder, &shape)?;
    let edition = if options.no_growth { direct.edition } else { fleet.prepare()?.edition.next() };
    let (network, nodes) = Network::interpose(&fleet)?;
    direct.nodes.keys().try_for_each(|&node| fleet.start(node))?;
    fleet.bootstrap().await?;
    // The runner's own questions go round the network, so that it can see what it has cut off.
    let observer = Client::connect(&direct)?;
    let deadline = Instant::now() + options.load.patience();
    while let Some(ailment) = record::ailment(&observer).await {
        let trouble = fleet.deaths().pop().or((Instant::now() > deadline).then_some(ailment));
        trouble.map_or(Ok(()), |it| Err(anyhow!(it).context("the ledger did not start")))?;
        tokio::time::sleep(nemesis::POLL).await;
    }

    let cluster = Cluster { nodes, edition, ..direct };
    let session = Session::begin(cluster, options.load, &folder.join(HISTORY)).await?;
    let mut nemesis = Nemesis::new(session.clone(), observer, &mut fleet, network.links());
    let raged = record::drive(&session, nemesis.rage(&options.faults)).await;
    for trouble in fleet.deaths().into_iter().chain(fleet.troubles_in_logs()?) {
        session.alarm(Promise::Healing, trouble);
    }
    session.history.finish().context("cannot write the history")?;
    raged.context("a fault could not be injected")
}
