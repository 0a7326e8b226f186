//! The part of history that has left this disk for the object store.
//!
//! To an ordinary [`History`] evicted blocks and rows are a gap, so no question waits for the store
//! unless it has been refused without it.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use borsh::BorshDeserialize;
use kedge_anchor::ArchivedRound;
use kedge_ledger::{Anchor, Format as _, Hash, Height, MainHeight};
use kedge_store::{
    Disk, Heights, Part, Result, Spot,
    objects::{self, ObjectError},
    read_note, write_note,
};
use parking_lot::Mutex;

use super::{History, RunRow, fetched::Fetched};
use crate::{
    kind::{Kind, Record},
    stored::{Records, Shelf},
};

/// The note with how far blocks are evicted, and which runs are.
const FILE: &str = "evicted";

pub(super) struct Evicted {
    pub(super) shelf: Option<Shelf>,
    disk: Arc<dyn Disk>,
    /// The note begins with its ledger and committee.
    owner: Vec<u8>,
    through: AtomicU64,
    kept: Mutex<Fetched>,
    /// The last record that a question needed and the store failed to give, until it gives it.
    trouble: Mutex<Option<(u64, ObjectError)>>,
}

impl Evicted {
    /// Gives the runs that the note lists too.
    pub(super) fn open(
        kind: &Kind,
        disk: Arc<dyn Disk>,
        shelf: Option<Shelf>,
    ) -> Result<(Self, Vec<RunRow>)> {
        let owner = borsh::to_vec(&(kind.genesis.id(), kind.shard)).expect("it is in memory");
        let note = read_note(&*disk, FILE)?.unwrap_or_default();
        let note = note.strip_prefix(&owner[..]).and_then(|it| borsh::from_slice(it).ok());
        let (through, rows): (u64, _) = note.unwrap_or_default();
        let (through, kept, trouble) = (through.into(), Mutex::default(), Mutex::default());
        Ok((Self { shelf, disk, owner, through, kept, trouble }, rows))
    }

    pub(super) fn through(&self) -> u64 {
        self.through.load(Ordering::Acquire)
    }

    fn note(&self, through: u64, rows: &[RunRow]) -> Result<()> {
        let mut bytes = self.owner.clone();
        borsh::to_writer(&mut bytes, &(through, rows)).expect("writing to memory cannot fail");
        write_note(&*self.disk, FILE, &bytes)
    }
}

impl History {
    /// The same history, which reads from the store what the disk lacks.
    pub(crate) fn reaching_store(&self) -> Self {
        Self { shared: self.shared.clone(), reaches_store: true }
    }

    pub(crate) fn shelf(&self) -> Option<&Shelf> {
        self.evicted.shelf.as_ref()
    }

    /// The records up to here are left to the store.
    pub(crate) fn evicted(&self) -> u64 {
        self.evicted.through()
    }

    /// Whether the store may have an answer that the disk has not.
    pub(crate) fn needs_store(&self) -> bool {
        self.evicted() > self.pruned().0 && self.shelf().is_some()
    }

    /// How far the records up to `through` can be evicted. Only whole files leave the disk.
    pub(crate) fn last_evictable(&self, through: u64) -> u64 {
        let has_none = self.archive.first_from(1).is_none_or(|first| first > through);
        if has_none { through } else { self.archive.file_end_through(through) }
    }

    /// Removes the files whose records are all up to `through`.
    pub(crate) fn evict(&self, through: u64) -> Result<()> {
        let through = self.last_evictable(through);
        if through <= self.evicted().max(self.pruned().0) {
            return Ok(());
        }
        // Without the note, a start only finds the same in the store. So a full disk stops nothing.
        self.evicted.through.store(through, Ordering::Release);
        self.archive.evict(through)?;
        self.evicted.note(through, &self.stored_runs())
    }

    /// Copies a run of rows up to block `through` to the store, if one is due.
    pub(crate) fn copy_a_run(&self, through: u64, share: f64) -> objects::Result<Option<RunRow>> {
        self.index.as_ref().map_or(Ok(None), |index| index.copy_a_run(through, share))
    }

    /// Takes runs in the store in place of any rows here, but for the keys after block `through`.
    pub(crate) fn rely_on(&self, mut rows: Vec<RunRow>, through: u64) -> Result<()> {
        let Some(index) = &self.index else { return Ok(()) };
        rows.retain(|row| row.last() <= self.evicted());
        let has_changed = index.adopt(rows, self.pruned().0);
        if has_changed {
            self.evicted.note(self.evicted(), &self.stored_runs())?;
        }
        index.forget_stored(through);
        Ok(())
    }

    /// How many runs of the key `window` are only in the store. They left while the window was shorter.
    pub(crate) fn absent_key_runs(&self, window: RangeInclusive<u64>) -> usize {
        self.index().absent_keys(window).len()
    }

    /// Fetches one run of the key `window` that is only in the store, and tells whether it did.
    pub(crate) fn take_back_keys(
        &self,
        window: RangeInclusive<u64>,
        spare_bytes: u64,
    ) -> objects::Result<bool> {
        let Some(index) = &self.index else { return Ok(false) };
        index.absent_keys(window).first().map_or(Ok(false), |run| index.take_back(run, spare_bytes))
    }

    pub(crate) fn stored_runs(&self) -> Vec<RunRow> {
        self.index.as_ref().map(|it| it.stored_rows()).unwrap_or_default()
    }

    /// Whether any key's row from block `height` on is left to the store.
    pub(crate) fn has_stored_keys_from(&self, height: u64) -> bool {
        self.index.as_ref().is_some_and(|it| it.last_stored_key_block() >= height.max(1))
    }

    /// Whether the store is the one that the records up to `through` went to, by the first and the last.
    pub(crate) fn is_in_store(&self, through: u64) -> bool {
        let mut wanted = self.wanted_of(self.pruned().next().0..=through);
        let ends = Vec::from_iter(wanted.next().into_iter().chain(wanted.next_back()));
        self.shelf().is_some_and(|shelf| shelf.read_or_mend(&ends).iter().all(|it| it.is_ok()))
    }

    /// Reads again whatever was missing or damaged in the store.
    pub(crate) fn recheck_stored(&self) {
        let slot = self.evicted.trouble.lock().as_ref().map(|(slot, _)| *slot);
        if let Some((shelf, slot)) = self.shelf().zip(slot) {
            drop(self.admit_stored(slot, shelf.read_or_mend(&[slot]).remove(0)));
        }
        if let Some(index) = &self.index {
            index.recheck_stored();
            index.set_rebuilt(self.has_stored_rows());
        }
    }

    /// The last block of the stored run with this name.
    pub(crate) fn last_height_of_run(&self, name: &str) -> Option<u64> {
        self.index.as_ref()?.last_height_in(name)
    }

    /// The newest evicted block up to `height` whose rows are in no run, here or in the store.
    pub(crate) fn last_rowless(&self, height: u64) -> Option<u64> {
        let (index, mut height) = (self.index.as_ref()?, height.min(self.evicted()));
        while height > self.pruned().0 {
            let missing = index.last_missing_anywhere(height);
            let kept = self.holes.lock().last_not_written_off(missing);
            if kept == height {
                return Some(height);
            }
            height = kept;
        }
        None
    }

    /// Whether every evicted block has its rows somewhere.
    pub(crate) fn has_stored_rows(&self) -> bool {
        self.last_rowless(u64::MAX).is_none()
    }

    /// Adds the rows of records from the store, and tells whether memory had room for them.
    pub(crate) fn index_stored(&self, records: &[Record]) -> bool {
        let Some(index) = self.index.as_ref().filter(|it| it.has_room()) else { return false };
        for record in records {
            if let Record::Shard(anchored) = record {
                index.add(anchored);
            }
        }
        true
    }

    /// Takes note of what came of reading the pack of `slot` from the store.
    pub(crate) fn admit_stored(
        &self,
        slot: u64,
        found: objects::Result<Records>,
    ) -> objects::Result<Records> {
        let mut trouble = self.evicted.trouble.lock();
        match &found {
            Ok(_) => drop(trouble.take_if(|(known, _)| *known == slot)),
            Err(ObjectError::Unavailable(_)) => return found,
            Err(_) if slot > self.evicted() => {}
            Err(error) => *trouble = Some((slot, error.clone())),
        }
        let is_there = found.iter().flatten().any(|record| record.slot() == slot);
        if slot <= self.evicted() {
            self.holes.lock().note_stored(slot, is_there);
        }
        found
    }

    /// What the operator must be told of evicted records, if anything.
    pub(crate) fn store_alarm(&self) -> Option<String> {
        let advice = "see docs/operating/object-store.md#alarms";
        if self.shelf().is_none() && self.evicted() > self.pruned().0 {
            let last = self.evicted();
            return Some(format!(
                "records up to {last} are in an object store, and objects.url is not set; {advice}"
            ));
        }
        let (slot, error) = self.evicted.trouble.lock().clone()?;
        let is_wanted = slot > self.pruned().0 && self.wanted_of(slot..=slot).next().is_some();
        is_wanted.then(|| format!("the object store cannot give record {slot}: {error}; {advice}"))
    }

    /// Whether this reader would ask the store for a record. It does for a hole too, evicted or not.
    pub(super) fn is_read_from_store(&self, slot: u64) -> bool {
        self.reaches_store && !self.archive.contains(slot)
    }

    pub(super) fn stored_part(&self, spot: Spot) -> Option<Part> {
        let slot = spot.height;
        let shelf = self.shelf().filter(|_| self.reaches_store && slot > self.pruned().0)?;
        if let found @ Some(_) = self.evicted.kept.lock().part(spot) {
            return found;
        }
        let mut slots = self.evicted.kept.lock().ahead_of(slot);
        // A block that does not exist yet would pass for a lost one, and be looked for in the parity too.
        let known = self.pruned().0.saturating_add(1)..=self.evicted().max(*self.heights().end());
        slots.retain(|it| {
            self.shard.is_some() && known.contains(it) && self.is_read_from_store(*it)
        });
        slots.insert(0, slot);
        let mut ahead = shelf.read_or_mend(&slots);
        let records = self.admit_stored(slot, ahead.remove(0)).ok()?;
        let mut kept = self.evicted.kept.lock();
        ahead.iter().flatten().rev().chain([&records]).for_each(|it| kept.add(it));
        kept.part(spot)
    }

    /// Those of `slots` that the store should have: all but the pruned and the signed losses.
    pub(crate) fn wanted_of(
        &self,
        slots: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = u64> {
        slots.filter(|&slot| {
            let is_lost = self.holes.lock().is_accepted(slot) && !self.archive.contains(slot);
            slot > self.pruned().0 && !is_lost
        })
    }

    /// Adds to `slots` those up to `through` that the store need not have.
    pub(crate) fn add_unwanted(&self, slots: &mut Heights, through: u64) {
        if let pruned @ 1.. = self.pruned().0.min(through) {
            slots.insert(1..pruned.saturating_add(1));
        }
        let next = slots.first_absent_from(1);
        let lost = self.last_accepted_loss_from(next).min(through);
        if lost >= next {
            slots.insert(next..lost.saturating_add(1));
        }
    }

    /// Whether the archive has all of `slots` that are wanted.
    pub(crate) fn can_supply(&self, slots: RangeInclusive<u64>) -> bool {
        self.wanted_of(slots).all(|slot| self.archive.contains(slot))
    }

    /// The first record from `slot` on that the archive has, and that is not among `slots`.
    pub(crate) fn first_local_outside(&self, slots: &Heights, mut slot: u64) -> Option<u64> {
        loop {
            slot = self.archive.first_from(slots.first_absent_from(slot))?;
            if !slots.contains(slot) {
                return Some(slot);
            }
        }
    }

    /// The wanted records of `slots`, unless the archive cannot give them all.
    pub(crate) fn local_records(&self, slots: RangeInclusive<u64>) -> Option<Records> {
        let read = |slot: u64| match self.shard {
            Some(_) => self.whole_block(Height(slot)).ok().map(Record::Shard),
            None => {
                let round: ArchivedRound = self.round(MainHeight(slot.checked_sub(1)?))?;
                Some(Record::Main(round.into()))
            }
        };
        self.wanted_of(slots).map(read).collect()
    }

    /// The anchor of a block in the archive, if its header has this hash. The block is not decoded.
    pub(crate) fn anchor_with(&self, height: u64, header: Hash) -> Option<Anchor> {
        let part = self.part(Spot::start_of(height))?;
        let anchor = Anchor::deserialize(&mut part.bytes.get(1..)?).ok()?;
        (anchor.header.hash() == header).then_some(anchor)
    }

    /// How far on from `checked` no record has to be read back: each is gone from this disk, and is
    /// either not wanted or is among those that are `vouched` for.
    pub(crate) fn last_needing_no_check(&self, checked: u64, vouched: u64) -> u64 {
        let checked = checked.max(self.evicted()).max(self.pruned().0);
        let next = checked.saturating_add(1);
        let absent = self.archive.first_from(next).map_or(u64::MAX, |it| it.saturating_sub(1));
        checked.max(absent.min(vouched)).max(self.last_accepted_loss_from(next))
    }

    /// How far from `slot` on the records are lost by the operator's word, and are not here.
    fn last_accepted_loss_from(&self, slot: u64) -> u64 {
        let present = self.archive.first_from(slot).unwrap_or(u64::MAX);
        self.holes.lock().first_unaccepted_from(slot).min(present).saturating_sub(1)
    }
}
