//! Trying a start on a data folder, and migrating one that is from below level 4.
//!
//! A trial is a whole start on a copy-on-write view of the folder. A folder is migrated only once a
//! trial has passed. So if this build cannot start from it, the earlier build still can.

use std::{fs, os::unix::fs::MetadataExt, path::Path, sync::Arc};

use kedge_ledger::{Level, NodeId};
use kedge_store::{Disk, FORMAT_VERSION, FolderDisk, OLDEST_FORMAT_VERSION, OverlayDisk, raise};

use crate::{
    Config, NodeError,
    checkers::Checkers,
    opener::{OLD_INDEX_FOLDER, Opener, owner, source},
    process,
};

/// What a trial start has found.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// The version of the data folder.
    pub format_version: u32,
    /// Whether a node refuses the folder until it has been migrated.
    pub needs_migration: bool,
    /// How many entries of the log were read.
    pub log_entries: usize,
    /// About how large the index is that the node would build after a migration.
    pub index_bytes: u64,
}

/// Tries whether this build can start the node, and changes nothing. The node may be running, on
/// any build. The trial takes as much memory as the node's accounts do.
pub fn check(config: Config) -> Result<Trial, NodeError> {
    config.tls()?;
    let folder = FolderDisk::open_read_only(&config.data, &owner(&config))?;
    let config = Arc::new(config);
    let trial = try_start(&config, Arc::new(folder))?;
    // A member without its starting accounts opens too, but serves only if a colleague gives them.
    if let (NodeId::Shard(shard, _), None) = (config.node, &config.refill) {
        let threads = Arc::new(Checkers::new(config.settings.runtime.signature_threads.get()));
        source(&config, threads).check(&config.genesis, shard)?;
    }
    Ok(trial)
}

/// A stopped node's data folder that has passed its trial. It stays locked until this is dropped.
pub struct Migration {
    folder: Arc<FolderDisk>,
    owner: String,
}

impl Migration {
    /// Whether the node's data folder needs a migration. The folder must exist.
    pub fn is_due(config: &Config) -> Result<bool, NodeError> {
        let folder = FolderDisk::open_read_only(&config.data, &owner(config))?;
        Ok(folder.found_version() < FORMAT_VERSION)
    }

    /// Locks the node's data folder and tries a start on it, if a migration is due.
    pub fn prepare(config: Config) -> Result<Option<Self>, NodeError> {
        if !Self::is_due(&config)? {
            return Ok(None);
        }
        let owner = owner(&config);
        let folder = Arc::new(FolderDisk::open(&config.data, &owner)?);
        try_start(&Arc::new(config), folder.clone())?;
        Ok(Some(Self { folder, owner }))
    }

    /// The version that the folder has so far.
    pub fn format_version(&self) -> u32 {
        self.folder.found_version()
    }

    /// Marks the folder in one durable write. The build that wrote it then refuses it.
    pub fn commit(self) -> Result<(), NodeError> {
        raise(&*self.folder, &self.owner, Level::STRICT)?;
        Ok(())
    }
}

fn try_start(config: &Arc<Config>, folder: Arc<FolderDisk>) -> Result<Trial, NodeError> {
    process::allow_many_files();
    let format_version = folder.found_version();
    let disk = Arc::new(OverlayDisk::over(folder.clone())?);
    raise(&*disk, &owner(config), Level::STRICT)?;
    let log_entries = kedge_host::check_log(config.node, &*disk)?;
    Opener::on(config.clone(), disk.clone())?.open()?;
    let mut index_bytes = 0;
    if format_version == OLDEST_FORMAT_VERSION && matches!(config.node, NodeId::Shard(..)) {
        index_bytes = kedge_host::estimate_index_bytes(disk, &config.settings.host)?;
        ensure_room(&folder, config.settings.host.disk.reserve_bytes, index_bytes)?;
    }
    let needs_migration = format_version < FORMAT_VERSION;
    Ok(Trial { format_version, needs_migration, log_entries, index_bytes })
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
