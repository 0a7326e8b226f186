//! The topology file: which machines make up a ledger, and what it starts with.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::Path,
    str::FromStr,
};

use anyhow::{Context, Result, ensure};
use kedge_ledger::{
    AccountId, Amount, Edition, Generation, Limits, Location, MAX_SHARDS, NodeId, SEATS, Seat,
    ShardId, SpareId, VerifierId,
};
use kedge_node::{Listen, Settings};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

/// The port of the first node on a machine, unless the file says otherwise.
const FIRST_PORT: u16 = 7100;
/// What the treasury starts with, unless the file says otherwise.
const DEFAULT_TREASURY: Amount = Amount(1_000_000_000_000);

/// A topology. The operator's copy has every port filled in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Topology {
    /// The edition of the roster that the addresses are as of. The operator's copy keeps it.
    #[serde(default)]
    pub(crate) edition: Edition,
    pub(crate) main: [Address; SEATS],
    pub(crate) shards: Vec<[Address; SEATS]>,
    /// Those besides the main shard's members.
    // None by default, because each is another machine, and the main members alone met the target
    // at 64 shards: a p99 of 79 ms from proof to anchor. At 256 shards they never kept up, and 20
    // verifiers in all gave 129 ms. Add them in proportion past 64 shards. See
    // journal/decisions/013-where-verification-runs.md.
    #[serde(default)]
    pub(crate) verifiers: Vec<Address>,
    /// Machines that `kedge heal` gives the seats of those that are gone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) spares: Vec<Address>,
    /// The zone that leaders are kept in. By default it is the first by name of those with two seats.
    pub(crate) preferred_zone: Option<String>,
    /// What account 0 starts with. The operator's copy always has it.
    pub(crate) treasury: Option<Amount>,
    // None by default, because whoever has one seed has all of their keys. They give a load test
    // funded accounts with no openings; the time saved was not measured. Ask for them only in a
    // ledger for trials. No journal entry covers the choice: see docs/operating/deploying.md.
    #[serde(default)]
    pub(crate) trial: TrialAccounts,
    #[serde(default)]
    pub(crate) limits: Limits,
    /// For each node that has been replaced, the least generation that its certificate must have.
    /// The operator's copy keeps it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) retired: BTreeMap<NodeId, Generation>,
    /// The edition that seated or withdrew each spare that is no longer idle. The operator's copy keeps it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) used_spares: BTreeMap<SpareId, Edition>,
    /// For every node.
    #[serde(default)]
    pub(crate) settings: toml::Table,
}

/// Accounts 1 to `accounts`, whose keys follow from the operator's seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TrialAccounts {
    pub(crate) accounts: u64,
    pub(crate) balance: Amount,
    // It lets one signature cover many payers: one shard did 398,660 and 432,555 payments a second
    // in `bulk`, and about 38,000 singly signed (journal/runs/peers.md). Off by default, because one key
    // then spends from every trial account. Turn it on to run `bulk`. No journal entry covers the
    // switch, but journal/decisions/019-indexing-blocks.md covers that workload.
    #[serde(default)]
    pub(crate) custodial: bool,
}

impl Topology {
    /// Reads and checks a file, and gives a port to each node that has none.
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let load = || {
            let mut topology: Self = toml::from_str(&kedge_text::read_to_string(path)?)?;
            topology.assign_ports();
            topology.check()?;
            anyhow::Ok(topology)
        };
        load().with_context(|| format!("cannot use {}", path.display()))
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(
            (1..=MAX_SHARDS).contains(&self.shards.len()),
            "a ledger has 1 to {MAX_SHARDS} shards"
        );
        VerifierId::new((SEATS - 1 + self.verifiers.len()) as u64).context("too many verifiers")?;
        AccountId::new(self.trial.accounts).context("too many accounts")?;
        self.supply()?;
        Settings::from_table(self.settings.clone())?;
        let mut taken = BTreeSet::new();
        let spares = self.idle_spares().map(|(id, address)| (id.to_string(), address));
        for (node, address) in
            self.nodes().map(|(node, address)| (node.to_string(), address)).chain(spares)
        {
            let is_free =
                address.ports().into_iter().all(|port| taken.insert((&address.host, port)));
            ensure!(is_free, "{node} at {address} shares a port with another node; each needs two");
        }
        Ok(())
    }

    pub(crate) fn treasury(&self) -> Amount {
        self.treasury.unwrap_or(DEFAULT_TREASURY)
    }

    pub(crate) fn supply(&self) -> Result<Amount> {
        let seeded = self.trial.balance.0.checked_mul(self.trial.accounts).map(Amount);
        let supply = seeded.and_then(|seeded| seeded.checked_add(self.treasury()));
        supply.context("the balances add up to more than 64 bits can hold")
    }

    /// Every node and its address, in the order of the registry.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = (NodeId, &Address)> {
        self.names()
            .zip(self.main.iter().chain(self.shards.iter().flatten()).chain(&self.verifiers))
    }

    pub(crate) fn nodes_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Address)> {
        let names = self.names();
        let members = self.main.iter_mut().chain(self.shards.iter_mut().flatten());
        names.zip(members.chain(&mut self.verifiers))
    }

    /// Every node's address, and then every spare's.
    pub(crate) fn addresses_mut(&mut self) -> impl Iterator<Item = &mut Address> {
        let members = self.main.iter_mut().chain(self.shards.iter_mut().flatten());
        members.chain(&mut self.verifiers).chain(&mut self.spares)
    }

    pub(crate) fn address(&self, node: NodeId) -> Result<&Address> {
        let found = self.nodes().find(|(name, _)| *name == node);
        Ok(found.with_context(|| format!("this ledger has no {node}"))?.1)
    }

    pub(crate) fn address_mut(&mut self, node: NodeId) -> Result<&mut Address> {
        let found = self.nodes_mut().find(|(name, _)| *name == node);
        Ok(found.with_context(|| format!("this ledger has no {node}"))?.1)
    }

    /// The least generation that the certificate of `node` must have.
    pub(crate) fn least_generation(&self, node: NodeId) -> Generation {
        self.retired.get(&node).copied().unwrap_or_default()
    }

    /// Notes that the certificates of `node` before generation `least` are revoked.
    pub(crate) fn retire(&mut self, node: NodeId, least: Generation) {
        self.retired.insert(node, least.max(self.least_generation(node)));
    }

    pub(crate) fn relocate(&mut self, node: NodeId, address: Address) -> Result<()> {
        self.address_mut(node)?.move_to(address);
        self.assign_ports();
        self.check()
    }

    /// Gives each node that has no port the first free pair on its machine.
    pub(crate) fn assign_ports(&mut self) {
        let mut taken = BTreeMap::<String, BTreeSet<u16>>::new();
        for address in self.addresses_mut().filter(|address| address.port.is_some()) {
            taken.entry(address.machine()).or_default().extend(address.ports());
        }
        for address in self.addresses_mut().filter(|address| address.port.is_none()) {
            let taken = taken.entry(address.machine()).or_default();
            let is_free = |port: &u16| !taken.contains(port) && !taken.contains(&(port + 1));
            address.port = (FIRST_PORT..u16::MAX).find(is_free);
            taken.extend(address.ports());
        }
    }

    fn names(&self) -> impl Iterator<Item = NodeId> + use<> {
        let committee = |shard| Seat::ALL.map(|seat| NodeId::Shard(shard, seat));
        let verifiers = VerifierId::first(SEATS + self.verifiers.len()).skip(SEATS);
        (Seat::ALL.map(NodeId::Main).into_iter())
            .chain(ShardId::first(self.shards.len()).flat_map(committee))
            .chain(verifiers.map(NodeId::Verifier))
    }
}

/// `host` or `host:port`, and perhaps `@zone` after it. Peers use that port, and clients the next.
#[derive(
    Clone, Debug, PartialEq, Eq, derive_more::Display, SerializeDisplay, DeserializeFromStr,
)]
#[display("{}{}", self.peers(), zone.as_ref().map(|it| format!("@{it}")).unwrap_or_default())]
pub(crate) struct Address {
    pub(super) host: String,
    port: Option<u16>,
    pub(crate) zone: Option<String>,
}

impl Address {
    pub(crate) fn loopback(port: u16) -> Self {
        Self { host: Ipv4Addr::LOCALHOST.to_string(), port: Some(port), zone: None }
    }

    /// The host in one spelling. Names ignore case, and an IPv6 address can be written in many ways.
    pub(super) fn machine(&self) -> String {
        match self.host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) => address.to_canonical().to_string(),
            Err(_) => self.host.trim_end_matches('.').to_ascii_lowercase(),
        }
    }

    /// Whether this is `assigned`, but perhaps for a port that it leaves open.
    pub(crate) fn fits(&self, assigned: &Self) -> bool {
        self.machine() == assigned.machine() && (self.port.is_none() || self.port == assigned.port)
    }

    /// The zone stays, unless `new` names another.
    pub(super) fn move_to(&mut self, new: Self) {
        *self = Self { zone: new.zone.or(self.zone.take()), ..new };
    }

    /// For peers, and for clients.
    pub(crate) fn ports(&self) -> [u16; 2] {
        let port = self.port.unwrap_or(FIRST_PORT);
        [port, port + 1]
    }

    pub(crate) fn peers(&self) -> String {
        format!("{}:{}", self.host, self.ports()[0])
    }

    pub(crate) fn clients(&self) -> String {
        format!("{}:{}", self.host, self.ports()[1])
    }

    pub(crate) fn location(&self) -> Result<Location> {
        Ok(Location { peers: self.peers().try_into()?, clients: self.clients().try_into()? })
    }

    /// A machine may not own the address that others know it by, so it listens on all that it has.
    pub(crate) fn listen(&self) -> Listen {
        let interface = match self.host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => address,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let [peers, clients] = self.ports().map(|port| (interface, port).into());
        Listen { peers, clients }
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (text, zone) = text.split_once('@').map_or((text, None), |(at, zone)| (at, Some(zone)));
        let is_fit = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
        ensure!(
            zone.is_none_or(|zone| !zone.is_empty() && zone.chars().all(is_fit)),
            "the zone of `{text}` must be a name of letters, digits and dashes, as in db-1@east-1a"
        );
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, Some(port.parse().unwrap_or(0))),
            None => (text, None),
        };
        let address = Self { host: host.into(), port, zone: zone.map(String::from) };
        ensure!(
            port != Some(u16::MAX) && address.location().is_ok(),
            "`{text}` is not an address, such as db-1, 10.0.0.1:7100 or [fd00::1]:7100"
        );
        Ok(address)
    }
}
