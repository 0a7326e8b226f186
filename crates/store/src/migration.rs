//! The version of a data folder, which keeps a build from opening what it cannot read.
//!
//! | Version | What is new |
//! |---|---|
//! | 6 | It is the oldest that can be migrated. |
//! | 7 and 8 | The node is at level 2 or 3. These must be migrated too. |
//! | 9 and up | The node is at level 4, and at one more for each later version. |
//!
//! A migration only [raises](raise) the identity. From then on the earlier build refuses the folder,
//! so it never sees one that is half changed. Every later step runs at every start, and does nothing
//! if the files that it replaces are gone. So a start that is cut short is finished by the next.

use kedge_ledger::Level;

use crate::{Disk, Result, disk::Identity, error::About};

/// The version of a new or migrated data folder, and the lowest that a node runs on.
pub const FORMAT_VERSION: u32 = version_of(Level::STRICT);
/// The oldest version that can be migrated.
pub const OLDEST_FORMAT_VERSION: u32 = 6;
/// How far a folder's version is above its node's level.
const VERSIONS_ABOVE_LEVEL: u32 = 5;

/// The newest version that this build can open.
pub(crate) fn newest_format_version() -> u32 {
    version_of(Level::highest())
}

/// Durably marks the folder of `owner`, so that every build without `level` refuses it. Gives the
/// folder's level, which is higher if it was raised further before. There is no way back.
pub fn raise(disk: &dyn Disk, owner: &str, level: Level) -> Result<Level> {
    let found = Identity::read(disk, owner).about("the data folder")?;
    let version = found.map_or(0, |it| it.version).max(version_of(level));
    Identity { version, owner: owner.to_owned() }.write(disk)?;
    Ok(Level(version.saturating_sub(VERSIONS_ABOVE_LEVEL).try_into().unwrap_or(u8::MAX)))
}

const fn version_of(level: Level) -> u32 {
    VERSIONS_ABOVE_LEVEL + level.0 as u32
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

    fn migrate(disk: &dyn Disk, owner: &str) -> Result<Level> {
        raise(disk, owner, Level::STRICT)
    }

    fn version(disk: &dyn Disk) -> u32 {
        Identity::read(disk, OWNER).unwrap().unwrap().version
    }

    #[test]
    fn a_loss_of_power_at_any_write_leaves_a_legible_identity_and_the_next_start_finishes() {
        let story = |disk: &MemoryDisk| migrate(disk, OWNER).is_ok();
        lose_power_at_every_operation(&old_disk(), story, |disk, has_ended| {
            assert!(version(disk) == 9 || (version(disk) == 6 && !has_ended));
            migrate(disk, OWNER).unwrap();
            assert_eq!(version(&disk.fork()), 9);
        });
    }

    #[test]
    fn a_start_never_lowers_a_level_that_was_raised() {
        let (disk, next) = (old_disk(), Level::VERSIONED);
        assert_eq!(migrate(&disk, OWNER).unwrap(), Level::STRICT);
        let story = |disk: &MemoryDisk| raise(disk, OWNER, next).is_ok();
        lose_power_at_every_operation(&disk, story, |disk, is_raised| {
            let level = migrate(disk, OWNER).unwrap();
            assert!(level == next || (level == Level::STRICT && !is_raised));
            assert_eq!(version(&disk.fork()), if level == next { 10 } else { 9 });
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
            assert_eq!(version(&disk.fork()), 9);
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
        assert_eq!(version(&disk), 9);
    }
}
