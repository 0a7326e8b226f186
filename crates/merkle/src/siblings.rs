//! A list of hashes in which an empty one takes a single bit.

use std::{hint::select_unpredictable, io};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_locality::prefetch;
use smallvec::SmallVec;

use crate::{BYTES_ON_TRUST, Hash, at_most};

/// More than any block can need.
const MAX_SIBLINGS: usize = 1 << 25;

/// The hashes of a [`Multiproof`](crate::Multiproof). In a sparse tree nearly all are [`Hash::EMPTY`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Siblings {
    count: u32,
    /// A bit for each, from the lowest on, which is set unless the hash is empty.
    marks: SmallVec<[u8; 16]>,
    /// Those that are not empty, as bytes so that they can be read and written in one go.
    hashes: Vec<[u8; 32]>,
}

impl Siblings {
    /// Adds one at the end.
    #[inline]
    pub fn push(&mut self, hash: Hash) {
        self.push_if(true, hash);
    }

    /// Adds one if it `is_wanted`, without a branch on that.
    #[inline]
    pub(crate) fn push_if(&mut self, is_wanted: bool, hash: Hash) {
        let (is_kept, byte) = (is_wanted & !hash.is_empty(), (self.count / u8::BITS) as usize);
        self.marks.push(0);
        self.marks[byte] |= u8::from(is_kept) << (self.count % u8::BITS);
        self.count += u32::from(is_wanted);
        self.marks.truncate(self.count.div_ceil(u8::BITS) as usize);
        let length = self.hashes.len() + usize::from(is_kept);
        self.hashes.push(hash.0);
        self.hashes.truncate(length);
    }

    /// All of them, the empty ones too.
    pub fn iter(&self) -> SiblingsIter<'_> {
        SiblingsIter { marks: &self.marks, places: 0..self.count, hashes: &self.hashes, taken: 0 }
    }

    /// Starts to bring them into the processor's cache.
    pub(crate) fn prefetch(&self) {
        prefetch(&self.marks[..]);
        prefetch(&self.hashes[..]);
    }

    /// None yet, with room for `capacity` that are not empty.
    pub(crate) fn with_capacity(capacity: usize) -> Self {
        let marks = SmallVec::with_capacity(capacity / 8 + 2);
        Self { count: 0, marks, hashes: Vec::with_capacity(capacity + 1) }
    }

    /// Gives up the room for more. A witness is kept until its block is anchored.
    pub(crate) fn shrink_to_fit(&mut self) {
        self.hashes.shrink_to_fit();
    }
}

impl FromIterator<Hash> for Siblings {
    fn from_iter<I: IntoIterator<Item = Hash>>(hashes: I) -> Self {
        let mut siblings = Self::default();
        hashes.into_iter().for_each(|hash| siblings.push(hash));
        siblings
    }
}

impl BorshSerialize for Siblings {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.count, &self.marks[..], self.hashes.len() as u32).serialize(writer)?;
        writer.write_all(self.hashes.as_flattened())
    }
}

/// It takes only what [`Siblings::push`] could have made, so a list has one encoding.
impl BorshDeserialize for Siblings {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        let marks = at_most::<{ MAX_SIBLINGS / 8 }, u8>(reader)?;
        let marks = SmallVec::<[u8; 16]>::from_slice(&marks);
        let hashes = read_hashes(reader)?;
        let in_last = count % u8::BITS;
        let is_sound = marks.len() == count.div_ceil(u8::BITS) as usize
            && (in_last == 0 || marks.last().is_some_and(|last| last >> in_last == 0))
            && marks.iter().map(|it| it.count_ones() as usize).sum::<usize>() == hashes.len()
            && !hashes.iter().any(|&it| Hash(it).is_empty());
        let error = || io::Error::new(io::ErrorKind::InvalidData, "hashes and their marks differ");
        is_sound.then_some(Self { count, marks, hashes }).ok_or_else(error)
    }
}

/// Memory grows only with the bytes that are really there.
fn read_hashes(reader: &mut impl io::Read) -> io::Result<Vec<[u8; 32]>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_SIBLINGS {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "more hashes than any proof needs"));
    }
    let mut hashes = Vec::new();
    while hashes.len() < count {
        let start = hashes.len();
        let more = (count - start).min(start.max(BYTES_ON_TRUST / size_of::<Hash>()));
        hashes.reserve_exact(more);
        hashes.resize(start + more, [0; 32]);
        reader.read_exact(hashes[start..].as_flattened_mut())?;
    }
    Ok(hashes)
}

/// What [`Siblings::iter`] gives.
#[derive(Clone, Debug)]
pub struct SiblingsIter<'a> {
    marks: &'a [u8],
    places: std::ops::Range<u32>,
    hashes: &'a [[u8; 32]],
    taken: usize,
}

impl<'a> SiblingsIter<'a> {
    /// The next hash if it `is_wanted`, or else the empty one, without a branch on that. It is given
    /// where it lies, since an `Option<Hash>` is not aligned, and is slow to copy out of.
    #[inline]
    pub(crate) fn take_if(&mut self, is_wanted: bool) -> Option<&'a [u8; 32]> {
        let place = self.places.start;
        if place + u32::from(is_wanted) > self.places.end {
            return None;
        }
        self.places.start += u32::from(is_wanted);
        let marks = self.marks.get((place / u8::BITS) as usize).unwrap_or(&0);
        let is_marked = is_wanted & (marks >> (place % u8::BITS) & 1 == 1);
        let next = self.hashes.get(self.taken).unwrap_or(&Hash::EMPTY.0);
        self.taken += usize::from(is_marked);
        Some(select_unpredictable(is_marked, next, &Hash::EMPTY.0))
    }
}

impl Iterator for SiblingsIter<'_> {
    type Item = Hash;

    fn next(&mut self) -> Option<Hash> {
        self.take_if(true).copied().map(Hash)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.places.size_hint()
    }
}

impl ExactSizeIterator for SiblingsIter<'_> {}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: Hash = Hash([1; 32]);

    #[test]
    fn any_pattern_of_empty_hashes_comes_back_as_it_went_in() {
        for (length, pattern) in (0..11).flat_map(|it| (0..1u32 << it).map(move |bits| (it, bits)))
        {
            let hash =
                |at: u8| if pattern >> at & 1 == 1 { Hash([at + 1; 32]) } else { Hash::EMPTY };
            let bytes = borsh::to_vec(&Siblings::from_iter((0..length).map(hash))).unwrap();
            assert!(
                borsh::from_slice::<Siblings>(&bytes).unwrap().iter().eq((0..length).map(hash))
            );
        }
    }

    #[test]
    fn a_list_has_only_one_encoding() {
        let is_read = |count: u32, marks: &[u8], hashes: &[Hash]| {
            borsh::from_slice::<Siblings>(&borsh::to_vec(&(count, marks, hashes)).unwrap()).is_ok()
        };
        assert!(is_read(2, &[0b10], &[FULL]));
        assert!(!is_read(2, &[0b11], &[Hash::EMPTY, FULL]), "an empty hash is written out");
        assert!(!is_read(2, &[0b110], &[FULL, FULL]), "a mark is past the end");
        assert!(!is_read(2, &[0b10, 0], &[FULL]), "a byte is left over");
        assert!(!is_read(9, &[0b10], &[FULL]), "a byte is missing");
        assert!(!is_read(2, &[0b10], &[FULL, FULL]), "a hash is left over");
        assert!(!is_read(2, &[0b11], &[FULL]), "a hash is missing");
    }
}
