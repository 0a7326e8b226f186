//! Work that is too slow for the thread that keeps the committee alive.

use derive_more::Debug;
use kedge_anchor::Judged;
use kedge_committee::WriteId;
use kedge_ledger::{Height, Seat};
use kedge_proof::{Cpu, Span};
use kedge_service::{Failure, RequestId};
use kedge_shard::{CheckedEntries, Hashed, ProveJob, Proved};
use kedge_store::Result;

use crate::{
    archive::{ArchiveOutcome, Indexed},
    checkpoint::{CheckpointOutcome, Served},
    history::Stepped,
    key_lookups::LookedUp,
    stored::StoreOutcome,
};

/// The jobs of one lane run one at a time, in order. The host bounds how many it hands out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Writing and syncing the log.
    Log,
    /// Checking the signatures in committed entries.
    Check,
    /// Hashing blocks, and witnessing segments of the open one.
    Seal,
    /// Proving, which should give way to the other lanes.
    Prove,
    /// Proving a second segment at once, while a core is spare.
    SecondProve,
    /// Verifying proofs. There are several of these.
    Verify(u8),
    /// Writing the archive.
    Archive,
    /// Writing and merging the index's files, and indexing old blocks.
    Index,
    /// Writing checkpoints.
    Checkpoint,
    /// Reading for colleagues who are catching up.
    Serve,
    /// Reading for clients whose tokens can pay.
    Query,
    /// Reading for clients whose tokens can only read.
    ReaderQuery,
    /// Looking idempotency keys up.
    Keys,
    /// Writing the blocks that shards deposit with a main member.
    Spool,
    /// Storing sealed blocks in the object store, while their candidates wait.
    StoreSealed,
    /// Looking for them there. There are several of these.
    Look(u8),
    /// Storing final blocks there.
    StoreFinal,
    /// Checking that store, and evicting what it has.
    Offload,
    /// Reading from it for clients.
    StoreQuery,
}

impl Lane {
    /// Whether its jobs burn a proof's cost.
    pub fn is_for_proofs(self) -> bool {
        matches!(self, Self::Prove | Self::SecondProve)
    }
}

/// Some work, with all that it needs.
#[derive(Debug)]
pub struct Job {
    pub(crate) lane: Lane,
    pub(crate) request: Option<RequestId>,
    pub(crate) is_brief: bool,
    #[debug(skip)]
    pub(crate) work: Box<Work>,
}

type Work = dyn FnOnce(&mut dyn Cpu) -> Outcome + Send;

impl Job {
    /// Where it must run.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// The request that alone needs it, if there is one. Should that request's asker have gone, the
    /// job need not run, and the host is given [`Done::abandoned`] instead.
    pub fn request(&self) -> Option<RequestId> {
        self.request
    }

    /// Whether it is over in a millisecond or so, waits for no disk, and may overtake the jobs of its lane.
    /// It then costs less to run it at once than to wake another thread.
    pub fn is_brief(&self) -> bool {
        self.is_brief
    }

    /// Does it. Only hashing, proving and verifying use `cpu`.
    pub fn run(self, cpu: &mut dyn Cpu) -> Done {
        Done((self.work)(cpu))
    }
}

/// A job's result, for the host that made the job.
#[derive(Debug)]
#[debug("Done")]
pub struct Done(pub(crate) Outcome);

impl Done {
    /// Stands for the result of a job that was not run, and ends the [request](Job::request) it served.
    pub fn abandoned(request: RequestId) -> Self {
        Self(Outcome::Queried(request, Stepped::Answered(Err(Failure::Unknown))))
    }

    /// Whether it only answers clients, who can wait a moment for the host's next turn.
    pub fn is_patient(&self) -> bool {
        matches!(self.0, Outcome::LookedUp(_))
    }

    /// Whether it is a proof that the host no longer wants. A simulator, which runs a job at once and
    /// then lets its time pass, learns from this when a real one would have stopped.
    pub fn is_cancelled(&self) -> bool {
        matches!(&self.0, Outcome::Proved(proved) if proved.is_cancelled())
    }

    /// For the same simulator: has the host see that a proof has burnt only this part of its cost so far.
    pub fn show_progress(&self, part: f64) {
        if let Outcome::Proved(proved) = &self.0 {
            proved.show_progress(part);
        }
    }

    /// The block and the encoded segment, if it is a proof. A simulator accounts for CPU time by this.
    pub fn segment(&self) -> Option<(Height, &[u8])> {
        let Outcome::Proved(proved) = &self.0 else { return None };
        proved.segment()
    }

    /// The pieces that it covers, if it is a proof.
    pub fn span(&self) -> Option<Span> {
        if let Outcome::Proved(proved) = &self.0 { Some(proved.span()) } else { None }
    }
}

pub(crate) enum Outcome {
    Disk(DiskOutcome),
    Checked(CheckedEntries),
    Hashed(Box<Hashed>),
    Witnessed(Box<ProveJob>),
    Proved(Proved),
    Judged(u8, Judged),
    RosterKept(bool),
    /// A main block from the archive, for the member that asked.
    Recalled(kedge_ledger::NodeId, Option<Box<kedge_ledger::Certified>>),
    /// The height of the main block that this member has shown, if the archive has another there.
    Compared(kedge_ledger::NodeId, Option<kedge_ledger::MainHeight>),
    Queried(RequestId, Stepped),
    LookedUp(Vec<LookedUp>),
    /// No block up to this one is in the key window, by the times in them.
    KeysLapsed(kedge_ledger::Height),
}

/// The result of one of a replica's jobs.
pub(crate) enum DiskOutcome {
    /// With whether the log could be read back, if that was tried.
    Written(Result<(Option<WriteId>, Option<bool>)>),
    Noted(Result<()>),
    Archive(ArchiveOutcome),
    Checkpoint(CheckpointOutcome),
    Served(Seat, Served),
    Store(StoreOutcome),
}

impl From<StoreOutcome> for Outcome {
    fn from(outcome: StoreOutcome) -> Self {
        DiskOutcome::Store(outcome).into()
    }
}

impl From<DiskOutcome> for Outcome {
    fn from(outcome: DiskOutcome) -> Self {
        Self::Disk(outcome)
    }
}

impl From<ArchiveOutcome> for Outcome {
    fn from(outcome: ArchiveOutcome) -> Self {
        DiskOutcome::Archive(outcome).into()
    }
}

impl From<CheckpointOutcome> for Outcome {
    fn from(outcome: CheckpointOutcome) -> Self {
        DiskOutcome::Checkpoint(outcome).into()
    }
}

impl From<Indexed> for Outcome {
    fn from(indexed: Indexed) -> Self {
        ArchiveOutcome::Indexed(indexed).into()
    }
}
