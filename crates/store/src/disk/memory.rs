//! A disk in memory that fails in every way that [`Disk`] and [`DiskFile`] allow.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, DiskFile, FileId};

/// A simulated disk. A clone is another handle to the same disk; [`fork`](Self::fork) is a copy.
///
/// Drop the stores that use it before [`crash`](Self::crash) or [`power_loss`](Self::power_loss),
/// as the end of their process would.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<Folder>>);

type Inode = Arc<Mutex<Contents>>;
type Names = BTreeMap<String, Inode>;

#[derive(Default)]
struct Folder {
    names: Names,
    durable_names: Names,
    /// Each file's new name, or none if it was removed, in order.
    unsynced_names: Vec<(Inode, Option<String>)>,
    sector_bytes: usize,
    capacity_bytes: Option<u64>,
    capacity_files: Option<usize>,
    operations: u64,
    written_bytes: u64,
    fail_from_operation: Option<u64>,
    fail_next_sync: bool,
    /// How many more reads succeed, and how many fail after those.
    failing_reads: (u64, u64),
}

/// The bytes are shared with forks until one side writes.
#[derive(Default)]
struct Contents {
    visible: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced: Vec<Change>,
}

enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::with_sector_bytes(512)
    }
}

impl MemoryDisk {
    /// An empty disk without limits, with sectors of 512 bytes.
    pub fn new() -> Self {
        Self::default()
    }

    /// An empty disk whose writes tear at multiples of `sector_bytes`.
    pub fn with_sector_bytes(sector_bytes: usize) -> Self {
        assert!(sector_bytes > 0, "a sector holds at least a byte");
        Self(Arc::new(Mutex::new(Folder { sector_bytes, ..Folder::default() })))
    }

    /// This disk, as the stores take it.
    pub fn shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    /// A separate disk with what is durable on this one, and none of its faults.
    pub fn fork(&self) -> Self {
        let folder = self.0.lock();
        let copy = |(name, inode): (&String, &Inode)| {
            let durable = inode.lock().durable.clone();
            let contents = Contents { visible: durable.clone(), durable, unsynced: Vec::new() };
            (name.clone(), Arc::new(Mutex::new(contents)))
        };
        let names: Names = folder.durable_names.iter().map(copy).collect();
        Self(Arc::new(Mutex::new(Folder {
            durable_names: names.clone(),
            names,
            sector_bytes: folder.sector_bytes,
            ..Folder::default()
        })))
    }

    /// The process ended and the machine stayed up. Nothing is lost, what was unsynced still is,
    /// and planned failures are called off.
    pub fn crash(&self) {
        let mut folder = self.0.lock();
        folder.fail_from_operation = None;
        folder.fail_next_sync = false;
    }

    /// The machine lost power. Of the unsynced sectors, lengths and names, none, all or an
    /// arbitrary part survive. Planned failures are called off.
    pub fn power_loss(&self, seed: u64) {
        self.crash();
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let chance = [0.0, 0.3, 0.6, 0.9, 1.0][random.random_range(0..5)];
        let mut survives = || random.random_bool(chance);

        let folder = &mut *self.0.lock();
        for (inode, name) in folder.unsynced_names.drain(..) {
            if survives() {
                folder.durable_names.retain(|_, other| !Arc::ptr_eq(other, &inode));
                folder.durable_names.extend(name.map(|name| (name, inode)));
            }
        }
        folder.names = folder.durable_names.clone();
        for inode in folder.names.values() {
            inode.lock().lose_power(folder.sector_bytes, &mut survives);
        }
    }

    /// Flips one bit in one file, and names the file. Does nothing if every file is empty.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut files = self.sizes();
        files.retain(|(_, size_bytes)| *size_bytes > 0);
        let choice = (!files.is_empty()).then(|| random.random_range(0..files.len()))?;
        let (name, size_bytes) = files.swap_remove(choice);
        self.flip_bit_at(&name, random.random_range(0..size_bytes * 8));
        Some(name)
    }

    /// Flips the given bit of a file, if there is such a bit.
    pub fn flip_bit_at(&self, name: &str, bit: u64) {
        let Some(inode) = self.0.lock().names.get(name).cloned() else { return };
        let contents = &mut *inode.lock();
        for bytes in [&mut contents.visible, &mut contents.durable] {
            if let Some(byte) = Arc::make_mut(bytes).get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    /// Limits the total length of all files. A write that passes the limit is cut short.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Limits the number of files, as a file system's inodes do.
    pub fn set_file_capacity(&self, capacity_files: Option<usize>) {
        self.0.lock().capacity_files = capacity_files;
    }

    /// Makes the next sync of a file fail as it does on Linux: what was unsynced can still be read,
    /// but no later sync will make it durable.
    pub fn fail_next_sync(&self) {
        self.0.lock().fail_next_sync = true;
    }

    /// Lets `after` more reads succeed, and fails the next `count` with `EIO`. No byte is harmed.
    /// The fault is the device's, so it outlasts a crash.
    pub fn fail_reads(&self, after: u64, count: u64) {
        self.0.lock().failing_reads = (after, count);
    }

    /// Lets `operations` more succeed, and fails all the rest, until a crash or a loss of power.
    /// That is how either comes to fall in the middle of a call to a store.
    pub fn fail_after(&self, operations: u64) {
        let mut folder = self.0.lock();
        folder.fail_from_operation = Some(folder.operations.saturating_add(operations));
    }

    /// How many operations the disk has been asked for.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// How many bytes the disk has been asked to write, whether or not they made a file longer.
    pub fn written_bytes(&self) -> u64 {
        self.0.lock().written_bytes
    }

    /// The total length of all files.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// The name and length of each file.
    pub fn sizes(&self) -> Vec<(String, u64)> {
        let size = |(name, inode): (&String, &Inode)| (name.clone(), inode.lock().size_bytes());
        self.0.lock().names.iter().map(size).collect()
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, Folder>> {
        let mut folder = self.0.lock();
        folder.operations += 1;
        match folder.fail_from_operation {
            Some(first) if folder.operations > first => Err(io::Error::other("simulated failure")),
            _ => Ok(folder),
        }
    }

    fn handle(&self, inode: Inode) -> Arc<dyn DiskFile> {
        Arc::new(MemoryFile { disk: self.clone(), inode })
    }
}

impl Folder {
    fn has_room_for_a_file(&self) -> bool {
        self.capacity_files.is_none_or(|capacity| self.names.len() < capacity)
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().size_bytes()).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used_bytes()))
    }
}

impl Contents {
    fn size_bytes(&self) -> u64 {
        self.visible.len() as u64
    }

    fn change(&mut self, change: Change) {
        change.apply(Arc::make_mut(&mut self.visible));
        self.unsynced.push(change);
    }

    fn lose_power(&mut self, sector_bytes: usize, survives: &mut impl FnMut() -> bool) {
        for change in self.unsynced.drain(..) {
            let durable = Arc::make_mut(&mut self.durable);
            match change {
                Change::SetLength(_) if survives() => change.apply(durable),
                Change::SetLength(_) => {}
                Change::Write { mut offset, bytes } => {
                    let first = (sector_bytes - offset % sector_bytes).min(bytes.len());
                    let (first, rest) = bytes.split_at(first);
                    for sector in [first].into_iter().chain(rest.chunks(sector_bytes)) {
                        if survives() {
                            overwrite(durable, offset, sector);
                        }
                        offset += sector.len();
                    }
                }
            }
        }
        self.visible = self.durable.clone();
    }
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => overwrite(file, *offset, bytes),
            Self::SetLength(length) => file.resize(*length, 0),
        }
    }
}

fn id_of(inode: &Inode) -> FileId {
    FileId(0, Arc::as_ptr(inode).addr() as u64)
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(bytes);
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.operate()?.names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut folder = self.operate()?;
        if folder.names.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        if !folder.has_room_for_a_file() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = Inode::default();
        folder.names.insert(name.to_owned(), inode.clone());
        folder.unsynced_names.push((inode.clone(), Some(name.to_owned())));
        Ok(self.handle(inode))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let inode = self.operate()?.names.get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        Ok(self.handle(inode))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.operate()?;
        let inode = folder.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        folder.names.insert(to.to_owned(), inode.clone());
        folder.unsynced_names.push((inode, Some(to.to_owned())));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.operate()?;
        let inode = folder.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        folder.unsynced_names.push((inode, None));
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut folder = self.operate()?;
        if !folder.unsynced_names.is_empty() {
            folder.durable_names = folder.names.clone();
            folder.unsynced_names.clear();
        }
        Ok(())
    }

    fn id_of(&self, name: &str) -> io::Result<Option<FileId>> {
        Ok(self.0.lock().names.get(name).map(id_of))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let folder = self.operate()?;
        Ok(if folder.has_room_for_a_file() { folder.free_bytes() } else { 0 })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
}

impl DiskFile for MemoryFile {
    fn id(&self) -> io::Result<FileId> {
        Ok(id_of(&self.inode))
    }

    fn size_bytes(&self) -> io::Result<u64> {
        let _folder = self.disk.operate()?;
        Ok(self.inode.lock().size_bytes())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut folder = self.disk.operate()?;
        match &mut folder.failing_reads {
            (_, 0) => {}
            (after @ 1.., _) => *after -= 1,
            (0, count) => {
                *count -= 1;
                return Err(rustix::io::Errno::IO.into());
            }
        }
        let contents = self.inode.lock();
        let found =
            contents.visible.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(found.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut folder = self.disk.operate()?;
        folder.written_bytes += bytes.len() as u64;
        let free_bytes = folder.free_bytes();
        let mut contents = self.inode.lock();
        let room = contents.size_bytes().saturating_add(free_bytes).saturating_sub(offset);
        let fitting = &bytes[..room.min(bytes.len() as u64) as usize];
        if !fitting.is_empty() {
            contents.change(Change::Write { offset: offset as usize, bytes: fitting.to_vec() });
        }
        if fitting.len() < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn set_len(&self, size_bytes: u64) -> io::Result<()> {
        let folder = self.disk.operate()?;
        let free_bytes = folder.free_bytes();
        let mut contents = self.inode.lock();
        if size_bytes.saturating_sub(contents.size_bytes()) > free_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        contents.change(Change::SetLength(size_bytes as usize));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut folder = self.disk.operate()?;
        let contents = &mut *self.inode.lock();
        if std::mem::take(&mut folder.fail_next_sync) {
            contents.unsynced.clear();
            return Err(io::Error::other("simulated failure to sync"));
        }
        for change in contents.unsynced.drain(..) {
            change.apply(Arc::make_mut(&mut contents.durable));
        }
        Ok(())
    }
}
