//! The raw record of a scenario: one line of JSON, which is added to those of its earlier runs.

use std::{io::Write, path::Path, process::Command, thread};

use anyhow::{Context, Result, ensure};
use kedge_files::{OutputKind, starts_with};
use serde::Serialize;

use super::Report;
use crate::{Findings, local::kedge_binary};

const RECORDS: OutputKind =
    OutputKind { name: "a file of JSON lines", recognises: |file| starts_with(file, "{\"") };

/// What was measured, and on what.
#[derive(Serialize)]
pub(super) struct Build {
    /// What `kedge --version` says, which includes the commit.
    version: String,
    is_release: bool,
    cores: usize,
}

#[derive(Serialize)]
struct Record<'a> {
    #[serde(flatten)]
    build: &'a Build,
    /// Whether every balance and audit was exact. A target may still have been missed.
    sound: bool,
    #[serde(flatten)]
    report: &'a Report,
}

impl Build {
    /// Of the `kedge` that is beside this program.
    pub(super) fn find() -> Result<Self> {
        let output = Command::new(kedge_binary(None)?).arg("--version").output()?;
        ensure!(output.status.success(), "`kedge --version` ended with {}", output.status);
        Ok(Self {
            version: String::from_utf8(output.stdout)?.trim().to_owned(),
            is_release: !cfg!(debug_assertions),
            cores: thread::available_parallelism()?.get(),
        })
    }
}

pub(super) fn append(path: &Path, build: &Build, report: &Report) -> Result<()> {
    let line = serde_json::to_string(&Record { build, sound: report.passed(), report })? + "\n";
    RECORDS
        .append(path)?
        .write_all(line.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::scenario::Size;

    #[test]
    fn a_run_that_meets_a_target_does_not_replace_one_that_missed_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let build = Build { version: "kedge 0.1.0 (abc1234)".into(), is_release: true, cores: 2 };
        for measured in [3.0, 1.0] {
            let mut report = Report::new("test", &Size::small(1.0));
            report.at_most("wait", measured, 2.0, "s");
            append(file.path(), &build, &report).unwrap();
        }
        let text = std::fs::read_to_string(file.path()).unwrap();
        let records = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        assert_eq!(
            Vec::from_iter(records.map(|it| it["targets"][0]["met"].clone())),
            [false, true]
        );
    }
}
