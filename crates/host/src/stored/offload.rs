//! The slow work with the store: checking it, evicting what it has, taking from it, and deleting in it.

use std::{iter, sync::Arc};

use kedge_committee::Position;
use kedge_ledger::{SEATS, Seat};
use kedge_store::{
    Checkpoints,
    objects::{ObjectError, Result},
};

use super::{
    Horizons, Shelf,
    progress::{Words, absent_if_lost},
    shelf::FOLDER_RECORDS,
};
use crate::{history::History, kind::Record};

/// How many packs are read at once.
const STEP_PACKS: usize = 16;

/// How far a member's own work has got. It is all found again from the store after a start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cursors {
    /// The records up to here have been read back.
    pub(super) checked: u64,
    /// Those up to here have been deleted.
    pub(super) deleted: u64,
    /// The block of the newest base.
    pub(super) base: u64,
    /// Missing rows are sought below here first, so that a lost block holds up no other.
    index_below: Option<u64>,
}

/// One round, with all that it needs.
pub(super) struct Offload {
    pub(super) shelf: Shelf,
    pub(super) history: Arc<History>,
    pub(super) seat: Seat,
    pub(super) words: Words,
    /// Whether those have been read since the last round.
    pub(super) are_words_fresh: bool,
    pub(super) horizons: Horizons,
    /// Holes up to here may be filled from the store.
    pub(super) fillable: u64,
    pub(super) spare_bytes: u64,
    pub(super) is_leading: bool,
    /// The checkpoint to store, and its block, if one is due.
    pub(super) base: Option<(Arc<Checkpoints>, Position, u64)>,
    pub(super) cursors: Cursors,
}

/// What came of a round.
pub(crate) struct Offloaded {
    pub(super) cursors: Cursors,
    pub(super) has_worked: bool,
    pub(super) trouble: Option<ObjectError>,
    pub(super) disk: kedge_store::Result<()>,
}

/// A step tells whether it got anywhere, or fails for the store's reasons.
type Step = fn(&mut Offload, &mut kedge_store::Result<()>) -> Result<bool>;

impl Offload {
    /// Does a step of each kind of work. One that fails keeps no other from its turn.
    pub(super) fn run(mut self) -> Offloaded {
        let steps: [Step; 7] = [
            Self::evict_blocks,
            Self::evict_rows,
            Self::take_back_keys,
            Self::fill,
            Self::index,
            Self::store_base,
            Self::delete,
        ];
        let (mut has_worked, mut trouble, mut disk) = (false, None, Ok(()));
        for step in steps {
            match step(&mut self, &mut disk) {
                Ok(is_further) => has_worked |= is_further,
                Err(error) => drop(trouble.get_or_insert(error)),
            }
            if disk.is_err() || matches!(trouble, Some(ObjectError::Unavailable(_))) {
                break;
            }
        }
        Offloaded { cursors: self.cursors, has_worked, trouble, disk }
    }

    /// A record is read back only when it is due to go, so that the check is a fresh one.
    fn evict_blocks(&mut self, disk: &mut kedge_store::Result<()>) -> Result<bool> {
        let (before, vouched) = (self.cursors.checked, self.words.vouched());
        let checked = self.check(vouched);
        *disk = self.history.evict(self.cursors.checked.min(vouched));
        checked.map(|()| self.cursors.checked > before)
    }

    fn check(&mut self, vouched: u64) -> Result<()> {
        let Self { shelf, history, cursors, .. } = self;
        // What this member lacks it cannot evict, so there three others' word will do. Their word
        // passes over what they have pruned, though, and that the store may not have.
        let has_passed_pruned = cursors.checked.max(history.pruned().0) >= self.words.pruned();
        let vouched = if has_passed_pruned || history.evicted() > 0 { vouched } else { 0 };
        cursors.checked = history.last_needing_no_check(cursors.checked, vouched);
        let next = |slot: &u64| Some(shelf.pack_of(slot.saturating_add(1))).map(|it| *it.end());
        let ends = iter::successors(next(&cursors.checked), next).take(STEP_PACKS);
        let ends = Vec::from_iter(ends.take_while(|&end| end <= self.horizons.blocks));
        for (&end, found) in ends.iter().zip(shelf.read(&ends)) {
            let slots = shelf.pack_of(end);
            let has_all = |found: &Vec<Record>| {
                history
                    .wanted_of(slots.clone())
                    .all(|slot| found.iter().any(|it| it.slot() == slot))
            };
            if !has_all(&absent_if_lost(found.clone())?.unwrap_or_default()) {
                let Some(own) = history.local_records(slots.clone()) else {
                    return found.map(drop);
                };
                shelf.objects.put_all(shelf.objects_of(&own))?;
                if !has_all(&shelf.read(&[end]).remove(0)?) {
                    return Ok(());
                }
            }
            cursors.checked = end;
        }
        Ok(())
    }

    fn evict_rows(&mut self, disk: &mut kedge_store::Result<()>) -> Result<bool> {
        let through = self.horizons.rows.min(self.history.evicted());
        let share = self.seat.index() as f64 / SEATS as f64;
        let rows = Vec::from_iter(self.history.copy_a_run(through, share)?);
        let has_copied = !rows.is_empty();
        *disk = self.history.rely_on(rows, self.horizons.rows);
        Ok(has_copied)
    }

    fn take_back_keys(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let Some(window) = self.horizons.key_window.clone() else { return Ok(false) };
        self.history.take_back_keys(window, self.spare_bytes)
    }

    /// Colleagues fill a hole from its start, and the store from its end.
    fn fill(&mut self, disk: &mut kedge_store::Result<()>) -> Result<bool> {
        let from = self.horizons.blocks.max(self.words.pruned()).saturating_add(1);
        let gap =
            self.history.last_gap(from..=self.fillable).filter(|_| self.shelf.kind.shard.is_some());
        let slots = Vec::from_iter(gap.into_iter().flatten().rev().take(STEP_PACKS));
        let mut has_filled = false;
        for found in self.shelf.read(&slots) {
            for record in absent_if_lost(found)?.into_iter().flatten() {
                *disk = self.history.put(&record);
                if disk.is_err() {
                    return Ok(false);
                }
                has_filled = true;
            }
        }
        Ok(has_filled)
    }

    /// Finds rows for evicted blocks: in runs that three members vouch for, or else in the blocks.
    fn index(&mut self, disk: &mut kedge_store::Result<()>) -> Result<bool> {
        let history = &self.history;
        if self.are_words_fresh {
            history.recheck_stored();
            if history.last_rowless(u64::MAX).is_some() {
                *disk = history.rely_on(self.shelf.vouched_runs(&self.words)?, self.horizons.rows);
            }
        }
        let below = |height: &u64| history.last_rowless(height.saturating_sub(1));
        let first = below(&self.cursors.index_below.take().unwrap_or(u64::MAX));
        let heights = Vec::from_iter(iter::successors(first, below).take(STEP_PACKS));
        let (mut has_indexed, mut trouble) = (false, None);
        for (&height, found) in heights.iter().zip(self.shelf.read(&heights)) {
            match history.admit_stored(height, found) {
                Ok(records) if !history.index_stored(&records) => break,
                Ok(_) => has_indexed = true,
                Err(error) => trouble = Some(error),
            }
            self.cursors.index_below = Some(height);
        }
        trouble.filter(|_| !has_indexed).map_or(Ok(has_indexed), Err)
    }

    fn store_base(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let Some((checkpoints, position, height)) = self.base.take() else { return Ok(false) };
        if self.shelf.store_base(&checkpoints, position, (height, self.seat))? {
            self.cursors.base = height;
        }
        Ok(false)
    }

    /// Deletes what the retentions of all five members have passed. A shard's blocks after its
    /// oldest base stay, however old, since a rebuild may need them.
    fn delete(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let Self { shelf, history, cursors, words, .. } = self;
        let through = words.reached_by(SEATS, |it| it.pruned).min(history.pruned().0);
        let last = cursors.deleted.max(words.most(|it| it.deleted)).saturating_add(FOLDER_RECORDS);
        if !self.is_leading || last > through {
            return Ok(false);
        }
        if shelf.kind.shard.is_some() && shelf.bases()?.last().is_none_or(|it| it.0 < last) {
            return Ok(false);
        }
        let folder = shelf.name("index");
        for name in shelf.objects.folders(&folder)? {
            if history.last_height_of_run(&name).is_some_and(|it| it <= through) {
                shelf.objects.remove(&format!("{folder}/{name}"))?;
            }
        }
        shelf.objects.remove(&shelf.folder_of(last))?;
        cursors.deleted = last;
        Ok(true)
    }
}
