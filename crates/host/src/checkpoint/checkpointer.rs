//! Deciding when a checkpoint is due, and writing it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kedge_committee::{Entry, LogIndex, Moment, Position};
use kedge_ledger::{BUCKETS, Height, MAJORITY, SEATS, Seat};
use kedge_shard::{CheckpointPlan, Parent};
use kedge_store::{Checkpoints, Result, StoreError};
use kedge_wire::CatchUp;

use super::{
    StateSource,
    lineage::LineageNote,
    outcome::{CheckpointOutcome, Written},
    trial::{Trial, Verdict},
    write::{has_room, write},
};
use crate::{DiskSettings, Lane, effect::Outlet, history::History, kind::Checkpoint};

/// The newest, and one to fall back on. The log reaches back to the older.
pub(crate) const KEPT: usize = 2;
/// What an entry costs in memory besides its payload.
const ENTRY_BYTES: usize = 64;
/// How often a checkpoint is asked for while one is due and none has come.
const REMINDER: Duration = Duration::from_millis(500);
/// How often colleagues are asked to sync their archives, while a checkpoint waits for that.
const POLL: Duration = Duration::from_millis(100);
/// After this long a follower asks its leader too, which may be the only colleague that it reaches.
const PATIENCE: Duration = Duration::from_secs(2);
/// Checkpoints are loaded as a test no faster than this, on average.
const CHECKED_BYTES_PER_MS: u64 = 4000;
/// The steps of one trial go at most this many times as fast. Each reads the whole checkpoint, which
/// beside every checkpoint of a large, busy shard would take a fifth of a processor.
const TRIAL_BURST: u64 = 10;

/// When the next checkpoint is due.
struct Due {
    /// How much more log there may be before it is.
    bytes_left: u64,
    /// From this time on, it is due even with `spare_bytes` left.
    at: Moment,
    spare_bytes: u64,
}

impl Due {
    /// After so many fifths of the usual interval.
    fn after(settings: DiskSettings, fifths: u32, now: Moment) -> Self {
        let skipped = u64::from(5u32.saturating_sub(fifths));
        let bytes = settings.checkpoint_log_bytes;
        let bytes_left = bytes.saturating_sub((bytes / 5).saturating_mul(skipped));
        let time =
            Duration::from_millis((settings.checkpoint_ms / 5).into()).saturating_mul(fifths);
        Self { bytes_left, at: now + time, spare_bytes: (bytes_left / 4).saturating_mul(3) }
    }

    fn has_come(&self, now: Moment) -> bool {
        self.bytes_left <= if now >= self.at { self.spare_bytes } else { 0 }
    }
}

pub(super) struct Checkpointer {
    checkpoints: Arc<Checkpoints>,
    settings: DiskSettings,
    next: Due,
    /// The entries that are committed and not yet applied, with what each will count for.
    unapplied: VecDeque<(LogIndex, u64)>,
    ask_at: Moment,
    /// It waits for the archive to catch up with it.
    pending: Option<(Checkpoint, LineageNote)>,
    is_writing: bool,
    /// Whether the one that is being written shares no file with another.
    is_renewing: bool,
    /// The first that is written from then on gets a trial.
    check_at: Moment,
    trial: Option<Box<Trial>>,
    /// `None` for the main shard, whose checkpoints have no layers.
    source: Option<StateSource>,
    /// The newest checkpoint on the disk.
    pub(super) parent: Parent,
    /// How far each colleague has said that its archive is synced, and when to ask them again.
    pub(super) synced_by: [u64; SEATS],
    poll_at: Moment,
    /// When to ask them again on behalf of a member that needs a checkpoint of theirs.
    survey_at: Moment,
    /// The slot of the newest checkpoint that this member has written since it started.
    pub(super) secured: u64,
    /// What the leader has said of its own.
    pub(super) told_secured: Option<u64>,
    pending_since: Moment,
    /// When every file is to be written afresh, so that no damage lies in one for long.
    renew_at: Moment,
    /// Where the sweep was when they last had been. Once it has gone round, they have been again.
    renewed_sweep: u64,
}

impl Checkpointer {
    pub(super) fn new(
        (checkpoints, source): (Arc<Checkpoints>, Option<StateSource>),
        settings: DiskSettings,
        (seat, parent): (Seat, Parent),
        now: Moment,
    ) -> Self {
        Self {
            checkpoints,
            settings,
            // Seats start out of step, so that a majority is never busy with checkpoints at once.
            next: Due::after(settings, 5u32.saturating_sub(seat.get() as u32), now),
            unapplied: VecDeque::new(),
            ask_at: Moment::default(),
            pending: None,
            is_writing: false,
            is_renewing: false,
            check_at: now,
            trial: None,
            source,
            parent,
            synced_by: [0; SEATS],
            poll_at: Moment::default(),
            survey_at: Moment::default(),
            secured: 0,
            told_secured: None,
            pending_since: now,
            renew_at: now + settings.scrub_pass(),
            renewed_sweep: parent.swept.unwrap_or(0),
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
            self.next.bytes_left = self.next.bytes_left.saturating_sub(bytes);
        }
    }

    /// Has another made as soon as can be, because the last one is lost or too old for a colleague.
    pub(super) fn hurry(&mut self) {
        self.next.bytes_left = 0;
    }

    /// Has another made as soon as can be, which builds on no file that there is.
    pub(super) fn renew(&mut self) {
        self.renew_at = Moment::default();
    }

    pub(super) fn height(&self) -> Height {
        self.parent.height
    }

    /// The checkpoint that the member should be asked for now, if any.
    pub(super) fn wanted(&mut self, now: Moment) -> Option<CheckpointPlan> {
        let wanted = (self.next.has_come(now) || now >= self.renew_at)
            && self.pending.is_none()
            && !self.is_writing
            && now >= self.ask_at;
        wanted.then(|| {
            self.ask_at = now + REMINDER;
            let swept = self.parent.swept.filter(|_| now < self.renew_at);
            let layer_accounts = self.settings.layer_accounts();
            CheckpointPlan { parent: Parent { swept, ..self.parent }, layer_accounts }
        })
    }

    pub(super) fn take(&mut self, checkpoint: Checkpoint, note: LineageNote, now: Moment) {
        self.next = Due::after(self.settings, 5, now);
        (self.pending, self.pending_since, self.poll_at) = (Some((checkpoint, note)), now, now);
        // A colleague's disk may have been replaced since it last answered.
        (self.synced_by, self.told_secured) = ([0; SEATS], None);
    }

    /// The log is about to be cut, here and by whoever installs the checkpoint. So three archives are
    /// first made to hold all that it stood for.
    /// Older checkpoints are removed, unless they are `in_use` by a colleague.
    pub(super) fn start(
        &mut self,
        outlet: &mut Outlet,
        history: &Arc<History>,
        (archived, leader): (u64, Option<Seat>),
        in_use: [Option<Position>; SEATS],
        is_short_of_disk: bool,
    ) {
        let Some(slot) = self.pending.as_ref().map(|it| it.0.slot()) else { return };
        let copies = self.synced_by.iter().filter(|&&through| through >= slot).count() + 1;
        if copies < MAJORITY && self.told_secured < Some(slot) {
            return self.poll(outlet, leader);
        }
        let is_writing = self.is_writing;
        let Some((checkpoint, note)) = self.pending.take_if(|_| !is_writing && slot <= archived)
        else {
            return;
        };
        (self.is_writing, self.is_renewing) = (true, checkpoint.parent().is_none());
        let (checkpoints, history) = (self.checkpoints.clone(), history.clone());
        let (mut trial, log_bytes) = (self.trial.take(), self.settings.checkpoint_log_bytes);
        let source = self.source.clone().filter(|_| outlet.now.moment >= self.check_at);
        let store = move || -> Result<Written> {
            // A draft that cannot be finished would take the last byte from the log while it lasts.
            if is_short_of_disk && !has_room(&checkpoints, &checkpoint) {
                return Ok(Written::NoRoom);
            }
            history.sync()?;
            note.write()?;
            let (newest, size_bytes) =
                match write(checkpoints.draft(checkpoint.position()), checkpoint) {
                    Err(error @ (StoreError::Missing { .. } | StoreError::Damaged { .. })) => {
                        tracing::error!(%error, "the next checkpoint will be written whole");
                        return Ok(Written::Orphaned);
                    }
                    written => written?,
                };
            let mut tried_bytes = 0;
            if let Some(source) = &source {
                let begin = || Trial::new(source, (newest.position, size_bytes), log_bytes).into();
                let verdict = trial.get_or_insert_with(begin).step(&checkpoints, source);
                if verdict == Verdict::Failed {
                    tracing::error!(
                        "a checkpoint does not load, so the next will be written whole"
                    );
                    return checkpoints.remove(newest.position).map(|()| Written::Orphaned);
                }
                // A short disk has no room for the older layers that a trial holds on to.
                let ended = trial.take_if(|_| verdict != Verdict::Unfinished || is_short_of_disk);
                let step_bytes = trial.as_ref().map_or(0, |it| it.step_bytes());
                tried_bytes = ended.map_or(step_bytes / TRIAL_BURST, |it| it.cost_bytes);
            }
            let on_trial = trial.as_ref().map(|it| it.position);
            let older = checkpoints.list().into_iter().skip(KEPT).rev();
            for position in older.filter(|&it| !in_use.contains(&Some(it)) && on_trial != Some(it))
            {
                checkpoints.remove(position)?;
            }
            let older = checkpoints.list().get(KEPT - 1).copied();
            Ok(Written::Done { newest, size_bytes, older, trial, tried_bytes })
        };
        outlet.run(Lane::Checkpoint, move |_| CheckpointOutcome::Written(store()).into());
    }

    /// After a failure the parent stays, so the next checkpoint has this one's changes too.
    pub(super) fn finish(&mut self, written: &mut Written, now: Moment) {
        self.is_writing = false;
        match *written {
            Written::Done { newest, ref mut trial, tried_bytes, .. } => {
                let pause = Duration::from_millis(tried_bytes / CHECKED_BYTES_PER_MS);
                (self.trial, self.check_at) = (trial.take(), self.check_at.max(now + pause));
                self.secured = self.secured.max(newest.height.0);
                self.build_on(newest, self.is_renewing, now);
            }
            Written::NoRoom => self.hurry(),
            Written::Orphaned => self.renew(),
        }
    }

    /// Takes note of a checkpoint that has reached the disk, with no older file if it `is_fresh`.
    pub(super) fn build_on(&mut self, parent: Parent, is_fresh: bool, now: Moment) {
        if parent.height < self.parent.height {
            return;
        }
        self.parent = parent;
        let swept = parent.swept.unwrap_or(0);
        if is_fresh || swept.abs_diff(self.renewed_sweep) >= BUCKETS as u64 {
            (self.renew_at, self.renewed_sweep) = (now + self.settings.scrub_pass(), swept);
        }
    }

    /// Whether three colleagues say that their archives reach `slot`, so that they can make a checkpoint
    /// there without this member. They are asked afresh while it is called, since one may have gone.
    pub(super) fn can_others_make_one(&mut self, outlet: &mut Outlet, slot: u64) -> bool {
        let now = outlet.now.moment;
        if now >= self.survey_at {
            (self.synced_by, self.survey_at) = ([0; SEATS], now + PATIENCE);
            for seat in outlet.node.seat().into_iter().flat_map(Seat::others) {
                outlet.tell(seat, CatchUp::WantSynced);
            }
        }
        self.synced_by.iter().filter(|&&through| through >= slot).count() >= MAJORITY
    }

    fn poll(&mut self, outlet: &mut Outlet, leader: Option<Seat>) {
        let (now, own) = (outlet.now.moment, outlet.node.seat());
        if now < self.poll_at {
            return;
        }
        self.poll_at = now + POLL;
        let is_overdue = now.since(self.pending_since) >= PATIENCE;
        for seat in own.into_iter().flat_map(Seat::others) {
            outlet.tell(seat, CatchUp::WantSynced);
            if is_overdue && leader == Some(seat) {
                outlet.tell(seat, CatchUp::WantSecured);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds a checkpoint is due, if so many KiB are written in each.
    fn due_after(kib: u64) -> Option<u64> {
        let mut due = Due::after(DiskSettings::default(), 5, Moment::default());
        (1..=3600).find(|&second| {
            due.bytes_left = due.bytes_left.saturating_sub(kib << 10);
            due.has_come(Moment(Duration::from_secs(second)))
        })
    }

    #[test]
    fn a_light_load_is_checkpointed_by_time_but_a_trickle_is_not() {
        assert_eq!([4096, 200, 16, 0].map(due_after), [Some(4), Some(30), Some(256), None]);
    }
}
