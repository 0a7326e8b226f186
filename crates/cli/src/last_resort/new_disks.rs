//! The five data folders that a rebuild writes. A note in the operator's folder lasts for as long as
//! that takes, so a run after a kill knows which folders are its own to empty.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Result;
use kedge_files::{PUBLIC, sync, write_file};
use kedge_ledger::{Height, SEATS};
use kedge_node::Config;

/// Says that disks up to some block are being written for five members.
pub(super) struct Note {
    folder: PathBuf,
    text: String,
}

impl Note {
    const FILE: &str = "rebuilding";

    pub(super) fn new(ledger: &Path, configs: &[Config; SEATS], height: Height) -> Self {
        let line = |Config { node, generation, data, .. }: &Config| {
            let data = std::path::absolute(data).unwrap_or_else(|_| data.clone());
            format!("{node} in generation {generation}, up to block {height}: {}\n", data.display())
        };
        Self { folder: ledger.join("operator"), text: configs.iter().map(line).collect() }
    }

    /// Whether a run that was killed has left this very note.
    pub(super) fn is_left(&self) -> bool {
        fs::read(self.folder.join(Self::FILE)).is_ok_and(|it| it == self.text.as_bytes())
    }

    /// Keeps the note on the disk until `write` has succeeded.
    pub(super) fn during(self, write: impl FnOnce() -> Result<()>) -> Result<()> {
        let path = self.folder.join(Self::FILE);
        write_file(&path, self.text, PUBLIC)?;
        write()?;
        fs::remove_file(path)?;
        Ok(sync(&self.folder)?)
    }
}

pub(super) fn is_empty(folder: &Path) -> bool {
    entries(folder).next().is_none()
}

/// A new file system has a `lost+found`, which is none of the node's.
fn entries(folder: &Path) -> impl Iterator<Item = io::Result<fs::DirEntry>> {
    let all = fs::read_dir(folder).into_iter().flatten();
    all.filter(|entry| !entry.as_ref().is_ok_and(|it| it.file_name() == "lost+found"))
}

/// The folder itself stays, since it may be a mount point or a link.
pub(super) fn empty(folder: &Path) -> Result<()> {
    for entry in entries(folder) {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}
