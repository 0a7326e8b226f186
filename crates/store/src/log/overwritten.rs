//! Copies of the entries that a leader has overwritten, for `kedge last-resort compare`.
//!
//! A member must give up entries that it does not know to have committed. With three or more damaged
//! disks, they may have committed all the same, and this member may have had the last copy (CO22).
//! The log's segments are reused, so each overwritten tail is also saved in a file of its own.

use std::collections::{BTreeSet, VecDeque};
use std::io;

use kedge_committee::{Entry, LogIndex, Position, Write};

use crate::Disk;
use crate::disk::remove_if_present;
use crate::frame::{self, Frame};

const PREFIX: &str = "overwritten-";
const SEED: u32 = u32::from_le_bytes(*b"Kold");
/// Any change of leader can leave a tail. Past either limit, the oldest files are removed.
pub(super) const MAX_FILES: usize = 32;
const MAX_TOTAL_BYTES: u64 = 64 << 20;
/// A file takes no further entry once it is this large. The first are the likeliest to have committed.
const FULL_FILE_BYTES: usize = 8 << 20;

/// The end of the log that is not known to have committed. Its payloads are shared, not copied.
#[derive(Default)]
pub(super) struct Tail(VecDeque<Entry>);

impl Tail {
    pub(super) fn new(entries: &[Entry], committed: Position) -> Self {
        let mut tail = Self(entries.iter().cloned().collect());
        tail.commit(committed);
        tail
    }

    /// Follows `write`, and returns the entries that it takes out of the log.
    pub(super) fn apply(&mut self, write: &Write) -> Vec<Entry> {
        self.commit(write.committed);
        let kept = match (write.reset, write.entries.first()) {
            (Some(base), _) => {
                self.commit(base);
                0
            }
            (None, Some(first)) => {
                self.0.partition_point(|entry| entry.position.index < first.position.index)
            }
            (None, None) => self.0.len(),
        };
        let overwritten = self.0.drain(kept..).collect();
        self.0.extend(write.entries.iter().cloned());
        self.commit(write.committed);
        overwritten
    }

    pub(super) fn forget_through(&mut self, index: LogIndex) {
        self.0.drain(..self.0.partition_point(|entry| entry.position.index <= index));
    }

    /// A term has one leader, so an entry commits the earlier ones of its term, and all before those.
    fn commit(&mut self, committed: Position) {
        let count = self.0.partition_point(|entry| entry.position <= committed);
        if count > 0 && self.0[count - 1].position.term == committed.term {
            self.0.drain(..count);
        }
    }
}

/// Saves `entries` durably in a new file, a frame for each.
pub(super) fn save(disk: &dyn Disk, entries: &[Entry]) -> io::Result<()> {
    let mut bytes = Vec::new();
    for entry in entries {
        if bytes.len() < FULL_FILE_BYTES {
            frame::write(&mut bytes, SEED, |out| frame::encode(out, entry));
        }
    }
    let numbers = numbers(disk)?;
    let name = name(numbers.last().map_or(1, |newest| newest.saturating_add(1)));
    let file = disk.create(&name)?;
    if let Err(error) = file.write_at(0, &bytes).and_then(|()| file.sync()) {
        return remove_if_present(disk, &name).and(Err(error));
    }
    disk.sync_folder()?;
    remove_oldest(disk, &numbers, bytes.len() as u64)
}

/// Drops those of `entries` that a file would not take.
pub(super) fn keep_one_file_of(entries: &mut Vec<Entry>) {
    let mut size_bytes = 0;
    entries.retain(|entry| {
        let fits = size_bytes < FULL_FILE_BYTES;
        size_bytes += frame::OVERHEAD_BYTES + entry.payload.len();
        fits
    });
}

/// Drops those of `entries` that a file holds already.
pub(super) fn drop_saved(disk: &dyn Disk, entries: &mut Vec<Entry>) {
    if entries.is_empty() {
        return;
    }
    let saved = read(disk).map(|it| it.entries).unwrap_or_default();
    let saved = BTreeSet::from_iter(saved.iter().map(|it| (it.position, &it.payload)));
    entries.retain(|it| !saved.contains(&(it.position, &it.payload)));
}

/// What the files hold.
pub(super) struct Saved {
    /// Oldest file first. Damage ends a file.
    pub(super) entries: Vec<Entry>,
    /// Whether a file has been removed, is damaged, or was too full for a further entry.
    pub(super) has_gaps: bool,
}

pub(super) fn read(disk: &dyn Disk) -> io::Result<Saved> {
    let (mut entries, mut has_gaps) = (Vec::new(), false);
    for (number, expected) in numbers(disk)?.into_iter().zip(1..) {
        let bytes = disk.open(&name(number))?.read_up_to(0, MAX_TOTAL_BYTES)?;
        let mut rest = &bytes[..];
        while let Some(frame) = Frame::read(rest, SEED) {
            entries.extend(borsh::from_slice::<Entry>(frame.payload));
            rest = &rest[frame.size_bytes()..];
        }
        has_gaps |=
            number != expected || !rest.is_empty() || !(1..FULL_FILE_BYTES).contains(&bytes.len());
    }
    Ok(Saved { entries, has_gaps })
}

fn remove_oldest(disk: &dyn Disk, older: &[u64], newest_bytes: u64) -> io::Result<()> {
    let mut total_bytes = newest_bytes;
    for (&number, files) in older.iter().rev().zip(2..) {
        total_bytes += disk.open(&name(number))?.size_bytes()?;
        if files > MAX_FILES || total_bytes > MAX_TOTAL_BYTES {
            disk.remove(&name(number))?;
        }
    }
    Ok(())
}

/// The files' numbers, in ascending order.
fn numbers(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let number = |found: &String| {
        found.strip_prefix(PREFIX)?.parse().ok().filter(|&number| name(number) == *found)
    };
    Ok(disk.list()?.iter().filter_map(number).collect())
}

fn name(number: u64) -> String {
    format!("{PREFIX}{number:010}")
}
