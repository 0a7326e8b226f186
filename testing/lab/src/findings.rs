//! How every tool reports: progress on stderr, findings on stdout, and the verdict as exit code.

use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
};

use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

/// What a tool found. People read its [`Display`], and scripts its JSON.
pub trait Findings: Display + Serialize {
    /// Whether every promise held.
    fn passed(&self) -> bool;
}

impl Findings for kedge_sim::Report {
    fn passed(&self) -> bool {
        Self::passed(self)
    }
}

impl Findings for kedge_sim::census::Census {
    fn passed(&self) -> bool {
        Self::passed(self)
    }
}

/// A drill that breaks a promise gives an error, and no timings.
impl Findings for kedge_sim::drill::Timings {
    fn passed(&self) -> bool {
        true
    }
}

/// Prints `findings`, and gives the exit code that goes with them.
pub fn publish(findings: &impl Findings, json: bool) -> anyhow::Result<ExitCode> {
    let text = if json { serde_json::to_string(findings)? } else { findings.to_string() };
    writeln!(io::stdout(), "{}", text.trim_end())?;
    Ok(if findings.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// A bar for `steps` steps. It shows only if stderr is a terminal.
pub fn progress_bar(steps: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(steps).with_style(style.expect("the template is well formed"))
}
