//! A disk that holds a checkpoint, a log and a ballot.

use kedge_committee::{Ballot, Durable, Entry, Lineage, Position, Write};

#[derive(Clone, Debug, Default)]
pub(crate) struct Disk {
    pub(crate) checkpoint: Position,
    pub(crate) lineage: Lineage,
    pub(crate) ballot: Ballot,
    /// Whether a member has ever been ready on it. Only the harness knows this.
    pub(crate) has_joined: bool,
    log_starts_after: Position,
    entries: Vec<Entry>,
    committed: Position,
}

impl Disk {
    pub(crate) fn apply(&mut self, write: Write) {
        if let Some(position) = write.reset {
            self.log_starts_after = position;
            self.entries.clear();
        }
        for entry in write.entries {
            let index = entry.position.index;
            self.entries.truncate(self.entries.partition_point(|it| it.position.index < index));
            let last = self.entries.last().map_or(self.log_starts_after, |it| it.position);
            assert_eq!(index, last.index.next(), "a write leaves a gap in the log");
            self.entries.push(entry);
        }
        self.ballot = write.ballot.unwrap_or(self.ballot);
        self.committed = write.committed;
    }

    /// Reads the disk as a start does, dropping a log that does not lead on from the checkpoint.
    pub(crate) fn open(&mut self) -> Durable {
        let base = self.checkpoint;
        if self.log_starts_after != base && !self.has_entry(base) {
            self.entries.clear();
        }
        self.entries.retain(|entry| entry.position.index > base.index);
        self.log_starts_after = base;
        Durable {
            ballot: self.ballot,
            base,
            entries: self.entries.clone(),
            committed: self.committed,
        }
    }

    /// What a start makes of a disk whose newer checkpoints are damaged: the log no longer leads
    /// on from this one's, so its entries are dropped, but the ballot of the `latest` is kept.
    /// The store would also mark it as wiped, which no promise may depend on within the limit.
    pub(crate) fn without_entries(&self, latest: &Disk) -> Disk {
        let (checkpoint, lineage) = (self.checkpoint, latest.lineage.clone());
        Disk { checkpoint, lineage, log_starts_after: checkpoint, entries: Vec::new(), ..*latest }
    }

    /// Whether the committed entry at `position` is here, in the log or in the checkpoint.
    pub(crate) fn holds(&self, position: Position) -> bool {
        position.index <= self.checkpoint.index || self.has_entry(position)
    }

    /// The newest entry here that a write has given as committed, or else genesis.
    pub(crate) fn known_committed(&self) -> Position {
        if self.has_entry(self.committed) { self.committed } else { Position::default() }
    }

    fn has_entry(&self, position: Position) -> bool {
        self.entries.binary_search_by_key(&position, |entry| entry.position).is_ok()
    }
}
