//! A main member's part in deposits: it keeps shards' blocks on its disk until the store has them.
//!
//! It adds their anchors itself, since the main shard remembers only each shard's last few. Its
//! [`Courier`] passes both on to the store, so a rebuild looks nowhere else.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kedge_anchor::Chain;
use kedge_ledger::{Height, MAX_SHARDS, MainHeight, NodeId, Seat, ShardId, StoreId};
use kedge_service::Gauges;
use kedge_store::{Disk, Spool, objects};
use kedge_wire::{BlockPart, Deposit};

use super::{
    Shelf, StoreOutcome,
    comparison::{Comparison, Copying, Inventory},
    courier::{Batch, Courier},
    lookout::Lookout,
    marker::{Marker, MarkerOutcome},
    parts::part_name,
    spool_scrub::{Scrubbed, SpoolScrub},
};
use crate::{Lane, effect::Outlet, job::Outcome};

/// Blocks that come while so many, or so many bytes, wait for the disk are dropped. They are sent again.
const MAX_QUEUED: usize = 4096;
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// So many parts that the disk has are remembered, and are not written again if they come again.
const MAX_REMEMBERED: usize = 1024;
/// A height that is this far beyond the last anchor is false, and must not have anchors added for ever.
const MAX_AHEAD_BLOCKS: u64 = 4096;

pub(super) struct Depot {
    shelf: Shelf,
    spool: Arc<Spool>,
    pub(super) comparison: Comparison,
    pub(super) scrub: SpoolScrub,
    pub(super) courier: Courier,
    pub(super) marker: Marker,
    lookout: Lookout,
    /// The disk's free space beyond its reserve. The spool never grows larger than that, and so
    /// leaves half of the room to the main shard's own work.
    spare_bytes: Option<u64>,
    /// The objects that wait for the disk.
    queued: Vec<(String, Bytes)>,
    /// Whom to answer for those, and for the ones that are being written.
    askers: Vec<Asker>,
    writing: Option<Vec<Asker>>,
    /// The last that were told that their parts are kept.
    kept: VecDeque<Asker>,
    accounts: BTreeMap<ShardId, Account>,
    /// The main block up to which anchors have been looked for, since the last deposit.
    searched: Option<MainHeight>,
}

type Asker = (NodeId, BlockPart);

/// The result of one of its jobs.
pub(crate) enum DepotOutcome {
    Spooled(kedge_store::Result<()>),
    /// The answer for a colleague that compares its deposits.
    Served(Seat, Option<Deposit>),
    Copied(Seat, Inventory, kedge_store::Result<Copying>),
    /// There is nothing if the read failed.
    Scrubbed(Option<Scrubbed>),
    Delivered(objects::Result<Option<Batch>>),
    /// With whether the disk let it.
    Released(bool),
    /// With its lane.
    Looked(u8, Vec<(NodeId, Deposit)>),
    Marker(MarkerOutcome),
}

/// How far one shard's blocks have been deposited, and how far their anchors have been added.
#[derive(Default)]
struct Account {
    deposited: Height,
    anchored: Height,
}

impl Depot {
    pub(super) fn open(
        (shelf, disk): (Shelf, Arc<dyn Disk>),
        (seat, is_disk_new): (Seat, bool),
        scrub_pass: Duration,
    ) -> kedge_store::Result<Self> {
        let spool = Arc::new(Spool::open(disk.clone())?);
        Ok(Self {
            comparison: Comparison::new(spool.clone(), seat, is_disk_new),
            scrub: SpoolScrub::new(spool.clone(), scrub_pass),
            courier: Courier::new(spool.clone()),
            marker: Marker::open(shelf.clone(), disk, seat)?,
            lookout: Lookout::default(),
            shelf,
            spool,
            spare_bytes: None,
            queued: Vec::new(),
            askers: Vec::new(),
            writing: None,
            kept: VecDeque::new(),
            accounts: BTreeMap::new(),
            searched: None,
        })
    }

    /// `id` is that of the store which the roster names.
    pub(super) fn handle_message(
        &mut self,
        outlet: &mut Outlet,
        (from, message): (NodeId, Deposit),
        id: Option<StoreId>,
    ) {
        if let Some((part, object)) = message.offered() {
            return self.handle_block(outlet, (from, part), object.clone());
        }
        match (from, message) {
            (_, Deposit::Look(sought)) if id.is_some() => {
                self.lookout.handle_question(from, sought);
            }
            (NodeId::Main(seat), Deposit::WantCopies(place)) => {
                self.comparison.serve(outlet, seat, place);
            }
            (NodeId::Main(seat), Deposit::Copies { from, next, objects }) => {
                self.comparison.handle_copies(seat, (from, next), objects);
            }
            (NodeId::Main(_), Deposit::Marked(given)) if id == Some(given) => {
                self.marker.handle_given(outlet, given);
            }
            (_, answer) => {
                self.courier.handle_answer(from, &answer);
                self.marker.handle_answer(from, &answer);
            }
        }
    }

    fn handle_block(&mut self, outlet: &mut Outlet, asker: Asker, object: Bytes) {
        let (from @ NodeId::Shard(shard, _), part) = asker else { return };
        if self.kept.contains(&asker) {
            return outlet.send(from, part.answer(true));
        }
        // A refusal can let the block become final with fewer copies, so none is made on a guess.
        let Some(spare_bytes) = self.spare_bytes else { return };
        let queued_bytes: usize = self.queued.iter().map(|(_, bytes)| bytes.len()).sum();
        let is_in_hand = self.writing.iter().flatten().chain(&self.askers).any(|it| *it == asker);
        if is_in_hand || self.queued.len() >= MAX_QUEUED || queued_bytes >= MAX_QUEUED_BYTES {
            return;
        }
        let added_bytes = (queued_bytes + object.len()) as u64;
        if self.spool.size_bytes().saturating_add(added_bytes) > spare_bytes {
            return outlet.send(from, part.answer(false));
        }
        let whole = self.shelf.of(shard).body_name_at(part.height.0, part.header);
        self.queued.push((part_name(&whole, part.index, part.count), object));
        self.askers.push(asker);
        let account = self.accounts.entry(shard).or_default();
        (account.deposited, self.searched) = (account.deposited.max(part.height), None);
    }

    /// Adds the anchors of deposited blocks. The few before them come too, since the store may have
    /// failed between a block and its anchor. While the store is away it `keeps_all` anchors, since
    /// their blocks may have been stored long before, or deposited before this member's start.
    pub(super) fn add_anchors(&mut self, chain: &Chain, keeps_all: bool) {
        if mem::replace(&mut self.searched, chain.certified()) == chain.certified() {
            return;
        }
        if keeps_all && self.spare_bytes.is_some_and(|it| self.spool.size_bytes() < it) {
            for anchor in ShardId::first(MAX_SHARDS).filter_map(|it| chain.last_anchor(it)) {
                let account = self.accounts.entry(anchor.header.shard()).or_default();
                account.deposited = account.deposited.max(anchor.header.height());
            }
        }
        for (&shard, account) in
            self.accounts.iter_mut().filter(|it| it.1.anchored < it.1.deposited)
        {
            let anchors = chain.last_anchors(shard);
            for anchor in anchors.iter().filter(|it| it.header.height() > account.anchored) {
                let (name, bytes) = self.shelf.of(shard).anchor(anchor);
                if self.queued.len() < 2 * MAX_QUEUED {
                    self.queued.push((name, bytes.into()));
                }
            }
            account.anchored = anchors.last().map_or(account.anchored, |it| it.header.height());
            if account.deposited.since(account.anchored) > MAX_AHEAD_BLOCKS {
                account.deposited = account.anchored;
            }
        }
    }

    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        spare_bytes: Option<u64>,
        id: Option<StoreId>,
    ) {
        self.spare_bytes = spare_bytes;
        if self.writing.is_none() && !self.queued.is_empty() {
            self.writing = Some(mem::take(&mut self.askers));
            let (spool, objects) = (self.spool.clone(), mem::take(&mut self.queued));
            outlet.run(Lane::Spool, move |_| DepotOutcome::Spooled(spool.append(&objects)).into());
        }
        if let Some(spare_bytes) = spare_bytes {
            self.comparison.advance(outlet, spare_bytes);
        }
        self.scrub.advance(outlet);
        if let Some(id) = id {
            self.lookout.advance(outlet, &self.shelf, (id, self.marker.is_given(id)));
        }
    }

    pub(super) fn handle_outcome(&mut self, outlet: &mut Outlet, outcome: DepotOutcome) {
        match outcome {
            DepotOutcome::Spooled(result) => {
                let is_kept = outlet.unless_full(result).is_some();
                for (asker, part) in self.writing.take().into_iter().flatten() {
                    outlet.send(asker, part.answer(is_kept));
                    self.kept.extend(is_kept.then_some((asker, part)));
                }
                self.kept.drain(..self.kept.len().saturating_sub(MAX_REMEMBERED));
            }
            DepotOutcome::Served(seat, it) => self.comparison.handle_served(outlet, seat, it),
            DepotOutcome::Copied(seat, inventory, result) => {
                self.comparison.handle_copied(outlet, (seat, inventory), result);
            }
            DepotOutcome::Scrubbed(read) => {
                if self.scrub.handle_scrubbed(outlet, read) {
                    self.kept.clear();
                    self.comparison.begin_again();
                }
            }
            DepotOutcome::Delivered(it) => self.courier.handle_delivered(outlet, it),
            DepotOutcome::Released(it) => self.courier.handle_released(outlet, it),
            DepotOutcome::Looked(lane, it) => self.lookout.handle_looked(outlet, lane, it),
            DepotOutcome::Marker(it) => self.marker.handle_outcome(outlet, it),
        }
    }

    pub(super) fn gauge(&self, gauges: &mut Gauges) {
        let used = self.spool.size_bytes();
        gauges.set(Gauges::DEPOSITS, used, used.midpoint(self.spare_bytes.unwrap_or(0)).max(used));
    }
}

impl From<DepotOutcome> for Outcome {
    fn from(outcome: DepotOutcome) -> Self {
        StoreOutcome::Depot(outcome).into()
    }
}
