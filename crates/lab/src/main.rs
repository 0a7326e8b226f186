//! The `kedge-lab` command.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Tries to break Kedge, and exits with failure if it does.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Print the findings as one JSON object.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    tool: Tool,
}

#[derive(Subcommand)]
enum Tool {}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { tool, .. } = Arguments::try_parse()?;
    match tool {}
}
