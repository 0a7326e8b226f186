//! Reading a list of requests while keeping its bytes.

use std::io::{self, Read};

/// No request is shorter, so a list that has some left can be read this far ahead for each.
pub(super) const SHORTEST_REQUEST_BYTES: usize = 50;
/// Room for a whole list is made only once so much of it has turned out to be there.
const BYTES_ON_TRUST: usize = 32 << 10;

/// A reader that keeps all that it takes from another.
pub(super) struct Tape<'a, R> {
    source: &'a mut R,
    bytes: Vec<u8>,
    position: usize,
}

impl<'a, R: Read> Tape<'a, R> {
    pub(super) fn new(source: &'a mut R) -> Self {
        /// It holds a batch of one payment.
        const FIRST_BYTES: usize = 160;
        Self { source, bytes: Vec::with_capacity(FIRST_BYTES), position: 0 }
    }

    /// How much has been read.
    pub(super) fn position(&self) -> usize {
        self.position
    }

    /// What comes next. It is `wanted` bytes or more, if the `requests` that are left must have so many.
    #[inline]
    pub(super) fn look_ahead(&mut self, wanted: usize, requests: usize) -> io::Result<&[u8]> {
        if self.bytes.len().saturating_sub(self.position) < wanted {
            self.fill(requests.saturating_mul(SHORTEST_REQUEST_BYTES).min(BYTES_ON_TRUST))?;
            let likely = self.position.saturating_add(requests.saturating_mul(wanted));
            self.bytes.reserve(likely.saturating_sub(self.bytes.len()));
        }
        Ok(&self.bytes[self.position..])
    }

    /// Passes over bytes that have been looked at.
    #[inline]
    pub(super) fn skip(&mut self, count: usize) {
        self.position = self.position.saturating_add(count);
    }

    /// All that has been read. It may be kept for seconds, so it has little room to spare.
    pub(super) fn finish(mut self) -> Vec<u8> {
        assert_eq!(self.position, self.bytes.len(), "nothing beyond the list was taken");
        self.bytes.shrink_to(self.position.saturating_add(self.position / 4));
        self.bytes
    }

    /// Takes in what is lacking of the next `count` bytes.
    fn fill(&mut self, count: usize) -> io::Result<()> {
        let (known, end) = (self.bytes.len(), self.position.saturating_add(count));
        if end > known {
            self.bytes.resize(end, 0);
            self.source.read_exact(&mut self.bytes[known..])?;
        }
        Ok(())
    }
}

impl<R: Read> Read for Tape<'_, R> {
    #[inline]
    fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        if self.bytes.len().saturating_sub(self.position) < buffer.len() {
            self.fill(buffer.len())?;
        }
        buffer.copy_from_slice(&self.bytes[self.position..][..buffer.len()]);
        self.skip(buffer.len());
        Ok(())
    }

    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_exact(buffer).map(|()| buffer.len())
    }
}
