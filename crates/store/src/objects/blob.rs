//! A large file in an object store, of which any small part can be read and checked in one round trip.
//!
//! The file is cut into *chunks*, which are the leaves of a Merkle tree. Each is padded to full length
//! and followed by its path to the root. So many of them make one object, a *piece*. The pieces'
//! folder is named after the root, so two members with different bytes never overwrite each other.

use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::{Hash, Leaf, Path, Tag, Tree};
use parking_lot::Mutex;

use super::{ObjectError, Objects, Result, Want};
use crate::DiskFile;

const CHUNK_BYTES: u64 = 16 << 10;
const PIECE_CHUNKS: u64 = 512;

/// All that a reader must know, and trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlobId {
    root: Hash,
    size_bytes: u64,
    /// The length of every path.
    depth: u8,
}

/// A file in the store.
pub struct Blob {
    objects: Arc<dyn Objects>,
    folder: String,
    id: BlobId,
    /// A chunk that was missing or damaged when it was last read.
    doubted: Mutex<Option<u64>>,
}

fn leaf(chunk: &[u8]) -> Leaf {
    const { Tag::new("kedge/blob-chunk") }.leaf(chunk)
}

fn chunk_of(file: &dyn DiskFile, size_bytes: u64, number: u64) -> io::Result<Vec<u8>> {
    let (mut chunk, offset) = (vec![0; CHUNK_BYTES as usize], number * CHUNK_BYTES);
    file.read_at(offset, &mut chunk[..CHUNK_BYTES.min(size_bytes - offset) as usize])?;
    Ok(chunk)
}

impl Blob {
    /// The file that is said to be under `folder`. The store is not asked.
    pub fn at(objects: Arc<dyn Objects>, folder: &str, id: BlobId) -> Self {
        Self { objects, folder: format!("{folder}/{}", id.root), id, doubted: Mutex::default() }
    }

    /// Sees to it that the store has `file`, and reads all of it back. Members that do so at once
    /// should each begin at another `share` of it, from 0 to 1, so that they split the writing.
    pub fn store(
        objects: Arc<dyn Objects>,
        folder: &str,
        file: &dyn DiskFile,
        share: f64,
    ) -> Result<Self> {
        let local = |error| ObjectError::Unavailable(format!("the disk has failed: {error}"));
        let size_bytes = file.size_bytes().map_err(local)?;
        let chunks = size_bytes.div_ceil(CHUNK_BYTES);
        let leaves = (0..chunks).map(|it| Ok(leaf(&chunk_of(file, size_bytes, it)?)));
        let tree: Tree = leaves.collect::<io::Result<_>>().map_err(local)?;
        let id = BlobId { root: tree.root(), size_bytes, depth: tree.path(0).siblings.len() as u8 };
        let (blob, pieces) = (Self::at(objects, folder, id), chunks.div_ceil(PIECE_CHUNKS));
        let first = (pieces as f64 * share) as u64;
        for piece in (first..first + pieces).map(|it| it % pieces) {
            let (name, mut bytes) = (blob.name_of(piece), Vec::new());
            for number in piece * PIECE_CHUNKS..chunks.min((piece + 1) * PIECE_CHUNKS) {
                let start = bytes.len();
                bytes.extend(chunk_of(file, size_bytes, number).map_err(local)?);
                bytes.extend(tree.path(number as u32).siblings.iter().flat_map(|it| it.0));
                // The disk may not deliver the same bytes twice.
                blob.check(number, bytes[start..].to_vec())?;
            }
            let is_there = || match blob.objects.get(name.clone()) {
                Err(ObjectError::Missing(_)) => Ok(false),
                found => Ok(found? == bytes),
            };
            if !is_there()? {
                blob.objects.put(name.clone(), bytes.clone())?;
                is_there()?.then_some(()).ok_or_else(|| ObjectError::Corrupt(name.clone()))?;
            }
        }
        file.release_cache(0..size_bytes);
        Ok(blob)
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.id.size_bytes
    }

    /// The whole file in order, a checked piece at a time.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = Result<Vec<u8>>> {
        let read = |start: u64| {
            let length = (PIECE_CHUNKS * CHUNK_BYTES).min(self.id.size_bytes - start);
            let numbers = start / CHUNK_BYTES..(start + length).div_ceil(CHUNK_BYTES);
            let piece = self.objects.get(self.name_of(numbers.start / PIECE_CHUNKS));
            let mut bytes = Vec::new();
            for number in numbers {
                let Range { start, end } = self.range_of(number);
                let part = piece.as_ref().map(|it| it.get(start as usize..end as usize));
                let part = part.map(|it| it.unwrap_or_default().to_vec()).map_err(Clone::clone);
                bytes.extend(self.admit(number, part)?);
            }
            bytes.truncate(length as usize);
            Ok(bytes)
        };
        (0..self.id.size_bytes).step_by((PIECE_CHUNKS * CHUNK_BYTES) as usize).map(read)
    }

    /// What to remember it by.
    pub fn id(&self) -> BlobId {
        self.id
    }

    /// Whether some of it was missing or damaged, and has not been read since.
    pub fn is_doubted(&self) -> bool {
        self.doubted.lock().is_some()
    }

    /// Reads again what was missing or damaged.
    pub fn recheck(&self) -> Result<()> {
        let doubted = *self.doubted.lock();
        doubted.map_or(Ok(()), |number| self.chunk(number).map(drop))
    }

    /// Reads `length` bytes at an offset of each blob, all in one round trip. The blobs must be in one store.
    pub(crate) fn read_each(reads: &[(&Self, u64)], length: usize) -> Vec<Result<Vec<u8>>> {
        let Some((first, _)) = reads.first() else { return Vec::new() };
        let numbers =
            |offset: u64| offset / CHUNK_BYTES..(offset + length as u64).div_ceil(CHUNK_BYTES);
        let wants = reads.iter().flat_map(|&(blob, at)| numbers(at).map(|it| blob.want(it)));
        let mut fetched = first.objects.get_all(&Vec::from_iter(wants)).into_iter();
        let read = |&(blob, offset): &(&Self, u64)| {
            let own = numbers(offset).zip(fetched.by_ref());
            let chunks = Vec::from_iter(own.map(|(number, it)| blob.admit(number, it)));
            let bytes = chunks.into_iter().collect::<Result<Vec<_>>>()?.concat();
            Ok(bytes[(offset % CHUNK_BYTES) as usize..][..length].to_vec())
        };
        reads.iter().map(read).collect()
    }

    fn chunk(&self, number: u64) -> Result<Vec<u8>> {
        self.admit(number, self.objects.get(self.want(number)))
    }

    fn want(&self, number: u64) -> Want {
        Want { name: self.name_of(number / PIECE_CHUNKS), range: Some(self.range_of(number)) }
    }

    /// Where a chunk and its path are in their piece.
    fn range_of(&self, number: u64) -> Range<u64> {
        let stride = CHUNK_BYTES + 32 * u64::from(self.id.depth);
        let start = number % PIECE_CHUNKS * stride;
        start..start + stride
    }

    fn admit(&self, number: u64, fetched: Result<Vec<u8>>) -> Result<Vec<u8>> {
        let chunk = fetched.and_then(|bytes| self.check(number, bytes));
        match &chunk {
            Ok(_) => drop(self.doubted.lock().take_if(|it| *it == number)),
            Err(ObjectError::Unavailable(_)) => {}
            Err(_) => *self.doubted.lock() = Some(number),
        }
        chunk
    }

    fn check(&self, number: u64, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
        let corrupt = || ObjectError::Corrupt(self.name_of(number / PIECE_CHUNKS));
        let (chunk, path) = bytes.split_at_checked(CHUNK_BYTES as usize).ok_or_else(corrupt)?;
        let siblings = path.as_chunks().0.iter().copied().map(Hash).collect();
        let path = Path { position: u32::try_from(number).map_err(|_| corrupt())?, siblings };
        if path.root(leaf(chunk)).ok() != Some(self.id.root) {
            return Err(corrupt());
        }
        bytes.truncate(CHUNK_BYTES as usize);
        Ok(bytes)
    }

    fn name_of(&self, piece: u64) -> String {
        format!("{}/{piece:06}", self.folder)
    }
}

/// Keeps the chunk that it last read.
pub(crate) struct BlobReader {
    blob: Arc<Blob>,
    last: Mutex<Option<(u64, Vec<u8>)>>,
}

impl BlobReader {
    pub(crate) fn new(blob: Arc<Blob>) -> Self {
        Self { blob, last: Mutex::default() }
    }

    pub(crate) fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        let mut last = self.last.lock();
        while !buffer.is_empty() {
            let number = offset / CHUNK_BYTES;
            let (_, chunk) = match &mut *last {
                Some(known) if known.0 == number => known,
                other => other.insert((number, self.blob.chunk(number)?)),
            };
            let rest = &chunk[(offset % CHUNK_BYTES) as usize..];
            let (filled, left) = buffer.split_at_mut(rest.len().min(buffer.len()));
            filled.copy_from_slice(&rest[..filled.len()]);
            (offset, buffer) = (offset + filled.len() as u64, left);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemoryDisk, objects::MemoryObjects};

    #[test]
    fn any_part_of_a_large_file_reads_back_and_a_chunk_out_of_place_is_refused() {
        let size_bytes = (PIECE_CHUNKS + 2) * CHUNK_BYTES + 5;
        let content = Vec::from_iter((0..size_bytes).map(|at| (at % 251) as u8));
        let (file, objects) = (MemoryDisk::new().create("run").unwrap(), MemoryObjects::default());
        file.write_at(0, &content).unwrap();
        let blob = Arc::new(Blob::store(objects.shared(), "run", &*file, 0.8).unwrap());
        let read = |offset: u64, length: usize| {
            let mut bytes = vec![0; length];
            BlobReader::new(blob.clone()).read_at(offset, &mut bytes).map(|()| bytes)
        };
        for (offset, length) in
            [(0, 10), (PIECE_CHUNKS * CHUNK_BYTES - 7, 20_000), (size_bytes - 5, 5)]
        {
            let expected = Ok(content[offset as usize..][..length].to_vec());
            assert_eq!(read(offset, length), expected);
            assert_eq!(Blob::read_each(&[(&blob, offset)], length), [expected]);
        }
        let whole = || blob.pieces().collect::<Result<Vec<_>>>().map(|it| it.concat());
        assert!(whole() == Ok(content));

        let stride = blob.want(0).range.unwrap().end as usize;
        objects.with(|all| all.get_mut(&blob.name_of(0)).unwrap().rotate_left(stride));
        assert_eq!(read(0, 10), Err(ObjectError::Corrupt(blob.name_of(0))));
        assert!(whole().is_err());
        assert!(blob.recheck().is_err() && blob.is_doubted());
        Blob::store(objects.shared(), "run", &*file, 0.0).unwrap();
        assert!(blob.recheck().is_ok() && !blob.is_doubted());
    }
}
