//! Spares in the operator's folder. Each has `nodes/spare-N`, like a node.
//!
//! Once one has taken a seat, its machine goes on with that folder. The seat's own folder here then gets
//! the spare's key, so that every command which writes for the seat writes for that machine.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use kedge_client::{Grant, Scope, Token, read_seed};
use kedge_files::{SECRET, write_file};
use kedge_ledger::{Clause, Edition, NodeId, Roster, SecretKey, Spare, SpareId};
use kedge_node::{CERTIFICATE_DAYS, file, read_roster};

use super::{Address, Ledger, NODES, NODES_SEED, OPERATOR_KEY, Topology, write_credentials};

/// The id of the first spare's token. `kedge token` draws none so high.
const FIRST_TOKEN_ID: u64 = 1 << 33;

impl Topology {
    /// Every spare that has been prepared, and the address that it was given.
    pub(crate) fn all_spares(&self) -> impl Iterator<Item = (SpareId, &Address)> {
        (0..=u16::MAX).map(SpareId).zip(&self.spares)
    }

    pub(crate) fn idle_spares(&self) -> impl Iterator<Item = (SpareId, &Address)> {
        self.all_spares().filter(|(id, _)| !self.used_spares.contains_key(id))
    }

    /// The spare whose key `edition` brought to a seat, if it was a refill.
    pub(super) fn spare_seated_in(&self, edition: Edition) -> Option<SpareId> {
        self.used_spares.iter().find(|(_, used_in)| **used_in == edition).map(|(id, _)| *id)
    }

    /// The spare whose machine has the seat of `node`, if one has.
    pub(crate) fn spare_at(&self, node: NodeId) -> Option<SpareId> {
        self.spare_seated_in(self.least_generation(node).key_edition())
    }

    /// Those that have been withdrawn, or have lost their seats to later machines.
    pub(super) fn retired_spares(&self) -> Vec<SpareId> {
        let seated = Vec::from_iter(self.retired.keys().filter_map(|&node| self.spare_at(node)));
        self.used_spares.keys().copied().filter(|id| !seated.contains(id)).collect()
    }

    /// Takes in what `clause`, of this `edition`, says about spares.
    pub(super) fn follow_spares(&mut self, edition: Edition, clause: &Clause) -> Result<()> {
        match clause {
            Clause::Spare(spare) => {
                let mut address: Address = spare.location.peers.to_string().parse()?;
                address.zone.clone_from(&spare.zone);
                match self.spares.get_mut(usize::from(spare.id.0)) {
                    Some(known) => *known = address,
                    None => self.spares.push(address),
                }
            }
            Clause::Withdrawal(id) => drop(self.used_spares.insert(*id, edition)),
            Clause::Refill(refill) => {
                self.used_spares.insert(refill.spare.id, edition);
                self.address_mut(refill.node)?.zone.clone_from(&refill.spare.zone);
            }
            _ => {}
        }
        Ok(())
    }

    /// A healer goes by zones, so a ledger that has them needs them for its spares too.
    pub(super) fn check_spares_zones(&self) -> Result<()> {
        let has_zones = self.nodes().any(|(_, address)| address.zone.is_some());
        for (id, address) in self.idle_spares().filter(|_| has_zones) {
            ensure!(address.zone.is_some(), "{id} is in no zone; write {address}@ZONE");
        }
        Ok(())
    }
}

impl Ledger {
    pub(crate) fn spare_folder(&self, id: SpareId) -> PathBuf {
        self.folder.join(NODES).join(id.to_string())
    }

    /// Writes all that a new spare needs.
    pub(super) fn write_spare(&self, id: SpareId) -> Result<()> {
        self.write_spare_certificate(id, CERTIFICATE_DAYS)?;
        let folder = self.spare_folder(id);
        self.write_key_and_genesis(&folder, self.spare_seed(id)?)?;
        let operator = SecretKey::from_seed(read_seed(&self.folder.join(OPERATOR_KEY))?);
        let grant = Grant { id: Self::token_of_spare(id), scope: Scope::Read };
        let token = Token::issue(self.genesis.id(), &operator, grant);
        write_file(&folder.join(file::TOKEN), format!("{token}\n"), SECRET)?;
        self.write_spare_settings(id)
    }

    /// The id of the token with which a spare reads the roster.
    pub(crate) fn token_of_spare(id: SpareId) -> u64 {
        FIRST_TOKEN_ID + u64::from(id.0)
    }

    pub(crate) fn write_spare_certificate(&self, id: SpareId, days: u16) -> Result<()> {
        let authority = self.authority()?;
        let mut credentials = authority.issue_to_spare(id, days)?;
        credentials.authority = self.authority_for_nodes(authority)?;
        write_credentials(&self.spare_folder(id), credentials)
    }

    /// Gives each seat that a spare has taken since `before` the key and the generation of that machine.
    pub(super) fn write_refilled(&self, before: &Topology) -> Result<()> {
        for (node, _) in self.topology.nodes() {
            let is_new =
                self.topology.spare_at(node).is_some_and(|it| before.spare_at(node) != Some(it));
            if is_new && self.node_folder(node).exists() {
                let generation = self.topology.least_generation(node);
                self.write_identity(node, generation)?;
                self.write_generation(node, generation)?;
                self.write_peers(&[node])?;
            }
        }
        Ok(())
    }

    /// Takes in the refills that spares have noted, if they run from this very folder.
    pub(crate) fn follow_own_spares(&mut self) -> Result<()> {
        let notes =
            self.topology.all_spares().map(|(id, _)| self.spare_folder(id).join(file::SEAT));
        let newest = notes
            .filter_map(|it| read_roster(&it, &self.genesis))
            .max_by_key(|it| it.roster.edition());
        newest.map_or(Ok(()), |it| self.follow(&it.roster))
    }

    /// The spares that `roster` lacks, or has idle at another place.
    pub(crate) fn spares_to_admit(&self, roster: &Roster) -> Result<Vec<Spare>> {
        let known = roster.spares();
        let mut due = Vec::new();
        for (id, address) in self.topology.idle_spares() {
            let key = SecretKey::from_seed(self.spare_seed(id)?).public();
            let spare =
                Spare { id, key, location: address.location()?, zone: address.zone.clone() };
            if known.get(&id).is_none_or(|(it, used_by)| used_by.is_none() && **it != spare) {
                due.push(spare);
            }
        }
        Ok(due)
    }

    pub(super) fn spare_seed(&self, id: SpareId) -> Result<[u8; 32]> {
        let seed = read_seed(&self.folder.join(NODES_SEED))?;
        Ok(blake3::keyed_hash(&seed, id.to_string().as_bytes()).into())
    }

    /// Writes a spare's settings and its peers' addresses afresh, from the topology.
    pub(crate) fn write_spare_settings(&self, id: SpareId) -> Result<()> {
        let seat =
            self.topology.nodes().find(|(node, _)| self.topology.spare_at(*node) == Some(id));
        let own = self.topology.spares.get(usize::from(id.0));
        let address = seat
            .map(|(_, address)| address)
            .or(own)
            .with_context(|| format!("this ledger has no {id}"))?;
        let priority = address
            .zone
            .as_deref()
            .map(|zone| self.topology.priority_in(&self.topology.main, zone));
        let (folder, contents) =
            (self.spare_folder(id), self.topology.file_for(id, address, priority));
        fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        write_file(&folder.join(file::PEERS), toml::to_string(&self.addresses())?, super::PUBLIC)?;
        Ok(write_file(&folder.join(file::SETTINGS), toml::to_string(&contents)?, super::PUBLIC)?)
    }
}
