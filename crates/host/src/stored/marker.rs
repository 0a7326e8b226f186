//! The ledger's id for its store, which the roster names and the store holds.
//!
//! A main member writes it, so the operator needs no way into the store. It does so only where two
//! colleagues find its probe, and never once it knows that a store has had that id. An empty mount
//! point, or a bucket that a later mistake names, therefore stays without it.

use std::{sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Hash, NodeId, Seat, StoreId, Tag};
use kedge_store::{
    Disk,
    objects::{Result, pack},
    read_note, write_note,
};
use kedge_wire::{Deposit, Sought};

use super::{
    Shelf, chore::PAUSE, depot::DepotOutcome, progress::absent_if_lost, witnesses::Inquiry,
};
use crate::{Lane, effect::Outlet};

/// The note with the last id that a store is known to have been given.
const NOTE: &str = "store-id";
/// A probe that colleagues have not confirmed by then is written again.
pub(super) const PROBE_LIFE: Duration = Duration::from_secs(2);

/// A main member's part in giving the store its id.
pub(super) struct Marker {
    shelf: Shelf,
    disk: Arc<dyn Disk>,
    seat: Seat,
    given: Option<StoreId>,
    /// What the note says, or is being written to say.
    noted: Option<StoreId>,
    probe: Option<Inquiry>,
    is_busy: bool,
    write_at: Moment,
}

/// The result of one of its jobs.
pub(crate) enum MarkerOutcome {
    Probed(Result<Hash>),
    Marked(Result<StoreId>),
    Noted(kedge_store::Result<()>),
}

impl Marker {
    pub(super) fn open(shelf: Shelf, disk: Arc<dyn Disk>, seat: Seat) -> kedge_store::Result<Self> {
        let noted = read_note(&*disk, NOTE)?.and_then(|it| borsh::from_slice(&it).ok());
        let (probe, is_busy, write_at) = Default::default();
        Ok(Self { shelf, disk, seat, given: noted, noted, probe, is_busy, write_at })
    }

    /// Whether some store is known to have been given `id`.
    pub(super) fn is_given(&self, id: StoreId) -> bool {
        self.given == Some(id)
    }

    /// This member has found `id` in its store, or a colleague has in its own.
    pub(super) fn handle_given(&mut self, outlet: &mut Outlet, id: StoreId) {
        (self.given, self.probe) = (Some(id), None);
        if self.noted.replace(id) != Some(id) {
            let disk = self.disk.clone();
            outlet.run(Lane::Spool, move |_| {
                DepotOutcome::Marker(MarkerOutcome::Noted(write_note(&*disk, NOTE, &id.0))).into()
            });
        }
    }

    /// Passes that on, for any colleague that has a new disk.
    pub(super) fn tell_colleagues(&self, outlet: &mut Outlet, id: StoreId) {
        if self.is_given(id) {
            self.seat.others().for_each(|seat| outlet.tell(seat, Deposit::Marked(id)));
        }
    }

    pub(super) fn handle_answer(&mut self, from: NodeId, answer: &Deposit) {
        self.probe.iter_mut().for_each(|it| it.handle_answer(from, answer));
    }

    /// Works towards writing the `id`, which this member's store lacks.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, id: StoreId) {
        let now = outlet.now.moment;
        if self.is_given(id) || self.is_busy || now < self.write_at {
            return;
        }
        self.probe.take_if(|it| it.age(now) >= PROBE_LIFE && !it.is_confirmed());
        if let Some(probe) = self.probe.as_mut().filter(|it| !it.is_confirmed()) {
            return probe.advance(outlet);
        }
        self.is_busy = true;
        let (shelf, seat, value) = (self.shelf.clone(), self.seat, fresh_value(outlet));
        let is_confirmed = self.probe.take().is_some();
        outlet.run(Lane::Offload, move |_| {
            let outcome = if is_confirmed {
                MarkerOutcome::Marked(shelf.put_marker(id).map(|()| id))
            } else {
                MarkerOutcome::Probed(shelf.put_probe(seat, value).map(|()| value))
            };
            DepotOutcome::Marker(outcome).into()
        });
    }

    pub(super) fn handle_outcome(&mut self, outlet: &mut Outlet, outcome: MarkerOutcome) {
        match outcome {
            MarkerOutcome::Noted(result) => {
                if outlet.unless_full(result).is_none() {
                    self.noted = None;
                }
                return;
            }
            MarkerOutcome::Probed(Ok(value)) => {
                self.probe = Some(Inquiry::new(outlet, Sought::Probe(value)));
            }
            // A write proves nothing, so the id counts as given only once it has been read back.
            MarkerOutcome::Marked(Ok(id)) => {
                tracing::info!(%id, "the object store has been given the ledger's id");
                self.write_at = outlet.now.moment + PROBE_LIFE;
            }
            MarkerOutcome::Probed(Err(error)) | MarkerOutcome::Marked(Err(error)) => {
                tracing::debug!(%error, "the object store cannot be given the ledger's id");
                self.write_at = outlet.now.moment + PAUSE;
            }
        }
        self.is_busy = false;
    }
}

/// A value that this member has never written before.
pub(super) fn fresh_value(outlet: &Outlet) -> Hash {
    let times = (outlet.now.wall, outlet.now.moment.0.as_nanos());
    const { Tag::new("kedge/store-probe") }.hash(&borsh::to_vec(&times).expect("it is in memory"))
}

impl Shelf {
    /// The name alone carries the id, so damage to the object's bytes costs nothing.
    pub(super) fn marker_name(&self, id: StoreId) -> String {
        format!("{}/store/{id}", self.kind.genesis.id())
    }

    pub(super) fn has_marker(&self, id: StoreId) -> Result<bool> {
        Ok(absent_if_lost(self.objects.get(self.marker_name(id)))?.is_some())
    }

    pub(super) fn put_marker(&self, id: StoreId) -> Result<()> {
        let name = self.marker_name(id);
        self.objects.put(name.clone(), pack(&name, [id.0]))
    }

    pub(super) fn probe_name(&self, seat: Seat) -> String {
        format!("{}/store/probe-{seat}", self.kind.genesis.id())
    }

    pub(super) fn put_probe(&self, seat: Seat, value: Hash) -> Result<()> {
        let name = self.probe_name(seat);
        self.objects.put(name.clone(), pack(&name, [value.0]))
    }
}
