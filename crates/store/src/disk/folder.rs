//! A real folder, locked for one process and marked with its owner.
//!
//! Every file is reached through the descriptor that holds the lock, and never through the path. So
//! nothing is written into another folder that takes the path, and nothing is missed while the path
//! leads nowhere.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;

use super::{Disk, DiskFile, FileId, Identity, identity};
use crate::error::About;
use crate::migration::newest_format_version;
use crate::{
    FORMAT_VERSION, KeptNotes, OLDEST_FORMAT_VERSION, Result, StoreError, archive, checkpoints, log,
};

const MAX_OWNER_BYTES: usize = 1024;
/// With fewer free inodes than this, a disk is full. They are for the work that is already accepted.
const RESERVE_INODES: u64 = 64;

/// A folder of the file system. It stays locked until this is dropped, or the process ends.
#[derive(Debug)]
pub struct FolderDisk {
    path: PathBuf,
    folder: File,
    is_writable: bool,
    /// Whom it was opened for, and the version that it had then.
    identity: Identity,
    notes: KeptNotes,
}

impl FolderDisk {
    /// Opens the folder, making it if need be, for `owner`: one line that names a node and its
    /// ledger. A folder that is in use, another's, or in an unknown format is refused and left
    /// exactly as it was. One of an earlier release stays so until it is [raised](crate::raise).
    pub fn open(path: impl AsRef<Path>, owner: &str) -> Result<Self> {
        if owner.len() > MAX_OWNER_BYTES || owner.contains('\n') {
            return Err(StoreError::Refused { what: "an owner that is not one short line" });
        }
        let path = path.as_ref();
        let mut disk = Self::new(path, lock_folder(path)?, owner);
        disk.identity.version = disk.check_identity()?;
        disk.is_writable = true;
        disk.identity.write(&disk).map_err(|error| error.within(path))?;
        Ok(disk)
    }

    /// Opens the existing folder of `owner` only to read it, and without its lock. So a running node
    /// may be changing it.
    pub fn open_read_only(path: &Path, owner: &str) -> Result<Self> {
        require_identity(path)?;
        let mut disk = Self::new(path, File::open(path).about(&path.display().to_string())?, owner);
        disk.identity.version = disk.check_identity()?;
        Ok(disk)
    }

    /// Opens a folder that exists, whoever owns it, and gives that owner. Its files open only to be read.
    pub(crate) fn open_as_found(path: &Path) -> Result<(Self, String)> {
        require_identity(path)?;
        let mut disk = Self::new(path, lock_folder(path)?, "");
        let illegible = io::Error::other("its identity file is not legible");
        disk.identity =
            disk.read_identity()?.ok_or(illegible).about(&path.display().to_string())?;
        disk.check_identity()?;
        let owner = disk.identity.owner.clone();
        Ok((disk, owner))
    }

    fn new(path: &Path, folder: File, owner: &str) -> Self {
        let identity = Identity { version: FORMAT_VERSION, owner: owner.to_owned() };
        let notes = KeptNotes::default();
        Self { path: path.to_owned(), folder, is_writable: false, identity, notes }
    }

    /// The version of the folder's format when it was opened.
    pub fn found_version(&self) -> u32 {
        self.identity.version
    }

    /// Where the folder is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    fn open_with(&self, name: &str, flags: OFlags) -> io::Result<Arc<dyn DiskFile>> {
        let mode = Mode::from_raw_mode(0o666);
        let open = || rustix::fs::openat(&self.folder, name, flags | OFlags::CLOEXEC, mode);
        Ok(Arc::new(FolderFile(rustix::io::retry_on_intr(open)?.into())))
    }

    fn stat(&self, name: &str) -> io::Result<Option<Stat>> {
        match rustix::fs::statat(&self.folder, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    fn read_identity(&self) -> Result<Option<Identity>> {
        Identity::read(self, &self.identity.owner).about(&self.path.display().to_string())
    }

    /// Gives the folder's version, if it is its owner's to use.
    fn check_identity(&self) -> Result<u32> {
        self.judge(self.read_identity()?)
    }

    fn judge(&self, found: Option<Identity>) -> Result<u32> {
        let (folder, expected) = (self.path.clone(), self.identity.owner.clone());
        match found {
            Some(Identity { version: found, .. }) if found < OLDEST_FORMAT_VERSION => {
                Err(StoreError::TooOld { folder, found })
            }
            Some(Identity { version: found, .. }) if found > newest_format_version() => {
                Err(StoreError::TooNew { folder, found })
            }
            Some(Identity { owner: found, .. }) if found != expected => {
                Err(StoreError::WrongOwner { folder, found, expected })
            }
            Some(identity) => Ok(identity.version),
            None if self.holds_data()? => Err(StoreError::Unidentified { folder }),
            None => Ok(FORMAT_VERSION),
        }
    }

    fn holds_data(&self) -> Result<bool> {
        let prefixes = [log::PREFIX, checkpoints::PREFIX, archive::PREFIX];
        let names = self.list().about(&self.path.display().to_string())?;
        Ok(names.iter().any(|name| prefixes.iter().any(|prefix| name.starts_with(prefix))))
    }
}

impl Drop for FolderDisk {
    /// Closing would not end the lock while a child that another thread is starting has the descriptor.
    fn drop(&mut self) {
        drop(self.folder.unlock());
    }
}

/// Makes the folder if need be, and locks it for as long as the result is kept.
fn lock_folder(path: &Path) -> Result<File> {
    let shown = path.display().to_string();
    let folder = create_folder(path).and_then(|()| File::open(path)).about(&shown)?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => Err(StoreError::InUse { folder: path.to_owned() }),
        Err(TryLockError::Error(error)) => Err(StoreError::io(&shown, error)),
    }
}

/// Makes a folder and its missing parents durably: a loss of power must not take a whole disk.
fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

fn require_identity(folder: &Path) -> Result<()> {
    let path = folder.join(identity::FILE);
    fs::metadata(&path).map(drop).about(&path.display().to_string())
}

impl Disk for FolderDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(&self.folder)? {
            let entry = entry?;
            let Ok(name) = entry.file_name().to_str() else { continue };
            let file_type = match entry.file_type() {
                FileType::Unknown => self.stat(name)?.map(|it| FileType::from_raw_mode(it.st_mode)),
                known => Some(known),
            };
            if file_type == Some(FileType::RegularFile) {
                names.push(name.to_owned());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(name, if self.is_writable { OFlags::RDWR } else { OFlags::RDONLY })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.folder, from, &self.folder, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.folder, name, AtFlags::empty())?)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn id_of(&self, name: &str) -> io::Result<Option<FileId>> {
        Ok(self.stat(name)?.as_ref().map(id_in))
    }

    fn kept_notes(&self) -> Option<&KeptNotes> {
        Some(&self.notes)
    }

    fn check_owner(&self) -> Result<()> {
        match self.judge(self.read_identity().unwrap_or_default()) {
            Err(StoreError::Unidentified { .. }) => Ok(()),
            checked => checked.map(drop),
        }
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let volume = rustix::fs::fstatvfs(&self.folder)?;
        let free_bytes = volume.f_bavail.saturating_mul(volume.f_frsize);
        Ok(if lacks_inodes(volume.f_favail, volume.f_files) { 0 } else { free_bytes })
    }

    fn is_in_place(&self) -> io::Result<bool> {
        match rustix::fs::stat(&self.path) {
            Err(Errno::NOENT | Errno::NOTDIR) => Ok(false),
            found => Ok(id_in(&found?) == id_in(&rustix::fs::fstat(&self.folder)?)),
        }
    }
}

/// A file system that makes inodes as it needs them, such as btrfs, says that it has none at all.
pub(super) fn lacks_inodes(free: u64, total: u64) -> bool {
    total > 0 && free < RESERVE_INODES
}

#[allow(clippy::unnecessary_cast, reason = "the types differ from system to system")]
fn id_in(stat: &Stat) -> FileId {
    FileId(stat.st_dev as u64, stat.st_ino as u64)
}

struct FolderFile(File);

impl DiskFile for FolderFile {
    fn id(&self) -> io::Result<FileId> {
        Ok(id_in(&rustix::fs::fstat(&self.0)?))
    }

    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn set_len(&self, size_bytes: u64) -> io::Result<()> {
        self.0.set_len(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn release_cache(&self, range: std::ops::Range<u64>) {
        if let Some(length) = std::num::NonZeroU64::new(range.end - range.start) {
            // Advice that is not taken costs only memory.
            let advice = rustix::fs::Advice::DontNeed;
            let _ = rustix::fs::fadvise(&self.0, range.start, Some(length), advice);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_free_once_it_is_dropped_though_its_descriptor_has_a_copy() {
        let path = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(path.path(), "node").unwrap();
        let _inherited = disk.folder.try_clone().unwrap();
        assert!(matches!(FolderDisk::open(path.path(), "node"), Err(StoreError::InUse { .. })));
        drop(disk);
        FolderDisk::open(path.path(), "node").unwrap();
    }
}
