//! Passing a main member's deposits on to the store, and dropping them once they are safe there.

use std::{sync::Arc, time::Duration};

use kedge_ledger::{Hash, NodeId, PublicKey, SEATS};
use kedge_store::{
    Spool, SpoolPlace,
    objects::{ObjectError, Result, Want, unpack},
};
use kedge_wire::{Deposit, Sought};

use super::{
    Shelf,
    chore::{Chore, PAUSE},
    depot::DepotOutcome,
    inspector::Inspector,
    marker::{PROBE_LIFE, fresh_value},
    shelf::Object,
    witnesses::Inquiry,
};
use crate::{Lane, effect::Outlet};

/// One job passes on so many objects, or so many bytes.
const STEP_OBJECTS: usize = 512;
const STEP_BYTES: usize = 32 << 20;

pub(super) struct Courier {
    spool: Arc<Spool>,
    chore: Chore,
    /// What the store has taken, until it is known to be the ledger's store that has.
    delivered: Option<(Batch, Option<Inquiry>)>,
    /// Where to go on while colleagues confirm nothing. A rebuild may need the later deposits even so.
    ahead: Option<SpoolPlace>,
    /// It then pauses, since each job makes several calls to a store that is slow already.
    has_caught_up: bool,
}

/// How a member can tell that the store which it has written to is the ledger's.
#[derive(Clone, Copy)]
pub(super) enum Assurance {
    /// Two colleagues find its probe there.
    Witnesses,
    /// The roster names no store, so the most to go by is words there with three of these keys.
    Words([Option<PublicKey>; SEATS]),
}

/// Some of the spool, which the store has given back.
pub(crate) struct Batch {
    is_oldest: bool,
    end: SpoolPlace,
    is_last: bool,
    probe: Option<Hash>,
}

impl Courier {
    pub(super) fn new(spool: Arc<Spool>) -> Self {
        Self { spool, chore: Chore::default(), delivered: None, ahead: None, has_caught_up: false }
    }

    pub(super) fn handle_answer(&mut self, from: NodeId, answer: &Deposit) {
        if let Some((_, Some(probe))) = &mut self.delivered {
            probe.handle_answer(from, answer);
        }
    }

    /// `store` gives nothing while this member is not known to use its committee's.
    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        store: impl FnOnce() -> Option<(Inspector, Assurance)>,
    ) {
        let now = outlet.now.moment;
        if let Some((_, Some(probe))) = &mut self.delivered
            && !probe.is_confirmed()
            && probe.age(now) < PROBE_LIFE
        {
            return probe.advance(outlet);
        }
        let spool = self.spool.clone();
        if let Some((batch, probe)) = self.delivered.take() {
            let is_safe = probe.is_none_or(|it| it.is_confirmed());
            self.has_caught_up = batch.is_last;
            self.ahead = (!is_safe && !batch.is_last).then_some(batch.end);
            if is_safe && batch.is_oldest {
                self.chore.is_busy = true;
                outlet.run(Lane::Offload, move |_| {
                    DepotOutcome::Released(spool.release(batch.end).is_ok()).into()
                });
                return;
            }
        }
        if self.spool.size_bytes() > 0
            && self.chore.is_due(now)
            && let Some((inspector, assurance)) = store()
        {
            self.chore.is_busy = true;
            let (ahead, value) = (self.ahead, fresh_value(outlet));
            let step = (self.chore.share_of(STEP_OBJECTS), self.chore.share_of(STEP_BYTES) as u64);
            outlet.run(Lane::Offload, move |_| {
                DepotOutcome::Delivered(deliver(
                    &spool,
                    (ahead, step),
                    &inspector,
                    (assurance, value),
                ))
                .into()
            });
        }
    }

    pub(super) fn handle_delivered(&mut self, outlet: &mut Outlet, result: Result<Option<Batch>>) {
        self.chore.finish(outlet, result.as_ref().err().cloned(), Duration::ZERO);
        match result {
            Ok(Some(batch)) => {
                let probe = batch.probe.map(|it| Inquiry::new(outlet, Sought::Probe(it)));
                self.delivered = Some((batch, probe));
            }
            Ok(None) => {
                self.ahead = None;
                self.chore.rest(outlet, PAUSE);
            }
            Err(_) => {}
        }
    }

    pub(super) fn handle_released(&mut self, outlet: &mut Outlet, is_released: bool) {
        self.chore.rest(outlet, PAUSE * u32::from(!is_released || self.has_caught_up));
    }
}

/// Sees that the store has the oldest deposits, or those from `ahead` on, unless the disk gives none.
fn deliver(
    spool: &Spool,
    (ahead, (most, most_bytes)): (Option<SpoolPlace>, (usize, u64)),
    inspector: &Inspector,
    (assurance, value): (Assurance, Hash),
) -> Result<Option<Batch>> {
    let place = ahead.unwrap_or_else(|| spool.oldest());
    let Ok(Some(found)) = spool.read_from(place, most, most_bytes) else { return Ok(None) };
    let shelf = &inspector.shelf;
    let names = Vec::from_iter(found.objects.iter().map(|(name, _)| name.clone()));
    let probe = matches!(assurance, Assurance::Witnesses).then_some(value);
    inspector.in_own_store(|| {
        put_lacking(shelf, found.objects)?;
        probe.map_or(Ok(()), |value| shelf.put_probe(inspector.seat, value))
    })?;
    if let Assurance::Words(keys) = assurance {
        shelf.confirm_shared(names.into_iter(), keys)?;
    }
    Ok(Some(Batch { is_oldest: ahead.is_none(), end: found.next, is_last: found.is_last, probe }))
}

/// Writes those of `objects` that the store lacks, and reads them back.
fn put_lacking(shelf: &Shelf, objects: Vec<Object>) -> Result<()> {
    let lacking = lacking_of(shelf, objects)?;
    if lacking.is_empty() {
        return Ok(());
    }
    shelf.objects.put_all(lacking.clone())?;
    lacking_of(shelf, lacking)?.pop().map_or(Ok(()), |(name, _)| Err(ObjectError::Missing(name)))
}

/// Those of `objects` that the store lacks. One that it has whole is never written over.
fn lacking_of(shelf: &Shelf, objects: Vec<Object>) -> Result<Vec<Object>> {
    let wants = Vec::from_iter(objects.iter().map(|(name, _)| Want::from(name.clone())));
    let mut lacking = Vec::new();
    for ((name, bytes), found) in objects.into_iter().zip(shelf.objects.get_all(&wants)) {
        match found {
            Err(error @ ObjectError::Unavailable(_)) => return Err(error),
            Ok(found) if found == bytes || unpack(&name, &found).is_ok() => {}
            _ => lacking.push((name, bytes)),
        }
    }
    Ok(lacking)
}
