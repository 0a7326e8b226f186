//! The file that keeps a plain rebalance from undoing one by load. The ledger does not record why a
//! bucket moved, and the load may be gone when the plain one runs.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

const TEXT: &str = "`kedge rebalance --by-load` has placed this ledger's buckets. While this file is \
    here, a plain `kedge rebalance` moves none.\n";

pub(super) struct Note(PathBuf);

impl Note {
    pub(super) fn beside(cluster_file: &Path) -> Self {
        Self(cluster_file.with_file_name("placed-by-load"))
    }

    pub(super) fn write(&self) -> Result<()> {
        kedge_files::write_file(&self.0, TEXT, 0o644).context("nothing was moved")
    }

    pub(super) fn remove(&self) -> Result<()> {
        match fs::remove_file(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            done => done.with_context(|| format!("cannot remove {}", self.0.display())),
        }
    }

    pub(super) fn ensure_absent(&self) -> Result<()> {
        ensure!(
            !self.0.try_exists()?,
            "nothing was moved, as {} says that the buckets were placed by load, and evening out \
             their numbers would undo that; add --by-load to even out the load again, or --by-count \
             to even out the numbers anyway",
            self.0.display()
        );
        Ok(())
    }
}
