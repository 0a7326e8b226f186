//! The log since the last compaction, in memory, where `raft` reads it.

use std::collections::VecDeque;

use kedge_ledger::Seat;
use raft::eraftpb::{self, ConfState, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::translate::{raft_entry, raft_id};
use crate::checksum::Checksum;
use crate::log::{Entry, LogIndex, Position};

/// What an entry counts for in an append, beside its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 16;

pub(super) struct MemoryLog {
    base: Position,
    entries: VecDeque<(Entry, Checksum)>,
}

impl MemoryLog {
    /// Keeps as many of `entries` as follow on from `base`. To lose the rest is to have an old disk.
    pub(super) fn new(base: Position, entries: Vec<Entry>) -> MemoryLog {
        let mut previous = base;
        let follows = |entry: &Entry| {
            entry.position.follows(std::mem::replace(&mut previous, entry.position))
        };
        let with_checksum = |entry: Entry| {
            let checksum = Checksum::of(&entry.payload);
            (entry, checksum)
        };
        let entries = entries.into_iter().take_while(follows).map(with_checksum).collect();
        MemoryLog { base, entries }
    }

    pub(super) fn base(&self) -> Position {
        self.base
    }

    pub(super) fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |(entry, _)| entry.position)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().map(|(entry, _)| entry)
    }

    fn get(&self, index: LogIndex) -> Option<&Entry> {
        Some(&self.entries.get(self.offset(index.0)?)?.0)
    }

    /// An entry that is about to be used or passed on.
    pub(super) fn checked(&self, index: LogIndex) -> Option<(Entry, Checksum)> {
        self.entries.get(self.offset(index.0)?).map(checked)
    }

    /// What the entries from `index` on count for in an append. Counting stops at `enough`.
    pub(super) fn bytes_from(&self, index: u64, enough: u64) -> u64 {
        let (mut bytes, mut entries) = (0, (index..).map_while(|it| self.get(LogIndex(it))));
        while bytes < enough
            && let Some(entry) = entries.next()
        {
            bytes += entry.payload.len() as u64 + ENTRY_OVERHEAD_BYTES;
        }
        bytes
    }

    /// Replaces everything from the first of `entries` on. They are checked, as the disk is next.
    pub(super) fn splice(&mut self, entries: &[(Entry, Checksum)]) {
        let Some((first, _)) = entries.first() else { return };
        let kept = self.offset(first.position.index.0).expect("only new entries are replaced");
        self.entries.truncate(kept);
        self.entries.extend(entries.iter().map(checked));
    }

    pub(super) fn forget_through(&mut self, index: LogIndex) {
        while let Some((entry, _)) = self.entries.pop_front_if(|it| it.0.position.index <= index) {
            self.base = entry.position;
        }
    }

    fn offset(&self, index: u64) -> Option<usize> {
        usize::try_from(index.checked_sub(self.base.index.next().0)?).ok()
    }
}

fn checked((entry, checksum): &(Entry, Checksum)) -> (Entry, Checksum) {
    checksum.assert_matches(&entry.payload);
    (entry.clone(), *checksum)
}

impl Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let voters = ConfState::from((Seat::ALL.map(raft_id), []));
        Ok(RaftState::new(HardState::default(), voters))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let start = self.offset(low).ok_or(StorageError::Compacted)?;
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let mut bytes = 0;
        let fits = |(entry, _): &&(Entry, Checksum)| {
            let is_first = bytes == 0;
            bytes += entry.payload.len() as u64 + ENTRY_OVERHEAD_BYTES;
            is_first || bytes <= max_bytes
        };
        let wanted = self.entries.range(start..).take((high - low) as usize);
        Ok(wanted.take_while(fits).map(checked).map(raft_entry).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index == self.base.index.0 {
            return Ok(self.base.term.0);
        }
        let offset = self.offset(index).ok_or(StorageError::Compacted)?;
        let (entry, _) = self.entries.get(offset).ok_or(StorageError::Unavailable)?;
        Ok(entry.position.term.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index.next().0)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index.0)
    }

    /// Checkpoints travel outside Raft, so it never gets a snapshot to send.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use bytes::Bytes;

    use super::*;
    use crate::term::Term;

    #[test]
    fn an_entry_that_has_changed_in_memory_is_not_executed_sent_or_written() {
        let position = Position { term: Term(1), index: LogIndex(1) };
        let uses: [fn(&mut MemoryLog); 3] = [
            |log| drop(log.checked(LogIndex(1))),
            |log| drop(log.entries(1, 2, None, GetEntriesContext::empty(false))),
            |log| log.splice(&[log.entries[0].clone()]),
        ];
        for using in uses {
            let entry = Entry { position, payload: Bytes::from_static(b"pay 1") };
            let mut log = MemoryLog::new(Position::default(), vec![entry]);
            using(&mut log);
            log.entries[0].0.payload = Bytes::from_static(b"pay 9");
            assert!(catch_unwind(AssertUnwindSafe(|| using(&mut log))).is_err());
        }
    }
}
