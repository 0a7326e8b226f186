//! A member's checkpoints: writing its own, fetching a colleague's, and serving them to others.

mod checkpointer;
mod fetch;
mod lineage;
mod loader;
mod origin_fetch;
mod outcome;
mod serve;
mod source;
mod spared;
mod trial;
mod write;

use std::sync::Arc;

use kedge_committee::{Committee, Entry, LogIndex, Moment, Position};
use kedge_ledger::{BUCKETS, Height, Seat};
use kedge_service::Counter;
use kedge_shard::{CheckpointPlan, Parent};
use kedge_store::{Checkpoints, Disk, Result};
use kedge_wire::CatchUp;

pub use self::source::StateSource;
use self::{
    checkpointer::Checkpointer, lineage::LineageFile, outcome::Written, serve::Trouble,
    spared::Spared,
};
pub(crate) use self::{
    checkpointer::KEPT,
    fetch::{Allowance, Fetch, MAX_WINDOW, Received},
    loader::{Loader, newest_place},
    origin_fetch::{Copied, OriginFetch},
    outcome::CheckpointOutcome,
    serve::Served,
    write::write,
};
use crate::{
    DiskSettings,
    effect::Outlet,
    history::History,
    kind::{Checkpoint, Loaded},
};

/// What the rest of the replica must hear of a job that has ended.
pub(crate) enum CheckpointNews {
    /// Two checkpoints cover the log up to here, so it may be cut.
    Covered(Position),
    /// The log has started over from this checkpoint of a colleague's.
    Installed(Loaded),
}

pub(crate) struct Checkpointing {
    files: Arc<Checkpoints>,
    history: Arc<History>,
    origin: Option<StateSource>,
    lineage: LineageFile,
    checkpointer: Checkpointer,
    fetch: Fetch,
    spared: Spared,
    /// Whether a colleague has asked for a whole checkpoint. None after that builds on the starting accounts.
    was_asked_for_whole: bool,
}

impl Checkpointing {
    /// Gives `committee`, which has just started, the lineage of the entries that checkpoints replaced.
    pub(crate) fn open(
        (loader, seat, loaded): (Loader, Seat, Option<&Loaded>),
        (files, history, disk): (Arc<Checkpoints>, Arc<History>, Arc<dyn Disk>),
        settings: DiskSettings,
        committee: &mut Committee,
        now: Moment,
    ) -> Result<Self> {
        let parent = loaded.map_or(Ok(Parent::origin()), |it| write::parent_of(&files, it))?;
        let mut checkpointer = Checkpointer::new(
            (files.clone(), loader.source.clone()),
            settings,
            (seat, parent),
            now,
        );
        // A member that has lost its starting accounts once stops relying on them.
        if parent.swept.is_some_and(|it| it < BUCKETS as u64) && disk.open(source::COPY).is_ok() {
            checkpointer.renew();
        }
        Ok(Self {
            lineage: LineageFile::open(&loader.kind, disk, committee)?,
            checkpointer,
            origin: loader.source.clone(),
            fetch: Fetch::new(loader, files.clone(), settings.layer_accounts()),
            spared: Spared::new(&settings),
            was_asked_for_whole: false,
            files,
            history,
        })
    }

    /// A fetch into the same files, for a member that is leaving its committee.
    pub(crate) fn another_fetch(&self) -> Fetch {
        self.fetch.another()
    }

    /// The last block that a checkpoint on the disk has.
    pub(crate) fn height(&self) -> Height {
        self.checkpointer.height()
    }

    /// Has a checkpoint made as soon as can be.
    pub(crate) fn hurry(&mut self) {
        self.checkpointer.hurry();
    }

    /// The newest checkpoint on the disk.
    pub(crate) fn newest(&self) -> Parent {
        self.checkpointer.parent
    }

    /// The colleague whose checkpoint is being fetched.
    pub(crate) fn source(&self) -> Option<Seat> {
        self.fetch.source()
    }

    /// The most memory that catching up has taken, whether this member's or a colleague's.
    pub(crate) fn catch_up_bytes(&self) -> u64 {
        self.spared.most_log_bytes.max(self.fetch.most_bytes as u64)
    }

    /// Whether three colleagues can make a checkpoint at `slot`. They are asked while this is called.
    pub(crate) fn can_others_make_one(&mut self, outlet: &mut Outlet, slot: u64) -> bool {
        self.checkpointer.can_others_make_one(outlet, slot)
    }

    /// Takes a checkpoint to write.
    pub(crate) fn push(&mut self, now: Moment, committee: &Committee, checkpoint: Checkpoint) {
        self.checkpointer.take(checkpoint, self.lineage.note(committee.lineage()), now);
    }

    pub(crate) fn handle_committed(&mut self, entry: &Entry) {
        self.checkpointer.handle_committed(entry);
    }

    /// Fetches a checkpoint that reaches `at_least`, since the leader's log begins only there.
    pub(crate) fn need(&mut self, outlet: &mut Outlet, leader: Seat, at_least: LogIndex) {
        self.fetch.need(outlet, leader, at_least);
    }

    /// The job that answers `request`, if that is for a checkpoint or for the starting accounts.
    pub(crate) fn server(&self, request: &CatchUp) -> Option<Box<dyn FnOnce() -> Served + Send>> {
        let (files, origin) = (self.files.clone(), self.origin.clone());
        Some(match *request {
            CatchUp::WantCheckpoint(at_least) => {
                Box::new(move || serve::first_chunk(&files, at_least))
            }
            CatchUp::WantChunk { position, index } => {
                Box::new(move || serve::chunk(&files, position, index))
            }
            CatchUp::WantOrigin(offset) => {
                Box::new(move || origin.and_then(|it| serve::origin(&it, offset)).into())
            }
            _ => return None,
        })
    }

    pub(crate) fn handle_served(&mut self, now: Moment, seat: Seat, served: &Served) {
        if let Some(CatchUp::Chunk { position, .. }) = served.answer {
            self.spared.handle_served(now, seat, position);
        }
        match served.trouble {
            Some(Trouble::TooOld) => self.checkpointer.hurry(),
            Some(Trouble::Unreadable) => self.checkpointer.renew(),
            None => {}
        }
    }

    /// Takes a colleague's message about checkpoints, other than a request for chunks.
    pub(crate) fn handle_message(
        &mut self,
        outlet: &mut Outlet,
        committee: &Committee,
        from: Seat,
        message: CatchUp,
    ) {
        match message {
            CatchUp::Chunk { position, size_bytes, index, bytes, last } => {
                let chunk = Received { position, size_bytes, index, bytes, last };
                let note = Some(self.lineage.note(&committee.offered_lineage()));
                self.fetch.handle_chunk(outlet, note, from, chunk);
            }
            CatchUp::WantWhole => {
                if !std::mem::replace(&mut self.was_asked_for_whole, true) {
                    self.checkpointer.renew();
                }
            }
            CatchUp::Synced(through) => self.checkpointer.synced_by[from.index()] = through,
            CatchUp::WantSecured => outlet.tell(from, CatchUp::Secured(self.checkpointer.secured)),
            // Only the leader is taken at its word alone, as it is for the log.
            CatchUp::Secured(through) => {
                if committee.leader() == Some(from) {
                    self.checkpointer.told_secured = Some(through);
                }
            }
            _ => outlet.counters.count(Counter::MessagesOutOfRole),
        }
    }

    pub(crate) fn handle_outcome(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        outcome: CheckpointOutcome,
    ) -> Option<CheckpointNews> {
        let now = outlet.now.moment;
        match outcome {
            CheckpointOutcome::Written(result) => {
                let mut written = outlet.unless_full(result).unwrap_or(Written::NoRoom);
                self.checkpointer.finish(&mut written, now);
                let Written::Done { size_bytes, older, .. } = written else { return None };
                outlet.counters.count(Counter::CheckpointsWritten);
                self.spared.compact(committee, older?, size_bytes);
                older.map(CheckpointNews::Covered)
            }
            CheckpointOutcome::Copied(_) | CheckpointOutcome::Reread(_) => {
                unreachable!("a member that runs copies no accounts")
            }
            CheckpointOutcome::Parsed => {
                self.fetch.handle_parsed();
                None
            }
            CheckpointOutcome::Installed(result) => {
                let installed = outlet.unless_full(result).flatten();
                self.fetch.finish(installed.is_some());
                let (loaded, parent) = installed
                    .filter(|(it, _)| committee.restore(now, it.position(), it.seating()))?;
                self.checkpointer.build_on(parent, true, now);
                tracing::info!(position = %loaded.position(), "installed a checkpoint");
                Some(CheckpointNews::Installed(loaded))
            }
        }
    }

    /// Does what is due, now that the log is `applied` and the archive reaches the slot `archived`.
    /// Gives the checkpoint that the member should be asked for, if any.
    pub(crate) fn advance(
        &mut self,
        outlet: &mut Outlet,
        committee: &Committee,
        applied: LogIndex,
        archived: u64,
    ) -> Option<CheckpointPlan> {
        let (now, is_short) = (outlet.now.moment, committee.is_short_of_disk());
        self.checkpointer.handle_applied(applied);
        let in_use = self.spared.checkpoints(now, committee);
        self.checkpointer.start(
            outlet,
            &self.history,
            (archived, committee.leader()),
            in_use,
            is_short,
        );
        self.fetch.advance(outlet);
        self.checkpointer.wanted(now)
    }
}
