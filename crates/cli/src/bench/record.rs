//! The raw record of a run: its figures, with what is needed to believe them and to repeat them.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kedge_load::{Audit, Fingerprint, Reconciliation, Report};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use toml::Table;

#[derive(Serialize)]
pub(super) struct Results {
    /// Of this program. The nodes are taken to be of the same build.
    pub(super) commit: &'static str,
    pub(super) settings: Option<Table>,
    #[serde(flatten)]
    pub(super) report: Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) check: Option<Check>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) audits: Option<Audits>,
}

/// Every account against the outcomes, and an audit.
#[derive(Serialize)]
pub(super) struct Check {
    pub(super) ok: bool,
    #[serde(flatten)]
    pub(super) accounts: Reconciliation,
    pub(super) audit: Audit,
}

/// The audits on either side of a split run, against the fingerprint of its outcomes.
#[derive(Serialize)]
pub(super) struct Audits {
    ok: bool,
    pub(super) failure: Option<String>,
    before: Audited,
    after: Audited,
}

/// What `kedge audit --json` printed.
#[derive(Serialize, Deserialize)]
pub(super) struct Audited {
    ok: bool,
    fingerprint: Fingerprint,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

#[derive(clap::Args)]
pub(super) struct SettingsFile {
    /// Copy the settings in this node.toml into the JSON, so that the record says what was run
    #[arg(long, value_name = "FILE")]
    settings_from: Option<PathBuf>,
}

impl Results {
    pub(super) fn new(report: Report, settings: Option<Table>) -> Self {
        Self { commit: crate::COMMIT, settings, report, check: None, audits: None }
    }
}

impl Audits {
    pub(super) fn new(before: Audited, after: Audited, report: &Report) -> Self {
        let unknown = report.counts.unknown;
        let failure = if !(before.ok && after.ok) {
            Some("an audit failed".into())
        } else if before.fingerprint + report.effect == after.fingerprint {
            None
        } else if unknown > 0 {
            Some(format!(
                "both audits passed, but the balances cannot be checked by fingerprint, because \
                 the outcome of {unknown} payments is unknown; `kedge reconcile` can check them \
                 from the outcomes files"
            ))
        } else {
            Some("the ledger is not what the outcomes imply".into())
        };
        Self { ok: failure.is_none(), failure, before, after }
    }
}

impl SettingsFile {
    /// The settings that differ from their defaults, without the node's name, folder and addresses.
    pub(super) fn read(&self) -> Result<Option<Table>> {
        let Some(path) = &self.settings_from else { return Ok(None) };
        let parse = || anyhow::Ok(toml::from_str::<Table>(&kedge_text::read_to_string(path)?)?);
        let mut table = parse().with_context(|| format!("cannot read {}", path.display()))?;
        table.retain(|key, _| !matches!(key, "node" | "data" | "listen"));
        Ok(Some(table))
    }
}
