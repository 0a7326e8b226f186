//! Keeping the operator's suspension on the disk, since a forced start lasts before any log has that.

use std::sync::Arc;

use kedge_ledger::{Format, Signed, Suspension};
use kedge_store::{Disk, read_note, write_note};

use crate::{Lane, effect::Outlet, job::DiskOutcome};

const FILE: &str = "suspension";

pub(crate) struct SuspensionNote {
    disk: Arc<dyn Disk>,
    holds_word: bool,
}

impl SuspensionNote {
    /// Also gives the word that the disk holds.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
    ) -> kedge_store::Result<(Self, Option<Box<Signed<Suspension>>>)> {
        let bytes = read_note(&*disk, FILE)?;
        let word = bytes.and_then(|it| Signed::<Suspension>::decode(&it).ok()).map(Box::new);
        Ok((Self { disk, holds_word: word.is_some() }, word))
    }

    pub(crate) fn keep(&mut self, outlet: &mut Outlet, word: &Signed<Suspension>) {
        self.holds_word = true;
        self.write(outlet, word.encode());
    }

    /// Empties the note once the suspension is over. A member that restarts applies its log only
    /// when it has a leader, and until then would take the word to be in force.
    pub(crate) fn clear(&mut self, outlet: &mut Outlet) {
        if std::mem::take(&mut self.holds_word) {
            self.write(outlet, Vec::new());
        }
    }

    /// It takes the log's lane, so that it is written before anything that follows from the start.
    fn write(&self, outlet: &mut Outlet, bytes: Vec<u8>) {
        let disk = self.disk.clone();
        outlet.run(Lane::Log, move |_| DiskOutcome::Noted(write_note(&*disk, FILE, &bytes)).into());
    }
}
