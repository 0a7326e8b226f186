//! How much memory a shard's member should need. `docs/reference/limits.md` explains each term.

use kedge_shard::Footprint;

use crate::Settings;

/// An account that is numbered in sequence and its hashes, and the copy that a whole checkpoint
/// holds. Between those, that room is for the changes since the last checkpoint.
const ACCOUNT_BYTES: u64 = 130 + 60;
/// An order or a credit whose block is not yet archived: its input, record and entry in the log, its
/// part of the witness, and the copies that are made to prove it.
const OPERATION_BYTES: u64 = 1500;
/// The tables that have a line for each bucket.
const TABLE_BYTES: u64 = 8 << 20;
/// What the index's merges have read ahead, or have yet to write.
const MERGE_BYTES: u64 = 8 << 20;
/// Code, stacks, the buffers of connections, and the pages that each thread has begun to fill.
const PROCESS_BYTES: u64 = 56 << 20;
/// What the allocator may keep beyond what is in use.
const ALLOCATOR_PERCENT: u64 = 25;

/// The most that a member's host should have allocated.
pub fn host_budget(settings: &Settings, footprint: Footprint) -> u64 {
    sum([
        TABLE_BYTES,
        footprint.accounts.saturating_mul(ACCOUNT_BYTES),
        footprint.operations.saturating_mul(OPERATION_BYTES),
        footprint.index_bytes,
        settings.disk.checkpoint_log_bytes.saturating_mul(2),
    ])
}

/// The most that its process should have resident.
pub fn process_budget(settings: &Settings, footprint: Footprint) -> u64 {
    // The index has two tables.
    let memtables = settings.store.index_memtable_bytes.saturating_mul(2);
    let heap = sum([host_budget(settings, footprint), memtables, MERGE_BYTES]);
    sum([heap, (heap / 100).saturating_mul(ALLOCATOR_PERCENT), PROCESS_BYTES])
}

/// What is added to that, once catching up has taken so much: log that a leader has kept for a
/// follower, or a checkpoint that has been fetched. The index's filters are added likewise, as they grow.
pub(crate) fn catch_up_budget(bytes: u64) -> u64 {
    bytes.saturating_add((bytes / 100).saturating_mul(ALLOCATOR_PERCENT))
}

fn sum<const N: usize>(terms: [u64; N]) -> u64 {
    terms.into_iter().fold(0, u64::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_the_target_the_budget_is_within_400_mb_until_the_shard_refuses_orders() {
        let settings = Settings::default();
        let longest_ms =
            settings.limits.unanchored_ms + settings.proof.cpu_ms + settings.block.interval_ms;
        // Three in ten of 3,125 payments a second are also credits.
        let operations = 3125 * 13 / 10 * u64::from(longest_ms) / 1000;
        let budget =
            process_budget(&settings, Footprint { accounts: 625_000, operations, index_bytes: 0 });
        assert!(budget <= 400_000_000, "{budget}");
    }

    /// A member takes many minutes to get there, so this goes by the record of long runs.
    /// The first of them is from before the fix of PR1.
    #[test]
    fn the_budget_covers_what_members_held_under_proofs_of_four_seconds() {
        let record = include_str!("../../../journal/runs/results/memory.jsonl");
        let peaks = record.lines().skip(1).flat_map(|run| {
            let (_, last) = run.rsplit_once(r#""peak_mb": ["#).unwrap();
            last.split_once(']').unwrap().0.split(", ")
        });
        let peak_mb = peaks.map(|it| it.parse::<u64>().unwrap()).max().unwrap();

        // A block is in memory for its interval, its proof and its anchoring: 5.5 s at most.
        let footprint =
            Footprint { accounts: 625_000, operations: 3125 * 13 / 10 * 55 / 10, index_bytes: 0 };
        let budget_mb = process_budget(&Settings::default(), footprint) / 1_000_000;
        assert!(peak_mb <= budget_mb, "{peak_mb} MB were resident, of a budget of {budget_mb}");
    }
}
