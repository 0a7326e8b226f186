//! What a [`Rebuilder`] needs of real machines: their settings, their store and their data folders.

use std::sync::Arc;

use kedge_host::{RebuildError, Rebuilder};
use kedge_ledger::{Roster, SEATS, SecretKey, ShardId};
use kedge_store::{Disk, FolderDisk, migrate};

use crate::{
    Config, NodeError,
    checkers::Checkers,
    opener::{identity, objects, owner, source},
};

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
        migrate(&folder, &owner(config))?;
        disks.push(Arc::new(folder));
    }
    let members = std::array::from_fn(|seat| (identity(&configs[seat]), disks[seat].clone()));
    Ok(rebuilder.finish((roster, operator), members, &configs[0].settings.host)?)
}
