//! A durable queue of named objects that are on their way to the object store.
//!
//! Objects are appended to numbered files, and a file goes once all of it has been passed on. So a
//! start may give some objects again. Damage costs only the objects that it touches.

mod record;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;

use crate::{
    Disk, DiskFile, Result,
    disk::{is_device_error, remove_if_present},
    error::About,
};

const PREFIX: &str = "spool-";
/// A file takes no more objects once it is this large.
const FILE_BYTES: u64 = 64 << 20;

/// The number of a spool's file, and an offset in it. The default is before all objects.
pub type SpoolPlace = (u64, u64);

/// One thread may append while others read.
pub struct Spool {
    disk: Arc<dyn Disk>,
    files: Mutex<Files>,
    /// It can be read while a slow disk holds the lock.
    size_bytes: AtomicU64,
}

struct Files {
    /// The synced length of each, by its number.
    lengths: BTreeMap<u64, u64>,
    /// The number that was last used, and that file if it takes more objects.
    newest: u64,
    open: Option<Arc<dyn DiskFile>>,
    /// How much of the oldest has been passed on.
    passed_bytes: u64,
    failed_reads: BTreeMap<SpoolPlace, u32>,
}

/// What one read has found in one file.
pub struct Spooled {
    /// Each with its name, in the order in which they were appended. There may be none.
    pub objects: Vec<(String, Vec<u8>)>,
    /// Where the bytes begin that were passed over after those objects, if any were.
    pub damage: Option<SpoolPlace>,
    /// How many bytes the read has covered, sound or not.
    pub covered_bytes: u64,
    /// Where to go on.
    pub next: SpoolPlace,
    /// Whether the spool ended there when the read began.
    pub is_last: bool,
}

impl Spool {
    /// Bytes that the device has failed to give so many times in a row count as damaged.
    pub const MOST_FAILED_READS: u32 = 8;

    /// Finds what earlier runs have left.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let mut lengths = BTreeMap::new();
        for name in disk.list().about(PREFIX)? {
            let number = name.strip_prefix(PREFIX).and_then(|it| it.parse().ok());
            if let Some(number) = number.filter(|&it| name_of(it) == name) {
                let length = disk.open(&name).and_then(|it| it.size_bytes());
                lengths.insert(number, length.about(&name)?);
            }
        }
        let newest = lengths.keys().next_back().copied().unwrap_or(0);
        let size_bytes = lengths.values().sum::<u64>().into();
        let files =
            Files { lengths, newest, open: None, passed_bytes: 0, failed_reads: BTreeMap::new() };
        Ok(Self { disk, files: files.into(), size_bytes })
    }

    /// How much of the disk it takes. That is 0 once all has been passed on.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Ordering::Relaxed)
    }

    /// Adds `objects` durably. After a failure, the next call begins another file.
    pub fn append(&self, objects: &[(String, impl AsRef<[u8]>)]) -> Result<()> {
        let mut bytes = Vec::new();
        for (name, object) in objects {
            record::write(&mut bytes, name, object.as_ref());
        }
        let files = &mut *self.files.lock();
        let file = match files.open.take().filter(|it| self.has_name(it, files.newest)) {
            Some(file) => file,
            None => self.begin_file(files)?,
        };
        let (name, length) =
            (name_of(files.newest), files.lengths.entry(files.newest).or_default());
        file.write_at(*length, &bytes).and_then(|()| file.sync()).about(&name)?;
        *length += bytes.len() as u64;
        self.size_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        file.release_cache(0..*length);
        files.open = (*length < FILE_BYTES).then_some(file);
        Ok(())
    }

    /// Where the objects begin that have not been [released](Self::release).
    pub fn oldest(&self) -> SpoolPlace {
        let files = self.files.lock();
        files.lengths.keys().next().map_or((0, 0), |&number| (number, files.passed_bytes))
    }

    /// Reads from `place` on, until there are `most` objects or they have `most_bytes`. It gives
    /// nothing at the end of the spool. A place inside an object looks like damage up to the next.
    pub fn read_from(
        &self,
        place: SpoolPlace,
        most: usize,
        most_bytes: u64,
    ) -> Result<Option<Spooled>> {
        let Some((number, bytes)) = self.rest_from(place) else { return Ok(None) };
        let is_in_last_file = self.rest_from((number.saturating_add(1), 0)).is_none();
        let (name, mut objects) = (name_of(number), Vec::new());
        let (sound_end, end) = match self.disk.open(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => (bytes.start, bytes.end),
            file => {
                let (file, limits) = (file.about(&name)?, (most, most_bytes));
                self.read((number, &file), bytes.clone(), limits, &mut objects).about(&name)?
            }
        };
        Ok(Some(Spooled {
            objects,
            damage: (sound_end < end).then_some((number, sound_end)),
            covered_bytes: end - bytes.start,
            next: (number, end),
            is_last: is_in_last_file && end == bytes.end,
        }))
    }

    /// Forgets all that is before `place`, which has been passed on.
    pub fn release(&self, place: SpoolPlace) -> Result<()> {
        let files = &mut *self.files.lock();
        while let Some((&number, &length)) = files.lengths.first_key_value() {
            if (number, length) > place {
                if number == place.0 {
                    files.passed_bytes = place.1;
                }
                break;
            }
            files.open.take_if(|_| files.newest == number);
            remove_if_present(&*self.disk, &name_of(number)).about(&name_of(number))?;
            files.lengths.remove(&number);
            files.failed_reads.retain(|&(file, _), _| file != number);
            files.passed_bytes = 0;
            self.size_bytes.fetch_sub(length, Ordering::Relaxed);
        }
        Ok(())
    }

    /// The first file that has bytes from that place on, and those bytes.
    fn rest_from(&self, (file, offset): SpoolPlace) -> Option<(u64, Range<u64>)> {
        let rest_of =
            |(&number, &length)| (number, if number == file { offset } else { 0 }..length);
        self.files.lock().lengths.range(file..).map(rest_of).find(|it| !it.1.is_empty())
    }

    /// Gives the end of the sound `objects`, and the end of any damage that follows them.
    fn read(
        &self,
        (number, file): (u64, &Arc<dyn DiskFile>),
        Range { start, end }: Range<u64>,
        (most, most_bytes): (usize, u64),
        objects: &mut Vec<(String, Vec<u8>)>,
    ) -> io::Result<(u64, u64)> {
        // Damage to the device must not hide behind the cache.
        file.release_cache(start..end.min(start.saturating_add(most_bytes)));
        let mut offset = start;
        while offset < end && offset - start < most_bytes && objects.len() < most {
            match record::read(file, offset..end) {
                Ok(Some((object, record_end))) => {
                    self.files.lock().failed_reads.remove(&(number, offset));
                    objects.push(object);
                    offset = record_end;
                }
                Err(_) if offset > start => break,
                Err(error) if !self.is_lasting(&error, (number, offset)) => return Err(error),
                Ok(None) | Err(_) => return Ok((offset, record::end_of_damage(file, offset..end))),
            }
        }
        Ok((offset, offset))
    }

    /// Counts a failed read at `place`, and tells whether to give that place up.
    fn is_lasting(&self, error: &io::Error, place: SpoolPlace) -> bool {
        let mut files = self.files.lock();
        let count = files.failed_reads.entry(place).or_default();
        *count = count.saturating_add(is_device_error(error).into());
        *count >= Self::MOST_FAILED_READS
    }

    /// A file that has been deleted still takes writes.
    fn has_name(&self, file: &Arc<dyn DiskFile>, number: u64) -> bool {
        file.id().is_ok_and(|id| self.disk.id_of(&name_of(number)).is_ok_and(|it| it == Some(id)))
    }

    fn begin_file(&self, files: &mut Files) -> Result<Arc<dyn DiskFile>> {
        files.newest = files.newest.saturating_add(1);
        let name = name_of(files.newest);
        let file = self.disk.create(&name).about(&name)?;
        files.lengths.insert(files.newest, 0);
        self.disk.sync_folder().about(&name).map(|()| file)
    }
}

fn name_of(number: u64) -> String {
    format!("{PREFIX}{number:012}")
}
