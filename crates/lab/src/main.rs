//! The `kedge-lab` command.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use kedge_lab::{progress_bar, publish, scenario, tamper};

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
enum Tool {
    /// Attack the verifier with tampered blocks.
    Tamper(tamper::Options),
    /// Put a real ledger through one kind of trouble, and measure it against its targets.
    Scenario(scenario::Options),
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { json, tool } = Arguments::parse();
    match tool {
        Tool::Scenario(options) => publish(&scenario::run(&options)?, json),
        Tool::Tamper(options) => {
            publish(&tamper::run(&options, &progress_bar(options.cases)), json)
        }
    }
}
