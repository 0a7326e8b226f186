//! Loopback ports that stay a ledger's own, also while one of its nodes is down.
//!
//! Ports are claimed in blocks. Every `kedge dev` listens on the first port of each of its blocks,
//! and keeps out of any block where it cannot. All are below the range that systems use for the
//! near ends of outgoing connections.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, TcpListener},
    ops::Range,
};

use anyhow::{Result, bail};
use rand::seq::SliceRandom;

use crate::provision::{Address, Topology};

const PORTS: Range<u16> = 12_288..32_768;
const BLOCK_PORTS: u16 = 64;

/// Some blocks of ports, for as long as this is kept.
pub(super) struct Claim {
    markers: Vec<TcpListener>,
}

impl Claim {
    /// Adds the blocks of any nodes that `topology` has gained, as far as they are free.
    pub(super) fn extend(&mut self, topology: &Topology) {
        self.markers.extend(blocks(topology).into_iter().filter_map(listen));
    }
}

/// Claims the ports that `topology` has, unless one of them is taken.
pub(super) fn reclaim(topology: &Topology) -> Option<Claim> {
    let markers = blocks(topology).into_iter().map(listen).collect::<Option<_>>()?;
    ports(topology).chain([of_teller(topology)]).all(is_free).then_some(Claim { markers })
}

/// Moves each of `addresses` to newly claimed ports.
pub(super) fn claim<'a>(addresses: impl Iterator<Item = &'a mut Address>) -> Result<Claim> {
    let mut blocks: Vec<_> = PORTS.step_by(BLOCK_PORTS.into()).collect();
    blocks.shuffle(&mut rand::rng());
    let mut markers = Vec::new();
    let mut free = (blocks.into_iter())
        .filter(|&block| listen(block).map(|marker| markers.push(marker)).is_some())
        .filter(|&block| is_free(block + 1))
        .flat_map(|block| (block + 2..block + BLOCK_PORTS).step_by(2))
        .map(Address::loopback)
        .filter(|address| address.ports().into_iter().all(is_free));
    for address in addresses {
        let Some(found) = free.next() else { bail!("too few of the ports in {PORTS:?} are free") };
        *address = found;
    }
    Ok(Claim { markers })
}

/// The second port of the first node's block, which no node is given.
pub(super) fn of_teller(topology: &Topology) -> u16 {
    let port = ports(topology).next().expect("a ledger has nodes");
    port - port % BLOCK_PORTS + 1
}

fn ports(topology: &Topology) -> impl Iterator<Item = u16> {
    let spares = topology.idle_spares().map(|(_, address)| address);
    topology.nodes().map(|(_, address)| address).chain(spares).flat_map(Address::ports)
}

fn blocks(topology: &Topology) -> BTreeSet<u16> {
    ports(topology).map(|port| port - port % BLOCK_PORTS).collect()
}

fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

fn is_free(port: u16) -> bool {
    listen(port).is_some()
}
