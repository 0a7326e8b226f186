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
    /// The hashes of those that are being written. There is one write at a time, so that nothing
    /// counts as copied before it is on the disk.
    writing: Option<BTreeSet<Hash>>,
    has_found_any: bool,
    /// How many colleagues have given all that they had.
    exhausted: usize,
    is_serving: [bool; SEATS],
}

#[derive(Default)]
struct Source {
    /// There is none once all has been copied.
    next: Option<Place>,
    ask_at: Moment,
    unanswered: u32,
    /// Its last answer, until the disk has that.
    answer: Option<Answer>,
}

struct Answer {
    records: Vec<(Hash, Vec<u8>)>,
    next: Option<Place>,
    write_at: Moment,
}

impl Handover {
    pub(super) fn new(spool: Arc<Spool>, seat: Seat) -> Self {
        let next = |it| (it != seat && spool.is_new()).then(Place::default);
        let sources = Seat::ALL.map(|it| Source { next: next(it), ..Source::default() });
        let (copied, writing, has_found_any, exhausted, is_serving) = Default::default();
        Self { spool, sources, copied, writing, has_found_any, exhausted, is_serving }
    }

    /// Whether a colleague that still answers has more to give.
    pub(super) fn is_under_way(&self) -> bool {
        self.sources.iter().any(|it| it.next.is_some() && it.unanswered <= MOST_ASKS)
    }

    /// Whether the copy that is under way has met any deposit.
    pub(super) fn has_found_any(&self) -> bool {
        self.has_found_any
    }

    /// What would take the spool beyond its `spare_bytes` waits until there is room.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, spare_bytes: u64) {
        let now = outlet.now.moment;
        for (seat, source) in Seat::ALL.into_iter().zip(&mut self.sources) {
            if let Some(place) = source.next.filter(|_| source.answer.is_none())
                && now >= source.ask_at
            {
                (source.ask_at, source.unanswered) =
                    (now + PATIENCE, source.unanswered.saturating_add(1));
                outlet.tell(seat, Deposit::WantCopies(place));
            }
        }
        Seat::ALL.into_iter().for_each(|seat| self.write(outlet, seat, spare_bytes));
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

    pub(super) fn handle_copies(
        &mut self,
        seat: Seat,
        (from, next, objects): (Place, Option<Place>, Vec<(String, Bytes)>),
    ) {
        let source = &mut self.sources[seat.index()];
        if source.next != Some(from) || source.answer.is_some() {
            return;
        }
        let encode = |it| borsh::to_vec(&it).expect("it is in memory");
        let hash = |it: Vec<u8>| (const { Tag::new("kedge/deposit") }.hash(&it), it);
        let records = Vec::from_iter(objects.into_iter().map(encode).map(hash));
        self.has_found_any |= !records.is_empty();
        source.answer = Some(Answer { records, next, write_at: Moment::default() });
        source.unanswered = 0;
    }

    pub(super) fn handle_copied(
        &mut self,
        outlet: &mut Outlet,
        seat: Seat,
        result: kedge_store::Result<()>,
    ) {
        let (source, written) = (&mut self.sources[seat.index()], self.writing.take());
        if outlet.unless_full(result).is_none() {
            source.answer.iter_mut().for_each(|it| it.write_at = outlet.now.moment + PATIENCE);
            return;
        }
        let next = source.answer.take().and_then(|it| it.next);
        *source = Source { next, ..Source::default() };
        self.exhausted += usize::from(next.is_none());
        self.copied.extend(written.into_iter().flatten());
        if !self.is_under_way() {
            (self.copied, self.has_found_any) = Default::default();
        }
    }

    /// Writes what is new in the answer from `seat`, if the disk is idle and has room.
    fn write(&mut self, outlet: &mut Outlet, seat: Seat, spare_bytes: u64) {
        let Some(answer) = &mut self.sources[seat.index()].answer else { return };
        if self.writing.is_some() || outlet.now.moment < answer.write_at {
            return;
        }
        answer.records.retain(|(hash, _)| !self.copied.contains(hash));
        let added_bytes: u64 = answer.records.iter().map(|(_, it)| it.len() as u64).sum();
        if added_bytes > spare_bytes.saturating_sub(self.spool.size_bytes()) {
            return;
        }
        let (hashes, records): (_, Vec<_>) = answer.records.iter().cloned().unzip();
        self.writing = Some(hashes);
        // Any three colleagues have every deposit between them.
        let is_enough = answer.next.is_none() && self.exhausted == MAJORITY - 1;
        let spool = self.spool.clone();
        outlet.run(Lane::StoreSealed, move |_| {
            let written = if records.is_empty() { Ok(()) } else { spool.append(&records) };
            let noted = written.and_then(|()| if is_enough { spool.end_newness() } else { Ok(()) });
            DepositOutcome::Copied(seat, noted).into()
        });
    }
}
