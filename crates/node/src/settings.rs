//! Everything about a node that can be tuned. Each has a default, and an unknown name is an error.

use std::{num::NonZeroUsize, str::FromStr};

use kedge_committee::MIN_LINK_QUEUE_BYTES;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use toml::{Table, Value};

use crate::{LinkSettings, process};

/// The dotted names of settings that an earlier release had. Its files must still load, so these
/// are ignored with a warning.
const REMOVED: &[&str] = &[];

/// A node's settings, by the table that each is in.
#[derive(Clone, Debug, Serialize)]
pub struct Settings {
    /// `[links]`
    pub links: LinkSettings,
    /// `[runtime]`
    pub runtime: RuntimeSettings,
    /// `[gateway]`
    pub gateway: kedge_gateway::Settings,
    /// All the other tables.
    #[serde(flatten)]
    pub host: kedge_host::Settings,
}

/// A node's threads, besides the core, the lanes and the one for peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RuntimeSettings {
    /// How many threads serve clients. A second one mostly wakes the first, so add it
    /// only if the first is always busy.
    pub workers: NonZeroUsize,
    /// How many threads share the signatures of a proof that is being verified, and the hashes of
    /// a large block. With one, each of the verifier's threads checks its own. A leader that falls
    /// behind with its clients' signatures uses up to half as many.
    pub signature_threads: NonZeroUsize,
    /// For nodes that share a machine: how many of its processors their provers may claim between
    /// them. Give each node the same number.
    // With 8 shards on 32 cores, 16 claims took credit p99 from 3,908 ms to 1,709 and 2,061. Off by
    // default, because all other work keeps off those processors: acknowledgement p99 went from 55
    // ms to 53 and 136, and on separate machines the runs were too few to show a gain. Set it to
    // half where nodes share a machine and proofs need about that much, as `kedge dev` does. See
    // journal/decisions/031-sharing-one-machine.md and journal/decisions/041-segments.md.
    pub prover_processors: Option<usize>,
}

impl Default for RuntimeSettings {
    fn default() -> Self {
        let eight = NonZeroUsize::MIN.saturating_add(7);
        Self {
            workers: NonZeroUsize::MIN,
            signature_threads: process::processors().min(eight),
            prover_processors: None,
        }
    }
}

/// A setting is unknown, or its value is unfit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad setting: {0}")]
pub struct BadSetting(String);

impl Settings {
    /// Reads the settings in `table`, which must hold nothing else.
    pub fn from_table(mut table: Table) -> Result<Self, BadSetting> {
        for key in REMOVED.iter().filter(|key| remove(&mut table, key).is_some()) {
            tracing::warn!("the setting {key} no longer does anything; take it out of node.toml");
        }
        let links: LinkSettings = take(&mut table, "links")?;
        if u64::from(links.send_queue_bytes.get()) < MIN_LINK_QUEUE_BYTES {
            return Err(BadSetting(format!(
                "links.send_queue_bytes must be at least {MIN_LINK_QUEUE_BYTES}, or a member that \
                 is behind may never catch up"
            )));
        }
        let runtime = take(&mut table, "runtime")?;
        let gateway = take(&mut table, "gateway")?;
        let host: kedge_host::Settings = read(table.into())?;
        host.store.check().map_err(|error| BadSetting(error.to_string()))?;
        host.committee.validate().map_err(|error| BadSetting(error.to_string()))?;
        host.proof.validate().map_err(|error| BadSetting(error.to_string()))?;
        Ok(Self { links, runtime, gateway, host })
    }
}

/// Removes the setting with a dotted name.
fn remove(table: &mut Table, key: &str) -> Option<Value> {
    match key.split_once('.') {
        Some((name, rest)) => remove(table.get_mut(name)?.as_table_mut()?, rest),
        None => table.remove(key),
    }
}

/// Removes `key` from `table` and reads it. If it is absent, it is read as an empty table.
fn take<T: DeserializeOwned>(table: &mut Table, key: &str) -> Result<T, BadSetting> {
    let value = table.remove(key).unwrap_or_else(|| Table::new().into());
    read(value).map_err(|BadSetting(reason)| BadSetting(format!("{reason} in `{key}`")))
}

fn read<T: DeserializeOwned>(value: Value) -> Result<T, BadSetting> {
    value.try_into().map_err(|error| BadSetting(error.to_string().trim().replace('\n', " ")))
}

/// One setting as the command line gives it, such as `proof.cpu_ms=250`.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    key: String,
    value: Value,
}

impl Assignment {
    /// Gives `value` to `key`, whose tables are separated by dots.
    pub fn new(key: &str, value: impl Into<Value>) -> Self {
        Self { key: key.into(), value: value.into() }
    }

    /// Writes it into `table`, in place of whatever was there.
    pub fn apply(&self, table: &mut Table) {
        assign(table, &self.key, &self.value);
    }
}

fn assign(table: &mut Table, key: &str, value: &Value) {
    let Some((name, rest)) = key.split_once('.') else {
        table.insert(key.into(), value.clone());
        return;
    };
    let mut inner = match table.remove(name) {
        Some(Value::Table(inner)) => inner,
        _ => Table::new(),
    };
    assign(&mut inner, rest, value);
    table.insert(name.into(), inner.into());
}

impl FromStr for Assignment {
    type Err = BadSetting;

    /// A value that is not TOML is taken as text, so that it needs no quotes.
    fn from_str(text: &str) -> Result<Self, BadSetting> {
        let malformed = || BadSetting(format!("`{text}` is not of the form key=value"));
        let (key, value) = text.split_once('=').ok_or_else(malformed)?;
        Ok(Self::new(key, value.parse().unwrap_or_else(|_| Value::from(value))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_must_have_room_for_a_window_of_appends() {
        let read = |bytes: u64| {
            Settings::from_table(format!("links.send_queue_bytes = {bytes}").parse().unwrap())
        };
        assert!(read(MIN_LINK_QUEUE_BYTES).is_ok());
        assert!(read(MIN_LINK_QUEUE_BYTES - 1).is_err());
    }
}
