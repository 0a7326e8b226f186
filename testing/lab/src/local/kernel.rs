//! Faults that only the kernel can make: packets that TCP knows to be lost, and slow syncs.
//!
//! They need no root. They do need Linux with unprivileged user namespaces, because only inside one
//! may an ordinary user filter packets, or trace a process that is not the tracer's child.

pub(crate) mod packets;

use std::{
    env, fs,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

/// Set for this program once it runs in namespaces of its own.
const INSIDE: &str = "KEDGE_LAB_NAMESPACE";
/// The names of a node's threads that write to its disk.
const DISK_THREADS: [&str; 3] = ["log", "archive", "checkpoint"];

/// Starts this program again in a user and a network namespace of its own, unless it is in them.
pub(crate) fn enter_namespace() -> Result<()> {
    if env::var_os(INSIDE).is_some() {
        return run("ip", &["link", "set", "lo", "up"]).map(drop);
    }
    // An ordinary user's path often lacks the folders of `ip` and `tc`.
    let path = env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--net"])
        .arg(env::current_exe()?)
        .args(env::args_os().skip(1));
    Err(command.env(INSIDE, "1").env("PATH", path).exec()).context("cannot run `unshare`")
}

/// A tracer that holds up each of one node's syncs, until it is dropped.
pub(crate) struct SlowSyncs {
    tracer: Child,
    trace: NamedTempFile,
}

impl SlowSyncs {
    /// Tracing slows every system call, so only the threads that write to the disk are traced.
    pub(crate) fn begin(pid: u32, delay: Duration) -> Result<Self> {
        let (mut command, trace) = (Command::new("strace"), NamedTempFile::new()?);
        command.args(["-qq", "--trace=fsync,fdatasync", "--output"]).arg(trace.path());
        command.arg(format!("--inject=fsync,fdatasync:delay_enter={}", delay.as_micros()));
        for thread in fs::read_dir(Path::new("/proc").join(pid.to_string()).join("task"))? {
            let thread = thread?;
            let name = fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
            if DISK_THREADS.contains(&name.trim()) {
                command.arg("-p").arg(thread.file_name());
            }
        }
        Ok(Self { tracer: command.spawn().context("cannot run `strace`")?, trace })
    }

    /// Tells how many syncs were held up.
    pub(crate) fn end(self) -> Result<u64> {
        Ok(fs::read_to_string(self.trace.path())?.matches("(DELAYED)").count() as u64)
    }
}

impl Drop for SlowSyncs {
    fn drop(&mut self) {
        if let Err(error) = self.tracer.kill().and_then(|()| self.tracer.wait()) {
            eprintln!("cannot stop `strace`: {error}");
        }
    }
}

fn run(program: &str, args: &[&str]) -> Result<Vec<u8>> {
    let ended = Command::new(program).args(args).output();
    let ended = ended.with_context(|| format!("cannot run `{program}`, which is in iproute2"))?;
    let said = String::from_utf8_lossy(&ended.stderr);
    ensure!(ended.status.success(), "`{program} {}` failed: {said}", args.join(" "));
    Ok(ended.stdout)
}
