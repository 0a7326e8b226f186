//! Writing small values into a buffer on the stack.

use std::io;

/// What is left of a buffer. Unlike a slice it takes a write whole or not at all, so one of a fixed
/// length is a few moves, and no call to copy.
#[derive(Debug)]
pub struct Room<'a>(&'a mut [u8]);

impl<'a> Room<'a> {
    /// Lets `write` fill the start of `buffer`, and tells how much it wrote, unless that did not fit.
    #[inline(always)]
    pub fn fill(
        buffer: &'a mut [u8],
        write: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> Option<usize> {
        let (length, mut room) = (buffer.len(), Self(buffer));
        write(&mut room).ok().map(|()| length - room.0.len())
    }
}

impl io::Write for Room<'_> {
    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (taken, rest) = std::mem::take(&mut self.0)
            .split_at_mut_checked(bytes.len())
            .ok_or(io::ErrorKind::WriteZero)?;
        taken.copy_from_slice(bytes);
        self.0 = rest;
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
