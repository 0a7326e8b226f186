//! Bytes that are compressed a page at a time, so that a few of them can be read without the rest.
//!
//! The pages are LZ4 blocks, and a table follows them. A page's line in the table is where it begins
//! after the first and its size as stored (u32 each), and the CRC-32 of the first's offset (u64), its own
//! number (u32) and its stored bytes.

use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};

use super::{
    Archive, MAX_PART_BYTES,
    segment::{Contents, MAX_COMPRESSION},
};
use crate::{DiskFile, frame};

/// What all but the last page of a first part have, as given. Smaller pages would compress less well.
pub(super) const PART_PAGE_BYTES: usize = 8 << 10;
/// The same for an annex, which is small, and of which a lookup reads two pages.
pub(super) const ANNEX_PAGE_BYTES: usize = 1 << 10;
const MAX_STORED_BYTES: usize = get_maximum_output_size(PART_PAGE_BYTES);
const LINE_BYTES: usize = 12;

/// Where some pages are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Pages<const PAGE_BYTES: usize> {
    offset: u64,
    /// Without the table.
    stored_bytes: u32,
    given_bytes: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Line {
    start: u32,
    stored_bytes: u32,
    checksum: u32,
}

/// Reads ranges of one record's first part, and of its annex.
///
/// It gives nothing if a read fails, and makes no hole: [`Archive::get`] then tells whether the record is
/// damaged, or only its annex.
pub struct Excerpts {
    /// The record's first part.
    pub first: PageReader<PART_PAGE_BYTES>,
    /// What was put beside it.
    pub annex: PageReader<ANNEX_PAGE_BYTES>,
}

/// Reads ranges of some pages.
pub struct PageReader<const PAGE_BYTES: usize> {
    file: Arc<dyn DiskFile>,
    pages: Pages<PAGE_BYTES>,
    /// The page that was read last, with its number.
    last: Option<(usize, Vec<u8>)>,
}

impl Archive {
    /// A reader of the record at `height`, if it is here and was [put with an annex](Self::put_with).
    pub fn excerpts(&self, height: u64) -> Option<Excerpts> {
        let lookup = self.catalog.lock().look_up(height, self.span)?;
        let (file, slot) = self.slot_of(height, &lookup).ok()?;
        let Contents { paged, .. } = slot.contents(&*file).ok()?;
        let (first, annex) = paged?;
        Some(Excerpts {
            first: PageReader { file: file.clone(), pages: first, last: None },
            annex: PageReader { file, pages: annex, last: None },
        })
    }
}

impl<const PAGE_BYTES: usize> PageReader<PAGE_BYTES> {
    /// The bytes in `range`, as they were given.
    pub fn read(&mut self, range: Range<u32>) -> Option<Vec<u8>> {
        if range.end > self.pages.given_bytes {
            return None;
        }
        let (mut rest, mut bytes) = (range.start as usize..range.end as usize, Vec::new());
        while !rest.is_empty() {
            let page = &self.page(rest.start / PAGE_BYTES).ok()?[rest.start % PAGE_BYTES..];
            let wanted = &page[..page.len().min(rest.len())];
            bytes.extend_from_slice(wanted);
            rest.start += wanted.len();
        }
        Some(bytes)
    }

    fn page(&mut self, number: usize) -> io::Result<&[u8]> {
        let Self { file, pages, last } = self;
        if let Some(known) = last.take().filter(|(known, _)| *known == number) {
            return Ok(&last.insert(known).1);
        }
        let mut line = [0; LINE_BYTES];
        let table = pages.offset.saturating_add(pages.stored_bytes.into());
        file.read_at(table.saturating_add((number * LINE_BYTES) as u64), &mut line)?;
        let line: Line = borsh::from_slice(&line)?;
        let mut stored = vec![0; MAX_STORED_BYTES.min(line.stored_bytes as usize)];
        file.read_at(pages.offset.saturating_add(line.start.into()), &mut stored)?;
        let mut given = vec![0; PAGE_BYTES.min(pages.given_bytes as usize - number * PAGE_BYTES)];
        pages.decompress((number, &line), &stored, &mut given)?;
        Ok(&last.insert((number, given)).1)
    }
}

impl<const PAGE_BYTES: usize> Pages<PAGE_BYTES> {
    /// What to write at `offset` for `given`, and where that then is.
    pub(super) fn compress(offset: u64, given: &[u8]) -> (Vec<u8>, Self) {
        let size = |bytes: usize| u32::try_from(bytes).expect("parts are limited");
        let (mut bytes, mut table) = (Vec::with_capacity(given.len() / 2), Vec::new());
        let mut room = vec![0; MAX_STORED_BYTES];
        for (number, page) in given.chunks(PAGE_BYTES).enumerate() {
            let length = compress_into(page, &mut room).expect("there is room for any page");
            let (stored, start) = (&room[..length], size(bytes.len()));
            let checksum = checksum(offset, number, stored);
            frame::encode(&mut table, &Line { start, stored_bytes: size(length), checksum });
            bytes.extend_from_slice(stored);
        }
        let pages =
            Self { offset, stored_bytes: size(bytes.len()), given_bytes: size(given.len()) };
        bytes.extend(table);
        (bytes, pages)
    }

    /// All the bytes. Damage is an error of the kind `InvalidData`.
    pub(super) fn read(&self, file: &(dyn DiskFile + 'static)) -> io::Result<Vec<u8>> {
        let (stored_bytes, given_bytes) = (self.stored_bytes as usize, self.given_bytes as usize);
        let length = stored_bytes + given_bytes.div_ceil(PAGE_BYTES) * LINE_BYTES;
        let bytes = file.read_up_to(self.offset, length as u64)?;
        if bytes.len() < length || given_bytes > MAX_PART_BYTES.min(stored_bytes * MAX_COMPRESSION)
        {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let ((pages, table), mut given) = (bytes.split_at(stored_bytes), vec![0; given_bytes]);
        for (number, (line, page)) in
            table.chunks(LINE_BYTES).zip(given.chunks_mut(PAGE_BYTES)).enumerate()
        {
            let line: Line = borsh::from_slice(line)?;
            let stored = pages
                .get(line.start as usize..)
                .and_then(|it| it.get(..line.stored_bytes as usize));
            self.decompress((number, &line), stored.ok_or(io::ErrorKind::InvalidData)?, page)?;
        }
        Ok(given)
    }

    fn decompress(
        &self,
        (number, line): (usize, &Line),
        stored: &[u8],
        page: &mut [u8],
    ) -> io::Result<()> {
        let is_sound = checksum(self.offset, number, stored) == line.checksum
            && decompress_into(stored, page).ok() == Some(page.len());
        is_sound.then_some(()).ok_or(io::ErrorKind::InvalidData.into())
    }
}

fn checksum(offset: u64, number: usize, stored: &[u8]) -> u32 {
    frame::checksum(&[&offset.to_le_bytes(), &(number as u32).to_le_bytes(), stored])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryDisk, Settings, Spot, testing::noise};

    fn parts() -> [Vec<u8>; 2] {
        [
            [noise(1, 20), vec![0; PART_PAGE_BYTES], noise(2, 20), vec![1; PART_PAGE_BYTES]]
                .concat(),
            noise(3, 9),
        ]
    }

    fn filled() -> MemoryDisk {
        let disk = MemoryDisk::new();
        let archive = Archive::open(disk.shared(), &Settings::tiny()).unwrap();
        archive.put_with(1, parts(), Some(b"an annex")).unwrap();
        archive.sync().unwrap();
        disk
    }

    #[test]
    fn any_range_can_be_read_and_the_parts_are_as_they_were_put() {
        let archive = Archive::open(filled().shared(), &Settings::tiny()).unwrap();
        let (mut excerpts, end) = (archive.excerpts(1).unwrap(), parts()[0].len() as u32);
        for range in [0..end, 5..5, 8191..8193, 8192..16384, end - 1..end, 3..30] {
            let expected = parts()[0][range.start as usize..range.end as usize].to_vec();
            assert_eq!(excerpts.first.read(range), Some(expected));
        }
        assert_eq!(excerpts.first.read(0..end + 1), None);
        assert_eq!(excerpts.annex.read(3..8).unwrap(), b"annex");
        let found = [0, 1, 2].map(|part| archive.get(Spot { height: 1, part }).unwrap());
        let [first, second] = parts();
        assert_eq!(
            found.map(|it| it.map(|it| (it.bytes, it.is_last))),
            [Some((first, false)), Some((second, true)), None]
        );
    }

    #[test]
    fn a_flipped_bit_changes_no_byte_and_one_in_the_annex_costs_no_record() {
        let (sound, mut annexes_lost) = (filled(), 0);
        let (name, size_bytes) = sound.sizes().into_iter().max_by_key(|it| it.1).unwrap();
        for bit in 0..8 * size_bytes {
            let disk = sound.fork();
            disk.flip_bit_at(&name, bit);
            let archive = Archive::open(disk.shared(), &Settings::tiny()).unwrap();
            let (first, annex) = archive.excerpts(1).map_or((None, None), |mut it| {
                (it.first.read(0..parts()[0].len() as u32), it.annex.read(0..8))
            });
            let whole = archive.get(Spot::start_of(1)).unwrap().map(|it| it.bytes);
            assert!(first == whole && whole.iter().all(|it| *it == parts()[0]), "bit {bit}");
            assert!(annex.iter().all(|it| it == b"an annex"));
            annexes_lost += usize::from(annex.is_none() && whole.is_some());
        }
        assert!(annexes_lost > 64);
    }

    #[test]
    fn pages_keep_their_bytes() {
        let (bytes, pages) = Pages::compress(256, b"abc");
        let sum =
            frame::checksum(&[&[0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0], b"\x30abc"]).to_le_bytes();
        assert_eq!(bytes, [&b"\x30abc"[..], &[0, 0, 0, 0, 4, 0, 0, 0], &sum].concat());
        let place = [0, 1, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 3, 0, 0, 0];
        let contents =
            Contents { paged: Some((pages, Pages::compress(256, b"abc").1)), extents: Vec::new() };
        assert_eq!(contents.encode(), [&[0; 4][..], &place, &place].concat());
    }
}
