//! Storing final records from the archive.

use std::{collections::BTreeMap, iter};

use kedge_ledger::Hash;
use kedge_store::{Heights, objects::Result};

use super::{Records, Shelf};
use crate::history::History;

/// The most packs that one job stores of the newest, and as many again of the oldest.
const STEP_PACKS: usize = 8;

/// Stores some of the packs up to `top` that `stored` lacks, and adds them. The newest are among them,
/// so that a backlog keeps no block waiting that a rebuild would need. `bodies` are there already.
pub(super) fn upload(
    (shelf, history): (&Shelf, &History),
    stored: &mut Heights,
    top: u64,
    bodies: &BTreeMap<u64, Hash>,
) -> Result<()> {
    history.add_unwanted(stored);
    let top = shelf.pack_end_through(top);
    let is_ready = |slot: &u64| history.can_supply(shelf.pack_of(*slot));
    let older = |slot: u64| Some(stored.last_absent_through(slot)).filter(|&it| it > 0);
    let newest =
        iter::successors(older(top), |&it| older(shelf.pack_of(it).start().saturating_sub(1)));
    let newer = |slot| history.first_local_outside(stored, slot).filter(|&it| it <= top);
    let oldest = iter::successors(newer(1), |&it| newer(shelf.pack_of(it).end().saturating_add(1)));
    let mut due = Vec::from_iter(newest.take(STEP_PACKS).filter(is_ready));
    due.extend(oldest.filter(is_ready).take(STEP_PACKS));
    let due = BTreeMap::from_iter(due.into_iter().map(|it| shelf.pack_of(it).into_inner()));

    let (mut objects, mut done) = (Vec::new(), Vec::new());
    for (first, last) in due {
        let known = bodies.get(&first).and_then(|hash| history.anchor_with(first, *hash));
        let own = match known {
            Some(anchor) => Some(vec![shelf.anchor(&anchor)]),
            None => history.local_records(first..=last).map(|it: Records| shelf.objects_of(&it)),
        };
        done.extend(own.is_some().then_some(first..last.saturating_add(1)));
        objects.extend(own.into_iter().flatten());
    }
    if !objects.is_empty() {
        shelf.objects.put_all(objects)?;
    }
    done.into_iter().for_each(|slots| stored.insert(slots));
    Ok(())
}
