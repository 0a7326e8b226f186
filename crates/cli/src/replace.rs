//! `kedge replace`
//!
//! Two live processes in one seat can together lose an acknowledged payment. A machine that is
//! paused or cut off looks just like a dead one, so only the operator can rule that out.

use anyhow::{Result, ensure};

use crate::{
    enrol::Placement,
    output,
    provision::{Address, Ledger},
    survey::Survey,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    place: Placement,
    /// The new machine, as `HOST[:PORT][@ZONE]`, if it does not take over the old address
    #[arg(long)]
    address: Option<Address>,
    /// Confirm that the old machine is powered off or destroyed, and will never run this node again
    #[arg(long)]
    old_machine_is_off: bool,
}

pub(crate) fn run(Args { place, address, old_machine_is_off }: Args) -> Result<()> {
    let (mut ledger, node) = (Ledger::open(&place.office.dir)?, place.node);
    let survey = Survey::take(&ledger)?;
    survey.ensure_stopped(&ledger, node)?;
    ensure!(
        old_machine_is_off,
        "{node} does not answer, but it may only be cut off, and two machines in one seat \
         can lose an acknowledged payment. Make sure that it is off for good, and then add \
         --old-machine-is-off"
    );
    survey.update(&mut ledger, place.files_only)?;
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
