//! `kedge init`

use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::{
    output::{self, grouped},
    policy,
    provision::{Ledger, Topology},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The topology file, which docs/operating/deploying.md describes
    topology: PathBuf,
    /// The folder to make the ledger in
    #[arg(long, default_value = "ledger")]
    dir: PathBuf,
    /// Leave out the shards' files of accounts, for `kedge seed` to make where they are needed
    // It saves carrying 56 bytes for each trial account; the time saved was not measured. Off by
    // default, because `kedge seed` then needs every secret on the shards' machines. Turn it on
    // only for a trial with too many accounts to carry. No journal entry covers it: see
    // docs/operating/deploying.md.
    #[arg(long)]
    no_accounts_files: bool,
    /// Go ahead though a committee has three seats in one zone, or on one host
    // Off by default, because the loss of that zone or host would stop the committee. It gains a
    // ledger on fewer zones or hosts, which was not measured. Turn it on for a trial, or where that
    // outage is acceptable. No journal entry covers it: see docs/operating/regions.md.
    #[arg(long)]
    force: bool,
    /// Go ahead though the topology names no object store. A shard that loses its five disks then loses its payments
    // Off by default, because only the store outlasts a committee. Turn it on for a trial, or if a
    // store is to be added with `kedge policy`. See journal/decisions/430-the-policy-decides.md.
    #[arg(long)]
    allow_no_store: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let topology = Topology::load(&args.topology)?;
    topology.require_spread(0, args.force)?;
    ensure!(
        args.allow_no_store || policy::seeded_by(&topology.settings)?.store.is_some(),
        "{} names no object store, so a shard that lost its five disks could not be rebuilt, and no \
         history would ever leave the disks. Set `url` in [settings.objects], as \
         docs/operating/object-store.md describes, or add --allow-no-store",
        args.topology.display()
    );
    let is_treasury_chosen = topology.treasury.is_some();
    let ledger = Ledger::create(&args.dir, topology, !args.no_accounts_files)?;
    announce(&ledger)?;
    if !is_treasury_chosen {
        output::remark!(
            "\nWARNING: {} sets no `treasury`, so the treasury has the default of {}. For another \
             amount, set it, and run this again with a new --dir before you bootstrap.",
            args.topology.display(),
            grouped(ledger.topology.treasury())
        );
    }
    Ok(())
}

/// Says which folder goes to which machine.
pub(crate) fn announce(ledger: &Ledger) -> Result<()> {
    for (node, address) in ledger.topology.nodes() {
        output::print_line(format_args!(
            "{:<24} {}",
            address.to_string(),
            ledger.node_folder(node).display()
        ))?;
    }
    for (id, address) in ledger.topology.idle_spares() {
        let (address, folder) = (address.to_string(), ledger.spare_folder(id));
        output::print_line(format_args!("{address:<24} {}", folder.display()))?;
    }
    if !ledger.topology.spares.is_empty() {
        output::remark!(
            "\nThe spares can take seats once `kedge admit` has followed the bootstrap."
        );
    }
    output::remark!(
        "\nMade ledger {}.\n\
         Its supply is {} minor units, and can never change.\n\
         Copy each folder above to its machine, and run `kedge node --config FOLDER/node.toml`.\n\
         When all are running, start the ledger with `kedge bootstrap`, which is needed only once.\n\
         Clients use {}. Keep that and the operator folder secret, and back them up after the bootstrap.",
        ledger.genesis.id(),
        grouped(ledger.genesis.supply),
        ledger.cluster_file().display()
    );
    Ok(())
}
