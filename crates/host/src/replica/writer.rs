//! Getting the committee's writes onto the disk.

use std::{io, sync::Arc, time::Duration};

use kedge_committee::{LogIndex, Moment, Write};
use kedge_ledger::{SEATS, Seat};
use kedge_store::{Disk, Log, Result, StoreError, mend_notes};
use parking_lot::Mutex;

use crate::{Lane, effect::Outlet, job::DiskOutcome, leadership::SyncTimer};

/// A disk that has had nothing to do for this long is probed. To keep out of the log's way, a slow
/// one is left for so many times as long as its last sync took.
const PROBE_AFTER: (Duration, u32) = (Duration::from_millis(200), 4);
/// A log that the device has failed to read back is tried again after this long.
const SCRUB_RETRY: Duration = Duration::from_secs(30);

/// One sync is under way at a time. All that piles up meanwhile shares the next.
pub(super) struct Writer {
    log: Arc<Mutex<Log>>,
    disk: Arc<dyn Disk>,
    writes: Vec<Write>,
    discard_through: Option<LogIndex>,
    busy_since: Option<Moment>,
    /// When the last sync ended, and how long it had taken.
    last_sync: (Moment, Duration),
    /// The sum of the sync times that have not been taken yet, in seconds, and of their squares.
    sums: (f64, f64),
    wants_probe: bool,
    /// When the log is next read back, and how often. A quiet committee keeps one log for long. If
    /// it is damaged the node stops, since a start repairs the log and has colleagues refill it.
    scrub_at: Moment,
    scrub_interval: Duration,
    /// Whether the device failed when the log was last read back.
    pub(super) is_unreadable: bool,
}

impl Writer {
    pub(super) fn new(
        (log, disk): (Log, Arc<dyn Disk>),
        scrub_interval: Duration,
        seat: Seat,
        now: Moment,
    ) -> Self {
        let turn = (seat.index() as u32).saturating_add(1);
        Self {
            // Seats take turns, so that those who stop do not stop together.
            scrub_at: now + (scrub_interval / SEATS as u32).saturating_mul(turn),
            scrub_interval,
            is_unreadable: false,
            log: Arc::new(Mutex::new(log)),
            disk,
            writes: Vec::new(),
            discard_through: None,
            busy_since: None,
            last_sync: Default::default(),
            sums: (0.0, 0.0),
            wants_probe: false,
        }
    }

    pub(super) fn push(&mut self, write: Write) {
        self.writes.push(write);
    }

    pub(super) fn discard_through(&mut self, index: LogIndex) {
        self.discard_through = Some(index);
    }

    /// For how long the sync that is under way has been.
    pub(super) fn busy_for(&self, now: Moment) -> Duration {
        now.since(self.busy_since.unwrap_or(now))
    }

    /// Tells how long the sync took.
    pub(super) fn finish(&mut self, now: Moment) -> Duration {
        let took = now.since(self.busy_since.take().unwrap_or(now));
        self.last_sync = (now, took);
        self.sums = (
            self.sums.0 + took.as_secs_f64(),
            self.sums.1 + took.as_secs_f64() * took.as_secs_f64(),
        );
        took
    }

    pub(super) fn handle_scrubbed(&mut self, now: Moment, was_read: bool) {
        self.is_unreadable = !was_read;
        if !was_read {
            self.scrub_at = self.scrub_at.min(now + SCRUB_RETRY);
        }
    }

    pub(super) fn start(&mut self, outlet: &mut Outlet) {
        let wants_probe = std::mem::take(&mut self.wants_probe);
        let wants_scrub = outlet.now.moment >= self.scrub_at;
        let has_work =
            wants_probe || wants_scrub || !self.writes.is_empty() || self.discard_through.is_some();
        if self.busy_since.is_some() || !has_work {
            return;
        }
        self.busy_since = Some(outlet.now.moment);
        if wants_scrub {
            self.scrub_at = outlet.now.moment + self.scrub_interval;
        }
        let (writes, discard) = (std::mem::take(&mut self.writes), self.discard_through.take());
        let (log, disk) = (self.log.clone(), self.disk.clone());
        let write = move || {
            let mut log = log.lock();
            if !writes.is_empty() {
                log.append(&writes)?;
            } else if wants_probe {
                log.probe()?;
            }
            discard.map_or(Ok(()), |index| log.discard_through(index))?;
            let was_read = wants_scrub.then(|| scrub(&log, &*disk)).transpose()?;
            Ok((writes.last().map(|write| write.id), was_read))
        };
        outlet.run(Lane::Log, move |_| DiskOutcome::Written(write()).into());
    }
}

impl SyncTimer for Writer {
    /// Each sync is weighted by its length, as a payment meets them.
    /// The last sync and the one under way count too, if they are slower than that.
    fn take_sync_time(&mut self, now: Moment) -> Duration {
        let (times, squares) = std::mem::take(&mut self.sums);
        let mean = Duration::try_from_secs_f64(squares / times).unwrap_or_default();
        mean.max(self.last_sync.1).max(self.busy_for(now))
    }

    fn probe(&mut self, now: Moment, is_urgent: bool) {
        let (ended_at, took) = self.last_sync;
        let rest = if is_urgent { Duration::ZERO } else { PROBE_AFTER.0.max(PROBE_AFTER.1 * took) };
        self.wants_probe = self.busy_since.is_none() && now.since(ended_at) >= rest;
    }
}

/// Tells whether the log could be read, and the small files mended. If not, the node must go
/// on: it has them in memory, and could not start again while the device fails.
fn scrub(log: &Log, disk: &dyn Disk) -> Result<bool> {
    match log.scrub() {
        Err(StoreError::Io { file, source }) if source.kind() != io::ErrorKind::NotFound => {
            tracing::error!(file, %source, "cannot read the log back");
            return Ok(false);
        }
        result => result?,
    }
    // Only the log shows that the folder is still the one which the small files describe.
    let mended = mend_notes(disk);
    match &mended {
        Ok(files) if files.is_empty() => {}
        Ok(files) => tracing::warn!(?files, "wrote lost or damaged files again"),
        Err(error) => tracing::error!(%error, "cannot write a lost or damaged file again"),
    }
    Ok(mended.is_ok())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use kedge_committee::Position;
    use kedge_store::{FolderDisk, Settings, read_note, write_note};

    use super::*;

    #[test]
    #[allow(clippy::disallowed_methods, reason = "only a real folder remembers its small files")]
    fn small_files_are_mended_only_beside_the_log_that_is_in_use() {
        let parent = tempfile::tempdir().unwrap();
        let [used, other, aside] = ["used", "other", "aside"].map(|it| parent.path().join(it));
        let open = |path| {
            let disk = Arc::new(FolderDisk::open(path, "one owner").unwrap());
            (Log::open(disk.clone(), &Settings::default(), Position::default()).unwrap().0, disk)
        };
        drop(open(&other));
        let (log, disk) = open(&used);
        write_note(&*disk, "note", b"this disk is old").unwrap();
        fs::remove_file(used.join("note")).unwrap();
        assert!(scrub(&log, &*disk).unwrap());
        assert!(read_note(&*disk, "note").unwrap().is_some());

        fs::rename(&used, aside).unwrap();
        fs::rename(&other, &used).unwrap();
        scrub(&log, &*disk).unwrap_err();
        assert!(!used.join("note").exists());
    }
}
