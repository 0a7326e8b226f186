//! Leaving sealed blocks with the main shard's members while the store is behind, so that no block is
//! final and only on its own committee's disks.
//!
//! Finality needs three main members anyway, so it can afford to wait for three. A deposit that only
//! [hedges](super::hedging) a slow write counts for nothing unless three keep it. Any other can do with
//! fewer if some refuse it, but a block that none keeps waits for room or for the store.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{Block, Format, Hash, MAJORITY, NodeId, SEATS, Seat};
use kedge_service::Counter;
use kedge_shard::{Chain, Distances, Outflow};
use kedge_wire::{BlockPart, Deposit, Needless, Traffic};

use super::{StoreOutcome, hedging::Hedging, parts::split, shelf::body_of};
use crate::{Effect, Lane, ObjectSettings, effect::Outlet, kind::Kind};

/// How long a part waits for three copies, once it has been sent. After that, three answers will do.
const PATIENCE: Duration = Duration::from_secs(3);
/// Three are asked at first. All are asked after this time, and again after each twice as long, but
/// none while the links still carry the part to enough of them.
const FIRST_REPEAT: Duration = Duration::from_millis(500);
const LONGEST_REPEAT: Duration = Duration::from_secs(4);
/// A hedge goes to the three nearest, and to a fourth after this time.
const SPARE_AFTER: Duration = Duration::from_millis(150);
/// The most blocks that are on their way at once.
const MAX_UNDER_WAY: usize = 8;
/// A main member takes any longer message from a shard's member for a proof.
const MAX_OBJECT_BYTES: usize = Traffic::Control.max_message_bytes() - 1024;
/// A part leaves room within that for what packing can add.
const PART_BYTES: std::ops::RangeInclusive<usize> = 256..=24 << 20;

pub(super) struct Depositor {
    kind: Kind,
    /// How long the store may take over a block before it counts as behind.
    wait: Duration,
    part_bytes: usize,
    /// Whether every main member can read a block in parts.
    pub(super) may_split: bool,
    /// Whether the ledger's policy has no store, so that main members refuse every block.
    pub(super) may_lack_copies: bool,
    /// A sealed block that the store lacks, and since when.
    awaited: Option<(u64, Moment)>,
    /// Once the store has been too slow, blocks are deposited at once until it has them all.
    is_store_behind: bool,
    hedging: Hedging,
    pub(super) distances: Arc<Distances>,
    /// In order, so any hedges are the last.
    under_way: VecDeque<Parcel>,
    /// The blocks up to here need wait for nothing more.
    through: u64,
    /// The main members that did not keep the last part that they were sent. They are asked last.
    unhelpful: BTreeSet<Seat>,
}

/// One block on its way, a part at a time.
struct Parcel {
    part: BlockPart,
    /// That part's object and when it was first sent, once a job has made it.
    sent: Option<(Bytes, Moment)>,
    later_parts: VecDeque<Bytes>,
    repeat_at: Moment,
    /// When each member was last sent it.
    asked: BTreeMap<Seat, Moment>,
    /// How long the first answer took.
    quickest: Option<Duration>,
    /// Whether each member that has answered keeps that part.
    answers: BTreeMap<Seat, bool>,
    /// Whether fewer than three keep an earlier part.
    is_short: bool,
    /// Whether that part has been offered again, since nobody had room for it.
    was_refused: bool,
    may_lack_copies: bool,
    /// No message holds it, and it may not be split. Only the store can take it.
    is_too_large: bool,
    /// Whether the store may still take the block in time.
    is_hedge: bool,
    /// The fourth member to ask, and when.
    spare: Option<(Moment, Seat)>,
}

impl Depositor {
    pub(super) fn new(kind: Kind, settings: &ObjectSettings) -> Self {
        let part_bytes = settings.deposit_part_bytes as usize;
        Self {
            kind,
            wait: settings.wait(),
            part_bytes: part_bytes.clamp(*PART_BYTES.start(), *PART_BYTES.end()),
            may_split: false,
            may_lack_copies: false,
            awaited: None,
            is_store_behind: false,
            hedging: Hedging::new(settings.hedge_percent, settings.wait()),
            distances: Arc::default(),
            under_way: VecDeque::new(),
            through: 0,
            unhelpful: BTreeSet::new(),
        }
    }

    /// How long a leader may take to have a block stored, or else deposited.
    pub(super) fn longest_wait(&self) -> Duration {
        self.wait + PATIENCE
    }

    pub(super) fn through(&self) -> u64 {
        self.through
    }

    /// The block that waits for the store because it cannot be deposited, if there is one.
    pub(super) fn too_large(&self) -> Option<u64> {
        self.under_way.iter().find(|it| it.is_too_large && !it.is_hedge).map(|it| it.part.height.0)
    }

    /// The block that waits for the store because no main member has room for it, if there is one.
    pub(super) fn refused(&self) -> Option<u64> {
        self.under_way.front().filter(|it| it.was_refused).map(|it| it.part.height.0)
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        let awaited = self.awaited.filter(|_| !self.is_store_behind);
        let spares = self.under_way.iter().filter_map(|it| Some(it.spare?.0));
        spares
            .chain(awaited.map(|(_, since)| since + self.wait))
            .chain(self.hedging.deadline())
            .min()
    }

    /// Deposits the unanchored blocks after the one that is `stored`, if the store is behind or slow.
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
        let safe = stored.max(self.through).max(chain.finality().height.0);
        let needless = if self.is_store_behind { sealed } else { safe };
        let hedged = self.hedging.advance(now, [stored, needless, sealed]);
        if self.is_store_behind {
            self.deposit(outlet, chain, (stored, sealed));
        } else if let Some(last) = hedged {
            self.begin_through(outlet, chain, (stored, last), true);
        }
    }

    /// Deposits the unanchored blocks after the one that is `stored`, up to the `last`.
    pub(super) fn deposit(
        &mut self,
        outlet: &mut Outlet,
        chain: &Chain,
        (stored, last): (u64, u64),
    ) {
        for parcel in self.under_way.iter_mut().filter(|it| it.part.height.0 <= last) {
            parcel.is_hedge = false;
        }
        self.begin_through(outlet, chain, (stored, last), false);
    }

    fn begin_through(
        &mut self,
        outlet: &mut Outlet,
        chain: &Chain,
        (stored, last): (u64, u64),
        is_hedge: bool,
    ) {
        let begun = self.under_way.back().map_or(self.through, |it| it.part.height.0).max(stored);
        let due = chain.unanchored_blocks().take_while(|it| it.header.height().0 <= last);
        let due = due.filter(|it| it.header.height().0 > begun);
        for block in due.take(MAX_UNDER_WAY.saturating_sub(self.under_way.len())) {
            self.begin(outlet, block.clone(), is_hedge);
        }
    }

    /// Forgets how the store did under this member's lead.
    pub(super) fn follow(&mut self) {
        (self.awaited, self.is_store_behind) = (None, false);
        self.hedging.follow();
        self.under_way.retain(|it| !it.is_hedge);
    }

    /// Ends the deposits that are done, and goes on with the others. Once a block is `safe` by other
    /// means, it is not sent again, nor at all if it is large.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, safe: u64) {
        let now = outlet.now.moment;
        self.under_way.retain(|it| {
            let is_overtaken = it.is_hedge && it.part.height.0 <= safe;
            if is_overtaken {
                it.withdraw(outlet);
            }
            !is_overtaken
        });
        // A later block vouches for all before it, so it cannot outlast one that has failed.
        let has_failed = |it: &Parcel| it.is_hedge && it.is_answered(now) && it.copies() < MAJORITY;
        if let Some(first) = self.under_way.iter().position(has_failed) {
            self.under_way.truncate(first);
        }
        for parcel in &mut self.under_way {
            if let Some((_, seat)) = parcel.spare.take_if(|(at, _)| now >= *at)
                && !parcel.is_part_over(now)
            {
                parcel.send(outlet, &[seat]);
            }
            if parcel.is_part_over(now) && !parcel.is_over(now) {
                parcel.is_short |= parcel.copies() < MAJORITY;
                parcel.part.index = parcel.part.index.saturating_add(1);
                parcel.send_next(outlet, &self.unhelpful, &self.distances);
            }
        }
        let is_needless =
            |it: &Parcel| (it.is_large() || it.is_due(now)) && it.part.height.0 <= safe;
        while let Some(parcel) =
            self.under_way.pop_front_if(|it| it.is_over(now) || is_needless(it))
        {
            self.through = parcel.part.height.0;
            if parcel.is_hedge {
                self.hedging.handle_won();
            }
            let is_short = parcel.is_over(now) && (parcel.is_short || parcel.copies() < MAJORITY);
            outlet.counters.add(Counter::DepositsFailed, is_short.into());
            if !is_short {
                parcel.withdraw(outlet);
            }
        }
        // Later blocks cannot be final before the first, so only that one looks for room.
        if let Some(first) = self.under_way.front_mut().filter(|it| it.is_due(now))
            && first.is_answered(now)
            && !first.is_part_over(now)
        {
            first.was_refused = true;
            first.answers.clear();
            first.asked.clear();
        }
        for parcel in self.under_way.iter_mut().filter(|it| it.is_due(now)) {
            if !parcel.is_answered(now) {
                let late = parcel.late(now, &self.distances.outflow);
                self.unhelpful.extend(&late);
                parcel.send(outlet, &late);
            }
        }
    }

    /// Sends the first of the `parts` that a job has made.
    pub(super) fn handle_packed(&mut self, outlet: &mut Outlet, header: Hash, parts: Vec<Bytes>) {
        let Some(parcel) = self.under_way.iter_mut().find(|it| it.part.header == header) else {
            return;
        };
        parcel.is_too_large = parts.iter().any(|it| it.len() > MAX_OBJECT_BYTES);
        if !parcel.is_too_large {
            (parcel.part.count, parcel.later_parts) = (parts.len() as u32, parts.into());
            parcel.send_next(outlet, &self.unhelpful, &self.distances);
        }
    }

    pub(super) fn handle_answer(&mut self, now: Moment, from: NodeId, answer: &Deposit) {
        let (NodeId::Main(from), Some((part, is_kept))) = (from, answer.answered()) else { return };
        if let Some(parcel) = self.under_way.iter_mut().find(|it| it.part == part) {
            *parcel.answers.entry(from).or_default() |= is_kept;
            parcel.quickest = parcel.quickest.or(parcel.sent.as_ref().map(|it| now.since(it.1)));
        }
        if is_kept {
            self.unhelpful.remove(&from);
        } else {
            self.unhelpful.insert(from);
        }
    }

    fn begin(&mut self, outlet: &mut Outlet, block: Arc<Block>, is_hedge: bool) {
        outlet.counters.add(Counter::StoreWritesHedged, is_hedge.into());
        let header = block.header.hash();
        self.under_way.push_back(Parcel {
            part: BlockPart::whole(block.header.height(), header),
            sent: None,
            later_parts: VecDeque::new(),
            repeat_at: Moment::default(),
            asked: BTreeMap::new(),
            quickest: None,
            answers: BTreeMap::new(),
            is_short: false,
            was_refused: false,
            may_lack_copies: self.may_lack_copies,
            is_too_large: false,
            is_hedge,
            spare: None,
        });
        let kind = self.kind.clone();
        let most_bytes = if self.may_split { self.part_bytes } else { usize::MAX };
        outlet.run(Lane::Seal, move |_| {
            let parts = split(body_of(&kind, &block), most_bytes);
            StoreOutcome::Packed(header, parts.into_iter().map(Bytes::from).collect()).into()
        });
    }
}

impl Parcel {
    fn copies(&self) -> usize {
        self.answers.values().filter(|&&is_kept| is_kept).count()
    }

    fn is_large(&self) -> bool {
        self.is_too_large || !self.part.is_whole()
    }

    /// Whether it is time to send the present part again.
    fn is_due(&self, now: Moment) -> bool {
        self.sent.is_some() && now >= self.repeat_at
    }

    /// Whom to send the present part again, or for the first time.
    fn late(&self, now: Moment, outflow: &Outflow) -> Vec<Seat> {
        let is_receiving = |seat: &Seat| {
            let until = |&at| outflow.excuses_until(NodeId::Main(*seat), at, self.quickest);
            self.asked.get(seat).is_some_and(|at| now < until(at))
        };
        let silent = Seat::ALL.into_iter().filter(|it| !self.answers.contains_key(it));
        let (receiving, late): (Vec<_>, Vec<_>) = silent.partition(is_receiving);
        if self.copies().saturating_add(receiving.len()) >= MAJORITY { Vec::new() } else { late }
    }

    fn withdraw(&self, outlet: &mut Outlet) {
        outlet.emit(Effect::Withdraw(Needless::Deposits(self.part.height)));
    }

    /// It takes three answers, however long those take. The other two members may be down.
    fn is_answered(&self, now: Moment) -> bool {
        let Some((_, since)) = &self.sent else { return false };
        self.copies() >= MAJORITY
            || self.answers.len() == SEATS
            || self.answers.len() >= MAJORITY && now.since(*since) >= PATIENCE
    }

    fn is_part_over(&self, now: Moment) -> bool {
        self.is_answered(now) && (self.copies() > 0 || self.may_lack_copies)
    }

    /// The later parts are of no use once one has no copy.
    fn is_over(&self, now: Moment) -> bool {
        self.is_part_over(now) && (self.later_parts.is_empty() || self.copies() == 0)
    }

    /// Main members take turns by height, so that their disks fill evenly. A hedge has no time for that.
    fn send_next(
        &mut self,
        outlet: &mut Outlet,
        unhelpful: &BTreeSet<Seat>,
        distances: &Distances,
    ) {
        let mut seats = Seat::ALL;
        seats.rotate_left(self.part.height.0 as usize % SEATS);
        seats.sort_by_key(|seat| {
            let way = NodeId::Main(*seat).verifier().and_then(|it| distances.grains_to(it));
            (way.is_none(), unhelpful.contains(seat), way.filter(|_| self.is_hedge))
        });
        self.spare = self.is_hedge.then(|| (outlet.now.moment + SPARE_AFTER, seats[MAJORITY]));
        self.sent = self.later_parts.pop_front().map(|object| (object, outlet.now.moment));
        (self.was_refused, self.quickest) = (false, None);
        self.asked.clear();
        self.answers.clear();
        self.send(outlet, &seats[..MAJORITY]);
    }

    fn send(&mut self, outlet: &mut Outlet, seats: &[Seat]) {
        let Some((object, since)) = &self.sent else { return };
        let now = outlet.now.moment;
        let longest = if seats.is_empty() { FIRST_REPEAT } else { LONGEST_REPEAT };
        self.repeat_at = now + now.since(*since).clamp(FIRST_REPEAT, longest);
        for &seat in seats {
            self.asked.insert(seat, now);
            outlet.send(NodeId::Main(seat), self.part.offer(object.clone()));
        }
    }
}
