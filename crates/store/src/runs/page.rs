//! The pages that a run is made of.
//!
//! A page is a [frame], padded with zeros to the run's page size. Its seed comes from
//! the run's owner and name and the page's number, so a sound page in the wrong place fails its check.
//!
//! A page of the tree holds its level (u8) and then *segments*. A segment is a group's hash (u64), a
//! length (u16), and that many bytes of the group's rows. A row is its height and its index as
//! varints, a length (u16, as a varint), and that many bytes of value. Rows are never relative to
//! each other, so a merge copies them as they are.

use std::io;

use unsigned_varint::{decode, encode};

use super::{Row, RowId};
use crate::frame::{self, Frame};

pub(super) const SEGMENT_HEAD_BYTES: usize = 10;
/// Few rows take less.
const SHORT_ROW_BYTES: usize = 12;

/// The error for bytes that fail a check.
pub(super) fn damage() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a page fails its check")
}

/// How the pages of one run are sized and checked.
#[derive(Clone, Copy)]
pub(super) struct Paging {
    pub(super) seed: u32,
    pub(super) page_bytes: usize,
}

impl Paging {
    pub(super) fn payload_bytes(self) -> usize {
        self.page_bytes - frame::OVERHEAD_BYTES
    }

    pub(super) fn offset(self, number: u64) -> u64 {
        number.saturating_mul(self.page_bytes as u64)
    }

    /// Appends the page with this `number` to `out`.
    pub(super) fn seal(self, out: &mut Vec<u8>, number: u64, payload: &[u8]) {
        let end = out.len() + self.page_bytes;
        frame::write(out, self.seed_of(number), |out| out.extend_from_slice(payload));
        out.resize(end, 0);
    }

    /// The payload of the page with this `number`, if `page` is that page.
    pub(super) fn check(self, page: &[u8], number: u64) -> io::Result<&[u8]> {
        Ok(Frame::read(page, self.seed_of(number)).ok_or_else(damage)?.payload)
    }

    fn seed_of(self, number: u64) -> u32 {
        self.seed.wrapping_add(number as u32)
    }
}

/// Some consecutive rows of one group.
#[derive(Clone, Copy)]
pub(super) struct Segment<'a> {
    pub(super) hash: u64,
    pub(super) rows: &'a [u8],
}

impl<'a> Segment<'a> {
    /// Takes a segment off the front of `bytes`.
    #[inline]
    pub(super) fn take(bytes: &mut &'a [u8]) -> io::Result<Self> {
        let (hash, rest) = bytes.split_first_chunk().ok_or_else(damage)?;
        let (length, mut rest) = rest.split_first_chunk().ok_or_else(damage)?;
        let rows = rest.split_off(..usize::from(u16::from_le_bytes(*length))).ok_or_else(damage)?;
        *bytes = rest;
        Ok(Self { hash: u64::from_le_bytes(*hash), rows })
    }
}

impl<'a> Row<'a> {
    /// Takes a row off the front of `bytes`.
    #[inline(always)]
    pub(super) fn take(bytes: &mut &'a [u8]) -> io::Result<Self> {
        let (height, rest) = decode::u64(bytes).map_err(|_| damage())?;
        let (index, rest) = decode::u32(rest).map_err(|_| damage())?;
        let (length, mut rest) = decode::u16(rest).map_err(|_| damage())?;
        let value = rest.split_off(..usize::from(length)).ok_or_else(damage)?;
        *bytes = rest;
        Ok(Self { id: RowId { height, index }, value })
    }

    pub(super) fn take_all(mut bytes: &'a [u8]) -> io::Result<Vec<Self>> {
        let mut rows = Vec::with_capacity(bytes.len() / SHORT_ROW_BYTES);
        while !bytes.is_empty() {
            rows.push(Self::take(&mut bytes)?);
        }
        Ok(rows)
    }

    #[inline]
    pub(super) fn write(self, out: &mut Vec<u8>) {
        for number in [self.id.height, self.id.index.into(), self.value.len() as u64] {
            // For a byte or three, this is quicker than a call to copy them.
            encode::u64(number, &mut encode::u64_buffer()).iter().for_each(|&byte| out.push(byte));
        }
        out.extend_from_slice(self.value);
    }
}

/// A page of the tree that is being filled.
pub(super) struct OpenPage {
    payload: Vec<u8>,
    capacity_bytes: usize,
    /// The last segment's hash, and where its rows begin.
    last: Option<(u64, usize)>,
}

impl OpenPage {
    pub(super) fn new(level: u8, paging: Paging) -> Self {
        Self { payload: vec![level], capacity_bytes: paging.payload_bytes(), last: None }
    }

    pub(super) fn payload(&self) -> &[u8] {
        &self.payload
    }

    pub(super) fn clear(&mut self) {
        self.payload.truncate(1);
        self.last = None;
    }

    /// Adds the whole of `segment` if it fits, and tells whether it did.
    #[inline]
    pub(super) fn try_push(&mut self, Segment { hash, rows }: Segment) -> bool {
        let continued = self.last.filter(|(last, _)| *last == hash);
        let head_bytes = if continued.is_some() { 0 } else { SEGMENT_HEAD_BYTES };
        if self.payload.len() + head_bytes + rows.len() > self.capacity_bytes {
            return false;
        }
        if continued.is_none() {
            self.payload.extend_from_slice(&hash.to_le_bytes());
            self.payload.extend_from_slice(&[0; 2]);
        }
        let start = continued.map_or(self.payload.len(), |(_, start)| start);
        self.payload.extend_from_slice(rows);
        let length = (self.payload.len() - start) as u16;
        self.payload[start - 2..start].copy_from_slice(&length.to_le_bytes());
        self.last = Some((hash, start));
        true
    }
}
