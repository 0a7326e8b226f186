//! A shard as the object store has it, for a partial backup.

use anyhow::{Result, ensure};
use kedge_ledger::{
    Anchor, Books, Bundle, Evidence, Height, Limits, NodeId, Record, Residents, Roster, Seat,
    Sequence, ShardId,
};
use kedge_node::{Config, Rebuilder, begin_rebuild};
use kedge_shard::{AnchoredBlock, BlockSettings};
use tokio::task::block_in_place;

use super::{
    folder::{Folder, Part},
    keys::KeysWriter,
    remains::Search,
    survivors::{Survivors, with_stored_window},
};
use crate::{
    last_resort::rebuild::settings_file, output, provision::Ledger, safeguards::Safeguards,
};

/// So many blocks are fetched at once.
const STEP_BLOCKS: u64 = 16;

type Fetch = dyn Fn(&[u64]) -> Vec<Result<AnchoredBlock>>;

pub(super) struct StoredShard {
    /// That of its last block, unless it has none.
    pub(super) anchor: Option<Anchor>,
    pub(super) books: Books,
    settings: BlockSettings,
    fetch: Box<Fetch>,
}

impl StoredShard {
    /// Replays the shard as far as the store has it, and writes its accounts into `draft`. `shown`
    /// are its newest anchors, if the main shard runs.
    pub(super) fn copy(
        &Search { client, ledger_folder, assignments, statuses, .. }: &Search<'_>,
        (shard, shown): (ShardId, Vec<Anchor>),
        roster: &Roster,
        draft: &Folder,
    ) -> Result<Self> {
        ensure!(Ledger::is_complete(ledger_folder), "that takes the operator's cluster file");
        let ledger = Ledger::open(ledger_folder)?;
        let node = NodeId::Shard(shard, Seat::ALL[0]);
        let config = Config::load(&settings_file(&ledger, node)?, assignments)?;
        let planned = kedge_node::Settings::from_table(ledger.topology.settings.clone())?;
        let known = [&config.settings, &planned].map(Safeguards::of_settings);
        let known = known.into_iter().chain(Safeguards::by_committee(statuses).into_values());
        let mut block = config.settings.host.block;
        block.key_window_hours =
            known.map(|it| it.key_window_hours).max().unwrap_or(0).try_into()?;
        let mut replay = begin_rebuild(&config, shard)?;
        let block = with_stored_window(block, replay.key_window_hours()?);
        replay.learn(shown);
        let survivors = Survivors::of_folder(client.genesis(), ledger_folder, assignments);
        replay_all(&mut replay, shard, &survivors)?;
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
        let blocks = replay.into_blocks();
        let fetch = move |heights: &[u64]| {
            block_in_place(|| blocks(heights)).into_iter().map(|it| Ok(it?)).collect()
        };
        let stored = Self { anchor: None, books, settings: block, fetch: Box::new(fetch) };
        let last = stored.newest_first().next().transpose()?;
        Ok(Self { anchor: last.map(|it| Anchor::clone(&it.anchor)), ..stored })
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

    /// The records of what arrived past the counts that the sources have `sent`.
    pub(super) fn arrivals(&self, sent: impl Fn(ShardId) -> Sequence) -> Result<Vec<Record>> {
        let mut found = Vec::new();
        for anchored in self.newest_first() {
            let block = anchored?.block;
            let is_later =
                |it: &&Record| it.arrival().is_some_and(|it| it.sequence >= sent(it.source));
            found.extend(block.records.iter().filter(is_later));
            if block.prior_channels.iter().all(|it| it.received.count <= sent(it.peer)) {
                break;
            }
        }
        Ok(found)
    }

    /// Writes the keys of the window. Gives its first block, unless the store lacks one of its blocks.
    pub(super) fn copy_keys(&self, writer: &mut KeysWriter) -> Result<Option<Height>> {
        writer.take_window(
            self.newest_first().map(|it| Ok(it.ok())),
            self.books.height,
            self.settings,
        )
    }

    fn newest_first(&self) -> impl Iterator<Item = Result<AnchoredBlock>> {
        let lasts = (1..=self.books.height.0).rev().step_by(STEP_BLOCKS as usize);
        lasts.flat_map(|last| {
            (self.fetch)(&Vec::from_iter((1..=last).rev().take(STEP_BLOCKS as usize)))
        })
    }
}

/// Replays as far as it can, and says so if a later block is known to be final.
fn replay_all(replay: &mut Rebuilder, shard: ShardId, survivors: &Survivors) -> Result<()> {
    let mut stopped_at = None;
    let obstacle = loop {
        if let Some(obstacle) = replay.go_as_far_as_stored()? {
            break obstacle.to_string();
        }
        if stopped_at.replace(replay.height()) == Some(replay.height()) {
            break "the next is final, and its anchor is missing".into();
        }
        let anchors = survivors.anchors_after(shard, replay.height())?;
        if anchors.is_empty() {
            return Ok(());
        }
        replay.learn(anchors);
    };
    let height = replay.height();
    output::remark!(
        "WARNING: the store gives shard {shard} only up to block {height}: {obstacle}."
    );
    Ok(())
}
