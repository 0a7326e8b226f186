//! What a node asks of the operating system about itself.

use std::{fs, io, num::NonZeroUsize, os::unix::net::SocketAddr, panic, thread, time::Duration};

pub(crate) use kedge_gateway::thread_cpu_time;
use kedge_host::Lane;
#[cfg(target_os = "linux")]
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::{
    process::{Pid, Resource, Rlimit, getrlimit, setrlimit},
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

/// Raises the limit on open files. A server can have more connections than the customary 1,024.
pub fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}

/// The most connections that clients may have. Half of all descriptors are kept for the disk and
/// for other nodes, whatever the settings say.
pub(crate) fn most_connections() -> u32 {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    u32::try_from(files / 2).unwrap_or(u32::MAX)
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

/// The processors that this thread may run on, where the system tells.
pub(crate) fn allowed() -> Vec<usize> {
    #[cfg(target_os = "linux")]
    if let Ok(set) = sched_getaffinity(None) {
        return (0..CpuSet::MAX_CPU).filter(|&it| set.is_set(it)).collect();
    }
    Vec::new()
}

/// Keeps this thread to `processors`.
pub(crate) fn confine(processors: &[usize]) {
    set_affinity(None, processors);
}

/// Keeps every thread but the prover's to `processors`.
pub(crate) fn confine_others(processors: &[usize]) {
    for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let id = task.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
        let name = fs::read_to_string(task.path().join("comm"));
        if id.is_some() && name.is_ok_and(|name| name.trim_end() != thread_name(Lane::Prove)) {
            set_affinity(id, processors);
        }
    }
}

/// Nothing depends on it, so what fails is ignored.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn set_affinity(thread: Option<Pid>, processors: &[usize]) {
    #[cfg(target_os = "linux")]
    {
        let mut set = CpuSet::new();
        processors.iter().for_each(|&it| set.set(it));
        _ = sched_setaffinity(thread, &set);
    }
}

pub(crate) fn thread_name(lane: Lane) -> String {
    let lane = if lane.is_for_proofs() { Lane::Prove } else { lane };
    format!("{lane:?}").to_lowercase()
}

/// A socket's name that is known to the whole machine, and is in no folder. Only Linux has them.
pub(crate) fn abstract_address(name: &str) -> io::Result<SocketAddr> {
    #[cfg(target_os = "linux")]
    return <SocketAddr as std::os::linux::net::SocketAddrExt>::from_abstract_name(name);
    #[cfg(not(target_os = "linux"))]
    Err(io::Error::new(io::ErrorKind::Unsupported, name))
}

pub(crate) fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// How long this thread has been ready to run with no processor, or zero if the system does not tell.
pub(crate) fn thread_queued_time() -> Duration {
    Duration::from_nanos(number_in("/proc/thread-self/schedstat", 1).unwrap_or(0))
}

/// The time that a hypervisor has taken from all of this machine's processors, or zero if the system
/// does not tell.
pub(crate) fn stolen_time() -> Duration {
    let ticks = number_in("/proc/stat", 8).unwrap_or(0);
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// How many processors [`stolen_time`] is summed over. It is at least one.
pub(crate) fn machine_processors() -> u32 {
    let text = fs::read_to_string("/proc/stat").unwrap_or_default();
    text.lines().skip(1).take_while(|line| line.starts_with("cpu")).count().max(1) as u32
}

/// The word at `index` of a file, as a number.
fn number_in(path: &str, index: usize) -> Option<u64> {
    fs::read_to_string(path).ok()?.split_whitespace().nth(index)?.parse().ok()
}

/// How much memory the process holds, where the system tells.
pub(crate) fn resident_bytes() -> Option<u64> {
    Some(number_in("/proc/self/statm", 1)? * rustix::param::page_size() as u64)
}
