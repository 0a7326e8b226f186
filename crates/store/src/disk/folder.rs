//! A real folder, locked for one process and marked with its owner.
//!
//! The file `identity` holds the line `CHECKSUM VERSION OWNER` twice. It is the one file that peers
//! cannot replace, so flipped bits must not cost it, even if they are in both lines.
//!
//! Every file is reached through the descriptor that holds the lock, and never through the path. So
//! nothing is written into another folder that takes the path, and nothing is missed while the path
//! leads nowhere.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;

use super::{Disk, DiskFile, FileId};
use crate::error::About;
use crate::{KeptNotes, Result, StoreError, archive, checkpoints, frame, log};

/// The version of every format in a data folder.
pub const FORMAT_VERSION: u32 = 6;

const IDENTITY: &str = "identity";
const MAX_OWNER_BYTES: usize = 1024;
const MAX_IDENTITY_BYTES: u64 = 4096;
/// With fewer free inodes than this, a disk is full. They are for the work that is already accepted.
const RESERVE_INODES: u64 = 64;

/// A folder of the file system. It stays locked until this is dropped, or the process ends.
#[derive(Debug)]
pub struct FolderDisk {
    path: PathBuf,
    folder: File,
    is_writable: bool,
    /// Whom it was opened for. Empty if it is only read.
    owner: String,
    notes: KeptNotes,
}

impl FolderDisk {
    /// Opens the folder, making it if need be, for `owner`: one line that names a node and its
    /// ledger. A folder that is in use, another's, or in an unknown format is refused and left
    /// exactly as it was.
    pub fn open(path: impl AsRef<Path>, owner: &str) -> Result<Self> {
        if owner.len() > MAX_OWNER_BYTES || owner.contains('\n') {
            return Err(StoreError::Refused { what: "an owner that is not one short line" });
        }
        let path = path.as_ref().to_owned();
        let shown = path.display().to_string();
        let folder = lock_folder(&path)?;
        let notes = KeptNotes::default();
        let disk = Self { path, folder, is_writable: true, owner: owner.to_owned(), notes };
        let found = disk.read_identity().about(&shown)?;
        disk.check_identity(&found, owner)?;
        let line = identity_line(FORMAT_VERSION, owner);
        let wanted = format!("{line}\n{line}\n");
        if found != wanted.as_bytes() {
            super::replace(&disk, IDENTITY, wanted.as_bytes()).about(&shown)?;
        }
        disk.notes.remember(IDENTITY, wanted.as_bytes());
        Ok(disk)
    }

    /// Opens a folder that exists, whoever owns it, and gives that owner. Its files open only to be read.
    pub(crate) fn open_as_found(path: &Path) -> Result<(Self, String)> {
        let shown = path.display().to_string();
        fs::metadata(path.join(IDENTITY)).about(&format!("{shown}/{IDENTITY}"))?;
        let (folder, notes) = (lock_folder(path)?, KeptNotes::default());
        let disk =
            Self { path: path.to_owned(), folder, is_writable: false, owner: String::new(), notes };
        let identity = disk.read_identity().about(&shown)?;
        let (first, second) = identity.split_at(identity.len() / 2);
        let (version, owner) =
            parse_identity(first).or(parse_identity(second)).ok_or_else(|| {
                StoreError::io(&shown, io::Error::other("its identity file is not legible"))
            })?;
        if version != FORMAT_VERSION {
            return Err(StoreError::UnknownVersion { folder: disk.path, found: version });
        }
        Ok((disk, owner.to_owned()))
    }

    /// Where the folder is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A path that leads to this very folder, even after it has been moved or covered. It is for
    /// libraries that take no descriptor, and it is valid only in this process.
    pub fn pinned_path(&self) -> PathBuf {
        let pinned = PathBuf::from(format!("/proc/self/fd/{}", self.folder.as_raw_fd()));
        if pinned.is_dir() { pinned } else { self.path.clone() }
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

    fn read_identity(&self) -> io::Result<Vec<u8>> {
        match Disk::open(self, IDENTITY) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            file => file?.read_up_to(0, MAX_IDENTITY_BYTES),
        }
    }

    fn check_identity(&self, identity: &[u8], expected: &str) -> Result<()> {
        let folder = self.path.clone();
        let (first, second) = identity.split_at(identity.len() / 2);
        match parse_identity(first).or_else(|| parse_identity(second)) {
            Some((FORMAT_VERSION, found)) if found == expected => Ok(()),
            Some((FORMAT_VERSION, found)) => Err(StoreError::WrongOwner {
                folder,
                found: found.to_owned(),
                expected: expected.to_owned(),
            }),
            Some((found, _)) => Err(StoreError::UnknownVersion { folder, found }),
            None if spell_between_them(first, second, expected) => Ok(()),
            None if self.holds_data()? => Err(StoreError::Unidentified { folder }),
            None => Ok(()),
        }
    }

    fn holds_data(&self) -> Result<bool> {
        let prefixes = [log::PREFIX, checkpoints::PREFIX, archive::PREFIX];
        let names = self.list().about(&self.path.display().to_string())?;
        Ok(names.iter().any(|name| prefixes.iter().any(|prefix| name.starts_with(prefix))))
    }
}

/// Makes the folder if need be, and locks it for as long as the result is kept.
pub(crate) fn lock_folder(path: &Path) -> Result<File> {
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

pub(super) fn identity_line(version: u32, owner: &str) -> String {
    let body = format!("{version} {owner}");
    format!("{:08x} {body}", frame::checksum(&[body.as_bytes()]))
}

/// Whether each byte of `owner`'s line, its checksum included, is in one damaged copy or the other.
fn spell_between_them(first: &[u8], second: &[u8], owner: &str) -> bool {
    let line = identity_line(FORMAT_VERSION, owner) + "\n";
    [first.len(), second.len()] == [line.len(); 2]
        && line.bytes().enumerate().all(|(at, byte)| first[at] == byte || second[at] == byte)
}

fn parse_identity(line: &[u8]) -> Option<(u32, &str)> {
    let line = str::from_utf8(line).ok()?.strip_suffix('\n')?;
    let (version, owner) = line.split_once(' ')?.1.split_once(' ')?;
    let version = version.parse().ok()?;
    (line == identity_line(version, owner)).then_some((version, owner))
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
        match self.check_identity(&self.read_identity().unwrap_or_default(), &self.owner) {
            Err(StoreError::Unidentified { .. }) => Ok(()),
            checked => checked,
        }
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let volume = rustix::fs::fstatvfs(&self.folder)?;
        let free_bytes = volume.f_bavail.saturating_mul(volume.f_frsize);
        Ok(if lacks_inodes(volume.f_favail, volume.f_files) { 0 } else { free_bytes })
    }

    fn is_in_place(&self) -> io::Result<bool> {
        match rustix::fs::stat(&self.path) {
            Err(Errno::NOENT) => Ok(false),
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
