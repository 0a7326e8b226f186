//! Scenarios: a real ledger on this machine, one kind of trouble, and targets to measure it by.
//!
//! A scenario chooses a [`Size`], and makes a [`Run`] or two. Each starts a fresh [`Ledger`], sends
//! it a [`Load`] while a script makes trouble on the [`Stage`], and then checks every balance and
//! audits. From the runs' [`Payments`] and samples the scenario fills in a [`Report`].
//!
//! A target that is missed is reported as missed, and no more, since it may be the machine's fault.
//! Only a wrong answer or a payment that never ended makes a scenario fail.

mod ledger;
mod load;
mod payments;
mod plot;
mod quiet;
mod report;
mod run;
mod samples;
mod size;

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, bail};

pub use self::{
    ledger::Ledger,
    load::Load,
    payments::{Payments, Waits},
    plot::{Mark, Panel, Plot, Series},
    report::{Report, Target},
    run::{Check, Run, Stage},
    samples::{Sample, Samples, Usage},
    size::{Flags, Size},
};

/// Which scenario to run, and how large.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(subcommand)]
    scenario: Scenario,
    #[command(flatten)]
    flags: Flags,
    /// Write NAME.json and NAME.svg into this folder.
    #[arg(long, global = true, value_name = "DIR", default_value = "target/scenarios")]
    out: PathBuf,
}

#[derive(Debug, clap::Subcommand)]
enum Scenario {
    /// Lone payments between idle shards, and what idle nodes cost.
    Quiet,
}

impl Scenario {
    async fn play(&self, flags: &Flags) -> Result<Report> {
        match self {
            Self::Quiet => quiet::play(flags).await,
        }
    }
}

/// Runs a scenario, and writes its figures and its plot.
pub fn run(options: &Options) -> Result<Report> {
    let Options { scenario, flags, out } = options;
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            report = scenario.play(flags) => report,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })?;
    let path = out.join(report.name);
    fs::write(path.with_extension("json"), serde_json::to_vec(&report)?)?;
    fs::write(path.with_extension("svg"), report.plot.to_svg(report.name)?)?;
    eprintln!("Wrote {0}.json and {0}.svg", path.display());
    Ok(report)
}
