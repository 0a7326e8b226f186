//! The limits that Linux's control groups put on this process, as in a container or a systemd unit.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kedge_service::{Counter, Status};

/// Where the system mounts the control groups.
const ROOT: &str = "/sys/fs/cgroup";

/// The tightest limits of the process's groups and of all their parents.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Limits {
    pub(crate) memory_bytes: Option<u64>,
    /// The quota of CPU time, which need not be a whole number of processors.
    pub(crate) processors: Option<f64>,
}

impl Limits {
    /// Reads them. A system that has no control groups has no limits.
    pub(crate) fn read() -> Self {
        let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        Self::under(Path::new(ROOT), &membership)
    }

    /// Raises an alarm if the system would kill the process before it has used its budget.
    pub(crate) fn report(self, status: &mut Status) {
        status.alarms.extend(self.memory_alarm(status.counters.get(Counter::ProcessBudgetBytes)));
    }

    fn memory_alarm(self, budget_bytes: u64) -> Option<String> {
        let limit_bytes = self.memory_bytes.filter(|&limit| limit < budget_bytes)?;
        Some(format!(
            "its cgroup allows {} MB of memory, and it may need {} MB; raise the limit",
            limit_bytes / 1_000_000,
            budget_bytes.div_ceil(1_000_000),
        ))
    }

    fn under(root: &Path, membership: &str) -> Self {
        let folders = Vec::from_iter(membership.lines().flat_map(|line| folders_of(root, line)));
        Self {
            memory_bytes: folders.iter().filter_map(|it| memory_bytes(it)).min(),
            processors: folders.iter().filter_map(|it| processors(it)).reduce(f64::min),
        }
    }
}

/// The folders of a group and its parents, from a line `ID:CONTROLLERS:/PATH`. Version 2 names no
/// controllers, and version 1 has a tree for each set of them.
fn folders_of(root: &Path, line: &str) -> Vec<PathBuf> {
    let mut fields = line.splitn(3, ':').skip(1);
    let (Some(controllers), Some(path)) = (fields.next(), fields.next()) else { return Vec::new() };
    let groups = Path::new(path.trim_start_matches('/')).ancestors();
    groups.map(|group| root.join(controllers).join(group)).collect()
}

fn memory_bytes(folder: &Path) -> Option<u64> {
    number(folder, "memory.max", 0).or_else(|| number(folder, "memory.limit_in_bytes", 0))
}

fn processors(folder: &Path) -> Option<f64> {
    let quota = number(folder, "cpu.max", 0).or_else(|| number(folder, "cpu.cfs_quota_us", 0))?;
    let period = number(folder, "cpu.max", 1).or_else(|| number(folder, "cpu.cfs_period_us", 0))?;
    Some(quota as f64 / period as f64)
}

/// The `nth` word of a file. `max` and `-1`, which mean that there is no limit, give nothing.
fn number(folder: &Path, file: &str, nth: usize) -> Option<u64> {
    fs::read_to_string(folder.join(file)).ok()?.split_whitespace().nth(nth)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limits(membership: &str, files: &[(&str, &str)]) -> Limits {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        Limits::under(root.path(), membership)
    }

    #[test]
    fn the_tightest_limit_of_a_group_and_its_parents_counts_in_either_version() {
        let expected = Limits { memory_bytes: Some(200_000_000), processors: Some(1.5) };
        let second = [
            ("a/memory.max", "200000000\n"),
            ("a/cpu.max", "max 100000\n"),
            ("a/b/memory.max", "900000000\n"),
            ("a/b/cpu.max", "150000 100000\n"),
            ("a/c/memory.max", "1\n"),
        ];
        assert_eq!(limits("0::/a/b\n", &second), expected);
        let first = [
            ("memory/memory.limit_in_bytes", "200000000\n"),
            ("cpu,cpuacct/cpu.cfs_quota_us", "-1\n"),
            ("cpu,cpuacct/a/cpu.cfs_quota_us", "150000\n"),
            ("cpu,cpuacct/a/cpu.cfs_period_us", "100000\n"),
        ];
        assert_eq!(limits("5:memory:/a\n3:cpu,cpuacct:/a\n", &first), expected);
        assert_eq!(limits("0::/\n", &[("memory.max", "max\n")]), Limits::default());
    }

    #[test]
    fn only_a_limit_below_the_budget_raises_an_alarm() {
        let limits = Limits { memory_bytes: Some(200_000_000), processors: None };
        assert_eq!(limits.memory_alarm(200_000_000), None);
        assert!(limits.memory_alarm(300_000_000).unwrap().contains("200 MB of memory"));
        assert_eq!(Limits::default().memory_alarm(u64::MAX), None);
    }
}
