//! A small file that is read and replaced whole.

use crate::{
    Disk, Result,
    disk::replace,
    error::About,
    frame::{self, Frame},
};

/// What the file `name` holds, unless it is missing or damaged.
pub fn read_note(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
    let bytes = disk.open(name).ok()?.read_up_to(0, u32::MAX.into()).ok()?;
    Some(Frame::read(&bytes, 0)?.payload.to_vec())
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
    fn a_loss_of_power_at_any_step_leaves_the_old_note_or_the_new() {
        for (operations, seed) in (0..8).flat_map(|it| (0..8).map(move |seed| (it, seed))) {
            let disk = MemoryDisk::default();
            write_note(&disk, "note", b"old").unwrap();
            disk.fail_after(operations);
            let is_written = write_note(&disk, "note", b"new").is_ok();
            disk.power_loss(seed);
            let note = read_note(&disk, "note").unwrap();
            assert!(note == b"new" || (note == b"old" && !is_written));
        }
    }
}
