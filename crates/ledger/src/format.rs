//! One encoding for everything that is stored, sent, hashed or signed.

use std::borrow::Borrow;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_locality::Room;
use kedge_merkle::{Hash, Leaf, Leaves, Tag};

/// Bytes that are not the one encoding of any value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// They were written by a version of Kedge that this one does not understand.
    #[error("{name} is of version {found}, and this build reads only version {known}")]
    Version {
        /// What was being read.
        name: &'static str,
        /// The version in the bytes.
        found: u8,
        /// The version that this build reads.
        known: u8,
    },
    /// They are cut short, run on, or hold a value that is out of range.
    #[error("{name} is malformed: {reason}")]
    Malformed {
        /// What was being read.
        name: &'static str,
        /// What is wrong with it.
        reason: String,
    },
}

/// A value with exactly one encoding: a version byte, then its fields in Borsh.
///
/// Hashes and signatures cover the name as well, so no value can stand in for one of another kind.
pub trait Format: BorshSerialize + BorshDeserialize {
    /// Unique among formats, and at most 32 bytes.
    const NAME: &'static str;
    /// Goes up whenever the encoding changes, also that of a field.
    const VERSION: u8 = 1;

    /// The encoding.
    fn encode(&self) -> Vec<u8> {
        write(Vec::new(), self)
    }

    /// Reads an encoding, all of it.
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let name = Self::NAME;
        match bytes {
            [] => Err(DecodeError::Malformed { name, reason: "it is empty".into() }),
            [found, ..] if *found != Self::VERSION => {
                Err(DecodeError::Version { name, found: *found, known: Self::VERSION })
            }
            [_, fields @ ..] => borsh::from_slice(fields)
                .map_err(|error| DecodeError::Malformed { name, reason: error.to_string() }),
        }
    }

    /// The hash of the encoding, tagged with the name.
    fn hash(&self) -> Hash {
        with_encoding(self, |bytes| const { Tag::new(Self::NAME) }.hash(bytes))
    }

    /// This value as a leaf of a tree.
    fn leaf(&self) -> Leaf {
        with_encoding(self, |bytes| const { Tag::new(Self::NAME) }.leaf(bytes))
    }

    /// The [`leaf`](Self::leaf) of each value, or an absent one, much faster than one at a time.
    fn leaves(values: impl Iterator<Item = Option<impl Borrow<Self>>>) -> Vec<Leaf> {
        let mut leaves = Leaves::new(const { Tag::new(Self::NAME) }, values.size_hint().0);
        for value in values {
            match value {
                Some(value) => {
                    let value = value.borrow();
                    if !leaves.push_short(|room| (Self::VERSION, value).serialize(room)) {
                        with_encoding(value, |bytes| leaves.push(bytes));
                    }
                }
                None => leaves.push_absent(),
            }
        }
        leaves.finish()
    }
}

/// Keeps accounts and records, which are hashed by the thousand, off the heap.
fn with_encoding<T: Format, R>(value: &T, then: impl FnOnce(&[u8]) -> R) -> R {
    const SHORT_BYTES: usize = 128;
    let mut short = [0; SHORT_BYTES];
    match Room::fill(&mut short, |room| (T::VERSION, value).serialize(room)) {
        Some(length) => then(&short[..length]),
        None => {
            let length = encoded_length(&(T::VERSION, value)) as usize;
            then(&write(Vec::with_capacity(length), value))
        }
    }
}

/// Appends the encoding of `value` to a buffer in memory.
pub(crate) fn write<W: std::io::Write, T: Format>(mut buffer: W, value: &T) -> W {
    (T::VERSION, value).serialize(&mut buffer).expect("writing to memory cannot fail");
    buffer
}

/// Writes some fields' bytes, which are exactly so many, at once. A writer checks its room at every
/// write, which for a transfer or an account costs more than the copying does.
macro_rules! write_at_once {
    ($writer:expr, $count:expr, $($field:expr),+ $(,)?) => {{
        let mut bytes = [0; $count];
        let mut rest = &mut bytes[..];
        $(
            let taken;
            (taken, rest) = rest.split_first_chunk_mut().expect("they fit");
            *taken = $field;
        )+
        debug_assert!(rest.is_empty());
        $writer.write_all(&bytes)
    }};
}
pub(crate) use write_at_once;

/// How many bytes `value` takes up inside an encoding.
pub fn encoded_length(value: &impl BorshSerialize) -> u64 {
    borsh::object_length(value).expect("no list has 2^32 items") as u64
}

/// Gives types their [`Format`] names: `formats!(Header = "header", Proof = "proof" version 2)`.
#[macro_export]
macro_rules! formats {
    ($($type:ty = $name:literal $(version $version:literal)?),+ $(,)?) => {
        $(impl $crate::Format for $type {
            const NAME: &'static str = concat!("kedge/", $name);
            $(const VERSION: u8 = $version;)?
        })+
    };
}
