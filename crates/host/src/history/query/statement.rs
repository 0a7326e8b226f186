//! A page of an account's statement, from the index and then from the blocks in memory.

use std::ops::ControlFlow;

use kedge_ledger::{AccountId, Height, Place, Standing};
use kedge_service::{Cursor, Line, MAX_PAGE, Page, Refusal};
use kedge_store::runs::Direction;

use super::{Past, Records, Result, moves::Stay};
use crate::history::index::Miss;

impl Past<'_> {
    /// As [`statement`](Self::statement), but a refusal never sends the reader to an earlier home.
    pub(super) fn statement_at_home(
        &self,
        account: AccountId,
        from: Cursor,
        limit: u32,
    ) -> Result<Page<Line, Cursor>> {
        self.statement(account, from, limit).map_err(|refusal| match refusal {
            Refusal::Pruned(kept) => {
                Refusal::Pruned(Cursor { epoch: kept.epoch.max(from.epoch), ..kept })
            }
            other => other,
        })
    }

    /// The part of a statement that was written during one stay of the account's bucket.
    fn statement(
        &self,
        account: AccountId,
        cursor: Cursor,
        limit: u32,
    ) -> Result<Page<Line, Cursor>> {
        let Stay { start, unknown_start, end } = self.stay(account.bucket(), cursor.epoch)?;
        let from = cursor.place.max(Place { height: start, index: 0 });
        if end.is_none() && !self.exists(account) {
            return Err(Refusal::NoSuchAccount(account));
        }
        if let Some(refusal) = unknown_start.filter(|_| from.height == start) {
            return Err(refusal);
        }
        // An account that was opened since has lost nothing.
        if let Err(refusal) = self.history.has_kept(from.height)
            && self.may_have_pruned_lines(account)?
        {
            return Err(refusal);
        }

        let (limit, open) = (limit.clamp(1, MAX_PAGE) as usize, self.open());
        let last = end.map_or(open.height, |(end, _)| Height(end.0.saturating_sub(1)));
        let places = from..=Place { height: last, index: u32::MAX };
        let mut items = Vec::new();
        let scanned = self.index().lines(account, places.clone(), Direction::Ascending, |line| {
            items.push(line);
            if items.len() > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        if let Err(miss) = scanned {
            // What comes before a gap is given, and only the next page is refused.
            let (Miss::Gap(height), false) = (miss, items.is_empty()) else {
                return Err(self.history.refusal_of(miss));
            };
            let next = Cursor { place: Place { height, index: 0 }, ..cursor };
            return Ok(Page { items, next, more: true });
        }
        let recent = self.recent_lines(account).filter(|it| places.contains(&it.recorded.place));
        items.extend(recent.take(limit + 1 - items.len()));

        let at = |place| Cursor { place, ..cursor };
        let (next, more) = match (items.get(limit), end) {
            (Some(first_left_out), _) => (at(first_left_out.recorded.place), true),
            (None, Some(_)) => (Cursor::new(cursor.epoch.next(), Place::default()), true),
            (None, None) => {
                let index = open.records.len() as u32;
                (at(from.max(Place { height: open.height, index })), false)
            }
        };
        items.truncate(limit);
        Ok(Page { items, next, more })
    }

    fn exists(&self, account: AccountId) -> bool {
        self.before_open(account).is_some()
            || self.view.open_records.iter().any(|record| record.concerns(account))
    }

    fn may_have_pruned_lines(&self, account: AccountId) -> Result<bool> {
        match self.standing(account, self.history.pruned()) {
            Err(Refusal::Pruned(_)) => Ok(true),
            standing => Ok(standing?.is_some()),
        }
    }

    /// The lines of `account` in the blocks that are not archived, oldest first.
    fn recent_lines(&self, account: AccountId) -> impl Iterator<Item = Line> {
        let sealed = self.view.blocks.iter().filter_map(move |sealed| {
            Some((Records::of(sealed), sealed.block.change(account)?.before))
        });
        let open = (self.open(), self.before_open(account).map(|it| it.standing()));
        sealed.chain([open]).flat_map(move |(records, before)| records.lines(account, before))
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
