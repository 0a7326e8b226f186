//! Reading the log back, as far as it can be trusted.

use std::{fmt, io};

use kedge_committee::{Entry, Position};

use super::Segment;
use super::format::{self, Header, MAX_HEADER_BYTES, Tip};
use super::overwritten::{Tail, keep_one_file_of};
use crate::disk::is_damage;
use crate::error::About;
use crate::frame::Frame;
use crate::{Disk, Result};

/// What [`Log::open`](super::Log::open) had to put right.
///
/// An empty report does not prove that the log is current: nothing tells a log whose newest segment
/// has vanished from a log that never had it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// What was found, and has been repaired. A torn last write, after a loss of power, is normal.
    pub damage: Vec<Damage>,
    /// The log did not hold the base, and now starts after it.
    pub reset: bool,
}

/// A place where the log could not be trusted.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Damage {
    /// This file is neither a segment nor a spare.
    Header { file: String },
    /// The record at this offset is torn or corrupt, so the rest of the file was dropped.
    Record { file: String, offset: u64 },
    /// Something is missing between this segment and the one before it.
    Gap { file: String },
}

impl fmt::Display for Damage {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Header { file } => write!(out, "{file} has no legible header"),
            Self::Record { file, offset } => write!(out, "{file} is torn or corrupt at {offset}"),
            Self::Gap { file } => write!(out, "{file} does not follow from the segment before it"),
        }
    }
}

/// The outcome of playing the segments back. Nothing has been changed on disk.
pub(super) struct Replay {
    base: Position,
    /// The segments to keep, oldest first.
    pub(super) segments: Vec<Segment>,
    /// The sound part of the newest of them, without its end mark.
    pub(super) newest_bytes: Vec<u8>,
    pub(super) tip: Tip,
    /// The entries after the base, if the log holds the base.
    pub(super) entries: Option<Vec<Entry>>,
    /// As the last record gave it.
    pub(super) committed: Position,
    /// Whether the log begins after the base. Only damage does that, to the log or to a checkpoint.
    pub(super) has_lost_its_start: bool,
    pub(super) damage: Vec<Damage>,
    /// Every entry of every record, in the order of writing, if that was asked for.
    pub(super) written: Option<Vec<Entry>>,
    /// The entries that later records took out of the log, as many as one file of them takes.
    pub(super) overwritten: Vec<Entry>,
    tail: Tail,
}

impl Replay {
    pub(super) fn run(disk: &dyn Disk, names: &[String], base: Position) -> Result<Self> {
        Self::run_noting(disk, names, base, None)
    }

    pub(super) fn run_noting(
        disk: &dyn Disk,
        names: &[String],
        base: Position,
        written: Option<Vec<Entry>>,
    ) -> Result<Self> {
        let mut replay = Self {
            base,
            segments: Vec::new(),
            newest_bytes: Vec::new(),
            tip: Tip::default(),
            entries: (base == Position::default()).then(Vec::new),
            committed: Position::default(),
            has_lost_its_start: false,
            damage: Vec::new(),
            written,
            overwritten: Vec::new(),
            tail: Tail::default(),
        };
        // A segment that the next one follows from is whole, even if its end mark is not.
        let mut bad_end = None;
        for segment in replay.find_segments(disk, names)? {
            let Header { sequence, start } = segment.header;
            let follows = replay
                .segments
                .last()
                .map(|previous| previous.header.sequence + 1 == sequence && replay.tip == start);
            if follows == Some(false) {
                replay.damage.extend(bad_end.take());
                replay.damage.push(Damage::Gap { file: segment.name.clone() });
                // A gap that the checkpoint covers costs nothing. Any other ends the log.
                if start.last.index > base.index {
                    continue;
                }
            }
            if follows != Some(true) {
                replay.segments.clear();
                replay.tail = Tail::default();
                replay.entries = (start.last == base).then(Vec::new);
                replay.has_lost_its_start = start.last.index > base.index;
            }
            bad_end = replay.play_segment(disk, segment)?;
        }
        replay.damage.extend(bad_end);
        Ok(replay)
    }

    fn find_segments(&mut self, disk: &dyn Disk, names: &[String]) -> Result<Vec<Segment>> {
        let mut segments = Vec::new();
        for name in names {
            let file = disk.open(name).about(name)?;
            let start = match file.read_up_to(0, MAX_HEADER_BYTES as u64) {
                Err(error) if is_damage(&error) => None,
                start => Some(start.about(name)?),
            };
            if let Some(header) = start.as_deref().and_then(Header::read) {
                segments.push(Segment { name: name.clone(), header });
            } else if start.is_none_or(|start| start.iter().any(|byte| *byte != 0)) {
                self.damage.push(Damage::Header { file: name.clone() });
            }
        }
        segments.sort_by_key(|segment| segment.header.sequence);
        Ok(segments)
    }

    /// Plays a segment's records, and says what stopped it if that was not an end mark.
    fn play_segment(&mut self, disk: &dyn Disk, segment: Segment) -> Result<Option<Damage>> {
        let mut bytes = read_legible(disk, &segment.name).about(&segment.name)?;
        let mut header = Vec::new();
        self.tip = Tip { chain: segment.header.write(&mut header), ..segment.header.start };
        if !bytes.starts_with(&header) {
            bytes.clone_from(&header);
        }

        let mut offset = header.len();
        let bad_end = loop {
            match Frame::read(&bytes[offset..], self.tip.chain) {
                Some(end_mark) if end_mark.payload.is_empty() => break None,
                Some(frame) if self.play_record(&frame).is_some() => offset += frame.size_bytes(),
                _ => {
                    break Some(Damage::Record {
                        file: segment.name.clone(),
                        offset: offset as u64,
                    });
                }
            }
        };
        bytes.truncate(offset);
        self.newest_bytes = bytes;
        self.segments.push(segment);
        Ok(bad_end)
    }

    fn play_record(&mut self, frame: &Frame<'_>) -> Option<()> {
        let write = format::read_record(frame.payload)?;
        self.tip = Tip { chain: frame.checksum, ..self.tip.after(&write)? };
        self.committed = write.committed;
        if let Some(written) = &mut self.written {
            written.extend_from_slice(&write.entries);
        }
        let taken_out = self.tail.apply(&write);
        if !taken_out.is_empty() {
            self.overwritten.extend(taken_out);
            keep_one_file_of(&mut self.overwritten);
        }

        if let Some(reset) = write.reset {
            self.entries = (reset == self.base).then(Vec::new);
            self.has_lost_its_start = reset.index > self.base.index;
        }
        for entry in write.entries {
            if entry.position.index <= self.base.index {
                self.entries = (entry.position == self.base).then(Vec::new);
                self.has_lost_its_start = false;
            } else if let Some(entries) = &mut self.entries {
                entries.truncate((entry.position.index.0 - self.base.index.0 - 1) as usize);
                entries.push(entry);
            }
        }
        Some(())
    }
}

/// Reads a file to its end. If the device fails, so does the start, before it has changed anything.
fn read_legible(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    const STEP_BYTES: u64 = 256 << 10;
    let file = disk.open(name)?;
    let mut bytes = Vec::new();
    loop {
        match file.read_up_to(bytes.len() as u64, STEP_BYTES) {
            Ok(step) if !step.is_empty() => bytes.extend(step),
            Err(error) if !is_damage(&error) => return Err(error),
            _ => return Ok(bytes),
        }
    }
}
