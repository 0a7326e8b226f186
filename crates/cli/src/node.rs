//! `kedge node`

use std::path::PathBuf;

use anyhow::{Context, Result};
use kedge_node::{Assignment, Config, IdleSpare, Trial};

use crate::{dev::tether, logging::Logging, output};

/// Where a node's settings and data are.
#[derive(clap::Args)]
pub(crate) struct Machine {
    /// The folder that `kedge init` made for the node, or the node.toml in it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Its data folder, in place of the one in its settings
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Override a setting, as in --set proof.cpu_ms=250
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Assignment>,
}

impl Machine {
    fn file(&self) -> PathBuf {
        if self.config.is_dir() { self.config.join("node.toml") } else { self.config.clone() }
    }

    pub(crate) fn load(&self) -> Result<Config> {
        let mut config = Config::load(&self.file(), &self.set)?;
        if let Some(data) = &self.data {
            kedge_node::check_data_override(&config, data)?;
            config.data.clone_from(data);
        }
        config.version = crate::VERSION.clone();
        Ok(config)
    }
}

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    machine: Machine,
    /// Only try whether this build can start the node, and change nothing. The node may be running
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    pid_file: tether::PidFile,
    #[command(flatten)]
    logging: Logging,
}

pub(crate) fn run(args: Args) -> Result<()> {
    tether::follow_parent()?;
    args.logging.around(|| start(&args))
}

fn start(args: &Args) -> Result<()> {
    if let Some(spare) = IdleSpare::load(&args.machine.file(), &args.machine.set)? {
        if args.check {
            return output::print_line(format!("ok: this build can start {}.", spare.id));
        }
        args.pid_file.claim()?;
        return if spare.await_seat()? {
            Ok(kedge_node::run(args.machine.load()?)?)
        } else {
            Ok(())
        };
    }
    let config = args.machine.load()?;
    if args.check {
        return check(config);
    }
    args.pid_file.claim()?;
    Ok(kedge_node::run(config)?)
}

fn check(config: Config) -> Result<()> {
    let node = config.node;
    let Trial { format_version, needs_migration, log_entries, index_bytes } =
        kedge_node::check(config).with_context(|| format!("{node} has failed the check"))?;
    let migration = if needs_migration {
        "It needs `kedge migrate`, after which the earlier build refuses it."
    } else {
        "It needs no migration."
    };
    let index = match index_bytes.div_ceil(1 << 20) {
        0 => String::new(),
        size => format!(" Its new history index will take about {size} MiB."),
    };
    output::print_line(format!(
        "ok: this build can start {node}, and reads all {log_entries} entries of its log. \
         Its data folder is in format {format_version}. {migration}{index}"
    ))
}
