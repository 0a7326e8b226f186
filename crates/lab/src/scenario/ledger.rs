//! A ledger that `kedge dev` runs in a temporary folder, and the ways to hurt its nodes.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::{BufRead, BufReader, Read},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kedge_client::{Client, Cluster};
use kedge_ledger::NodeId;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use super::{Size, load::BALANCE};

/// Long enough to download a shard's accounts on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(120);

/// A running ledger. Dropping it stops every node and deletes the folder.
pub struct Ledger {
    /// The operator's cluster file.
    pub cluster: Cluster,
    /// A client with the operator's rights.
    pub client: Client,
    nodes: Mutex<BTreeMap<NodeId, Process>>,
    _dev: Dev,
    folder: TempDir,
}

/// An entry of `nodes.json`.
#[derive(Deserialize)]
struct Process {
    name: NodeId,
    pid: Option<i32>,
    argv: Vec<PathBuf>,
    #[serde(skip)]
    restarted: Option<Child>,
}

struct Dev(Child);

/// A way to lose a node.
#[derive(Clone, Copy, Debug, derive_more::Display, PartialEq, Eq)]
#[display(rename_all = "lowercase")]
pub enum Fault {
    /// Its process ends, and its connections close.
    Killed,
    /// Its process is frozen, and its connections stay open and silent.
    Paused,
}

impl Ledger {
    /// Makes a new ledger with the `kedge` that is beside this program, and waits until it is ready.
    pub async fn start(size: &Size) -> Result<Self> {
        let folder = TempDir::with_prefix("kedge-scenario-")?;
        let (home, log) = (folder.path().join("ledger"), folder.path().join("dev.log"));
        let program = env::current_exe()?.with_file_name("kedge");
        let mut command = Command::new(&program);
        command.arg("dev").arg("--dir").arg(&home).args([
            format!("--shards={}", size.shards),
            format!("--verifiers={}", size.verifiers),
            format!("--accounts={}", size.accounts),
            format!("--balance={BALANCE}"),
            format!("--proof-ms={}", size.proof_ms),
        ]);
        command.args(size.block_operations.map(|most| format!("--block-operations={most}")));
        command.args(size.settings.iter().map(|setting| format!("--set={setting}")));
        let started = command.stdout(Stdio::piped()).stderr(File::create(&log)?).spawn();
        let mut dev = Dev(started.with_context(|| format!("cannot run {}", program.display()))?);

        let mut output = BufReader::new(dev.0.stdout.take().context("its output was piped")?);
        let (is_ready, output) = spawn_blocking(move || {
            let mut lines = output.by_ref().lines().map_while(Result::ok);
            (lines.any(|line| line.starts_with("ready")), output)
        })
        .await?;
        dev.0.stdout = Some(output.into_inner());
        ensure!(is_ready, "`kedge dev` did not start:\n{}", fs::read_to_string(log)?);

        let nodes: Vec<Process> = serde_json::from_slice(&fs::read(home.join("nodes.json"))?)?;
        let nodes = Mutex::new(nodes.into_iter().map(|node| (node.name, node)).collect());
        let cluster = Cluster::load(&home.join("cluster.toml"))?;
        let client = Client::connect(&cluster)?.with_timeout(TIMEOUT);
        Ok(Self { cluster, client, nodes, _dev: dev, folder })
    }

    /// A folder for scratch files, in which `ledger` is that of `kedge dev`.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.cluster.nodes.keys().copied().collect()
    }

    /// A node's process, unless it has been killed.
    pub fn pid(&self, node: NodeId) -> Option<i32> {
        self.nodes.lock().get(&node)?.pid
    }

    /// Loses a node, until it is [revived](Self::revive).
    pub fn strike(&self, fault: Fault, node: NodeId) -> Result<()> {
        match fault {
            Fault::Killed => self.kill(node),
            Fault::Paused => self.pause(node),
        }
    }

    /// Ends a node at once. Its connections close.
    pub fn kill(&self, node: NodeId) -> Result<()> {
        self.signal(node, Signal::KILL)?;
        let mut nodes = self.nodes.lock();
        let process = nodes.get_mut(&node).context("no such node")?;
        process.pid = None;
        process.restarted.take().map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    /// Freezes a node. Its connections stay open and silent.
    pub fn pause(&self, node: NodeId) -> Result<()> {
        self.signal(node, Signal::STOP)
    }

    /// Wakes a node that was paused, or starts one again that was killed.
    pub fn revive(&self, node: NodeId) -> Result<()> {
        if self.pid(node).is_some() {
            return self.signal(node, Signal::CONT);
        }
        let mut nodes = self.nodes.lock();
        let process = nodes.get_mut(&node).context("no such node")?;
        let log = self.folder().join(format!("ledger/logs/{node}.log"));
        let log = File::options().append(true).open(log)?;
        let child = Command::new(&process.argv[0]).args(&process.argv[1..]).stderr(log).spawn()?;
        process.pid = Some(Pid::from_child(&child).as_raw_pid());
        process.restarted = Some(child);
        Ok(())
    }

    fn signal(&self, node: NodeId, signal: Signal) -> Result<()> {
        let pid = self.pid(node).and_then(Pid::from_raw);
        Ok(kill_process(pid.with_context(|| format!("{node} is not running"))?, signal)?)
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        for mut child in self.nodes.lock().values_mut().filter_map(|it| it.restarted.take()) {
            // It fails only if the node has ended already.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        if kill_process(Pid::from_child(&self.0), Signal::TERM).is_ok() {
            let _ = self.0.wait();
        }
    }
}
