//! Watches a disk from below, and tells which log entries have really been synced on it.
//!
//! It reads the log's bytes for itself, so it does not take the store's word for anything. Were the
//! format to change, it would see no entries, and every acknowledgement would count as a violation.

use std::{io, sync::Arc};

use kedge_committee::{Ballot, Entry, Position};
use kedge_store::{Disk, DiskFile, FileId, MemoryDisk};
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(super) struct Tap(Arc<Mutex<Vec<Entry>>>);

struct TappedDisk {
    disk: MemoryDisk,
    synced: Tap,
}

struct TappedFile {
    file: Arc<dyn DiskFile>,
    written: Tap,
    synced: Tap,
}

impl Tap {
    pub(super) fn on(&self, disk: &MemoryDisk) -> Arc<dyn Disk> {
        Arc::new(TappedDisk { disk: disk.clone(), synced: self.clone() })
    }

    /// The entries since the last call.
    pub(super) fn take(&self) -> Vec<Entry> {
        std::mem::take(&mut self.0.lock())
    }

    fn add(&self, entries: Vec<Entry>) {
        self.0.lock().extend(entries);
    }
}

/// The entries in a run of frames, each of which is a checksum, a length and that many bytes.
fn entries_in(mut bytes: &[u8]) -> Vec<Entry> {
    type Record = (Option<Position>, Vec<(Position, Vec<u8>)>, Option<Ballot>, Position);
    let mut entries = Vec::new();
    while let Ok((_checksum, length @ 1..)) =
        <(u32, u32) as borsh::BorshDeserialize>::deserialize(&mut bytes)
        && let Some(frame) = bytes.split_off(..length as usize)
    {
        let (_, written, ..) = borsh::from_slice::<Record>(frame).unwrap_or_default();
        let entry = |(position, payload): (_, Vec<u8>)| Entry { position, payload: payload.into() };
        entries.extend(written.into_iter().map(entry));
    }
    entries
}

impl TappedDisk {
    fn watch(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        if !name.starts_with("log-") {
            return file;
        }
        Arc::new(TappedFile { file, written: Tap::default(), synced: self.synced.clone() })
    }
}

impl Disk for TappedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.watch(name, self.disk.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.watch(name, self.disk.open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.disk.sync_folder()
    }

    fn id_of(&self, name: &str) -> io::Result<Option<FileId>> {
        self.disk.id_of(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

impl DiskFile for TappedFile {
    fn id(&self) -> io::Result<FileId> {
        self.file.id()
    }

    fn size_bytes(&self) -> io::Result<u64> {
        self.file.size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes).map(|()| self.written.add(entries_in(bytes)))
    }

    fn set_len(&self, size_bytes: u64) -> io::Result<()> {
        self.file.set_len(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        let written = self.written.take();
        self.file.sync().map(|()| self.synced.add(written))
    }
}
