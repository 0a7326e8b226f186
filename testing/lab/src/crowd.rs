//! A crowded main shard: real main members and verifiers, and many shards that are only played.
//!
//! The lab holds every played shard's keys and certificates. It makes real proofs beforehand, and
//! then does what each shard's provers and leader would do from the moment that a proof is finished,
//! over the same links and with the same code for choosing verifiers. Every proof is really
//! verified, in every run.
//!
//! `run` does all of it on this machine. On several machines its steps are run one by one: `lay`
//! once, `kedge node` wherever a node was placed, `prove` and `play` on each player, and `report`.

mod layout;
mod player;
mod proofs;
mod report;
mod stand_in;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, ExitCode},
};

use anyhow::{Context, Result, ensure};
use kedge_ledger::NodeId;
use kedge_node::file;

pub use self::{
    layout::{Layout, Plan},
    player::Manner,
    report::Report,
};
use crate::{local::kedge_binary, publish, scenario::PLOT};

/// The command's arguments.
#[derive(clap::Args)]
pub struct Options {
    /// The folder for the ledger and its proofs.
    #[arg(long)]
    dir: PathBuf,
    /// Draw the waits into this SVG file.
    #[arg(long, global = true)]
    plot: Option<PathBuf>,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Do every step on this machine. A ledger and proofs that are in the folder are used again.
    Run {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        manner: Manner,
        /// The `kedge` binary. By default it is the one beside this one.
        #[arg(long)]
        kedge: Option<PathBuf>,
        /// A setting for every node, such as verifier.threads=8.
        #[arg(long, value_name = "KEY=VALUE")]
        set: Vec<String>,
    },
    /// Write the genesis, and a folder for each main member and verifier.
    Lay(Plan),
    /// Make the proofs of one player's shards.
    Prove {
        /// Which player, from 0.
        player: usize,
    },
    /// Play one player's shards against nodes with empty disks, and print what was measured.
    Play {
        /// Which player, from 0.
        player: usize,
        /// When all players begin, in seconds since 1970.
        #[arg(long)]
        at: u64,
        #[command(flatten)]
        manner: Manner,
    },
    /// Set what the players printed against the targets.
    Report {
        /// One file from each player.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

/// Does one step.
pub fn main(Options { dir, plot, step }: Options, json: bool) -> Result<ExitCode> {
    plot.iter().try_for_each(|path| PLOT.check(path))?;
    let publish = |report: &Report| {
        if let Some(path) = &plot {
            PLOT.write(path, report.to_svg()?)?;
        }
        publish(report, json)
    };
    match step {
        Step::Run { plan, manner, kedge, set } => {
            let kedge = kedge_binary(kedge.as_deref())?;
            return publish(&run(&dir, plan, manner, &kedge, &set)?);
        }
        Step::Lay(plan) => drop(Layout::create(&dir, plan)?),
        Step::Prove { player } => proofs::make(&Layout::open(&dir)?, player)?,
        Step::Play { player, at, manner } => {
            let part = player::play(&Layout::open(&dir)?, player, Some(at), manner)?;
            println!("{}", serde_json::to_string(&part)?);
        }
        Step::Report { files } => {
            let read = |path: &PathBuf| anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
            let parts = files.iter().map(read).collect::<Result<_>>()?;
            return publish(&Report::of(&Layout::open(&dir)?.plan, parts)?);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Does every step on this machine.
pub fn run(dir: &Path, plan: Plan, manner: Manner, kedge: &Path, set: &[String]) -> Result<Report> {
    ensure!(plan.players.len() == 1, "one machine has one player");
    let layout =
        if Layout::exists(dir) { Layout::open(dir)? } else { Layout::create(dir, plan.clone())? };
    ensure!(layout.plan == plan, "{} was laid out for other arguments", dir.display());
    proofs::make(&layout, 0)?;

    let data = tempfile::tempdir_in(dir)?;
    let start = |node: NodeId| {
        let folder = layout.node_folder(node);
        let mut command = Command::new(kedge);
        command.arg("node").arg("--config").arg(folder.join(file::SETTINGS));
        command.arg("--data").arg(data.path().join(node.to_string()));
        command.args(set.iter().flat_map(|assignment| ["--set", assignment]));
        let child = command.stderr(File::create(folder.join("log"))?).spawn();
        child.map(Process).with_context(|| format!("cannot start {}", kedge.display()))
    };
    let _nodes = plan.real_nodes().map(start).collect::<Result<Vec<_>>>()?;
    Report::of(&plan, vec![player::play(&layout, 0, None, manner)?])
}

/// Ends when it is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
