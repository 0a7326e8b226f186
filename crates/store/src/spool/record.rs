//! One object in a spool's file: a frame that holds its name and its bytes, each after its length.
//!
//! The frame's length is the sum of those two lengths. So a damaged length shows, and the start of a
//! record can be found without reading all that it claims to hold.

use std::{io, ops::Range, sync::Arc};

use crate::{
    DiskFile,
    frame::{self, Frame},
};

const LENGTH_BYTES: usize = 4;
/// A search finds no record with a longer name.
const MAX_NAME_BYTES: usize = 512;
/// The start of a record, up to the end of its last length, has at most so many bytes.
const MAX_HEAD_BYTES: usize = frame::OVERHEAD_BYTES + 2 * LENGTH_BYTES + MAX_NAME_BYTES;
/// A search reads a sector at a time, so that an unreadable one hides little else.
const SEARCH_BYTES: usize = 4096;

/// A name and its bytes.
type Object = (String, Vec<u8>);

pub(super) fn write(out: &mut Vec<u8>, name: &str, object: &[u8]) {
    frame::write(out, 0, |out| frame::encode(out, &(name, object)));
}

/// The object at the start of `bytes`, and where its record ends, unless it is cut short or damaged.
pub(super) fn read(
    file: &Arc<dyn DiskFile>,
    bytes: Range<u64>,
) -> io::Result<Option<(Object, u64)>> {
    let head = file.read_up_to(bytes.start, frame::OVERHEAD_BYTES as u64)?;
    let Some(size) = claimed_size(&head).filter(|&it| it <= bytes.end - bytes.start) else {
        return Ok(None);
    };
    let record = file.read_up_to(bytes.start, size)?;
    let object = Frame::read(&record, 0).and_then(|it| borsh::from_slice(it.payload).ok());
    Ok(object.map(|object| (object, bytes.start + size)))
}

/// Where reading can go on after the damaged record at the start of `bytes`.
pub(super) fn end_of_damage(file: &Arc<dyn DiskFile>, Range { start, end }: Range<u64>) -> u64 {
    let head = file.read_up_to(start, MAX_HEAD_BYTES as u64).unwrap_or_default();
    if let Some(size) = agreed_size(&head) {
        return end.min(start + size);
    }
    for first in (start + 1..end).step_by(SEARCH_BYTES) {
        let Ok(window) = file.read_up_to(first, (SEARCH_BYTES + MAX_HEAD_BYTES) as u64) else {
            return end.min(first + SEARCH_BYTES as u64);
        };
        let heads = (0..window.len().min(SEARCH_BYTES))
            .filter(|&at| agreed_size(&window[at..]).is_some())
            .map(|at| first + at as u64);
        for offset in heads.take_while(|&offset| offset < end) {
            if !matches!(read(file, offset..end), Ok(None)) {
                return offset;
            }
        }
    }
    end
}

/// The size of the record that begins with `head`, by its frame.
fn claimed_size(head: &[u8]) -> Option<u64> {
    Some(frame::OVERHEAD_BYTES as u64 + length_at(head, frame::OVERHEAD_BYTES - LENGTH_BYTES)?)
}

/// The same, if the lengths of its name and its object bear that out.
fn agreed_size(head: &[u8]) -> Option<u64> {
    let name_bytes = length_at(head, frame::OVERHEAD_BYTES)?;
    let name_end = (frame::OVERHEAD_BYTES + LENGTH_BYTES) as u64 + name_bytes;
    let size = name_end + LENGTH_BYTES as u64 + length_at(head, name_end.try_into().ok()?)?;
    claimed_size(head).filter(|&it| it == size)
}

fn length_at(bytes: &[u8], offset: usize) -> Option<u64> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}
