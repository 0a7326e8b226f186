//! The ledger's processes and folders.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fmt::Display,
    fs::{self, File},
    net::Ipv4Addr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{self, Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use kedge_client::Cluster;
use kedge_ledger::{NodeId, SEATS, Seat, SpareId};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// No node here lies or has a twin, and a damaged disk must be noticed by its own node. So a log
/// that says any of this shows a fault in the system, even if it was then survived.
const TROUBLES: [&str; 8] = [
    "panicked",
    "differs from its committee's",
    "two processes hold",
    "rejected seat",
    "sent a bad candidate",
    "cannot be anchored",
    "sent a bad checkpoint",
    "not the anchored one",
];

/// What kind of ledger to make.
pub(crate) struct Shape {
    pub(crate) shards: u16,
    /// Those besides the main shard's members.
    pub(crate) verifiers: u16,
    /// Whether the topology puts each seat in its [`zone`].
    pub(crate) zoned: bool,
    /// All of the topology file but its addresses.
    pub(crate) topology: String,
    /// For every node, each as `key=value`.
    pub(crate) settings: Vec<String>,
}

/// Dropping it kills every node.
pub(crate) struct Fleet {
    /// The loopback address of every node. It is this run's own, and so are the 254 after it.
    pub(crate) host: Ipv4Addr,
    pub(crate) nodes: Vec<NodeId>,
    /// A committee that has its folders, and has been neither started nor admitted.
    pub(crate) prepared: Vec<NodeId>,
    /// Nodes that are started from now on share so many cores, and use no others.
    pub(crate) cores: Option<usize>,
    kedge: PathBuf,
    folder: PathBuf,
    settings: Vec<String>,
    running: BTreeMap<NodeId, Child>,
    /// Spares and healers, by name.
    helpers: BTreeMap<String, Child>,
    paused: BTreeSet<NodeId>,
    deaths: Vec<String>,
}

impl Fleet {
    /// Makes the ledger, and starts nothing.
    pub(crate) fn create(kedge: &Path, folder: &Path, shape: &Shape) -> Result<(Self, Cluster)> {
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
        let mut addresses = addresses(host);
        let mut take = |count| addresses.by_ref().take(count).collect::<Vec<_>>();
        let place = |(seat, address): (Seat, String)| {
            if shape.zoned { format!("{address}@zone-{}", zone(seat)) } else { address }
        };
        let mut committee = || Vec::from_iter(Seat::ALL.into_iter().zip(take(SEATS)).map(place));
        let shards: Vec<_> = (0..shape.shards).map(|_| committee()).collect();
        let topology = format!(
            "main = {:?}\nshards = {shards:?}\nverifiers = {:?}\n{}",
            committee(),
            take(shape.verifiers.into()),
            shape.topology
        );
        fs::write(folder.join("topology.toml"), topology)?;
        fs::create_dir(folder.join("logs"))?;

        let kedge = kedge.canonicalize()?;
        let mut init = vec!["init", "topology.toml", "--allow-no-store", "--dir", "."];
        // Once zones are named, `init` objects to a committee that is all on one host.
        init.extend(shape.zoned.then_some("--force"));
        operate(&kedge, folder, &init)?;
        let cluster = Cluster::load(&folder.join("cluster.toml"))?;
        let fleet = Self {
            host,
            nodes: cluster.nodes.keys().copied().collect(),
            prepared: Vec::new(),
            cores: None,
            kedge,
            folder: folder.into(),
            settings: shape.settings.clone(),
            running: BTreeMap::new(),
            helpers: BTreeMap::new(),
            paused: BTreeSet::new(),
            deaths: Vec::new(),
        };
        Ok((fleet, cluster))
    }

    /// Gives what runs one of the operator's commands in the ledger's folder, on any thread.
    pub(crate) fn operator(&self) -> impl Fn(&[&str]) -> Result<()> + Send + use<> {
        let (kedge, folder) = (self.kedge.clone(), self.folder.clone());
        move |args| operate(&kedge, &folder, args)
    }

    /// Starts a new ledger whose nodes are running from its genesis.
    pub(crate) async fn bootstrap(&self) -> Result<()> {
        let operate = self.operator();
        tokio::task::spawn_blocking(move || operate(&["bootstrap", "--dir=."])).await?
    }

    /// Addresses that no node has.
    pub(crate) fn spare_addresses(&self) -> impl Iterator<Item = String> + use<> {
        addresses(self.host).skip(self.nodes.len())
    }

    /// Prepares one more committee before any node runs, and gives the cluster file that lists it.
    pub(crate) fn prepare(&mut self) -> Result<Cluster> {
        let machines: Vec<_> = self.spare_addresses().take(SEATS).collect();
        let committee = machines.join(",");
        self.operator()(&["prepare", "--dir=.", "--files-only", "--committee", &committee])?;
        let cluster = Cluster::load(&self.folder.join("cluster.toml"))?;
        self.prepared =
            cluster.nodes.keys().copied().filter(|it| !self.nodes.contains(it)).collect();
        Ok(cluster)
    }

    /// Starts the nodes that have been prepared since the ledger was made.
    pub(crate) fn start_newcomers(&mut self) -> Result<()> {
        self.prepared.clear();
        for node in Cluster::load(&self.folder.join("cluster.toml"))?.nodes.into_keys() {
            if !self.nodes.contains(&node) {
                self.nodes.push(node);
                self.start(node)?;
            }
        }
        Ok(())
    }

    /// The folder with a node's settings, and its data folder.
    pub(crate) fn folder(&self, node: impl Display) -> PathBuf {
        self.folder.join("nodes").join(node.to_string())
    }

    /// Starts a node, unless it is running.
    pub(crate) fn start(&mut self, node: NodeId) -> Result<()> {
        self.reap();
        if self.running.contains_key(&node) {
            return Ok(());
        }
        let child = self.spawn(node, self.node_arguments(node))?;
        self.running.insert(node, child);
        Ok(())
    }

    /// Starts a spare that has been prepared.
    pub(crate) fn start_spare(&mut self, spare: SpareId) -> Result<()> {
        let child = self.spawn(spare, self.node_arguments(spare))?;
        self.helpers.insert(spare.to_string(), child);
        Ok(())
    }

    /// Starts a healer with this cluster file.
    pub(crate) fn start_healer(&mut self, name: &str, cluster: &Path) -> Result<()> {
        let child = self.spawn(name, vec!["heal".into(), "--cluster".into(), cluster.into()])?;
        self.helpers.insert(name.into(), child);
        Ok(())
    }

    pub(crate) fn kill_healer(&mut self, name: &str) -> Result<()> {
        let mut child = self.helpers.remove(name).with_context(|| format!("there is no {name}"))?;
        Ok(child.kill().and_then(|()| child.wait()).map(drop)?)
    }

    fn node_arguments(&self, name: impl Display) -> Vec<OsString> {
        let config = self.folder(name).join("node.toml");
        let settings = self.settings.iter().flat_map(|setting| ["--set".into(), setting.into()]);
        ["node".into(), "--config".into(), config.into()].into_iter().chain(settings).collect()
    }

    fn spawn(&self, name: impl Display, arguments: Vec<OsString>) -> Result<Child> {
        let mut command = Command::new(self.cores.map_or(&*self.kedge, |_| Path::new("taskset")));
        if let Some(cores) = self.cores {
            let first = first_core().unwrap_or(0);
            let list = format!("{first}-{}", first + cores.saturating_sub(1));
            command.args(["--cpu-list", &list]).arg(&self.kedge);
        }
        // As under `kedge dev`, it then ends with this process, even if that is killed.
        command.args(arguments).env("KEDGE_DEV_PID", process::id().to_string()).process_group(0);
        command.stderr(File::options().create(true).append(true).open(self.log(&name))?);
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).spawn();
        child.with_context(|| format!("cannot start {name}"))
    }

    /// Ends all of `nodes` at once with `signal`, and waits until they have gone.
    pub(crate) fn end(&mut self, nodes: &[NodeId], signal: Signal) -> Result<()> {
        self.reap();
        let children: Vec<_> =
            nodes.iter().filter_map(|it| self.running.remove_entry(it)).collect();
        for (_, child) in &children {
            kill_process(Pid::from_child(child), signal)?;
        }
        for (_, mut child) in children {
            child.wait()?;
        }
        Ok(())
    }

    /// Stops a node where it is, and waits until it has stopped.
    pub(crate) fn pause(&mut self, node: NodeId) -> Result<()> {
        if let Some(pid) = self.running.get(&node).map(Pid::from_child) {
            kill_process(pid, Signal::STOP)?;
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(pid), until)?;
            self.paused.insert(node);
        }
        Ok(())
    }

    pub(crate) fn pid(&self, node: NodeId) -> Option<u32> {
        self.running.get(&node).map(Child::id)
    }

    pub(crate) fn is_paused(&self, node: NodeId) -> bool {
        self.paused.contains(&node)
    }

    pub(crate) fn resume(&mut self, node: NodeId) -> Result<()> {
        self.paused.remove(&node);
        let pid = self.running.get(&node).map(Pid::from_child);
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, Signal::CONT))?)
    }

    /// The nodes that have ended by themselves since the last call, in words.
    pub(crate) fn deaths(&mut self) -> Vec<String> {
        self.reap();
        std::mem::take(&mut self.deaths)
    }

    /// The first line of each node's log that should not be there.
    pub(crate) fn troubles_in_logs(&self) -> Result<Vec<String>> {
        let mut troubles = Vec::new();
        for node in self.nodes.iter().map(NodeId::to_string).chain(self.helpers.keys().cloned()) {
            let log = String::from_utf8_lossy(&fs::read(self.log(&node))?).into_owned();
            let line = log.lines().find(|line| TROUBLES.iter().any(|it| line.contains(it)));
            troubles.extend(line.map(|line| format!("{node} logged: {line}")));
        }
        Ok(troubles)
    }

    fn reap(&mut self) {
        let ended = |child: &mut Child| child.try_wait().ok().flatten();
        let nodes = self.running.extract_if(.., |_, child| ended(child).is_some());
        let mut dead = Vec::from_iter(nodes.map(|(node, child)| (node.to_string(), child)));
        dead.extend(self.helpers.extract_if(.., |_, child| ended(child).is_some()));
        for (node, mut child) in dead {
            let status = ended(&mut child).unwrap_or_default();
            let log = fs::read_to_string(self.log(&node)).unwrap_or_default();
            let last = log.lines().next_back().unwrap_or_default().trim();
            self.deaths
                .push(format!("{node} ended by itself with {status}, after logging: {last}"));
        }
    }

    fn log(&self, node: impl Display) -> PathBuf {
        self.folder.join("logs").join(format!("{node}.log"))
    }
}

/// Zones 0 and 1 have two seats of each committee, and zone 2 has one.
pub(crate) fn zone(seat: Seat) -> usize {
    seat.index() / 2
}

/// The lowest core that this process may use, on a system that has `/proc`.
fn first_core() -> Option<usize> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    list.trim().split([',', '-']).next()?.parse().ok()
}

fn addresses(host: Ipv4Addr) -> impl Iterator<Item = String> {
    (11_000..).step_by(2).map(move |port| format!("{host}:{port}"))
}

fn operate(kedge: &Path, folder: &Path, args: &[&str]) -> Result<()> {
    let ended = Command::new(kedge).args(args).current_dir(folder).output()?;
    let said = String::from_utf8_lossy(&ended.stderr);
    ensure!(ended.status.success(), "`kedge {}` failed: {said}", args.join(" "));
    Ok(())
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for child in self.helpers.values_mut() {
            // One that cannot be killed has ended already.
            _ = child.kill().and_then(|()| child.wait());
        }
        if let Err(error) = self.end(&self.nodes.clone(), Signal::KILL) {
            eprintln!("cannot stop the nodes: {error}");
        }
    }
}
