//! A copy-on-write view of a disk, for trying a start without changing anything.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::{Disk, DiskFile, FileId};
use crate::{Result, archive, error::About};

/// How often the folder is listed, if another process keeps renaming or removing its files.
const MAX_LISTINGS: usize = 20;

/// Reads another disk, and keeps every change in memory. That disk is never written.
pub struct OverlayDisk {
    base: Arc<dyn Disk>,
    /// `None` stands for the base's file of that name, which is opened when it is first needed.
    files: Mutex<Files>,
    created: AtomicU64,
}

type Files = BTreeMap<String, Option<Arc<OverlayFile>>>;

impl OverlayDisk {
    /// A running node may be using `base`. So its files are opened at once, and stay readable if
    /// that node removes them. Only whole archive files wait, since there may be years of them.
    pub fn over(base: Arc<dyn Disk>) -> Result<Self> {
        let mut listings = 1;
        loop {
            match open_all(&*base) {
                Err(error) if error.kind() == ErrorKind::NotFound && listings < MAX_LISTINGS => {
                    listings += 1;
                }
                files => {
                    let files = Mutex::new(files.about("the data folder")?);
                    return Ok(Self { base, files, created: AtomicU64::new(0) });
                }
            }
        }
    }

    fn file(&self, files: &mut Files, name: &str) -> io::Result<Arc<OverlayFile>> {
        match files.get_mut(name).ok_or(ErrorKind::NotFound)? {
            Some(file) => Ok(file.clone()),
            unopened => Ok(unopened.insert(OverlayFile::over(self.base.open(name)?)?).clone()),
        }
    }
}

fn open_all(base: &dyn Disk) -> io::Result<Files> {
    let mut files = Files::new();
    for name in base.list()? {
        let file = (!archive::is_whole_file(&name)).then(|| OverlayFile::over(base.open(&name)?));
        files.insert(name, file.transpose()?);
    }
    Ok(files)
}

impl Disk for OverlayDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files.lock().keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut files = self.files.lock();
        if files.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        // No device has this number.
        let id = FileId(u64::MAX, self.created.fetch_add(1, Ordering::Relaxed));
        let file = Arc::new(OverlayFile { id, base: None, changes: Mutex::default() });
        files.insert(name.to_owned(), Some(file.clone()));
        Ok(file)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.file(&mut self.files.lock(), name)?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = self.file(&mut files, from)?;
        files.remove(from);
        files.insert(to.to_owned(), Some(file));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn sync_folder(&self) -> io::Result<()> {
        Ok(())
    }

    fn id_of(&self, name: &str) -> io::Result<Option<FileId>> {
        match self.files.lock().get(name) {
            Some(Some(file)) => Ok(Some(file.id)),
            Some(None) => self.base.id_of(name),
            None => Ok(None),
        }
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.base.free_bytes()
    }
}

struct OverlayFile {
    id: FileId,
    base: Option<Arc<dyn DiskFile>>,
    changes: Mutex<Changes>,
}

#[derive(Default)]
struct Changes {
    size_bytes: u64,
    /// How much of the base's file shows through.
    base_bytes: u64,
    /// Each with its offset, oldest first. None reaches past `size_bytes`.
    writes: Vec<(u64, Vec<u8>)>,
}

impl OverlayFile {
    fn over(base: Arc<dyn DiskFile>) -> io::Result<Arc<Self>> {
        let size_bytes = base.size_bytes()?;
        let changes = Changes { size_bytes, base_bytes: size_bytes, writes: Vec::new() };
        Ok(Arc::new(Self { id: base.id()?, base: Some(base), changes: Mutex::new(changes) }))
    }
}

impl DiskFile for OverlayFile {
    fn id(&self) -> io::Result<FileId> {
        Ok(self.id)
    }

    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.changes.lock().size_bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let changes = self.changes.lock();
        let end = offset.saturating_add(buffer.len() as u64);
        if end > changes.size_bytes {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let shown_bytes = changes.base_bytes.min(end).saturating_sub(offset);
        let (shown, rest) = buffer.split_at_mut(shown_bytes as usize);
        if let Some(base) = self.base.as_ref().filter(|_| shown_bytes > 0) {
            base.read_at(offset, shown)?;
        }
        rest.fill(0);
        for (at, bytes) in &changes.writes {
            let (from, to) = (offset.max(*at), end.min(at + bytes.len() as u64));
            if from < to {
                let written = &bytes[(from - at) as usize..(to - at) as usize];
                buffer[(from - offset) as usize..][..written.len()].copy_from_slice(written);
            }
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut changes = self.changes.lock();
        changes.size_bytes = changes.size_bytes.max(offset + bytes.len() as u64);
        changes.writes.push((offset, bytes.to_vec()));
        Ok(())
    }

    fn set_len(&self, size_bytes: u64) -> io::Result<()> {
        let mut changes = self.changes.lock();
        changes.size_bytes = size_bytes;
        changes.base_bytes = changes.base_bytes.min(size_bytes);
        for (at, bytes) in &mut changes.writes {
            bytes.truncate(size_bytes.saturating_sub(*at) as usize);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
