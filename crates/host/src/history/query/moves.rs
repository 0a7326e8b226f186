//! Where buckets were, by this shard's own past. None of it reads the disk for one that has never
//! moved.

use std::ops::RangeInclusive;

use kedge_ledger::{
    Account, AccountId, Accounts, BUCKETS, BucketId, Epoch, Height, Home, Parcel, ShardId, Shift,
};
use kedge_service::{Cursor, Refusal, Reply};

use super::{Past, Result};

/// The time that a bucket spent on this shard in one epoch.
pub(super) struct Stay {
    /// The block that adopted it, or 0 if none did or that one is pruned. If it is in a gap, this is
    /// the last block that it can have been.
    pub(super) start: Height,
    /// Why `start` is such a guess, if it is. The stay may have begun earlier, so a statement must not
    /// begin there, even if that block has turned up.
    pub(super) unknown_start: Option<Refusal>,
    /// The block that handed it over, and to whom.
    pub(super) end: Option<(Height, ShardId)>,
}

/// With the gaps that the index had at that instant. A second look need not agree with the first.
type Shifts = (Vec<(Height, Shift)>, Vec<RangeInclusive<Height>>);

impl Past<'_> {
    pub(super) fn map(&self, height: Option<Height>) -> Result<Reply> {
        let mut map = self.view.open_map.clone();
        if let Some(height) = height {
            self.shifts(None, self.sealed(height)?)?.iter().rev().for_each(|it| map.undo(&it.1));
        }
        let sealed = BucketId::first(BUCKETS).map(|id| self.view.snapshot.population(id));
        let mut populations = Vec::from_iter(sealed);
        for (bucket, residents) in &self.view.adopted {
            populations[bucket.index()] = residents.count();
        }
        Ok(Reply::Map { map, populations })
    }

    pub(super) fn stay(&self, bucket: BucketId, epoch: Epoch) -> Result<Stay> {
        let (here, now) = (Home { shard: self.shard(), epoch }, self.view.open_map.home(bucket));
        let (shifts, mut gaps) = self.known_shifts(Some(bucket), Height(0))?;
        let end = match shifts.iter().find(|it| it.1.before == here) {
            Some(&(height, shift)) => Some((height, shift.after.shard)),
            None if now == here => None,
            None if now.epoch < epoch => return Err(Refusal::Moving),
            None if now.epoch == epoch => return Err(Refusal::Elsewhere(now)),
            None => {
                return Err(match self.history.refusal_among(gaps) {
                    Some(Refusal::HistoryIncomplete) => Refusal::HistoryIncomplete,
                    None if self.history.pruned() == Height(0) => Refusal::Earlier,
                    _ => Refusal::Pruned(Cursor::at(epoch.next(), Height(0))),
                });
            }
        };
        if let Some(&(start, _)) = shifts.iter().find(|it| it.1.after == here) {
            return Ok(Stay { start, unknown_start: None, end });
        }
        gaps.retain(|gap| epoch > Epoch(0) && end.is_none_or(|(end, _)| *gap.end() < end));
        let start = gaps.last().map_or(Height(0), |gap| *gap.end());
        Ok(Stay { start, unknown_start: self.history.refusal_among(gaps), end })
    }

    /// The next block to hand `bucket` over, which must have been here after block `height`.
    pub(super) fn departure_after(
        &self,
        bucket: BucketId,
        height: Height,
    ) -> Result<Option<Height>> {
        let next = self.shifts(Some(bucket), height)?.first().copied();
        let home = next.map_or(self.view.open_map.home(bucket), |(_, shift)| shift.before);
        if home.shard == self.shard() {
            Ok(next.map(|it| it.0))
        } else {
            Err(Refusal::Elsewhere(home))
        }
    }

    /// An account whose bucket was handed over by block `height`.
    pub(super) fn as_it_left(&self, account: AccountId, height: Height) -> Result<Option<Account>> {
        let Some(sealed) = self.in_memory(height)? else {
            self.budget.count_read(Parcel::MAX);
            return self.history.departed(height, account);
        };
        let departed = sealed.block.hand_overs().find(|it| it.0.bucket == account.bucket());
        Ok(departed.ok_or(Refusal::HistoryIncomplete)?.2.get(account.slot()))
    }

    /// An account as the open block found it.
    pub(super) fn before_open(&self, account: AccountId) -> Option<Account> {
        match self.view.adopted.iter().find(|(bucket, _)| *bucket == account.bucket()) {
            Some((_, accounts)) => accounts.get(account.slot()),
            None => self.view.snapshot.account(account),
        }
    }

    /// What the blocks after `height` did to one line of the map, or to all. Each bucket's are in order.
    pub(super) fn shifts(
        &self,
        bucket: Option<BucketId>,
        height: Height,
    ) -> Result<Vec<(Height, Shift)>> {
        let (shifts, gaps) = self.known_shifts(bucket, height)?;
        self.history.refusal_among(gaps).map_or(Ok(shifts), Err)
    }

    /// The same as far as it is known, and the blocks that are not indexed and may have done more.
    pub(super) fn known_shifts(&self, bucket: Option<BucketId>, height: Height) -> Result<Shifts> {
        let view = self.view;
        let lines = match bucket {
            Some(bucket) => bucket.index()..bucket.index() + 1,
            None => 0..BUCKETS,
        };
        let is_moved = |index: &usize| view.open_map.0[*index].epoch > Epoch(0);
        let moved: Vec<_> =
            lines.filter(is_moved).flat_map(|it| BucketId::new(it as u64)).collect();
        let Some((&first, &last)) = moved.first().zip(moved.last()) else {
            return Ok(Shifts::default());
        };

        let index = self.index();
        let mut shifts = index.shifts(bucket, height).map_err(|it| self.history.refusal_of(it))?;
        for block in view.blocks.iter().map(|it| &it.block) {
            let own = block.shifts.iter().filter(|it| (first..=last).contains(&it.bucket));
            shifts.extend(own.map(|&shift| (block.header.height(), shift)));
        }
        let (sealed, open) = (&view.snapshot.books().map, &view.open_map);
        let in_open =
            |bucket| Shift { bucket, before: sealed.home(bucket), after: open.home(bucket) };
        let in_open = moved.into_iter().map(in_open).filter(|shift| shift.before != shift.after);
        shifts.extend(in_open.map(|shift| (self.top().next(), shift)));
        shifts.retain(|&(at, _)| at > height);
        Ok((shifts, index.gaps_after(height).collect()))
    }
}

#[cfg(test)]
#[path = "moves_tests.rs"]
mod tests;
