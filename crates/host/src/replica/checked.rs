//! Keeping on the disk how far a shard's member has checked its log. [`Flawless`] says why.

use std::sync::Arc;

use kedge_committee::Entry;
use kedge_shard::Flawless;
use kedge_store::{Disk, read_note, write_note};

use crate::{Lane, effect::Outlet, job::DiskOutcome};

const FILE: &str = "checked";
/// The note is not worth a sync for fewer entries than this.
const MIN_ENTRIES: u64 = 16;

pub(crate) struct CheckedNote {
    disk: Arc<dyn Disk>,
    kept: Flawless,
}

impl CheckedNote {
    /// A note counts only if `log`, as it was read from the same disk, holds the entry that it ends at.
    pub(super) fn open(disk: Arc<dyn Disk>, log: &[Entry]) -> Self {
        // Without the note the log is only checked again, so a read that fails is no error.
        let note =
            read_note(&*disk, FILE).ok().flatten().and_then(|bytes| borsh::from_slice(&bytes).ok());
        let is_of_log = |run: &Flawless| log.iter().any(|entry| entry.position == run.through);
        Self { kept: note.filter(is_of_log).unwrap_or_default(), disk }
    }

    pub(crate) fn kept(&self) -> Flawless {
        self.kept
    }

    /// Replaces the note, if `run` goes further.
    pub(crate) fn keep(&mut self, outlet: &mut Outlet, run: Flawless) {
        if run.through.index.0.saturating_sub(self.kept.through.index.0) < MIN_ENTRIES {
            return;
        }
        self.kept = run;
        let disk = self.disk.clone();
        let bytes = borsh::to_vec(&run).expect("writing to memory cannot fail");
        outlet.run(Lane::Archive, move |_| {
            DiskOutcome::Noted(write_note(&*disk, FILE, &bytes)).into()
        });
    }
}

#[cfg(test)]
mod tests {
    use kedge_committee::{LogIndex, Position, Term};
    use kedge_store::MemoryDisk;

    use super::*;

    #[test]
    fn a_note_counts_only_beside_the_log_that_it_was_written_for() {
        let at = |term, index| Position { term: Term(term), index: LogIndex(index) };
        let (disk, run) =
            (MemoryDisk::default(), Flawless { after: LogIndex(1), through: at(2, 7) });
        write_note(&disk, FILE, &borsh::to_vec(&run).unwrap()).unwrap();
        let kept = |position| {
            let log = [Entry { position, payload: Default::default() }];
            CheckedNote::open(Arc::new(disk.clone()), &log).kept()
        };
        assert_eq!(kept(at(2, 7)), run);
        assert_eq!([kept(at(2, 6)), kept(at(3, 7))], [Flawless::default(); 2]);
    }
}
