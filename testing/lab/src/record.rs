//! Loads a ledger as many clients would, and writes down all that they send and get back.
//!
//! It knows nothing of faults, so it serves any ledger, however those are injected. It opens
//! accounts of its own and funds them from the treasury, so the ledger may have a past, and may
//! carry other load until the recorder's own load ends. Then comes the calm: see `calm`.
//!
//! It judges nothing. Every choice is drawn from the seed, but the timing is the world's.

mod calm;
mod door;
mod movers;
mod payers;
mod readers;
mod reads;
mod session;
mod translate;
mod writes;

use std::{path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use futures_util::FutureExt;
use kedge_client::Cluster;
use tokio::{task::JoinSet, time::sleep};

pub(crate) use self::{calm::ailment, session::Session};
use crate::history::Promise;

/// Where to record.
#[derive(clap::Args)]
pub struct Options {
    /// The operator's cluster file, of a ledger with trial accounts.
    #[arg(long)]
    pub cluster: PathBuf,
    /// The file to write the history to.
    #[arg(long)]
    pub out: PathBuf,
    /// The load.
    #[command(flatten)]
    pub load: Load,
}

/// How hard and how long to load a ledger.
#[derive(Clone, Copy, clap::Args)]
pub struct Load {
    /// How long the load lasts.
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Decides every choice that is left to chance.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// About how many orders a second to send while all is well. The default suits this machine.
    #[arg(long, default_value_t = default_rate(), value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// How many moves of buckets to keep under way. Nobody else may move any meanwhile, unless it is 0.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(..=8))]
    pub movers: u64,
    /// How long the ledger may take to heal, or a healed member to answer.
    #[arg(long, default_value_t = 180)]
    pub patience_seconds: u64,
}

fn default_rate() -> u32 {
    500 * thread::available_parallelism().map_or(1, |cores| cores.get().min(6) as u32)
}

impl Load {
    pub(crate) fn patience(&self) -> Duration {
        Duration::from_secs(self.patience_seconds)
    }
}

/// Records a history, and gives the number of its operations.
pub fn run(Options { cluster, out, load }: &Options) -> Result<u64> {
    let cluster = Cluster::load(cluster)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let session = Session::begin(cluster, *load, out).await?;
        drive(&session, sleep(Duration::from_secs(load.seconds)).map(Ok)).await?;
        session.history.finish().with_context(|| format!("cannot write {}", out.display()))
    })
}

/// Funds the payers, keeps up the load for as long as `storm` lasts, and then reads the truth.
/// It fails only if `storm` does, which says nothing about the ledger.
pub(crate) async fn drive(
    session: &Arc<Session>,
    storm: impl Future<Output = Result<()>>,
) -> Result<()> {
    let alarm = |error| session.alarm(Promise::Healing, format!("{error:#}"));
    if session.in_time("funding the payers", payers::fund(session)).await.map_err(alarm).is_err() {
        return Ok(());
    }
    eprintln!("the load begins");
    let (mut writers, mut readers) = (JoinSet::new(), JoinSet::new());
    payers::spawn(session, &mut writers);
    movers::spawn(session, &mut writers);
    readers::spawn(session, &mut readers);
    storm.await?;

    eprintln!("the load ends, and the ledger is left to heal");
    session.wind_down();
    let settled =
        session.in_time("settling every unknown order and move", writers.join_all()).await;
    readers.shutdown().await;
    calm::read_everything(session, settled.map(drop)).await.unwrap_or_else(alarm);
    Ok(())
}
