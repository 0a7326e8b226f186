//! Comparing a main member's deposits with its colleagues', and copying those that it lacks.
//!
//! Each deposit is on three disks, and a member cannot tell what an old or damaged disk has lost. So it
//! compares at every start, and whenever its [scrub](super::spool_scrub) finds damage. Faults that
//! reach the main members one at a time then lose nothing.
//!
//! Two colleagues have whatever this member has lost, so any three of the four show it. No timeout stands
//! in for one of those three. If a second disk is new or old too, only the fourth may have it, so that one is
//! given up only once its seat is excused. Nothing shows that a disk is old, so no member is among the three
//! until its own comparison has filled it. Till then its answers have no end: the last one points back to the
//! place that was asked for.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use kedge_committee::{Moment, Seating};
use kedge_ledger::{Hash, MAJORITY, NodeId, SEATS, Seat, Tag};
use kedge_service::Heard;
use kedge_store::{Spool, SpoolPlace};
use kedge_wire::{Deposit, MAX_ITEMS};

use super::depot::DepotOutcome;
use crate::{Lane, effect::Outlet};

/// A request is repeated once nothing has come for this long.
const PATIENCE: Duration = Duration::from_secs(2);
/// What is arriving may be something else, so it puts a repeat off for no longer than this.
const LONGEST_PATIENCE: Duration = Duration::from_secs(32);
/// A colleague whose seat is excused is given up once so many requests in a row have brought nothing.
const MOST_ASKS: u32 = 6;
/// The first request may be lost on a link that is not up yet, so it is repeated sooner at first.
const FIRST_REPEAT: Duration = Duration::from_millis(125);
/// An answer stops growing at this size.
const ANSWER_BYTES: u64 = 4 << 20;
/// One job reads so much of the member's own spool, since new deposits wait behind it.
const INVENTORY_STEP_BYTES: u64 = 16 << 20;

pub(super) struct Comparison {
    spool: Arc<Spool>,
    seat: Seat,
    sources: [Source; SEATS],
    /// There is one job at a time, which has this meanwhile.
    inventory: Option<Inventory>,
    /// Whether the comparison has begun again since that job did.
    is_job_stale: bool,
    has_found_any: bool,
    /// Whether its disk may still lack deposits that this seat has had.
    is_unfilled: bool,
    is_disk_new: bool,
    is_serving: [bool; SEATS],
}

#[derive(Default)]
struct Source {
    /// There is none once all has been compared.
    next: Option<SpoolPlace>,
    asked_at: Moment,
    ask_at: Moment,
    unanswered: u32,
    is_excused: bool,
    /// Whether it has shown all that it has so far, and has said that its disk is unfilled.
    is_unfilled: bool,
    /// Its last answer, until the disk has all of that.
    answer: Option<Answer>,
}

struct Answer {
    objects: Vec<(String, Bytes)>,
    next: Option<SpoolPlace>,
    copy_at: Moment,
}

/// What this member's own disk has given back intact.
#[derive(Default)]
pub(crate) struct Inventory {
    hashes: BTreeSet<Hash>,
    next: SpoolPlace,
}

/// How far one job has got with a colleague's answer.
pub(crate) enum Copying {
    Done,
    /// The inventory has yet to cover the whole spool.
    Reading,
    /// The disk has no room, or cannot be read just now.
    Stalled,
}

impl Comparison {
    pub(super) fn new(spool: Arc<Spool>, seat: Seat, is_disk_new: bool) -> Self {
        Self {
            spool,
            seat,
            sources: colleagues_of(seat),
            inventory: Some(Inventory::default()),
            is_job_stale: false,
            has_found_any: false,
            is_unfilled: true,
            is_disk_new,
            is_serving: [false; SEATS],
        }
    }

    /// Forgets what has been compared, since some of it is damaged.
    pub(super) fn begin_again(&mut self) {
        (self.sources, self.is_unfilled) = (colleagues_of(self.seat), true);
        self.is_job_stale = self.inventory.is_none();
        self.forget_inventory();
    }

    pub(super) fn set_seating(&mut self, seating: Seating) {
        for (seat, source) in Seat::ALL.into_iter().zip(&mut self.sources) {
            source.is_excused = seating.excuses(seat);
        }
    }

    /// Whether a colleague that has not been given up may have more to give.
    fn is_under_way(&self) -> bool {
        let is_given_up = |it: &Source| it.is_excused && it.unanswered > MOST_ASKS;
        self.sources.iter().any(|it| it.next.is_some() && !is_given_up(it))
    }

    /// Whether the comparison that is under way has met a deposit.
    pub(super) fn has_found_any(&self) -> bool {
        self.has_found_any
    }

    /// There is an answer once three colleagues have shown all that they have, and the disk has that.
    /// If it `wants_all`, the fourth must have too, unless that has been given up and no disk is unfilled.
    pub(super) fn shown(&self, wants_all: bool) -> Heard<Vec<()>> {
        // A colleague that is unfilled keeps the comparison under way.
        let needed = if wants_all && self.is_under_way() { SEATS - 1 } else { MAJORITY };
        let of = |seat: Seat| {
            let source = &self.sources[seat.index()];
            (source.next.is_none() || source.is_unfilled).then_some(())
        };
        Heard::from_at_least(needed, self.seat.others().map(|it| (NodeId::Main(it), of(it))))
    }

    /// Lets colleagues count on this member, if enough has been [shown](Self::shown) to it.
    ///
    /// While the store works, only a disk that is known to have lost something waits for the fourth. Leftover
    /// deposits would otherwise keep four members from health, after a power cut that the fifth did not survive.
    pub(super) fn review_filling(&mut self, is_store_away: bool, has_found_damage: bool) {
        let wants_all =
            is_store_away || has_found_damage || (self.is_disk_new && self.has_found_any);
        self.is_unfilled = self.is_unfilled && matches!(self.shown(wants_all), Heard::Silence(_));
    }

    /// What would take the spool beyond its `spare_bytes` waits until there is room.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, spare_bytes: u64) {
        let now = outlet.now.moment;
        for (seat, source) in Seat::ALL.into_iter().zip(&mut self.sources) {
            if let Some(place) = source.next.filter(|_| source.answer.is_none())
                && now >= source.ask_at
            {
                let repeat = FIRST_REPEAT * 2_u32.pow(source.unanswered.min(MOST_ASKS));
                let is_first = place == SpoolPlace::default();
                source.ask_at = now + if is_first { repeat.min(PATIENCE) } else { PATIENCE };
                (source.asked_at, source.unanswered) = (now, source.unanswered.saturating_add(1));
                outlet.tell(seat, Deposit::WantCopies(place));
            }
            if let Some(answer) = source.answer.as_ref().filter(|it| now >= it.copy_at)
                && let Some(mut inventory) = self.inventory.take()
            {
                let (spool, objects) = (self.spool.clone(), answer.objects.clone());
                outlet.run(Lane::Spool, move |_| {
                    let result = inventory.complete(&spool, objects, spare_bytes);
                    DepotOutcome::Copied(seat, inventory, result).into()
                });
            }
        }
        if !self.is_under_way() {
            self.has_found_any = false;
            self.forget_inventory();
        }
    }

    pub(super) fn serve(&mut self, outlet: &mut Outlet, seat: Seat, from: SpoolPlace) {
        if std::mem::replace(&mut self.is_serving[seat.index()], true) {
            return;
        }
        let (spool, is_unfilled) = (self.spool.clone(), self.is_unfilled);
        outlet.run(Lane::Serve, move |_| {
            let answer = spool.read_from(from, MAX_ITEMS, ANSWER_BYTES).ok().map(|found| {
                let next = found.as_ref().filter(|it| !it.is_last).map(|it| it.next);
                let end = found.as_ref().map_or(from, |it| it.next);
                let next = next.or(is_unfilled.then_some(end));
                let objects = found.into_iter().flat_map(|it| it.objects);
                let objects = objects.map(|(name, bytes)| (name, bytes.into())).collect();
                Deposit::Copies { from, next, objects }
            });
            DepotOutcome::Served(seat, answer).into()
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
        (from, next): (SpoolPlace, Option<SpoolPlace>),
        objects: Vec<(String, Bytes)>,
    ) {
        let source = &mut self.sources[seat.index()];
        if source.next != Some(from) || source.answer.is_some() {
            return;
        }
        if objects.is_empty() && next == Some(from) {
            (source.is_unfilled, source.unanswered) = (true, 0);
        } else if objects.is_empty() {
            source.go_on(next);
        } else {
            source.answer = Some(Answer { objects, next, copy_at: Moment::default() });
            (source.unanswered, self.has_found_any) = (0, true);
        }
    }

    /// More has come of a long message from `seat`.
    pub(super) fn handle_arriving(&mut self, now: Moment, seat: Seat) {
        let source = &mut self.sources[seat.index()];
        if source.unanswered > 0 && now.since(source.asked_at) < LONGEST_PATIENCE {
            (source.ask_at, source.unanswered) = (now + PATIENCE, 1);
        }
    }

    pub(super) fn handle_copied(
        &mut self,
        outlet: &mut Outlet,
        (seat, inventory): (Seat, Inventory),
        result: kedge_store::Result<Copying>,
    ) {
        let progress = outlet.unless_full(result).unwrap_or(Copying::Stalled);
        if std::mem::take(&mut self.is_job_stale) {
            self.inventory = Some(Inventory::default());
            return;
        }
        self.inventory = Some(inventory);
        let source = &mut self.sources[seat.index()];
        match (progress, &mut source.answer) {
            (Copying::Done, &mut Some(Answer { next, .. })) => source.go_on(next),
            (Copying::Stalled, Some(answer)) => answer.copy_at = outlet.now.moment + PATIENCE,
            (Copying::Reading, _) | (_, None) => {}
        }
    }

    fn forget_inventory(&mut self) {
        self.inventory.iter_mut().for_each(|it| *it = Inventory::default());
    }
}

impl Source {
    fn go_on(&mut self, next: Option<SpoolPlace>) {
        *self = Self {
            next,
            is_excused: self.is_excused,
            is_unfilled: self.is_unfilled,
            ..Self::default()
        };
    }
}

impl Inventory {
    /// Adds to `spool` those of `objects` that it lacks. It goes by their bytes as well as their names,
    /// so that a false object does not stand for the true one.
    fn complete(
        &mut self,
        spool: &Spool,
        mut objects: Vec<(String, Bytes)>,
        spare_bytes: u64,
    ) -> kedge_store::Result<Copying> {
        let mut read_bytes = 0_u64;
        loop {
            let found = match spool.read_from(self.next, usize::MAX, INVENTORY_STEP_BYTES) {
                Ok(Some(found)) => found,
                Ok(None) => break,
                Err(_) => return Ok(Copying::Stalled),
            };
            self.hashes.extend(found.objects.iter().map(|(name, bytes)| hash_of(name, bytes)));
            (self.next, read_bytes) = (found.next, read_bytes.saturating_add(found.covered_bytes));
            if read_bytes >= INVENTORY_STEP_BYTES && !found.is_last {
                return Ok(Copying::Reading);
            }
        }
        objects.retain(|(name, bytes)| !self.hashes.contains(&hash_of(name, bytes)));
        if objects.is_empty() {
            return Ok(Copying::Done);
        }
        let added_bytes: u64 = objects.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        if added_bytes > spare_bytes.saturating_sub(spool.size_bytes()) {
            return Ok(Copying::Stalled);
        }
        spool.append(&objects).map(|()| Copying::Done)
    }
}

fn colleagues_of(seat: Seat) -> [Source; SEATS] {
    Seat::ALL.map(|it| Source { next: (it != seat).then(SpoolPlace::default), ..Source::default() })
}

fn hash_of(name: &str, bytes: &[u8]) -> Hash {
    const TAG: Tag = Tag::new("kedge/deposit");
    TAG.hash(&borsh::to_vec(&(name, TAG.hash(bytes))).expect("it is in memory"))
}
