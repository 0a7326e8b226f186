//! One decoder, with its type forgotten.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Format, State};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::STORY;

/// The memory that any decoder may take, however short its input. Borsh itself gives a string of
/// bytes up to a megabyte before reading it.
const FIXED_ALLOWANCE: u64 = (1 << 20) + (256 << 10);
/// How many encodings are invented for each decoder, and in at most how many attempts.
const INVENTIONS: usize = 64;
const ATTEMPTS: usize = 100_000;

/// A way to read bytes, and what is promised of it.
#[derive(Clone, Copy)]
pub struct Decoder {
    /// The name of its format.
    pub name: &'static str,
    /// The byte that its encodings start with, if any.
    pub version: Option<u8>,
    /// Decodes and encodes again.
    round_trip: fn(&[u8]) -> Option<Vec<u8>>,
    /// Reads what follows the version, and tells whether it made a value.
    read: fn(&mut Inventor) -> bool,
    /// Is given only bytes that decode.
    first_use: fn(&[u8]),
    /// The memory that a round trip may take for each byte.
    allowance_per_byte: u64,
}

impl Decoder {
    /// A snapshot is read straight into its trees, where an account of 56 bytes that is far from
    /// any other takes a page on each of 28 levels.
    pub(crate) const SNAPSHOT: Self = Self {
        name: "snapshot",
        version: None,
        round_trip: |bytes| borsh::to_vec(borsh::from_slice::<State>(bytes).ok()?.sealed()).ok(),
        read: |reader| State::deserialize_reader(reader).is_ok(),
        first_use: |_| (),
        allowance_per_byte: 2048,
    };

    /// The decoder of a [`Format`].
    pub const fn of<T: Format>() -> Self {
        Self {
            version: Some(T::VERSION),
            round_trip: |bytes| Some(T::decode(bytes).ok()?.encode()),
            ..Self::bare::<T>(T::NAME)
        }
    }

    /// The decoder of something that only ever travels inside a format, and so has no version.
    pub const fn bare<T: BorshSerialize + BorshDeserialize>(name: &'static str) -> Self {
        Self {
            name,
            version: None,
            round_trip: |bytes| borsh::to_vec(&borsh::from_slice::<T>(bytes).ok()?).ok(),
            read: |reader| T::deserialize_reader(reader).is_ok(),
            first_use: |_| (),
            allowance_per_byte: 32,
        }
    }

    /// Hands whatever decodes on to `first_use`, which must not panic either.
    #[must_use]
    pub const fn then(self, first_use: fn(&[u8])) -> Self {
        Self { first_use, ..self }
    }

    /// Tells whether `bytes` decode, and panics if a promise is broken.
    pub fn check(&self, bytes: &[u8]) -> bool {
        let (name, mut again) = (self.name, None);
        let memory = allocation_counter::measure(|| again = (self.round_trip)(bytes)).bytes_max;
        let allowance = FIXED_ALLOWANCE + self.allowance_per_byte * bytes.len() as u64;
        assert!(memory <= allowance, "{name} took {memory} bytes to read {}", bytes.len());

        let Some(again) = again else { return false };
        assert!(again == bytes, "{name} has two encodings of one value");
        (self.first_use)(bytes);
        true
    }

    /// Valid encodings to mutate: those in the [`STORY`], and some that are invented.
    pub fn seeds(&self) -> Vec<Vec<u8>> {
        let mut inventor = Inventor { random: ChaCha8Rng::seed_from_u64(0), bytes: Vec::new() };
        let attempt = |_| {
            inventor.bytes = Vec::from_iter(self.version);
            (self.read)(&mut inventor).then(|| inventor.bytes.clone())
        };
        let invented = (0..ATTEMPTS).filter_map(attempt).take(INVENTIONS);
        STORY.samples(self.name).map(<[u8]>::to_vec).chain(invented).collect()
    }
}

/// Makes up bytes as a decoder asks for them. A short read is a tag, a length or a number, and gets
/// a small value, so most attempts make a valid encoding without knowing anything of its type.
struct Inventor {
    random: ChaCha8Rng,
    /// All that it has handed out.
    bytes: Vec<u8>,
}

impl Read for Inventor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        buffer.fill(0);
        match buffer.len() {
            0 => {}
            1 if self.random.random_ratio(1, 3) => buffer[0] = self.random.random_range(0..32),
            1 => buffer[0] = self.random.random_range(0..2),
            2..=16 => buffer[0] = self.random.random_range(0..4),
            _ => self.random.fill_bytes(buffer),
        }
        self.bytes.extend_from_slice(buffer);
        Ok(buffer.len())
    }
}
