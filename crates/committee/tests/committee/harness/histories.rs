//! What must hold even past the limit, where a committee can have several histories.

use std::collections::BTreeMap;

use kedge_committee::{BootId, Entry, Position, Term};

#[derive(Default)]
pub(crate) struct Histories {
    entries: BTreeMap<Position, Entry>,
    leaders: BTreeMap<Term, BootId>,
}

impl Histories {
    pub(super) fn sync(&mut self, entries: &[Entry]) {
        for entry in entries {
            let first = self.entries.entry(entry.position).or_insert_with(|| entry.clone());
            assert_eq!(first, entry, "one position names two entries");
        }
    }

    pub(super) fn lead(&mut self, term: Term, boot: BootId) {
        assert_eq!(*self.leaders.entry(term).or_insert(boot), boot, "a term was used twice");
    }

    /// How many times an election was won again.
    pub(crate) fn repeated_elections(&self) -> usize {
        let numbers = Vec::from_iter(self.leaders.keys().map(|term| term.number()));
        numbers.windows(2).filter(|pair| pair[0] == pair[1]).count()
    }
}
