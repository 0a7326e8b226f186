//! A shard as the object store and stopped members' disks have it, for a partial backup.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, ensure};
use kedge_ledger::{
    Anchor, Block, Books, Bundle, Evidence, HandOver, Height, Limits, NodeId, Place, Record,
    Residents, Roster, Seat, Sequence, ShardId, Stamp, State, Timestamp,
};
use kedge_node::{Config, RebuildError, Rebuilder, begin_rebuild};
use kedge_shard::{AnchoredBlock, BlockSettings};
use tokio::task::block_in_place;

use super::{
    folder::{Folder, Part},
    keys::KeysWriter,
    reach::Reach,
    remains::Search,
    stand_ins::{block_before, is_stand_in, line_to},
    survivors::Blocks,
};
use crate::{last_resort::rebuild::settings_file, output, provision::Ledger};

/// A replay has passed a lost anchor or block, which the backup then cannot do without.
#[derive(Debug, thiserror::Error)]
#[error("block {0} is needed, and it or its anchor is lost")]
pub(super) struct Gap(Height);

pub(super) struct StoredShard {
    /// That of its last block, unless it has none.
    pub(super) anchor: Option<Anchor>,
    pub(super) books: Books,
    settings: BlockSettings,
    blocks: Blocks,
}

impl StoredShard {
    /// Replays the shard as far as it has survived, and writes its accounts into `draft`. `shown`
    /// are its newest anchors, if the main shard runs.
    pub(super) fn copy(
        search: &Search<'_>,
        (shard, shown): (ShardId, Vec<Anchor>),
        roster: &Roster,
        draft: &Folder,
    ) -> Result<Self> {
        let Search { ledger_folder, assignments, statuses, survivors, .. } = *search;
        ensure!(Ledger::is_complete(ledger_folder), "that takes the operator's cluster file");
        let ledger = Ledger::open(ledger_folder)?;
        let node = NodeId::Shard(shard, Seat::ALL[0]);
        let config = Config::load(&settings_file(&ledger, node)?, assignments)?;
        let planned = kedge_node::Settings::from_table(ledger.topology.settings.clone())?;
        let mut block = config.settings.host.block;
        let shown_hours =
            statuses.iter().map(|it| it.counters.get(kedge_service::Counter::KeyWindowHours));
        let ledgers_hours = match roster.policy() {
            Some(policy) => policy.key_window_hours,
            None => shown_hours.max().unwrap_or(0).try_into()?,
        };
        block.key_window_hours =
            block.key_window_hours.max(planned.host.block.key_window_hours).max(ledgers_hours);
        let blocks = survivors.blocks(shard)?;
        block.key_window_hours = block.key_window_hours.max(blocks.settings.key_window_hours);
        let mut replay = if blocks.surviving_data.has_store() {
            begin_rebuild(&config, shard)?
        } else {
            blocks
                .surviving_data
                .rebuilder(Height(0))
                .context("none is in reach, and no data folder is either")?
        };
        blocks.surviving_data.learn(&shown);
        replay.learn(shown);
        if let Some(obstacle) = replay_all(&mut replay, search, &blocks)? {
            let height = replay.height();
            output::remark!(
                "WARNING: the store gives shard {shard} only up to block {height}: {obstacle}."
            );
        }
        let url = &config.settings.host.objects.url;
        ensure!(
            replay.height().0 > 0 || replay.has_any_word(roster)?,
            "{url} has nothing of it; is that mounted?"
        );
        draft.write(Part::Accounts(shard), replay.snapshot())?;
        output::remark!(
            "The store gives shard {shard} with the keys of {} hours. If its key window was longer, \
             run this again with --set block.key_window_hours=HOURS.",
            block.key_window_hours
        );

        let books = replay.snapshot().books().clone();
        let stored = Self { anchor: None, books, settings: block, blocks };
        let last = stored.newest_first().next().transpose()?;
        Ok(Self { anchor: last.map(|it| Anchor::clone(&it.anchor)), ..stored })
    }

    /// Steps back to its last anchored block before `end`, and writes its accounts again.
    pub(super) fn set_back(mut self, end: Height, draft: &Folder) -> Result<Self> {
        let part = Part::Accounts(self.books.shard);
        let (mut snapshot, mut last) = (draft.read::<State>(part)?.sealed().clone(), None);
        for anchored in self.newest_first() {
            let AnchoredBlock { anchor, block } = anchored?;
            if block.header.height() < end && !is_stand_in(&anchor) {
                last = Some(Anchor::clone(&anchor));
                break;
            }
            snapshot.undo(&block)?;
        }
        draft.write(part, &snapshot)?;
        (self.anchor, self.books) = (last, snapshot.books().clone());
        Ok(self)
    }

    /// The bundles past the counts that their destinations have `received`, each with the accounts
    /// that it hands over.
    pub(super) fn in_flight(
        &self,
        limits: &Limits,
        received: impl Fn(ShardId) -> Sequence,
    ) -> Result<Vec<(Evidence<Bundle>, Vec<Residents>)>> {
        let mut found = Vec::new();
        for anchored in self.newest_first() {
            let AnchoredBlock { anchor, block } = anchored?;
            for bundle in block.prove_bundles(limits) {
                if bundle.claim.end() > received(bundle.claim.destination) {
                    let own =
                        block.hand_overs().filter(|it| bundle.claim.hand_overs.contains(&it.0));
                    let accounts = own.map(|it| it.2.clone()).collect();
                    found.push((bundle.anchored(Anchor::clone(&anchor)), accounts));
                }
            }
            if block.prior_channels.iter().all(|it| it.sent.count <= received(it.peer)) {
                break;
            }
        }
        found.sort_by_key(|(it, _)| (it.claim.destination, it.claim.first));
        Ok(found)
    }

    /// Gives `take` the records of each block that took in anything past the counts that the sources have `sent`.
    pub(super) fn arrivals(
        &self,
        sent: impl Fn(ShardId) -> Sequence,
        mut take: impl FnMut(Height, &[Record]),
    ) -> Result<()> {
        for anchored in self.newest_first() {
            let block = anchored?.block;
            take(block.header.height(), &block.records);
            if block.prior_channels.iter().all(|it| it.received.count <= sent(it.peer)) {
                break;
            }
        }
        Ok(())
    }

    /// Writes the keys of the window and of `reach`. Gives their first block, unless the store lacks one.
    pub(super) fn copy_keys(
        &self,
        reach: Reach,
        writer: &mut KeysWriter,
    ) -> Result<Option<Height>> {
        writer.take_window(
            self.newest_first().map(|it| Ok(it.ok())),
            (self.books.height, reach),
            self.settings,
        )
    }

    /// The time of its last block, unless it has none.
    pub(super) fn time(&self) -> Result<Option<Timestamp>> {
        let last = self.newest_first().next().transpose()?;
        Ok(last.and_then(|it| it.block.stamps.last().map(|stamp| stamp.time)))
    }

    /// The time of the record at `place`.
    pub(super) fn time_at(&self, place: Place) -> Result<Option<Timestamp>> {
        let mut blocks = self.newest_first().map(|it| it.map(|it| it.block));
        let is_later = |it: &Arc<Block>| it.header.height() > place.height;
        let block = blocks.find(|it| !it.as_ref().is_ok_and(is_later)).transpose()?;
        Ok(block.map(|it| Stamp::time_of(&it.stamps, place.index)))
    }

    fn newest_first(&self) -> impl Iterator<Item = Result<AnchoredBlock>> {
        let mut found = self.blocks.down_from(self.books.height);
        let mut later = None::<Arc<Anchor>>;
        (1..=self.books.height.0).rev().map(move |height| {
            let next = later.take();
            let block = match (block_in_place(|| found.next()).transpose()?.flatten(), next) {
                (None, Some(next)) => block_in_place(|| block_before(&next, &self.blocks))?,
                (block, _) => block,
            };
            let block = block.ok_or(Gap(Height(height)))?;
            later = Some(block.anchor.clone());
            Ok(block)
        })
    }
}

/// Replays as far as it can, and goes on from a member's checkpoint if that is past what is in the way.
/// If a later block is known to be final, it gives the last such obstacle.
fn replay_all(replay: &mut Rebuilder, search: &Search, blocks: &Blocks) -> Result<Option<String>> {
    loop {
        let Some(obstacle) = replay_unbroken(replay, search, blocks)? else { return Ok(None) };
        let past_it = || blocks.surviving_data.rebuilder(replay.height().next());
        let Some(later) = search.passes_gaps.then(past_it).flatten() else {
            return Ok(Some(obstacle));
        };
        *replay = later;
    }
}

fn replay_unbroken(
    replay: &mut Rebuilder,
    search: &Search,
    blocks: &Blocks,
) -> Result<Option<String>> {
    let mut obstacle = replay.go_as_far_as_stored()?.map(|it| it.to_string());
    let mut others = BTreeMap::new();
    let mut elsewhere = |(source, height): (ShardId, Height), due: &[HandOver]| {
        let logged =
            due.iter().map(|it| blocks.surviving_data.arrived(it)).collect::<Option<Vec<_>>>();
        logged.or_else(|| {
            let theirs =
                others.entry(source).or_insert_with(|| search.survivors.blocks(source).ok());
            let block = theirs.as_ref()?.surviving_data.blocks(&[height.0]).ok()?.pop()??.block;
            let find = |due: &HandOver| Some(block.hand_overs().find(|it| it.0 == *due)?.2.clone());
            due.iter().map(find).collect()
        })
    };
    for later in blocks.after(replay.height()) {
        let later = later?;
        let mut run = with_new_anchors(search, blocks, replay.height(), &later.anchor)?;
        let state = run.last().map_or(replay.summary(), |it| it.block.header.state);
        let sealed = blocks.sealed_after(&state, later.block.header.height())?;
        let line = line_to(&later.anchor, &state, sealed);
        let line = line.filter(|it| it.is_empty() || search.passes_gaps);
        let first_anchorless = line.iter().flatten().next().map(|it| it.block.header.height());
        let is_broken = line.is_none();
        if let Some(line) = line {
            run.extend(line);
            run.push(later);
        }
        if !run.is_empty() {
            obstacle = None;
        }
        match (replay.take(run, &mut elsewhere), first_anchorless) {
            (Ok(()), _) if is_broken => {
                let missing = "the next is final, and it or its anchor is missing";
                return Ok(obstacle.or(Some(missing.into())));
            }
            (Err(_), Some(height)) => return Err(Gap(height).into()),
            (Err(lack @ RebuildError::Lacks { .. }), None) => return Ok(Some(lack.to_string())),
            (taken, _) => taken?,
        }
    }
    Ok(obstacle)
}

/// The blocks between `height` and that of `later`, as far as their anchors can be made anew.
fn with_new_anchors(
    search: &Search,
    blocks: &Blocks,
    height: Height,
    later: &Anchor,
) -> Result<Vec<AnchoredBlock>> {
    let (gap, mut found) = (height.next().0..later.header.height().0, Vec::new());
    if !gap.is_empty() {
        blocks.surviving_data.learn(&search.survivors.anchors_before(later, height.next())?);
    }
    for height in gap {
        let Some(block) = blocks.surviving_data.blocks(&[height])?.pop().flatten() else { break };
        found.push(block);
    }
    Ok(found)
}
