//! How `kedge dev` keeps hold of its nodes, whoever started them.
//!
//! A node locks its pid file for as long as it lives. The system says who holds a lock, so a
//! process that has merely inherited a dead node's id is never mistaken for it.

use std::{
    env,
    fs::{self, File},
    future::pending,
    io::{self, Read, Write},
    num::NonZeroU32,
    path::{Path, PathBuf},
    process::{self, Command},
};

use anyhow::{Result, ensure};
use kedge_files::OutputKind;
use rustix::{
    fs::{FlockOperation, fcntl_lock},
    process::{Flock, FlockType, Pid, fcntl_getlk},
};
use tokio::signal::unix::{SignalKind, signal};

/// It is in the environment and not among the arguments, so that a node which is started again
/// from those is free of it.
const PARENT: &str = "KEDGE_DEV_PID";

const PID_FILE: OutputKind = OutputKind {
    name: "a pid file",
    recognises: |file| {
        const MAX_BYTES: usize = "4294967295\n".len();
        io::read_to_string(file.take(MAX_BYTES as u64 + 1))
            .is_ok_and(|text| text.len() <= MAX_BYTES && text.trim().parse::<NonZeroU32>().is_ok())
    },
};

#[derive(clap::Args)]
pub(crate) struct PidFile {
    /// Write the process's id to this file, and keep it locked
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
}

impl PidFile {
    pub(crate) fn claim(&self) -> Result<()> {
        self.pid_file.as_deref().map_or(Ok(()), claim)
    }
}

/// Locks a pid file until this process ends.
pub(super) fn claim(path: &Path) -> Result<()> {
    let shown = path.display();
    let mut file = PID_FILE.append(path)?;
    let is_locked = fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).is_ok();
    ensure!(is_locked, "{shown} is in use by another process; stop that first");
    file.set_len(0)?;
    writeln!(file, "{}", process::id())?;
    std::mem::forget(file);
    Ok(())
}

/// The other process that has claimed a pid file, if there is one.
pub(super) fn holder(path: &Path) -> Option<Pid> {
    fcntl_getlk(File::open(path).ok()?, &Flock::from(FlockType::WriteLock)).ok()??.pid
}

/// Makes the node that `command` starts end with this process, even if that is killed.
pub(super) fn attach(command: &mut Command) -> &mut Command {
    command.env(PARENT, process::id().to_string())
}

/// The node's half of [`attach`].
pub(crate) fn follow_parent() -> Result<()> {
    let Ok(parent) = env::var(PARENT) else { return Ok(()) };
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id().to_string() == parent, "`kedge dev` has ended");
    Ok(())
}

/// Waits for SIGHUP, which a terminal sends as it closes. Under `nohup` it waits for ever.
pub(super) async fn hangup() -> Result<()> {
    // Listening for a signal would undo the choice to ignore it. SIGHUP is the mask's lowest bit.
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    if mask.is_some_and(|mask| u128::from_str_radix(mask.trim(), 16).is_ok_and(|it| it & 1 == 1)) {
        return pending().await;
    }
    signal(SignalKind::hangup())?.recv().await;
    Ok(())
}
