//! What the members have told their applications, checked against the promises as it comes in.

use std::collections::{BTreeMap, BTreeSet};

use kedge_committee::{BootId, Entry, LogIndex, Position, ReadId, Seating, Term};
use kedge_ledger::MAJORITY;

use super::Histories;

#[derive(Default)]
pub(crate) struct Record {
    /// Every entry that any member has handed out.
    pub(crate) committed: Vec<Entry>,
    /// The winner of each election.
    pub(crate) leaders: BTreeMap<u64, BootId>,
    /// Present if any number of seats may be damaged. It takes the place of the promises that then lapse.
    pub(crate) past_the_limit: Option<Histories>,
    /// For each entry, the seats on whose disks it has ever been.
    synced_by: BTreeMap<Position, BTreeSet<usize>>,
    /// For each read, how much had been handed out when it began, and how it has ended.
    reads: Vec<(LogIndex, Option<Ending>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    Served,
    Failed,
}

impl Record {
    pub(crate) fn last_index(&self) -> LogIndex {
        LogIndex(self.committed.len() as u64)
    }

    /// The seating that a checkpoint made here carries.
    pub(crate) fn seating_at(&self, checkpoint: Position) -> Seating {
        let mut entries = self.committed[..checkpoint.index.0 as usize].iter().rev();
        entries.find_map(|entry| Seating::in_payload(&entry.payload)).unwrap_or_default()
    }

    pub(crate) fn sync(&mut self, seat: usize, entries: &[Entry]) {
        self.past_the_limit.iter_mut().for_each(|histories| histories.sync(entries));
        for entry in entries {
            self.synced_by.entry(entry.position).or_default().insert(seat);
        }
    }

    /// A member need not wait for its own disk, but three seats must have synced the entry. Damage is
    /// no excuse here, and neither a checkpoint nor a seat's second machine counts.
    pub(crate) fn commit(&mut self, entry: Entry) {
        let seats = self.synced_by.get(&entry.position).map_or(0, BTreeSet::len);
        assert!(seats >= MAJORITY, "an entry is handed out when only {seats} seats have synced it");
        match self.committed.get(entry.position.index.0 as usize - 1) {
            Some(_) if self.past_the_limit.is_some() => {}
            Some(earlier) => assert_eq!(*earlier, entry, "a committed entry was lost"),
            None => self.committed.push(entry),
        }
    }

    pub(crate) fn lead(&mut self, term: Term, boot: BootId) {
        if let Some(histories) = &mut self.past_the_limit {
            return histories.lead(term, boot);
        }
        let first = *self.leaders.entry(term.number()).or_insert(boot);
        assert_eq!(first, boot, "term {term} has two leaders");
    }

    pub(crate) fn begin_read(&mut self) -> ReadId {
        self.reads.push((self.last_index(), None));
        ReadId(self.reads.len() as u64 - 1)
    }

    pub(crate) fn end_read(&mut self, id: ReadId, served_at: Option<LogIndex>, is_in_doubt: bool) {
        let (at_least, ending) = &mut self.reads[id.0 as usize];
        let is_fresh = served_at.is_none_or(|index| index >= *at_least);
        assert!(is_fresh || (is_in_doubt && self.past_the_limit.is_some()), "a read was stale");
        assert_eq!(*ending, None, "a read ended twice");
        *ending = Some(if served_at.is_some() { Ending::Served } else { Ending::Failed });
    }

    pub(crate) fn ending(&self, id: ReadId) -> Option<Ending> {
        self.reads[id.0 as usize].1
    }
}
