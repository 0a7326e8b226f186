//! Deciding when a member calls the store, and what it says of it.
//!
//! The leader stores each block as soon as it is sealed, and its anchor once it is final. Any other
//! member steps in if that stops. Each member reads back, counts and evicts for itself.

mod deposits;

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use kedge_committee::Moment;
use kedge_ledger::{Block, Format, Hash, Level, PublicKey, Roster, SEATS, Seat, SecretKey};
use kedge_service::{Counter, Status};
use kedge_shard::{Chain, Parent};
use kedge_store::{Checkpoints, Heights, Spool, objects::Result};
use kedge_wire::{CatchUp, StoreProgress};

pub(super) use self::deposits::DepositOutcome;
use super::{
    Gate, Shelf,
    chore::{Chore, PAUSE},
    depositor::{self, Depositor},
    depot::Depot,
    inspector::{Inspector, Verdict},
    offload::{Cursors, Offload, Offloaded},
    progress::Words,
    scrub::Pace,
    sharing::Sharing,
    sync::{Exchange, Synced},
    upload::Upload,
};
use crate::{Lane, ObjectSettings, Settings, effect::Outlet, history::History};

/// The most sealed blocks that are stored at once, and the most that are remembered to be.
const MAX_BODIES: usize = 8;
const MAX_REMEMBERED: usize = 1024;
/// Once in so many blocks, the store is shown which receipts have arrived.
const SETTLED_BLOCKS: u64 = 16;
/// The main shard keeps only the newest anchors. So one that the uploads have fallen so many blocks
/// behind with is stored beside the next sealed blocks.
const ANCHOR_LAG_BLOCKS: u64 = 4;
const ADVICE: &str = "see docs/operating/object-store.md#alarms";

/// How far a member's history may leave its disk.
#[derive(Clone, Default)]
pub(crate) struct Horizons {
    pub(crate) blocks: u64,
    pub(crate) rows: u64,
    /// The keys of these blocks must come back if they have left.
    pub(crate) key_window: Option<RangeInclusive<u64>>,
}

/// What the keeper must know of the rest of its member.
pub(crate) struct Sight {
    /// The archive should have every slot up to here.
    pub(crate) top: u64,
    pub(crate) is_leading: bool,
    pub(crate) is_short_of_disk: bool,
    /// The disk's free space beyond its reserve, once that has been measured.
    pub(crate) spare_bytes: Option<u64>,
    pub(crate) checkpoint: Parent,
    /// This member's retention has passed the slots up to here.
    pub(crate) expired: u64,
}

/// The result of one of the keeper's jobs.
pub(crate) enum StoreOutcome {
    Sealed(Result<Vec<(u64, Hash)>>),
    Uploaded(Result<Vec<(u64, Verdict)>>),
    /// With whether the store has what this member had evicted.
    Synced(Result<(Box<Synced>, bool)>),
    /// With the epoch in which it began.
    Offloaded(u64, Box<Offloaded>),
    Deposit(DepositOutcome),
}

pub(crate) struct Keeper {
    shelf: Shelf,
    key_window_hours: u32,
    history: Arc<History>,
    checkpoints: Arc<Checkpoints>,
    settings: ObjectSettings,
    scrub_pass: Duration,
    level: Level,
    seat: Seat,
    key: SecretKey,
    keys: [Option<PublicKey>; SEATS],
    pub(crate) gate: Gate,
    depositor: Depositor,
    /// Only a main member has one.
    depot: Option<Depot>,
    pub(crate) horizons: Horizons,
    /// The headers of the sealed blocks that this member has stored.
    bodies: BTreeMap<u64, Hash>,
    /// The newest that it has stored.
    last_body: u64,
    /// The last of those whose anchor has been sent with a later body.
    late_anchor: u64,
    /// The slots that this member or three others have read back, or that the store does not need.
    stored: Heights,
    /// The block of the newest base.
    base: u64,
    /// The newest block that a rebuild could not replay.
    unreplayable: u64,
    /// Since when a rebuild has needed a newer base, and when a checkpoint may next be asked for.
    baseless_since: Option<Moment>,
    hurry_at: Moment,
    /// All five members have pruned the slots up to here.
    gone: u64,
    /// How far each member that cannot write its word has said that it has pruned, and when.
    unwritten: [Option<(u64, Moment)>; SEATS],
    /// What the leader last said: the store has the slots up to the first, and the second.
    told: (u64, u64),
    words: Words,
    are_words_fresh: bool,
    /// What this member last wrote. If the store has another, it is not the store that it was.
    own_word: Option<StoreProgress>,
    /// Rises whenever that happens, so that work which was under way is not believed.
    epoch: u64,
    /// The records up to here were evicted before this epoch, and this store has yet to show them.
    inherited: u64,
    cursors: Cursors,
    top: u64,
    /// A slot that was not stored, and since when. One of any, and one of the newest.
    overdue: Option<(u64, Moment)>,
    neglected: Option<(u64, Moment)>,
    sharing: Sharing,
    sealing: Chore,
    uploading: Chore,
    syncing: Chore,
    offloading: Chore,
}

impl Keeper {
    pub(crate) fn new(
        (history, checkpoints, spool): (Arc<History>, Arc<Checkpoints>, Option<Spool>),
        (seat, key): (Seat, SecretKey),
        roster: &Roster,
        settings: &Settings,
    ) -> Option<Self> {
        let shelf = history.shelf()?.clone();
        Some(Self {
            keys: shelf.keys(roster),
            key_window_hours: settings.block.key_window_hours,
            inherited: history.evicted(),
            gate: Gate::new(settings.objects.wait()),
            depositor: Depositor::new(settings.objects.wait()),
            depot: spool.map(|it| Depot::new(shelf.clone(), it, seat)),
            shelf,
            history,
            checkpoints,
            settings: settings.objects.clone(),
            scrub_pass: settings.disk.scrub_pass(),
            level: roster.level(),
            seat,
            key,
            horizons: Horizons::default(),
            bodies: BTreeMap::new(),
            last_body: 0,
            late_anchor: 0,
            stored: Heights::default(),
            base: 0,
            unreplayable: 0,
            baseless_since: None,
            hurry_at: Moment::default(),
            gone: 0,
            unwritten: [None; SEATS],
            told: (0, 0),
            words: Words::default(),
            are_words_fresh: false,
            own_word: None,
            epoch: 0,
            cursors: Cursors::default(),
            top: 0,
            overdue: None,
            neglected: None,
            sharing: Sharing::default(),
            sealing: Chore::default(),
            uploading: Chore::default(),
            syncing: Chore::default(),
            offloading: Chore::default(),
        })
    }

    pub(crate) fn set_roster(&mut self, roster: &Roster) {
        (self.keys, self.level) = (self.shelf.keys(roster), roster.level());
        if self.level >= Level::STRICT {
            self.gate.never_give_up(self.settings.wait() + depositor::PATIENCE);
        }
    }

    pub(crate) fn deadline(&self) -> Option<Moment> {
        self.gate.deadline().into_iter().chain(self.depositor.deadline()).min()
    }

    /// All five members have pruned the slots up to here, so the store may have deleted them.
    pub(crate) fn gone(&self) -> u64 {
        self.gone
    }

    /// Takes what a colleague would have said in its word, if the store had let it write.
    pub(crate) fn handle_expired(&mut self, now: Moment, from: Seat, through: u64) {
        self.unwritten[from.index()] = Some((through, now));
    }

    /// Takes the leader's word. It lets candidates go, and says what there is to read back.
    pub(crate) fn handle_told(&mut self, sealed: u64, through: u64, newest: u64) {
        self.gate.handle_told(sealed);
        self.told = (through, newest);
    }

    /// Stores the unanchored blocks, if this member leads, and lets their candidates go.
    pub(crate) fn advance_sealed(&mut self, outlet: &mut Outlet, chain: &Chain, is_leading: bool) {
        if is_leading {
            self.gate.handle_told(0);
        }
        self.advance_gate(outlet, chain, is_leading);
        if !is_leading || !self.sealing.is_due(outlet.now.moment) {
            return;
        }
        let is_new = |block: &&Arc<Block>| !self.bodies.contains_key(&block.header.height().0);
        let blocks =
            Vec::from_iter(chain.unanchored_blocks().filter(is_new).take(MAX_BODIES).cloned());
        if blocks.is_empty() {
            return;
        }
        self.sealing.is_busy = true;
        let is_round = |it: &Arc<Block>| it.header.height().0.is_multiple_of(SETTLED_BLOCKS);
        let (shelf, settled) =
            (self.shelf.clone(), blocks.iter().any(is_round).then(|| chain.settlements()));
        let (history, late) = (self.history.clone(), self.take_late_anchors());
        // With no deposits to fall back on, a check could only delay the candidates.
        let keys = (self.level >= Level::STRICT).then_some(self.keys);
        outlet.run(Lane::StoreSealed, move |_| {
            let anchors =
                late.into_iter().filter_map(|(height, it)| history.anchor_with(height, it));
            let settled = settled.map(|it| shelf.settlements(&it));
            let objects = blocks.iter().map(|it| shelf.body(it)).chain(settled);
            let put =
                shelf.objects.put_all(objects.chain(anchors.map(|it| shelf.anchor(&it))).collect());
            let headers = blocks.iter().map(|it| (it.header.height().0, it.header.hash()));
            let names = headers.clone().map(|(height, hash)| shelf.body_name_at(height, hash));
            let put = put.and_then(|()| keys.map_or(Ok(()), |it| shelf.confirm_shared(names, it)));
            StoreOutcome::Sealed(put.map(|()| headers.collect())).into()
        });
    }

    pub(crate) fn advance(&mut self, outlet: &mut Outlet, sight: &Sight) {
        let now = outlet.now.moment;
        self.top = self.shelf.pack_end_through(sight.top);
        watch(&mut self.neglected, self.stored.last().unwrap_or(0), self.top, now);
        let is_baseless = sight.is_leading && self.base_needed().is_some();
        self.baseless_since = is_baseless.then(|| self.baseless_since.unwrap_or(now));
        let through = self.through();
        watch(&mut self.overdue, through, self.top, now);

        let turn = self.settings.sync() * (self.seat.index() as u32).saturating_add(1);
        let steps_in = self.neglected.is_some_and(|(_, since)| now.since(since) >= turn)
            || self.overdue.is_some_and(|_| !self.bodies.is_empty());
        // A follower writes at once what the leader has called stored, if the store lacks it.
        let (writable, readable) =
            if sight.is_leading || steps_in { (self.top, self.top) } else { self.told };
        let readable = readable.min(self.top);
        let should_upload = through < readable;
        self.uploading.trouble.take_if(|_| !should_upload);
        // They take turns, so that neither works from what the other is about to change.
        if !self.uploading.is_busy && self.syncing.is_due(now) {
            self.start_sync(outlet, sight.expired);
        } else if !self.syncing.is_busy
            && self.own_word.is_some()
            && self.uploading.is_due(now)
            && should_upload
        {
            self.start_upload(outlet, readable, writable);
        }
        if self.own_word.is_some() && self.offloading.is_due(now) {
            self.start_offload(outlet, sight);
        }
        self.advance_depot(outlet, sight.spare_bytes);
    }

    /// Whether a checkpoint must be made now, since the one on the disk is too old for the base that is needed.
    pub(crate) fn wants_checkpoint(&mut self, now: Moment, sight: &Sight) -> bool {
        let is_too_old = self.base_needed().is_some_and(|it| it > sight.checkpoint.height.0);
        let wants = sight.is_leading && is_too_old && now >= self.hurry_at;
        if wants {
            self.hurry_at = now + self.settings.sync();
        }
        wants
    }

    pub(crate) fn local_blocks(&self) -> u64 {
        self.settings.local_blocks
    }

    pub(crate) fn handle_outcome(
        &mut self,
        outlet: &mut Outlet,
        outcome: StoreOutcome,
        is_leading: bool,
    ) {
        match outcome {
            StoreOutcome::Sealed(result) => {
                self.sealing.finish(outlet, result.clone().err(), Duration::ZERO);
                for (height, hash) in result.into_iter().flatten() {
                    self.bodies.insert(height, hash);
                    if self.level < Level::STRICT || self.sharing.last_shared().is_none() {
                        self.last_body = height;
                        self.gate.handle_stored(height);
                    }
                }
            }
            StoreOutcome::Uploaded(result) => self.handle_uploaded(outlet, result),
            StoreOutcome::Synced(Ok((synced, has_evicted))) => {
                self.syncing.finish(outlet, synced.refusal.clone(), self.settings.sync());
                if has_evicted {
                    self.inherited = 0;
                }
                self.handle_synced(outlet, *synced);
            }
            StoreOutcome::Synced(Err(error)) => {
                self.syncing.finish(outlet, Some(error), self.settings.sync());
                self.words = Words::default();
            }
            StoreOutcome::Deposit(it) => return self.handle_deposit_outcome(outlet, it),
            StoreOutcome::Offloaded(epoch, it) => return self.handle_offloaded(outlet, epoch, *it),
        }
        let dispensable = self.inspector().last_dispensable();
        self.history.add_unwanted(&mut self.stored, dispensable);
        let through = self.through();
        self.bodies.retain(|&height, _| height > through && !self.stored.contains(height));
        while self.bodies.len() > MAX_REMEMBERED {
            self.bodies.pop_first();
        }
        if is_leading {
            self.tell_followers(outlet);
        }
    }

    pub(crate) fn report(&self, now: Moment, status: &mut Status) {
        self.report_depot(status);
        let is_old = |since: Moment| now.since(since) >= self.settings.sync() * 2;
        let shared = self.sharing.last_shared().unwrap_or(u64::MAX);
        let unstored = self.top.saturating_sub(self.through().min(shared));
        status.counters.add(Counter::BlocksNotStored, unstored);
        if unstored > 0 && self.overdue.is_some_and(|(_, since)| is_old(since)) {
            status
                .alarms
                .push(format!("{unstored} final blocks are not in the object store; {ADVICE}"));
        }
        if self.baseless_since.is_some_and(is_old) {
            status.alarms.push(format!(
                "this shard cannot be rebuilt until a newer checkpoint is in the object store; {ADVICE}"
            ));
        }
        let troubles =
            [&self.syncing, &self.uploading, &self.offloading].map(|it| it.trouble.as_ref());
        if let Some((_, error)) = troubles.into_iter().flatten().find(|(since, _)| is_old(*since)) {
            status.alarms.push(format!("the object store fails: {error}; {ADVICE}"));
        } else if self.sharing.last_shared().is_some() {
            status.alarms.push(format!(
                "fewer than three members use this member's object store, so it evicts nothing; {ADVICE}"
            ));
        }
    }

    fn tell_followers(&mut self, outlet: &mut Outlet) {
        let (sealed, through) = (self.gate.stored(), self.through());
        let newest = self.stored.last().unwrap_or(0);
        self.told = (through, newest);
        for seat in self.seat.others() {
            outlet.tell(seat, CatchUp::Stored { sealed, through, newest });
        }
    }

    /// The store has every slot up to here, as far as is known.
    fn through(&self) -> u64 {
        self.stored.first_absent_from(1).saturating_sub(1)
    }

    /// The block that a base must reach, if a rebuild could not go on from the newest.
    fn base_needed(&self) -> Option<u64> {
        self.shelf.kind.shard.and(self.own_word)?;
        let unreplayable = self.unreplayable.max(self.history.last_signed_loss(self.top));
        let is_spoiled = self.cursors.spoiled_base == Some(self.base);
        (unreplayable > self.base || is_spoiled).then(|| unreplayable.max(self.base))
    }

    /// The final blocks whose anchors cannot wait for an upload, each with its header's hash.
    fn take_late_anchors(&mut self) -> Vec<(u64, Hash)> {
        let unsent =
            self.bodies.range(self.late_anchor.saturating_add(1)..).map(|(&at, &it)| (at, it));
        let late = unsent.take_while(|it| it.0 <= self.top.saturating_sub(ANCHOR_LAG_BLOCKS));
        let late = Vec::from_iter(late.take(2 * MAX_BODIES));
        self.late_anchor = late.last().map_or(self.late_anchor, |it| it.0);
        late
    }

    fn inspector(&self) -> Inspector {
        Inspector {
            shelf: self.shelf.clone(),
            history: self.history.clone(),
            seat: self.seat,
            key: self.key.public(),
            claimed: self.own_word.map_or(0, |it| it.stored),
            base: self.base,
        }
    }

    fn handle_uploaded(&mut self, outlet: &mut Outlet, result: Result<Vec<(u64, Verdict)>>) {
        let is_further = result.iter().flatten().any(|(_, it)| *it == Verdict::Stored);
        self.uploading.finish(outlet, result.clone().err(), PAUSE * u32::from(!is_further));
        for (end, verdict) in result.into_iter().flatten() {
            match verdict {
                Verdict::Stored => self.stored.insert(self.slots_of_pack(end)),
                Verdict::NeedsBase => self.unreplayable = self.unreplayable.max(end),
                Verdict::Lacking(_) => {}
            }
        }
    }

    fn handle_synced(&mut self, outlet: &mut Outlet, Synced { words, own, refusal }: Synced) {
        let (now, found) = (outlet.now.moment, words.0[self.seat.index()]);
        if found != self.own_word {
            (self.stored, self.cursors, self.bodies) = Default::default();
            (self.base, self.unreplayable) = (0, 0);
            (self.epoch, self.inherited) = (self.epoch.wrapping_add(1), self.history.evicted());
            self.sharing.forget_claims();
        }
        (self.words, self.are_words_fresh) = (words, true);
        self.own_word = if refusal.is_none() { Some(own) } else { found };
        self.words.0[self.seat.index()] = self.own_word;
        self.gone = self.gone.max(self.words.gone());
        // A member that is behind cannot tell how much of a claim is possible.
        self.base = self.base.max(self.words.most(|it| it.base).min(self.top));
        if let Some(slots) = self.sharing.handle_words(&self.words, own.stored, self.top) {
            self.take_claim(slots, own.stored);
        }
        if refusal.is_some() && self.level >= Level::STRICT {
            self.handle_expired(now, self.seat, own.pruned);
            self.seat.others().for_each(|seat| outlet.tell(seat, CatchUp::Expired(own.pruned)));
        }
    }

    /// Takes three members' word that `slots` are stored. They pass over what they have pruned, so
    /// this member sees to any of that which it has, and has not `claimed` itself.
    fn take_claim(&mut self, mut slots: Range<u64>, claimed: u64) {
        let first = claimed.saturating_add(1).max(*self.history.heights().start());
        let pruned = self.words.most(|it| it.pruned);
        if first <= pruned && self.history.can_supply(first..=first) {
            if slots.start < first {
                self.stored.insert(slots.start..slots.end.min(first));
            }
            slots.start = slots.start.max(pruned.saturating_add(1));
        }
        if !slots.is_empty() {
            self.stored.insert(slots);
        }
    }

    fn handle_offloaded(&mut self, outlet: &mut Outlet, epoch: u64, offloaded: Offloaded) {
        let Offloaded { cursors, unstored, has_worked, trouble, disk } = offloaded;
        let is_further = outlet.unless_full(disk).is_some() && has_worked;
        self.offloading.finish(outlet, trouble, PAUSE * u32::from(!is_further));
        if epoch == self.epoch {
            (self.cursors, self.base) = (cursors, self.base.max(cursors.base));
            unstored.into_iter().for_each(|end| self.stored.remove(self.slots_of_pack(end)));
        }
    }

    fn slots_of_pack(&self, end: u64) -> Range<u64> {
        *self.shelf.pack_of(end).start()..end.saturating_add(1)
    }

    /// The retentions of all five members have passed the slots up to here.
    fn deletable(&self, now: Moment) -> u64 {
        let pruned = |(word, told): (&Option<StoreProgress>, Option<(u64, Moment)>)| {
            let told = told.filter(|(_, at)| now.since(*at) < self.settings.sync() * 2 + PAUSE);
            word.map_or(0, |it| it.pruned).max(told.map_or(0, |(through, _)| through))
        };
        self.words.0.iter().zip(self.unwritten).map(pruned).min().unwrap_or(0)
    }

    fn start_sync(&mut self, outlet: &mut Outlet, expired: u64) {
        self.syncing.is_busy = true;
        let (Cursors { checked, deleted, base, .. }, inherited) = (self.cursors, self.inherited);
        // Checking stores records too, and may evict them before any upload has come to them.
        let passed_over = inherited.max(self.history.pruned().0);
        if checked > passed_over {
            self.stored.insert(passed_over.saturating_add(1)..checked.saturating_add(1));
        }
        // Nothing more is evicted to a store that lacks what went before.
        let (stored, checked) = (self.through(), checked.min(self.through()));
        let exchange = Exchange {
            shelf: self.shelf.clone(),
            history: self.history.clone(),
            keys: self.keys,
            seat: self.seat,
            key: self.key.clone(),
            last: self.own_word,
            key_window_hours: self.key_window_hours,
            progress: StoreProgress { stored, checked, deleted, base, ..StoreProgress::default() },
            expired,
        };
        let sync = move || Ok((exchange.run()?.into(), exchange.history.is_in_store(inherited)));
        outlet.run(Lane::StoreFinal, move |_| StoreOutcome::Synced(sync()).into());
    }

    fn start_upload(&mut self, outlet: &mut Outlet, readable: u64, writable: u64) {
        self.uploading.is_busy = true;
        let (stored, bodies) = (self.stored.clone(), self.bodies.clone());
        let upload = Upload { inspector: self.inspector(), stored, readable, writable, bodies };
        outlet.run(Lane::StoreFinal, move |_| StoreOutcome::Uploaded(upload.run()).into());
    }

    fn start_offload(&mut self, outlet: &mut Outlet, sight: &Sight) {
        self.offloading.is_busy = true;
        let Parent { position, height, .. } = sight.checkpoint;
        let step = if self.base == 0 { 1 } else { self.settings.base_blocks.max(1) };
        let next = self.base.saturating_add(step).min(self.base_needed().unwrap_or(u64::MAX));
        let is_base_due = sight.is_leading && self.shelf.kind.shard.is_some() && height.0 >= next;
        let wall = Duration::from_micros(outlet.now.wall.0);
        let share = self.seat.index() as f64 / SEATS as f64;
        let round = Offload {
            inspector: self.inspector(),
            words: self.words.clone(),
            are_words_fresh: std::mem::take(&mut self.are_words_fresh),
            horizons: self.horizons.clone(),
            stored: self.shelf.pack_end_through(self.through().min(self.top)),
            pace: Pace::new(wall, self.settings.sync(), self.scrub_pass, share),
            spare_bytes: sight.spare_bytes.unwrap_or(0),
            fillable: if sight.is_short_of_disk { 0 } else { sight.top },
            deletable: self.deletable(outlet.now.moment),
            is_leading: sight.is_leading,
            base: is_base_due.then(|| (self.checkpoints.clone(), position, height.0)),
            cursors: self.cursors,
            unstored: Vec::new(),
        };
        let epoch = self.epoch;
        let run = move || StoreOutcome::Offloaded(epoch, round.run().into());
        outlet.run(Lane::Offload, move |_| run().into());
    }
}

/// Keeps in `watched` a slot that `reached` has not got to, and since when it has been watched.
fn watch(watched: &mut Option<(u64, Moment)>, reached: u64, top: u64, now: Moment) {
    watched.take_if(|(slot, _)| *slot <= reached);
    if reached < top {
        watched.get_or_insert((top, now));
    }
}
