//! `cargo xtask ci` is all of continuous integration, and runs the same on any machine. It needs the
//! tools that `.ci/run` installs. `cargo xtask quick` is the check to run while editing, and needs
//! only `cargo-nextest`.

mod repeat;
mod schedule;
mod scratch;
mod shell;
mod steps;

use std::{env, path::Path, thread};

use anyhow::Result;
use clap::{Parser, builder::PossibleValuesParser};

use crate::{shell::Shell, steps::STEPS};

/// The tests that start no ledger, real or simulated, as a nextest filter.
const QUICK_TESTS: &str = "not (binary_id(kedge-cli::cli) | package(kedge-sim) | package(kedge-lab) \
                           | (package(kedge-committee) & test(/^random::/)))";

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Runs every check, side by side where there are cores for it, and reports all that fail.
    Ci {
        /// Runs only these steps, and the builds that they need.
        #[arg(value_parser = step_names())]
        only: Vec<String>,
    },
    /// Repeats the tests of real processes beside a CPU load, and names each one that ever fails.
    Repeat(repeat::Args),
    /// Writes the generated pages of docs/reference, and checks every link.
    Docs,
    /// Runs rustfmt, clippy and the tests that start no ledger.
    Quick {
        /// Also runs the tests whose names contain one of these, such as `payouts::`.
        also: Vec<String>,
    },
}

fn step_names() -> PossibleValuesParser {
    PossibleValuesParser::new(STEPS.iter().map(|step| step.name))
}

fn main() -> Result<()> {
    let task = Task::parse();
    env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;
    let cores = thread::available_parallelism()?.get();
    let shell = Shell::to_terminal(cores);
    match task {
        Task::Ci { only } => {
            let chosen = schedule::choose(STEPS, &only);
            schedule::summarise(&schedule::run(&chosen, cores, Path::new("target/ci")))
        }
        Task::Repeat(args) => repeat::run(&args, cores),
        Task::Docs => ["cargo build", steps::WRITE_REFERENCE, steps::CHECK_LINKS]
            .into_iter()
            .try_for_each(|line| shell.run(line)),
        Task::Quick { also } => quick(&shell, &also),
    }
}

fn quick(shell: &Shell, also: &[String]) -> Result<()> {
    shell.run("cargo fmt --all --check")?;
    steps::clippy(shell)?;
    let mut filters = vec![format!("--filterset={QUICK_TESTS}")];
    filters.extend(also.iter().map(|name| format!("--filterset=test({name})")));
    shell.run_with("cargo nextest run --workspace --status-level slow", filters)
}
