//! The `kedge-lab` command.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use kedge_lab::{chaos, check, crowd, old_keys, progress_bar, publish, record, scenario, tamper};
use kedge_sim as sim;

/// A tenth of a simulation's time would go to the system's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// Run whole ledgers from seeds, with simulated faults, and check every promise.
    Sim(sim::Options),
    /// Count the bytes and messages that pass between nodes for each payment, in simulated time.
    Traffic(sim::census::Options),
    /// Time the payments of a ledger in three regions through one trouble, in simulated time.
    Regions(sim::drill::Options),
    /// Crowd a real main shard with the proofs of many played shards.
    Crowd(crowd::Options),
    /// Attack the verifier with tampered blocks.
    Tamper(tamper::Options),
    /// Put a real ledger through one kind of trouble, and measure it against its targets.
    Scenario(scenario::Options),
    /// Break a ledger of real processes under load, and check what its clients saw.
    Chaos(chaos::Options),
    /// Load a running ledger, and write down what its clients see.
    Record(record::Options),
    /// Test a recorded history against every promise.
    Check(check::Options),
    /// Generate the index files of a week of idempotency keys, to time a ledger that has them.
    OldKeys(old_keys::Options),
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { json, tool } = Arguments::parse();
    match tool {
        Tool::Sim(options) => {
            let progress = progress_bar(options.seeds.end - options.seeds.start);
            publish(&sim::run(&options, &progress), json)
        }
        Tool::Traffic(options) => publish(&sim::census::run(options)?, json),
        Tool::Regions(options) => publish(&sim::drill::run(&options)?, json),
        Tool::Scenario(options) => publish(&scenario::run(&options)?, json),
        Tool::Crowd(options) => crowd::main(options, json),
        Tool::Tamper(options) => {
            publish(&tamper::run(&options, &progress_bar(options.cases)), json)
        }
        Tool::Chaos(options) => publish(&chaos::run(&options)?, json),
        Tool::Record(options) => {
            let operations = record::run(&options)?;
            eprintln!("{} has {operations} operations to check", options.out.display());
            Ok(ExitCode::SUCCESS)
        }
        Tool::Check(options) => publish(&check::run(&options)?, json),
        Tool::OldKeys(options) => old_keys::run(&options).map(|()| ExitCode::SUCCESS),
    }
}
