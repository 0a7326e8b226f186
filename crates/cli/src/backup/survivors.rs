//! What has survived of the old ledger beside its backup: its object store, the data folders that are
//! on this machine, and the operator's folder. No node is asked.

use std::{iter, ops::RangeInclusive, path::Path, sync::Arc};

use anyhow::Result;
use kedge_ledger::{
    Anchor, Currency, Genesis, Height, MainBlock, MainHeight, NodeId, Roster, RosterEvidence, Seat,
    ShardId,
};
use kedge_node::{Assignment, Config, Relics, Settings, add_data_folder, file, open_relics};
use kedge_shard::{AnchoredBlock, BlockSettings};

use super::{folder::Part, older::Older};
use crate::{dev, output, provision::Ledger};

/// So many blocks are fetched at once.
const STEP_BLOCKS: usize = 16;
/// The store lists only its folders, each of which has up to so many blocks.
const FOLDER_BLOCKS: u64 = 256;

pub(super) struct Survivors<'a> {
    genesis: Arc<Genesis>,
    ledger: Option<Ledger>,
    assignments: &'a [Assignment],
    /// The newest backup in the same parent folder. It may be the one that is restored.
    pub(super) newest: Option<Older>,
}

/// One shard's final blocks, as far as they have survived. Those that are only in a log are not read.
pub(super) struct Blocks {
    relics: Relics,
    /// No block is outside these heights.
    heights: Option<RangeInclusive<u64>>,
    /// They have the longest key window that is known.
    pub(super) settings: BlockSettings,
}

impl<'a> Survivors<'a> {
    /// The old ledger's folder is the one whose `operator/` has `genesis_file`.
    pub(super) fn find(
        (genesis, genesis_file): (&Arc<Genesis>, &Path),
        backup: &Path,
        assignments: &'a [Assignment],
    ) -> Result<Self> {
        let (genesis_file, backup) = (genesis_file.canonicalize()?, std::path::absolute(backup)?);
        let folder = genesis_file.ancestors().nth(2).unwrap_or(&genesis_file);
        let newest = backup.parent().and_then(|parent| Older::newest_in(genesis, parent));
        Ok(Self { newest, ..Self::of_folder(genesis, folder, assignments) })
    }

    /// Those that the ledger's `folder` leads to, if it is that.
    pub(super) fn of_folder(
        genesis: &Arc<Genesis>,
        folder: &Path,
        assignments: &'a [Assignment],
    ) -> Self {
        let ledger = Ledger::open(folder).ok().filter(|it| it.genesis.id() == genesis.id());
        Self { genesis: genesis.clone(), ledger, assignments, newest: None }
    }

    /// A roster that has the currencies up to the block `main`.
    pub(super) fn roster(&self, main: &MainBlock) -> Option<Arc<Roster>> {
        let (relics, _) = self.relics(None).ok()?;
        let filed = self.ledger.as_ref().and_then(Ledger::kept_roster);
        let backed_up = self.newest.as_ref().and_then(|it| it.folder.read(Part::Roster).ok());
        let is_recent = |it: &RosterEvidence| {
            (it.main.block.height >= main.height || it.main.block.registry == main.registry)
                && it.check(&self.genesis).is_ok()
        };
        let mut found = relics.rosters().iter().cloned().chain(filed).chain(backed_up);
        found.find(is_recent).map(|it| it.roster).or_else(|| {
            let stored = relics.stored_roster(main.height)?;
            // The audit notices if any later currency is missing.
            let names_the_first =
                stored.roster.currencies().any(|it| it.currency == Currency::FIRST);
            (names_the_first || is_recent(&stored)).then_some(stored.roster)
        })
    }

    /// The rosters that the main shard's data folders and the store have.
    pub(super) fn rosters(&self) -> Vec<RosterEvidence> {
        let Ok((mut relics, _)) = self.relics(None) else { return Vec::new() };
        let folders = relics.stored_heights().ok().flatten();
        let last = folders.map(|it| MainHeight(it.end().saturating_add(FOLDER_BLOCKS)));
        relics
            .rosters()
            .iter()
            .cloned()
            .chain(last.and_then(|it| relics.stored_roster(it)))
            .collect()
    }

    /// The roster of the genesis. It needs no evidence, so any main block stands in for that.
    pub(super) fn first_roster(&self) -> Option<RosterEvidence> {
        let first_block = |shard| self.blocks(shard).ok()?.after(Height(0)).next()?.ok();
        let anchored = ShardId::first(self.genesis.origins.len()).find_map(first_block)?;
        let roster = Arc::new(Roster::origin(&self.genesis));
        Some(RosterEvidence { roster, main: anchored.anchor.main.clone() })
    }

    /// The anchor of the first block of `shard` that has survived after `height`, and as many of those
    /// in between as can be made anew.
    pub(super) fn anchors_after(&self, shard: ShardId, height: Height) -> Result<Vec<Anchor>> {
        let Some(later) = self.blocks(shard)?.after(height).next().transpose()? else {
            return Ok(Vec::new());
        };
        let mut anchors = self.relics(None)?.0.anchors_before(&later.anchor, height.next());
        anchors.push(Anchor::clone(&later.anchor));
        Ok(anchors)
    }

    pub(super) fn blocks(&self, shard: ShardId) -> Result<Blocks> {
        let (mut relics, settings) = self.relics(Some(shard))?;
        let stored = relics.stored_heights().unwrap_or_else(|error| {
            output::remark!("The old ledger's object store cannot be read: {error}.");
            None
        });
        let stored = stored.map(|it| *it.start()..=it.end().saturating_add(FOLDER_BLOCKS));
        let settings = with_stored_window(settings, relics.key_window_hours());
        let spans = relics.archived_heights().chain(stored);
        let heights =
            spans.reduce(|all, it| *all.start().min(it.start())..=*all.end().max(it.end()));
        Ok(Blocks { relics, heights, settings })
    }

    fn relics(&self, shard: Option<ShardId>) -> Result<(Relics, BlockSettings)> {
        let members =
            Seat::ALL.map(|seat| shard.map_or(NodeId::Main(seat), |it| NodeId::Shard(it, seat)));
        let folders =
            self.ledger.iter().flat_map(|ledger| members.map(|it| ledger.node_folder(it)));
        let configs =
            folders.filter_map(|it| Config::load(&it.join(file::SETTINGS), self.assignments).ok());
        let mut configs = Vec::from_iter(configs);
        for config in &mut configs {
            let of_dev = self.ledger.as_ref().map(|it| {
                it.cluster_file().with_file_name(dev::DATA).join(config.node.to_string())
            });
            if let Some(folder) = of_dev.filter(|it| it.exists()) {
                config.data = folder;
            }
        }

        let mut planned =
            self.ledger.as_ref().map(|it| it.topology.settings.clone()).unwrap_or_default();
        self.assignments.iter().for_each(|it| it.apply(&mut planned));
        let planned = Settings::from_table(planned)?;
        let (settings, node) =
            configs.first().map_or((&planned, members[0]), |it| (&it.settings, it.node));
        let folder = &self.ledger.as_ref().map(|it| it.node_folder(node)).unwrap_or_default();
        let mut relics = open_relics((self.genesis.clone(), shard), settings, folder)
            .unwrap_or_else(|error| {
                output::remark!("The old ledger's object store cannot be read: {error}.");
                Relics::new(self.genesis.clone(), shard, None)
            });
        let has_files = |it: &&Config| it.data.read_dir().is_ok_and(|mut all| all.next().is_some());
        for config in configs.iter().filter(has_files) {
            if let Err(error) = add_data_folder(&mut relics, config) {
                output::remark!("The data folder of {} cannot be read: {error}.", config.node);
            }
        }

        let known = configs.iter().map(|it| &it.settings).chain([&planned]).map(|it| it.host.block);
        let hours = known.map(|it| it.key_window_hours);
        let key_window_hours = hours.max().unwrap_or(0);
        Ok((relics, BlockSettings { key_window_hours, ..settings.host.block }))
    }
}

/// Lengthens a key window to the one that the store names. An earlier release left none there, and
/// the operator's files may be stale, so the default then stands for it.
pub(super) fn with_stored_window(known: BlockSettings, stored_hours: Option<u32>) -> BlockSettings {
    let hours = stored_hours.unwrap_or(BlockSettings::default().key_window_hours);
    BlockSettings { key_window_hours: known.key_window_hours.max(hours), ..known }
}

impl Blocks {
    /// Those after `height`, oldest first.
    pub(super) fn after(&self, height: Height) -> impl Iterator<Item = Result<AnchoredBlock>> {
        let heights =
            self.heights.iter().flat_map(move |it| height.next().0.max(*it.start())..=*it.end());
        self.at(heights).filter_map(Result::transpose)
    }

    /// The block at each height from `height` down, if it has survived.
    pub(super) fn down_from(
        &self,
        height: Height,
    ) -> impl Iterator<Item = Result<Option<AnchoredBlock>>> {
        self.at((1..=height.0).rev())
    }

    fn at(
        &self,
        mut heights: impl Iterator<Item = u64>,
    ) -> impl Iterator<Item = Result<Option<AnchoredBlock>>> {
        let steps = iter::repeat_with(move || Vec::from_iter(heights.by_ref().take(STEP_BLOCKS)));
        steps.take_while(|it| !it.is_empty()).flat_map(|step| match self.relics.blocks(&step) {
            Ok(blocks) => blocks.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error.into())],
        })
    }
}
