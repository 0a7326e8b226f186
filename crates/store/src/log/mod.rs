//! The committee's log and ballot, on disk.
//!
//! The disk holds a history of [`Write`]s, and is never changed in place: entries that replace
//! others are simply written later. Opening plays the history back, and stops at the first thing
//! that it cannot trust. So whatever happens to the disk, what comes back is the log **as it was
//! after some earlier write**, which a member treats like any other old disk. Without damage, that
//! includes every write whose [`Log::append`] returned. (If the *start* of the history is lost, so
//! that it no longer reaches back to the checkpoint, the term comes back without any entries, and the
//! [ballot](Ballot::vote) marks the disk as wiped.)
//!
//! The history is cut into segments, a file each. An append is one write and one sync, of blocks
//! that the file already has, also when it starts a new segment: discarded segments are reused, and
//! [`Spares::prepare`] makes more. No file is renamed, because headers give the order.
//!
//! Opening writes the newest segment afresh, blanks its tail, and removes every file that is not in
//! the log. So nothing that one start has rejected can come back at the next.

mod format;
#[cfg(test)]
mod model_tests;
mod overwritten;
#[cfg(test)]
mod overwritten_tests;
mod recovery;
mod spares;
mod stopped;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use kedge_committee::{Ballot, Durable, Entry, LogIndex, Position, Write, WriteId};

use self::format::{Header, Tip};
use self::overwritten::Tail;
use self::recovery::Replay;
pub use self::recovery::{Damage, Recovery};
pub use self::spares::Spares;
pub use self::stopped::StoppedLog;
use crate::disk::is_damage;
use crate::error::About;
use crate::{Disk, DiskFile, Result, Settings, StoreError, frame};

pub(crate) const PREFIX: &str = "log-";
/// The most that one append may write. A larger one is refused.
const MAX_APPEND_BYTES: u64 = 1 << 30;

/// The committee's log and ballot, on disk.
///
/// After a failed write or sync, nobody knows what the disk holds. Every later call then fails, and
/// the node must stop.
pub struct Log {
    disk: Arc<dyn Disk>,
    spares: Arc<Spares>,
    segment_bytes: u64,
    /// Oldest first, and never empty.
    segments: Vec<Segment>,
    /// The newest segment's file, and where its end mark is.
    file: Arc<dyn DiskFile>,
    offset: u64,
    tip: Tip,
    tail: Tail,
    /// Overwritten entries whose copy the disk could not take. Their segments still show them.
    unsaved: Vec<Entry>,
    poisoned: bool,
}

struct Segment {
    name: String,
    header: Header,
}

impl Log {
    /// Opens the log of a member that starts from the checkpoint at `base`, and repairs it.
    ///
    /// If the log holds `base`, or starts right after it, this returns the entries that follow.
    /// Otherwise it drops them all for good, and keeps the term. All that it returns is durable.
    pub fn open(
        disk: Arc<dyn Disk>,
        settings: &Settings,
        base: Position,
    ) -> Result<(Self, Durable, Recovery)> {
        settings.check()?;
        let mut names = disk.list().about("the data folder")?;
        names.retain(|name| spares::number_of(name).is_some());
        let highest = names.iter().filter_map(|name| spares::number_of(name)).max();
        let spares = Arc::new(Spares::new(disk.clone(), settings, highest.unwrap_or(0) + 1));

        let mut replay = Replay::run(&*disk, &names, base)?;
        let mark = replay.has_lost_its_start.then_some(Ballot { vote: None, ..replay.tip.ballot });
        let committed = replay.entries.as_ref().map(|_| replay.committed).unwrap_or_default();
        let mut unsaved = std::mem::take(&mut replay.overwritten);
        overwritten::drop_saved(&*disk, &mut unsaved);
        if replay.entries.is_none() {
            let is_beyond = |entry: &Entry| entry.position.index > replay.committed.index;
            unsaved.retain(|entry| !is_beyond(entry));
            unsaved.extend(Self::written_entries(&*disk)?.into_iter().filter(is_beyond));
        }
        let Replay { mut segments, newest_bytes: mut bytes, mut tip, entries, damage, .. } = replay;
        for name in names.iter().filter(|name| segments.iter().all(|kept| kept.name != **name)) {
            disk.remove(name).about(name)?;
        }
        disk.sync_folder().about("the data folder")?;

        if segments.is_empty() {
            let header = Header { sequence: 0, start: tip };
            tip.chain = header.write(&mut bytes);
            segments.push(Segment { name: spares.take()?.0, header });
        }
        let offset = bytes.len() as u64;
        format::write_end_mark(&mut bytes, tip.chain);
        let file = rewrite(&*disk, &segments[segments.len() - 1].name, &bytes, settings)?;

        let segment_bytes = settings.log_segment_bytes;
        let tail = Tail::new(entries.as_deref().unwrap_or_default(), committed);
        let mut log = Self {
            disk,
            spares,
            segment_bytes,
            segments,
            file,
            offset,
            tip,
            tail,
            unsaved,
            poisoned: false,
        };
        let recovery = Recovery { damage, reset: entries.is_none() };
        if recovery.reset {
            log.save_unsaved();
            let (id, entries) = (WriteId::default(), Vec::new());
            log.append(&[Write { id, reset: Some(base), entries, ballot: mark, committed }])?;
        }
        let (ballot, entries) = (log.tip.ballot, entries.unwrap_or_default());
        let durable = Durable { ballot, base, entries, committed };
        Ok((log, durable, recovery))
    }

    /// Carries out `writes` in order, with one sync. A crash keeps the first so many, each whole.
    /// It fails if the next start would not read them, because a file or the folder is no longer the log's.
    pub fn append(&mut self, writes: &[Write]) -> Result<()> {
        self.check()?;
        let size_bytes: u64 = writes.iter().map(format::record_bytes).sum();
        if size_bytes > MAX_APPEND_BYTES {
            return Err(StoreError::Refused { what: "an append that is too large" });
        }
        let Some(tip) = writes.iter().try_fold(self.tip, Tip::after) else {
            return Err(StoreError::Refused { what: "a write that leaves a gap in the log" });
        };
        if writes.is_empty() {
            return Ok(());
        }

        self.save_overwritten(writes);
        self.poisoned = true;
        self.check_end_mark()?;
        let size_bytes = size_bytes + frame::OVERHEAD_BYTES as u64;
        let mut bytes = Vec::with_capacity(format::MAX_HEADER_BYTES + size_bytes as usize);
        let mut chain = self.tip.chain;
        if self.offset + size_bytes > self.segment_bytes {
            match self.start_segment() {
                Ok(header) => chain = header.write(&mut bytes),
                // There is no room for another file, but the newest one may still be able to grow.
                Err(StoreError::Full { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        for write in writes {
            chain = format::write_record(&mut bytes, chain, write);
        }
        let end = self.offset + bytes.len() as u64;
        format::write_end_mark(&mut bytes, chain);

        let synced = self.file.write_at(self.offset, &bytes).and_then(|()| self.file.sync());
        synced.about(&self.newest().name)?;
        unless_unreadable(self.check_place())?;
        (self.offset, self.tip, self.poisoned) = (end, Tip { chain, ..tip }, false);
        Ok(())
    }

    /// Writes the end mark again and syncs it, which changes nothing. It takes as long as a small
    /// append, so it shows how fast the disk is while there is nothing to append.
    pub fn probe(&mut self) -> Result<()> {
        self.check()?;
        self.poisoned = true;
        self.check_end_mark()?;
        unless_unreadable(self.check_place())?;
        let mut bytes = Vec::new();
        format::write_end_mark(&mut bytes, self.tip.chain);
        let synced = self.file.write_at(self.offset, &bytes).and_then(|()| self.file.sync());
        synced.about(&self.newest().name)?;
        self.poisoned = false;
        Ok(())
    }

    /// Reads the log back from the device, and fails unless a start would find all of it, and all
    /// that is appended next.
    pub fn scrub(&self) -> Result<()> {
        self.check()?;
        let names = Vec::from_iter(self.segments.iter().map(|segment| segment.name.clone()));
        for name in &names {
            let file = self.disk.open(name).about(name)?;
            file.release_cache(0..file.size_bytes().about(name)?);
        }
        let replay = Replay::run(&*self.disk, &names, self.tip.last)?;
        let is_whole = replay.segments.len() == names.len() && replay.tip == self.tip;
        self.check_place()?;
        match replay.damage.first() {
            None if is_whole => Ok(()),
            None => Err(damaged("a part of it is missing".to_owned())),
            Some(damage) => Err(damaged(damage.to_string())),
        }
    }

    /// Discards the segments that no checkpoint at `index` or later needs. The ballot is kept.
    pub fn discard_through(&mut self, index: LogIndex) -> Result<()> {
        self.check()?;
        self.tail.forget_through(index);
        self.save_unsaved();
        let reaches_back = |segment: &Segment| segment.header.start.last.index <= index;
        let first_needed = self.segments.iter().rposition(reaches_back).unwrap_or(0);

        // Oldest first and one at a time, so that a crash leaves no gap.
        self.poisoned = true;
        let mut discarded = self.segments.drain(..first_needed);
        discarded.try_for_each(|segment| self.spares.retire(segment.name))?;
        self.poisoned = false;
        Ok(())
    }

    /// The spare segments, for another thread to [prepare](Spares::prepare).
    pub fn spares(&self) -> Arc<Spares> {
        self.spares.clone()
    }

    fn check(&self) -> Result<()> {
        if self.poisoned { Err(StoreError::Poisoned { store: "log" }) } else { Ok(()) }
    }

    /// Fails unless the next start would open this folder, every segment, and the very file that
    /// takes the appends. An open file stays usable when it is removed or replaced.
    fn check_place(&self) -> Result<()> {
        if !self.disk.is_in_place().about("the data folder")? {
            return Err(damaged("its folder has been moved or covered".to_owned()));
        }
        for Segment { name, .. } in &self.segments {
            let Some(named) = self.disk.id_of(name).about(name)? else {
                return Err(damaged(format!("{name} has been removed")));
            };
            if *name == self.newest().name && named != self.file.id().about(name)? {
                return Err(damaged(format!("{name} has been replaced with a copy")));
            }
        }
        Ok(())
    }

    /// Fails if the newest file has been cut short, or written over with an older copy. A start
    /// would stop there, and never come to the next append.
    fn check_end_mark(&self) -> Result<()> {
        let (name, mut mark) = (&self.newest().name, Vec::new());
        format::write_end_mark(&mut mark, self.tip.chain);
        let mut found = vec![0; mark.len()];
        match self.file.read_at(self.offset, &mut found) {
            Ok(()) if found == mark => Ok(()),
            // The scrub reports a device that fails reads, and the log goes on meanwhile.
            Err(error) if !is_damage(&error) => Ok(()),
            _ => Err(damaged(format!("{name} no longer ends with the last append"))),
        }
    }

    fn newest(&self) -> &Segment {
        self.segments.last().expect("the newest segment is never discarded")
    }

    fn save_overwritten(&mut self, writes: &[Write]) {
        let entries = Vec::from_iter(writes.iter().flat_map(|write| self.tail.apply(write)));
        if !entries.is_empty() {
            self.unsaved.extend(entries);
            self.save_unsaved();
        }
    }

    /// No member needs the copy, so a disk that cannot take it must not stop the log.
    fn save_unsaved(&mut self) {
        if self.unsaved.is_empty() || overwritten::save(&*self.disk, &self.unsaved).is_ok() {
            self.unsaved.clear();
        }
        overwritten::keep_one_file_of(&mut self.unsaved);
    }

    fn start_segment(&mut self) -> Result<Header> {
        let header = Header { sequence: self.newest().header.sequence + 1, start: self.tip };
        let (name, file) = self.spares.take()?;
        self.segments.push(Segment { name, header });
        (self.file, self.offset) = (file, 0);
        Ok(header)
    }
}

fn damaged(detail: String) -> StoreError {
    StoreError::Damaged { file: "the log".to_owned(), detail }
}

/// Passes over a check that the device kept from being made. The scrub reports such a device.
fn unless_unreadable(checked: Result<()>) -> Result<()> {
    if matches!(checked, Err(StoreError::Io { .. })) { Ok(()) } else { checked }
}

/// Makes a segment hold `bytes` and then zeros. Writing what we have just read is not idle: the
/// last process may have died before its sync, or of it, and then the bytes are only in memory.
fn rewrite(
    disk: &dyn Disk,
    name: &str,
    bytes: &[u8],
    settings: &Settings,
) -> Result<Arc<dyn DiskFile>> {
    let file = disk.open(name).about(name)?;
    let end = bytes.len() as u64;
    file.write_at(0, bytes).and_then(|()| file.sync()).about(name)?;
    file.set_len(end).and_then(|()| file.sync()).about(name)?;
    match file.preallocate(end..settings.log_segment_bytes, settings.sync_step_bytes).about(name) {
        // A member on a full disk can still start, and answer reads.
        Ok(()) | Err(StoreError::Full { .. }) => Ok(file),
        Err(error) => Err(error),
    }
}
