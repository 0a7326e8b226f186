//! A ledger in a temporary folder, and the ways to lose its nodes.

use std::{collections::BTreeMap, fs, net::SocketAddrV4, path::Path, time::Duration};

use anyhow::{Context, Result, bail};
use kedge_client::{Client, Cluster, ClusterFile, Grant, Scope, Token};
use kedge_ledger::{Limits, NodeId, SEATS, SpareId};
use parking_lot::Mutex;
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use super::{Size, load::BALANCE};
use crate::{
    local::{
        fleet::{Fleet, Shape, zone},
        kedge_binary,
        kernel::packets::Packets,
        network::{Condition, Dialler, Network},
    },
    record::ailment,
};

/// Long enough to load or download a shard's accounts on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(120);

const KEYLESS_FILE: &str = "healer.toml";

/// A running ledger. Dropping it kills every node and deletes the folder.
pub struct Ledger {
    /// The operator's cluster file. It names the relays, if the clients go through them.
    pub cluster: Cluster,
    /// A client with the operator's rights, which goes through no relay.
    pub client: Client,
    /// Where each node really serves its clients.
    direct: BTreeMap<NodeId, String>,
    fleet: Mutex<Fleet>,
    network: Option<Network>,
    folder: TempDir,
}

/// A way to lose a node.
#[derive(Clone, Copy, Debug, derive_more::Display, PartialEq, Eq)]
#[display(rename_all = "lowercase")]
pub enum Fault {
    /// Its process ends, and its connections close.
    Killed,
    /// Its process is frozen, and its connections stay open and silent.
    Paused,
    /// No other node hears it, or is heard by it. Clients still reach it, which misleads them most.
    #[display("cut off")]
    CutOff,
}

impl Ledger {
    /// Makes a new ledger with the `kedge` that is beside this program, and waits until every node
    /// is healthy and every committee has a leader.
    pub async fn start(size: &Size) -> Result<Self> {
        let folder = TempDir::with_prefix("kedge-scenario-")?;
        let kedge = kedge_binary(None)?;
        let (mut fleet, mut cluster) = Fleet::create(&kedge, folder.path(), &shape(size))
            .with_context(|| format!("cannot make a ledger with {}", kedge.display()))?;
        fleet.cores = size.cores;
        let network = size.relayed.then(|| Network::interpose(&fleet)).transpose()?;
        cluster.nodes.keys().try_for_each(|&node| fleet.start(node))?;
        fleet.bootstrap().await?;

        let client = Client::connect(&cluster)?.with_timeout(TIMEOUT);
        let give_up = Instant::now() + TIMEOUT;
        while let Some(obstacle) = obstacle(&client, size).await {
            if let Some(why) =
                fleet.deaths().pop().or((Instant::now() > give_up).then_some(obstacle))
            {
                bail!("the ledger did not start: {why}");
            }
            sleep(Duration::from_millis(50)).await;
        }
        let (direct, (network, relays)) = (cluster.nodes.clone(), network.unzip());
        if let Some(relays) = relays.filter(|_| size.clients_relayed) {
            cluster.nodes = relays;
        }
        Ok(Self { cluster, client, direct, fleet: Mutex::new(fleet), network, folder })
    }

    /// Its folder, which has room for scratch files too.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.fleet.lock().nodes.clone()
    }

    /// A node's process, unless it has been killed.
    pub fn pid(&self, node: NodeId) -> Option<u32> {
        self.fleet.lock().pid(node)
    }

    /// Loses a node, until it is [revived](Self::revive).
    pub fn strike(&self, fault: Fault, node: NodeId) -> Result<()> {
        match fault {
            Fault::Killed => self.fleet.lock().end(&[node], Signal::KILL),
            Fault::Paused => self.fleet.lock().pause(node),
            Fault::CutOff => {
                set_links(self.network()?, node, Condition::Silent);
                Ok(())
            }
        }
    }

    /// Asks a node to stop, as a service manager does, and waits until it has.
    pub fn stop(&self, node: NodeId) -> Result<()> {
        self.fleet.lock().end(&[node], Signal::TERM)
    }

    /// Gives every link the condition that `choose` has for who dials it and whom.
    pub(super) fn shape_links(&self, choose: impl Fn(Dialler, NodeId) -> Condition) -> Result<()> {
        for (&(from, to), link) in self.network()?.links().iter() {
            link.send_replace(choose(from, to));
        }
        Ok(())
    }

    /// All that a node sends, to peers and to clients.
    pub(super) fn packets_of(&self, node: NodeId) -> Result<Vec<Packets>> {
        let served = Packets::to(vec![self.fleet.lock().host], self.ports(&[node])?);
        Ok(vec![self.dialled(&[node], &self.nodes())?, served.answers()])
    }

    /// All that the nodes of one zone send to those of another.
    pub(super) fn packets_between(&self, zones: [usize; 2]) -> Result<Vec<Packets>> {
        let [from, to] = zones.map(|wanted| {
            let nodes = self.nodes().into_iter();
            Vec::from_iter(nodes.filter(|it| it.seat().map_or(0, zone) == wanted))
        });
        Ok(vec![self.dialled(&from, &to)?, self.dialled(&to, &from)?.answers()])
    }

    fn dialled(&self, from: &[NodeId], to: &[NodeId]) -> Result<Packets> {
        let network = self.network()?;
        Ok(Packets::to(from.iter().map(|&it| network.relay_host(it)).collect(), self.ports(to)?))
    }

    /// A node serves its peers one port below its clients.
    fn ports(&self, nodes: &[NodeId]) -> Result<Vec<u16>> {
        let mut ports = Vec::new();
        for node in nodes {
            let port = self.direct[node].parse::<SocketAddrV4>()?.port();
            ports.extend([port - 1, port]);
        }
        Ok(ports)
    }

    /// Undoes whichever fault a node has.
    pub fn revive(&self, node: NodeId) -> Result<()> {
        self.network.iter().for_each(|network| set_links(network, node, Condition::Whole));
        let mut fleet = self.fleet.lock();
        fleet.resume(node).and_then(|()| fleet.start(node))
    }

    /// Runs one of the operator's commands in its folder.
    pub async fn operate(&self, args: &[impl AsRef<str>]) -> Result<()> {
        let operator = self.fleet.lock().operator();
        let args: Vec<_> = args.iter().map(|it| it.as_ref().to_owned()).collect();
        spawn_blocking(move || operator(&Vec::from_iter(args.iter().map(String::as_str)))).await?
    }

    /// Prepares, starts and admits so many more shards.
    pub async fn add_committees(&self, count: u16) -> Result<()> {
        let spare = self.fleet.lock().spare_addresses();
        let addresses: Vec<_> = spare.take(SEATS * usize::from(count)).collect();
        let committees = addresses.chunks(SEATS).map(|it| format!("--committee={}", it.join(",")));
        let prepare = ["prepare", "--dir=."].map(String::from).into_iter().chain(committees);
        self.operate(&Vec::from_iter(prepare)).await?;
        self.fleet.lock().start_newcomers()?;
        self.operate(&["admit", "--dir=."]).await
    }

    /// Prepares, starts and admits so many spares, one in each zone by turns. The operator's secrets are
    /// then deleted, and a file for [healers](Self::start_healer) is written.
    pub async fn add_spares(&self, count: u16, size: &Size) -> Result<()> {
        let free = self.fleet.lock().spare_addresses().take(count.into());
        let zone =
            |nth: usize| if size.zoned { format!("@zone-{}", nth % 3) } else { String::new() };
        let spares = free.enumerate().map(|(nth, at)| format!("--spare={at}{}", zone(nth)));
        let prepare = ["prepare", "--dir=."].map(String::from).into_iter().chain(spares);
        self.operate(&Vec::from_iter(prepare)).await?;
        (0..count).try_for_each(|nth| self.fleet.lock().start_spare(SpareId(nth)))?;
        self.operate(&["admit", "--dir=."]).await?;

        let operator = self.cluster.operator.as_ref().context("the operator's key is not known")?;
        let token =
            Token::issue(self.cluster.genesis.id(), operator, Grant { id: 1, scope: Scope::Heal });
        let operators = ClusterFile::load(&self.folder().join("cluster.toml"))?;
        ClusterFile { token, operator_key: None, trial: None, ..operators }
            .save(&self.folder().join(KEYLESS_FILE))?;
        let secrets = ["operator.key", "authority.key", "nodes.seed"];
        Ok(secrets
            .iter()
            .try_for_each(|it| fs::remove_file(self.folder().join("operator").join(it)))?)
    }

    /// Starts a healer, which has a token and no key.
    pub fn start_healer(&self, name: &str) -> Result<()> {
        self.fleet.lock().start_healer(name, &self.folder().join(KEYLESS_FILE))
    }

    /// Kills one.
    pub fn kill_healer(&self, name: &str) -> Result<()> {
        self.fleet.lock().kill_healer(name)
    }

    /// Kills every node at once.
    pub fn cut_power(&self) -> Result<()> {
        let nodes = self.nodes();
        self.fleet.lock().end(&nodes, Signal::KILL)
    }

    fn network(&self) -> Result<&Network> {
        self.network.as_ref().context("this ledger has no relays")
    }

    /// The nodes that ended by themselves, and whatever their logs should not say.
    pub(super) fn troubles(&self) -> Result<Vec<String>> {
        let mut fleet = self.fleet.lock();
        Ok([fleet.deaths(), fleet.troubles_in_logs()?].concat())
    }
}

fn shape(size: &Size) -> Shape {
    let Size { accounts, proof_ms, segments, .. } = size;
    let proof = [format!("proof.cpu_ms={proof_ms}"), format!("proof.segments={segments}")];
    let most = size.block_operations.unwrap_or(Limits::default().block_operations);
    // Sources take turns by the bundle, so a block must hold many.
    let bundle = (most / 32).clamp(1, Limits::default().bundle_receipts);
    Shape {
        shards: size.shards,
        verifiers: size.verifiers,
        zoned: size.zoned,
        topology: format!(
            "trial = {{ accounts = {accounts}, balance = {BALANCE} }}\n\
             limits = {{ block_operations = {most}, bundle_receipts = {bundle} }}"
        ),
        settings: proof.into_iter().chain(size.settings.clone()).collect(),
    }
}

async fn obstacle(client: &Client, size: &Size) -> Option<String> {
    let leaders = client.status().await.into_values().flatten().filter(|it| it.leading).count();
    let is_leaderless = leaders <= size.shards.into();
    ailment(client).await.or(is_leaderless.then(|| "a committee has no leader".into()))
}

fn set_links(network: &Network, node: NodeId, condition: Condition) {
    for (&(from, to), link) in network.links().iter() {
        if from == Dialler::Node(node) || to == node {
            link.send_replace(condition);
        }
    }
}
