//! A small file that is read and replaced whole.

use std::{collections::BTreeMap, io};

use parking_lot::Mutex;

use crate::{
    Disk, Result,
    disk::replace,
    error::About,
    frame::{self, Frame},
};

/// The bytes of each small file, as this process wrote it or first found it. Only a start reads
/// most of them, so nothing else would show that one is lost.
#[derive(Debug, Default)]
pub struct KeptNotes(Mutex<BTreeMap<String, Vec<u8>>>);

impl KeptNotes {
    pub(crate) fn remember(&self, name: &str, bytes: &[u8]) {
        self.0.lock().entry(name.to_owned()).or_insert_with(|| bytes.to_vec());
    }
}

/// What the file `name` holds, unless it is missing or damaged. A read that fails is an error,
/// because the note may well be there, and a caller that went on without it would overwrite it.
pub fn read_note(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file.about(name)?,
    };
    let bytes = file.read_up_to(0, u32::MAX.into()).about(name)?;
    let Some(frame) = Frame::read(&bytes, 0) else { return Ok(None) };
    if let Some(kept) = disk.kept_notes() {
        kept.remember(name, &bytes);
    }
    Ok(Some(frame.payload.to_vec()))
}

/// Replaces the file `name` durably. A loss of power leaves either the old content or the new.
pub fn write_note(disk: &dyn Disk, name: &str, content: &[u8]) -> Result<()> {
    let mut bytes = Vec::new();
    frame::write(&mut bytes, 0, |out| out.extend(content));
    replace_and_keep(disk, name, bytes)
}

/// Replaces a small file durably, and has [`mend_notes`] keep these bytes in it from now on.
pub(crate) fn replace_and_keep(disk: &dyn Disk, name: &str, bytes: Vec<u8>) -> Result<()> {
    let kept = disk.kept_notes().map(|it| it.0.lock());
    let written = replace(disk, name, &bytes).about(name);
    if let Some(mut kept) = kept {
        // Even a write that fails may have replaced the file, which must not be put back then.
        if written.is_ok() || kept.get(name).is_some_and(|old| !holds(disk, name, old)) {
            kept.insert(name.to_owned(), bytes);
        }
    }
    written
}

/// Writes each small file again that is missing, damaged or old, and names those. A folder that has
/// become another's is refused and left as it is, so that a start refuses it too.
pub fn mend_notes(disk: &dyn Disk) -> Result<Vec<String>> {
    let Some(kept) = disk.kept_notes() else { return Ok(Vec::new()) };
    disk.check_owner()?;
    let mut mended = Vec::new();
    for (name, bytes) in &*kept.0.lock() {
        if !holds(disk, name, bytes) {
            replace(disk, name, bytes).about(name)?;
            mended.push(name.clone());
        }
    }
    Ok(mended)
}

/// Whether the device delivers exactly `bytes` for the file `name`.
fn holds(disk: &dyn Disk, name: &str, bytes: &[u8]) -> bool {
    let found = disk.open(name).and_then(|file| {
        file.release_cache(0..bytes.len() as u64);
        file.read_up_to(0, bytes.len() as u64 + 1)
    });
    found.is_ok_and(|found| found == bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FolderDisk, MemoryDisk, StoreError};

    #[test]
    fn small_files_that_are_lost_or_go_back_under_a_running_member_are_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let open = || FolderDisk::open(&folder, "test").unwrap();
        write_note(&open(), "found", b"at the start").unwrap();
        let disk = open();
        read_note(&disk, "found").unwrap();
        write_note(&disk, "written", b"old").unwrap();
        disk.rename("written", "copy").unwrap();
        write_note(&disk, "written", b"new").unwrap();
        disk.create("log-000001").unwrap();
        assert_eq!(mend_notes(&disk).unwrap(), [""; 0]);

        disk.rename("copy", "written").unwrap();
        disk.remove("found").unwrap();
        disk.remove("identity").unwrap();
        assert_eq!(mend_notes(&disk).unwrap(), ["found", "identity", "written"]);
        drop(disk);
        let disk = open();
        assert_eq!(read_note(&disk, "found").unwrap().unwrap(), b"at the start");
        assert_eq!(read_note(&disk, "written").unwrap().unwrap(), b"new");
    }

    #[test]
    fn a_folder_with_another_owner_is_not_mended() {
        let parent = tempfile::tempdir().unwrap();
        let [own, other, aside] = ["own", "other", "aside"].map(|it| parent.path().join(it));
        write_note(&FolderDisk::open(&other, "other").unwrap(), "note", b"theirs").unwrap();
        let disk = FolderDisk::open(&own, "own").unwrap();
        write_note(&disk, "note", b"ours").unwrap();
        std::fs::rename(&own, &aside).unwrap();
        std::fs::rename(other, &own).unwrap();
        assert_eq!(mend_notes(&disk).unwrap(), [""; 0]);

        // The other's files are now copied over ours too.
        for name in ["identity", "note"] {
            std::fs::copy(own.join(name), aside.join(name)).unwrap();
        }
        assert!(matches!(mend_notes(&disk), Err(StoreError::WrongOwner { .. })));
        drop(disk);
        for folder in [own, aside] {
            let found = FolderDisk::open(folder, "other").unwrap();
            assert_eq!(read_note(&found, "note").unwrap().unwrap(), b"theirs");
        }
    }

    #[test]
    fn a_note_that_could_not_be_replaced_is_not_taken_for_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(&folder, "test").unwrap();
        write_note(&disk, "note", b"old").unwrap();
        for name in ["note", "first"] {
            // No draft can be made, as on a full disk.
            std::fs::create_dir(folder.path().join(format!("{name}.draft"))).unwrap();
            write_note(&disk, name, b"new").unwrap_err();
        }
        assert_eq!(mend_notes(&disk).unwrap(), [""; 0]);
    }

    #[test]
    fn a_note_that_cannot_be_read_is_not_taken_for_missing() {
        let disk = MemoryDisk::default();
        assert_eq!(read_note(&disk, "note").unwrap(), None);
        write_note(&disk, "note", b"kept").unwrap();
        disk.fail_reads(0, 1);
        assert!(read_note(&disk, "note").is_err());
        assert_eq!(read_note(&disk, "note").unwrap().unwrap(), b"kept");
    }

    #[test]
    fn a_loss_of_power_at_any_step_leaves_the_old_note_or_the_new() {
        for (operations, seed) in (0..8).flat_map(|it| (0..8).map(move |seed| (it, seed))) {
            let disk = MemoryDisk::default();
            write_note(&disk, "note", b"old").unwrap();
            disk.fail_after(operations);
            let is_written = write_note(&disk, "note", b"new").is_ok();
            disk.power_loss(seed);
            let note = read_note(&disk, "note").unwrap().unwrap();
            assert!(note == b"new" || (note == b"old" && !is_written));
        }
    }
}
