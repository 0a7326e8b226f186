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

/// Notes the member's present store, and opens each earlier one that can still be opened.
pub(crate) fn recall(config: &Config) -> Vec<Arc<dyn Objects>> {
    let ObjectSettings { url, endpoint, region, credentials, .. } =
        config.settings.host.objects.clone();
    let (present, path) =
        (Place { url, endpoint, region, credentials }, config.folder.join(file::STORES));
    let noted = read(&path).unwrap_or_else(|error| {
        tracing::warn!("cannot read {}: {error}", path.display());
        Vec::new()
    });
    let is_former = |it: &&Place| (&it.url, &it.endpoint) != (&present.url, &present.endpoint);
    let mut former = Vec::from_iter(noted.iter().filter(is_former).cloned());
    former.drain(..former.len().saturating_sub(MOST_PLACES));
    if !present.url.is_empty() && noted.last() != Some(&present) {
        let places = [&former[..], &[present]].concat();
        if let Err(error) = write(&path, places) {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
    }
    let open = |Place { url, endpoint, region, credentials }: &Place| {
        Location { url, endpoint, region, credentials }.open(&config.folder).ok().flatten()
    };
    former.iter().filter_map(open).collect()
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
