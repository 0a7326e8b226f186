//! Storing final records from the archive, or reading back those that the leader has stored.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use kedge_ledger::Hash;
use kedge_store::{Heights, objects::Result};

use super::inspector::{Inspector, Verdict};

/// The most packs that one job takes of the newest, and as many again of the oldest.
const STEP_PACKS: usize = 8;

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
}

impl Upload {
    /// Gives the verdicts on some packs that were not known to be stored, each with its last slot.
    pub(super) fn run(self) -> Result<Vec<(u64, Verdict)>> {
        let (Inspector { shelf, history, .. }, due) = (&self.inspector, self.due());
        let known = due.iter().filter_map(|it| history.anchor_with(*it, *self.bodies.get(it)?));
        let anchors = Vec::from_iter(known.map(|it| shelf.anchor(&it)));
        if !anchors.is_empty() {
            shelf.objects.put_all(anchors)?;
        }
        let verdicts = self.inspector.secure(&due, self.writable)?;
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
        let due = newest.take(STEP_PACKS).chain(oldest.take(STEP_PACKS));
        Vec::from_iter(BTreeSet::from_iter(due.map(|slot| *shelf.pack_of(slot).end())))
    }
}
