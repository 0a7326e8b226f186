//! What [`Relics`] need of real machines: their store and their data folders.

use std::{path::Path, sync::Arc};

use kedge_host::{ObjectSettings, Relics};
use kedge_ledger::{Genesis, ShardId};
use kedge_objects::Location;
use kedge_store::{FolderDisk, OverlayDisk};

use crate::{Config, NodeError, Settings, opener::owner};

/// A committee's relics in the store that `settings` name. A relative path starts at `folder`.
pub fn open_relics(
    (genesis, shard): (Arc<Genesis>, Option<ShardId>),
    settings: &Settings,
    folder: &Path,
) -> Result<Relics, NodeError> {
    let ObjectSettings { url, endpoint, region, credentials, .. } = &settings.host.objects;
    let objects = Location { url, endpoint, region, credentials }.open(folder)?;
    Ok(Relics::new(genesis, shard, objects))
}

/// Adds a member's data folder to `relics`. That member may be running.
pub fn add_data_folder(relics: &mut Relics, config: &Config) -> Result<(), NodeError> {
    let folder = FolderDisk::open_read_only(&config.data, &owner(config))?;
    let disk = Arc::new(OverlayDisk::over(Arc::new(folder))?);
    Ok(relics.add_disk(disk, &config.settings.host.store)?)
}
