//! The blocks that only a shard's logs have. An archive lacks all since its last sync.

use std::{cmp::Reverse, sync::Arc};

use kedge_committee::Position;
use kedge_ledger::{HandOver, Height, Limits, Residents, Seat, SecretKey, ShardId};
use kedge_shard::{Chain, Member, SealedBlock};
use kedge_store::{Checkpoints, Disk, Log, Settings};

use super::SurvivingData;
use crate::{
    OpenError, Rebuilder, StateSource,
    checkpoint::{Loader, newest_place},
    kind::Loaded,
};

/// A member's disk, with what it takes to load its state.
pub(super) struct MemberDisk {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) settings: Settings,
    pub(super) source: StateSource,
}

impl SurvivingData {
    /// Whether [replaying the logs](Self::replay_logs) may give a block after `known` that nothing else
    /// has. That takes a member's memory, and this does not.
    pub fn may_logs_add(&self, known: Height) -> bool {
        let Some(newest) = self.disks.iter().max_by_key(|it| it.last_entry()) else { return false };
        let Some((start, end)) = newest.reach(&self.kind.genesis.limits) else { return true };
        let survives = |height| self.blocks(&[height]).is_ok_and(|it| it[0].is_some());
        let follows_on = start <= known || self.archived(start.0).is_some();
        !(follows_on && (start.max(known).next().0..=end.0).all(survives))
    }

    /// Executes the most recent log, which has every committed entry if three disks are left. Another
    /// follows only if it fails, is cut short by damage, or no archive has the block that it starts
    /// from. Gives the failures.
    pub fn replay_logs(&mut self) -> Vec<OpenError> {
        let Some(shard) = self.kind.shard else { return Vec::new() };
        self.disks.sort_by_cached_key(|it| Reverse(it.last_entry()));
        let (mut failures, mut arrived, mut is_first) = (Vec::new(), Vec::new(), true);
        for disk in &self.disks {
            match self.replay_log((shard, disk), is_first, &mut arrived) {
                Ok(None) => {}
                Ok(Some(start)) if start.0 == 0 || self.archived(start.0).is_some() => break,
                Ok(_) => is_first = false,
                Err(error) => failures.push(error),
            }
        }
        self.arrived = arrived;
        failures
    }

    /// The accounts that came with `hand_over`, if a log that has been replayed has its arrival.
    pub fn arrived(&self, hand_over: &HandOver) -> Option<Residents> {
        self.arrived.iter().find(|(it, _)| it == hand_over).map(|(_, accounts)| accounts.clone())
    }

    /// A replay that starts from a member's checkpoint of block `least` or later, and so needs no store.
    pub fn rebuilder(&self, least: Height) -> Option<Rebuilder> {
        let shard = self.kind.shard?;
        self.disks.iter().find_map(|disk| {
            let (chain, source) = self.checkpoint(shard, disk).ok()?;
            Rebuilder::resume(self.shelf.clone(), source, chain)
                .ok()
                .filter(|it| it.height() >= least)
        })
    }

    /// Gives the block that the log starts from, unless damage has kept it from its last entry.
    fn replay_log(
        &self,
        (shard, member): (ShardId, &MemberDisk),
        keeps_unanchored: bool,
        arrived: &mut Vec<(HandOver, Residents)>,
    ) -> Result<Option<Height>, OpenError> {
        let written = member.last_entry();
        let (chain, source) = self.checkpoint(shard, member)?;
        let (_, log, _) = Log::open(member.disk.clone(), &member.settings, chain.applied())?;
        let keep = |SealedBlock { block, anchor }| match anchor {
            Some(anchor) if self.archived(anchor.header.height().0).is_none() => {
                self.salvage.add_block(&self.shelf, &block);
                self.salvage.add_anchor(&self.shelf, &anchor);
            }
            None if keeps_unanchored => self.salvage.add_block(&self.shelf, &block),
            _ => {}
        };
        // Execution reads no seat, key or setting.
        let (place, key) = ((shard, Seat::ALL[0]), SecretKey::from_seed([0; 32]));
        let start = chain.sealed();
        let reached = log.entries.last().map_or(chain.applied(), |it| it.position);
        let member = Member::new(self.kind.genesis.clone(), place, key, Default::default(), chain);
        arrived.extend(member.reenact(&log.entries, &*source.threads, keep));
        Ok((Some(reached) >= written).then_some(start))
    }

    /// The state that the member would start from. All members have the same starting accounts, so
    /// any file of them will do.
    fn checkpoint(
        &self,
        shard: ShardId,
        member: &MemberDisk,
    ) -> Result<(Chain, StateSource), OpenError> {
        let load = |source| self.checkpoint_with(shard, member, source);
        load(member.source.clone()).or_else(|error| {
            let copies = self.disks.iter().filter_map(|it| it.source.copy_on(&*it.disk));
            let others = self.disks.iter().filter(|it| !Arc::ptr_eq(&it.disk, &member.disk));
            let mut sources = copies.chain(others.map(|it| it.source.clone()));
            sources.find_map(|it| load(it).ok()).ok_or(error)
        })
    }

    fn checkpoint_with(
        &self,
        shard: ShardId,
        MemberDisk { disk, settings, .. }: &MemberDisk,
        source: StateSource,
    ) -> Result<(Chain, StateSource), OpenError> {
        let source = source.of(&self.kind.genesis, shard);
        let loader = Loader { kind: self.kind.clone(), source: Some(source.clone()) };
        let chain = match loader.load_newest(&Checkpoints::open(disk.clone(), settings)?)? {
            Some(Loaded::Shard(chain)) => *chain,
            _ => source.first_chain(&self.kind.genesis, shard)?,
        };
        Ok((chain, source))
    }
}

impl MemberDisk {
    /// The block that its log starts from, and the last that it can make, unless anything is damaged.
    fn reach(&self, limits: &Limits) -> Option<(Height, Height)> {
        let written = self.last_entry();
        let checkpoints = Checkpoints::open(self.disk.clone(), &self.settings).ok()?;
        let (position, start) = newest_place(&checkpoints).ok()?;
        let (_, log, _) = Log::open(self.disk.clone(), &self.settings, position).ok()?;
        let reached = log.entries.last().map_or(position, |it| it.position);
        let end = Height(start.0.saturating_add(Member::most_blocks_of(&log.entries, limits)));
        (Some(reached) >= written).then_some((start, end))
    }

    fn last_entry(&self) -> Option<Position> {
        Log::written_entries(&*self.disk).ok()?.last().map(|it| it.position)
    }
}
