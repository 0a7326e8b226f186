//! The places where a member has had its object store.
//!
//! A store is moved by copying it, and nothing in the old copy shows that it is old. A restored ledger
//! may leave its [mark](crate::successor) there, so a member goes on looking in each.

use std::{io, path::Path, sync::Arc};

use kedge_files::{PUBLIC, create_folder, write_file};
use kedge_host::ObjectSettings;
use kedge_objects::Location;
use kedge_store::objects::Objects;
use serde::{Deserialize, Serialize};

use crate::{Config, file};

/// Only so many of the newest are remembered.
const MOST_PLACES: usize = 8;

#[derive(Default, Serialize, Deserialize)]
struct Places {
    /// The newest is last.
    places: Vec<Place>,
}

/// It names the file with the credentials, and holds none.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Place {
    url: String,
    endpoint: String,
    region: String,
    credentials: String,
}

impl Place {
    fn of(config: &Config) -> Self {
        let ObjectSettings { url, endpoint, region, credentials, .. } =
            config.settings.host.objects.clone();
        Self { url, endpoint, region, credentials }
    }

    fn open(&self, folder: &Path) -> Option<Arc<dyn Objects>> {
        let Self { url, endpoint, region, credentials } = self;
        Location { url, endpoint, region, credentials }.open(folder).ok().flatten()
    }

    /// Those of `noted` that are somewhere else.
    fn others(&self, noted: Vec<Self>) -> Vec<Self> {
        let is_other = |it: &Self| (&it.url, &it.endpoint) != (&self.url, &self.endpoint);
        let mut others = Vec::from_iter(noted.into_iter().filter(is_other));
        others.split_off(others.len().saturating_sub(MOST_PLACES))
    }
}

/// Each of the member's earlier stores that can still be opened.
pub(crate) fn recall(config: &Config) -> Vec<Arc<dyn Objects>> {
    let former = Place::of(config).others(noted(config));
    former.iter().filter_map(|it| it.open(&config.folder)).collect()
}

/// Notes the present store of a member that has started.
pub(crate) fn note(config: &Config) {
    let (present, noted) = (Place::of(config), noted(config));
    if config.node.seat().is_none() || present.url.is_empty() || noted.last() == Some(&present) {
        return;
    }
    let (mut places, path) = (present.others(noted), config.folder.join(file::STORES));
    places.push(present);
    if let Err(error) = write(&path, places) {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
}

fn noted(config: &Config) -> Vec<Place> {
    let path = config.folder.join(file::STORES);
    read(&path).unwrap_or_else(|error| {
        tracing::warn!("cannot read {}: {error}", path.display());
        Vec::new()
    })
}

fn read(path: &Path) -> io::Result<Vec<Place>> {
    match kedge_text::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        text => Ok(toml::from_str::<Places>(&text?).map_err(io::Error::other)?.places),
    }
}

fn write(path: &Path, places: Vec<Place>) -> io::Result<()> {
    let text = toml::to_string(&Places { places }).map_err(io::Error::other)?;
    path.parent().map(|it| create_folder(it, 0o777)).transpose().map_err(io::Error::other)?;
    write_file(path, text, PUBLIC).map_err(io::Error::other)
}
