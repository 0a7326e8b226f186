//! `kedge replace`
//!
//! Two live processes in one seat can together lose an acknowledged payment. A machine that is
//! paused or cut off looks just like a dead one, so only the operator can rule that out.

use std::{
    net::{TcpStream, ToSocketAddrs},
    time::Duration,
};

use anyhow::{Result, ensure};

use crate::{
    enrol::Placement,
    output,
    provision::{Address, Ledger},
};

/// How long the old machine is given to answer.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    place: Placement,
    /// The new machine, as HOST or HOST:PORT, if it does not take over the old address
    #[arg(long)]
    address: Option<Address>,
    /// Confirm that the old machine is powered off or destroyed, and will never run this node again
    #[arg(long)]
    old_machine_is_off: bool,
}

pub(crate) fn run(Args { place, address, old_machine_is_off }: Args) -> Result<()> {
    let (mut ledger, node) = (Ledger::open(&place.office.dir)?, place.node);
    let old = ledger.topology.address(node)?.clone();
    ensure!(!answers(&old), "{node} still answers at {old}; stop it for good first");
    ensure!(
        old_machine_is_off,
        "{node} does not answer at {old}, but it may only be cut off, and two machines in one seat \
         can lose an acknowledged payment. Make sure that it is off for good, and then add \
         --old-machine-is-off"
    );
    match address {
        Some(address) => place.settle(&mut ledger, address)?,
        None => {
            ledger.write_peers(&[node])?;
            ledger.update_settings(node, &ledger.topology)?;
        }
    }
    ledger.write_identity(node)?;

    let (new, folder) = (ledger.topology.address(node)?, ledger.node_folder(node));
    output::print_line(format_args!("{new} {}", folder.display()))?;
    output::remark!(
        "Copy that folder to {new}, and run `kedge node --config FOLDER/node.toml` there.\n\
         Its node.toml keeps what was set in this folder. Add any setting that only the old machine had."
    );
    Ok(())
}

/// A paused process answers too, because its machine accepts the connection for it.
fn answers(address: &Address) -> bool {
    let mut found = address.peers().to_socket_addrs().into_iter().flatten();
    found.any(|address| TcpStream::connect_timeout(&address, PATIENCE).is_ok())
}
