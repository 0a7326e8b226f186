//! Copying colleagues' deposits to a main member's new disk.
//!
//! Each deposit is on three disks. Without this, an operator who replaced the main members' disks one
//! at a time during an outage of the store would lose them all.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{Hash, MAJORITY, SEATS, Seat, Tag};
use kedge_store::Spool;
use kedge_wire::Deposit;

use super::keeper::DepositOutcome;
use crate::{Lane, effect::Outlet};

/// A request is repeated after this long, and health does not wait for a colleague after a few.
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_ASKS: u32 = 3;
/// One answer has so many objects, or so many bytes.
const STEP_OBJECTS: usize = 256;
const STEP_BYTES: u64 = 1 << 20;

/// A file of a colleague's spool, and an offset.
type Place = (u64, u64);

pub(super) struct Handover {
    spool: Arc<Spool>,
    sources: [Source; SEATS],
    /// The hashes of the records that have been copied, since several colleagues have each.
    copied: BTreeSet<Hash>,
    /// How many colleagues have given all that they had.
    exhausted: usize,
    is_serving: [bool; SEATS],
}

#[derive(Clone, Copy, Default)]
struct Source {
    /// There is none once all has been copied.
    next: Option<Place>,
    ask_at: Moment,
    unanswered: u32,
    is_writing: bool,
}

impl Handover {
    pub(super) fn new(spool: Arc<Spool>, seat: Seat) -> Self {
        let next = |it| (it != seat && spool.is_new()).then(Place::default);
        let sources = Seat::ALL.map(|it| Source { next: next(it), ..Source::default() });
        Self { spool, sources, copied: BTreeSet::new(), exhausted: 0, is_serving: [false; SEATS] }
    }

    /// Whether a colleague that still answers has more to give.
    pub(super) fn is_under_way(&self) -> bool {
        self.sources.iter().any(|it| it.next.is_some() && it.unanswered <= MOST_ASKS)
    }

    /// Whether the copy that is under way has met any deposit.
    pub(super) fn has_found_any(&self) -> bool {
        !self.copied.is_empty()
    }

    pub(super) fn advance(&mut self, outlet: &mut Outlet) {
        let now = outlet.now.moment;
        for (seat, source) in Seat::ALL.into_iter().zip(&mut self.sources) {
            if let Some(place) = source.next.filter(|_| !source.is_writing && now >= source.ask_at)
            {
                (source.ask_at, source.unanswered) =
                    (now + PATIENCE, source.unanswered.saturating_add(1));
                outlet.tell(seat, Deposit::WantCopies(place));
            }
        }
    }

    pub(super) fn serve(&mut self, outlet: &mut Outlet, seat: Seat, from: Place) {
        if std::mem::replace(&mut self.is_serving[seat.index()], true) {
            return;
        }
        let spool = self.spool.clone();
        outlet.run(Lane::Serve, move |_| {
            let answer = spool.read_from(from, STEP_OBJECTS, STEP_BYTES).ok().map(|found| {
                let records = found.iter().flat_map(|it| &it.records);
                let objects = records.filter_map(|it| borsh::from_slice(it).ok()).collect();
                Deposit::Copies { from, next: found.map(|it| it.next()), objects }
            });
            DepositOutcome::Served(seat, answer).into()
        });
    }

    pub(super) fn handle_served(
        &mut self,
        outlet: &mut Outlet,
        seat: Seat,
        answer: Option<Deposit>,
    ) {
        self.is_serving[seat.index()] = false;
        answer.into_iter().for_each(|it| outlet.tell(seat, it));
    }

    /// It gives up on a colleague once the spool has taken all its `spare_bytes`.
    pub(super) fn handle_copies(
        &mut self,
        outlet: &mut Outlet,
        seat: Seat,
        (from, mut next, objects): (Place, Option<Place>, Vec<(String, Bytes)>),
        spare_bytes: u64,
    ) {
        let source = &mut self.sources[seat.index()];
        if source.next != Some(from) || std::mem::replace(&mut source.is_writing, true) {
            return;
        }
        let encode = |it| borsh::to_vec(&it).expect("it is in memory");
        let mut records = Vec::from_iter(objects.into_iter().map(encode));
        records.retain(|it| self.copied.insert(const { Tag::new("kedge/deposit") }.hash(it)));
        let added_bytes: u64 = records.iter().map(|it| it.len() as u64).sum();
        if self.spool.size_bytes().saturating_add(added_bytes) > spare_bytes {
            (records, next) = (Vec::new(), None);
        }
        // Any three colleagues have every deposit between them.
        self.exhausted += usize::from(next.is_none());
        let is_enough = next.is_none() && self.exhausted == MAJORITY;
        let spool = self.spool.clone();
        outlet.run(Lane::StoreSealed, move |_| {
            let written = if records.is_empty() { Ok(()) } else { spool.append(&records) };
            let noted = written.and_then(|()| if is_enough { spool.end_newness() } else { Ok(()) });
            DepositOutcome::Copied(seat, noted.map(|()| next)).into()
        });
    }

    pub(super) fn handle_copied(
        &mut self,
        outlet: &mut Outlet,
        seat: Seat,
        next: kedge_store::Result<Option<Place>>,
    ) {
        let next = outlet.unless_full(next).flatten();
        self.sources[seat.index()] = Source { next, ..Source::default() };
        if !self.is_under_way() {
            self.copied.clear();
        }
    }
}
