//! How Kedge's commands write files. Choose by who owns the path:
//!
//! | The path is | Use | An existing file is |
//! |---|---|---|
//! | a secret key's | [`create_file`] | never replaced |
//! | named by the user, as with `--out` | [`OutputKind`] | replaced only if it is the same kind of output |
//! | inside a folder that Kedge made | [`write_file`] | replaced atomically |

mod output;
#[cfg(test)]
mod tests;

use std::{
    fs::{DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

pub use output::{OutputKind, starts_with};
use tempfile::{NamedTempFile, PersistError};

/// The mode of a file that anybody may read.
pub const PUBLIC: u32 = 0o644;
/// The mode of a file that only its owner may read.
pub const SECRET: u32 = 0o600;

/// A file or folder could not be written, or must not be.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {}", path.display())]
pub struct WriteError {
    /// The file or folder.
    pub path: PathBuf,
    /// Why it was not written.
    pub source: io::Error,
}

/// Replaces a file durably and atomically, because a node or a script may be reading it.
pub fn write_file(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> Result<(), WriteError> {
    at(path, || publish(path, content.as_ref(), mode, |draft| draft.persist(path)))
}

/// Makes a new file durably and atomically. It fails if anything is at `path`, even an empty file.
pub fn create_file(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> Result<(), WriteError> {
    let explain = |error: io::Error| match error.kind() {
        ErrorKind::AlreadyExists => refusal("it exists already, and is never overwritten".into()),
        _ => error,
    };
    let persist = |draft: NamedTempFile| draft.persist_noclobber(path);
    at(path, || publish(path, content.as_ref(), mode, persist).map_err(explain))
}

/// Makes a folder and its missing parents durably. Files that are synced in a folder are lost with it.
pub fn create_folder(path: &Path, mode: u32) -> Result<(), WriteError> {
    at(path, || {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(mode).create(&path)?;
        path.ancestors().skip(1).take(missing).try_for_each(sync)
    })
}

/// Makes a file's content, or the names in a folder, durable.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// A hidden file in `folder`, which is removed unless it is persisted.
pub fn draft_in(folder: &Path, mode: u32) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().permissions(PermissionsExt::from_mode(mode)).tempfile_in(folder)
}

fn publish(
    path: &Path,
    content: &[u8],
    mode: u32,
    persist: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(ErrorKind::IsADirectory)?;
    let mut draft = draft_in(folder, mode)?;
    draft.write_all(content)?;
    // Root must not lock a service out of its own file. Nobody else can give a file away.
    if let (0, Ok(old)) = (draft.as_file().metadata()?.uid(), path.symlink_metadata()) {
        fchown(draft.as_file(), Some(old.uid()), Some(old.gid()))?;
    }
    draft.as_file().sync_all()?;
    persist(draft)?;
    sync(folder)
}

fn refusal(reason: String) -> io::Error {
    io::Error::new(ErrorKind::AlreadyExists, reason)
}

fn at<T>(path: &Path, work: impl FnOnce() -> io::Result<T>) -> Result<T, WriteError> {
    work().map_err(|source| WriteError { path: path.into(), source })
}
