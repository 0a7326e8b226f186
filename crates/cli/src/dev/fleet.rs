//! The processes of the nodes, the spares, the healer and the teller.

use std::{
    env,
    fmt::Display,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use kedge_files::{PUBLIC, write_file};
use kedge_ledger::{NodeId, SpareId};
use kedge_node::file;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{share::Sharing, tether};
use crate::provision::Ledger;

/// How long nodes are given to stop before they are killed.
const STOP_PATIENCE: Duration = Duration::from_secs(3);
const STOP_POLL: Duration = Duration::from_millis(20);
/// Names the teller's log and pid file.
const TELLER: &str = "teller";
const HEALER: &str = "healer";

/// A ledger's running nodes. Dropping it stops them all, whoever started them.
pub(super) struct Fleet {
    folder: PathBuf,
    /// The name of each process that it has started, but for the teller.
    nodes: Vec<String>,
    children: Vec<(String, Child)>,
    teller: Option<Child>,
}

impl Fleet {
    /// Starts nothing yet, but stops any nodes that an earlier `kedge dev` could not.
    pub(super) fn new(folder: &Path, ledger: &Ledger) -> Self {
        let nodes = ledger.topology.nodes().map(|(node, _)| node.to_string());
        let spares = ledger.topology.all_spares().map(|(id, _)| id.to_string());
        let nodes = nodes.chain(spares).chain([HEALER.into()]).collect();
        let mut fleet = Self { folder: folder.into(), nodes, children: Vec::new(), teller: None };
        fleet.stop();
        fleet.nodes.clear();
        fleet
    }

    /// Starts every node that it has never started, and adds them to `nodes.json`.
    pub(super) fn start(&mut self, ledger: &Ledger) -> Result<()> {
        ["logs", "pids"]
            .into_iter()
            .try_for_each(|name| fs::create_dir_all(self.folder.join(name)))?;
        let (program, sharing) = (env::current_exe()?, Sharing::choose(&ledger.topology)?);
        let (path, mut listing) = (self.folder.join(super::NODES_JSON), Vec::new());
        if !self.nodes.is_empty() {
            // A script that has restarted a node may have noted its pid there.
            listing = serde_json::from_str(&kedge_text::read_to_string(&path)?)?;
        }
        for (node, shard, config) in machines(ledger) {
            if self.nodes.contains(&node) {
                continue;
            }
            self.nodes.push(node.clone());
            let data = self.folder.join(super::DATA).join(&node);
            let mut argv = vec![
                program.clone(),
                "node".into(),
                "--config".into(),
                config.join(file::SETTINGS),
                "--data".into(),
                data.clone(),
                "--pid-file".into(),
                self.pid_file(&node),
            ];
            argv.extend(sharing.arguments.iter().map(PathBuf::from));
            let child = self.spawn(&node, &argv).with_context(|| format!("cannot start {node}"))?;
            let pid = child.id();
            self.children.push((node.clone(), child));
            listing.push(
                json!({"name": node, "shard": shard, "pid": pid, "data_dir": data, "argv": argv}),
            );
        }
        Ok(write_file(&path, serde_json::to_vec_pretty(&listing)?, PUBLIC)?)
    }

    /// Starts the teller, and gives its pid and the whole command that starts it again.
    pub(super) fn start_teller(&mut self, mut argv: Vec<PathBuf>) -> Result<(u32, Vec<PathBuf>)> {
        argv.extend(["--pid-file".into(), self.pid_file(TELLER)]);
        let child = self.spawn(TELLER, &argv).context("cannot start the teller")?;
        Ok((self.teller.insert(child).id(), argv))
    }

    /// The same for the healer.
    pub(super) fn start_healer(&mut self, mut argv: Vec<PathBuf>) -> Result<(u32, Vec<PathBuf>)> {
        argv.extend(["--pid-file".into(), self.pid_file(HEALER)]);
        let child = self.spawn(HEALER, &argv).context("cannot start the healer")?;
        let pid = child.id();
        self.nodes.push(HEALER.into());
        self.children.push((HEALER.into(), child));
        Ok((pid, argv))
    }

    /// What to say of the teller, if it has ended since the last call.
    pub(super) fn reap_teller(&mut self) -> Option<String> {
        let status = self.teller.as_mut()?.try_wait().ok()??;
        self.teller = None;
        Some(format!("the teller has ended ({status}); see {}", self.log_file(TELLER).display()))
    }

    /// The nodes that have ended since the last call.
    pub(super) fn reap(&mut self) -> Vec<(String, ExitStatus)> {
        let mut ended = Vec::new();
        self.children.retain_mut(|(node, child)| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (node.clone(), status)));
            status.is_none()
        });
        ended
    }

    pub(super) fn log_file(&self, node: impl Display) -> PathBuf {
        self.folder.join(format!("logs/{node}.log"))
    }

    fn pid_file(&self, node: impl Display) -> PathBuf {
        self.folder.join(format!("pids/{node}.pid"))
    }

    /// Each node has a process group of its own, so that Ctrl-C reaches only us.
    fn spawn(&self, node: impl Display, argv: &[PathBuf]) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.log_file(node))?;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        Ok(tether::attach(&mut command).process_group(0).spawn()?)
    }

    fn stop(&mut self) {
        let began = Instant::now();
        loop {
            self.reap();
            self.reap_teller();
            let teller = self.teller.iter().map(Pid::from_child);
            let teller = teller.chain(tether::holder(&self.pid_file(TELLER)));
            let children = self.children.iter().map(|(_, child)| Pid::from_child(child));
            let others = self.nodes.iter().filter_map(|node| tether::holder(&self.pid_file(node)));
            let living: Vec<_> = teller.chain(children).chain(others).collect();
            if living.is_empty() {
                return;
            }
            let signal = if began.elapsed() < STOP_PATIENCE { Signal::TERM } else { Signal::KILL };
            for pid in living {
                // A paused node must be woken to hear it. One that has just ended needs no signal.
                let _ = kill_process(pid, signal).and_then(|()| kill_process(pid, Signal::CONT));
            }
            thread::sleep(STOP_POLL);
        }
    }
}

/// The name, the `shard` in `nodes.json`, and the folder of each machine. A spare that has taken a seat
/// keeps its own, and stands in for that seat's.
fn machines(ledger: &Ledger) -> Vec<(String, Value, PathBuf)> {
    let topology = &ledger.topology;
    let of_spare = |id: SpareId| (id.to_string(), json!("spare"), ledger.spare_folder(id));
    let of_node = |node: NodeId| {
        let shard = match node {
            NodeId::Main(_) => json!("main"),
            NodeId::Shard(shard, _) => json!(shard),
            NodeId::Verifier(_) => json!("verifier"),
        };
        (node.to_string(), shard, ledger.node_folder(node))
    };
    let seated = topology
        .nodes()
        .map(|(node, _)| topology.spare_at(node).map_or_else(|| of_node(node), of_spare));
    seated.chain(topology.idle_spares().map(|(id, _)| of_spare(id))).collect()
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.stop();
    }
}
