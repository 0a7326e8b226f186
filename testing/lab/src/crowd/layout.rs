//! The crowded ledger: its size, its keys, and which machine has which part.

use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use kedge_client::{
    Client, Grant, Network, Scope, Token, TokenKey, read_genesis, read_seed, write_seed,
};
use kedge_ledger::{
    Amount, BUCKETS, Charter, CommitteeKeys, Format, Founding, Genesis, Limits, NodeId, Policy,
    Registry, SEATS, Seat, SecretKey, ShardId, VerifierId,
};
use kedge_merkle::Tag;
use kedge_node::{Addresses, Authority, Directory, Listen, NodeFile, file};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::proofs::{BALANCE, Owners};

/// It is written last, so a folder that has it is complete.
const PLAN: &str = "plan.json";
const SEED: &str = "keys.seed";
const AUTHORITY_KEY: &str = "authority.key";

/// How large the crowd is, and where its parts run.
#[derive(Clone, Debug, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
pub struct Plan {
    /// How many shards are played. It must be a power of two.
    #[arg(long, default_value_t = 64)]
    pub shards: usize,
    /// How many verifiers there are, counting the five main members.
    #[arg(long, default_value_t = SEATS)]
    pub verifiers: usize,
    /// Accounts on each shard.
    #[arg(long, default_value_t = 625_000)]
    pub accounts: u64,
    /// Singly signed transfers in each block.
    #[arg(long, default_value_t = 1560)]
    pub transfers: usize,
    /// How long the shards play, at two blocks a second each.
    #[arg(long, default_value_t = 35)]
    pub seconds: u64,
    /// The machines that the main members, and then the other verifiers, are dealt to.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    pub hosts: Vec<String>,
    /// The machines that the shards are dealt to.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    pub players: Vec<String>,
    /// The first port. Each verifier takes two, and each shard five.
    #[arg(long, default_value_t = 11_000)]
    pub port: u16,
}

impl Plan {
    /// The nodes that run as processes.
    pub(super) fn real_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        VerifierId::first(self.verifiers).map(NodeId::of_verifier)
    }

    pub(super) fn shards_of(&self, player: usize) -> Vec<ShardId> {
        ShardId::first(self.shards).skip(player).step_by(self.players.len()).collect()
    }

    /// Where `node` accepts peers. A real node accepts clients on the next port.
    pub(super) fn place(&self, node: NodeId) -> (&str, u16) {
        let (machines, turn, offset) = match node {
            NodeId::Shard(shard, seat) => {
                let offset = 2 * self.verifiers + SEATS * shard.index() + seat.index();
                (&self.players, shard.index(), offset)
            }
            NodeId::Main(seat) => (&self.hosts, seat.index(), 2 * seat.index()),
            NodeId::Verifier(id) => (&self.hosts, id.index(), 2 * id.index()),
        };
        (&machines[turn % machines.len()], self.port + offset as u16)
    }

    /// What `node` listens on.
    pub(super) fn interface(&self, node: NodeId) -> Ipv4Addr {
        let own = self.place(node).0.parse().ok();
        own.filter(Ipv4Addr::is_loopback).unwrap_or(Ipv4Addr::UNSPECIFIED)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.shards >= 2 && BUCKETS.is_multiple_of(self.shards),
            "the shards must be a power of two"
        );
        ensure!(self.verifiers >= SEATS, "the five main members are always verifiers");
        ensure!(self.accounts > 0 && self.transfers > 0, "a block needs accounts and transfers");
        let end = usize::from(self.port) + 2 * self.verifiers + SEATS * self.shards;
        ensure!(end <= u16::MAX.into(), "there are too few ports after {}", self.port);
        Ok(())
    }
}

/// Every secret key of the ledger follows from this.
#[derive(Clone, Copy)]
pub(super) struct Secrets(pub(super) [u8; 32]);

impl Secrets {
    pub(super) fn key(self, name: impl ToString) -> SecretKey {
        SecretKey::from_seed(self.seed(name))
    }

    fn seed(self, name: impl ToString) -> [u8; 32] {
        Tag::new("kedge/crowd").hash(&[&self.0, name.to_string().as_bytes()].concat()).0
    }
}

/// The folder that every machine has a copy of.
pub struct Layout {
    pub(super) plan: Plan,
    pub(super) genesis: Arc<Genesis>,
    pub(super) secrets: Secrets,
    pub(super) authority: Authority,
    folder: PathBuf,
}

impl Layout {
    pub(super) fn exists(folder: &Path) -> bool {
        folder.join(PLAN).exists()
    }

    pub(super) fn create(folder: &Path, plan: Plan) -> Result<Self> {
        plan.check()?;
        ensure!(!Self::exists(folder), "{} holds a ledger already", folder.display());
        // Its files have the same names as the keys in a real ledger's folders.
        let is_empty = fs::read_dir(folder).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_empty, "{} is not empty; choose another folder", folder.display());
        let secrets = Secrets(rand::random());
        let genesis = Arc::new(genesis(&plan, secrets)?);
        let authority = Authority::generate(genesis.id())?;
        let layout = Self { plan, genesis, secrets, authority, folder: folder.into() };
        layout.plan.real_nodes().try_for_each(|node| layout.write_node(node))?;
        write_seed(&folder.join(SEED), &secrets.0)?;
        fs::write(folder.join(AUTHORITY_KEY), layout.authority.key())?;
        fs::write(folder.join(PLAN), serde_json::to_string(&layout.plan)?)?;
        Ok(layout)
    }

    pub(super) fn open(folder: &Path) -> Result<Self> {
        let plan = fs::read(folder.join(PLAN));
        let plan = plan.with_context(|| format!("no crowd is laid out in {}", folder.display()))?;
        let main = folder.join(NodeId::Main(Seat::ALL[0]).to_string());
        let genesis = Arc::new(read_genesis(&main.join(file::GENESIS))?);
        let key = fs::read_to_string(folder.join(AUTHORITY_KEY))?;
        let certificate = fs::read_to_string(main.join(file::AUTHORITY))?;
        Ok(Self {
            plan: serde_json::from_slice(&plan)?,
            secrets: Secrets(read_seed(&folder.join(SEED))?),
            authority: Authority::restore(genesis.id(), &key, certificate)?,
            genesis,
            folder: folder.into(),
        })
    }

    pub(super) fn node_folder(&self, node: NodeId) -> PathBuf {
        self.folder.join(node.to_string())
    }

    /// A played member dials only real nodes.
    pub(super) fn peers(&self) -> Directory {
        self.plan.real_nodes().map(|node| (node, self.address(node, 0))).collect()
    }

    pub(super) fn proofs(&self, shard: ShardId) -> PathBuf {
        self.folder.join(format!("proofs-{shard}.bin"))
    }

    /// A client that can bootstrap the real nodes, and ask how they are doing.
    pub(super) fn client(&self) -> Result<Client> {
        let network =
            Network::new(self.genesis.clone(), self.authority.certificate(), &self.clients())?;
        let grant = Grant { id: 0, scope: Scope::Operate };
        let (ledger, operator) = (self.genesis.id(), self.secrets.key("operator"));
        let key = TokenKey::issue(ledger, &operator, grant.id, rand::random());
        Ok(Client::new(network, &Token::issue(ledger, &operator, grant)).with_token_key(key))
    }

    fn clients(&self) -> Directory {
        self.plan.real_nodes().map(|node| (node, self.address(node, 1))).collect()
    }

    fn address(&self, node: NodeId, offset: u16) -> String {
        let (host, port) = self.plan.place(node);
        format!("{host}:{}", port + offset)
    }

    fn write_node(&self, node: NodeId) -> Result<()> {
        let (interface, (_, port)) = (self.plan.interface(node), self.plan.place(node));
        let listen =
            Listen { peers: (interface, port).into(), clients: (interface, port + 1).into() };
        let settings = NodeFile {
            node,
            zone: None,
            data: "data".into(),
            listen,
            settings: toml::Table::new(),
        };
        let peers = self.genesis.registry.nodes().map(|it| (it, self.address(it, 0))).collect();
        let credentials = self.authority.issue(node)?;

        let folder = self.node_folder(node);
        fs::create_dir_all(&folder)?;
        write_seed(&folder.join(file::KEY), &self.secrets.seed(node))?;
        fs::write(folder.join(file::GENESIS), self.genesis.encode())?;
        let texts = [
            (file::TLS_KEY, credentials.key),
            (file::CERTIFICATE, credentials.certificate),
            (file::AUTHORITY, credentials.authority),
            (file::SETTINGS, toml::to_string(&settings)?),
            (
                file::PEERS,
                toml::to_string(&Addresses {
                    edition: Default::default(),
                    peers,
                    clients: self.clients(),
                })?,
            ),
        ];
        Ok(texts.into_iter().try_for_each(|(name, text)| fs::write(folder.join(name), text))?)
    }
}

fn genesis(plan: &Plan, secrets: Secrets) -> Result<Genesis> {
    let owners = Owners::derive(plan, secrets);
    let shards: Vec<_> = ShardId::first(plan.shards).collect();
    let key = |node: NodeId| secrets.key(node).public();
    let committee = |&shard| CommitteeKeys(Seat::ALL.map(|seat| key(NodeId::Shard(shard, seat))));
    Ok(Genesis::new(Charter {
        salt: rand::random(),
        operator: secrets.key("operator").public(),
        main: CommitteeKeys(Seat::ALL.map(|seat| key(NodeId::Main(seat)))),
        supply: Amount(BALANCE.0 * plan.accounts * plan.shards as u64),
        limits: Limits::default(),
        registry: Registry {
            committees: shards.iter().map(committee).collect(),
            verifiers: plan.real_nodes().map(key).collect(),
        },
        origins: shards.par_iter().map(|&shard| *owners.origin(shard).summary()).collect(),
        founding: Some(Founding::new(Policy::default())),
    })?)
}
