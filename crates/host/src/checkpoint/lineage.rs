//! Keeping the log's [`Lineage`] on the disk, beside the checkpoints that replace its entries.

use std::sync::Arc;

use kedge_committee::{Committee, Lineage};
use kedge_store::{Disk, Result, read_note, write_note};

use crate::kind::Kind;

const FILE: &str = "lineage";

pub(super) struct LineageFile {
    disk: Arc<dyn Disk>,
    /// The file begins with its ledger and committee. Another's would make colleagues refuse us.
    owner: Vec<u8>,
}

/// A lineage that is to be written ahead of a checkpoint, so that no checkpoint lacks its own.
pub(crate) struct LineageNote {
    disk: Arc<dyn Disk>,
    bytes: Vec<u8>,
}

impl LineageFile {
    /// Gives `committee`, which has just started, what the file holds.
    pub(super) fn open(
        kind: &Kind,
        disk: Arc<dyn Disk>,
        committee: &mut Committee,
    ) -> Result<Self> {
        let file = Self::of(kind, disk);
        committee.recall_lineage(file.read()?.unwrap_or_default());
        Ok(file)
    }

    pub(super) fn note(&self, lineage: &Lineage) -> LineageNote {
        let mut bytes = self.owner.clone();
        borsh::to_writer(&mut bytes, lineage).expect("writing to memory cannot fail");
        LineageNote { disk: self.disk.clone(), bytes }
    }

    fn of(kind: &Kind, disk: Arc<dyn Disk>) -> Self {
        let owner = borsh::to_vec(&(kind.genesis.id(), kind.shard));
        Self { disk, owner: owner.expect("writing to memory cannot fail") }
    }

    fn read(&self) -> Result<Option<Lineage>> {
        let bytes = read_note(&*self.disk, FILE)?.unwrap_or_default();
        Ok(bytes.strip_prefix(&self.owner[..]).and_then(|rest| borsh::from_slice(rest).ok()))
    }
}

impl LineageNote {
    /// Replaces the file, unless it says the same already.
    pub(super) fn write(&self) -> Result<()> {
        match read_note(&*self.disk, FILE) {
            Ok(Some(kept)) if kept == self.bytes => Ok(()),
            _ => write_note(&*self.disk, FILE, &self.bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::{Setup, shard};
    use kedge_store::MemoryDisk;

    use super::*;

    #[test]
    fn the_file_of_another_committee_or_ledger_counts_as_missing() {
        let disk = MemoryDisk::new();
        let file = |balance, shard| {
            let genesis = Setup::new(2, [balance; 4]).build().genesis.into();
            LineageFile::of(&Kind { genesis, shard }, disk.shared())
        };
        let lineage: Lineage = borsh::from_slice(&[&[1, 0, 0, 0][..], &[1; 16]].concat()).unwrap();
        file(100, Some(shard(0))).note(&lineage).write().unwrap();

        assert_eq!(file(100, Some(shard(0))).read().unwrap(), Some(lineage));
        for other in [file(100, Some(shard(1))), file(100, None), file(101, Some(shard(0)))] {
            assert_eq!(other.read().unwrap(), None);
        }
    }
}
