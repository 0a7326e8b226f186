//! What a [`Rebuilder`] needs of real machines: their settings, their store and their data folders.

use std::{fs, path::Path, sync::Arc};

use kedge_host::{RebuildError, Rebuilder};
use kedge_ledger::{Roster, SEATS, SecretKey, ShardId};
use kedge_store::{Disk, FolderDisk, raise, write_note};

use crate::{
    Config, NodeError,
    checkers::Checkers,
    opener::{identity, objects, owner, source},
};

/// A rebuilt data folder has this file until a node starts from it.
pub(crate) const NEVER_STARTED: &str = "never-started";

/// Fails if a node that is given `data` would pass over the rebuilt data in its own folder.
pub fn check_data_override(config: &Config, data: &Path) -> Result<(), NodeError> {
    let mut entries = fs::read_dir(data).into_iter().flatten().flatten();
    if config.data.join(NEVER_STARTED).exists() && !entries.any(|it| it.path().is_file()) {
        return Err(NodeError::RebuiltElsewhere {
            rebuilt: config.data.clone(),
            given: data.into(),
        });
    }
    Ok(())
}

/// Begins to rebuild `shard`, from the store and the starting accounts that a member's `config` names.
pub fn begin_rebuild(config: &Config, shard: ShardId) -> Result<Rebuilder, NodeError> {
    let objects = objects(config)?.ok_or(RebuildError::NoStore)?;
    let threads = Arc::new(Checkers::new(config.settings.runtime.signature_threads.get()));
    Ok(Rebuilder::open((config.genesis.clone(), shard), objects, source(config, threads))?)
}

/// Writes the data folders of the five new members, which must be empty.
pub fn finish_rebuild(
    rebuilder: &Rebuilder,
    (roster, operator): (&Roster, &SecretKey),
    configs: &[Config; SEATS],
) -> Result<(), NodeError> {
    let mut disks = Vec::<Arc<dyn Disk>>::new();
    for config in configs {
        let folder = FolderDisk::open(&config.data, &owner(config))?;
        raise(&folder, &owner(config), roster.level())?;
        write_note(&folder, NEVER_STARTED, &[])?;
        disks.push(Arc::new(folder));
    }
    let members = std::array::from_fn(|seat| (identity(&configs[seat]), disks[seat].clone()));
    Ok(rebuilder.finish((roster, operator), members, &configs[0].settings.host)?)
}
