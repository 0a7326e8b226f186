//! Signalling processes, and waiting until the signal has taken hold.
//!
//! Tests use up all process ids within a minute, so a signal goes by a descriptor of its process.

use std::{
    fs,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};
use serde::Deserialize;

use super::{Lines, eventually};

/// One process, whichever has its id later.
struct Handle {
    pid: Pid,
    descriptor: OwnedFd,
}

impl Handle {
    /// The process with this id, unless it has been reaped, or the id is a thread's.
    fn open(pid: Pid) -> Option<Self> {
        Some(Self { pid, descriptor: pidfd_open(pid, PidfdFlags::empty()).ok()? })
    }

    /// The process with this id, if it runs, and one of its arguments is a path within `folder`.
    fn of_listed(pid: i32, folder: &Path) -> Option<Self> {
        let handle = Self::open(Pid::from_raw(pid)?)?;
        let folder = folder.as_os_str().as_encoded_bytes();
        let is_listed = eventually("a process shows its arguments, or ends", || {
            // One that is starting or ending has none, or only a part of them.
            let read = || fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            let arguments = read();
            let is_whole = !arguments.is_empty() && arguments == read();
            if handle.has_ended() || is_kernel_thread(pid) {
                return Some(false);
            }
            is_whole.then(|| arguments.split(|&byte| byte == 0).any(|it| it.starts_with(folder)))
        });
        is_listed.then_some(handle)
    }

    /// Returns once SIGKILL has ended the process, or SIGSTOP has stopped every thread of it.
    fn signal(&self, signal: Signal) {
        pidfd_send_signal(&self.descriptor, signal).unwrap();
        if signal == Signal::KILL {
            eventually("a killed process ends", || self.has_ended().then_some(()));
        } else if signal == Signal::STOP {
            eventually("every thread stops", || {
                (self.has_stopped() || self.has_ended()).then_some(())
            });
        }
    }

    /// Whether its last thread has ended. Until then it holds its folder and its ports.
    fn has_ended(&self) -> bool {
        let mut wanted = [PollFd::new(&self.descriptor, PollFlags::IN)];
        poll(&mut wanted, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }

    /// A thread finishes its system call before it obeys SIGSTOP.
    fn has_stopped(&self) -> bool {
        let is_still = |thread: fs::DirEntry| {
            let stat = fs::read_to_string(thread.path().join("stat"));
            stat.is_ok_and(|it| it.contains(") T ") || it.contains(") Z "))
        };
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid.as_raw_nonzero()));
        threads.is_ok_and(|threads| threads.flatten().all(is_still))
    }
}

fn is_kernel_thread(pid: i32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    status.lines().any(|line| line == "PPid:\t2")
}

/// Signals a process that `kedge dev` has started and listed, whose arguments name its `folder`.
pub(crate) fn signal_listed(pid: i32, folder: &Path, signal: Signal) {
    Handle::of_listed(pid, folder).expect("the listed process runs").signal(signal);
}

/// A child that cannot outlive its test.
pub(crate) struct Process(pub(crate) Child);

impl Process {
    /// SIGKILL and SIGSTOP have taken hold when this returns.
    pub(crate) fn signal(&self, signal: Signal) {
        Handle::open(Pid::from_child(&self.0)).expect("the child is not reaped").signal(signal);
    }

    pub(crate) fn wait(&mut self) -> ExitStatus {
        eventually("a process ends", || self.0.try_wait().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// An entry of `nodes.json`.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Node {
    pub(crate) name: String,
    pub(crate) shard: serde_json::Value,
    pub(crate) pid: i32,
    pub(crate) data_dir: PathBuf,
    pub(crate) argv: Vec<String>,
}

impl Node {
    /// Signals the process that `kedge dev` started. SIGKILL and SIGSTOP have taken hold when this returns.
    pub(crate) fn signal(&self, signal: Signal) {
        self.handle().unwrap_or_else(|| panic!("{} has ended", self.name)).signal(signal);
    }

    /// Whether that process still runs.
    pub(crate) fn is_alive(&self) -> bool {
        self.handle().is_some()
    }

    /// Kills that process, and waits until it is quite gone.
    pub(crate) fn kill(&self) {
        self.signal(Signal::KILL);
    }

    pub(crate) fn command(&self) -> Command {
        let mut command = Command::new(&self.argv[0]);
        command.args(&self.argv[1..]);
        command
    }

    /// Starts the node again, as a script would, and waits for it to listen.
    pub(crate) fn restart(&self) -> Process {
        let mut process = Process(self.command().stderr(Stdio::piped()).spawn().unwrap());
        Lines::of(process.0.stderr.take().unwrap()).expect("serves peers");
        process
    }

    fn handle(&self) -> Option<Handle> {
        Handle::of_listed(self.pid, &self.data_dir)
    }
}
