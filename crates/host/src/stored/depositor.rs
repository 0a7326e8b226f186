//! Leaving sealed blocks with the main shard's members while the store is behind, so that no block is
//! final and only on its own committee's disks.
//!
//! Finality needs three main members anyway, so it can afford to wait for three.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{Block, Format, Hash, Height, MAJORITY, NodeId, SEATS, Seat};
use kedge_service::Counter;
use kedge_shard::Chain;
use kedge_wire::{Deposit, Traffic};

use super::{keeper::DepositOutcome, shelf::body_of};
use crate::{Lane, effect::Outlet, kind::Kind};

/// How long a block waits for three main members, once it has been sent. After that, one will do.
const PATIENCE: Duration = Duration::from_secs(3);
/// Three are asked at first. All are asked after this time, and again after each twice as long.
const FIRST_REPEAT: Duration = Duration::from_millis(500);
const LONGEST_REPEAT: Duration = Duration::from_secs(4);
/// The most blocks that are on their way at once.
pub(super) const MAX_UNDER_WAY: usize = 8;
const MAX_OBJECT_BYTES: usize = Traffic::Bulk.max_message_bytes() - 1024;

pub(super) struct Depositor {
    kind: Kind,
    /// How long the store may take over a block before it counts as behind.
    wait: Duration,
    /// A sealed block that the store lacks, and since when.
    awaited: Option<(u64, Moment)>,
    /// Once the store has been too slow, blocks are deposited at once until it has them all.
    is_store_behind: bool,
    under_way: VecDeque<Parcel>,
    /// The blocks up to here need wait for nothing more.
    through: u64,
    /// The main members that did not keep the last block that they were sent. They are asked last.
    unhelpful: BTreeSet<Seat>,
}

/// One block on its way.
struct Parcel {
    height: Height,
    header: Hash,
    /// Its object and when that was first sent, once a job has made it.
    sent: Option<(Bytes, Moment)>,
    repeat_at: Moment,
    /// Whether each member that has answered keeps it.
    answers: BTreeMap<Seat, bool>,
}

impl Depositor {
    pub(super) fn new(kind: Kind, wait: Duration) -> Self {
        let (awaited, is_store_behind, under_way, through, unhelpful) = Default::default();
        Self { kind, wait, awaited, is_store_behind, under_way, through, unhelpful }
    }

    /// How long a leader may take to have a block stored, or else deposited.
    pub(super) fn longest_wait(&self) -> Duration {
        self.wait + PATIENCE
    }

    pub(super) fn through(&self) -> u64 {
        self.through
    }

    /// How many blocks are on their way.
    pub(super) fn count(&self) -> usize {
        self.under_way.len()
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        self.awaited.filter(|_| !self.is_store_behind).map(|(_, since)| since + self.wait)
    }

    /// Deposits the unanchored blocks after the one that is `stored`, if the store is behind.
    pub(super) fn lead(&mut self, outlet: &mut Outlet, chain: &Chain, stored: u64) {
        let (now, sealed) = (outlet.now.moment, chain.sealed().0);
        self.awaited.take_if(|(height, _)| sealed.min(*height) <= stored);
        if stored < sealed && (self.awaited.is_some() || chain.unanchored_blocks().next().is_some())
        {
            let (_, since) = *self.awaited.get_or_insert((sealed, now));
            if !self.is_store_behind && now.since(since) >= self.wait {
                self.is_store_behind = true;
                outlet.counters.count(Counter::StoreWaitsGivenUp);
            }
        }
        self.is_store_behind &= stored < sealed;
        if self.is_store_behind {
            self.deposit(outlet, chain, (stored, sealed));
        }
    }

    /// Deposits the unanchored blocks after the one that is `stored`, up to the `last`.
    pub(super) fn deposit(
        &mut self,
        outlet: &mut Outlet,
        chain: &Chain,
        (stored, last): (u64, u64),
    ) {
        let begun = self.under_way.back().map_or(self.through, |it| it.height.0).max(stored);
        let due = chain.unanchored_blocks().take_while(|it| it.header.height().0 <= last);
        let due = due.filter(|it| it.header.height().0 > begun);
        for block in due.take(MAX_UNDER_WAY.saturating_sub(self.under_way.len())) {
            self.begin(outlet, block.clone());
        }
    }

    /// Forgets how the store did under this member's lead.
    pub(super) fn follow(&mut self) {
        (self.awaited, self.is_store_behind) = (None, false);
    }

    /// Ends the deposits that are done, and repeats the others.
    pub(super) fn advance(&mut self, outlet: &mut Outlet) {
        let now = outlet.now.moment;
        while let Some(parcel) = self.under_way.pop_front_if(|it| it.is_over(now)) {
            self.through = parcel.height.0;
            outlet.counters.add(Counter::DepositsFailed, (parcel.copies() < MAJORITY).into());
        }
        for parcel in self.under_way.iter_mut().filter(|it| now >= it.repeat_at) {
            if parcel.sent.is_some() && !parcel.is_over(now) {
                let silent = Seat::ALL.into_iter().filter(|it| !parcel.answers.contains_key(it));
                let silent = Vec::from_iter(silent);
                self.unhelpful.extend(&silent);
                parcel.send(outlet, &silent);
            }
        }
    }

    /// Sends the object that a job has made. Main members take turns, so that their disks fill evenly.
    pub(super) fn handle_packed(&mut self, outlet: &mut Outlet, header: Hash, object: &Bytes) {
        let Some(parcel) = self.under_way.iter_mut().find(|it| it.header == header) else { return };
        if object.len() > MAX_OBJECT_BYTES {
            return parcel.answers.extend(Seat::ALL.map(|seat| (seat, false)));
        }
        let mut seats = Seat::ALL;
        seats.rotate_left(parcel.height.0 as usize % SEATS);
        seats.sort_by_key(|it| self.unhelpful.contains(it));
        parcel.sent = Some((object.clone(), outlet.now.moment));
        parcel.send(outlet, &seats[..MAJORITY]);
    }

    pub(super) fn handle_answer(&mut self, from: NodeId, answer: &Deposit) {
        let (NodeId::Main(from), &(Deposit::Kept(_, header) | Deposit::Refused(_, header))) =
            (from, answer)
        else {
            return;
        };
        let is_kept = matches!(answer, Deposit::Kept(..));
        if let Some(parcel) = self.under_way.iter_mut().find(|it| it.header == header) {
            *parcel.answers.entry(from).or_default() |= is_kept;
        }
        if is_kept {
            self.unhelpful.remove(&from);
        } else {
            self.unhelpful.insert(from);
        }
    }

    /// Deposits `block`.
    pub(super) fn begin(&mut self, outlet: &mut Outlet, block: Arc<Block>) {
        let (height, header) = (block.header.height(), block.header.hash());
        let (sent, repeat_at, answers) = Default::default();
        self.under_way.push_back(Parcel { height, header, sent, repeat_at, answers });
        let kind = self.kind.clone();
        outlet.run(Lane::Seal, move |_| {
            DepositOutcome::Packed(header, body_of(&kind, &block).1.into()).into()
        });
    }
}

impl Parcel {
    fn copies(&self) -> usize {
        self.answers.values().filter(|&&is_kept| is_kept).count()
    }

    /// Silence never ends it. It ends with no copy only if three refuse, since the other two may be down.
    fn is_over(&self, now: Moment) -> bool {
        let is_late = self.sent.as_ref().is_some_and(|(_, since)| now.since(*since) >= PATIENCE);
        self.copies() >= MAJORITY
            || self.answers.len() == SEATS
            || is_late && (self.copies() > 0 || self.answers.len() >= MAJORITY)
    }

    fn send(&mut self, outlet: &mut Outlet, seats: &[Seat]) {
        let Some((object, since)) = &self.sent else { return };
        let now = outlet.now.moment;
        self.repeat_at = now + now.since(*since).clamp(FIRST_REPEAT, LONGEST_REPEAT);
        for &seat in seats {
            outlet
                .send(NodeId::Main(seat), Deposit::Keep(self.height, self.header, object.clone()));
        }
    }
}
