//! The format of a checkpoint's own file, and of a layer's.
//!
//! A file is a run of frames. The first holds the size of a chunk (u32), and then the manifest, if
//! the file has one. Each of the others holds a chunk, and then a byte that is 1 in the last and 0
//! before. Only the last chunk may be short, so a peer can be sent any one without reading the rest.
//! A frame's seed comes from the file's name and the frame's number, so a frame that is out of place,
//! or a file with the wrong name, fails its check.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::{LogIndex, Position, Term};

use crate::disk::is_damage;
use crate::error::About;
use crate::frame::{self, Frame};
use crate::settings::MAX_CHUNK_BYTES;
use crate::{Disk, DiskFile, Result, Settings, StoreError};

pub(crate) const PREFIX: &str = "checkpoint-";
const LAYER_PREFIX: &str = "checkpoint-layer-";
const FRAME_BYTES: u64 = frame::OVERHEAD_BYTES as u64;
/// Room for some 29,000 layers.
const MAX_HEADER_BYTES: u64 = 1 << 20;

/// A piece of a checkpoint's stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// The bytes, which have passed their check.
    pub bytes: Vec<u8>,
    /// Whether the stream ends with them.
    pub last: bool,
}

/// A line of a manifest.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Layer {
    pub(super) number: u64,
    /// The writer's own note, by which it later tells whether the layer is still needed.
    pub(super) mark: u64,
    pub(super) extent: Extent,
}

/// What a file was written with.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    pub(super) chunks: u64,
    pub(super) size_bytes: u64,
    /// Covers every chunk's checksum, and so tells the file from a sound one of another disk.
    pub(super) digest: Digest,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Digest(u32);

impl Digest {
    fn add(&mut self, checksum: u32) {
        self.0 = frame::checksum(&[&self.0.to_le_bytes(), &checksum.to_le_bytes()]);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Name {
    Checkpoint(Position),
    Layer(u64),
}

impl Name {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let name = match text.strip_prefix(LAYER_PREFIX) {
            Some(number) => Self::Layer(number.parse().ok()?),
            None => {
                let (index, term) = text.strip_prefix(PREFIX)?.split_once('-')?;
                let (index, term) = (LogIndex(index.parse().ok()?), Term(term.parse().ok()?));
                Self::Checkpoint(Position { term, index })
            }
        };
        (name.text() == text).then_some(name)
    }

    pub(super) fn text(self) -> String {
        match self {
            Self::Checkpoint(it) => format!("{PREFIX}{:012}-{}", it.index.0, it.term.0),
            Self::Layer(number) => format!("{LAYER_PREFIX}{number:012}"),
        }
    }

    pub(super) fn damaged(self, detail: &str) -> StoreError {
        StoreError::Damaged { file: self.text(), detail: detail.to_owned() }
    }

    pub(super) fn seed(self, frame: u64) -> u32 {
        let parts = match self {
            Self::Checkpoint(position) => [position.term.0, position.index.0, frame],
            Self::Layer(number) => [u64::MAX, number, frame],
        };
        frame::checksum(&[parts.map(u64::to_le_bytes).as_flattened()])
    }
}

/// The size of a file with no manifest and so many bytes in its chunks.
pub(super) fn size_for(content_bytes: u64, settings: &Settings) -> u64 {
    let chunks = content_bytes.div_ceil(settings.checkpoint_chunk_bytes).max(1);
    FRAME_BYTES + 4 + content_bytes + chunks * (FRAME_BYTES + 1)
}

/// A file that is being written, and is synced in small steps.
pub(super) struct Writer<'a> {
    settings: &'a Settings,
    name: Name,
    file: &'a dyn DiskFile,
    chunk: Vec<u8>,
    frame: Vec<u8>,
    extent: Extent,
    /// Kept apart from the producer's own errors, which it is free to drop.
    failure: Option<StoreError>,
}

impl<'a> Writer<'a> {
    /// `name` is the one that `file` will have when it is read.
    pub(super) fn new(settings: &'a Settings, name: Name, file: &'a dyn DiskFile) -> Self {
        let (chunk, frame, extent) = Default::default();
        Self { settings, name, file, chunk, frame, extent, failure: None }
    }

    /// Fills the file with `manifest` and what `produce` writes, and syncs it.
    pub(super) fn fill(
        mut self,
        manifest: &[Layer],
        produce: impl FnOnce(&mut dyn io::Write) -> io::Result<()>,
    ) -> Result<Extent> {
        frame::write(&mut self.frame, self.name.seed(0), |out| {
            frame::encode(out, &(self.settings.checkpoint_chunk_bytes as u32));
            manifest.iter().for_each(|layer| frame::encode(out, layer));
        });
        self.write_frame()?;
        let produced = produce(&mut self);
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        produced.map_err(|source| StoreError::Contents { file: self.name.text(), source })?;
        self.push_chunk(true)?;
        self.file.sync().about(&self.name.text())?;
        Ok(self.extent)
    }

    fn push_chunk(&mut self, last: bool) -> Result<()> {
        self.extent.chunks += 1;
        let checksum = frame::write(&mut self.frame, self.name.seed(self.extent.chunks), |out| {
            out.reserve(self.chunk.len() + 1);
            out.append(&mut self.chunk);
            out.push(last.into());
        });
        self.extent.digest.add(checksum);
        self.write_frame()
    }

    fn write_frame(&mut self) -> Result<()> {
        let (step_bytes, name) = (self.settings.sync_step_bytes, self.name.text());
        let (mut rest, offset) = (&self.frame[..], &mut self.extent.size_bytes);
        while !rest.is_empty() {
            let room = (step_bytes - *offset % step_bytes) as usize;
            let (piece, later) = rest.split_at(room.min(rest.len()));
            self.file.write_at(*offset, piece).about(&name)?;
            *offset += piece.len() as u64;
            if piece.len() == room {
                self.file.sync().about(&name)?;
                self.file.release_cache(*offset - step_bytes..*offset);
            }
            rest = later;
        }
        self.frame.clear();
        Ok(())
    }
}

impl io::Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk_bytes = self.settings.checkpoint_chunk_bytes as usize;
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

/// A file that is open for reading.
pub(super) struct Source {
    pub(super) name: Name,
    pub(super) manifest: Vec<Layer>,
    file: Arc<dyn DiskFile>,
    header_bytes: u64,
    /// The size of a frame with a full chunk.
    stride_bytes: u64,
}

impl Source {
    pub(super) fn checkpoint(disk: &dyn Disk, position: Position) -> Result<Self> {
        Self::open(disk, Name::Checkpoint(position))
    }

    /// A layer that is missing is damage to the checkpoint that names it.
    pub(super) fn layer(disk: &dyn Disk, layer: &Layer) -> Result<Self> {
        let name = Name::Layer(layer.number);
        let source = match Self::open(disk, name) {
            Err(StoreError::Missing { .. }) => return Err(name.damaged("it is missing")),
            source => source?,
        };
        if source.size_bytes()? != layer.extent.size_bytes {
            return Err(name.damaged("its size is not the one in the manifest"));
        }
        Ok(source)
    }

    pub(super) fn size_bytes(&self) -> Result<u64> {
        self.file.size_bytes().about(&self.name.text())
    }

    /// The chunk numbered `index`, unless that is past the last.
    pub(super) fn find_chunk(&self, index: u64) -> Result<Option<Chunk>> {
        // Past the end of the file, its last chunk tells whether the file was cut short.
        let last_index =
            self.size_bytes()?.saturating_sub(self.header_bytes + 1) / self.stride_bytes;
        let chunk = self.chunk(index.min(last_index), &mut Digest::default())?;
        if index >= last_index && !chunk.last {
            return Err(self.name.damaged("it is cut short"));
        }
        Ok((index <= last_index).then_some(chunk))
    }

    /// Reads a chunk that must be there, and adds it to `digest`.
    pub(super) fn chunk(&self, index: u64, digest: &mut Digest) -> Result<Chunk> {
        let offset = self.header_bytes + index * self.stride_bytes;
        let (mut bytes, checksum) = self.frame(index + 1, offset, self.stride_bytes)?;
        let last = bytes.pop().ok_or_else(|| self.name.damaged("a chunk has no flag"))? != 0;
        digest.add(checksum);
        Ok(Chunk { bytes, last })
    }

    fn open(disk: &dyn Disk, name: Name) -> Result<Self> {
        let file = match disk.open(&name.text()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::Missing { file: name.text() });
            }
            file => file.about(&name.text())?,
        };
        let source = Self { name, manifest: Vec::new(), file, header_bytes: 0, stride_bytes: 0 };
        let illegible = || name.damaged("its header is illegible");
        let start = source.read(0, FRAME_BYTES)?;
        let (_checksum, length): (u32, u32) = borsh::from_slice(&start).map_err(|_| illegible())?;
        let header_bytes = MAX_HEADER_BYTES.min(FRAME_BYTES + u64::from(length));
        let (header, _) = source.frame(0, 0, header_bytes)?;
        let (chunk_bytes, manifest) = parse_header(&header).ok_or_else(illegible)?;
        Ok(Self { manifest, header_bytes, stride_bytes: FRAME_BYTES + chunk_bytes + 1, ..source })
    }

    fn frame(&self, number: u64, offset: u64, limit_bytes: u64) -> Result<(Vec<u8>, u32)> {
        let mut bytes = self.read(offset, limit_bytes)?;
        let Some(frame) = Frame::read(&bytes, self.name.seed(number)) else {
            return Err(self.name.damaged(&format!("the frame at byte {offset} fails its check")));
        };
        let (checksum, size_bytes) = (frame.checksum, frame.size_bytes());
        bytes.truncate(size_bytes);
        bytes.drain(..frame::OVERHEAD_BYTES);
        Ok((bytes, checksum))
    }

    fn read(&self, offset: u64, limit_bytes: u64) -> Result<Vec<u8>> {
        match self.file.read_up_to(offset, limit_bytes) {
            Err(error) if is_damage(&error) => Err(self.name.damaged(&error.to_string())),
            bytes => bytes.about(&self.name.text()),
        }
    }
}

fn parse_header(mut bytes: &[u8]) -> Option<(u64, Vec<Layer>)> {
    let chunk_bytes = u64::from(u32::deserialize(&mut bytes).ok()?);
    let mut manifest = Vec::new();
    while !bytes.is_empty() {
        manifest.push(Layer::deserialize(&mut bytes).ok()?);
    }
    (chunk_bytes <= MAX_CHUNK_BYTES).then_some((chunk_bytes, manifest))
}
