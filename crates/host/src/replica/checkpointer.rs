//! Deciding when a checkpoint is due, and writing it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kedge_committee::{Entry, LogIndex, Moment, Position};
use kedge_ledger::Seat;
use kedge_store::{Checkpoints, Result};

use super::{Checkpoint, DiskOutcome};
use crate::{Lane, effect::Outlet, history::History};

/// The newest, and one to fall back on. The log reaches back to the older.
pub(super) const KEPT: usize = 2;
/// What an entry costs in memory besides its payload.
const ENTRY_BYTES: usize = 64;
/// How often a checkpoint is asked for while one is due and none has come.
const REMINDER: Duration = Duration::from_millis(500);

pub(super) struct Checkpointer {
    checkpoints: Arc<Checkpoints>,
    interval_bytes: u64,
    /// How much more log there may be before the next is due.
    bytes_left: u64,
    /// The entries that are committed and not yet applied, with what each will count for.
    unapplied: VecDeque<(LogIndex, u64)>,
    ask_at: Moment,
    /// It waits for the archive to catch up with it.
    pending: Option<Checkpoint>,
    is_writing: bool,
}

impl Checkpointer {
    pub(super) fn new(checkpoints: Arc<Checkpoints>, interval_bytes: u64, seat: Seat) -> Self {
        // Seats start out of step, so that a majority is never busy with checkpoints at once.
        let bytes_left =
            interval_bytes.saturating_sub((interval_bytes / 5).saturating_mul(seat.get()));
        Self {
            checkpoints,
            interval_bytes,
            bytes_left,
            unapplied: VecDeque::new(),
            ask_at: Moment::default(),
            pending: None,
            is_writing: false,
        }
    }

    pub(super) fn handle_committed(&mut self, entry: &Entry) {
        let bytes = (entry.payload.len() + ENTRY_BYTES) as u64;
        self.unapplied.push_back((entry.position.index, bytes));
    }

    /// A checkpoint covers only what is applied, so an entry counts towards one only then. After a
    /// restart, the whole log is committed long before that.
    pub(super) fn handle_applied(&mut self, through: LogIndex) {
        while let Some((_, bytes)) = self.unapplied.pop_front_if(|it| it.0 <= through) {
            self.bytes_left = self.bytes_left.saturating_sub(bytes);
        }
    }

    /// Has another made as soon as can be, because the last one is lost or too old for a colleague.
    pub(super) fn hurry(&mut self) {
        self.bytes_left = 0;
    }

    /// Whether the member should be asked for a checkpoint now.
    pub(super) fn wants_one(&mut self, now: Moment) -> bool {
        let wanted = self.bytes_left == 0
            && self.pending.is_none()
            && !self.is_writing
            && now >= self.ask_at;
        if wanted {
            self.ask_at = now + REMINDER;
        }
        wanted
    }

    pub(super) fn take(&mut self, checkpoint: Checkpoint) {
        self.bytes_left = self.interval_bytes;
        self.pending = Some(checkpoint);
    }

    /// The log is about to be cut, so the archive is first made to hold all that it stood for.
    pub(super) fn start(&mut self, outlet: &mut Outlet, history: &Arc<History>, archived: u64) {
        let is_writing = self.is_writing;
        let Some(checkpoint) = self.pending.take_if(|it| !is_writing && it.slot() <= archived)
        else {
            return;
        };
        self.is_writing = true;
        let (checkpoints, history) = (self.checkpoints.clone(), history.clone());
        let write = move || -> Result<Option<Position>> {
            history.sync()?;
            checkpoints.write(checkpoint.position(), |writer| checkpoint.write(writer))?;
            checkpoints.keep_newest(KEPT)?;
            Ok(checkpoints.list().get(KEPT - 1).copied())
        };
        outlet.run(Lane::Checkpoint, move |_| DiskOutcome::Checkpointed(write()).into());
    }

    pub(super) fn finish(&mut self) {
        self.is_writing = false;
    }
}
