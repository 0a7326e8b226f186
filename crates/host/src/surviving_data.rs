//! What is left of a committee's past in the object store and on its members' disks.
//!
//! It runs at the operator's, and not in a node. Whatever it gives as final bears the main shard's signatures.

mod logs;

use std::{cell::Cell, iter, ops::RangeInclusive, sync::Arc};

use kedge_anchor::{ArchivedRound, cut_from_archive};
use kedge_ledger::{
    Anchor, Block, Format, Genesis, HandOver, Height, Listing, MainHeight, Residents, Roster,
    RosterEvidence, ShardId,
};
use kedge_shard::AnchoredBlock;
use kedge_store::{
    Archive, Disk, Settings, Spot,
    objects::{ObjectError, Objects},
    read_note,
};

use self::logs::MemberDisk;
use crate::{
    Deposits, StateSource,
    kind::{Kind, Record, slot_of},
    registrar,
    stored::{Salvage, Shelf},
};

/// The places that may have one committee's records.
pub struct SurvivingData {
    kind: Kind,
    salvage: Arc<Salvage>,
    /// It reads the salvage.
    shelf: Shelf,
    disks: Vec<MemberDisk>,
    archives: Vec<Archive>,
    rosters: Vec<RosterEvidence>,
    /// The buckets that arrived in the logs that have been replayed.
    arrived: Vec<(HandOver, Residents)>,
}

impl SurvivingData {
    /// Those of `shard`, or with `None`, of the main shard.
    pub fn new(
        (genesis, shard): (Arc<Genesis>, Option<ShardId>),
        store: Option<Arc<dyn Objects>>,
        deposits: Arc<Deposits>,
    ) -> Self {
        let (kind, salvage) = (Kind { genesis, shard }, Arc::new(Salvage::new(store, deposits)));
        let shelf = Shelf::new(kind.clone(), salvage.clone());
        let (disks, archives, rosters, arrived) = Default::default();
        Self { kind, salvage, shelf, disks, archives, rosters, arrived }
    }

    /// Whether they include an object store.
    pub fn has_store(&self) -> bool {
        self.salvage.has_store()
    }

    /// Takes anchors from elsewhere, for blocks whose own may be missing.
    pub fn learn(&self, anchors: &[Anchor]) {
        for anchor in anchors.iter().filter(|it| self.kind.is_anchor_of(it.header.height().0, it)) {
            self.salvage.add_anchor(&self.shelf, anchor);
        }
    }

    /// Adds a member's disk. Opening an archive or a log can mend it, so `disk` should be an overlay.
    pub fn add_disk(
        &mut self,
        disk: Arc<dyn Disk>,
        settings: &Settings,
        source: StateSource,
    ) -> kedge_store::Result<()> {
        let noted = read_note(&*disk, registrar::FILE).ok().flatten();
        let roster = noted.and_then(|bytes| RosterEvidence::decode(&bytes).ok());
        self.rosters.extend(roster.filter(|it| it.check(&self.kind.genesis).is_ok()));
        self.disks.push(MemberDisk { disk: disk.clone(), settings: settings.clone(), source });
        self.archives.push(Archive::open(disk, settings)?);
        Ok(())
    }

    /// The roster that each disk has.
    pub fn rosters(&self) -> &[RosterEvidence] {
        &self.rosters
    }

    /// The heights that the disks reach over.
    pub fn archived_heights(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.archives.iter().filter_map(|it| Some(it.first_from(1)?..=it.last()?))
    }

    /// From the first height of the store's first folder to that of its last.
    pub fn stored_heights(&self) -> Result<Option<RangeInclusive<u64>>, ObjectError> {
        let folders = self.shelf.objects.folders(&self.shelf.name("blocks"))?;
        let firsts = || folders.iter().filter_map(|name| name.parse::<u64>().ok());
        Ok(firsts().min().zip(firsts().max()).map(|(first, last)| first..=last))
    }

    /// A shard's final block at each of `heights`, if any place has it.
    pub fn blocks(&self, heights: &[u64]) -> Result<Vec<Option<AnchoredBlock>>, ObjectError> {
        let mut found = Vec::from_iter(heights.iter().map(|&height| self.archived(height)));
        let lacking = heights.iter().zip(&mut found).filter(|(_, block)| block.is_none());
        let (sought, places): (Vec<u64>, Vec<_>) = lacking.map(|(at, place)| (*at, place)).unzip();
        for (place, pack) in iter::zip(places, self.shelf.read_or_mend(&sought)) {
            match pack.map(|mut records| records.pop()) {
                Ok(Some(Record::Shard(block))) => *place = Some(block),
                Err(error @ ObjectError::Unavailable(_)) => return Err(error),
                _ => {}
            }
        }
        Ok(found)
    }

    /// Every block that a shard sealed at `height`, or was filling. No signature vouches for them.
    pub fn sealed_at(&self, height: Height) -> Result<Vec<Block>, ObjectError> {
        self.shelf.sealed_at(height.0)
    }

    /// The `block.key_window_hours` that the members had, unless an earlier release ran them.
    pub fn key_window_hours(&self) -> Result<Option<u32>, ObjectError> {
        self.shelf.key_window_hours()
    }

    /// The newest amended roster up to the main block at `height`, of those that the store shows. It
    /// finds each amendment by a binary search, since a main block commits to its roster.
    pub fn stored_roster(&self, height: MainHeight) -> Result<Option<RosterEvidence>, ObjectError> {
        let (mut roster, mut newest) = (Arc::new(Roster::origin(&self.kind.genesis)), None);
        let mut first = 0;
        while let Some(next) = self.next_edition(&roster, first..=slot_of(height))? {
            (roster, first) = (next.roster.clone(), slot_of(next.main.block.height));
            newest = Some(next);
        }
        Ok(newest)
    }

    /// The edition after `roster`, if one of the `slots` made it. The first of them did not.
    fn next_edition(
        &self,
        roster: &Roster,
        slots: RangeInclusive<u64>,
    ) -> Result<Option<RosterEvidence>, ObjectError> {
        let (shelf, root) = (&self.shelf, roster.tree().root());
        let (mut unamended, mut amended) = slots.into_inner();
        while amended.abs_diff(unamended) > 1 {
            let middle = unamended.midpoint(amended);
            // The store lacks the newest records.
            if stored_round(shelf, middle)?.is_some_and(|it| it.main.block.registry == root) {
                unamended = middle;
            } else {
                amended = middle;
            }
        }
        Ok(stored_round(shelf, amended)?.and_then(|ArchivedRound { main, amendment, .. }| {
            let roster = Arc::new(roster.amended(&self.kind.genesis, &amendment?).ok()?);
            Some(RosterEvidence { roster, main })
        }))
    }

    /// The anchors of a shard's blocks from `first` up to that of `later`, made anew from the main
    /// shard's stored records. It lacks the earlier ones if the store lacks a record.
    pub fn anchors_before(
        &self,
        later: &Anchor,
        first: Height,
    ) -> Result<Vec<Anchor>, ObjectError> {
        let outage = Cell::new(None);
        let read = |height| {
            stored_round(&self.shelf, slot_of(height)).map_err(|it| outage.set(Some(it))).ok()?
        };
        let (shard, mut found) = (later.header.shard(), Vec::<Anchor>::new());
        let step = |&height: &MainHeight| {
            let (round, cut) = (read(height)?, cut_from_archive(height, read)?);
            let listing = Listing::new(&round.anchored, cut.iter().map(|it| it.header));
            found.extend(
                listing.anchors(&round.main).into_iter().filter(|it| it.header.shard() == shard),
            );
            if found.iter().any(|it| it.header.height() <= first) {
                return None;
            }
            let before = read(MainHeight(height.0.checked_sub(1)?))?;
            before.anchored_at.get(shard.index()).copied().filter(|it| *it < height)
        };
        iter::successors(Some(later.main_height()), step).for_each(drop);
        outage.take().map_or(Ok(found), Err)
    }

    fn archived(&self, height: u64) -> Option<AnchoredBlock> {
        let read = |archive: &Archive| {
            let mut next = Spot::start_of(height);
            AnchoredBlock::from_parts(iter::from_fn(|| {
                let part = archive.get(Some(next).filter(|it| it.height == height)?).ok()??;
                next = next.next(part.is_last);
                Some(part.bytes)
            }))
        };
        let is_genuine =
            |it: &AnchoredBlock| self.kind.is_anchor_of(height, &it.anchor) && it.matches_anchor();
        self.archives.iter().filter_map(read).find(is_genuine)
    }
}

/// A record that is missing or damaged is `None`. It fails only if the store cannot be asked.
fn stored_round(shelf: &Shelf, slot: u64) -> Result<Option<ArchivedRound>, ObjectError> {
    let records = match shelf.read_or_mend(&[slot]).remove(0) {
        Err(error @ ObjectError::Unavailable(_)) => return Err(error),
        pack => pack.unwrap_or_default(),
    };
    Ok(match records.into_iter().find(|it| it.slot() == slot) {
        Some(Record::Main(round)) => Some(ArchivedRound::clone(&round)),
        Some(Record::Shard(_)) | None => None,
    })
}
