//! One encoding for everything that is stored, sent, hashed or signed.

use std::{borrow::Borrow, io};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_locality::Room;
use kedge_merkle::{Hash, Leaf, Leaves, Tag};

/// Bytes that are not the one encoding of any value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// They were written by a version of Kedge that this one does not understand.
    #[error("{name} is of version {found}, which this build cannot read; its newest is {known}")]
    Version {
        /// What was being read.
        name: &'static str,
        /// The version in the bytes.
        found: u8,
        /// The newest version that this build reads.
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
///
/// A format gains a field by gaining a version. A value keeps the version that it was made in, since
/// its hash covers that. So Borsh writes the fields of the value's own [`version`](Self::version),
/// and reads those of the newest, and [`Versions`] reads the others.
/// Such a value can be nested in another only as its whole encoding.
pub trait Format: BorshSerialize + BorshDeserialize {
    /// Unique among formats, and at most 32 bytes.
    const NAME: &'static str;
    /// The newest version. It goes up whenever the encoding changes, also that of a field.
    const VERSION: u8 = 1;

    /// The version that this value is written in.
    fn version(&self) -> u8 {
        Self::VERSION
    }

    /// Reads the fields of a version before the newest, unless no stored value can have it.
    fn decode_earlier(_version: u8, _fields: &[u8]) -> Option<io::Result<Self>> {
        None
    }

    /// The encoding.
    fn encode(&self) -> Vec<u8> {
        write(Vec::new(), self)
    }

    /// Reads an encoding, all of it.
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let name = Self::NAME;
        let Some((&found, fields)) = bytes.split_first() else {
            return Err(DecodeError::Malformed { name, reason: "it is empty".into() });
        };
        let decoded = if found == Self::VERSION {
            borsh::from_slice(fields)
        } else {
            let unknown = DecodeError::Version { name, found, known: Self::VERSION };
            Self::decode_earlier(found, fields).ok_or(unknown)?
        };
        decoded.map_err(|error| DecodeError::Malformed { name, reason: error.to_string() })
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
                    if !leaves.push_short(|room| (value.version(), value).serialize(room)) {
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
    match Room::fill(&mut short, |room| (value.version(), value).serialize(room)) {
        Some(length) => then(&short[..length]),
        None => {
            let length = encoded_length(&(value.version(), value)) as usize;
            then(&write(Vec::with_capacity(length), value))
        }
    }
}

/// Appends the encoding of `value` to a buffer in memory.
pub(crate) fn write<W: io::Write, T: Format>(mut buffer: W, value: &T) -> W {
    (value.version(), value).serialize(&mut buffer).expect("writing to memory cannot fail");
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

/// A format of which stored values can have an earlier version than the newest.
pub trait Versions: Sized {
    /// The version that this value was made in.
    fn own_version(&self) -> u8;

    /// Reads the fields of an earlier `version`, if there is such a version.
    fn read_earlier(version: u8, fields: &[u8]) -> Option<io::Result<Self>>;
}

/// Gives types their [`Format`] names: `formats!(Header = "header", Proof = "proof" version 2)`.
/// One that implements [`Versions`] is written `Charter = "genesis" versions 2`.
#[macro_export]
macro_rules! formats {
    ($($type:ty = $name:literal $(version $version:literal)? $(versions $newest:literal)?),+ $(,)?) => {
        $(impl $crate::Format for $type {
            const NAME: &'static str = concat!("kedge/", $name);
            $(const VERSION: u8 = $version;)?
            $(
                const VERSION: u8 = $newest;

                fn version(&self) -> u8 {
                    $crate::Versions::own_version(self)
                }

                fn decode_earlier(version: u8, fields: &[u8]) -> Option<std::io::Result<Self>> {
                    $crate::Versions::read_earlier(version, fields)
                }
            )?
        })+
    };
}
