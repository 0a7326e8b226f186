//! A ledger of real processes on this machine, and a network between them that can be cut.

pub(crate) mod fleet;
pub(crate) mod kernel;
pub(crate) mod network;

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};

/// The `kedge` binary that was `named`, or else the one beside this program.
pub(crate) fn kedge_binary(named: Option<&Path>) -> Result<PathBuf> {
    let kedge = named.map_or(env::current_exe()?.with_file_name("kedge"), Path::to_owned);
    ensure!(kedge.is_file(), "there is no {}; build with --workspace", kedge.display());
    Ok(kedge)
}

/// How many threads wanted a core over the last minute, on a system that has `/proc`.
pub(crate) fn load_average() -> Option<f64> {
    fs::read_to_string("/proc/loadavg").ok()?.split_whitespace().next()?.parse().ok()
}
