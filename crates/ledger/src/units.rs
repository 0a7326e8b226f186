//! Numbers that must not be mistaken for one another.

use std::{io, num::ParseIntError, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

/// Members in every committee.
pub const SEATS: usize = 5;
/// Members that make a majority of a committee.
pub const MAJORITY: usize = 3;
/// Buckets in every ledger.
pub const BUCKETS: usize = 4096;
/// The most shards that a ledger can grow to.
pub const MAX_SHARDS: usize = 1024;

/// How far apart the numbers of one bucket's accounts are.
const STRIDE: u64 = BUCKETS as u64;

/// A number was too large for what it names.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadNumber {
    /// It is a number, but past the end of the range.
    #[error("{what} must be below {end}")]
    OutOfRange {
        /// What the number was meant to name.
        what: &'static str,
        /// The first value that is too large.
        end: u64,
    },
    /// It is not a number.
    #[error(transparent)]
    Unreadable(#[from] ParseIntError),
}

/// What deriving gives, but never left as a call, which would cost more than the number's few bytes.
macro_rules! written_inline {
    ($name:ident) => {
        impl BorshSerialize for $name {
            #[inline(always)]
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                writer.write_all(&self.0.to_le_bytes())
            }
        }
    };
}

/// A number of which every value is valid.
macro_rules! quantity {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, derive_more::FromStr)]
        pub struct $name(pub u64);

        written_inline!($name);

        impl BorshDeserialize for $name {
            #[inline(always)]
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                u64::deserialize_reader(reader).map(Self)
            }
        }
    };
}

/// A quantity that counts up from zero.
///
/// Nothing is ever counted to the end of the range, but anybody can name that end in a message. So
/// these operations stop there, where there is nothing to find, and neither panic nor go round.
macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        quantity!($(#[$doc])* $name);

        impl $name {
            /// The one after this.
            #[must_use]
            pub const fn next(self) -> Self {
                self.plus(1)
            }

            /// The one that is `count` after this.
            #[must_use]
            pub const fn plus(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }

            /// How far this is after `earlier`, or zero if that is in fact later.
            pub const fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

/// A number below a bound, which no constructor or decoder lets past it.
macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($raw:ty) < $end:expr, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(try_from = "u64")]
        pub struct $name($raw);

        written_inline!($name);

        impl $name {
            /// Checks that `raw` is in range.
            pub const fn new(raw: u64) -> Result<Self, BadNumber> {
                if raw < $end as u64 {
                    Ok(Self(raw as $raw))
                } else {
                    Err(BadNumber::OutOfRange { what: $what, end: $end as u64 })
                }
            }

            /// The first `count` values, in order, stopping at the end of the range.
            pub fn first(count: usize) -> impl Iterator<Item = Self> + Clone {
                (0..count as u64).map_while(|raw| Self::new(raw).ok())
            }

            /// The plain number.
            pub const fn get(self) -> u64 {
                self.0 as u64
            }

            /// The plain number, for indexing.
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl TryFrom<u64> for $name {
            type Error = BadNumber;

            fn try_from(raw: u64) -> Result<Self, BadNumber> {
                Self::new(raw)
            }
        }

        impl FromStr for $name {
            type Err = BadNumber;

            fn from_str(text: &str) -> Result<Self, BadNumber> {
                Self::new(text.parse()?)
            }
        }

        impl BorshDeserialize for $name {
            #[inline]
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                Self::new(<$raw>::deserialize_reader(reader)?.into()).map_err(io::Error::other)
            }
        }
    };
}

identifier!(
    /// An account's number.
    AccountId(u64) < 1u64 << 40, "an account"
);
identifier!(
    /// A group of accounts that always live on one shard, and move together.
    BucketId(u16) < BUCKETS, "a bucket"
);
identifier!(
    /// A shard's number. The main shard has none.
    ShardId(u16) < MAX_SHARDS, "a shard"
);
identifier!(
    /// One of the five fixed places in a committee.
    Seat(u8) < SEATS, "a seat"
);
identifier!(
    /// A verifier's place in the registry. The first five are the main shard's members.
    VerifierId(u16) < 4096, "a verifier"
);

quantity!(
    /// Money, in minor units.
    Amount
);
quantity!(
    /// Microseconds since 1970 by some leader's clock. Deadlines and the expiry of holds go by it.
    Timestamp
);
counter!(
    /// An order's place among those of its payer.
    Nonce
);
counter!(
    /// A block's place in its shard. Genesis is 0.
    Height
);
counter!(
    /// A main block's place in the main shard: an anchored height. Genesis is 0.
    MainHeight
);
counter!(
    /// A receipt's place in its channel.
    Sequence
);
counter!(
    /// How many times a bucket has moved.
    Epoch
);
counter!(
    /// How many amendments the roster has had.
    Edition
);
counter!(
    /// Tells the machines that have held one seat apart. The first has 0, and a later one has more.
    Generation
);

impl AccountId {
    /// Where money comes from and goes back to.
    pub const TREASURY: Self = Self(0);

    /// The bucket that holds this account.
    pub const fn bucket(self) -> BucketId {
        BucketId((self.0 % STRIDE) as u16)
    }

    /// This account's place in its bucket's tree.
    pub const fn slot(self) -> u32 {
        (self.0 / STRIDE) as u32
    }
}

impl BucketId {
    /// The account at `slot` in this bucket.
    #[expect(clippy::arithmetic_side_effects, reason = "32 bits and 12 bits make 44")]
    pub const fn account(self, slot: u32) -> Result<AccountId, BadNumber> {
        AccountId::new(slot as u64 * STRIDE + self.0 as u64)
    }
}

impl Seat {
    /// Every seat, in order.
    pub const ALL: [Self; SEATS] = [Self(0), Self(1), Self(2), Self(3), Self(4)];

    /// The seat after this one, going round.
    #[must_use]
    pub const fn next(self) -> Self {
        Self::ALL[(self.index() + 1) % SEATS]
    }

    /// The other four seats, starting with the next.
    pub fn others(self) -> impl Iterator<Item = Self> + Clone {
        (1..SEATS).map(move |step| Self::ALL[(self.index() + step) % SEATS])
    }
}

impl Amount {
    /// No money.
    pub const ZERO: Self = Self(0);

    /// The sum, unless it overflows.
    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    /// The difference, unless it is negative.
    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    /// The difference, or zero if that is negative.
    #[must_use]
    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl From<Amount> for u128 {
    fn from(amount: Amount) -> Self {
        amount.0.into()
    }
}
