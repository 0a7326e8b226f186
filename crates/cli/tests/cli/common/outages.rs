//! Takes the object store away from a ledger that is running.
//!
//! A write that is under way makes any folder that it misses. So a test that only moved the store
//! aside might find a new folder in its place.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::Dev;

impl Dev {
    /// Puts a plain file in the store's place. Gives where the store now is.
    pub(crate) fn take_store_down(&self) -> PathBuf {
        let aside = self.path().join("aside");
        fs::write(&aside, "").unwrap();
        self.swap_store_with(&aside);
        aside
    }

    /// Makes the store and `other` change places, in one step.
    pub(crate) fn swap_store_with(&self, other: &Path) {
        renameat_with(CWD, self.path().join("objects"), CWD, other, RenameFlags::EXCHANGE).unwrap();
    }
}
