//! Which shard's block comes next.
//!
//! A shard's blocks say which main block anchored them, but not that the shard has no other block
//! there or earlier. A cut says that. So the merge goes no further than a cut, and needs no word
//! from a shard that has nothing unread in it: an idle or stopped shard holds nobody up.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

use kedge_ledger::{Height, MainHeight, Place, ShardId};
use kedge_service::Section;

use crate::{Error, Position};

/// The heights in a cut.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// The main block.
    pub anchored: MainHeight,
    /// By shard, the newest block that it or an earlier main block anchors.
    pub heights: Vec<Height>,
}

impl Horizon {
    /// A shard that was added later had no block yet.
    fn height(&self, shard: ShardId) -> Height {
        self.heights.get(shard.index()).copied().unwrap_or_default()
    }

    pub(crate) fn covers(&self, shard: ShardId, place: Place) -> bool {
        place.height <= self.height(shard)
    }
}

/// A shard's first section that is not read to its end.
#[derive(Clone, Copy, Debug)]
struct Head {
    start: Place,
    anchored: Option<MainHeight>,
}

impl Head {
    fn after(height: Height) -> Self {
        Self { start: Place { height: height.next(), index: 0 }, anchored: None }
    }
}

/// What to do next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    /// Any of these sections could come next. Show each to [`Merge::note`].
    Look(Vec<(ShardId, Place)>),
    /// This section comes next.
    Read(ShardId, Place),
    /// Everything up to the horizon is read.
    CaughtUp,
}

#[derive(Debug)]
pub(crate) struct Merge {
    read: Position,
    horizon: Horizon,
    heads: Vec<Head>,
}

impl Merge {
    /// Goes on after `read`, given the cut `at` its anchored height and the one `before`. The end
    /// of an anchored height needs no cut before.
    pub(crate) fn after(read: Position, before: &Horizon, at: Horizon) -> Result<Self, Error> {
        let mut heads = Vec::from_iter(at.heights.iter().copied().map(Head::after));
        if let Some((own, place)) = read.record() {
            if before.covers(own, place) || !at.covers(own, place) {
                return Err(Error::OtherLedger);
            }
            heads[own.index()].start = Place { index: 0, ..place };
            for later in ShardId::first(heads.len()).filter(|&shard| shard > own) {
                heads[later.index()] = Head::after(before.height(later));
            }
        }
        Ok(Self { read, horizon: at, heads })
    }

    /// The cursor.
    pub(crate) fn position(&self) -> Position {
        self.read
    }

    pub(crate) fn horizon(&self) -> &Horizon {
        &self.horizon
    }

    /// Takes a cut, if it is a later one.
    pub(crate) fn extend(&mut self, horizon: &Horizon) {
        if horizon.anchored > self.horizon.anchored {
            self.horizon.clone_from(horizon);
            self.heads.resize(horizon.heights.len().max(self.heads.len()), Head::after(Height(0)));
        }
    }

    pub(crate) fn turn(&mut self) -> Turn {
        let heads = ShardId::first(self.heads.len()).zip(&self.heads);
        let unread = heads.filter(|(shard, head)| self.horizon.covers(*shard, head.start));
        let unseen = unread.clone().filter(|(_, head)| head.anchored.is_none());
        let unseen = Vec::from_iter(unseen.map(|(shard, head)| (shard, head.start)));
        if !unseen.is_empty() {
            return Turn::Look(unseen);
        }
        if let Some((shard, head)) = unread.min_by_key(|(shard, head)| (head.anchored, *shard)) {
            return Turn::Read(shard, head.start);
        }
        self.read = Position::end_of(self.horizon.anchored);
        Turn::CaughtUp
    }

    /// Learns where a section belongs in the order. One that would belong before what is read
    /// would be skipped, and is refused.
    pub(crate) fn note(&mut self, shard: ShardId, section: &Section) -> Result<(), Error> {
        let block_end = Place { index: u32::MAX, ..section.start };
        let next_block = Head::after(section.start.height).start;
        let goes_on = section.start < section.next
            && (section.next.height == section.start.height || section.next == next_block);
        if !goes_on
            || section.anchored > self.horizon.anchored
            || Position::new(section.anchored, shard, block_end, true) < self.read
        {
            return Err(Error::Disagreement(shard));
        }
        self.heads[shard.index()].anchored = Some(section.anchored);
        Ok(())
    }

    /// Moves the cursor within the section whose turn it is.
    pub(crate) fn pass(&mut self, position: Position) {
        self.read = self.read.max(position);
    }

    /// Ends the turn of a section.
    pub(crate) fn finish(&mut self, shard: ShardId, section: &Section) {
        let last = Place { index: section.next.index.wrapping_sub(1), ..section.start };
        self.pass(Position::new(section.anchored, shard, last, true));
        self.heads[shard.index()] = Head { start: section.next, anchored: None };
    }
}
