//! Streams of bytes, each named by a log position, that appear whole or not at all.
//!
//! The file `checkpoint-INDEX-TERM` ends a stream, and begins with a *manifest* of the *layers* that
//! come before it. A layer is a file that never changes, and that later checkpoints may name too, so
//! a checkpoint costs only what it adds. A layer goes when no manifest names it.
//!
//! New layers are made durable first. The checkpoint's own file is then written under a draft's
//! name, synced, and renamed.

mod file;
#[cfg(test)]
mod layer_tests;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use kedge_committee::{LogIndex, Position, Term};
use parking_lot::Mutex;

pub use self::file::Chunk;
pub(crate) use self::file::PREFIX;
use self::file::{Layer, Name, Source, Writer};
use self::stream::Stream;
use crate::disk::remove_if_present;
use crate::error::About;
use crate::{Disk, Result, Settings, StoreError};

const DRAFT_PREFIX: &str = "checkpoint-draft-";
const FOLDER: &str = "the data folder";

type Manifest = Vec<Layer>;

/// A member's checkpoints. Share it by reference.
pub struct Checkpoints {
    disk: Arc<dyn Disk>,
    settings: Settings,
    /// Each with its manifest, if that could be read. So a disk that fails reads can still be written.
    positions: Mutex<BTreeMap<(LogIndex, Term), Option<Manifest>>>,
    next_draft: AtomicU64,
    next_layer: AtomicU64,
    /// No layer is removed while there is a draft, which may be about to name it.
    open_drafts: Mutex<usize>,
}

impl Checkpoints {
    /// Finds the checkpoints on `disk`, and removes unfinished ones.
    pub fn open(disk: Arc<dyn Disk>, settings: &Settings) -> Result<Self> {
        settings.check()?;
        let listing = Listing::of(&*disk).about(FOLDER)?;
        listing.drafts.iter().try_for_each(|name| disk.remove(name).about(name))?;
        // The last process may have died between a rename and its sync.
        disk.sync_folder().about(FOLDER)?;
        let read = |&it: &Position| ((it.index, it.term), read_manifest(&*disk, it).ok());
        let positions = Mutex::new(listing.positions.iter().map(read).collect());
        let store = Self {
            disk,
            settings: settings.clone(),
            positions,
            next_draft: AtomicU64::new(0),
            next_layer: listing.layers.last().map_or(0, |last| last.wrapping_add(1)).into(),
            open_drafts: Mutex::new(0),
        };
        store.remove_unused_layers()?;
        Ok(store)
    }

    /// The checkpoints, highest index first. Any of them may yet turn out to be damaged.
    pub fn list(&self) -> Vec<Position> {
        self.positions.lock().keys().rev().map(|&(index, term)| Position { term, index }).collect()
    }

    /// Durably stores what `produce` writes, in place of any checkpoint at `position`.
    pub fn write(
        &self,
        position: Position,
        produce: impl FnOnce(&mut dyn io::Write) -> io::Result<()>,
    ) -> Result<()> {
        self.draft(position).finish(produce).map(drop)
    }

    /// Begins a checkpoint that has layers.
    pub fn draft(&self, position: Position) -> CheckpointDraft<'_> {
        *self.open_drafts.lock() += 1;
        CheckpointDraft {
            store: self,
            settings: self.settings.clone(),
            position,
            manifest: Vec::new(),
        }
    }

    /// Whether the disk has room for a checkpoint of what `produce` writes, and an eighth more for the
    /// log. Nothing is stored. Where that cannot be told, the answer is yes, and
    /// [`write`](Self::write) shows what is wrong.
    pub fn has_room_for(&self, produce: impl FnOnce(&mut dyn io::Write) -> io::Result<()>) -> bool {
        let mut length = Length(0);
        let (Ok(()), Ok(free_bytes)) = (produce(&mut length), self.disk.free_bytes()) else {
            return true;
        };
        let bytes = file::size_for(length.0, &self.settings);
        // The five write alike, so one that took the last byte would stop them all together.
        bytes + bytes / 8 <= free_bytes
    }

    /// Gives `consume` the stream, each chunk only once it has passed its check.
    ///
    /// If any part of any of its files is damaged, the result is [`StoreError::Damaged`], whatever
    /// `consume` made of the error and however far it read.
    pub fn read<T>(
        &self,
        position: Position,
        consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
    ) -> Result<T> {
        let mut stream = Stream::open(&*self.disk, position)?;
        let consumed = consume(&mut stream);
        stream.finish()?;
        let file = Name::Checkpoint(position).text();
        consumed.map_err(|source| StoreError::Contents { file, source })
    }

    /// The stream's chunk numbered `index`, from 0. There is none past the last, or if the checkpoint
    /// has been removed.
    pub fn read_chunk(&self, position: Position, index: u64) -> Result<Option<Chunk>> {
        match self.find_chunk(position, index) {
            Err(StoreError::Missing { .. }) => Ok(None),
            // It has been removed meanwhile, and its layers with it.
            Err(StoreError::Damaged { .. }) if !self.list().contains(&position) => Ok(None),
            found => found,
        }
    }

    /// The size of all of a checkpoint's files. It is 0 if the checkpoint has been removed.
    pub fn size_bytes(&self, position: Position) -> Result<u64> {
        let own = match Source::checkpoint(&*self.disk, position) {
            Err(StoreError::Missing { .. }) => return Ok(0),
            own => own?,
        };
        let layers = own.manifest.iter().map(|layer| layer.extent.size_bytes);
        Ok(layers.fold(own.size_bytes()?, u64::saturating_add))
    }

    /// The [mark](CheckpointDraft::add_layer) of a checkpoint's last layer, if it has layers.
    pub fn last_mark(&self, position: Position) -> Result<Option<u64>> {
        Ok(self.manifest(position)?.last().map(|layer| layer.mark))
    }

    /// The room on `disk` that is taken by drafts, and by all but the newest `kept` checkpoints.
    pub fn passing_bytes(disk: &dyn Disk, kept: usize) -> io::Result<u64> {
        let Listing { drafts, mut positions, layers } = Listing::of(disk)?;
        let kept = positions.split_off(positions.len().saturating_sub(kept));
        let layers = unused_layers(layers, kept.into_iter().map(|it| read_manifest(disk, it)))
            .into_iter()
            .map(Name::Layer);
        let names = positions.into_iter().map(Name::Checkpoint).chain(layers).map(Name::text);
        names.chain(drafts).map(|name| disk.open(&name)?.size_bytes()).sum()
    }

    /// Durably removes a checkpoint, if it is there, and the layers that only it names.
    pub fn remove(&self, position: Position) -> Result<()> {
        let name = Name::Checkpoint(position).text();
        remove_if_present(&*self.disk, &name).about(&name)?;
        self.disk.sync_folder().about(&name)?;
        self.positions.lock().remove(&(position.index, position.term));
        self.remove_unused_layers()
    }

    /// Removes all but the first `count` of [`list`](Self::list), oldest first.
    pub fn keep_newest(&self, count: usize) -> Result<()> {
        self.list().into_iter().skip(count).rev().try_for_each(|position| self.remove(position))
    }

    fn manifest(&self, position: Position) -> Result<Manifest> {
        let known = self.positions.lock().get(&(position.index, position.term)).cloned().flatten();
        known.map_or_else(|| read_manifest(&*self.disk, position), Ok)
    }

    fn find_chunk(&self, position: Position, mut index: u64) -> Result<Option<Chunk>> {
        let own = Source::checkpoint(&*self.disk, position)?;
        for layer in &own.manifest {
            if index < layer.extent.chunks {
                let chunk = Source::layer(&*self.disk, layer)?.find_chunk(index)?;
                return Ok(chunk.map(|chunk| Chunk { last: false, ..chunk }));
            }
            index -= layer.extent.chunks;
        }
        own.find_chunk(index)
    }

    fn remove_unused_layers(&self) -> Result<()> {
        let open_drafts = self.open_drafts.lock();
        if *open_drafts > 0 {
            return Ok(());
        }
        let Listing { positions, layers, .. } = Listing::of(&*self.disk).about(FOLDER)?;
        let unused = unused_layers(layers, positions.into_iter().map(|it| self.manifest(it)));
        if unused.is_empty() {
            return Ok(());
        }
        // A manifest that has just gone must not come back without its layers.
        self.disk.sync_folder().about(FOLDER)?;
        for name in unused.into_iter().map(|number| Name::Layer(number).text()) {
            remove_if_present(&*self.disk, &name).about(&name)?;
        }
        self.disk.sync_folder().about(FOLDER)
    }
}

/// A checkpoint that is being written. Dropping it unfinished removes what it wrote.
pub struct CheckpointDraft<'a> {
    store: &'a Checkpoints,
    settings: Settings,
    position: Position,
    manifest: Manifest,
}

impl CheckpointDraft<'_> {
    /// Has it sync in far larger steps, for a member whose log nobody is waiting for.
    pub fn hurry(&mut self) {
        self.settings.sync_step_bytes *= 16;
    }

    /// Shares those layers of the checkpoint at `parent` whose marks pass `is_needed`. It fails with
    /// [`StoreError::Missing`] or [`StoreError::Damaged`] if they are not all there.
    ///
    /// A position alone does not name layers, since one checkpoint can take another's place. So the
    /// parent counts as missing unless its layers end at `last_mark`.
    pub fn inherit(
        &mut self,
        (parent, last_mark): (Position, u64),
        is_needed: impl Fn(u64) -> bool,
    ) -> Result<()> {
        let mut layers = self.store.manifest(parent)?;
        if layers.last().map(|layer| layer.mark) != Some(last_mark) {
            return Err(StoreError::Missing { file: Name::Checkpoint(parent).text() });
        }
        layers.retain(|layer| is_needed(layer.mark));
        let present = Listing::of(&*self.store.disk).about(FOLDER)?.layers;
        if let Some(gone) = layers.iter().find(|layer| !present.contains(&layer.number)) {
            return Err(Name::Layer(gone.number).damaged("it is missing"));
        }
        self.manifest.extend(layers);
        Ok(())
    }

    /// Adds a layer of what `produce` writes. The `mark` means nothing to the store.
    pub fn add_layer(
        &mut self,
        mark: u64,
        produce: impl FnOnce(&mut dyn io::Write) -> io::Result<()>,
    ) -> Result<()> {
        let Checkpoints { disk, next_layer, .. } = self.store;
        let number = next_layer.fetch_add(1, Ordering::Relaxed);
        let name = Name::Layer(number);
        let file = disk.create(&name.text()).about(&name.text())?;
        let extent = Writer::new(&self.settings, name, &*file).fill(&[], produce)?;
        self.manifest.push(Layer { number, mark, extent });
        Ok(())
    }

    /// Ends the stream with what `produce` writes, and durably puts the checkpoint in place of any at
    /// its position. Gives the size of all its files.
    pub fn finish(self, produce: impl FnOnce(&mut dyn io::Write) -> io::Result<()>) -> Result<u64> {
        let Checkpoints { disk, positions, next_draft, .. } = self.store;
        let draft = format!("{DRAFT_PREFIX}{}", next_draft.fetch_add(1, Ordering::Relaxed));
        let (name, file) = (Name::Checkpoint(self.position), disk.create(&draft).about(&draft)?);
        let put_in_place = || {
            let own = Writer::new(&self.settings, name, &*file).fill(&self.manifest, produce)?;
            if !self.manifest.is_empty() {
                // The layers' names must outlast any loss of power that the manifest's does.
                disk.sync_folder().about(&draft)?;
            }
            disk.rename(&draft, &name.text()).about(&draft).map(|()| own)
        };
        // If the draft cannot be removed, the next start removes it.
        let own = put_in_place().inspect_err(|_| drop(disk.remove(&draft)))?;
        disk.sync_folder().about(&draft)?;
        positions
            .lock()
            .insert((self.position.index, self.position.term), Some(self.manifest.clone()));
        Ok(own.size_bytes + self.manifest.iter().map(|it| it.extent.size_bytes).sum::<u64>())
    }
}

impl Drop for CheckpointDraft<'_> {
    fn drop(&mut self) {
        *self.store.open_drafts.lock() -= 1;
        // What this leaves goes with the next checkpoint, or at the next start.
        let _ = self.store.remove_unused_layers();
    }
}

/// The checkpoints' files in a folder.
#[derive(Default)]
struct Listing {
    drafts: Vec<String>,
    /// Lowest index first.
    positions: Vec<Position>,
    layers: BTreeSet<u64>,
}

impl Listing {
    fn of(disk: &dyn Disk) -> io::Result<Self> {
        let mut listing = Self::default();
        for name in disk.list()? {
            match Name::parse(&name) {
                Some(Name::Checkpoint(position)) => listing.positions.push(position),
                Some(Name::Layer(number)) => drop(listing.layers.insert(number)),
                None if name.starts_with(DRAFT_PREFIX) => listing.drafts.push(name),
                None => {}
            }
        }
        listing.positions.sort_by_key(|position| (position.index, position.term));
        Ok(listing)
    }
}

fn read_manifest(disk: &dyn Disk, position: Position) -> Result<Manifest> {
    Ok(Source::checkpoint(disk, position)?.manifest)
}

/// Those of `layers` that none of `manifests` names. One that cannot be read may name any.
fn unused_layers(
    mut layers: BTreeSet<u64>,
    manifests: impl Iterator<Item = Result<Manifest>>,
) -> BTreeSet<u64> {
    for manifest in manifests {
        match manifest {
            Ok(manifest) => manifest.iter().for_each(|layer| _ = layers.remove(&layer.number)),
            Err(_) => layers.clear(),
        }
    }
    layers
}

/// Counts the bytes that are written to it.
struct Length(u64);

impl io::Write for Length {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The checkpoints on `disk` that pass their checks, as a start needs them to, lowest index first.
pub(crate) fn find_sound(disk: &dyn Disk) -> Result<Vec<Position>> {
    let mut sound = Vec::new();
    for position in Listing::of(disk).about(FOLDER)?.positions {
        match Stream::open(disk, position).and_then(Stream::finish) {
            Ok(()) => sound.push(position),
            Err(StoreError::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(sound)
}
