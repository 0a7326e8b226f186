//! Bringing a data folder of an earlier release to this build's format.
//!
//! | Version | What is new |
//! |---|---|
//! | 6 | It is the first release's. |
//! | 7 | Files and log entries that version 6 cannot read may appear. |
//! | 8 and up | The node has been [raised](raise) by a level for each. |
//!
//! The identity is raised first. From then on the earlier build refuses the folder, so it never sees
//! one that is half migrated. Nothing records that a migration has ended: every step runs at every
//! start, and does nothing if the files that it replaces are gone. So a start that is cut short at
//! any write is finished by the next.

use kedge_ledger::Level;

use crate::{Disk, Result, disk::Identity, error::About};

/// The version of a migrated or new data folder, until its node is [raised](raise).
pub const FORMAT_VERSION: u32 = 7;
/// The oldest version that it can migrate.
pub const OLDEST_FORMAT_VERSION: u32 = 6;

/// The newest version that this build can open.
pub(crate) fn newest_format_version() -> u32 {
    version_of(Level::highest())
}

/// Migrates the folder of `owner`, before any store is opened on it, and gives the level that it
/// has. There is no way back.
///
/// Payments wait for this, so no step may take longer for a longer history.
pub fn migrate(disk: &dyn Disk, owner: &str) -> Result<Level> {
    let found = Identity::read(disk, owner).about("the data folder")?;
    let steps = found.map_or(0, |it| it.version.saturating_sub(FORMAT_VERSION));
    let level = Level::after(steps.try_into().unwrap_or(u8::MAX));
    raise(disk, owner, level)?;
    Ok(level)
}

/// Durably marks the folder of `owner`, so that every build without `level` refuses it.
pub fn raise(disk: &dyn Disk, owner: &str, level: Level) -> Result<()> {
    Identity { version: version_of(level), owner: owner.to_owned() }.write(disk)
}

fn version_of(level: Level) -> u32 {
    FORMAT_VERSION + u32::from(level.steps())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{
        FolderDisk, MemoryDisk, mend_notes,
        testing::{lose_power_at_every_operation, plant},
    };

    const OWNER: &str = "node 1";
    const OLD_IDENTITY: &str = "fea37fbe 6 node 1\nfea37fbe 6 node 1\n";

    fn old_disk() -> MemoryDisk {
        let disk = MemoryDisk::with_sector_bytes(8);
        plant(&disk, "identity", OLD_IDENTITY.as_bytes());
        disk
    }

    fn version(disk: &dyn Disk) -> u32 {
        Identity::read(disk, OWNER).unwrap().unwrap().version
    }

    #[test]
    fn a_loss_of_power_at_any_write_leaves_a_legible_identity_and_the_next_start_finishes() {
        let story = |disk: &MemoryDisk| migrate(disk, OWNER).is_ok();
        lose_power_at_every_operation(&old_disk(), story, |disk, has_ended| {
            assert!(version(disk) == 7 || (version(disk) == 6 && !has_ended));
            migrate(disk, OWNER).unwrap();
            assert_eq!(version(&disk.fork()), 7);
        });
    }

    #[test]
    fn a_start_never_lowers_a_level_that_was_raised() {
        let (disk, next) = (old_disk(), Level::after(1));
        assert_eq!(migrate(&disk, OWNER).unwrap(), Level::BASE);
        let story = |disk: &MemoryDisk| raise(disk, OWNER, next).is_ok();
        lose_power_at_every_operation(&disk, story, |disk, is_raised| {
            let level = migrate(disk, OWNER).unwrap();
            assert!(level == next || (level == Level::BASE && !is_raised));
            assert_eq!(version(&disk.fork()), if level == next { 8 } else { 7 });
        });
    }

    #[test]
    fn a_raised_identity_that_a_crash_left_unsynced_is_made_durable() {
        for operations in 0..12 {
            let disk = old_disk();
            disk.fail_after(operations);
            _ = migrate(&disk, OWNER);
            disk.crash();
            migrate(&disk, OWNER).unwrap();
            assert_eq!(version(&disk.fork()), 7);
        }
    }

    #[test]
    fn a_full_disk_keeps_its_old_version_and_a_migrated_one_needs_no_room() {
        let disk = old_disk();
        disk.set_capacity(Some(disk.used_bytes()));
        assert!(matches!(migrate(&disk, OWNER), Err(crate::StoreError::Full { .. })));
        assert_eq!(version(&disk), 6);
        disk.set_capacity(None);
        migrate(&disk, OWNER).unwrap();
        disk.set_capacity(Some(disk.used_bytes()));
        migrate(&disk, OWNER).unwrap();
    }

    #[test]
    fn opening_alone_migrates_nothing_and_an_old_identity_does_not_come_back() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("identity");
        fs::write(&path, OLD_IDENTITY.replacen("node", "nose", 1)).unwrap();
        let disk = FolderDisk::open(&folder, OWNER).unwrap();
        assert_eq!((disk.found_version(), &*fs::read_to_string(&path).unwrap()), (6, OLD_IDENTITY));

        migrate(&disk, OWNER).unwrap();
        assert_eq!(mend_notes(&disk).unwrap(), [""; 0]);
        fs::write(&path, OLD_IDENTITY).unwrap();
        assert_eq!(mend_notes(&disk).unwrap(), ["identity"]);
        assert_eq!(version(&disk), 7);
    }
}
