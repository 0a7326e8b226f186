//! The `kedge` command. Each subcommand is a module with its `Args` and a `run`.
//!
//! Results go to stdout, and progress and errors to stderr. Success, and only success, exits 0.

mod dev;
mod init;
mod node;
mod provision;
mod replace;
mod seed;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A sharded payments ledger.
#[derive(Parser)]
#[command(name = "kedge", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole ledger on this machine
    Dev(dev::Args),
    /// Turn a topology file into a ledger: its genesis, keys, certificates and settings
    Init(init::Args),
    /// Run one node
    Node(node::Args),
    /// Make a shard's file of starting accounts again, from the operator's seed
    Seed(seed::Args),
    /// Prepare a new machine to take the place of a dead one
    Replace(replace::Args),
}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Dev(args) => dev::run(args),
            Self::Init(args) => init::run(args),
            Self::Node(args) => node::run(args),
            Self::Seed(args) => seed::run(args),
            Self::Replace(args) => replace::run(args),
        }
    }
}

fn main() -> ExitCode {
    match Cli::try_parse().map_or_else(|error| error.exit(), |cli| cli.command.run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
