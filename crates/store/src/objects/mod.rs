//! An object store: named bytes that all of a committee's members share.
//!
//! It is trusted for nothing. It may be slow, be down, lose an object or return other bytes, so whoever
//! reads from it checks what comes. No failure to find an object is remembered.

mod blob;
#[cfg(any(test, feature = "simulation"))]
mod memory;

use std::ops::Range;

pub(crate) use self::blob::BlobReader;
pub use self::blob::{Blob, BlobId};
#[cfg(any(test, feature = "simulation"))]
pub use self::memory::{MemoryObjects, Weather};

/// The result of a call to an object store.
pub type Result<T> = std::result::Result<T, ObjectError>;

/// Why an object could not be had. No message holds a credential.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ObjectError {
    /// The store says that it has no object of this name.
    #[error("it lacks {0}")]
    Missing(String),
    /// What came under this name failed its check.
    #[error("{0} is damaged")]
    Corrupt(String),
    /// The call failed or took too long. A write may have had its effect even so.
    #[error("{0}")]
    Unavailable(String),
}

/// An object, or some of its bytes.
#[derive(Clone, Debug)]
pub struct Want {
    /// Parts that are joined by slashes.
    pub name: String,
    /// `None` for all of it.
    pub range: Option<Range<u64>>,
}

impl From<String> for Want {
    fn from(name: String) -> Self {
        Self { name, range: None }
    }
}

/// The calls wait for the store, though not for ever. Each works on its objects side by side.
pub trait Objects: Send + Sync {
    /// One result for each of `wants`, in their order.
    fn get_all(&self, wants: &[Want]) -> Vec<Result<Vec<u8>>>;
    /// Stores each object durably and whole, in place of any that has its name.
    fn put_all(&self, objects: Vec<(String, Vec<u8>)>) -> Result<()>;
    /// The last parts of the names of the folders that are directly in `folder`.
    fn folders(&self, folder: &str) -> Result<Vec<String>>;
    /// The last parts of the names of the objects that are directly in `folder`.
    fn files(&self, folder: &str) -> Result<Vec<String>>;
    /// Removes every object under `folder`.
    fn remove(&self, folder: &str) -> Result<()>;
}

impl dyn Objects {
    /// One object.
    pub fn get(&self, want: impl Into<Want>) -> Result<Vec<u8>> {
        self.get_all(&[want.into()]).pop().expect("there is one result for each")
    }

    /// Stores one object.
    pub fn put(&self, name: String, bytes: Vec<u8>) -> Result<()> {
        self.put_all(vec![(name, bytes)])
    }
}

/// Joins and compresses `parts`. A checksum covers them and the object's name.
pub fn pack(name: &str, parts: impl IntoIterator<Item: AsRef<[u8]>>) -> Vec<u8> {
    let (mut bytes, seed) = (Vec::new(), crate::frame::checksum(&[name.as_bytes()]));
    for part in parts {
        let compressed = lz4_flex::compress_prepend_size(part.as_ref());
        crate::frame::write(&mut bytes, seed, |out| out.extend(compressed));
    }
    crate::frame::write(&mut bytes, seed, |_| ());
    bytes
}

/// The parts that [`pack`] was given.
pub fn unpack(name: &str, mut bytes: &[u8]) -> Result<Vec<Vec<u8>>> {
    let (mut parts, seed) = (Vec::new(), crate::frame::checksum(&[name.as_bytes()]));
    let corrupt = || ObjectError::Corrupt(name.to_owned());
    loop {
        let frame = crate::frame::Frame::read(bytes, seed).ok_or_else(corrupt)?;
        bytes = &bytes[frame.size_bytes()..];
        let Some((size, compressed)) = frame.payload.split_first_chunk() else {
            return if bytes.is_empty() { Ok(parts) } else { Err(corrupt()) };
        };
        let size = u32::from_le_bytes(*size) as usize;
        if size > crate::MAX_PART_BYTES.min(compressed.len().saturating_mul(255)) {
            return Err(corrupt());
        }
        parts.push(lz4_flex::decompress(compressed, size).map_err(|_| corrupt())?);
    }
}
