//! `kedge dev-grow`: `prepare`, `admit` and `rebalance`, for the ledger that `kedge dev` runs.
//!
//! It has `kedge dev` start the new nodes, so they outlive this command and end with the others.
//! If it is interrupted, running it again finishes the job.

use std::{array, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use kedge_ledger::MAX_SHARDS;
use rustix::process::{Signal, kill_process};

use super::{DEFAULT_FOLDER, PID_FILE, ports, tether};
use crate::{
    bootstrap,
    enrol::Office,
    provision::{Address, Ledger},
    rebalance,
};

/// Keeps a second `kedge dev-grow` out.
const GROW_PID_FILE: &str = "grow.pid";
/// How long each step may take, on a machine that may be busy with every node and a load.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder that `kedge dev` is running in
    #[arg(long, default_value = DEFAULT_FOLDER)]
    dir: PathBuf,
    /// How many shards there should be
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u16).range(1..=MAX_SHARDS as i64))]
    shards: u16,
}

pub(crate) fn run(Args { dir, shards }: Args) -> Result<()> {
    let dev = tether::holder(&dir.join(PID_FILE));
    let dev = dev.with_context(|| format!("`kedge dev` is not running in {}", dir.display()))?;
    tether::claim(&dir.join(GROW_PID_FILE))?;
    let office = Office { dir: dir.clone(), timeout: PATIENCE };
    let (mut ledger, lock) = Ledger::lock(&dir)?;
    let had = ledger.topology.shards.len();
    ensure!(usize::from(shards) >= had, "it has {had} shards, and none can be retired");
    bootstrap::start_added_shards(&ledger, true, PATIENCE)?;
    // A ledger that answers shows that `kedge dev` is past its start, and listens for the signal.
    office.run(&mut ledger, async |_| Ok(()))?;

    let mut topology = ledger.topology.clone();
    topology.shards.resize(shards.into(), array::from_fn(|_| Address::loopback(0)));
    let claim = ports::claim(topology.shards[had..].iter_mut().flatten())?;
    super::regions::name_zones(&mut topology);
    ledger.extend(topology)?;
    kill_process(dev, Signal::USR1)?;

    office.run(&mut ledger, async |session| {
        session.admit_all().await?;
        // The new nodes listen by now, so no other ledger takes their ports while the claim changes hands.
        drop((claim, lock));
        kill_process(dev, Signal::USR1)?;
        rebalance::even_out(&session.client, &session.operator).await
    })
}
