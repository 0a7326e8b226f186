//! One file of the archive: a table with a slot for each of its heights, and then the records.
//!
//! The file is `archive-FIRST-LAST` if every slot is filled, and has `.partial` added otherwise.
//! The records lie in the order in which they came. Each is its parts and then its *contents*, all of
//! them LZ4 blocks. An *extent* finds a block: its offset (u64), its size as stored and as given (u32
//! each) and its CRC-32. The contents are a count (u32) and the extent of each part.
//!
//! A slot is the extent of the contents, and then the CRC-32 of the height (u64) and that extent. A
//! slot that fails its check, as a blank one does, is a hole.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{MAX_HEIGHT, MAX_PART_BYTES, PREFIX, Part};
use crate::settings::MAX_SEGMENT_HEIGHTS;
use crate::{DiskFile, frame};

pub(super) const SLOT_BYTES: usize = 24;
const PARTIAL: &str = ".partial";
/// LZ4 cannot shrink anything by more than this factor.
const MAX_COMPRESSION: usize = 255;

/// The heights that share a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Segment {
    pub(super) first: u64,
    pub(super) span: u64,
}

/// Whether a file's name says that it has every one of its heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fill {
    Partial,
    Whole,
}

impl Segment {
    pub(super) fn holding(height: u64, span: u64) -> Self {
        Self { first: height - (height - 1) % span, span }
    }

    pub(super) fn parse(name: &str) -> Option<(Self, Fill)> {
        let fill = if name.ends_with(PARTIAL) { Fill::Partial } else { Fill::Whole };
        let (first, last) = name.strip_prefix(PREFIX)?.trim_end_matches(PARTIAL).split_once('-')?;
        let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
        if !(1..=MAX_HEIGHT).contains(&first) || last.checked_sub(first)? >= MAX_SEGMENT_HEIGHTS {
            return None;
        }
        let segment = Self::holding(first, last - first + 1);
        (segment.name(fill) == name).then_some((segment, fill))
    }

    pub(super) fn name(self, fill: Fill) -> String {
        let suffix = if fill == Fill::Partial { PARTIAL } else { "" };
        format!("{PREFIX}{:012}-{:012}{suffix}", self.first, self.heights().end - 1)
    }

    pub(super) fn heights(self) -> Range<u64> {
        self.first..self.first + self.span
    }

    pub(super) fn slot_offset(self, height: u64) -> u64 {
        (height - self.first) * SLOT_BYTES as u64
    }

    pub(super) fn table_bytes(self) -> u64 {
        self.span * SLOT_BYTES as u64
    }
}

/// Where some bytes are, and how to check them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    offset: u64,
    stored_bytes: u32,
    given_bytes: u32,
    checksum: u32,
}

impl Extent {
    /// The extent of `given`, which was compressed to `stored` and written at `offset`.
    pub(super) fn new(offset: u64, given: &[u8], stored: &[u8]) -> Self {
        let size = |bytes: &[u8]| u32::try_from(bytes.len()).expect("parts are limited");
        let checksum = frame::checksum(&[stored]);
        Self { offset, stored_bytes: size(stored), given_bytes: size(given), checksum }
    }

    fn is_possible(&self) -> bool {
        let most_bytes = MAX_PART_BYTES.min(self.stored_bytes as usize * MAX_COMPRESSION);
        self.offset > 0 && self.given_bytes as usize <= most_bytes
    }

    fn read(&self, file: &(dyn DiskFile + 'static)) -> io::Result<Vec<u8>> {
        let stored = file.read_up_to(self.offset, self.stored_bytes.into())?;
        if !self.is_possible() || frame::checksum(&[&stored]) != self.checksum {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut given = vec![0; self.given_bytes as usize];
        let size = lz4_flex::block::decompress_into(&stored, &mut given).ok();
        (size == Some(given.len())).then_some(given).ok_or(io::ErrorKind::InvalidData.into())
    }
}

/// Where a record's contents are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Slot(pub(super) Extent);

impl Slot {
    pub(super) fn encode(&self, height: u64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(SLOT_BYTES);
        frame::encode(&mut bytes, self);
        bytes.extend(frame::checksum(&[&height.to_le_bytes(), &bytes]).to_le_bytes());
        bytes
    }

    pub(super) fn decode(bytes: &[u8], height: u64) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk::<4>()?;
        let slot: Self = borsh::from_slice(body).ok()?;
        let sound = frame::checksum(&[&height.to_le_bytes(), body]).to_le_bytes() == *checksum;
        (sound && slot.0.is_possible()).then_some(slot)
    }

    /// Where the record ends in its file, since its contents are written last.
    pub(super) fn end(&self) -> u64 {
        self.0.offset.saturating_add(self.0.stored_bytes.into())
    }

    /// Reads one part, if the record has so many. Damage is an error of the kind `InvalidData`.
    pub(super) fn read_part(
        &self,
        file: &(dyn DiskFile + 'static),
        index: usize,
    ) -> io::Result<Option<Part>> {
        let contents = borsh::from_slice::<Vec<Extent>>(&self.0.read(file)?).ok();
        let contents = contents.filter(|it| !it.is_empty()).ok_or(io::ErrorKind::InvalidData)?;
        let Some(extent) = contents.get(index) else { return Ok(None) };
        Ok(Some(Part { bytes: extent.read(file)?, is_last: index + 1 == contents.len() }))
    }
}
