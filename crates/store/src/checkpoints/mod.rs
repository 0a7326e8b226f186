//! Streams of bytes, each named by a log position, that appear whole or not at all.
//!
//! The file `checkpoint-INDEX-TERM` is a run of frames. The first holds the size of a chunk (u32).
//! Each of the others holds a chunk of the stream, and then a byte that is 1 in the last and 0
//! before. Only the last chunk may be short, so a peer can be sent any one without reading the rest.
//! A frame's seed comes from the position and the frame's number, so a frame that is out of place,
//! or a file with the wrong name, fails its check.
//!
//! A checkpoint is written under a draft's name, synced in small steps, and then renamed.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use kedge_committee::{LogIndex, Position, Term};
use parking_lot::Mutex;

use crate::disk::{is_damage, remove_if_present};
use crate::error::About;
use crate::frame::{self, Frame};
use crate::settings::MAX_CHUNK_BYTES;
use crate::{Disk, DiskFile, Result, Settings, StoreError};

pub(crate) const PREFIX: &str = "checkpoint-";
const DRAFT_PREFIX: &str = "checkpoint-draft-";
const HEADER_BYTES: u64 = frame::OVERHEAD_BYTES as u64 + 4;

/// A member's checkpoints. Share it by reference.
pub struct Checkpoints {
    disk: Arc<dyn Disk>,
    settings: Settings,
    positions: Mutex<BTreeSet<(LogIndex, Term)>>,
    drafts: AtomicU64,
}

/// A piece of a checkpoint's stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// The bytes, which have passed their check.
    pub bytes: Vec<u8>,
    /// Whether the stream ends with them.
    pub last: bool,
}

impl Checkpoints {
    /// Finds the checkpoints on `disk`, and removes unfinished ones.
    pub fn open(disk: Arc<dyn Disk>, settings: &Settings) -> Result<Self> {
        settings.check()?;
        let mut positions = BTreeSet::new();
        for name in disk.list().about("the data folder")? {
            if name.starts_with(DRAFT_PREFIX) {
                disk.remove(&name).about(&name)?;
            }
            positions.extend(parse_name(&name).map(|position| (position.index, position.term)));
        }
        // The last process may have died between a rename and its sync.
        disk.sync_folder().about("the data folder")?;
        let (settings, positions) = (settings.clone(), Mutex::new(positions));
        Ok(Self { disk, settings, positions, drafts: AtomicU64::new(0) })
    }

    /// The checkpoints, highest index first. Any of them may yet turn out to be damaged.
    pub fn list(&self) -> Vec<Position> {
        self.positions.lock().iter().rev().map(|&(index, term)| Position { term, index }).collect()
    }

    /// Durably stores what `produce` writes, in place of any checkpoint at `position`.
    pub fn write(
        &self,
        position: Position,
        produce: impl FnOnce(&mut dyn io::Write) -> io::Result<()>,
    ) -> Result<()> {
        let mut draft = self.draft(position)?;
        let produced = produce(&mut draft);
        if let Some(failure) = draft.failure.take() {
            return Err(failure);
        }
        produced.map_err(|source| StoreError::Contents { file: name_of(position), source })?;
        draft.push_chunk(true)?;
        draft.file.sync().about(&draft.name)?;

        self.disk.rename(&draft.name, &name_of(position)).about(&draft.name)?;
        self.disk.sync_folder().about(&draft.name)?;
        self.positions.lock().insert((position.index, position.term));
        Ok(())
    }

    /// Whether the disk has room for a checkpoint of what `produce` writes, and an eighth more for the
    /// log. Nothing is stored. Where that cannot be told, the answer is yes, and
    /// [`write`](Self::write) shows what is wrong.
    pub fn has_room_for(&self, produce: impl FnOnce(&mut dyn io::Write) -> io::Result<()>) -> bool {
        let mut length = Length(0);
        let (Ok(()), Ok(free_bytes)) = (produce(&mut length), self.disk.free_bytes()) else {
            return true;
        };
        let frames = length.0.div_ceil(self.settings.checkpoint_chunk_bytes).max(1);
        let bytes = HEADER_BYTES + length.0 + frames * (frame::OVERHEAD_BYTES as u64 + 1);
        // The five write alike, so one that took the last byte would stop them all together.
        bytes + bytes / 8 <= free_bytes
    }

    /// Gives `consume` the stream, each chunk only once it has passed its check.
    ///
    /// If any part of the file is damaged, the result is [`StoreError::Damaged`], whatever `consume`
    /// made of the error and however far it read.
    pub fn read<T>(
        &self,
        position: Position,
        consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
    ) -> Result<T> {
        let source = Source::open(&*self.disk, position)?;
        let mut stream = Stream { source, chunk: io::Cursor::default(), next: Ok(Some(0)) };
        let consumed = consume(&mut stream);
        while stream.advance() {}
        stream.next?;
        consumed.map_err(|source| StoreError::Contents { file: name_of(position), source })
    }

    /// The chunk numbered `index`, from 0. There is none past the last, or if the checkpoint has
    /// been removed.
    pub fn read_chunk(&self, position: Position, index: u64) -> Result<Option<Chunk>> {
        let source = match Source::open(&*self.disk, position) {
            Err(StoreError::Missing { .. }) => return Ok(None),
            source => source?,
        };
        // Past the end of the file, its last chunk tells whether the file was cut short.
        let last_index = source.last_index()?;
        let chunk = source.chunk(index.min(last_index))?;
        if index >= last_index && !chunk.last {
            return Err(source.damaged("it is cut short"));
        }
        Ok((index <= last_index).then_some(chunk))
    }

    /// The size of a checkpoint's file. It is 0 if the checkpoint has been removed.
    pub fn size_bytes(&self, position: Position) -> Result<u64> {
        let name = name_of(position);
        match self.disk.open(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            file => file.and_then(|file| file.size_bytes()).about(&name),
        }
    }

    /// The room on `disk` that is taken by drafts, and by all but the newest `kept` checkpoints.
    pub fn passing_bytes(disk: &dyn Disk, kept: usize) -> io::Result<u64> {
        let names = disk.list()?;
        let drafts = names.iter().filter(|name| name.starts_with(DRAFT_PREFIX));
        let older = names.iter().filter(|name| parse_name(name).is_some()).rev().skip(kept);
        drafts.chain(older).map(|name| disk.open(name)?.size_bytes()).sum()
    }

    /// Durably removes a checkpoint, if it is there. A read that has begun carries on.
    pub fn remove(&self, position: Position) -> Result<()> {
        let name = name_of(position);
        remove_if_present(&*self.disk, &name).about(&name)?;
        self.disk.sync_folder().about(&name)?;
        self.positions.lock().remove(&(position.index, position.term));
        Ok(())
    }

    /// Removes all but the first `count` of [`list`](Self::list), oldest first.
    pub fn keep_newest(&self, count: usize) -> Result<()> {
        self.list().into_iter().skip(count).rev().try_for_each(|position| self.remove(position))
    }

    fn draft(&self, position: Position) -> Result<Draft<'_>> {
        let name = format!("{DRAFT_PREFIX}{}", self.drafts.fetch_add(1, Ordering::Relaxed));
        let file = self.disk.create(&name).about(&name)?;
        let chunk = Vec::new();
        let mut draft =
            Draft { store: self, position, name, file, chunk, frames: 0, offset: 0, failure: None };
        draft.push_frame(&[&(self.settings.checkpoint_chunk_bytes as u32).to_le_bytes()])?;
        Ok(draft)
    }
}

/// Counts the bytes that are written to it.
struct Length(u64);

impl io::Write for Length {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A checkpoint that is being written. Dropping it removes what there is under the draft's name.
struct Draft<'a> {
    store: &'a Checkpoints,
    position: Position,
    name: String,
    file: Arc<dyn DiskFile>,
    chunk: Vec<u8>,
    frames: u64,
    offset: u64,
    /// Kept apart from the producer's own errors, which it is free to drop.
    failure: Option<StoreError>,
}

impl Draft<'_> {
    fn push_chunk(&mut self, last: bool) -> Result<()> {
        let mut chunk = std::mem::take(&mut self.chunk);
        let pushed = self.push_frame(&[&chunk, &[last.into()]]);
        chunk.clear();
        self.chunk = chunk;
        pushed
    }

    fn push_frame(&mut self, parts: &[&[u8]]) -> Result<()> {
        let mut bytes = Vec::new();
        frame::write(&mut bytes, seed(self.position, self.frames), |out| {
            out.reserve(parts.iter().map(|part| part.len()).sum());
            parts.iter().for_each(|part| out.extend_from_slice(part));
        });
        self.frames += 1;

        let step_bytes = self.store.settings.sync_step_bytes;
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let room = (step_bytes - self.offset % step_bytes) as usize;
            let (piece, later) = rest.split_at(room.min(rest.len()));
            self.file.write_at(self.offset, piece).about(&self.name)?;
            self.offset += piece.len() as u64;
            if piece.len() == room {
                self.file.sync().about(&self.name)?;
                self.file.release_cache(self.offset - step_bytes..self.offset);
            }
            rest = later;
        }
        Ok(())
    }
}

impl io::Write for Draft<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk_bytes = self.store.settings.checkpoint_chunk_bytes as usize;
        // A full chunk waits for more bytes, since until then it may be the last.
        if self.failure.is_none() && self.chunk.len() == chunk_bytes && !bytes.is_empty() {
            self.failure = self.push_chunk(false).err();
        }
        if let Some(failure) = &self.failure {
            return Err(io::Error::other(failure.to_string()));
        }
        let taken = bytes.len().min(chunk_bytes - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        // If this fails, the next start removes the draft.
        let _ = self.store.disk.remove(&self.name);
    }
}

/// A checkpoint that is open for reading.
struct Source {
    position: Position,
    file: Arc<dyn DiskFile>,
    /// The size of a frame with a full chunk.
    stride_bytes: u64,
}

impl Source {
    fn open(disk: &dyn Disk, position: Position) -> Result<Self> {
        let name = name_of(position);
        let file = match disk.open(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::Missing { file: name });
            }
            file => file.about(&name)?,
        };
        let mut source = Self { position, file, stride_bytes: 0 };
        let chunk_bytes = borsh::from_slice::<u32>(&source.frame(0, 0, HEADER_BYTES)?).ok();
        let chunk_bytes = chunk_bytes.map(u64::from).filter(|size| *size <= MAX_CHUNK_BYTES);
        let chunk_bytes = chunk_bytes.ok_or_else(|| source.damaged("its header is illegible"))?;
        source.stride_bytes = frame::OVERHEAD_BYTES as u64 + chunk_bytes + 1;
        Ok(source)
    }

    fn last_index(&self) -> Result<u64> {
        let size_bytes = self.file.size_bytes().about(&name_of(self.position))?;
        Ok(size_bytes.saturating_sub(HEADER_BYTES + 1) / self.stride_bytes)
    }

    fn chunk(&self, index: u64) -> Result<Chunk> {
        let offset = HEADER_BYTES + index * self.stride_bytes;
        let mut bytes = self.frame(index + 1, offset, self.stride_bytes)?;
        let last = bytes.pop().ok_or_else(|| self.damaged("a chunk has no flag"))? != 0;
        Ok(Chunk { bytes, last })
    }

    fn frame(&self, number: u64, offset: u64, limit_bytes: u64) -> Result<Vec<u8>> {
        let bytes = match self.file.read_up_to(offset, limit_bytes) {
            Err(error) if is_damage(&error) => return Err(self.damaged(&error.to_string())),
            bytes => bytes.about(&name_of(self.position))?,
        };
        match Frame::read(&bytes, seed(self.position, number)) {
            Some(frame) => Ok(frame.payload.to_vec()),
            None => Err(self.damaged(&format!("the frame at byte {offset} fails its check"))),
        }
    }

    fn damaged(&self, detail: &str) -> StoreError {
        StoreError::Damaged { file: name_of(self.position), detail: detail.to_owned() }
    }
}

struct Stream {
    source: Source,
    chunk: io::Cursor<Vec<u8>>,
    /// The next chunk's index, or none after the last, or why reading stopped.
    next: Result<Option<u64>>,
}

impl Stream {
    /// Loads the next chunk, and says whether there was one.
    fn advance(&mut self) -> bool {
        let Ok(Some(index)) = self.next else { return false };
        self.next = self.source.chunk(index).map(|chunk| {
            self.chunk = io::Cursor::new(chunk.bytes);
            (!chunk.last).then_some(index + 1)
        });
        self.next.is_ok()
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.position() == self.chunk.get_ref().len() as u64 && self.advance() {}
        match &self.next {
            Ok(_) => self.chunk.read(buffer),
            Err(failure) => Err(io::Error::other(failure.to_string())),
        }
    }
}

/// The checkpoints on `disk` that pass their checks, as a start needs them to, lowest index first.
pub(crate) fn find_sound(disk: &dyn Disk) -> Result<Vec<Position>> {
    let check = |position| {
        let source = Source::open(disk, position)?;
        let mut stream = Stream { source, chunk: io::Cursor::default(), next: Ok(Some(0)) };
        while stream.advance() {}
        stream.next
    };
    let mut sound = Vec::new();
    for position in disk.list().about("the data folder")?.iter().filter_map(|it| parse_name(it)) {
        match check(position) {
            Ok(_) => sound.push(position),
            Err(StoreError::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    sound.sort_by_key(|position| (position.index, position.term));
    Ok(sound)
}

fn seed(position: Position, frame: u64) -> u32 {
    let parts = [position.term.0, position.index.0, frame].map(u64::to_le_bytes);
    frame::checksum(&[parts.as_flattened()])
}

fn name_of(position: Position) -> String {
    format!("{PREFIX}{:012}-{}", position.index.0, position.term.0)
}

fn parse_name(name: &str) -> Option<Position> {
    let (index, term) = name.strip_prefix(PREFIX)?.split_once('-')?;
    let position =
        Position { term: Term(term.parse().ok()?), index: LogIndex(index.parse().ok()?) };
    (name_of(position) == name).then_some(position)
}
