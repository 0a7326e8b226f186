//! The log since the last compaction, in memory, where `raft` reads it.

use std::collections::VecDeque;

use kedge_ledger::Seat;
use raft::eraftpb::{self, ConfState, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::translate::{raft_entry, raft_id};
use crate::log::{Entry, LogIndex, Position};

/// What an entry counts for in an append, beside its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 16;

pub(super) struct MemoryLog {
    base: Position,
    entries: VecDeque<Entry>,
}

impl MemoryLog {
    /// Keeps as many of `entries` as follow on from `base`. To lose the rest is to have an old disk.
    pub(super) fn new(base: Position, entries: Vec<Entry>) -> MemoryLog {
        let mut previous = base;
        let follows = |entry: &Entry| {
            entry.position.follows(std::mem::replace(&mut previous, entry.position))
        };
        MemoryLog { base, entries: entries.into_iter().take_while(follows).collect() }
    }

    pub(super) fn base(&self) -> Position {
        self.base
    }

    pub(super) fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |entry| entry.position)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    pub(super) fn get(&self, index: LogIndex) -> Option<&Entry> {
        self.entries.get(self.offset(index.0)?)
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

    /// Replaces everything from the first of `entries` on.
    pub(super) fn splice(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        let kept = self.offset(first.position.index.0).expect("only new entries are replaced");
        self.entries.truncate(kept);
        self.entries.extend(entries.iter().cloned());
    }

    pub(super) fn forget_through(&mut self, index: LogIndex) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.position.index <= index) {
            self.base = entry.position;
        }
    }

    fn offset(&self, index: u64) -> Option<usize> {
        usize::try_from(index.checked_sub(self.base.index.next().0)?).ok()
    }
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
        let fits = |entry: &&Entry| {
            let is_first = bytes == 0;
            bytes += entry.payload.len() as u64 + ENTRY_OVERHEAD_BYTES;
            is_first || bytes <= max_bytes
        };
        let wanted = self.entries.range(start..).take((high - low) as usize);
        Ok(wanted.take_while(fits).cloned().map(raft_entry).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index == self.base.index.0 {
            return Ok(self.base.term.0);
        }
        let offset = self.offset(index).ok_or(StorageError::Compacted)?;
        let entry = self.entries.get(offset).ok_or(StorageError::Unavailable)?;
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
