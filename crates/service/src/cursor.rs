//! Where a reader has got to in a statement or a feed.

use std::{fmt, num::ParseIntError, str::FromStr};

use kedge_ledger::{Epoch, Genesis, Hash, Height, Place, Tag};

/// A position in a feed, or in a statement, which runs through each home that the account has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// Which home. In a feed it is zero.
    pub epoch: Epoch,
    /// Where on that shard.
    pub place: Place,
    /// The ledger that gave it out. It is added and checked at the front door, and in the client.
    pub mark: Option<Mark>,
}

/// The first eight bytes of a ledger's id. Every ledger has a block 11, so a place alone does not
/// tell a restored ledger from the one that was backed up. In a statement's first home, it is a hash
/// of that id and the place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(pub u64);

impl Mark {
    /// The mark of the ledger that begins with `genesis`.
    pub fn of(genesis: &Genesis) -> Self {
        Self::abridging(genesis.id().0)
    }

    /// The mark of one place in a statement's first home. Epoch 0 is also what a cursor has that says
    /// nothing of its home, so only a mark that fits no other place shows that it is meant.
    fn of_first_home(genesis: &Genesis, place: Place) -> Self {
        const TAG: Tag = Tag::new("kedge/first-home");
        let (height, index) = (place.height.0.to_le_bytes(), place.index.to_le_bytes());
        Self::abridging(TAG.hash(&[&genesis.id().0.0[..], &height, &index].concat()))
    }

    fn abridging(hash: Hash) -> Self {
        let first = hash.0.first_chunk().copied();
        Self(u64::from_be_bytes(first.expect("a hash has 32 bytes")))
    }
}

impl Cursor {
    /// A place at the home of `epoch`, with no mark.
    pub fn new(epoch: Epoch, place: Place) -> Self {
        Self { epoch, place, mark: None }
    }

    /// The start of block `height`, at the home of `epoch`.
    pub fn at(epoch: Epoch, height: Height) -> Self {
        Self::new(epoch, Place { height, index: 0 })
    }

    /// The same position, as one in the ledger that begins with `genesis`.
    #[must_use]
    pub fn marked(self, genesis: &Genesis) -> Self {
        Self { mark: Some(Mark::of(genesis)), ..self }
    }

    /// The same position, as one in a statement of that ledger. Its epoch is known to be right.
    #[must_use]
    pub fn marked_for_statement(self, genesis: &Genesis) -> Self {
        if self.epoch != Epoch(0) {
            return self.marked(genesis);
        }
        Self { mark: Some(Mark::of_first_home(genesis, self.place)), ..self }
    }

    /// Whether it says which of an account's homes it is in. A record's place does not, nor does a
    /// feed's cursor. The beginning needs no home.
    pub fn names_its_home(self, genesis: &Genesis) -> bool {
        self.epoch != Epoch(0)
            || self.place == Place::default()
            || self == self.marked_for_statement(genesis)
    }

    /// Whether the ledger that begins with `genesis` may go on from here. A restored ledger takes
    /// no place without a mark but the beginning, since that could be from before the restore.
    pub fn fits(self, genesis: &Genesis) -> bool {
        match self.mark {
            Some(_) => self == self.marked(genesis) || self == self.marked_for_statement(genesis),
            None => self == Self::default() || !genesis.is_restored(),
        }
    }
}

/// A place in a feed, or in the account's first home.
impl From<Place> for Cursor {
    fn from(place: Place) -> Self {
        Self::new(Epoch(0), place)
    }
}

/// As a place is shown, after the epoch and a colon if the account has moved, and before `@` and
/// the mark.
impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.epoch != Epoch(0) {
            write!(out, "{}:", self.epoch)?;
        }
        write!(out, "{}", self.place)?;
        self.mark.map_or(Ok(()), |Mark(mark)| write!(out, "@{mark:016x}"))
    }
}

impl FromStr for Cursor {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (text, mark) = match text.split_once('@') {
            Some((text, mark)) => (text, Some(Mark(u64::from_str_radix(mark, 16)?))),
            None => (text, None),
        };
        let (epoch, place) = text.split_once(':').unwrap_or(("0", text));
        let (height, index) = place.split_once('.').unwrap_or((place, "0"));
        let place = Place { height: Height(height.parse()?), index: index.parse()? };
        Ok(Self { epoch: Epoch(epoch.parse()?), place, mark })
    }
}
