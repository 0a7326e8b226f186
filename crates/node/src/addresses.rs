//! Where the other nodes are: as the node's file lists them, but for what later amendments say.
//!
//! The file may change while the node runs. That is the last resort, for when the main shard cannot
//! make an amendment.

use std::{collections::BTreeMap, sync::Arc};

use kedge_client::{ConnectError, Network};
use kedge_ledger::{Edition, NodeId, Roster};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::pki::Tls;

/// A `host:port` for each node.
pub type Directory = BTreeMap<NodeId, String>;

/// The file of addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    /// The edition of the roster that they are as of.
    #[serde(default)]
    pub edition: Edition,
    /// Where each node accepts its peers.
    pub peers: Directory,
    /// Where each serves clients, such as a gateway that acts for one.
    pub clients: Directory,
}

/// Keeps the links and the gateway told.
pub(crate) struct AddressBook {
    listed: Mutex<Addresses>,
    pub(crate) peers: watch::Sender<Directory>,
    clients: Arc<Network>,
    tls: Tls,
}

impl AddressBook {
    pub(crate) fn new(
        listed: &Addresses,
        clients: Arc<Network>,
        tls: Tls,
    ) -> Result<Self, ConnectError> {
        let book = Self { listed: listed.clone().into(), peers: Default::default(), clients, tls };
        book.set_listed(listed.clone()).map(|()| book)
    }

    pub(crate) fn set_roster(&self, roster: Arc<Roster>) {
        self.tls.set_roster(&roster);
        self.clients.set_roster(roster);
        self.tell_links();
    }

    pub(crate) fn set_listed(&self, listed: Addresses) -> Result<(), ConnectError> {
        self.clients.set_addresses(listed.edition, &listed.clients)?;
        *self.listed.lock() = listed;
        self.tell_links();
        Ok(())
    }

    fn tell_links(&self) {
        let listed = self.listed.lock();
        let roster = self.clients.roster();
        let amended = roster.locations_since(listed.edition);
        self.peers.send_modify(|peers| {
            peers.extend(listed.peers.clone());
            peers.extend(amended.map(|(node, at)| (node, at.peers.to_string())));
        });
    }
}
