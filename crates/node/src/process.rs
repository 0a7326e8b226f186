//! What a node asks of the operating system about itself.

use std::{fs, panic, time::Duration};

use rustix::{
    process::{Resource, Rlimit, getrlimit, setrlimit},
    time::{ClockId, clock_gettime},
};

/// A panic means a broken invariant, and no other thread may carry on from that.
pub(crate) fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// A main member of a large ledger has more connections than the customary 1,024 files.
pub(crate) fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}

/// Lowers this thread's priority, but only a little. A processor that runs a thread of the lowest
/// priority counts as idle, so every message would be handled there, at the proof's expense, while
/// the other one really was idle. Only Linux gives each thread a priority of its own.
pub(crate) fn give_way() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(5) {
        tracing::warn!("cannot lower the prover's priority, so proofs will delay replies: {error}");
    }
}

pub(crate) fn thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

pub(crate) fn cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

/// How much memory the process holds, where the system tells.
pub(crate) fn resident_bytes() -> Option<u64> {
    let pages: u64 =
        fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
