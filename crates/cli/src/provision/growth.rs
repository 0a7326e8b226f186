//! Keeping the operator's folder in step with a ledger that grows.

use std::array;

use anyhow::Result;
use kedge_ledger::{Clause, CommitteeKeys, NodeId, Roster, SEATS, Seat, ShardId, VerifierId};

use super::{Address, Ledger, Topology};

impl Ledger {
    /// Goes over to `topology`, and writes the folders of the nodes that are new in it.
    pub(crate) fn extend(&mut self, topology: Topology) -> Result<Vec<NodeId>> {
        topology.check()?;
        let before = std::mem::replace(&mut self.topology, topology);
        let nodes = self.topology.nodes().map(|(node, _)| node);
        let new: Vec<_> = nodes.filter(|&node| before.address(node).is_err()).collect();
        new.iter().try_for_each(|&node| self.write_node(node))?;
        self.write_peers(&new)?;
        let mut new_spares = self.topology.all_spares().skip(before.spares.len());
        new_spares.try_for_each(|(id, _)| self.write_spare(id))?;
        self.write_operator_files()?;
        Ok(new)
    }

    /// Takes in the amendments that the folder has not seen.
    pub(crate) fn follow(&mut self, roster: &Roster) -> Result<()> {
        if roster.edition() <= self.topology.edition {
            return Ok(());
        }
        let amended = self.topology.amended(roster)?;
        let before = std::mem::replace(&mut self.topology, amended);
        for (node, address) in before.nodes() {
            if self.topology.address(node)? != address && self.node_folder(node).exists() {
                self.update_settings(node, &before)?;
            }
        }
        self.write_refilled(&before)?;
        self.write_operator_files()
    }

    /// Admits the next committee or verifier that is prepared and not in `roster`, if there is one.
    pub(crate) fn next_admission(&self, roster: &Roster) -> Result<Option<Clause>> {
        let key = |node| self.node_key(node, self.topology.least_generation(node).key_edition());
        if let Some(addresses) = self.topology.shards.get(roster.committees.len()) {
            let shard = ShardId::new(roster.committees.len() as u64)?;
            let [a, b, c, d, e] = Seat::ALL.map(|seat| key(NodeId::Shard(shard, seat)));
            let keys = CommitteeKeys([a?, b?, c?, d?, e?]);
            let locations = addresses.iter().map(|it| it.location()).collect::<Result<Vec<_>>>()?;
            let locations = locations.try_into().expect("there is one for each seat");
            return Ok(Some(Clause::Committee(shard, Box::new((keys, locations)))));
        }
        let Ok(verifier) = VerifierId::new(roster.verifiers.len() as u64) else { return Ok(None) };
        let node = NodeId::Verifier(verifier);
        let Ok(address) = self.topology.address(node) else { return Ok(None) };
        Ok(Some(Clause::Verifier(verifier, key(node)?, address.location()?)))
    }
}

impl Topology {
    /// What it becomes with the amendments that it has not seen. Another copy of the operator's
    /// folder may have made them, and so admitted nodes that this one has never heard of.
    pub(crate) fn amended(&self, roster: &Roster) -> Result<Self> {
        let mut amended = self.clone();
        let shards = self.shards.len().max(roster.committees.len());
        let verifiers = self.verifiers.len().max(roster.verifiers.len() - SEATS);
        // The amendment that admitted each of these gives it its address below.
        amended.shards.resize(shards, array::from_fn(|_| Address::loopback(0)));
        amended.verifiers.resize(verifiers, Address::loopback(0));
        for (node, location) in roster.locations_since(self.edition) {
            amended.address_mut(node)?.move_to(location.peers.to_string().parse()?);
        }
        for amendment in roster.since(self.edition) {
            amended.follow_spares(amendment.edition, &amendment.clause)?;
        }
        roster.retirements().into_iter().for_each(|(node, least)| amended.retire(node, least));
        amended.edition = self.edition.max(roster.edition());
        Ok(amended)
    }
}
