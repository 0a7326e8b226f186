//! Files that are ready to become log segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::PREFIX;
use super::format::MAX_HEADER_BYTES;
use crate::error::About;
use crate::{Disk, DiskFile, Result, Settings};

/// A log's spare segments. Unlike the log, they can be tended from another thread.
pub struct Spares {
    disk: Arc<dyn Disk>,
    settings: Settings,
    next_number: AtomicU64,
    ready: Mutex<Vec<String>>,
}

impl Spares {
    pub(super) fn new(disk: Arc<dyn Disk>, settings: &Settings, next_number: u64) -> Self {
        let (settings, next_number) = (settings.clone(), next_number.into());
        Self { disk, settings, next_number, ready: Mutex::default() }
    }

    /// Makes a spare if there is none; otherwise it costs nothing. Call it now and then, away from
    /// the thread that appends. A log without spares is just as safe, but its syncs are slower, so
    /// a failure here is no reason to stop.
    pub fn prepare(&self) -> Result<()> {
        if self.settings.log_spare_segments == 0 || !self.ready.lock().is_empty() {
            return Ok(());
        }
        let (name, file) = self.create()?;
        let whole = 0..self.settings.log_segment_bytes;
        if let Err(error) = file.preallocate(whole, self.settings.sync_step_bytes) {
            return self.disk.remove(&name).and(Err(error)).about(&name);
        }
        self.ready.lock().push(name);
        Ok(())
    }

    /// A spare, or else an empty file. Its name is durable.
    pub(super) fn take(&self) -> Result<(String, Arc<dyn DiskFile>)> {
        let Some(name) = self.ready.lock().pop() else { return self.create() };
        let file = self.disk.open(&name).about(&name)?;
        Ok((name, file))
    }

    /// Durably takes a segment out of the log, and keeps its file if there is a use for it.
    pub(super) fn retire(&self, name: String) -> Result<()> {
        if self.ready.lock().len() as u64 >= self.settings.log_spare_segments {
            return self.disk.remove(&name).and_then(|()| self.disk.sync_folder()).about(&name);
        }
        let file = self.disk.open(&name).about(&name)?;
        file.write_at(0, &[0; MAX_HEADER_BYTES]).and_then(|()| file.sync()).about(&name)?;
        self.ready.lock().push(name);
        Ok(())
    }

    fn create(&self) -> Result<(String, Arc<dyn DiskFile>)> {
        let name = format!("{PREFIX}{:06}", self.next_number.fetch_add(1, Ordering::Relaxed));
        let file = self.disk.create(&name).about(&name)?;
        self.disk.sync_folder().about(&name)?;
        Ok((name, file))
    }
}

/// The number in a segment's name, which only makes the name unique: the header gives the order.
pub(super) fn number_of(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|number| *number < u64::MAX / 2)
}
