//! `kedge replace`
//!
//! Two live processes in one seat can together lose an acknowledged payment. A machine that is
//! paused or cut off looks just like a dead one, so only the operator can rule that out.

use std::{
    net::{TcpStream, ToSocketAddrs},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, ensure};
use kedge_ledger::NodeId;

use crate::provision::{Address, Ledger};

/// How long the old machine is given to answer.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The ledger's folder, as `kedge init` made it
    #[arg(long, default_value = "ledger")]
    dir: PathBuf,
    /// The node that needs a new machine, such as shard-3-1
    #[arg(long)]
    node: NodeId,
    /// The new machine, as HOST or HOST:PORT, if it does not take over the old address
    #[arg(long)]
    address: Option<Address>,
    /// Confirm that the old machine is powered off or destroyed, and will never run this node again
    #[arg(long)]
    old_machine_is_off: bool,
}

pub(crate) fn run(Args { dir, node, address, old_machine_is_off }: Args) -> Result<()> {
    let mut ledger = Ledger::open(&dir)?;
    let old = ledger.topology.address(node)?.clone();
    ensure!(!answers(&old), "{node} still answers at {old}; stop it for good first");
    ensure!(
        old_machine_is_off,
        "{node} does not answer at {old}, but it may only be cut off, and two machines in one seat \
         can lose an acknowledged payment. Make sure that it is off for good, and then add \
         --old-machine-is-off"
    );
    if let Some((_, slot)) = ledger.topology.nodes_mut().find(|(name, _)| *name == node) {
        *slot = address.unwrap_or_else(|| old.clone());
    }
    ledger.topology.assign_ports();
    ledger.topology.check()?;
    ledger.write_node(node)?;
    ledger.write_addresses()?;

    let (new, folder) = (ledger.topology.address(node)?, ledger.node_folder(node));
    println!("{new} {}", folder.display());
    eprintln!("Copy that folder to {new}, and run `kedge node --config FOLDER/node.toml` there.");
    if *new != old {
        eprintln!(
            "Copy its peers.toml over every other node's, which needs no restart, and give clients \
             the new address from {}.",
            ledger.cluster_file().display()
        );
    }
    Ok(())
}

/// A paused process answers too, because its machine accepts the connection for it.
fn answers(address: &Address) -> bool {
    let mut found = address.peers().to_socket_addrs().into_iter().flatten();
    found.any(|address| TcpStream::connect_timeout(&address, PATIENCE).is_ok())
}
