//! `kedge migrate`: brings a stopped node's data folder from below level 4 to this build.

use std::{num::NonZeroUsize, panic, thread};

use anyhow::{Context, Result};
use kedge_node::{Config, Migration};

use crate::{node::Machine, output};

#[derive(clap::Args)]
#[command(after_help = "Stop every node first, and run this for each, as the user that the node \
runs as. It tries a start, and changes nothing if that fails. Afterwards the earlier build refuses \
the folder. Then start the nodes, and run `kedge upgrade`. See docs/operating/upgrading.md.")]
pub(crate) struct Args {
    #[command(flatten)]
    machine: Machine,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let config = args.machine.load()?;
    let node = config.node;
    let Some(migration) = prepare(config)? else {
        return output::print_line(format!("the data folder of {node} needs no migration"));
    };
    let version = migration.format_version();
    migration.commit()?;
    output::print_line(format!(
        "the data folder of {node} has been migrated from format {version}; once every node runs \
         this build, run `kedge upgrade`"
    ))
}

/// Migrates the folders of all these nodes, or of none if a trial fails.
pub(crate) fn all(mut configs: Vec<Config>) -> Result<()> {
    let at_once = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let mut prepared = Vec::new();
    while !configs.is_empty() {
        let wave = configs.drain(..at_once.min(configs.len()));
        let trials = Vec::from_iter(wave.map(|config| thread::spawn(|| prepare(config))));
        for trial in trials {
            prepared.extend(trial.join().unwrap_or_else(|it| panic::resume_unwind(it))?);
        }
    }
    Ok(prepared.into_iter().try_for_each(Migration::commit)?)
}

fn prepare(config: Config) -> Result<Option<Migration>> {
    let node = config.node;
    Migration::prepare(config)
        .with_context(|| format!("the data folder of {node} was not migrated"))
}
