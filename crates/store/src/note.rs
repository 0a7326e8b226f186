//! A small file that is read and replaced whole.

use std::io;

use crate::{
    Disk, Result,
    disk::replace,
    error::About,
    frame::{self, Frame},
};

/// What the file `name` holds, unless it is missing or damaged. A read that fails is an error,
/// because the note may well be there, and a caller that went on without it would overwrite it.
pub fn read_note(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file.about(name)?,
    };
    let bytes = file.read_up_to(0, u32::MAX.into()).about(name)?;
    Ok(Frame::read(&bytes, 0).map(|frame| frame.payload.to_vec()))
}

/// Replaces the file `name` durably. A loss of power leaves either the old content or the new.
pub fn write_note(disk: &dyn Disk, name: &str, content: &[u8]) -> Result<()> {
    let mut bytes = Vec::new();
    frame::write(&mut bytes, 0, |out| out.extend(content));
    replace(disk, name, &bytes).about(name)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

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
