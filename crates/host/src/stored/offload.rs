//! The slow work with the store: checking it, evicting what it has, taking from it, and deleting in it.

use std::{iter, sync::Arc};

use kedge_committee::Position;
use kedge_ledger::SEATS;
use kedge_store::{
    Checkpoints,
    objects::{ObjectError, Result},
};

use super::{
    Horizons, Records,
    inspector::{Inspector, Verdict},
    progress::{Words, absent_if_lost},
    scrub::{Lap, Pace},
    shelf::FOLDER_RECORDS,
};

/// How many packs are read at once.
const STEP_PACKS: usize = 16;
/// The leader reads a piece of the newest base once in so many turns of the scrub.
const BASE_TURNS: u64 = 12;

/// How far a member's own work has got. It is all found again from the store after a start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cursors {
    /// The records up to here have been read back.
    pub(super) checked: u64,
    /// Those up to here have been deleted.
    pub(super) deleted: u64,
    /// The block of the newest base.
    pub(super) base: u64,
    /// The block of the newest base, if that has been found to be missing or damaged.
    pub(super) spoiled_base: Option<u64>,
    /// The turn in which the newest base was last looked at, counted in [`BASE_TURNS`].
    base_turn: u64,
    has_old_bases: bool,
    /// Whether the store has listed what it was given. Nothing is left to one that does not.
    has_listed: bool,
    /// Missing rows are sought below here first, so that a lost block holds up no other.
    index_below: Option<u64>,
    /// Holes are filled below here first, so that a lost record holds up no other.
    fill_below: Option<u64>,
    /// The signed losses below here are the next whose parity is looked at.
    signed_below: Option<u64>,
    /// The scrub of all records, and that of the blocks which a rebuild would replay.
    laps: [Lap; 2],
}

/// One round, with all that it needs.
pub(super) struct Offload {
    pub(super) inspector: Inspector,
    pub(super) words: Words,
    /// Whether those have been read since the last round.
    pub(super) are_words_fresh: bool,
    pub(super) horizons: Horizons,
    /// The records up to here are known to be stored.
    pub(super) stored: u64,
    pub(super) pace: Pace,
    /// Holes up to here may be filled from the store.
    pub(super) fillable: u64,
    /// The retentions of all five members have passed the records up to here.
    pub(super) deletable: u64,
    pub(super) spare_bytes: u64,
    pub(super) is_leading: bool,
    /// The checkpoint to store, and its block, if one is due.
    pub(super) base: Option<(Arc<Checkpoints>, Position, u64)>,
    pub(super) cursors: Cursors,
    /// The last slots of the packs that have turned out not to be stored after all.
    pub(super) unstored: Vec<u64>,
}

/// What came of a round.
pub(crate) struct Offloaded {
    pub(super) cursors: Cursors,
    pub(super) unstored: Vec<u64>,
    pub(super) has_worked: bool,
    pub(super) trouble: Option<ObjectError>,
    pub(super) disk: kedge_store::Result<()>,
}

/// A step tells whether it got anywhere, or fails for the store's reasons.
type Step = fn(&mut Offload, &mut kedge_store::Result<()>) -> Result<bool>;

impl Offload {
    /// Does a step of each kind of work. One that fails keeps no other from its turn, since a store
    /// may refuse only writes, or only deletes.
    pub(super) fn run(mut self) -> Offloaded {
        let steps: [Step; 10] = [
            Self::evict_blocks,
            Self::evict_rows,
            Self::take_back_keys,
            Self::fill,
            Self::index,
            Self::scrub,
            Self::renew_parity,
            Self::scrub_base,
            Self::store_base,
            Self::delete,
        ];
        let (mut has_worked, mut trouble, mut disk) = (false, None, Ok(()));
        for step in steps {
            match step(&mut self, &mut disk) {
                Ok(is_further) => has_worked |= is_further,
                Err(error) => drop(trouble.get_or_insert(error)),
            }
            if disk.is_err() {
                break;
            }
        }
        Offloaded { cursors: self.cursors, unstored: self.unstored, has_worked, trouble, disk }
    }

    /// A record is read back again when it is due to go, so that the check is a fresh one.
    fn evict_blocks(&mut self, disk: &mut kedge_store::Result<()>) -> Result<bool> {
        let (before, vouched) = (self.cursors.checked, self.words.vouched());
        let checked = self.check(vouched);
        *disk = self.inspector.history.evict(self.cursors.checked.min(vouched));
        checked.map(|()| self.cursors.checked > before)
    }

    fn check(&mut self, vouched: u64) -> Result<()> {
        let (Inspector { shelf, history, .. }, cursors) = (&self.inspector, &mut self.cursors);
        // What this member lacks it cannot evict, so there three others' word will do. Their word
        // passes over what they have pruned, though, and that the store may not have.
        let has_passed_pruned = cursors.checked.max(history.pruned().0) >= self.words.pruned();
        let vouched = if has_passed_pruned || history.evicted() > 0 { vouched } else { 0 };
        cursors.checked = history.last_needing_no_check(cursors.checked, vouched);
        let next = |slot: &u64| Some(shelf.pack_of(slot.saturating_add(1))).map(|it| *it.end());
        let ends = iter::successors(next(&cursors.checked), next).take(STEP_PACKS);
        let ends = Vec::from_iter(ends.take_while(|&end| end <= self.horizons.blocks));
        if !ends.is_empty() && !cursors.has_listed {
            self.inspector.in_own_store(|| shelf.check_listing())?;
            cursors.has_listed = true;
        }
        let verdicts = self.inspector.secure_for_good(&ends)?;
        let sound = verdicts.iter().take_while(|it| **it == Verdict::Stored).count();
        shelf.shield(&ends[..sound], self.stored)?;
        for (&end, verdict) in ends.iter().zip(verdicts) {
            match verdict {
                Verdict::Stored => cursors.checked = end,
                Verdict::Lacking(why) => return Err(why),
                Verdict::NeedsBase => {
                    self.unstored.push(end);
                    break;
                }
            }
        }
        Ok(())
    }

    fn evict_rows(&mut self, disk: &mut kedge_store::Result<()>) -> Result<bool> {
        let through = self.horizons.rows.min(self.inspector.history.evicted());
        let share = self.inspector.seat.index() as f64 / SEATS as f64;
        let rows = Vec::from_iter(self.inspector.history.copy_a_run(through, share)?);
        let has_copied = !rows.is_empty();
        *disk = self.inspector.history.rely_on(rows, self.horizons.rows);
        Ok(has_copied)
    }

    fn take_back_keys(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let Some(window) = self.horizons.key_window.clone() else { return Ok(false) };
        self.inspector.history.take_back_keys(window, self.spare_bytes)
    }

    /// Colleagues fill a hole from its start, and the store from its end. A record that neither has
    /// is lost, and is asked for again in every lap.
    fn fill(&mut self, disk: &mut kedge_store::Result<()>) -> Result<bool> {
        let Inspector { shelf, history, .. } = &self.inspector;
        self.cursors.fill_below.take_if(|below| *below == 0 && self.are_words_fresh);
        // A file that stays must be whole, though colleagues that lack it have evicted its first records.
        let evictable = history.last_evictable(self.horizons.blocks);
        let from = evictable.max(self.words.pruned()).saturating_add(1);
        // The store lacks the main shard's newest records, and a colleague's get the closer check.
        let through = if shelf.kind.shard.is_some() { u64::MAX } else { self.words.vouched() };
        let below = |slot: &u64| {
            let last = slot.saturating_sub(1).min(self.fillable);
            history.last_to_seek(from..=through, last).map(|it| *shelf.pack_of(it).start())
        };
        let first = below(&self.cursors.fill_below.unwrap_or(u64::MAX));
        let starts = Vec::from_iter(iter::successors(first, below).take(STEP_PACKS));
        let Some(&lowest) = starts.last() else {
            self.cursors.fill_below = self.cursors.fill_below.and(Some(0));
            return Ok(false);
        };
        let read = || shelf.read_or_mend(&starts).into_iter().map(absent_if_lost).collect();
        let packs: Vec<_> = self.inspector.in_own_store(read)?;
        let mut is_further = false;
        for record in packs.iter().flatten().flatten().filter(|it| it.slot() <= self.fillable) {
            *disk = history.put(record);
            if disk.is_err() {
                return Ok(false);
            }
            is_further = true;
        }
        if self.words.are_shared() {
            is_further |= history.note_unstored(starts.iter().flat_map(|&it| shelf.pack_of(it)));
        }
        self.cursors.fill_below = Some(lowest);
        Ok(is_further)
    }

    /// Finds rows for evicted blocks: in runs that three members vouch for, or else in the blocks.
    fn index(&mut self, disk: &mut kedge_store::Result<()>) -> Result<bool> {
        let history = &self.inspector.history;
        if self.are_words_fresh {
            history.recheck_stored();
            if history.last_rowless(u64::MAX).is_some() {
                *disk = history
                    .rely_on(self.inspector.shelf.vouched_runs(&self.words)?, self.horizons.rows);
            }
        }
        let below = |height: &u64| history.last_rowless(height.saturating_sub(1));
        let first = below(&self.cursors.index_below.take().unwrap_or(u64::MAX));
        let heights = Vec::from_iter(iter::successors(first, below).take(STEP_PACKS));
        let (mut has_indexed, mut trouble) = (false, None);
        for (&height, found) in heights.iter().zip(self.inspector.shelf.read_or_mend(&heights)) {
            match history.admit_stored(height, found) {
                Ok(records) if !history.index_stored(&records) => break,
                Ok(_) => has_indexed = true,
                Err(error) => trouble = Some(error),
            }
            self.cursors.index_below = Some(height);
        }
        trouble.filter(|_| !has_indexed).map_or(Ok(has_indexed), Err)
    }

    /// Reads a few stored packs again, and mends them from the disk or from parity. It also gives
    /// parity to evicted packs that have none.
    fn scrub(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let Inspector { shelf, history, .. } = &self.inspector;
        if !self.are_words_fresh || !self.words.are_shared() {
            return Ok(false);
        }
        let floors = [history.pruned().0.max(self.words.gone()), self.inspector.last_dispensable()];
        let mut ends = Vec::new();
        for (lap, floor) in self.cursors.laps.iter_mut().zip(floors) {
            ends.extend(lap.take_turn(shelf, floor.saturating_add(1)..=self.stored, self.pace));
        }
        let (mut only_stored, mut lacking) = (Vec::new(), Vec::new());
        for (&end, verdict) in ends.iter().zip(self.inspector.secure(&ends, u64::MAX)?) {
            let evicted = history.wanted_of(shelf.pack_of(end)).find(|&it| it <= history.evicted());
            match (verdict, evicted) {
                (Verdict::Stored, _) => only_stored.extend(evicted.map(|_| end)),
                (Verdict::Lacking(_), Some(slot)) => lacking.push(slot),
                (Verdict::Lacking(_), None) | (Verdict::NeedsBase, _) => self.unstored.push(end),
            }
        }
        for (&slot, found) in lacking.iter().zip(shelf.read_or_mend(&lacking)) {
            let is_whole = |all: &Records| {
                history
                    .wanted_of(shelf.pack_of(slot))
                    .all(|at| all.iter().any(|it| it.slot() == at))
            };
            let partial = ObjectError::Corrupt(shelf.head_name(slot));
            let found = found.and_then(|it| Some(it).filter(is_whole).ok_or(partial));
            drop(history.admit_stored(slot, found));
        }
        shelf.shield(&only_stored, self.stored).map(|()| false)
    }

    /// Goes round the signed losses, one in each turn, and takes each out of its stripe's parity.
    fn renew_parity(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let Inspector { shelf, history, .. } = &self.inspector;
        if !self.are_words_fresh || !self.words.are_shared() || history.evicted() == 0 {
            return Ok(false);
        }
        let below = self.cursors.signed_below.take().unwrap_or(self.stored.saturating_add(1));
        let Some(slot) = history.last_unpruned_signed(below.saturating_sub(1)) else {
            return Ok(false);
        };
        self.cursors.signed_below = Some(*shelf.pack_of(slot).start());
        let is_wanted = |end| history.wanted_of(shelf.pack_of(end)).next().is_some();
        let renewed = self.inspector.in_own_store(|| shelf.parity_without(slot, is_wanted))?;
        if let Some((name, bytes)) = renewed {
            shelf.objects.put(name, bytes)?;
        }
        Ok(false)
    }

    fn scrub_base(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let Inspector { ref shelf, seat, base, .. } = self.inspector;
        let turn = self.pace.turn / BASE_TURNS;
        if self.is_leading && base > 0 && turn != self.cursors.base_turn {
            let is_sound = self.inspector.in_own_store(|| shelf.has_base((base, seat), turn))?;
            self.cursors.base_turn = turn;
            if !is_sound {
                self.cursors.spoiled_base = Some(base);
            }
        }
        Ok(false)
    }

    fn store_base(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let (Inspector { shelf, seat, .. }, cursors) = (&self.inspector, &mut self.cursors);
        if let Some((checkpoints, position, height)) = self.base.take() {
            let store = || shelf.store_base(&checkpoints, position, (height, *seat));
            if self.inspector.in_own_store(store)? {
                (cursors.base, cursors.spoiled_base, cursors.has_old_bases) = (height, None, true);
            }
        }
        if cursors.has_old_bases {
            shelf.remove_old_bases()?;
            cursors.has_old_bases = false;
        }
        Ok(false)
    }

    /// Deletes what the retentions of all five members have passed. A shard's blocks after its
    /// oldest base stay, however old, since a rebuild may need them.
    fn delete(&mut self, _: &mut kedge_store::Result<()>) -> Result<bool> {
        let Self { inspector: Inspector { shelf, history, .. }, cursors, words, .. } = self;
        let through = self.deletable.min(history.pruned().0);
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
        shelf.objects.remove(&shelf.parity_folder_of(last))?;
        shelf.objects.remove(&shelf.folder_of(last))?;
        cursors.deleted = last;
        Ok(true)
    }
}
