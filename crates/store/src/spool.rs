//! A durable queue of records that are on their way elsewhere.
//!
//! Records are appended to numbered files, and a file goes once all of it has been passed on. So a
//! start may give some records again. Damage costs the rest of its file.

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
    disk::remove_if_present,
    error::About,
    frame::{self, Frame},
    read_note, write_note,
};

const PREFIX: &str = "spool-";
/// A disk without this note is new, and has yet to copy other spools.
const NOTE: &str = "deposits-copied";
/// A file takes no more records once it is this large.
const FILE_BYTES: u64 = 64 << 20;

/// One thread may append while another passes records on.
pub struct Spool {
    disk: Arc<dyn Disk>,
    files: Mutex<Files>,
    /// It can be read while a slow disk holds the lock.
    size_bytes: AtomicU64,
    is_new: bool,
}

struct Files {
    /// The synced length of each, by its number.
    lengths: BTreeMap<u64, u64>,
    /// The number that was last used, and that file if it takes more records.
    newest: u64,
    open: Option<Arc<dyn DiskFile>>,
    /// How much of the oldest has been passed on.
    passed_bytes: u64,
}

/// The oldest records of a spool.
pub struct Spooled {
    /// In the order in which they were appended. There may be none, if a file is empty or damaged.
    pub records: Vec<Vec<u8>>,
    file: u64,
    end: u64,
}

impl Spooled {
    /// The file and the offset that follow these records.
    pub fn next(&self) -> (u64, u64) {
        (self.file, self.end)
    }
}

impl Spool {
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
        let files = Files { lengths, newest, open: None, passed_bytes: 0 }.into();
        Ok(Self { is_new: read_note(&*disk, NOTE)?.is_none(), disk, files, size_bytes })
    }

    /// Whether no earlier run has [ended](Self::end_newness) that.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Notes durably that it has taken over what a spool on an earlier disk may have held.
    pub fn end_newness(&self) -> Result<()> {
        write_note(&*self.disk, NOTE, &[])
    }

    /// How much of the disk it takes. That is 0 once all has been passed on.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Ordering::Relaxed)
    }

    /// Adds `records` durably. After a failure, the next call begins another file.
    pub fn append(&self, records: &[Vec<u8>]) -> Result<()> {
        let mut bytes = Vec::new();
        for record in records {
            frame::write(&mut bytes, 0, |out| out.extend(record));
        }
        let files = &mut *self.files.lock();
        let file = match files.open.take() {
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

    /// Reads the oldest records, until there are `most` of them or they have `most_bytes`.
    pub fn oldest(&self, most: usize, most_bytes: u64) -> Result<Option<Spooled>> {
        let files = self.files.lock();
        let Some((&number, &length)) = files.lengths.first_key_value() else { return Ok(None) };
        let start = files.passed_bytes;
        drop(files);
        self.read(number, start..length, most, most_bytes)
    }

    /// The same from any [place](Spooled::next) on, or from the start for `(0, 0)`.
    pub fn read_from(
        &self,
        (file, offset): (u64, u64),
        most: usize,
        most_bytes: u64,
    ) -> Result<Option<Spooled>> {
        let rest_of =
            |(&number, &length)| (number, if number == file { offset } else { 0 }..length);
        let rest = self.files.lock().lengths.range(file..).map(rest_of).find(|it| !it.1.is_empty());
        rest.map_or(Ok(None), |(number, bytes)| self.read(number, bytes, most, most_bytes))
    }

    fn read(
        &self,
        number: u64,
        Range { start, end: length }: Range<u64>,
        most: usize,
        most_bytes: u64,
    ) -> Result<Option<Spooled>> {
        let name = name_of(number);
        let mut found = Spooled { records: Vec::new(), file: number, end: start };
        let file = match self.disk.open(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(Some(Spooled { end: length, ..found }));
            }
            file => file.about(&name)?,
        };
        while found.end < length && found.end - start < most_bytes && found.records.len() < most {
            let Some(record) = record_at(&file, found.end).about(&name)? else {
                return Ok(Some(Spooled { end: length, ..found }));
            };
            found.end += (frame::OVERHEAD_BYTES + record.len()) as u64;
            found.records.push(record);
        }
        Ok(Some(found))
    }

    /// Forgets records that have been passed on.
    pub fn release(&self, &Spooled { file, end, .. }: &Spooled) -> Result<()> {
        let files = &mut *self.files.lock();
        files.passed_bytes = end;
        if let Some(&length) = files.lengths.get(&file).filter(|&&length| end >= length) {
            files.open.take_if(|_| files.newest == file);
            remove_if_present(&*self.disk, &name_of(file)).about(&name_of(file))?;
            files.lengths.remove(&file);
            files.passed_bytes = 0;
            self.size_bytes.fetch_sub(length, Ordering::Relaxed);
        }
        Ok(())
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

/// The record at `offset`, unless it is cut short or damaged.
fn record_at(file: &Arc<dyn DiskFile>, offset: u64) -> io::Result<Option<Vec<u8>>> {
    let head = file.read_up_to(offset, frame::OVERHEAD_BYTES as u64)?;
    let length = head.last_chunk().map_or(0, |it| u32::from_le_bytes(*it));
    let bytes = file.read_up_to(offset, frame::OVERHEAD_BYTES as u64 + u64::from(length))?;
    Ok(Frame::read(&bytes, 0).map(|it| it.payload.to_vec()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    fn drain(spool: &Spool) -> Vec<Vec<u8>> {
        let mut records = Vec::new();
        while let Some(oldest) = spool.oldest(2, 1000).unwrap() {
            spool.release(&oldest).unwrap();
            records.extend(oldest.records);
        }
        records
    }

    #[test]
    fn a_loss_of_power_at_any_step_keeps_what_was_appended_and_a_drained_spool_leaves_no_file() {
        for (operations, seed) in (0..12).flat_map(|it| (0..8).map(move |seed| (it, seed))) {
            let disk = MemoryDisk::default();
            let open = || Spool::open(Arc::new(disk.clone())).unwrap();
            let spool = open();
            disk.fail_after(operations);
            let records = (1..5).map(|it| vec![it; 700]);
            let kept = Vec::from_iter(records.filter(|it| spool.append(&[it.to_vec()]).is_ok()));
            disk.power_loss(seed);

            let spool = open();
            spool.append(&[vec![9]]).unwrap();
            let found = drain(&spool);
            assert!(found.starts_with(&kept) && found.ends_with(&[vec![9]]));
            assert_eq!((spool.size_bytes(), disk.list().unwrap()), (0, Vec::new()));
        }
    }

    #[test]
    fn a_record_that_comes_while_older_ones_are_passed_on_stays() {
        let spool = Spool::open(Arc::new(MemoryDisk::default())).unwrap();
        spool.append(&[vec![1]]).unwrap();
        let oldest = spool.oldest(10, 1000).unwrap().unwrap();
        spool.append(&[vec![2]]).unwrap();
        spool.release(&oldest).unwrap();
        assert_eq!(drain(&spool), [[2]]);
        spool.append(&[vec![3]]).unwrap();
        assert_eq!(drain(&spool), [[3]]);
    }
}
