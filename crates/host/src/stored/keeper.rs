//! Deciding when a member calls the store, and what it says of it.
//!
//! The leader stores each block as soon as it is sealed, and its anchor once it is final. Any other
//! member steps in if that stops. Each member checks and evicts for itself.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Block, Format, Hash, MAJORITY, PublicKey, Roster, SEATS, Seat, SecretKey};
use kedge_service::{Counter, Status};
use kedge_shard::{Chain, Parent};
use kedge_store::{
    Checkpoints, Heights,
    objects::{ObjectError, Result},
};
use kedge_wire::{CatchUp, StoreProgress};

use super::{
    Gate, Shelf,
    offload::{Cursors, Offload, Offloaded},
    progress::Words,
    upload::upload,
};
use crate::{Lane, ObjectSettings, effect::Outlet, history::History};

/// The pause after a call has failed, or a round has found nothing to do.
const PAUSE: Duration = Duration::from_millis(500);
/// The most sealed blocks that are stored at once, and the most that are remembered to be.
const MAX_BODIES: usize = 8;
const MAX_REMEMBERED: usize = 1024;
/// Once in so many blocks, the store is shown which receipts have arrived.
const SETTLED_BLOCKS: u64 = 16;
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
    /// The disk's free space beyond its reserve.
    pub(crate) spare_bytes: u64,
    pub(crate) checkpoint: Parent,
}

/// The result of one of the keeper's jobs.
pub(crate) enum StoreOutcome {
    Sealed(Result<Vec<(u64, Hash)>>),
    Uploaded(Heights, Result<()>),
    /// What was read, what this member then wrote, and whether the store has what it had evicted.
    Synced(Result<(Words, StoreProgress, bool)>),
    /// With the epoch in which it began.
    Offloaded(u64, Offloaded),
}

/// One kind of job, of which one runs at a time.
#[derive(Default)]
struct Chore {
    is_busy: bool,
    at: Moment,
    /// What its last job met, and since when all have failed.
    trouble: Option<(Moment, ObjectError)>,
}

impl Chore {
    fn is_due(&self, now: Moment) -> bool {
        !self.is_busy && now >= self.at
    }

    fn finish(&mut self, outlet: &mut Outlet, error: Option<ObjectError>, pause: Duration) {
        let now = outlet.now.moment;
        if let Some(error) = error.as_ref().filter(|_| self.trouble.is_none()) {
            tracing::warn!(%error, "the object store has failed");
        }
        outlet.counters.add(Counter::StoreFailures, error.is_some().into());
        let since = self.trouble.take().map_or(now, |(since, _)| since);
        (self.is_busy, self.at) = (false, now + if error.is_some() { PAUSE } else { pause });
        self.trouble = error.map(|error| (since, error));
    }
}

pub(crate) struct Keeper {
    shelf: Shelf,
    history: Arc<History>,
    checkpoints: Arc<Checkpoints>,
    settings: ObjectSettings,
    seat: Seat,
    key: SecretKey,
    keys: [Option<PublicKey>; SEATS],
    pub(crate) gate: Gate,
    pub(crate) horizons: Horizons,
    /// The headers of the sealed blocks that this member has stored.
    bodies: BTreeMap<u64, Hash>,
    /// The slots that the store has, or that it does not need.
    stored: Heights,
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
    unshared_since: Option<Moment>,
    sealing: Chore,
    uploading: Chore,
    syncing: Chore,
    offloading: Chore,
}

impl Keeper {
    pub(crate) fn new(
        (history, checkpoints): (Arc<History>, Arc<Checkpoints>),
        (seat, key): (Seat, SecretKey),
        roster: &Roster,
        settings: ObjectSettings,
    ) -> Option<Self> {
        let shelf = history.shelf()?.clone();
        Some(Self {
            keys: shelf.keys(roster),
            inherited: history.evicted(),
            gate: Gate::new(Duration::from_millis(settings.wait_ms.into())),
            shelf,
            history,
            checkpoints,
            settings,
            seat,
            key,
            horizons: Horizons::default(),
            bodies: BTreeMap::new(),
            stored: Heights::default(),
            told: (0, 0),
            words: Words::default(),
            are_words_fresh: false,
            own_word: None,
            epoch: 0,
            cursors: Cursors::default(),
            top: 0,
            overdue: None,
            neglected: None,
            unshared_since: None,
            sealing: Chore::default(),
            uploading: Chore::default(),
            syncing: Chore::default(),
            offloading: Chore::default(),
        })
    }

    pub(crate) fn set_roster(&mut self, roster: &Roster) {
        self.keys = self.shelf.keys(roster);
    }

    /// Takes the leader's word. A false one can cost a rebuild, and no eviction rests on it.
    pub(crate) fn handle_told(&mut self, sealed: u64, through: u64, newest: u64) {
        self.gate.handle_stored(sealed);
        self.told = (through, newest);
    }

    /// Stores the unanchored blocks, if this member leads, and lets their candidates go.
    pub(crate) fn advance_sealed(&mut self, outlet: &mut Outlet, chain: &Chain, is_leading: bool) {
        self.gate.advance(outlet, chain.sealed().0);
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
        outlet.run(Lane::StoreSealed, move |_| {
            let settled = settled.map(|it| shelf.settlements(&it));
            let put = shelf
                .objects
                .put_all(blocks.iter().map(|it| shelf.body(it)).chain(settled).collect());
            let headers = blocks.iter().map(|it| (it.header.height().0, it.header.hash()));
            StoreOutcome::Sealed(put.map(|()| headers.collect())).into()
        });
    }

    pub(crate) fn advance(&mut self, outlet: &mut Outlet, sight: &Sight) {
        let now = outlet.now.moment;
        self.top = self.shelf.pack_end_through(sight.top);
        let newest = self.told.1.max(self.stored.last().unwrap_or(0));
        watch(&mut self.neglected, newest, self.top, now);
        let through = self.through();
        watch(&mut self.overdue, through, self.top, now);

        let turn = self.settings.sync() * (self.seat.index() as u32).saturating_add(1);
        let steps_in = self.neglected.is_some_and(|(_, since)| now.since(since) >= turn)
            || self.overdue.is_some_and(|_| !self.bodies.is_empty());
        let is_behind = self.stored.first_absent_from(1) <= self.top;
        let should_upload = is_behind && (sight.is_leading || steps_in);
        self.uploading.trouble.take_if(|_| !should_upload);
        // They take turns, so that neither works from what the other is about to change.
        if !self.uploading.is_busy && self.syncing.is_due(now) {
            self.start_sync(outlet);
        } else if !self.syncing.is_busy
            && self.own_word.is_some()
            && self.uploading.is_due(now)
            && should_upload
        {
            self.start_upload(outlet);
        }
        if self.own_word.is_some() && self.offloading.is_due(now) {
            self.start_offload(outlet, sight);
        }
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
                    self.gate.handle_stored(height);
                }
            }
            StoreOutcome::Uploaded(stored, result) => {
                let is_further = stored != self.stored;
                self.uploading.finish(outlet, result.err(), PAUSE * u32::from(!is_further));
                self.stored = stored;
            }
            StoreOutcome::Synced(result) => {
                self.syncing.finish(outlet, result.clone().err(), self.settings.sync());
                match result {
                    Ok((words, own, has_evicted)) => {
                        if has_evicted {
                            self.inherited = 0;
                        }
                        self.handle_words(outlet.now.moment, words, own);
                    }
                    Err(_) => self.words = Words::default(),
                }
            }
            StoreOutcome::Offloaded(epoch, Offloaded { cursors, has_worked, trouble, disk }) => {
                let is_sound = outlet.unless_full(disk).is_some();
                self.offloading.finish(
                    outlet,
                    trouble,
                    PAUSE * u32::from(!(has_worked && is_sound)),
                );
                self.cursors = if epoch == self.epoch { cursors } else { self.cursors };
                return;
            }
        }
        let through = self.through();
        self.bodies.retain(|&height, _| height > through && !self.stored.contains(height));
        while self.bodies.len() > MAX_REMEMBERED {
            self.bodies.pop_first();
        }
        if is_leading {
            let (sealed, newest) = (self.gate.stored(), self.stored.last().unwrap_or(0));
            let through = self.stored.first_absent_from(1).saturating_sub(1);
            self.told = (through, newest);
            for seat in self.seat.others() {
                outlet.tell(seat, CatchUp::Stored { sealed, through, newest });
            }
        }
    }

    pub(crate) fn report(&self, now: Moment, status: &mut Status) {
        let is_old = |since: Moment| now.since(since) >= self.settings.sync() * 2;
        let unstored = self.top.saturating_sub(self.through());
        status.counters.add(Counter::BlocksNotStored, unstored);
        if unstored > 0 && self.overdue.is_some_and(|(_, since)| is_old(since)) {
            status
                .alarms
                .push(format!("{unstored} final blocks are not in the object store; {ADVICE}"));
        }
        let troubles =
            [&self.syncing, &self.uploading, &self.offloading].map(|it| it.trouble.as_ref());
        if let Some((_, error)) = troubles.into_iter().flatten().find(|(since, _)| is_old(*since)) {
            status.alarms.push(format!("the object store fails: {error}; {ADVICE}"));
        } else if self.unshared_since.is_some_and(is_old) {
            status.alarms.push(format!(
                "fewer than three members use this member's object store, so it evicts nothing; {ADVICE}"
            ));
        }
    }

    /// The store has every slot up to here, as far as is known.
    fn through(&self) -> u64 {
        self.stored.first_absent_from(1).saturating_sub(1).max(self.told.0)
    }

    fn handle_words(&mut self, now: Moment, words: Words, own: StoreProgress) {
        if words.0[self.seat.index()] != self.own_word {
            (self.stored, self.cursors, self.bodies) = Default::default();
            (self.epoch, self.inherited) = (self.epoch.wrapping_add(1), self.history.evicted());
        }
        // A member that is behind cannot tell how much of a claim is possible.
        if let stored @ 1.. = words.most(|it| it.stored).min(self.top) {
            self.stored.insert(1..stored.saturating_add(1));
        }
        (self.words, self.own_word, self.are_words_fresh) = (words, Some(own), true);
        self.words.0[self.seat.index()] = Some(own);
        let is_unshared = self.words.count() < MAJORITY;
        self.unshared_since = is_unshared.then(|| self.unshared_since.unwrap_or(now));
    }

    fn start_sync(&mut self, outlet: &mut Outlet) {
        self.syncing.is_busy = true;
        let (shelf, history, keys) = (self.shelf.clone(), self.history.clone(), self.keys);
        let (seat, key, last) = (self.seat, self.key.clone(), self.own_word);
        let Cursors { checked, deleted, base, .. } = self.cursors;
        // Checking stores records too, and may evict them before any upload has come to them.
        if checked > self.inherited {
            self.stored.insert(self.inherited.saturating_add(1)..checked.saturating_add(1));
        }
        let stored = self.stored.first_absent_from(1).saturating_sub(1);
        // Nothing more is evicted to a store that lacks what went before.
        let (checked, inherited) = (checked.min(stored), self.inherited);
        let sync = move || {
            let words = shelf.words(keys)?;
            let (was, pruned) = (words.0[seat.index()], history.pruned().0);
            let word = match was {
                // What this process has done, it may have done in another store.
                _ if was != last || last.is_none() => was.unwrap_or_default(),
                _ => StoreProgress {
                    stored: stored.max(was.map_or(0, |it| it.stored)),
                    checked: checked.max(was.map_or(0, |it| it.checked)),
                    deleted: deleted.max(words.most(|it| it.deleted)),
                    base: base.max(was.map_or(0, |it| it.base)),
                    ..StoreProgress::default()
                },
            };
            let word = StoreProgress { shard: shelf.kind.shard, pruned, ..word };
            let word = shelf.give_word((seat, &key), was, (word, &history.stored_runs()))?;
            Ok((words, word, history.is_in_store(inherited)))
        };
        outlet.run(Lane::StoreFinal, move |_| StoreOutcome::Synced(sync()).into());
    }

    fn start_upload(&mut self, outlet: &mut Outlet) {
        self.uploading.is_busy = true;
        let (shelf, history, top) = (self.shelf.clone(), self.history.clone(), self.top);
        let (mut stored, bodies) = (self.stored.clone(), self.bodies.clone());
        outlet.run(Lane::StoreFinal, move |_| {
            let result = upload((&shelf, &history), &mut stored, top, &bodies);
            StoreOutcome::Uploaded(stored, result).into()
        });
    }

    fn start_offload(&mut self, outlet: &mut Outlet, sight: &Sight) {
        self.offloading.is_busy = true;
        let Parent { position, height, .. } = sight.checkpoint;
        let known = self.cursors.base.max(self.words.most(|it| it.base).min(self.top));
        let next =
            if known == 0 { 1 } else { known.saturating_add(self.settings.base_blocks.max(1)) };
        let is_base_due = sight.is_leading && self.shelf.kind.shard.is_some() && height.0 >= next;
        let round = Offload {
            shelf: self.shelf.clone(),
            history: self.history.clone(),
            seat: self.seat,
            words: self.words.clone(),
            are_words_fresh: std::mem::take(&mut self.are_words_fresh),
            horizons: self.horizons.clone(),
            spare_bytes: sight.spare_bytes,
            fillable: if sight.is_short_of_disk { 0 } else { sight.top },
            is_leading: sight.is_leading,
            base: is_base_due.then(|| (self.checkpoints.clone(), position, height.0)),
            cursors: self.cursors,
        };
        let epoch = self.epoch;
        outlet.run(Lane::Offload, move |_| StoreOutcome::Offloaded(epoch, round.run()).into());
    }
}

/// Keeps in `watched` a slot that `reached` has not got to, and since when it has been watched.
fn watch(watched: &mut Option<(u64, Moment)>, reached: u64, top: u64, now: Moment) {
    watched.take_if(|(slot, _)| *slot <= reached);
    if reached < top {
        watched.get_or_insert((top, now));
    }
}
