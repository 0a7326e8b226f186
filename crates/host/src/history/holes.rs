//! Blocks that no colleague and no store could supply, and how the rest of the past is answered without them.
//!
//! Any account may have been in such a block, so a question whose answer depends on it is refused.
//! The refusal is for good only once the operator has signed the loss. Either way the block is asked
//! for again, and counts as soon as it turns up.

use std::{
    cell::Cell,
    collections::BTreeMap,
    iter,
    ops::{Range, RangeInclusive},
};

use kedge_anchor::{REPEAT_BLOCKS, cut_from_archive};
use kedge_ledger::{Height, MainHeight, Roster};
use kedge_service::{Cursor, Refusal};
use kedge_store::Heights;

use super::{History, index::Miss};
use crate::kind::slot_of;

#[derive(Default)]
pub(super) struct Holes {
    /// All four colleagues lacked these when they were last asked.
    unsupplied: Heights,
    /// The object store lacked these too, if there is one.
    lost: Heights,
    /// The operator has signed that these are lost.
    accepted: Heights,
    /// The operator has given up the idempotency keys of these too.
    pub(super) keys_given_up: Heights,
    /// Whether the two blocks beside a loss have the same bucket map, once they have been read for that.
    pub(super) same_maps: BTreeMap<[u64; 2], bool>,
    /// The next record to try again, of those that the device failed to read.
    retry_from: u64,
}

impl Holes {
    /// The first slot from `slot` on that is not both lost and accepted as such.
    pub(super) fn written_off_until(&self, slot: u64) -> u64 {
        self.lost.first_absent_from(slot).min(self.accepted.first_absent_from(slot))
    }

    /// The last slot up to `slot` that is not both lost and accepted as such, or else 0.
    pub(super) fn last_not_written_off(&self, slot: u64) -> u64 {
        self.lost.last_absent_through(slot).max(self.accepted.last_absent_through(slot))
    }

    pub(super) fn first_lost_from(&self, slot: u64) -> Option<u64> {
        self.lost.first_from(slot)
    }

    pub(super) fn is_accepted(&self, slot: u64) -> bool {
        self.accepted.contains(slot)
    }

    pub(super) fn first_unaccepted_from(&self, slot: u64) -> u64 {
        self.accepted.first_absent_from(slot)
    }

    /// The object store has been asked for an evicted record. Its lack counts only beside the operator's word.
    pub(super) fn note_stored(&mut self, slot: u64, is_there: bool) {
        if is_there {
            self.fill(slot..slot.saturating_add(1));
        } else if self.accepted.contains(slot) {
            self.lost.insert(slot..slot.saturating_add(1));
        }
    }

    pub(super) fn fill(&mut self, slots: Range<u64>) {
        self.unsupplied.remove(slots.clone());
        self.lost.remove(slots);
    }
}

impl History {
    /// How far this member's records are gone, from `first` on and up to `last`, if the first is.
    pub(crate) fn lacks_through(&self, first: u64, last: u64) -> Option<u64> {
        let gap = self.archive.gap_from(first, last).filter(|gap| *gap.start() == first)?;
        let unreadable = self.archive.first_unreadable_from(first).unwrap_or(u64::MAX);
        (unreadable > first).then(|| unreadable.saturating_sub(1).min(*gap.end()))
    }

    /// All four colleagues have said that they lack these records. With an object store, they are
    /// not lost until [that lacks them too](Self::note_unstored).
    pub(crate) fn note_lost(&self, slots: RangeInclusive<u64>) {
        let Some(last) = self.lacks_through(*slots.start(), *slots.end()) else { return };
        let (mut holes, slots) = (self.holes.lock(), *slots.start()..last.saturating_add(1));
        holes.unsupplied.insert(slots.clone());
        if self.shelf().is_none() {
            holes.lost.insert(slots);
        }
    }

    /// The shared store has given all that it has of `slots`. Tells whether any is newly lost.
    pub(crate) fn note_unstored(&self, slots: impl Iterator<Item = u64>) -> bool {
        let (mut holes, mut is_news) = (self.holes.lock(), false);
        for slot in slots {
            if holes.unsupplied.contains(slot) && !holes.lost.contains(slot) {
                holes.lost.insert(slot..slot.saturating_add(1));
                is_news = true;
            }
        }
        is_news
    }

    /// The highest slot up to `last` to ask the store for: any hole among `slots`, and any other
    /// that no colleague can fill. A signed loss is no reason not to ask.
    pub(crate) fn last_to_seek(&self, slots: RangeInclusive<u64>, last: u64) -> Option<u64> {
        let through = last.min(*slots.end());
        let from = |slot: u64| self.gap_from(slot, through).filter(|gap| *gap.start() >= slot);
        let gaps = iter::successors(from(*slots.start()), |gap| from(gap.end().saturating_add(1)));
        let (hole, first) = (gaps.last().map(|gap| *gap.end()), *self.heights().start());
        hole.max(self.holes.lock().unsupplied.last_through(last).filter(|&it| it >= first))
    }

    /// The last record up to `through` whose loss is signed, unless it is pruned.
    pub(crate) fn last_unpruned_signed(&self, through: u64) -> Option<u64> {
        let last = self.holes.lock().accepted.last_through(through);
        last.filter(|&slot| slot > self.pruned().0)
    }

    /// The highest slot up to `top` whose loss is signed, and that the archive lacks, or else 0.
    pub(crate) fn last_signed_loss(&self, top: u64) -> u64 {
        let accepted = self.holes.lock().accepted.clone();
        let mut below = top;
        while let Some(last) = accepted.last_through(below).filter(|&it| it > 0) {
            below = accepted.last_absent_through(last);
            let first = below.saturating_add(1);
            let has_hole = self.gap_from(first, last).is_some_and(|gap| *gap.start() >= first);
            if has_hole || first < *self.heights().start() {
                return last;
            }
        }
        0
    }

    /// The cut at `height` needs only the main shard's last [`REPEAT_BLOCKS`] records. If all of those
    /// can be read and make none, one is false, and they are discarded. Tells whether they were.
    pub(crate) fn discard_if_false(&self, height: MainHeight) -> bool {
        let first = MainHeight(slot_of(height).saturating_sub(REPEAT_BLOCKS));
        let slots = slot_of(first)..=slot_of(height);
        let has_failed = Cell::new(false);
        let read = |at| {
            let round = self.round(at);
            has_failed.set(round.is_none() && at >= first);
            round
        };
        let is_false = slots.clone().all(|slot| self.archive.contains(slot))
            && cut_from_archive(height, read).is_none()
            && !has_failed.get();
        if is_false {
            slots.for_each(|slot| self.archive.discard(slot));
        }
        is_false
    }

    /// Reads again what the device failed to read, and looks for lost files that have turned up.
    pub(crate) fn retry_holes(&self) {
        let from = self.holes.lock().retry_from;
        let retry_from = self.archive.retry_unreadable(from);
        let mut holes = self.holes.lock();
        holes.retry_from = retry_from;
        holes.fill(0..self.pruned().next().0);
        let mut next = 0;
        while let Some(lost) = holes.lost.first_from(next)
            && let Some(found) = self.archive.first_from(lost)
        {
            next = found.saturating_add(1);
            holes.fill(found..next);
        }
    }

    /// Notes the losses that the operator has signed, and the ledger's level.
    pub(crate) fn accept_losses(&self, roster: &Roster) {
        self.set_level(roster.level());
        let mut holes = self.holes.lock();
        let own = roster.losses().filter(|it| it.shard == self.shard);
        for slots in own.map(|it| it.first..it.last.saturating_add(1)).filter(|it| !it.is_empty()) {
            holes.accepted.insert(slots);
        }
        for loss in roster.lost_keys().filter(|it| it.shard == self.shard && it.first <= it.last) {
            holes.keys_given_up.insert(loss.first..loss.last.saturating_add(1));
        }
    }

    /// The first records from `from` to `through` that are missing, and are not written off.
    pub(crate) fn awaited(&self, mut from: u64, through: u64) -> Option<RangeInclusive<u64>> {
        loop {
            let gap = self.gap_from(from, through).filter(|gap| *gap.start() >= from)?;
            from = self.holes.lock().written_off_until(*gap.start());
            if from == *gap.start() {
                return Some(gap);
            }
        }
    }

    /// What the operator must be told, if records are lost and that is not yet accepted.
    pub(crate) fn alarm(&self) -> Option<String> {
        let holes = self.holes.lock();
        let mut first = holes.lost.first_from(self.pruned().next().0)?;
        while holes.accepted.contains(first) {
            first = holes.lost.first_from(holes.accepted.first_absent_from(first))?;
        }
        let last = holes.lost.first_absent_from(first).saturating_sub(1);
        let advice = "see docs/operating/retention.md#lost-history";
        Some(format!("no member has records {first} to {last} of the archive; {advice}"))
    }

    /// Why the block at `height` cannot be read. If it is written off, asking again is no use,
    /// so the reader is told where the history goes on.
    pub(super) fn refusal_for(&self, height: Height) -> Refusal {
        match self.holes.lock().written_off_until(height.0) {
            next if next > height.0 => {
                Refusal::Pruned(Cursor::at(Default::default(), Height(next)))
            }
            _ => Refusal::HistoryIncomplete,
        }
    }

    /// Why a lookup in the index has no answer.
    pub(super) fn refusal_of(&self, miss: Miss) -> Refusal {
        match miss {
            Miss::Gap(height) => self.refusal_for(height),
            Miss::Unreadable | Miss::Paused(_) => Refusal::HistoryIncomplete,
        }
    }

    /// Why something that may be in any of `gaps` cannot be found, unless there are none. It is gone
    /// for good only if they all are.
    pub(super) fn refusal_among(
        &self,
        gaps: impl IntoIterator<Item = RangeInclusive<Height>>,
    ) -> Option<Refusal> {
        let mut last = None;
        for gap in gaps {
            match self.refusal_for(*gap.start()) {
                it @ Refusal::Pruned(next) if next.place.height > *gap.end() => last = Some(it),
                _ => return Some(Refusal::HistoryIncomplete),
            }
        }
        last
    }

    /// How far no member has the records from `first` on, if none has the first. A file that went
    /// missing under this process may come back, so its records do not count.
    pub(crate) fn lost_through(&self, first: u64) -> Option<u64> {
        let next = self.holes.lock().lost.first_absent_from(first);
        let next = next.min(self.archive.first_expected_from(first).unwrap_or(u64::MAX));
        (next > first).then(|| next.saturating_sub(1))
    }
}
