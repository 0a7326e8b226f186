//! Keeping the operator's folder in step with a ledger that grows.

use anyhow::{Context, Result};
use kedge_client::read_seed;
use kedge_ledger::{Clause, NodeId, Roster, ShardId, VerifierId};

use super::{Ledger, NODES_SEED, Topology, committee_keys, node_key};

impl Ledger {
    /// Goes over to `topology`, and writes the folders of the nodes that are new in it.
    pub(crate) fn extend(&mut self, topology: Topology) -> Result<Vec<NodeId>> {
        topology.check()?;
        let before = std::mem::replace(&mut self.topology, topology);
        let nodes = self.topology.nodes().map(|(node, _)| node);
        let new: Vec<_> = nodes.filter(|&node| before.address(node).is_err()).collect();
        new.iter().try_for_each(|&node| self.write_node(node))?;
        self.write_peers(&new)?;
        self.write_operator_files()?;
        Ok(new)
    }

    /// Takes in the amendments that the folder has not seen.
    pub(crate) fn follow(&mut self, roster: &Roster) -> Result<()> {
        if roster.edition() <= self.topology.edition {
            return Ok(());
        }
        for (node, location) in roster.locations_since(self.topology.edition) {
            let slot = self.topology.address_mut(node);
            *slot.context("another copy of the operator's folder admitted it; use that one")? =
                location.peers.to_string().parse()?;
        }
        self.topology.edition = roster.edition();
        self.write_operator_files()
    }

    /// Admits the next committee or verifier that is prepared and not in `roster`, if there is one.
    pub(crate) fn next_admission(&self, roster: &Roster) -> Result<Option<Clause>> {
        let seed = read_seed(&self.folder.join(NODES_SEED))?;
        if let Some(addresses) = self.topology.shards.get(roster.committees.len()) {
            let shard = ShardId::new(roster.committees.len() as u64)?;
            let keys = committee_keys(&seed, shard);
            let locations = addresses.iter().map(|it| it.location()).collect::<Result<Vec<_>>>()?;
            let locations = locations.try_into().expect("there is one for each seat");
            return Ok(Some(Clause::Committee(shard, Box::new((keys, locations)))));
        }
        let Ok(verifier) = VerifierId::new(roster.verifiers.len() as u64) else { return Ok(None) };
        let node = NodeId::Verifier(verifier);
        let Ok(address) = self.topology.address(node) else { return Ok(None) };
        Ok(Some(Clause::Verifier(verifier, node_key(&seed, node), address.location()?)))
    }
}
