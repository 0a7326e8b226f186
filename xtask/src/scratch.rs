//! A folder in memory for the ledgers of tests that inject no faults of a disk.
//!
//! Dozens of ledgers sync thousands of times a second. On one disk, beside the compilers, each then
//! waits for all the others.

use std::path::Path;

use rustix::fs::{StatVfsMountFlags, statvfs};
use tempfile::TempDir;

const MEMORY: &str = "/dev/shm";
/// Several times what the ledgers of a run on 32 cores hold at once.
const LEAST_FREE_BYTES: u64 = 32 << 30;

/// A new folder for the step `name`, unless this machine has no room for one. Tests put programs there.
pub(crate) fn in_memory(name: &str) -> Option<TempDir> {
    let room = statvfs(Path::new(MEMORY)).ok()?;
    let is_large = room.f_bavail.saturating_mul(room.f_frsize) >= LEAST_FREE_BYTES;
    if !is_large || room.f_flag.contains(StatVfsMountFlags::NOEXEC) {
        return None;
    }
    tempfile::Builder::new().prefix(&format!("kedge-{name}-")).tempdir_in(MEMORY).ok()
}
