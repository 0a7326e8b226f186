//! Files whose paths the user names.

use std::{
    fs::{self, File},
    io::{ErrorKind, Read, Write},
    os::unix::fs::FileTypeExt,
    path::Path,
};

use crate::{WriteError, at, refusal};

/// A kind of file that a command writes wherever the user says.
///
/// Running a command again replaces its earlier output. Any other file with content was named by
/// mistake, and may be the only copy of a key, so it is refused. Pipes and terminals are written to.
#[derive(Clone, Copy, Debug)]
pub struct OutputKind {
    /// What a refusal calls it, such as "an outcomes file".
    pub name: &'static str,
    /// Whether an existing file is of this kind. It must not read a large file to its end.
    pub recognises: fn(File) -> bool,
}

impl OutputKind {
    /// Fails if writing to `path` would destroy anything but an earlier output of this kind.
    pub fn check(&self, path: &Path) -> Result<(), WriteError> {
        at(path, || {
            let found = match fs::metadata(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                found => found?,
            };
            let is_stream = found.file_type().is_fifo() || found.file_type().is_char_device();
            if is_stream {
                return Ok(());
            }
            if found.is_file() && (found.len() == 0 || (self.recognises)(File::open(path)?)) {
                return Ok(());
            }
            Err(refusal(format!(
                "it exists already and is not {}, so it is left alone; choose another path",
                self.name
            )))
        })
    }

    /// Opens `path` as an empty file.
    pub fn create(&self, path: &Path) -> Result<File, WriteError> {
        self.check(path)?;
        at(path, || File::create(path))
    }

    /// Opens `path` to add to it, and makes it if it is missing.
    pub fn append(&self, path: &Path) -> Result<File, WriteError> {
        self.check(path)?;
        at(path, || File::options().create(true).append(true).open(path))
    }

    /// Makes `content` all that `path` holds.
    pub fn write(&self, path: &Path, content: impl AsRef<[u8]>) -> Result<(), WriteError> {
        let mut file = self.create(path)?;
        at(path, || file.write_all(content.as_ref()))
    }
}

/// Whether `reader` can be read, and begins with `prefix`.
pub fn starts_with(mut reader: impl Read, prefix: impl AsRef<[u8]>) -> bool {
    let mut head = vec![0; prefix.as_ref().len()];
    reader.read_exact(&mut head).is_ok() && head == prefix.as_ref()
}
