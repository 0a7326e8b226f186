//! Storing final records from the archive, or reading back those that the leader has stored.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use kedge_ledger::Hash;
use kedge_store::{Heights, Spot, objects::Result};

use super::{
    chore::Chore,
    inspector::{Inspector, Verdict},
};

/// One job takes so many packs of the newest, and as many again of the oldest.
const STEP_PACKS: usize = 8;
/// A job is several round trips however few it takes. So it takes up to so many, within so many bytes.
const MOST_PACKS: usize = 64;
const MOST_BYTES: usize = 32 << 20;

/// One job, with all that it needs.
pub(super) struct Upload {
    pub(super) inspector: Inspector,
    pub(super) stored: Heights,
    /// The packs up to here are read.
    pub(super) readable: u64,
    /// Those up to here are written if the store lacks them.
    pub(super) writable: u64,
    /// The headers of the blocks that this member stored when they were sealed.
    pub(super) bodies: BTreeMap<u64, Hash>,
    pub(super) step: Step,
}

/// How much a job takes from each end.
pub(super) struct Step {
    least_packs: usize,
    most_packs: usize,
    most_bytes: usize,
}

impl Step {
    pub(super) fn of(chore: &Chore) -> Self {
        let [least_packs, most_packs, most_bytes] =
            [STEP_PACKS, MOST_PACKS, MOST_BYTES].map(|it| chore.share_of(it));
        Self { least_packs, most_packs, most_bytes }
    }
}

impl Upload {
    /// Gives the verdicts on some packs that were not known to be stored, each with its last slot.
    pub(super) fn run(self) -> Result<Vec<(u64, Result<Verdict>)>> {
        let (Inspector { shelf, history, .. }, due) = (&self.inspector, self.due());
        let known = due.iter().filter_map(|it| history.anchor_with(*it, *self.bodies.get(it)?));
        let anchors = Vec::from_iter(known.map(|it| shelf.anchor(&it)));
        if !anchors.is_empty() {
            shelf.objects.put_all(anchors)?;
        }
        let verdicts = self.inspector.secure_each(&due, self.writable)?;
        Ok(due.into_iter().zip(verdicts).collect())
    }

    /// The newest are among them, so that a backlog keeps no block waiting that a rebuild would replay.
    fn due(&self) -> Vec<u64> {
        let (Inspector { shelf, history, .. }, stored) = (&self.inspector, &self.stored);
        let top = shelf.pack_end_through(self.readable);
        let older = |slot: u64| Some(stored.last_absent_through(slot)).filter(|&it| it > 0);
        let newest =
            iter::successors(older(top), |&it| older(shelf.pack_of(it).start().saturating_sub(1)));
        let newer = |slot| history.first_local_outside(stored, slot).filter(|&it| it <= top);
        let oldest =
            iter::successors(newer(1), |&it| newer(shelf.pack_of(it).end().saturating_add(1)))
                .filter(|&slot| history.can_supply(shelf.pack_of(slot)));
        let due = self.step_of(newest).into_iter().chain(self.step_of(oldest));
        Vec::from_iter(BTreeSet::from_iter(due.map(|slot| *shelf.pack_of(slot).end())))
    }

    /// As many of `slots` as one job takes.
    fn step_of(&self, slots: impl Iterator<Item = u64>) -> Vec<u64> {
        let Step { least_packs, most_packs, most_bytes } = self.step;
        let mut slots = Vec::from_iter(slots.take(most_packs));
        if slots.len() > least_packs {
            let fitting = slots.iter().scan(most_bytes, |room, &slot| {
                let part = self.inspector.history.part(Spot::start_of(slot))?;
                *room = room.checked_sub(part.bytes.len())?;
                part.is_last.then_some(())
            });
            slots.truncate(fitting.count().max(least_packs));
        }
        slots
    }
}
