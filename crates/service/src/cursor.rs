//! Where a reader has got to in a statement or a feed.

#[cfg(test)]
mod tests;

use std::{fmt, num::ParseIntError, str::FromStr};

use derive_more::Display;
use kedge_ledger::{AccountId, Epoch, Genesis, Hash, Height, Place, ShardId, Tag};

use crate::Selection;

/// A position in a feed, or in a statement, which runs through each home that the account has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// Which home. In a feed it is zero.
    pub epoch: Epoch,
    /// Where on that shard.
    pub place: Place,
    /// The ledger and list that gave it out. It is added and checked at the front door, and in the client.
    pub mark: Option<Mark>,
}

/// What a cursor is a position in.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum List {
    /// An account's records.
    #[display("the statement of account {_0}")]
    Statement(AccountId),
    /// The same, in one order and for one period, as readers are given them.
    #[display("the statement of account {_0} with this `order`, `since` and `before`")]
    Selected(AccountId, Selection),
    /// All of a shard's records.
    #[display("the feed of shard {_0}")]
    Feed(ShardId),
}

/// Why a list cannot go on from a cursor. It would skip whatever it has before that place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForeignCursor {
    /// The cursor is another ledger's, or could be from before a restore.
    OtherLedger,
    /// This ledger gave the cursor out, but not for this list.
    NotOf(List),
}

/// Ties a cursor to the list that gave it out. Every shard of every ledger has a block 11, so a place
/// alone does not tell them apart.
///
/// Readers save marks, so every mark that a release has given out must stay valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(pub u64);

impl Mark {
    /// The bits that a ledger's marks share, so that a refusal can say whose the cursor is not.
    const LEDGER_BITS: u64 = 0xff_ffff;

    /// The bits that tell how many losses of blocks came before a position that is not final.
    const STAMP_BITS: u64 = 0xff << Self::STAMP_SHIFT;
    const STAMP_SHIFT: u32 = 24;

    /// Its stamp, which may be 0 for none, if it is otherwise the same as `plain`.
    fn stamp_on(self, plain: Self) -> Option<u8> {
        let difference = self.0 ^ plain.0;
        (difference & !Self::STAMP_BITS == 0).then_some((difference >> Self::STAMP_SHIFT) as u8)
    }

    /// A feed has one mark, which a reader may add to any record's place. A statement's mark fits one
    /// position only: epoch 0 is also what a bare place has, so nothing else shows that it is meant.
    fn of(genesis: &Genesis, list: List, Cursor { epoch, place, .. }: Cursor) -> Self {
        const FEED: Tag = Tag::new("kedge/feed-cursor");
        const STATEMENT: Tag = Tag::new("kedge/statement-cursor");
        const SELECTED: Tag = Tag::new("kedge/selection-cursor");
        let position = |it: AccountId| [it.get(), epoch.0, place.height.0, place.index.into()];
        let (tag, numbers) = match list {
            List::Feed(shard) => (FEED, vec![shard.get()]),
            List::Statement(account) => (STATEMENT, position(account).into()),
            List::Selected(account, Selection { newest_first, since, before }) => {
                let ends = [since, before].map(|it| it.map_or([0, 0], |time| [1, time.0]));
                (
                    SELECTED,
                    [&position(account), &[newest_first.into()][..], &ends.concat()].concat(),
                )
            }
        };
        let mut bytes = genesis.id().0.0.to_vec();
        bytes.extend(numbers.iter().flat_map(|number| number.to_le_bytes()));
        let of_list = Self::abridging(tag.hash(&bytes)).0 & !Self::LEDGER_BITS;
        Self(of_list | Self::of_ledger(genesis).ledger_bits())
    }

    /// What the first release put on a feed's cursors, and on a statement's after a move.
    fn of_ledger(genesis: &Genesis) -> Self {
        Self::abridging(genesis.id().0)
    }

    /// What the first release put on a statement's cursors before a move.
    fn of_first_home(genesis: &Genesis, place: Place) -> Self {
        const TAG: Tag = Tag::new("kedge/first-home");
        let (height, index) = (place.height.0.to_le_bytes(), place.index.to_le_bytes());
        Self::abridging(TAG.hash(&[&genesis.id().0.0[..], &height, &index].concat()))
    }

    fn ledger_bits(self) -> u64 {
        self.0 & Self::LEDGER_BITS
    }

    fn abridging(hash: Hash) -> Self {
        let first = hash.0.first_chunk().copied();
        Self(u64::from_be_bytes(first.expect("a hash has 32 bytes")))
    }
}

impl Cursor {
    /// The end of a statement, at whichever home the account has.
    pub const END: Self = Self {
        epoch: Epoch(u64::MAX),
        place: Place { height: Height(u64::MAX), index: u32::MAX },
        mark: None,
    };

    /// A place at the home of `epoch`, with no mark.
    pub fn new(epoch: Epoch, place: Place) -> Self {
        Self { epoch, place, mark: None }
    }

    /// The start of block `height`, at the home of `epoch`.
    pub fn at(epoch: Epoch, height: Height) -> Self {
        Self::new(epoch, Place { height, index: 0 })
    }

    /// The same position, as one in `list` of the ledger that begins with `genesis`. Its epoch is
    /// known to be right.
    #[must_use]
    pub fn marked(self, genesis: &Genesis, list: List) -> Self {
        let plain = Mark::of(genesis, list, self);
        Self { mark: self.mark.filter(|it| it.stamp_on(plain).is_some()).or(Some(plain)), ..self }
    }

    /// The same for a position after records that are not final, on a shard that has had so many
    /// `losses` of blocks. A later loss gives its place to other records.
    #[must_use]
    pub fn stamped(self, genesis: &Genesis, list: List, losses: usize) -> Self {
        let stamp = u8::try_from(losses.saturating_add(1)).unwrap_or_default();
        let Mark(plain) = Mark::of(genesis, list, self);
        Self { mark: Some(Mark(plain ^ u64::from(stamp) << Mark::STAMP_SHIFT)), ..self }
    }

    /// The same position and stamp in the list `to`, if it has the mark of the list `from`.
    pub fn remarked(self, genesis: &Genesis, from: List, to: List) -> Option<Self> {
        let stamp = self.mark?.stamp_on(Mark::of(genesis, from, self))?;
        let Mark(plain) = Mark::of(genesis, to, self);
        Some(Self { mark: Some(Mark(plain ^ u64::from(stamp) << Mark::STAMP_SHIFT)), ..self })
    }

    /// Checks that a statement of `account` gave this cursor for `selection`, and gives it as one in the
    /// whole statement. A bare place or a feed's cursor could be meant for any account, and is refused.
    /// The marks of earlier releases name no selection, and fit any.
    pub fn admit(
        self,
        genesis: &Genesis,
        account: AccountId,
        selection: Selection,
    ) -> Result<Self, ForeignCursor> {
        let (selected, whole) = (List::Selected(account, selection), List::Statement(account));
        if let Some(own) = self.remarked(genesis, selected, whole) {
            return Ok(own);
        }
        let is_own = match self.mark {
            None => self.is_beginning() || self == Self::END,
            Some(mark) if mark == Mark::of_ledger(genesis) => self.epoch != Epoch(0),
            Some(_) => self.names_its_home(genesis, account),
        };
        match self.check(genesis, whole) {
            Ok(()) if is_own => Ok(self),
            Err(ForeignCursor::OtherLedger) => Err(ForeignCursor::OtherLedger),
            _ => Err(ForeignCursor::NotOf(selected)),
        }
    }

    /// The number of losses that it was [stamped](Self::stamped) with, if it was.
    pub fn losses(self, genesis: &Genesis, list: List) -> Option<usize> {
        usize::from(self.mark?.stamp_on(Mark::of(genesis, list, self))?).checked_sub(1)
    }

    /// Whether it says which of `account`'s homes it is in. A record's place does not, nor does a
    /// feed's cursor. The beginning needs no home.
    pub fn names_its_home(self, genesis: &Genesis, account: AccountId) -> bool {
        self.epoch != Epoch(0)
            || self.is_beginning()
            || self == self.marked(genesis, List::Statement(account))
            || self.mark == Some(Mark::of_first_home(genesis, self.place))
    }

    /// Whether nothing comes before it, in any list.
    pub fn is_beginning(self) -> bool {
        Self { mark: None, ..self } == Self::default()
    }

    /// Checks that `list` may go on from here. A restored ledger takes no place without a mark but
    /// the beginning, since that could be from before the restore.
    pub fn check(self, genesis: &Genesis, list: List) -> Result<(), ForeignCursor> {
        let has_epoch = self.epoch != Epoch(0);
        if has_epoch && matches!(list, List::Feed(_)) {
            return Err(ForeignCursor::NotOf(list));
        }
        let Some(mark) = self.mark else {
            let is_own = self.is_beginning() || self == Self::END || !genesis.is_restored();
            return is_own.then_some(()).ok_or(ForeignCursor::OtherLedger);
        };
        // Until an account moves, its statement is a part of its shard's feed.
        let is_of_first_feed = || match list {
            List::Statement(account) => {
                self == self.marked(genesis, List::Feed(genesis.map().shard_of(account)))
            }
            List::Selected(..) | List::Feed(_) => false,
        };
        let of_ledger = Mark::of_ledger(genesis);
        if self == self.marked(genesis, list)
            || mark == of_ledger
            || (!has_epoch
                && (mark == Mark::of_first_home(genesis, self.place) || is_of_first_feed()))
        {
            Ok(())
        } else if mark.ledger_bits() == of_ledger.ledger_bits() {
            Err(ForeignCursor::NotOf(list))
        } else {
            Err(ForeignCursor::OtherLedger)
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
