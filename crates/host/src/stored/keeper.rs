//! Deciding when a member calls the store, and what it says of it.
//!
//! The leader stores each block as soon as it is sealed, and its anchor once it is final. Any other
//! member steps in if that stops. Each member reads back, counts and evicts for itself.

mod deposits;
mod offloading;
mod report;
mod sealing;
mod syncing;

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kedge_committee::{Moment, Seating};
use kedge_ledger::{Hash, Level, PublicKey, Roster, SEATS, Seat, SecretKey, StoreId};
use kedge_shard::Parent;
use kedge_store::{Checkpoints, Disk, Heights, objects::Result};
use kedge_wire::{CatchUp, StoreProgress};

use super::{
    Shelf,
    chore::{Chore, PAUSE},
    depot::{Depot, DepotOutcome},
    gate::Gate,
    inspector::{Inspector, Verdict},
    offload::{Cursors, Offloaded},
    progress::Words,
    sharing::Sharing,
    sync::Synced,
    unset::Unset,
    upload::{Step, Upload},
    witnesses::Witnesses,
};
use crate::{
    Lane, ObjectSettings, Settings, effect::Outlet, history::History, kind::Kind, policy::Terms,
};

/// The most sealed blocks that are remembered to be stored.
const MAX_REMEMBERED: usize = 1024;
/// A job reads its member's word twice, however few blocks it checks. So a follower that finds no more
/// than this many pauses, and runs only so many jobs between two syncs.
const FOLLOWERS_BATCH: usize = 6;
const FOLLOWERS_READS_PER_SYNC: u32 = 3;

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
    pub(crate) seating: Seating,
    /// The disk's free space beyond its reserve, once that has been measured.
    pub(crate) spare_bytes: Option<u64>,
    pub(crate) checkpoint: Parent,
    /// This member's retention has passed the slots up to here.
    pub(crate) expired: u64,
}

/// The result of one of the keeper's jobs.
pub(crate) enum StoreOutcome {
    /// With whether the job has found them beside three members' words.
    Sealed(Result<(Vec<(u64, Hash)>, bool)>),
    Uploaded(Result<Vec<(u64, Result<Verdict>)>>),
    /// With the id that was sought. There is nothing if the store lacks that.
    Synced(Option<StoreId>, Result<Option<Box<Synced>>>),
    /// With the epoch in which it began.
    Offloaded(u64, Box<Offloaded>),
    /// The objects that the block with this header is deposited as.
    Packed(Hash, Vec<Bytes>),
    Depot(DepotOutcome),
}

pub(crate) struct Keeper {
    shelf: Shelf,
    terms: Terms,
    history: Arc<History>,
    checkpoints: Arc<Checkpoints>,
    settings: ObjectSettings,
    scrub_pass: Duration,
    /// The id that the roster gives the store, if it gives one.
    store_id: Option<StoreId>,
    /// Since when the store has answered that it lacks that id.
    unmarked_since: Option<Moment>,
    /// Whether the store last had that id, or with no id, three main members' words.
    is_ledgers_store: bool,
    seat: Seat,
    key: SecretKey,
    keys: [Option<PublicKey>; SEATS],
    main_keys: [Option<PublicKey>; SEATS],
    pub(crate) gate: Gate,
    witnesses: Witnesses,
    /// Only a main member has one.
    depot: Option<Depot>,
    pub(crate) horizons: Horizons,
    /// The headers of the sealed blocks that this member has stored.
    bodies: BTreeMap<u64, Hash>,
    /// The newest of those that is known to be in the ledger's store.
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
    pub(crate) fn open(
        (kind, history): (&Kind, Arc<History>),
        (disk, checkpoints): (Arc<dyn Disk>, Arc<Checkpoints>),
        (seat, key, is_disk_new): (Seat, SecretKey, bool),
        roster: &Roster,
        settings: &Settings,
    ) -> kedge_store::Result<Self> {
        let unset = || Shelf::new(kind.clone(), Arc::new(Unset));
        let shelf = history.shelf().cloned().unwrap_or_else(unset);
        let open_depot =
            || Depot::open((shelf.clone(), disk), (seat, is_disk_new), settings.disk.scrub_pass());
        let mut keeper = Self {
            keys: Default::default(),
            main_keys: Default::default(),
            terms: Terms::new(settings, history.shelf().is_some()),
            inherited: history.evicted(),
            gate: Gate::new(kind.clone(), &settings.objects),
            witnesses: Witnesses::default(),
            depot: kind.shard.is_none().then(open_depot).transpose()?,
            shelf,
            history,
            checkpoints,
            settings: settings.objects.clone(),
            scrub_pass: settings.disk.scrub_pass(),
            store_id: None,
            unmarked_since: None,
            is_ledgers_store: false,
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
        };
        keeper.set_roster(roster);
        Ok(keeper)
    }

    pub(crate) fn set_roster(&mut self, roster: &Roster) {
        self.keys = self.shelf.keys(roster);
        self.main_keys = self.shelf.of_main().keys(roster);
        self.gate.depositor.may_split = roster.level() >= Level::VERSIONED;
        self.gate.depositor.may_lack_copies = roster.policy().is_some_and(|it| it.store.is_none());
        self.terms.set_roster(roster);
        let store_id = roster.policy().and_then(|it| it.store);
        if store_id != std::mem::replace(&mut self.store_id, store_id) {
            (self.unmarked_since, self.is_ledgers_store) = (None, false);
            self.syncing.hurry();
        }
    }

    fn is_store_set(&self) -> bool {
        self.history.shelf().is_some()
    }

    fn is_store_failing(&self) -> bool {
        self.syncing.trouble.is_some() || self.unmarked_since.is_some()
    }

    pub(crate) fn deadline(&self) -> Option<Moment> {
        self.gate.deadline()
    }

    /// All five members have pruned the slots up to here, so the store may have deleted them.
    pub(crate) fn gone(&self) -> u64 {
        self.gone
    }

    /// Takes the leader's word. It lets candidates go, and says what there is to read back.
    pub(crate) fn handle_told(&mut self, sealed: u64, through: u64, newest: u64) {
        self.gate.handle_told(sealed);
        self.told = (through, newest);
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
        self.advance_depot(outlet, sight);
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
            StoreOutcome::Sealed(result) => self.handle_sealed(outlet, result),
            StoreOutcome::Uploaded(result) => self.handle_uploaded(outlet, result, is_leading),
            StoreOutcome::Synced(sought, result) => self.handle_sync(outlet, sought, result),
            StoreOutcome::Packed(header, parts) => {
                return self.gate.depositor.handle_packed(outlet, header, parts);
            }
            StoreOutcome::Depot(outcome) => {
                let depot = self.depot.as_mut().expect("only a depot hands out such a job");
                return depot.handle_outcome(outlet, outcome);
            }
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

    fn handle_uploaded(
        &mut self,
        outlet: &mut Outlet,
        result: Result<Vec<(u64, Result<Verdict>)>>,
        is_leading: bool,
    ) {
        let is_further = result.iter().flatten().any(|(_, it)| *it == Ok(Verdict::Stored));
        let is_small = result.as_ref().is_ok_and(|it| it.len() <= FOLLOWERS_BATCH);
        let pause = match is_further {
            true if is_small && !is_leading => self.settings.sync() / FOLLOWERS_READS_PER_SYNC,
            true => Duration::ZERO,
            false => PAUSE,
        };
        let partial = result.iter().flatten().find_map(|(_, it)| it.as_ref().err());
        self.uploading.finish(outlet, result.as_ref().err().or(partial).cloned(), pause);
        for (end, verdict) in result.into_iter().flatten() {
            match verdict {
                Ok(Verdict::Stored) => self.stored.insert(self.slots_of_pack(end)),
                Ok(Verdict::NeedsBase) => self.unreplayable = self.unreplayable.max(end),
                Ok(Verdict::Lacking(_)) | Err(_) => {}
            }
        }
    }

    fn slots_of_pack(&self, end: u64) -> Range<u64> {
        *self.shelf.pack_of(end).start()..end.saturating_add(1)
    }

    fn start_upload(&mut self, outlet: &mut Outlet, readable: u64, writable: u64) {
        self.uploading.is_busy = true;
        let (stored, bodies) = (self.stored.clone(), self.bodies.clone());
        let (inspector, step) = (self.inspector(), Step::of(&self.uploading));
        let upload = Upload { inspector, stored, readable, writable, bodies, step };
        outlet.run(Lane::StoreFinal, move |_| StoreOutcome::Uploaded(upload.run()).into());
    }
}

/// Keeps in `watched` a slot that `reached` has not got to, and since when it has been watched.
fn watch(watched: &mut Option<(u64, Moment)>, reached: u64, top: u64, now: Moment) {
    watched.take_if(|(slot, _)| *slot <= reached);
    if reached < top {
        watched.get_or_insert((top, now));
    }
}
