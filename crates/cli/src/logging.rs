//! The log of a command that serves.

use std::io::{self, IsTerminal};

use anyhow::Result;
use tracing_subscriber::{filter::Targets, prelude::*};

#[derive(clap::Args)]
pub(crate) struct Logging {
    /// What to log on stderr, such as `warn` or `info,kedge_node=debug`
    #[arg(long, env = "KEDGE_LOG", default_value = "warn,kedge=info")]
    log: Targets,
    /// How to write it
    #[arg(long, env = "KEDGE_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// Lines for people
    Text,
    /// One JSON object on each line
    Json,
}

impl Logging {
    /// Starts the log, and then does `work`.
    pub(crate) fn around(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let lines =
            tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
        let lines = match self.log_format {
            LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            LogFormat::Json => lines.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(lines).with(self.log.clone()).init();

        let result = work();
        if let (Err(error), LogFormat::Json) = (&result, self.log_format) {
            // The last line matters most, so it must not be the one that a collector cannot read.
            tracing::error!("{error:#}");
            std::process::exit(1);
        }
        result
    }
}
