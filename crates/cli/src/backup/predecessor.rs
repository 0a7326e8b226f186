//! Ending the ledger that a restored one replaces. Each holds all the money, so only one may run.
//!
//! A restore touches no node, and notes where the old ledger is. `kedge bootstrap` then refuses while
//! that answers, directly or through its store, and otherwise leaves a mark there that stops any node
//! which comes back later. It does the same to every other ledger with that money. It finds those by the
//! notes that their own bootstraps have left in their predecessors' folders.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::{Client, Cluster, Error};
use kedge_files::{PUBLIC, create_folder, write_file};
use kedge_ledger::{Genesis, LedgerId, NodeId, Seat, ShardId};
use kedge_node::{
    Assignment, Config, Settings, SurvivingData, file, mark_successor, members_at_store,
    open_store, successor_at_store,
};
use kedge_store::objects::Objects;
use serde::{Deserialize, Serialize};

use crate::{output, provision::Ledger, target::operator_key};

/// It lies beside the restored ledger's genesis.
const NOTE: &str = "predecessor.toml";
/// It lies there too, with a note of each ledger that was started from a backup of this one.
const SUCCESSORS: &str = "successors";
/// How long an old node has to show that it runs.
const PATIENCE: Duration = Duration::from_secs(3);
/// A store that is in use can lack the last blocks of a backup, which main members then keep.
const STORE_LAG_BLOCKS: u64 = 64;

/// Where to find a ledger that must not run beside a restored one.
#[derive(Default, Serialize, Deserialize)]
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
    /// The ledgers that its own bootstrap has ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaces: Vec<String>,
    /// The file that this was read from.
    #[serde(skip)]
    path: PathBuf,
}

/// What a ledger's object store shows.
enum AtStore {
    /// It has a mark that stops the members.
    Marked,
    Running(Vec<NodeId>),
    /// This object marks it as replaced by a ledger that no note leads to.
    Stranger {
        ledger: LedgerId,
        mark: String,
    },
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
        Ok(Self { ledger: old.id().to_string(), folder, objects, heights, ..Self::default() })
    }

    /// Notes it in the folder of a ledger that is being restored.
    pub(super) fn save_in(&self, folder: &Path) -> Result<()> {
        let path = Ledger::folder_of_genesis(folder).join(NOTE);
        Ok(write_file(&path, toml::to_string(self)?, PUBLIC)?)
    }

    fn read(path: &Path) -> Result<Option<Self>> {
        let text = match kedge_text::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let note = toml::from_str(&text).with_context(|| format!("cannot read {}", path.display()));
        Ok(Some(Self { path: path.into(), ..note? }))
    }

    /// Leaves a note in its folder that the ledger in `folder` has been restored from it, and has
    /// `ended` those.
    fn note_successor(&self, folder: &Path, restored: &Genesis, ended: &[Self]) -> Result<()> {
        let (ledger, folder) = (restored.id().to_string(), folder.canonicalize()?);
        let earlier = Self::read(&self.path_of_successor(restored)).ok().flatten();
        let mut replaces = BTreeSet::from_iter(earlier.into_iter().flat_map(|it| it.replaces));
        replaces.extend(ended.iter().map(|it| it.ledger.clone()));
        let note = Self { ledger, folder, replaces: Vec::from_iter(replaces), ..Self::default() };
        self.open()?;
        create_folder(&Ledger::folder_of_genesis(&self.folder).join(SUCCESSORS), 0o777)?;
        Ok(write_file(&self.path_of_successor(restored), toml::to_string(&note)?, PUBLIC)?)
    }

    fn path_of_successor(&self, restored: &Genesis) -> PathBuf {
        let name = format!("{}.toml", restored.id());
        Ledger::folder_of_genesis(&self.folder).join(SUCCESSORS).join(name)
    }

    /// Itself, and then each ledger that notes lead to from there, but for the `restored` one.
    fn family(self, restored: &Genesis) -> Result<Vec<Self>> {
        let mut known = BTreeSet::from([restored.id().to_string(), self.ledger.clone()]);
        let (mut family, mut next) = (vec![self], 0);
        while let Some(member) = family.get(next) {
            let folder = Ledger::folder_of_genesis(&member.folder);
            let files = fs::read_dir(folder.join(SUCCESSORS)).into_iter().flatten().flatten();
            let notes =
                files.map(|it| it.path()).filter(|it| it.extension() == Some("toml".as_ref()));
            for path in notes.chain([folder.join(NOTE)]) {
                family.extend(Self::read(&path)?.filter(|it| known.insert(it.ledger.clone())));
            }
            next += 1;
        }
        Ok(family)
    }

    /// Whether its own bootstrap left the note, so that it is no ancestor of the ledger that is to start.
    fn is_rival(&self) -> bool {
        !self.path.ends_with(NOTE)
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

    /// Leaves the mark, unless members answer through the store, or a ledger outside the `family` has left one.
    fn mark_if_silent(
        &self,
        (old, cluster): &(Ledger, Cluster),
        (successor, family): (&Genesis, &[Self]),
    ) -> Result<AtStore> {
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
        let is_known = |id: LedgerId| {
            id == successor.id() || family.iter().any(|it| it.ledger == id.to_string())
        };
        match successor_at_store(&objects, &cluster.genesis)? {
            Some((ledger, mark)) if !is_known(ledger) => {
                return Ok(AtStore::Stranger { ledger, mark });
            }
            // Only the predecessor's mark has to name this ledger.
            Some(_) if self.ledger != family[0].ledger => return Ok(AtStore::Marked),
            Some(_) | None => {}
        }
        output::remark!("Asking through the old ledger's object store whether it still runs.");
        let running = members_at_store(&objects, &cluster.genesis, cluster.nodes.keys().copied())?;
        if !running.is_empty() {
            return Ok(AtStore::Running(running));
        }
        mark_successor(&objects, (&old.genesis, operator_key(cluster)?), successor.id())?;
        self.ensure_current(&objects, &cluster.genesis)?;
        Ok(AtStore::Marked)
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

/// Fails while the ledger that the one in `folder` was restored from runs, or any other with its money, and
/// otherwise keeps them from running again. What cannot be reached is named, and does not hold it up.
pub(crate) fn retire(folder: &Path, restored: &Genesis) -> Result<()> {
    let path = Ledger::folder_of_genesis(folder).join(NOTE);
    let Some(note) = Predecessor::read(&path)? else { return Ok(()) };
    // It is written first, so that two bootstraps at once cannot both miss the other.
    let own_note = note.path_of_successor(restored);
    let is_first_try = !own_note.exists();
    if let Err(error) = note.note_successor(folder, restored, &[]) {
        output::remark!(
            "WARNING: a later restore of the old ledger will not find this one: {error:#}."
        );
    }
    let ended = note.family(restored).and_then(|family| {
        end_all(&family, restored, &path)?;
        // The warning above covers a note that cannot be written.
        _ = family[0].note_successor(folder, restored, &family);
        Ok(())
    });
    if ended.is_err() && is_first_try {
        // A ledger that was never started must hold up no other.
        _ = fs::remove_file(own_note);
    }
    ended
}

/// The first of the `family` is the predecessor, whose note is at `path`.
fn end_all(family: &[Predecessor], restored: &Genesis, path: &Path) -> Result<()> {
    let name = |it: &Predecessor| {
        if it.ledger == family[0].ledger {
            return "the old ledger".to_owned();
        }
        format!("the other ledger in {}", it.folder.display())
    };
    let ensure_none = |of: &Predecessor, running: Vec<NodeId>| {
        let running = Vec::from_iter(running.iter().map(NodeId::to_string));
        ensure!(
            running.is_empty(),
            "nothing was started, because {} still runs on {}, and both would hold all the money. \
             Stop it for good. For a rehearsal, or if those machines are not yours to stop, delete {}",
            name(of),
            running.join(", "),
            path.display()
        );
        Ok(())
    };
    if let Some(later) = family.iter().find(|it| it.replaces.contains(&restored.id().to_string())) {
        bail!(
            "nothing was started or stopped, because the ledger in {} has replaced this one. To go back \
             to this one's backup, restore that again",
            later.folder.display()
        );
    }
    let opened = Vec::from_iter(family.iter().map(Predecessor::open));
    for (note, old) in family.iter().zip(&opened) {
        match old {
            Ok((_, cluster)) => ensure_none(note, running_members(cluster)?)?,
            Err(error) if note.is_rival() => bail!(
                "nothing was started, because ledger {} has the same money, and may still run: \
                 {error:#}. Put the present path of its folder in {}. If that folder is gone, stop the \
                 ledger for good, and delete that file",
                note.ledger,
                note.path.display()
            ),
            // A disaster may have taken an ancestor's folder.
            Err(_) => {}
        }
    }
    // The predecessor comes last, so that its mark names no ledger which is then refused.
    for (note, old) in family.iter().zip(opened).rev() {
        match old.and_then(|old| note.mark_if_silent(&old, (restored, family))) {
            Ok(AtStore::Running(running)) => ensure_none(note, running)?,
            Ok(AtStore::Stranger { ledger, mark }) => bail!(
                "nothing was started, because ledger {ledger} has also been restored from {}, and \
                 may still run. Stop it for good, and then delete {mark} from the old object store",
                name(note)
            ),
            Ok(AtStore::Marked) => output::remark!(
                "The object store of {} now stops any of its members. If this is only a rehearsal, \
                 see docs/operating/restoring.md#the-old-ledger-was-stopped-by-mistake.",
                name(note)
            ),
            Err(error) => output::remark!(
                "WARNING: nothing stops {} from running again: {error:#}. Wipe its machines, or \
                 mend {} and run this again.",
                name(note),
                path.display()
            ),
        }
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
