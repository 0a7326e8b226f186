//! Getting the committee's writes onto the disk.

use std::{sync::Arc, time::Duration};

use kedge_committee::{LogIndex, Moment, Write};
use kedge_store::Log;
use parking_lot::Mutex;

use super::DiskOutcome;
use crate::{Lane, effect::Outlet};

/// A leader whose own sync takes this long holds its committee up, and should step aside.
const STALL: Duration = Duration::from_secs(1);
/// So should one whose syncs keep taking so many times as long as three followers do, and this much
/// more. Each such sync is a strike, and each other one takes a strike away.
const LAG: (u32, Duration) = (4, Duration::from_millis(100));
const STRIKES: usize = 4;

/// One sync is under way at a time. All that piles up meanwhile shares the next.
pub(super) struct Writer {
    log: Arc<Mutex<Log>>,
    writes: Vec<Write>,
    discard_through: Option<LogIndex>,
    busy_since: Option<Moment>,
    /// The end of the sync under way, and how soon the followers had committed that without it.
    last_entry: Option<LogIndex>,
    followers_took: Option<Duration>,
    is_struck: bool,
    strikes: usize,
}

impl Writer {
    pub(super) fn new(log: Log) -> Self {
        Self {
            log: Arc::new(Mutex::new(log)),
            writes: Vec::new(),
            discard_through: None,
            busy_since: None,
            last_entry: None,
            followers_took: None,
            is_struck: false,
            strikes: 0,
        }
    }

    pub(super) fn push(&mut self, write: Write) {
        self.writes.push(write);
    }

    pub(super) fn discard_through(&mut self, index: LogIndex) {
        self.discard_through = Some(index);
    }

    pub(super) fn finish(&mut self) {
        (self.busy_since, self.followers_took) = (None, None);
        if !std::mem::take(&mut self.is_struck) {
            self.strikes = self.strikes.saturating_sub(1);
        }
    }

    /// Whether the sync under way has just earned the last strike.
    pub(super) fn keeps_lagging(&mut self, now: Moment, committed: Option<LogIndex>) -> bool {
        let Some((since, last)) = self.busy_since.zip(self.last_entry) else { return false };
        if self.is_struck || committed < Some(last) {
            return false;
        }
        let followers_took = *self.followers_took.get_or_insert(now.since(since));
        if now.since(since) < LAG.0 * followers_took + LAG.1 {
            return false;
        }
        (self.is_struck, self.strikes) = (true, (self.strikes + 1) % STRIKES);
        self.strikes == 0
    }

    /// Whether the sync under way has stalled. It says so once for each such stretch of time.
    pub(super) fn has_stalled(&mut self, now: Moment) -> bool {
        let stalled = self.busy_since.as_mut().filter(|since| now.since(**since) >= STALL);
        stalled.map(|since| *since = now).is_some()
    }

    pub(super) fn start(&mut self, outlet: &mut Outlet) {
        if self.busy_since.is_some() || (self.writes.is_empty() && self.discard_through.is_none()) {
            return;
        }
        self.busy_since = Some(outlet.now.moment);
        let (writes, discard) = (std::mem::take(&mut self.writes), self.discard_through.take());
        let last = writes.iter().rev().find_map(|write| write.entries.last());
        self.last_entry = last.map(|entry| entry.position.index);
        let log = self.log.clone();
        let write = move || {
            let mut log = log.lock();
            if !writes.is_empty() {
                log.append(&writes)?;
            }
            discard.map_or(Ok(()), |index| log.discard_through(index))?;
            Ok(writes.last().map(|write| write.id))
        };
        outlet.run(Lane::Log, move |_| DiskOutcome::Written(write()).into());
    }
}
