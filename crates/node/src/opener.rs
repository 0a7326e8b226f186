//! Opening a node's data folder and its host, for real or as a trial.
//!
//! A trial is a whole start, migration included, on a copy-on-write view of the folder. A folder of
//! an earlier release is migrated only once a trial has passed. So if this build cannot start from
//! it, the earlier build still can.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
    thread,
    time::{Instant, SystemTime},
};

use kedge_committee::{BootId, Moment};
use kedge_host::{Host, Identity, Now, ObjectSettings, StateSource, Storage, has_stored_blocks};
use kedge_ledger::{Generation, NodeId, Timestamp};
use kedge_objects::Location;
use kedge_store::{Disk, FORMAT_VERSION, FolderDisk, OverlayDisk, migrate, objects::Objects};

use crate::{
    Config, NodeError, cgroup::Limits, checkers::Checkers, file, level::NodeLevel, mark::Mark,
    origin::read_holdings, pki::Tls, process, rebuild::NEVER_STARTED,
};

/// Where folders of version 6 had their index, which nothing reads any more.
const OLD_INDEX_FOLDER: &str = "index";

/// What a trial start has found.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// The version of the data folder.
    pub format_version: u32,
    /// Whether a start would migrate it, after which the build that wrote it refuses it.
    pub would_migrate: bool,
    /// How many entries of the log were read.
    pub log_entries: usize,
    /// About how large the index is that a migration would build.
    pub index_bytes: u64,
}

/// Tries whether this build can start the node, and changes nothing. The node may be running, on
/// any build. The trial takes as much memory as the node's accounts do.
pub fn check(config: Config) -> Result<Trial, NodeError> {
    process::allow_many_files();
    Tls::new(config.node, &config.credentials)?;
    let folder = FolderDisk::open_read_only(&config.data, &owner(&config))?;
    let config = Arc::new(config);
    let trial = try_start(&config, Arc::new(folder))?;
    // A member without its starting accounts opens too, but serves only if a colleague gives them.
    if let NodeId::Shard(shard, _) = config.node {
        let threads = Arc::new(Checkers::new(config.settings.runtime.signature_threads.get()));
        source(&config, threads).check(&config.genesis, shard)?;
    }
    Ok(trial)
}

fn try_start(config: &Arc<Config>, folder: Arc<FolderDisk>) -> Result<Trial, NodeError> {
    let format_version = folder.found_version();
    let disk = Arc::new(OverlayDisk::over(folder.clone())?);
    migrate(&*disk, &owner(config))?;
    let log_entries = kedge_host::check_log(config.node, &*disk)?;
    Opener::on(config.clone(), disk.clone())?.open()?;
    let would_migrate = format_version < FORMAT_VERSION;
    let mut index_bytes = 0;
    if would_migrate && matches!(config.node, NodeId::Shard(..)) {
        index_bytes = kedge_host::estimate_index_bytes(disk, &config.settings.host)?;
        ensure_room(&folder, config.settings.host.disk.reserve_bytes, index_bytes)?;
    }
    Ok(Trial { format_version, would_migrate, log_entries, index_bytes })
}

/// All five members build the index at once. If it filled their disks, the shard would refuse orders.
fn ensure_room(
    folder: &FolderDisk,
    reserve_bytes: u64,
    needed_bytes: u64,
) -> Result<(), NodeError> {
    let free_bytes = folder.free_bytes().map_err(NodeError::System)?;
    let freed_bytes = used_bytes(&folder.path().join(OLD_INDEX_FOLDER));
    match needed_bytes.saturating_sub(free_bytes.saturating_sub(reserve_bytes) + freed_bytes) {
        0 => Ok(()),
        missing_bytes => Err(NodeError::NoRoomForIndex { needed_bytes, missing_bytes }),
    }
}

/// The disk that the files under `folder` take, as far as they can be seen.
fn used_bytes(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => used_bytes(&entry.path()),
        found => found.map_or(0, |it| it.blocks() * 512),
    };
    entries.map(size).sum()
}

/// An old machine that is given its successor's folder must not start as that one's twin.
pub(crate) fn owner(config: &Config) -> String {
    let machine = match config.generation {
        Generation(0) => config.node.to_string(),
        generation => format!("generation {generation} of {}", config.node),
    };
    format!("{machine} of ledger {}", config.genesis.id())
}

pub(crate) fn identity(Config { genesis, node, generation, key, .. }: &Config) -> Identity {
    Identity { genesis: genesis.clone(), node: *node, generation: *generation, key: key.clone() }
}

/// A verifier has no history, and needs no credentials.
pub(crate) fn objects(config: &Config) -> Result<Option<Arc<dyn Objects>>, NodeError> {
    let ObjectSettings { url, endpoint, region, credentials, .. } = &config.settings.host.objects;
    let location = Location { url, endpoint, region, credentials };
    Ok(config.node.seat().map(|_| location.open(&config.folder)).transpose()?.flatten())
}

pub(crate) fn source(config: &Config, threads: Arc<Checkers>) -> StateSource {
    let path = config.folder.join(file::ACCOUNTS);
    let holdings = Arc::new(move |offset, buffer: &mut [u8]| {
        read_holdings(&path, offset, buffer)
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    });
    StateSource { holdings, threads, has_run: Mark::is_in(&config.folder, config.genesis.id()) }
}

/// Opens hosts, and tells them the time.
pub(crate) struct Opener {
    pub(crate) config: Arc<Config>,
    /// It keeps the data folder locked from one host to the next.
    storage: Storage,
    pub(crate) checkers: Arc<Checkers>,
    pub(crate) epoch: Instant,
    pub(crate) limits: Limits,
}

impl Opener {
    /// Locks the data folder, and migrates it if an earlier release wrote it. Gives its level too.
    pub(crate) fn new(config: Arc<Config>) -> Result<(Self, Arc<NodeLevel>), NodeError> {
        let owner = owner(&config);
        let folder = Arc::new(FolderDisk::open(&config.data, &owner)?);
        let found = folder.found_version();
        if found < FORMAT_VERSION {
            try_start(&config, folder.clone()).map_err(|it| NodeError::NotMigrated(it.into()))?;
            tracing::info!("migrating the data folder from format {found} to {FORMAT_VERSION}");
        }
        let level = migrate(&*folder, &owner)?.max(config.genesis.level());
        kedge_store::raise(&*folder, &owner, level)?;
        let level = NodeLevel::new(level, Some((folder.clone(), owner)));
        drop(fs::remove_file(folder.path().join(NEVER_STARTED)));
        let old_index = folder.path().join(OLD_INDEX_FOLDER);
        if old_index.is_dir() {
            // It may be large, and what is left is removed at the next start.
            drop(thread::Builder::new().spawn(|| fs::remove_dir_all(old_index)));
        }
        Ok((Self::on(config, folder)?, level))
    }

    fn on(config: Arc<Config>, disk: Arc<dyn Disk>) -> Result<Self, NodeError> {
        let checkers = Arc::new(Checkers::new(config.settings.runtime.signature_threads.get()));
        let storage = Storage { disk, objects: objects(&config)? };
        Ok(Self { config, storage, checkers, epoch: Instant::now(), limits: Limits::read() })
    }

    /// A host with a boot id of its own.
    pub(crate) fn open(&self) -> Result<Host, NodeError> {
        let (Config { node, settings, .. }, identity) = (&*self.config, identity(&self.config));
        let (settings, boot) = (settings.host.clone(), BootId(rand::random()));
        Ok(match *node {
            NodeId::Verifier(_) => {
                Host::open_verifier(identity, &settings, self.storage.disk.clone(), self.now())?
            }
            NodeId::Main(_) => {
                Host::open_main(identity, settings, self.storage.clone(), boot, self.now())?
            }
            NodeId::Shard(..) => {
                let source = source(&self.config, self.checkers.clone());
                Host::open_shard(
                    identity,
                    settings,
                    self.storage.clone(),
                    source,
                    boot,
                    self.now(),
                )?
            }
        })
    }

    /// What shows whether a member has run before.
    pub(crate) fn mark(&self) -> Mark {
        let Config { node, folder, genesis, .. } = &*self.config;
        let (mut mark, genesis) = (Mark::read(folder, genesis.id()), genesis.clone());
        let shard = if let NodeId::Shard(shard, _) = *node { Some(shard) } else { None };
        if let Some(objects) = self.storage.objects.clone() {
            mark.ask_store(move || has_stored_blocks(objects.clone(), genesis.clone(), shard));
        }
        mark
    }

    pub(crate) fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { moment: Moment(self.epoch.elapsed()), wall: Timestamp(wall.as_micros() as u64) }
    }
}
