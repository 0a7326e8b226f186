//! What [`SurvivingData`] needs of real machines: their store and their data folders.

use std::{path::Path, sync::Arc};

use kedge_host::{Deposits, ObjectSettings, SurvivingData};
use kedge_objects::Location;
use kedge_store::{FolderDisk, OverlayDisk, objects::Objects};

use crate::{
    Config, NodeError, Settings,
    checkers::Checkers,
    opener::{owner, source},
};

/// The store that `settings` name, if any. A relative path starts at `folder`.
pub fn open_store(
    settings: &Settings,
    folder: &Path,
) -> Result<Option<Arc<dyn Objects>>, NodeError> {
    let ObjectSettings { url, endpoint, region, credentials, .. } = &settings.host.objects;
    Ok(Location { url, endpoint, region, credentials }.open(folder)?)
}

/// Adds a member's data folder to `surviving_data`. That member may be running.
pub fn add_data_folder(
    surviving_data: &mut SurvivingData,
    config: &Config,
) -> Result<(), NodeError> {
    let folder = FolderDisk::open_read_only(&config.data, &owner(config))?;
    let disk = Arc::new(OverlayDisk::over(Arc::new(folder))?);
    let threads = Arc::new(Checkers::new(config.settings.runtime.signature_threads.get()));
    Ok(surviving_data.add_disk(disk, &config.settings.host.store, source(config, threads))?)
}

/// Adds those in a main member's data folder to `deposits`. That member may be running.
pub fn add_deposits(deposits: &mut Deposits, config: &Config) -> Result<(), NodeError> {
    let folder = FolderDisk::open_read_only(&config.data, &owner(config))?;
    Ok(deposits.add_disk(Arc::new(folder))?)
}
