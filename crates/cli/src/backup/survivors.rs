//! What has survived of the old ledger beside its backup: its object store, the data folders that are
//! on this machine, and the operator's folder. No node is asked.

use std::{
    collections::BTreeSet,
    iter,
    ops::RangeInclusive,
    path::Path,
    sync::{Arc, Mutex, OnceLock},
    time::{Duration, Instant},
};

use anyhow::Result;
use kedge_ledger::{
    Anchor, Block, Currency, Genesis, Height, Issue, MainBlock, MainHeight, NodeId, Roster,
    RosterEvidence, Seat, ShardId, Summary,
};
use kedge_node::{
    Assignment, Config, Deposits, Settings, SurvivingData, add_data_folder, add_deposits, file,
    open_store,
};
use kedge_shard::{AnchoredBlock, BlockSettings};

use super::older::Older;
use crate::{dev, last_resort::rebuild::settings_file, output, provision::Ledger};

/// So many blocks are fetched at once.
const STEP_BLOCKS: usize = 16;
/// The store lists only its folders, each of which has up to so many blocks.
const FOLDER_BLOCKS: u64 = 256;
/// A store that takes so long to fail is not asked again for the next committee.
const SLOW_FAILURE: Duration = Duration::from_secs(3);

pub(crate) struct Survivors<'a> {
    genesis: Arc<Genesis>,
    ledger: Option<Ledger>,
    assignments: &'a [Assignment],
    /// The backups in the same parent folder, oldest first. The one that is restored is among them.
    pub(super) backups: Vec<Older>,
    deposits: OnceLock<Arc<Deposits>>,
    /// The endpoint and URL of each store that has been slow to fail.
    silent_stores: Mutex<BTreeSet<(String, String)>>,
}

/// One shard's blocks, as far as they have survived.
pub(crate) struct Blocks {
    pub(super) surviving_data: SurvivingData,
    /// No block is outside these heights.
    heights: Option<RangeInclusive<u64>>,
    /// They have the longest key window that is known.
    pub(super) settings: BlockSettings,
    /// The longest key window that the store or the operator names, if either does.
    pub(super) named_window_hours: Option<u32>,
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
        let backups = backup.parent().map_or(Ok(Vec::new()), |it| Older::all_in(genesis, it))?;
        Ok(Self { backups, ..Self::of_folder(genesis, folder, assignments) })
    }

    /// Those that the ledger's `folder` leads to, if it is that.
    pub(crate) fn of_folder(
        genesis: &Arc<Genesis>,
        folder: &Path,
        assignments: &'a [Assignment],
    ) -> Self {
        kedge_node::allow_many_files();
        let ledger = Ledger::open(folder).ok().filter(|it| it.genesis.id() == genesis.id());
        let (backups, deposits, silent_stores) = Default::default();
        Self { genesis: genesis.clone(), ledger, assignments, backups, deposits, silent_stores }
    }

    /// A roster that has the currencies up to the block `main`.
    pub(super) fn roster(&self, main: &MainBlock) -> Result<Option<Arc<Roster>>> {
        let (surviving_data, _) = self.surviving_data(None)?;
        let filed = self.ledger.as_ref().and_then(Ledger::kept_roster);
        let backed_up = self.backups.iter().rev().filter_map(Older::roster);
        let is_recent = |it: &RosterEvidence| {
            (it.main.block.height >= main.height || it.main.block.registry == main.registry)
                && it.check(&self.genesis).is_ok()
        };
        let mut found = surviving_data.rosters().iter().cloned().chain(filed).chain(backed_up);
        if let Some(recent) = found.find(is_recent) {
            return Ok(Some(recent.roster));
        }
        // The audit notices if any later currency is missing.
        let will_do = |it: &RosterEvidence| {
            it.roster.currencies().any(|it| it.currency == Currency::FIRST) || is_recent(it)
        };
        Ok(surviving_data.stored_roster(main.height)?.filter(will_do).map(|it| it.roster))
    }

    /// The rosters that the main shard's data folders and the store have. A store that fails partway
    /// would give one that lacks shards, so that is an error.
    pub(super) fn rosters(&self) -> Result<Vec<RosterEvidence>> {
        let (surviving_data, _) = self.surviving_data(None)?;
        let mut found = surviving_data.rosters().to_vec();
        if let Some(folders) = surviving_data.stored_heights()? {
            let last = MainHeight(folders.end().saturating_add(FOLDER_BLOCKS));
            found.extend(surviving_data.stored_roster(last)?);
        }
        Ok(found)
    }

    /// The currencies of the newest roster.
    pub(super) fn currencies(&self) -> Vec<Issue> {
        self.newest_roster().iter().flat_map(|it| it.currencies()).copied().collect()
    }

    /// The newest roster in the operator's folder or in any backup.
    pub(super) fn newest_roster(&self) -> Option<Arc<Roster>> {
        let filed = self.ledger.as_ref().and_then(Ledger::kept_roster);
        let backed_up = self.backups.iter().filter_map(Older::roster);
        let rosters =
            backed_up.chain(filed).filter(|it: &RosterEvidence| it.check(&self.genesis).is_ok());
        rosters.map(|it| it.roster).max_by_key(|it| it.edition())
    }

    /// The roster of the genesis. It needs no evidence, so any main block stands in for that.
    pub(super) fn first_roster(&self) -> Option<RosterEvidence> {
        let first_block = |shard| self.blocks(shard).ok()?.after(Height(0)).next()?.ok();
        let anchored = ShardId::first(self.genesis.origins.len()).find_map(first_block)?;
        let roster = Arc::new(Roster::origin(&self.genesis));
        Some(RosterEvidence { roster, main: anchored.anchor.main.clone() })
    }

    /// As many of the anchors from block `first` up to `later` as can be made anew.
    pub(super) fn anchors_before(&self, later: &Anchor, first: Height) -> Result<Vec<Anchor>> {
        Ok(self.surviving_data(None)?.0.anchors_before(later, first)?)
    }

    /// With all that its logs have, which takes a member's memory.
    pub(super) fn blocks(&self, shard: ShardId) -> Result<Blocks> {
        self.gather(shard, |_| true)
    }

    /// For a reader that needs no block up to `known`. No log is executed unless it may have more.
    pub(super) fn blocks_after(&self, shard: ShardId, known: Height) -> Result<Blocks> {
        self.gather(shard, |it| it.may_logs_add(known))
    }

    /// Its final blocks in the store and in archives, with the `anchors` that may be missing there.
    pub(crate) fn stored(&self, shard: ShardId, anchors: &[Anchor]) -> Result<Blocks> {
        self.gather(shard, |_| false).inspect(|it| it.surviving_data.learn(anchors))
    }

    fn gather(
        &self,
        shard: ShardId,
        needs_logs: impl Fn(&SurvivingData) -> bool,
    ) -> Result<Blocks> {
        let (mut surviving_data, configured) = self.surviving_data(Some(shard))?;
        if needs_logs(&surviving_data) {
            for error in surviving_data.replay_logs() {
                output::remark!("A log of shard {shard} cannot be read: {error}.");
            }
        }
        let stored = surviving_data.stored_heights()?;
        let stored = stored.map(|it| *it.start()..=it.end().saturating_add(FOLDER_BLOCKS));
        let stored_hours = surviving_data.key_window_hours()?;
        let settings = with_stored_window(configured, stored_hours);
        let hours = configured.key_window_hours;
        let is_named = self.ledger.is_some() || hours != BlockSettings::default().key_window_hours;
        let named_window_hours = is_named.then_some(hours).max(stored_hours);
        let spans = surviving_data.archived_heights().chain(stored);
        let heights =
            spans.reduce(|all, it| *all.start().min(it.start())..=*all.end().max(it.end()));
        Ok(Blocks { surviving_data, heights, settings, named_window_hours })
    }

    fn surviving_data(&self, shard: Option<ShardId>) -> Result<(SurvivingData, BlockSettings)> {
        let configs = self.configs(shard);
        let mut planned =
            self.ledger.as_ref().map(|it| it.topology.settings.clone()).unwrap_or_default();
        self.assignments.iter().for_each(|it| it.apply(&mut planned));
        let planned = Settings::from_table(planned)?;
        let first = (&planned, member(shard, Seat::ALL[0]));
        let (settings, node) = configs.first().map_or(first, |it| (&it.settings, it.node));
        let folder = &self.ledger.as_ref().map(|it| it.node_folder(node)).unwrap_or_default();
        let mut surviving_data = self.in_store(shard, settings, folder);
        for config in configs.iter().filter(|it| has_files(it)) {
            if let Err(error) = add_data_folder(&mut surviving_data, config) {
                output::remark!("The data folder of {} cannot be read: {error}.", config.node);
            }
        }

        let known = configs.iter().map(|it| &it.settings).chain([&planned]).map(|it| it.host.block);
        let hours = known.map(|it| it.key_window_hours);
        let key_window_hours = hours.max().unwrap_or(0);
        Ok((surviving_data, BlockSettings { key_window_hours, ..settings.host.block }))
    }

    /// What survives among the deposits, and in the store that `settings` name if that answers.
    fn in_store(
        &self,
        shard: Option<ShardId>,
        settings: &Settings,
        folder: &Path,
    ) -> SurvivingData {
        let deposits = self.deposits.get_or_init(|| self.read_deposits().into());
        let with =
            |store| SurvivingData::new((self.genesis.clone(), shard), store, deposits.clone());
        let place = (settings.host.objects.endpoint.clone(), settings.host.objects.url.clone());
        let mut silent_stores = self.silent_stores.lock().expect("no holder panics");
        if silent_stores.contains(&place) {
            return with(None);
        }
        let start = Instant::now();
        let reach = || {
            let surviving_data = with(open_store(settings, folder)?);
            surviving_data.key_window_hours()?;
            anyhow::Ok(surviving_data)
        };
        reach().unwrap_or_else(|error| {
            output::remark!("WARNING: the old ledger's object store cannot be read: {error}.");
            if start.elapsed() >= SLOW_FAILURE {
                silent_stores.insert(place);
            }
            with(None)
        })
    }

    fn read_deposits(&self) -> Deposits {
        let mut deposits = Deposits::default();
        for config in self.configs(None).into_iter().filter(has_files) {
            if let Err(error) = add_deposits(&mut deposits, &config) {
                output::remark!("The deposits of {} cannot be read: {error}.", config.node);
            }
        }
        deposits
    }

    /// Those of a committee's members that have a folder here.
    fn configs(&self, shard: Option<ShardId>) -> Vec<Config> {
        let Some(ledger) = &self.ledger else { return Vec::new() };
        let load = |seat| {
            let node = member(shard, seat);
            let mut config = self.config(ledger, node)?;
            let of_dev = ledger.cluster_file().with_file_name(dev::DATA).join(node.to_string());
            if of_dev.exists() {
                config.data = of_dev;
            }
            Some(config)
        };
        Seat::ALL.into_iter().filter_map(load).collect()
    }

    /// Makes the rest of a node's folder again, if only its data has been brought.
    fn config(&self, ledger: &Ledger, node: NodeId) -> Option<Config> {
        let folder = ledger.node_folder(node);
        if !folder.join(dev::DATA).exists() {
            return Config::load(&folder.join(file::SETTINGS), self.assignments).ok();
        }
        settings_file(ledger, node)
            .and_then(|path| Ok(Config::load(&path, self.assignments)?))
            .inspect_err(|it| output::remark!("The data folder of {node} cannot be read: {it:#}."))
            .ok()
    }
}

fn member(shard: Option<ShardId>, seat: Seat) -> NodeId {
    shard.map_or(NodeId::Main(seat), |it| NodeId::Shard(it, seat))
}

fn has_files(config: &Config) -> bool {
    config.data.read_dir().is_ok_and(|mut all| all.next().is_some())
}

/// Lengthens a key window to the one that the store names. An earlier release left none there, and
/// the operator's files may be stale, so the default then stands for it.
fn with_stored_window(known: BlockSettings, stored_hours: Option<u32>) -> BlockSettings {
    let hours = stored_hours.unwrap_or(BlockSettings::default().key_window_hours);
    BlockSettings { key_window_hours: known.key_window_hours.max(hours), ..known }
}

impl Blocks {
    /// The final ones after `height`, oldest first.
    pub(super) fn after(&self, height: Height) -> impl Iterator<Item = Result<AnchoredBlock>> {
        let heights =
            self.heights.iter().flat_map(move |it| height.next().0.max(*it.start())..=*it.end());
        self.at(heights).filter_map(Result::transpose)
    }

    /// Those before `end` that lead on from `state`, oldest first, whether or not they became final.
    pub(super) fn sealed_after(&self, state: &Summary, end: Height) -> Result<Vec<Block>> {
        let (mut found, mut roots) = (Vec::new(), vec![state.root()]);
        for height in state.height.next().0..end.0 {
            let mut sealed = self.surviving_data.sealed_at(Height(height))?;
            sealed.retain(|it| roots.contains(&it.header.prior_root));
            if sealed.is_empty() {
                break;
            }
            roots = sealed.iter().map(|it| it.header.state.root()).collect();
            found.extend(sealed);
        }
        Ok(found)
    }

    /// The block at each height from `height` down, if it has survived.
    pub(crate) fn down_from(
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
        steps.take_while(|it| !it.is_empty()).flat_map(|step| {
            match self.surviving_data.blocks(&step) {
                Ok(blocks) => blocks.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error.into())],
            }
        })
    }
}
