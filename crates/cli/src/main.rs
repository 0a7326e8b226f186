//! The `kedge` command. Each subcommand is a module with its `Args` and a `run`.
//!
//! Results go to stdout, and progress and errors to stderr. Success, and only success, exits 0.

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
enum Command {}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        match self {}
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
