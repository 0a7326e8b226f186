//! The `kedge-lab` command.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use kedge_lab::{progress_bar, publish, tamper};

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
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { json, tool } = Arguments::parse();
    match tool {
        Tool::Tamper(options) => {
            publish(&tamper::run(&options, &progress_bar(options.cases)), json)
        }
    }
}
