//! What can go wrong with a disk, and what to do about it.

use std::io;
use std::path::{Path, PathBuf};

/// The result of a call to a store.
pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// A failure of a store. Each message ends with what the operator should do.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the fields")]
pub enum StoreError {
    /// Another process holds the folder.
    #[error("{} is in use by another process; stop it, or choose another folder", folder.display())]
    InUse { folder: PathBuf },

    /// The folder was made for another node or ledger.
    #[error("{} belongs to {found}, not to {expected}; choose another folder", folder.display())]
    WrongOwner { folder: PathBuf, found: String, expected: String },

    /// The folder is from before the first release, and has no migration.
    #[error("{} is in format {found}, which this build cannot read; run the build that wrote it. To upgrade, make a backup with that build and restore it with this one", folder.display())]
    TooOld { folder: PathBuf, found: u32 },

    /// A later build has written the folder.
    #[error("{} is in format {found}, which this build cannot read; run the build that wrote it, or a later one. A folder cannot go back to an earlier format", folder.display())]
    TooNew { folder: PathBuf, found: u32 },

    /// The folder holds data, but nothing legible says whose.
    #[error("{} holds data but no legible identity file. Delete nothing, since this may be the last copy. If `kedge status` shows a leader and three healthy members in its committee, start the node on a new, empty folder. If not, see docs/operating/disks.md#a-folder-without-its-identity", folder.display())]
    Unidentified { folder: PathBuf },

    /// The folder has archive files that hold different numbers of heights.
    #[error("{} and {} were made with different values of store.archive_segment_heights; move the files that came from another disk out of the data folder", files[0], files[1])]
    MixedArchives { files: [String; 2] },

    /// There is no room left.
    #[error("the disk is full (writing {file}); free some space")]
    Full { file: String },

    /// The operating system reported an error.
    #[error("cannot use {file}: {source}; check the disk and the folder's permissions")]
    Io { file: String, source: io::Error },

    /// An earlier write failed, so nobody knows what is on the disk until it is opened again.
    #[error("an earlier write to the {store} failed; check the disk and restart the node")]
    Poisoned { store: &'static str },

    /// A checkpoint, the index or the log failed a check. The caller removes, clears or reopens it.
    #[error("{file} is damaged ({detail}); it must be fetched or built again")]
    Damaged { file: String, detail: String },

    /// There is no such checkpoint.
    #[error("{file} does not exist; use another checkpoint")]
    Missing { file: String },

    /// The disk did its part, but the caller's own code failed to write or read a checkpoint.
    #[error("the contents of {file} are unusable: {source}; use another checkpoint")]
    Contents { file: String, source: io::Error },

    /// The call broke its contract, and changed nothing.
    #[error("the store refused {what}; please report this as a bug")]
    Refused { what: &'static str },

    /// A setting is out of range.
    #[error("the store setting {name} is out of range; set it between {least} and {most}")]
    Setting { name: &'static str, least: u64, most: u64 },
}

impl StoreError {
    pub(crate) fn io(file: &str, source: io::Error) -> Self {
        let file = file.to_owned();
        if is_full(&source) { Self::Full { file } } else { Self::Io { file, source } }
    }

    /// Names the folder too, if this is about a file that could not be written.
    pub(crate) fn within(mut self, folder: &Path) -> Self {
        if let Self::Full { file } | Self::Io { file, .. } = &mut self {
            *file = folder.join(&*file).display().to_string();
        }
        self
    }
}

/// Whether the disk, or the user's share of it, has run out of bytes or inodes.
pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Names the file that an I/O error is about.
pub(crate) trait About<T> {
    fn about(self, file: &str) -> Result<T>;
}

impl<T> About<T> for io::Result<T> {
    fn about(self, file: &str) -> Result<T> {
        self.map_err(|source| StoreError::io(file, source))
    }
}
