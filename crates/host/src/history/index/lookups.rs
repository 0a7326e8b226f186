//! Finding rows in the table of lines.

use std::{
    cmp::Ordering,
    ops::{ControlFlow, RangeInclusive},
};

use borsh::BorshDeserialize;
use kedge_ledger::{
    AccountId, BucketId, Height, OrderId, Place, Shift, Standing, Ticket, Timestamp,
};
use kedge_service::{Line, Recorded};
use kedge_store::runs::{Direction, ReadError, Reader, Row, RowId};

use super::{
    Index, RunRow,
    packing::unpack,
    rows::{ArrivalRow, Group, LineRow},
};

/// Why a lookup has no answer.
#[derive(Clone, Copy, Debug)]
pub(in crate::history) enum Miss {
    /// It came to this block, which is not indexed.
    Gap(Height),
    /// It has read enough from the object store for one page, and has not come to this block.
    Paused(Height),
    Unreadable,
}

impl Miss {
    pub(in crate::history) fn gap(self) -> Option<Height> {
        if let Self::Gap(height) = self { Some(height) } else { None }
    }
}

type Result<T> = std::result::Result<T, Miss>;

/// The index at one instant, for the blocks after `pruned` and up to `through`.
pub(in crate::history) struct Lookups<'a> {
    index: &'a Index,
    reader: Reader<'a>,
    reaches_store: bool,
    pruned: Height,
    through: Height,
}

impl<'a> Lookups<'a> {
    pub(in crate::history) fn new(
        index: &'a Index,
        reaches_store: bool,
        pruned: Height,
        through: Height,
    ) -> Self {
        let reader = index.reader(false, reaches_store, |_| true);
        Self { index, reader, reaches_store, pruned, through }
    }

    /// Visits the lines that `account` has at `places`, until `visit` breaks off or there is a gap.
    /// It may pause.
    pub(in crate::history) fn lines(
        &self,
        account: AccountId,
        places: RangeInclusive<Place>,
        direction: Direction,
        mut visit: impl FnMut(Line) -> ControlFlow<()>,
    ) -> Result<()> {
        let scan = (Group::Account(account), places, direction);
        self.scan_by(&self.reader, true, scan, |place, row: LineRow| {
            let balance = row.record.leaves(account, row.before.unwrap_or_default()).balance;
            visit(Line { recorded: self.recorded(place, &row), balance })
        })
    }

    /// How `account` stood before its first line in the blocks at `heights`, if it has one there.
    pub(in crate::history) fn before_first(
        &self,
        account: AccountId,
        heights: RangeInclusive<Height>,
    ) -> Result<Option<Option<Standing>>> {
        let first = self.nearest(Group::Account(account), within(heights), Direction::Ascending)?;
        Ok(first.map(|(_, row): (_, LineRow)| row.before))
    }

    /// The last block up to `height` that has a line of `account`, and how that left it.
    pub(in crate::history) fn after_last(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<Option<(Height, Standing)>> {
        let places = within(Height(0)..=height);
        let last = self.nearest(Group::Account(account), places, Direction::Descending)?;
        Ok(last.map(|(place, row): (_, LineRow)| {
            (place.height, row.record.leaves(account, row.before.unwrap_or_default()))
        }))
    }

    /// What took a nonce. Nonces only rise, so this is a binary search among the payer's lines.
    pub(in crate::history) fn order(&self, id: OrderId) -> Result<Option<Recorded>> {
        let found = self.search(Group::Account(id.payer), |row: LineRow| {
            if row.record.order().is_some_and(|order| order.id() == id) {
                return Ordering::Equal;
            }
            row.before.unwrap_or_default().nonce.cmp(&id.nonce).then(Ordering::Less)
        })?;
        Ok(found.map(|(place, row)| self.recorded(place, &row)))
    }

    /// How a receipt or a bucket arrived.
    pub(in crate::history) fn arrival(&self, ticket: Ticket) -> Result<Option<Recorded>> {
        let compare = |row: ArrivalRow| row.sequence.cmp(&ticket.sequence);
        let Some((place, pointer)) = self.search(Group::Source(ticket.source), compare)? else {
            return Ok(None);
        };
        let group = pointer.account.map_or(Group::Unowned, Group::Account);
        let line = self.nearest(group, place..=place, Direction::Ascending)?;
        let recorded = self.recorded(place, &line.ok_or(Miss::Unreadable)?.1);
        Ok(Some(recorded).filter(|it| it.record.arrival() == Some(ticket)))
    }

    /// Every indexed change after block `height` to one line of the map, or to all, oldest first.
    pub(in crate::history) fn shifts(
        &self,
        bucket: Option<BucketId>,
        height: Height,
    ) -> Result<Vec<(Height, Shift)>> {
        let (group, mut shifts) = (bucket.map_or(Group::Map, Group::Bucket), Vec::new());
        let reader = self.index.reader(false, self.reaches_store, RunRow::has_shifts);
        let reader = if self.reaches_store { &reader } else { &self.reader };
        let past_gaps = self.gaps_after(height).map(|gap| *gap.end());
        for after in [height].into_iter().chain(past_gaps) {
            let places = within(after.next()..=self.through);
            let scanned = self.scan_by(
                reader,
                false,
                (group, places, Direction::Ascending),
                |place, shift| {
                    shifts.push((place.height, shift));
                    ControlFlow::Continue(())
                },
            );
            match scanned {
                // The second reader may have been taken later, and must have no gap that the first has not.
                Err(Miss::Gap(at)) if self.gaps_after(height).any(|gap| gap.contains(&at)) => {}
                scanned => scanned?,
            }
        }
        Ok(shifts)
    }

    /// Where the last indexed piece from before `time` begins. Gaps are passed over.
    pub(in crate::history) fn last_piece_before(&self, time: Timestamp) -> Result<Option<Place>> {
        let last_earlier = |group, heights| {
            let mut found = None;
            self.scan(group, within(heights), Direction::Descending, |place, it: Timestamp| {
                found = (it < time).then_some(place);
                if it < time { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            Ok(found)
        };
        let mut through = Height(self.reader.last_run_before(time.0).unwrap_or(0));
        loop {
            match last_earlier(Group::Blocks, Height(0)..=through) {
                Ok(Some(Place { height, .. })) => {
                    return last_earlier(Group::Times, height..=height);
                }
                Err(Miss::Gap(height)) => {
                    through = Height(self.gap_at(height).start().0.saturating_sub(1))
                }
                ended => return ended,
            }
        }
    }

    /// Visits the earliest time of each indexed block after `after`, until `visit` breaks off. Gaps
    /// are passed over.
    pub(in crate::history) fn block_times(
        &self,
        mut after: Height,
        mut visit: impl FnMut(Place, Timestamp) -> ControlFlow<()>,
    ) -> Result<()> {
        loop {
            let places = within(after.next()..=self.through);
            match self.scan(Group::Blocks, places, Direction::Ascending, &mut visit) {
                Err(Miss::Gap(height)) => after = *self.gap_at(height).end(),
                scanned => return scanned,
            }
        }
    }

    /// Where the first indexed piece from `from` on begins. Gaps are passed over.
    pub(in crate::history) fn first_piece_from(&self, mut from: Place) -> Result<Option<Place>> {
        let end = Place { height: self.through, index: u32::MAX };
        loop {
            match self.nearest::<Timestamp>(Group::Times, from..=end, Direction::Ascending) {
                Err(Miss::Gap(height)) => {
                    from = Place { height: self.gap_at(height).end().next(), index: 0 }
                }
                found => return Ok(found?.map(|(place, _)| place)),
            }
        }
    }

    /// The whole gap that block `height` is in.
    pub(in crate::history) fn gap_at(&self, height: Height) -> RangeInclusive<Height> {
        self.gaps_after(Height(0)).find(|gap| gap.contains(&height)).unwrap_or(height..=height)
    }

    /// The blocks after `height` that are not indexed, lowest first.
    pub(in crate::history) fn gaps_after(
        &self,
        height: Height,
    ) -> impl Iterator<Item = RangeInclusive<Height>> {
        let gaps = self.reader.gaps(height.max(self.pruned).next().0..=self.through.0);
        gaps.map(|gap| Height(*gap.start())..=Height(*gap.end()))
    }

    fn recorded(&self, place: Place, row: &LineRow) -> Recorded {
        let &LineRow { record, time, anchored, .. } = row;
        Recorded { record, shard: self.index.shard, place, time, anchored: Some(anchored) }
    }

    fn nearest<T: BorshDeserialize>(
        &self,
        group: Group,
        places: RangeInclusive<Place>,
        direction: Direction,
    ) -> Result<Option<(Place, T)>> {
        let mut found = None;
        self.scan(group, places, direction, |place, row| {
            found = Some((place, row));
            ControlFlow::Break(())
        })?;
        Ok(found)
    }

    fn scan<T: BorshDeserialize>(
        &self,
        group: Group,
        places: RangeInclusive<Place>,
        direction: Direction,
        visit: impl FnMut(Place, T) -> ControlFlow<()>,
    ) -> Result<()> {
        self.scan_by(&self.reader, false, (group, places, direction), visit)
    }

    fn scan_by<T: BorshDeserialize>(
        &self,
        reader: &Reader,
        may_pause: bool,
        (group, places, direction): (Group, RangeInclusive<Place>, Direction),
        mut visit: impl FnMut(Place, T) -> ControlFlow<()>,
    ) -> Result<()> {
        let kept = within(self.pruned.next()..=self.through);
        let (first, last) = (places.start().max(kept.start()), places.end().min(kept.end()));
        if first > last {
            return Ok(());
        }
        let [first, last] = [first, last].map(|it| RowId { height: it.height.0, index: it.index });
        let mut is_legible = true;
        let scan = if may_pause { Reader::scan_briefly } else { Reader::scan };
        let scanned = scan(reader, group.number(), first..=last, direction, |row: Row| {
            let read = read(row);
            is_legible = read.is_some();
            read.map_or(ControlFlow::Break(()), |(place, row)| visit(place, row))
        });
        scanned.map_err(|error| self.index.miss(error))?;
        is_legible.then_some(()).ok_or(Miss::Unreadable)
    }

    fn search<T: BorshDeserialize>(
        &self,
        group: Group,
        compare: impl Fn(T) -> Ordering,
    ) -> Result<Option<(Place, T)>> {
        let heights = self.pruned.next().0..=self.through.0;
        let compare = |row: Row| unpack(row.value).map_or(Ordering::Equal, &compare);
        let found = self.reader.search(group.number(), heights, compare, read);
        let found = found.map_err(|error| self.index.miss(error))?;
        found.map(|row| row.ok_or(Miss::Unreadable)).transpose()
    }
}

impl Index {
    pub(super) fn miss(&self, error: ReadError) -> Miss {
        match error {
            ReadError::Gap(height) => Miss::Gap(Height(height)),
            ReadError::Paused(height) => Miss::Paused(Height(height)),
            ReadError::Disk(error) => {
                self.handle_failure(&error);
                Miss::Unreadable
            }
        }
    }
}

pub(super) fn read<T: BorshDeserialize>(Row { id, value }: Row) -> Option<(Place, T)> {
    Some((Place { height: Height(id.height), index: id.index }, unpack(value)?))
}

/// Every place in the blocks at `heights`.
fn within(heights: RangeInclusive<Height>) -> RangeInclusive<Place> {
    let (first, last) = heights.into_inner();
    Place { height: first, index: 0 }..=Place { height: last, index: u32::MAX }
}
