//! The five data folders that a rebuild writes. A run that is killed leaves only drafts, or else a
//! note that all five are whole, so the next run knows what it finds.

use std::{
    fs,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result};
use kedge_files::{PUBLIC, sync, write_file};
use kedge_ledger::{Height, SEATS};
use kedge_node::Config;

/// Has `fill` write the blocks up to `height` in a draft of each data folder, and puts those in place.
pub(super) fn write(
    mut configs: [Config; SEATS],
    height: Height,
    fill: impl FnOnce(&[Config; SEATS]) -> Result<()>,
) -> Result<()> {
    let folders = configs.each_ref().map(|it| it.data.clone());
    for config in &mut configs {
        config.data = draft_of(&config.data)?;
        if config.data.exists() {
            fs::remove_dir_all(&config.data)?;
        }
    }
    fill(&configs)?;
    configs.iter_mut().zip(folders).for_each(|(config, folder)| config.data = folder);
    write_file(&note_of(&configs)?, format!("{}{height}", owner_of(&configs)), PUBLIC)?;
    put_in_place(&configs)
}

/// The last block of the disks that were written for these very members, if all five are still here.
pub(super) fn written_through(configs: &[Config; SEATS]) -> Result<Option<Height>> {
    for config in configs {
        if is_empty(&config.data) && is_empty(&draft_of(&config.data)?) {
            return Ok(None);
        }
    }
    let note = kedge_text::read_to_string(&note_of(configs)?).unwrap_or_default();
    Ok(note.strip_prefix(&owner_of(configs)).and_then(|it| it.parse().ok()).map(Height))
}

/// Gives each draft that is left its folder's name.
pub(super) fn put_in_place(configs: &[Config; SEATS]) -> Result<()> {
    for Config { data, .. } in configs.iter().filter(|it| is_empty(&it.data)) {
        let folder = resolve(data)?;
        let renamed = fs::rename(draft_of(data)?, &folder).and_then(|()| sync(&folder.join("..")));
        renamed.with_context(|| format!("cannot make {}", data.display()))?;
    }
    Ok(())
}

pub(super) fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).map_or(true, |mut entries| entries.next().is_none())
}

fn owner_of([first, ..]: &[Config; SEATS]) -> String {
    format!("{} in generation {} was rebuilt up to block ", first.node, first.generation)
}

fn note_of([first, ..]: &[Config; SEATS]) -> Result<PathBuf> {
    Ok(resolve(&first.data)?.with_added_extension("rebuilt"))
}

fn draft_of(data: &Path) -> Result<PathBuf> {
    Ok(resolve(data)?.with_added_extension("rebuilding"))
}

/// A data folder may be a link to another disk, or may not exist yet.
fn resolve(data: &Path) -> Result<PathBuf> {
    Ok(fs::canonicalize(data).or_else(|_| path::absolute(data))?)
}
