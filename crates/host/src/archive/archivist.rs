//! Keeping the archive whole: writing new records, fetching missing ones, and checking or pruning
//! old ones.

mod mending;
mod upkeep;

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use kedge_committee::{BootId, Moment};
use kedge_ledger::{Hash, MAJORITY, MainBlock, RosterEvidence, SEATS, Seat};
use kedge_service::{Counter, Status};
use kedge_store::{Disk, Result, Spares, Spot};
use kedge_wire::{CatchUp, MAX_ANSWER_BYTES};

use super::{
    indexer::{Indexed, Indexer},
    keepers::Keepers,
    key_copier::KeyCopier,
    offers::{Offer, Offers},
    refill::{RETRY, Records, Refill},
    retention::Retention,
    scrub::{START_BYTES, Scrub},
    serve::Server,
    shortage::Shortage,
};
use crate::{
    DiskSettings, Lane,
    effect::Outlet,
    history::History,
    kind::{Kind, Record},
};

/// The result of one of the archivist's jobs.
pub(crate) enum ArchiveOutcome {
    Archived {
        through: u64,
        left: Vec<Record>,
        result: Result<()>,
    },
    /// With how many records were stored.
    Mended(Result<u64>),
    Indexed(Indexed),
    Upkeep(Result<Upkeep>),
    /// With how far the scrub has got.
    Scrubbed(Result<Spot>),
}

/// What the rest of the replica must hear of a job that has ended.
pub(crate) enum ArchiveNews {
    /// The archive has taken over the records up to this slot.
    Archived(u64),
    /// The disk has had its regular look, which may have failed.
    Space(Option<Space>),
}

/// One look at the disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Space {
    pub(crate) free_bytes: u64,
    /// What is taken by checkpoints that are being written, or are about to be removed.
    pub(crate) passing_bytes: u64,
}

/// What a round of upkeep found.
pub(crate) struct Upkeep {
    space: Space,
    scrub_cursor: Spot,
    /// How far the retention would have the archive pruned.
    prunable: u64,
}

/// At most one of its jobs is under way at a time, beside the indexer's.
pub(crate) struct Archivist {
    kind: Kind,
    history: Arc<History>,
    disk: Arc<dyn Disk>,
    spares: Arc<Spares>,
    was_upkeep: bool,
    upkeep_interval: Duration,
    reserve_bytes: u64,
    answer_bytes: u64,
    /// The archive should have every slot up to here. Any that it lacks are fetched.
    top: u64,
    /// This member's own setting, or 0 if it keeps all.
    retention_blocks: u64,
    /// The retention that the operator has signed, if any, and the root of the roster that has it.
    signed_retention: Option<(u64, Hash)>,
    /// The slots up to here are older than the retention, and nothing needs them.
    released: u64,
    /// The object store says that all five members have pruned the slots up to here.
    gone: u64,
    retention: Retention,
    keepers: Keepers,
    key_copier: KeyCopier,
    /// How far each colleague has said that it has pruned.
    pruned_by: [u64; SEATS],
    /// How far each has said that it has left records to the object store.
    evicted_by: [u64; SEATS],
    /// Holes before this slot wait until the later ones have had their turn.
    resume_at: u64,
    shortage: Shortage,
    queue: Vec<Record>,
    /// Since when records have waited, with none of them written.
    waiting_since: Option<Moment>,
    refill: Refill,
    offers: Offers,
    /// With the offers to choose from if they cannot be checked.
    fetched: Option<(Records, Vec<Offer>)>,
    /// Whether fetched records are being checked and stored. No more are asked for meanwhile.
    is_storing: bool,
    is_busy: bool,
    paused_until: Moment,
    upkeep_at: Moment,
    scrub: Scrub,
    /// The main shard has no index.
    indexer: Option<Indexer>,
}

impl Archivist {
    pub(crate) fn new(
        (kind, seat, boot): (Kind, Seat, BootId),
        (history, disk, spares): (Arc<History>, Arc<dyn Disk>, Arc<Spares>),
        settings: DiskSettings,
        top: u64,
    ) -> Self {
        let indexer = |_| Indexer::new(history.clone(), disk.clone(), settings.reserve_bytes);
        Self {
            indexer: kind.shard.map(indexer),
            scrub: Scrub::new(settings.scrub_pass(), history.heights())
                .starting_by(history.first_within(START_BYTES)),
            keepers: Keepers::open(seat, disk.clone(), history.pruned().0),
            kind,
            history,
            disk,
            spares,
            key_copier: KeyCopier::default(),
            was_upkeep: false,
            upkeep_interval: Duration::from_millis(settings.upkeep_ms.max(1).into()),
            reserve_bytes: settings.reserve_bytes,
            answer_bytes: u64::from(settings.answer_bytes).min(MAX_ANSWER_BYTES),
            top,
            retention_blocks: settings.retention_blocks,
            signed_retention: None,
            released: 0,
            gone: 0,
            retention: Retention::new(seat, boot),
            pruned_by: [0; SEATS],
            evicted_by: [0; SEATS],
            resume_at: 0,
            shortage: Shortage::default(),
            queue: Vec::new(),
            waiting_since: None,
            refill: Refill::new(seat),
            offers: Offers::default(),
            fetched: None,
            is_storing: false,
            is_busy: false,
            paused_until: Moment::default(),
            upkeep_at: Moment::default(),
        }
    }

    pub(crate) fn push(&mut self, record: Record) {
        self.queue.push(record);
    }

    pub(crate) fn set_roster(&mut self, RosterEvidence { roster, main }: &RosterEvidence) {
        self.signed_retention = roster.retention().map(|blocks| (blocks, main.block.registry));
        self.history.accept_losses(roster);
    }

    /// How many blocks this member keeps, unless it keeps all. `logged` is the newest main block in its
    /// log. If that has another roster than is known here, the retention may have been lifted.
    pub(crate) fn retention(&self, logged: &MainBlock) -> Option<u64> {
        let (signed, _) = self.signed_retention.filter(|&(_, root)| root == logged.registry)?;
        (self.retention_blocks > 0).then(|| self.retention_blocks.max(signed))
    }

    /// Takes a colleague's word for its own retention.
    pub(crate) fn handle_retention(&mut self, seat: Seat, blocks: u64) {
        self.keepers.handle_setting(seat, blocks);
    }

    /// Whether no colleague keeps more than so many `blocks`.
    pub(crate) fn others_keep_at_most(&self, blocks: u64) -> bool {
        self.keepers.keep_at_most(blocks)
    }

    /// Lets the records up to this slot be pruned.
    pub(crate) fn release(&mut self, through: u64) {
        self.released = through;
    }

    /// Takes the object store's word that all five members have pruned the records up to this slot.
    pub(crate) fn handle_gone(&mut self, through: u64) {
        self.gone = through;
    }

    /// This member's own retention has passed the records up to this slot.
    pub(crate) fn expired(&self) -> u64 {
        self.retention.expired()
    }

    /// A colleague's checkpoint at `slot` has been installed, so the records before it are to be fetched.
    pub(crate) fn handle_installed(&mut self, slot: u64) {
        self.top = self.top.max(slot);
    }

    /// Has the records after `slot` fetched before any older ones.
    pub(crate) fn fetch_first_after(&mut self, slot: u64) {
        self.resume_at = slot.saturating_add(1);
    }

    /// How long records have waited for an archive that takes none, whether it hangs or has no room.
    pub(crate) fn stalled_for(&self, now: Moment) -> Duration {
        self.waiting_since.map(|it| now.since(it)).unwrap_or_default()
    }

    /// The last slot that the archive should have.
    pub(crate) fn top(&self) -> u64 {
        self.top
    }

    /// What answers a colleague's request, in a job of its own.
    pub(crate) fn server(&self) -> Server {
        Server {
            history: self.history.clone(),
            answer_bytes: self.answer_bytes,
            top: self.top,
            expired: self.retention.expired(),
        }
    }

    /// Takes a colleague's answer about the archive.
    pub(crate) fn handle_message(&mut self, outlet: &mut Outlet, from: Seat, message: CatchUp) {
        let now = outlet.now.moment;
        match message {
            CatchUp::Archive { first, skipped, parts } => {
                outlet.counters.add(Counter::RecordsContinued, u64::from(skipped > 0));
                self.handle_parts(now, from, Spot { height: first, part: skipped }, parts);
            }
            CatchUp::Keys { first, blocks } => self.key_copier.handle_keys(from, first, blocks),
            CatchUp::Pruned(through) => self.handle_pruned(now, from, through),
            CatchUp::Evicted(through) => self.handle_evicted(now, from, through),
            CatchUp::Lacks { first, last } => self.handle_lack(now, from, first..=last),
            CatchUp::Kept(asker, kept) => self.retention.handle_kept(from, asker, kept),
            _ => outlet.counters.count(Counter::MessagesOutOfRole),
        }
    }

    pub(crate) fn handle_outcome(
        &mut self,
        outlet: &mut Outlet,
        outcome: ArchiveOutcome,
    ) -> Option<ArchiveNews> {
        match (&mut self.indexer, &outcome) {
            (Some(indexer), ArchiveOutcome::Indexed(it)) => indexer.handle_indexed(outlet, it),
            (Some(indexer), _) => indexer.wake(),
            (None, _) => {}
        }
        match outcome {
            ArchiveOutcome::Indexed(_) => None,
            ArchiveOutcome::Archived { through, left, result } => {
                outlet.unless_full(result);
                self.handle_archived(outlet.now.moment, through, left);
                (through > 0).then_some(ArchiveNews::Archived(through))
            }
            ArchiveOutcome::Mended(result) => {
                let mended = outlet.unless_full(result).unwrap_or(0);
                outlet.counters.add(Counter::RecordsMended, mended);
                self.handle_mended(outlet, mended > 0);
                None
            }
            ArchiveOutcome::Scrubbed(result) => {
                self.handle_scrubbed(outlet.unless_full(result));
                None
            }
            ArchiveOutcome::Upkeep(result) => {
                let upkeep = outlet.unless_full(result);
                self.handle_upkeep(outlet, upkeep.as_ref());
                Some(ArchiveNews::Space(upkeep.map(|it| it.space)))
            }
        }
    }

    /// What the member waits for before its history is whole, if anything.
    pub(crate) fn waiting_for(&self) -> Option<String> {
        if let Some((first, last)) = self.gap().map(RangeInclusive::into_inner) {
            let is_evicted = self.evicted_by.iter().filter(|&&it| it >= first).count() >= MAJORITY;
            let place = if is_evicted { ", which are in its colleagues' object store" } else { "" };
            return Some(format!("records {first} to {last} of the archive{place}"));
        }
        if !self.history.has_stored_rows() {
            return Some("old blocks to be indexed from the object store".to_owned());
        }
        if !self.key_copier.has_tried(&self.history, self.top) {
            return Some("its colleagues' keys of lost blocks".to_owned());
        }
        (!self.is_settled()).then(|| "its archive to be checked and indexed".to_owned())
    }

    pub(crate) fn report(&self, status: &mut Status) {
        self.history.report(status);
        if self.retention_blocks > 0 && self.signed_retention.is_none() {
            status.alarms.push(format!(
                "disk.retention_blocks prunes nothing until the operator runs `kedge retention {}`",
                self.retention_blocks
            ));
        }
    }

    /// Health does not wait for what a majority has pruned, though the fourth colleague is still asked.
    fn gap(&self) -> Option<RangeInclusive<u64>> {
        self.history.awaited(self.pruned_by_majority().saturating_add(1), self.top)
    }

    /// Whether the newest records have been read since the start, and all are indexed.
    fn is_settled(&self) -> bool {
        self.scrub.has_checked_newest() && self.history.last_unindexed(self.top).is_none()
    }

    /// The records that were not written go first in the queue again.
    fn handle_archived(&mut self, now: Moment, through: u64, mut left: Vec<Record>) {
        self.is_busy = false;
        self.top = self.top.max(through);
        self.waiting_since.take_if(|_| through > 0);
        if !left.is_empty() {
            self.paused_until = now + RETRY;
            left.append(&mut self.queue);
            self.queue = left;
        }
    }

    fn handle_scrubbed(&mut self, cursor: Option<Spot>) {
        self.is_busy = false;
        self.scrub.cursor = cursor.unwrap_or(self.scrub.cursor);
    }

    /// A member that is short of disk fetches no old records: its reserve is for the new ones.
    pub(crate) fn advance(&mut self, outlet: &mut Outlet, is_short_of_disk: bool) {
        let (now, source) = (outlet.now.moment, self.refill.source());
        if is_short_of_disk {
            self.fetched = None;
        } else if !self.has_fetched()
            && let Some((to, request)) =
                self.refill.poll(now, || self.history.gap_from(self.resume_at, self.top))
        {
            if to != source {
                self.offers.end_turn(source);
            }
            outlet.tell(to, request);
        }
        if let Some(indexer) = &mut self.indexer {
            indexer.advance(outlet, self.top);
        }
        if !self.queue.is_empty() {
            self.waiting_since.get_or_insert(now);
        }
        if self.is_busy {
            return;
        }
        // Other work gets a turn after each round of upkeep, however long that took.
        let was_upkeep = std::mem::take(&mut self.was_upkeep);
        let must_yield = was_upkeep && now >= self.paused_until && self.has_work();
        if now >= self.upkeep_at && !must_yield {
            self.was_upkeep = true;
            self.upkeep_at = now + self.upkeep_interval;
            self.start_upkeep(outlet);
        } else if now < self.paused_until {
            // A full disk is tried again later.
        } else if !self.queue.is_empty() {
            self.start_archiving(outlet);
        } else if self.fetched.is_some() {
            self.start_mending(outlet);
        } else if let Some(due) = self.scrub.overdue() {
            self.is_busy = true;
            let (history, cursor) = (self.history.clone(), self.scrub.cursor);
            outlet.run(Lane::Archive, move |_| {
                ArchiveOutcome::Scrubbed(history.scrub(cursor, due)).into()
            });
        }
    }

    fn pruned_by_majority(&self) -> u64 {
        let mut pruned_by = self.pruned_by;
        pruned_by.sort_unstable();
        pruned_by[SEATS - MAJORITY]
    }

    fn has_work(&self) -> bool {
        !self.queue.is_empty() || self.fetched.is_some()
    }

    fn has_fetched(&self) -> bool {
        self.fetched.is_some() || self.is_storing
    }

    fn start_archiving(&mut self, outlet: &mut Outlet) {
        self.is_busy = true;
        let (mut records, history) = (std::mem::take(&mut self.queue), self.history.clone());
        outlet.run(Lane::Archive, move |_| {
            let mut written = 0;
            let result = records.iter().try_for_each(|record| {
                history.append(record)?;
                written += 1;
                Ok(())
            });
            let through = records[..written].last().map_or(0, Record::slot);
            ArchiveOutcome::Archived { through, left: records.split_off(written), result }.into()
        });
    }
}

#[cfg(test)]
#[path = "archivist_tests.rs"]
mod tests;
