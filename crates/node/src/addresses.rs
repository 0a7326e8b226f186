//! Where the other nodes are. The file may change while the node runs.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc, time::Duration};

use kedge_client::Network;
use kedge_ledger::NodeId;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task, time::sleep};

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// A `host:port` for each node.
pub type Directory = BTreeMap<NodeId, String>;

/// The file of addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    /// Where each node accepts its peers.
    pub peers: Directory,
    /// Where each serves clients, such as a gateway that acts for one.
    pub clients: Directory,
}

/// Passes changes to the file on to the links and the gateway. A file that is missing or half
/// written leaves the last good addresses in force.
pub(crate) async fn follow(path: PathBuf, peers: watch::Sender<Directory>, clients: Arc<Network>) {
    let mut last_text = String::new();
    loop {
        sleep(READ_INTERVAL).await;
        let file = path.clone();
        let Ok(Ok(text)) = task::spawn_blocking(|| fs::read_to_string(file)).await else {
            continue;
        };
        if text == last_text {
            continue;
        }
        if let Err(error) = apply(&text, &peers, &clients) {
            tracing::warn!("cannot use {}: {error}", path.display());
        }
        last_text = text;
    }
}

fn apply(
    text: &str,
    peers: &watch::Sender<Directory>,
    clients: &Network,
) -> Result<(), Box<dyn std::error::Error>> {
    let addresses: Addresses = toml::from_str(text)?;
    peers.send_modify(|peers| peers.extend(addresses.peers));
    Ok(addresses
        .clients
        .iter()
        .try_for_each(|(&node, address)| clients.move_node(node, address))?)
}
