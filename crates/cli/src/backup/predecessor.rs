//! Ending the ledger that a restored one replaces. Each holds all the money, so only one may run.
//!
//! A restore touches no node, and notes where the old ledger is. `kedge bootstrap` then refuses while
//! that answers, directly or through its store, and otherwise leaves a mark there that stops any node
//! which comes back later.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kedge_client::{Client, Cluster, Error};
use kedge_files::{PUBLIC, write_file};
use kedge_ledger::{Genesis, NodeId, Seat, ShardId};
use kedge_node::{
    Assignment, Config, Settings, SurvivingData, file, mark_successor, members_at_store, open_store,
};
use kedge_store::objects::Objects;
use serde::{Deserialize, Serialize};

use crate::{output, provision::Ledger, target::operator_key};

/// It lies beside the restored ledger's genesis.
const NOTE: &str = "predecessor.toml";
/// How long an old node has to show that it runs.
const PATIENCE: Duration = Duration::from_secs(3);
/// A store that is in use can lack the last blocks of a backup, which main members then keep.
const STORE_LAG_BLOCKS: u64 = 64;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Predecessor {
    /// The old ledger's id.
    ledger: String,
    /// Its folder, as `kedge init` made it.
    folder: PathBuf,
    /// What the restore was told of how to reach its object store.
    #[serde(default)]
    objects: toml::Table,
    /// The last block of each shard in the backup.
    #[serde(default)]
    heights: Vec<u64>,
}

impl Predecessor {
    /// The ledger whose folder has `genesis_file` in its `operator/`.
    pub(super) fn new(
        (old, heights): (&Genesis, &[u64]),
        genesis_file: &Path,
        set: &[Assignment],
    ) -> Result<Self> {
        let genesis_file = genesis_file.canonicalize()?;
        let folder = genesis_file.ancestors().nth(2).unwrap_or(&genesis_file).into();
        let mut settings = toml::Table::new();
        set.iter().for_each(|it| it.apply(&mut settings));
        let objects = settings.get("objects").and_then(|it| it.as_table()).cloned();
        let (objects, heights) = (objects.unwrap_or_default(), heights.to_vec());
        Ok(Self { ledger: old.id().to_string(), folder, objects, heights })
    }

    /// Notes it in the folder of a ledger that is being restored.
    pub(super) fn save_in(&self, folder: &Path) -> Result<()> {
        let path = Ledger::folder_of_genesis(folder).join(NOTE);
        Ok(write_file(&path, toml::to_string(self)?, PUBLIC)?)
    }

    fn open(&self) -> Result<(Ledger, Cluster)> {
        let old = Ledger::open(&self.folder)?;
        let is_same = old.genesis.id().to_string() == self.ledger;
        ensure!(is_same, "{} has another ledger now", self.folder.display());
        if !old.cluster_file().try_exists()? {
            old.write_operator_files()?;
        }
        let cluster = Cluster::load(&old.cluster_file())?;
        Ok((old, cluster))
    }

    /// Leaves the mark, unless members answer through the store. It gives those.
    fn mark_if_silent(
        &self,
        (old, cluster): &(Ledger, Cluster),
        successor: &Genesis,
    ) -> Result<Vec<NodeId>> {
        let assign = |(key, value)| Assignment::new(&format!("objects.{key}"), value);
        let set = Vec::from_iter(self.objects.clone().into_iter().map(assign));
        let load = |seat| {
            Config::load(&old.node_folder(NodeId::Main(seat)).join(file::SETTINGS), &set).ok()
        };
        let objects = match Seat::ALL.into_iter().find_map(load) {
            Some(config) => open_store(&config.settings, &old.node_folder(config.node))?,
            None => {
                let mut planned = old.topology.settings.clone();
                set.iter().for_each(|it| it.apply(&mut planned));
                open_store(
                    &Settings::from_table(planned)?,
                    &old.node_folder(NodeId::Main(Seat::ALL[0])),
                )?
            }
        };
        let objects = objects.context("it has no object store")?;
        output::remark!("Asking through the old ledger's object store whether it still runs.");
        let running = members_at_store(&objects, &cluster.genesis, cluster.nodes.keys().copied())?;
        if running.is_empty() {
            mark_successor(&objects, (&old.genesis, operator_key(cluster)?), successor.id())?;
            self.ensure_current(&objects, &cluster.genesis)?;
        }
        Ok(running)
    }

    /// Fails if the store may be a copy that the ledger had left before the backup.
    fn ensure_current(&self, objects: &Arc<dyn Objects>, old: &Arc<Genesis>) -> Result<()> {
        for (shard, &last) in ShardId::first(self.heights.len()).zip(&self.heights) {
            let store = Some(objects.clone());
            let stored = SurvivingData::new((old.clone(), Some(shard)), store, Arc::default());
            let recent = Vec::from_iter((1..=last).rev().take(STORE_LAG_BLOCKS as usize));
            ensure!(
                last <= STORE_LAG_BLOCKS || stored.blocks(&recent)?.iter().any(Option::is_some),
                "its store lacks the last {STORE_LAG_BLOCKS} blocks of shard {shard} in the backup, so \
                 it may be an old copy that no member looks at"
            );
        }
        Ok(())
    }
}

/// Fails while the ledger that the one in `folder` was restored from runs, and otherwise keeps it from
/// running again. What cannot be reached is named, and does not hold the restored ledger up.
pub(crate) fn retire(folder: &Path, restored: &Genesis) -> Result<()> {
    let path = Ledger::folder_of_genesis(folder).join(NOTE);
    let text = match kedge_text::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let note: Predecessor =
        toml::from_str(&text).with_context(|| format!("cannot read {}", path.display()))?;
    let ensure_none = |running: Vec<NodeId>| {
        let running = Vec::from_iter(running.iter().map(NodeId::to_string));
        ensure!(
            running.is_empty(),
            "nothing was started, because the old ledger still runs on {}, and both would hold all \
             the money. Stop it for good. For a rehearsal, or if those machines are not yours to \
             stop, delete {}",
            running.join(", "),
            path.display()
        );
        Ok(())
    };
    let old = note.open();
    if let Ok((_, cluster)) = &old {
        ensure_none(running_members(cluster)?)?;
    }
    match old.and_then(|old| note.mark_if_silent(&old, restored)) {
        Ok(running) => {
            ensure_none(running)?;
            output::remark!(
                "The old ledger's object store now stops any of its members. If this is only a \
                 rehearsal, see docs/operating/restoring.md#the-old-ledger-was-stopped-by-mistake."
            );
        }
        Err(error) => output::remark!(
            "WARNING: nothing stops the old ledger from running again: {error:#}. Wipe its machines, \
             or mend {} and run this again.",
            path.display()
        ),
    }
    Ok(())
}

/// The members that answer. A main member shows that nobody has stopped the ledger, though its shards
/// may be silent. Only the old ledger's nodes have its certificates, whoever has taken their addresses.
fn running_members(cluster: &Cluster) -> Result<Vec<NodeId>> {
    let runtime = tokio::runtime::Runtime::new()?;
    let answers = runtime.block_on(async {
        anyhow::Ok(Client::connect(cluster)?.with_timeout(PATIENCE).status().await)
    });
    runtime.shutdown_background();
    let running = answers?.into_iter().filter(|(_, it)| !matches!(it, Err(Error::Unreachable(_))));
    Ok(running.map(|(node, _)| node).filter(|it| it.seat().is_some()).collect())
}
