//! A page of an account's statement, from the index and then from the blocks in memory.

use std::ops::{ControlFlow, Range};

use kedge_ledger::{AccountId, Epoch, Height, Place, Record, Standing};
use kedge_service::{Cursor, Line, MAX_PAGE, Page, Refusal, Selection};
use kedge_store::runs::Direction;

use super::{Past, Records, Result, moves::Stay};
use crate::history::index::Miss;

/// What one page may hold: lines from one stay of the account's bucket, and from one period.
struct Window {
    account: AccountId,
    cursor: Cursor,
    limit: usize,
    stay: Stay,
    /// Where the period begins and ends on this shard.
    since: Place,
    before: Option<Place>,
}

impl Window {
    fn places(&self) -> Range<Place> {
        let stay_end = self.stay.end.map(|(height, _)| start_of(height));
        let end = stay_end.into_iter().chain(self.before).min().unwrap_or(Cursor::END.place);
        self.since.max(start_of(self.stay.start))..end
    }

    fn at(&self, place: Place) -> Cursor {
        Cursor::new(self.cursor.epoch, place)
    }

    /// A page that may be short, or empty, and that goes on from the start of block `height`.
    fn paused(&self, items: Vec<Line>, height: Height) -> Page<Line, Cursor> {
        Page { items, next: self.at(start_of(height)), more: true }
    }
}

impl Past<'_> {
    /// The part of a statement that was written during one stay of the account's bucket.
    pub(super) fn statement(
        &self,
        account: AccountId,
        (mut cursor, limit): (Cursor, u32),
        selection: Selection,
    ) -> Result<Page<Line, Cursor>> {
        if selection.newest_first && cursor.epoch == Cursor::END.epoch {
            let home = self.view.open_map.home(account.bucket());
            if home.shard != self.shard() {
                return Err(Refusal::Elsewhere(home));
            }
            cursor.epoch = home.epoch;
        }
        let page = self.window(account, (cursor, limit), selection).and_then(|window| {
            if selection.newest_first {
                self.newest_first(&window)
            } else {
                self.oldest_first(&window)
            }
        });
        // A refusal never sends the reader to an earlier home.
        page.map_err(|refusal| match refusal {
            Refusal::Pruned(kept) => {
                Refusal::Pruned(Cursor { epoch: kept.epoch.max(cursor.epoch), ..kept })
            }
            other => other,
        })
    }

    fn window(
        &self,
        account: AccountId,
        (cursor, limit): (Cursor, u32),
        Selection { since, before, .. }: Selection,
    ) -> Result<Window> {
        let stay = self.stay(account.bucket(), cursor.epoch)?;
        if stay.end.is_none() && !self.exists(account) {
            return Err(Refusal::NoSuchAccount(account));
        }
        let [since, before] =
            [since, before].map(|it| it.map(|time| self.boundary(time)).transpose());
        let (since, before) =
            (since?.map(|it| it.low).unwrap_or_default(), before?.and_then(|it| it.high));
        Ok(Window {
            account,
            cursor,
            limit: limit.clamp(1, MAX_PAGE) as usize,
            stay,
            since,
            before,
        })
    }

    fn oldest_first(&self, window: &Window) -> Result<Page<Line, Cursor>> {
        let (Range { start, end }, stay) = (window.places(), &window.stay);
        let from = window.cursor.place.max(start);
        if let Some(refusal) = stay.unknown_start.filter(|_| from.height == stay.start) {
            return Err(refusal);
        }
        self.has_kept_lines(window.account, from.height)?;
        let (mut items, gap) = match self.lines(window, from..end, Direction::Ascending)? {
            (items, Some(Miss::Paused(at))) => return Ok(window.paused(items, at)),
            (items, miss) => (items, miss.and_then(Miss::gap)),
        };
        let is_period_over = window.before == Some(end);
        let (next, more) = match (items.get(window.limit), gap) {
            (Some(first_left_out), _) => (window.at(first_left_out.recorded.place), true),
            // What comes before a gap is given, and only the next page is refused.
            (None, Some(gap)) if items.is_empty() => return Err(self.history.refusal_for(gap)),
            (None, Some(gap)) => (window.at(start_of(gap)), true),
            (None, None) if is_period_over => (window.at(from.max(end)), false),
            // A move that is not final can be lost, and the account then has more lines here.
            (None, None) if stay.end.is_some_and(|(height, _)| !self.is_final(height)) => {
                if items.is_empty() {
                    return Err(Refusal::CatchingUp);
                }
                (window.at(end), true)
            }
            (None, None) if stay.end.is_some() => {
                (Cursor::at(window.cursor.epoch.next(), Height(0)), true)
            }
            (None, None) => (window.at(from.max(self.end())), false),
        };
        items.truncate(window.limit);
        Ok(Page { items, next, more })
    }

    fn newest_first(&self, window: &Window) -> Result<Page<Line, Cursor>> {
        let (Range { start, end }, stay) = (window.places(), &window.stay);
        let (before, home_start) = (window.cursor.place.min(end), window.at(Place::default()));
        let (mut items, gap) = match self.lines(window, start..before, Direction::Descending)? {
            (items, Some(Miss::Paused(at))) if !items.last().is_some_and(is_opening) => {
                return Ok(window.paused(items, at.next()));
            }
            (items, miss) => (items, miss.and_then(Miss::gap)),
        };
        let is_full = items.len() > window.limit;
        items.truncate(window.limit);

        // A refusal for good says where to go on, and that is further back.
        let gone_until = |next| {
            move |refusal| match refusal {
                Refusal::Pruned(_) => Refusal::Pruned(next),
                other => other,
            }
        };
        let obstacle = match gap.filter(|&gap| gap > stay.start) {
            _ if is_full => None,
            Some(gap) => {
                let gap = self.index().gap_at(gap);
                let refusal = self.history.refusal_among([gap.clone()]);
                refusal.map(gone_until(window.at(start_of(*gap.start()))))
            }
            None => {
                let unknown_start = stay.unknown_start.filter(|_| start.height == stay.start);
                let unindexed = gap.map(|gap| self.history.refusal_for(gap));
                let pruned = || self.has_kept_lines(window.account, start.height).err();
                unknown_start.or(unindexed).or_else(pruned).map(gone_until(home_start))
            }
        };
        let oldest = items.last().map(|line| line.recorded);
        let (next, more) = match (oldest, obstacle) {
            (Some(it), _) if it.record.opening().is_some() => (Cursor::default(), false),
            (Some(it), _) if is_full || obstacle.is_some() => (window.at(it.place), true),
            (_, Some(refusal)) => return Err(refusal),
            (_, None) if self.begins_in_stay(window)? => (window.at(window.since), false),
            (_, None) => (home_start, true),
        };
        Ok(Page { items, next, more })
    }

    /// Whether the period begins after the bucket came, so that no earlier home has any of it.
    fn begins_in_stay(&self, Window { account, cursor, stay, since, .. }: &Window) -> Result<bool> {
        if cursor.epoch == Epoch(0) {
            return Ok(true);
        }
        let came = stay.start.max(Height(1));
        if since.height != came || since.index == 0 {
            return Ok(since.height > came);
        }
        // An adoption can be anywhere in its block.
        let adopts = |record: &Record| matches!(record, Record::Adopted(it, _) if it.bucket == account.bucket());
        let came_later = |records: &[Record]| records.iter().skip(since.index as usize).any(adopts);
        if came == self.open().height {
            return Ok(!came_later(self.open().records));
        }
        Ok(!came_later(&self.block(came)?.block.records))
    }

    /// The lines at `places`, up to one more than the limit, and the gap or the pause that cut them short.
    fn lines(
        &self,
        &Window { account, limit, .. }: &Window,
        places: Range<Place>,
        direction: Direction,
    ) -> Result<(Vec<Line>, Option<Miss>)> {
        let mut lines = Vec::new();
        let mut visit = |line: Line| {
            if lines.len() <= limit && places.contains(&line.recorded.place) {
                lines.push(line);
            }
            if lines.len() > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let heights = places.start.height..=places.end.height;
        let recent = self.recent(account).filter(|(records, _)| heights.contains(&records.height));
        let recent = recent.map(|(records, before)| records.lines(account, before));
        let (index, indexed) = (self.index(), places.start..=just_before(places.end));
        let scanned = match direction {
            Direction::Ascending => {
                let scanned = index.lines(account, indexed, direction, &mut visit);
                scanned.map(|()| _ = recent.flatten().try_for_each(&mut visit))
            }
            Direction::Descending => {
                match recent.flat_map(Vec::from_iter).rev().try_for_each(&mut visit) {
                    ControlFlow::Break(()) => Ok(()),
                    ControlFlow::Continue(()) => {
                        index.lines(account, indexed, direction, &mut visit)
                    }
                }
            }
        };
        match scanned {
            Ok(()) => Ok((lines, None)),
            Err(miss @ (Miss::Gap(_) | Miss::Paused(_))) => Ok((lines, Some(miss))),
            Err(miss) => Err(self.history.refusal_of(miss)),
        }
    }

    fn is_final(&self, height: Height) -> bool {
        let anchored = self.view.blocks.iter().filter(|it| it.anchor.is_some()).count();
        height <= self.view.archived.plus(anchored as u64)
    }

    fn exists(&self, account: AccountId) -> bool {
        self.before_open(account).is_some()
            || self.view.open.records.iter().any(|record| record.concerns(account))
    }

    /// Refuses if lines of `account` from block `height` on may be pruned. One that was opened since
    /// has lost nothing.
    fn has_kept_lines(&self, account: AccountId, height: Height) -> Result<()> {
        let Err(refusal) = self.history.has_kept(height) else { return Ok(()) };
        match self.standing(account, self.history.pruned()) {
            Ok(None) => Ok(()),
            // If the bucket had left by then, this whole stay has been pruned since the view was taken.
            Ok(Some(_)) | Err(Refusal::Pruned(_) | Refusal::Elsewhere(_)) => Err(refusal),
            Err(other) => Err(other),
        }
    }

    /// The blocks in memory that may have lines of `account`, each with how it stood before.
    fn recent(
        &self,
        account: AccountId,
    ) -> impl DoubleEndedIterator<Item = (Records<'_>, Option<Standing>)> {
        let sealed = self.view.blocks.iter().filter_map(move |sealed| {
            Some((Records::of(sealed), sealed.block.change(account)?.before))
        });
        let open = (self.open(), self.before_open(account).map(|it| it.standing()));
        sealed.chain([open])
    }
}

impl Records<'_> {
    /// The lines of `account`'s statement, given how it stood before the block.
    fn lines(self, account: AccountId, before: Option<Standing>) -> impl Iterator<Item = Line> {
        let own = (0..).zip(self.records).filter(move |(_, record)| record.concerns(account));
        own.scan(before.unwrap_or_default(), move |standing, (index, record)| {
            *standing = record.leaves(account, *standing);
            Some(Line { recorded: self.at(index)?, balance: standing.balance })
        })
    }
}

fn is_opening(line: &Line) -> bool {
    line.recorded.record.opening().is_some()
}

fn start_of(height: Height) -> Place {
    Place { height, index: 0 }
}

fn just_before(Place { height, index }: Place) -> Place {
    match index.checked_sub(1) {
        Some(index) => Place { height, index },
        None => Place { height: Height(height.0.saturating_sub(1)), index: u32::MAX },
    }
}
