//! A main member's part in deposits: it keeps shards' blocks on its disk until the store has them.
//!
//! It adds their anchors itself, since the main shard remembers only each shard's last few. It passes
//! both on to the store, so a rebuild looks nowhere else.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use kedge_anchor::Chain;
use kedge_ledger::{Hash, Height, MAX_SHARDS, MainHeight, NodeId, PublicKey, SEATS, Seat, ShardId};
use kedge_service::Gauges;
use kedge_store::{
    Spool,
    objects::{ObjectError, Result, Want, unpack},
};
use kedge_wire::Deposit;

use super::{
    Shelf,
    chore::{Chore, PAUSE},
    handover::Handover,
    inspector::Inspector,
    keeper::DepositOutcome,
    shelf::Object,
};
use crate::{Lane, effect::Outlet};

/// Blocks that come while so many, or so many bytes, wait for the disk are dropped. They are sent again.
const MAX_QUEUED: usize = 4096;
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// A height that is this far beyond the last anchor is false, and must not have anchors added for ever.
const MAX_AHEAD_BLOCKS: u64 = 4096;
/// One job passes on so many objects, or so many bytes.
const STEP_OBJECTS: usize = 512;
const STEP_BYTES: u64 = 32 << 20;

pub(super) struct Depot {
    shelf: Shelf,
    spool: Arc<Spool>,
    pub(super) handover: Handover,
    /// The disk's free space beyond its reserve. The spool never grows larger than that, and so
    /// leaves half of the room to the main shard's own work.
    spare_bytes: Option<u64>,
    /// The objects that wait for the disk.
    queued: Vec<(String, Bytes)>,
    /// Whom to answer for those, and for the ones that are being written.
    askers: Vec<Asker>,
    writing: Option<Vec<Asker>>,
    accounts: BTreeMap<ShardId, Account>,
    /// The main block up to which anchors have been looked for, since the last deposit.
    searched: Option<MainHeight>,
    passing: Chore,
}

type Asker = (NodeId, Height, Hash);
/// Those of the main members, by seat.
type Keys = [Option<PublicKey>; SEATS];

/// How far one shard's blocks have been deposited, and how far their anchors have been added.
#[derive(Default)]
struct Account {
    deposited: Height,
    anchored: Height,
}

impl Depot {
    pub(super) fn new(shelf: Shelf, spool: Spool, seat: Seat) -> Self {
        let (spare_bytes, queued, askers, writing, accounts, searched, passing) =
            Default::default();
        let spool = Arc::new(spool);
        let handover = Handover::new(spool.clone(), seat);
        Self {
            shelf,
            spool,
            handover,
            spare_bytes,
            queued,
            askers,
            writing,
            accounts,
            searched,
            passing,
        }
    }

    pub(super) fn handle_block(&mut self, outlet: &mut Outlet, asker: Asker, object: Bytes) {
        let (from @ NodeId::Shard(shard, _), height, header) = asker else { return };
        // A refusal can let the block become final with no copy, so none is made on a guess.
        let Some(spare_bytes) = self.spare_bytes else { return };
        let queued_bytes: usize = self.queued.iter().map(|(_, bytes)| bytes.len()).sum();
        let is_in_hand = self.writing.iter().flatten().chain(&self.askers).any(|it| *it == asker);
        if is_in_hand || self.queued.len() >= MAX_QUEUED || queued_bytes >= MAX_QUEUED_BYTES {
            return;
        }
        let added_bytes = (queued_bytes + object.len()) as u64;
        if self.spool.size_bytes().saturating_add(added_bytes) > spare_bytes {
            return outlet.send(from, Deposit::Refused(height, header));
        }
        self.queued.push((self.shelf.of(shard).body_name_at(height.0, header), object));
        self.askers.push(asker);
        let account = self.accounts.entry(shard).or_default();
        (account.deposited, self.searched) = (account.deposited.max(height), None);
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

    /// There is an `inspector` only while this member is known to use its committee's store.
    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        spare_bytes: Option<u64>,
        inspector: Option<(Inspector, Keys)>,
    ) {
        self.spare_bytes = spare_bytes;
        if self.writing.is_none() && !self.queued.is_empty() {
            self.writing = Some(mem::take(&mut self.askers));
            let (spool, objects) = (self.spool.clone(), mem::take(&mut self.queued));
            // A main member seals no blocks, so this lane never waits for the store.
            outlet.run(Lane::StoreSealed, move |_| {
                let encode = |it| borsh::to_vec(&it).expect("it is in memory");
                let records = Vec::from_iter(objects.into_iter().map(encode));
                DepositOutcome::Spooled(spool.append(&records)).into()
            });
        }
        if let Some((inspector, keys)) = inspector {
            self.passing.is_busy = true;
            let spool = self.spool.clone();
            outlet.run(Lane::Offload, move |_| {
                DepositOutcome::PassedOn(pass_on(&spool, &inspector, keys)).into()
            });
        }
    }

    /// Whether it is time to pass something on to the store.
    pub(super) fn is_due(&self, outlet: &Outlet) -> bool {
        self.spool.size_bytes() > 0 && self.passing.is_due(outlet.now.moment)
    }

    pub(super) fn handle_spooled(&mut self, outlet: &mut Outlet, result: kedge_store::Result<()>) {
        let is_kept = outlet.unless_full(result).is_some();
        let answer = if is_kept { Deposit::Kept } else { Deposit::Refused };
        for (asker, height, header) in self.writing.take().into_iter().flatten() {
            outlet.send(asker, answer(height, header));
        }
    }

    pub(super) fn handle_passed_on(&mut self, outlet: &mut Outlet, result: Result<bool>) {
        let pause = PAUSE * u32::from(result != Ok(true));
        self.passing.finish(outlet, result.err(), pause);
    }

    pub(super) fn gauge(&self, gauges: &mut Gauges) {
        let used = self.spool.size_bytes();
        gauges.set(Gauges::DEPOSITS, used, used.midpoint(self.spare_bytes.unwrap_or(0)).max(used));
    }
}

/// Sees that the store has the oldest deposits, and then drops them. Tells whether the disk let it.
fn pass_on(spool: &Spool, inspector: &Inspector, keys: Keys) -> Result<bool> {
    let Ok(Some(mut oldest)) = spool.oldest(STEP_OBJECTS, STEP_BYTES) else { return Ok(false) };
    let objects: Vec<Object> =
        oldest.records.drain(..).filter_map(|it| borsh::from_slice(&it).ok()).collect();
    let shelf = &inspector.shelf;
    let names = Vec::from_iter(objects.iter().map(|(name, _)| name.clone()));
    inspector.in_own_store(|| {
        let lacking = lacking_of(shelf, objects)?;
        if lacking.is_empty() {
            return Ok(());
        }
        shelf.objects.put_all(lacking.clone())?;
        lacking_of(shelf, lacking)?
            .pop()
            .map_or(Ok(()), |(name, _)| Err(ObjectError::Missing(name)))
    })?;
    shelf.confirm_shared(names.into_iter(), keys)?;
    Ok(spool.release(&oldest).is_ok())
}

/// Those of `objects` that the store lacks. One that it has whole is never written over.
fn lacking_of(shelf: &Shelf, objects: Vec<Object>) -> Result<Vec<Object>> {
    let wants = Vec::from_iter(objects.iter().map(|(name, _)| Want::from(name.clone())));
    let mut lacking = Vec::new();
    for ((name, bytes), found) in objects.into_iter().zip(shelf.objects.get_all(&wants)) {
        match found {
            Err(error @ ObjectError::Unavailable(_)) => return Err(error),
            Ok(found) if found == bytes || unpack(&name, &found).is_ok() => {}
            _ => lacking.push((name, bytes)),
        }
    }
    Ok(lacking)
}
