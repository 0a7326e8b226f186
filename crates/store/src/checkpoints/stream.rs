//! Reading a checkpoint from end to end: its layers in order, and then its own file.

use std::io::{self, Read};
use std::vec;

use kedge_committee::Position;

use super::file::{Digest, Layer, Source};
use crate::{Disk, Result, StoreError};

pub(super) struct Stream<'a> {
    disk: &'a dyn Disk,
    own: Source,
    /// The layers that have not been opened yet.
    layers: vec::IntoIter<Layer>,
    /// The layer that is being read, and the digest that it must have.
    layer: Option<(Source, Digest)>,
    /// How many chunks of the current file have been read, and their digest.
    progress: (u64, Digest),
    chunk: io::Cursor<Vec<u8>>,
    /// Whether there is another chunk, or why reading stopped.
    has_more: Result<bool>,
}

impl<'a> Stream<'a> {
    pub(super) fn open(disk: &'a dyn Disk, position: Position) -> Result<Self> {
        let own = Source::checkpoint(disk, position)?;
        let (layers, (progress, chunk)) = (own.manifest.clone().into_iter(), Default::default());
        Ok(Self { disk, own, layers, layer: None, progress, chunk, has_more: Ok(true) })
    }

    /// Checks all that has not been read.
    pub(super) fn finish(mut self) -> Result<()> {
        while self.advance() {}
        self.has_more.map(drop)
    }

    /// Loads the next chunk, and says whether there was one.
    fn advance(&mut self) -> bool {
        if !matches!(self.has_more, Ok(true)) {
            return false;
        }
        self.has_more = self.load();
        self.has_more.is_ok()
    }

    fn load(&mut self) -> Result<bool, StoreError> {
        if self.layer.is_none()
            && let Some(next) = self.layers.next()
        {
            self.layer = Some((Source::layer(self.disk, &next)?, next.extent.digest));
        }
        let (index, digest) = &mut self.progress;
        let chunk = self.layer.as_ref().map_or(&self.own, |it| &it.0).chunk(*index, digest)?;
        *index += 1;
        self.chunk = io::Cursor::new(chunk.bytes);
        let Some((source, expected)) = self.layer.take_if(|_| chunk.last) else {
            return Ok(!chunk.last);
        };
        if std::mem::take(&mut self.progress).1 != expected {
            return Err(source.name.damaged("it is not the file that the manifest names"));
        }
        Ok(true)
    }
}

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.position() == self.chunk.get_ref().len() as u64 && self.advance() {}
        match &self.has_more {
            Ok(_) => self.chunk.read(buffer),
            Err(failure) => Err(io::Error::other(failure.to_string())),
        }
    }
}
