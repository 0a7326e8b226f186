//! Where a time cuts a shard's records in two: just after the last record that is earlier.

use kedge_ledger::{Height, Place, Timestamp};
use kedge_service::{Recorded, Refusal};

use super::{Past, Records, Result};
use crate::history::index::timed;

/// No record that this member has lies between the two places. If they differ, blocks that are gone may.
#[derive(Clone, Copy)]
pub(super) struct Boundary {
    /// The first place that can be on the later side.
    pub(super) low: Place,
    /// The first record that is known to be on the later side, if there is one yet.
    pub(super) high: Option<Place>,
}

impl Past<'_> {
    pub(super) fn boundary(&self, time: Timestamp) -> Result<Boundary> {
        let (index, refusal) = (self.index(), |miss| self.history.refusal_of(miss));
        let recent = || self.view.blocks.iter().map(Records::of).chain([self.open()]);
        let pieces = || recent().flat_map(Records::pieces);
        let earlier = match pieces().rfind(|&(_, it)| it < time) {
            Some((place, _)) => place,
            None => index.last_piece_before(time).map_err(refusal)?.unwrap_or_default(),
        };
        // A block that is yet to be indexed could move the boundary, and members must agree on it.
        let gaps = self.history.refusal_among(index.gaps_after(earlier.height));
        if gaps == Some(Refusal::HistoryIncomplete) {
            return Err(Refusal::HistoryIncomplete);
        }
        let after = Place { index: earlier.index.saturating_add(1), ..earlier };
        let high = index.first_piece_from(after).map_err(refusal)?;
        let high = high.or_else(|| pieces().map(|(place, _)| place).find(|&it| it >= after));
        let next_block = Place { height: earlier.height.next(), index: 0 };
        Ok(Boundary { low: high.unwrap_or(self.end()).min(next_block), high })
    }

    /// The first record on the later side of `time`.
    pub(super) fn first_since(&self, time: Timestamp) -> Result<Option<Recorded>> {
        let (Boundary { low, high }, open) = (self.boundary(time)?, self.open());
        let (index, last) = (self.index(), high.map_or(open.height, |it| it.height));
        self.history.has_kept(low.height)?;
        let gaps = index.gaps_after(Height(low.height.0.saturating_sub(1)));
        if let Some(refusal) = self.history.refusal_among(gaps.take_while(|it| *it.start() < last))
        {
            return Err(refusal);
        }
        Ok(match high {
            None => None,
            Some(place) if place.height == open.height => open.at(place.index),
            Some(place) => Records::of(&self.block(place.height)?).at(place.index),
        })
    }

    /// The place of the next record to be written.
    pub(super) fn end(&self) -> Place {
        let open = self.open();
        Place { height: open.height, index: open.records.len() as u32 }
    }
}

impl Records<'_> {
    /// Where each piece with records begins, and its time.
    fn pieces(self) -> impl DoubleEndedIterator<Item = (Place, Timestamp)> {
        timed(self.stamps, self.records.len())
            .map(move |stamp| (Place { height: self.height, index: stamp.first }, stamp.time))
    }
}
