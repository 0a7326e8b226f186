//! Keeping the log's [`Lineage`] on the disk, beside the checkpoints that replace its entries.

use std::sync::Arc;

use kedge_committee::{Committee, Lineage};
use kedge_store::{Disk, Result, read_note, write_note};

const FILE: &str = "lineage";

pub(super) struct LineageFile(Arc<dyn Disk>);

/// A lineage that is to be written ahead of a checkpoint, so that no checkpoint lacks its own.
pub(super) struct LineageNote {
    disk: Arc<dyn Disk>,
    lineage: Lineage,
}

impl LineageFile {
    /// Gives `committee`, which has just started, what the file holds.
    pub(super) fn open(disk: Arc<dyn Disk>, committee: &mut Committee) -> Result<Self> {
        let note = read_note(&*disk, FILE)?.and_then(|bytes| borsh::from_slice(&bytes).ok());
        committee.recall_lineage(note.unwrap_or_default());
        Ok(Self(disk))
    }

    pub(super) fn note(&self, lineage: &Lineage) -> LineageNote {
        LineageNote { disk: self.0.clone(), lineage: lineage.clone() }
    }
}

impl LineageNote {
    /// Replaces the file, unless it says the same already.
    pub(super) fn write(&self) -> Result<()> {
        let bytes = borsh::to_vec(&self.lineage).expect("writing to memory cannot fail");
        match read_note(&*self.disk, FILE) {
            Ok(Some(kept)) if kept == bytes => Ok(()),
            _ => write_note(&*self.disk, FILE, &bytes),
        }
    }
}
