//! One file of the archive: a table with a slot for each of its heights, and then the records.
//!
//! The file is `archive-FIRST-LAST` if every slot is filled, and has `.partial` added otherwise.
//! The records lie in the order in which they came. Each is its parts and then its *contents*, all of
//! them LZ4 blocks. An *extent* finds a block: its offset (u64), its size as stored and as given (u32
//! each) and its CRC-32. The contents are a count (u32) and the extent of each part.
//!
//! A record with an annex has its first part and that annex in [pages](super::pages). Its contents have
//! the extents of the other parts, and then say where those two are.
//!
//! A slot is the extent of the contents, and then the CRC-32 of the height (u64) and that extent. A
//! slot that fails its check, as a blank one does, is a hole.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::pages::{ANNEX_PAGE_BYTES, PART_PAGE_BYTES, Pages};
use super::{MAX_HEIGHT, MAX_PART_BYTES, PREFIX, Part};
use crate::settings::MAX_SEGMENT_HEIGHTS;
use crate::{DiskFile, frame};

pub(super) const SLOT_BYTES: usize = 24;
const PARTIAL: &str = ".partial";
/// LZ4 cannot shrink anything by more than this factor.
pub(super) const MAX_COMPRESSION: usize = 255;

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
    /// What to write at `offset` for `given`, and its extent.
    pub(super) fn compress(offset: u64, given: &[u8]) -> (Vec<u8>, Self) {
        let size = |bytes: &[u8]| u32::try_from(bytes.len()).expect("parts are limited");
        let stored = lz4_flex::block::compress(given);
        let (stored_bytes, checksum) = (size(&stored), frame::checksum(&[&stored]));
        (stored, Self { offset, stored_bytes, given_bytes: size(given), checksum })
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

/// Where a record's parts are.
#[derive(Default)]
pub(super) struct Contents {
    /// The first part and the annex, if the record has one.
    pub(super) paged: Option<(Pages<PART_PAGE_BYTES>, Pages<ANNEX_PAGE_BYTES>)>,
    /// The parts that are not in pages.
    pub(super) extents: Vec<Extent>,
}

impl Contents {
    pub(super) fn count(&self) -> usize {
        usize::from(self.paged.is_some()) + self.extents.len()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::encode(&mut bytes, &self.extents);
        self.paged.iter().for_each(|paged| frame::encode(&mut bytes, paged));
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let extents = Vec::deserialize(&mut bytes).ok()?;
        let paged = (!bytes.is_empty()).then(|| borsh::from_slice(bytes)).transpose().ok()?;
        Some(Self { paged, extents }).filter(|it| it.count() > 0)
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
        let contents = self.contents(file)?;
        let mut extents = contents.extents.iter();
        let bytes = match (contents.paged, index) {
            (Some((first, _)), 0) => Some(first.read(file)),
            (Some(_), _) => extents.nth(index - 1).map(|it| it.read(file)),
            (None, _) => extents.nth(index).map(|it| it.read(file)),
        };
        Ok(bytes.transpose()?.map(|bytes| Part { bytes, is_last: index + 1 == contents.count() }))
    }

    pub(super) fn contents(&self, file: &(dyn DiskFile + 'static)) -> io::Result<Contents> {
        Contents::decode(&self.0.read(file)?).ok_or(io::ErrorKind::InvalidData.into())
    }
}
