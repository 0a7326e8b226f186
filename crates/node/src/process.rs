//! What a node asks of the operating system about itself.

use std::{fs, num::NonZeroUsize, panic, thread, time::Duration};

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

/// How many processors the node may use.
pub(crate) fn processors() -> NonZeroUsize {
    thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

/// The processor that this thread is on, where the system tells.
pub(crate) fn processor() -> Option<usize> {
    #[cfg(target_os = "linux")]
    return Some(rustix::thread::sched_getcpu());
    #[cfg(not(target_os = "linux"))]
    None
}

/// Lets every other thread run wherever this one may, except on `processor`. Nothing depends on it,
/// so what fails is ignored.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(crate) fn keep_others_off(processor: Option<usize>) {
    #[cfg(target_os = "linux")]
    {
        use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

        let Ok(mut allowed) = sched_getaffinity(None) else { return };
        processor.into_iter().filter(|&it| it < CpuSet::MAX_CPU).for_each(|it| allowed.unset(it));
        let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let ids = tasks.filter_map(|task| Pid::from_raw(task.file_name().to_str()?.parse().ok()?));
        ids.filter(|&id| id != gettid()).for_each(|id| _ = sched_setaffinity(Some(id), &allowed));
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
