//! Where the other nodes are. The file may change while the node runs.

use std::{
    collections::BTreeMap,
    fs,
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
};

use kedge_ledger::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::error::LinkError;

/// The file of addresses, each as `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    /// Where each node accepts its peers.
    pub peers: BTreeMap<NodeId, String>,
    /// Where each serves clients, such as a gateway that acts for one.
    pub clients: BTreeMap<NodeId, String>,
}

pub(super) struct AddressBook {
    path: PathBuf,
    last_read: Mutex<(String, BTreeMap<NodeId, String>)>,
}

impl AddressBook {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, last_read: Mutex::default() }
    }

    /// Looks in the file and then asks the resolver, so it blocks.
    pub(super) fn resolve(&self, peer: NodeId) -> Result<Vec<SocketAddr>, LinkError> {
        let absent = || LinkError::Address(format!("it is not in {}", self.path.display()));
        let address = self.look_up(peer).ok_or_else(absent)?;
        let found = address.to_socket_addrs();
        Ok(found.map_err(|error| LinkError::Address(format!("{address}: {error}")))?.collect())
    }

    /// A file that is missing or half edited leaves the last good addresses in force.
    fn look_up(&self, peer: NodeId) -> Option<String> {
        let text = fs::read_to_string(&self.path);
        let (last_text, addresses) = &mut *self.last_read.lock();
        if let Some(text) = text.ok().filter(|text| text != last_text) {
            match toml::from_str::<Addresses>(&text) {
                Ok(listed) => addresses.extend(listed.peers),
                Err(error) => tracing::warn!("ignoring {}: {error}", self.path.display()),
            }
            *last_text = text;
        }
        addresses.get(&peer).cloned()
    }
}
