//! Work that is too slow for the thread that keeps the committee alive.

use derive_more::Debug;
use kedge_anchor::Judged;
use kedge_proof::Cpu;
use kedge_service::{Failure, RequestId};
use kedge_shard::{CheckedEntries, Hashed, Proved};

use crate::replica::{DiskOutcome, Stepped};

/// The jobs of one lane run one at a time, in order. The host bounds how many it hands out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Writing and syncing the log.
    Log,
    /// Checking the signatures in committed entries.
    Check,
    /// Hashing blocks.
    Seal,
    /// Proving, which should give way to the other lanes.
    Prove,
    /// Verifying proofs. There are several of these.
    Verify(u8),
    /// Writing the archive and its index.
    Archive,
    /// Writing checkpoints.
    Checkpoint,
    /// Reading for colleagues who are catching up.
    Serve,
    /// Reading for clients whose tokens can pay.
    Query,
    /// Reading for clients whose tokens can only read.
    ReaderQuery,
}

/// Some work, with all that it needs.
#[derive(Debug)]
pub struct Job {
    pub(crate) lane: Lane,
    /// The request that alone needs it, if there is one.
    pub(crate) request: Option<RequestId>,
    #[debug(skip)]
    pub(crate) work: Box<Work>,
}

type Work = dyn FnOnce(&mut dyn Cpu) -> Outcome + Send;

impl Job {
    /// Where it must run.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// Gives the job up if it serves only a request whose asker `has_gone`. That request then ends.
    pub fn unless_abandoned(self, has_gone: impl FnOnce(RequestId) -> bool) -> Result<Self, Done> {
        match self.request.filter(|&id| has_gone(id)) {
            Some(id) => Err(Done(Outcome::Queried(id, Stepped::Answered(Err(Failure::Unknown))))),
            None => Ok(self),
        }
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

pub(crate) enum Outcome {
    Disk(DiskOutcome),
    Checked(CheckedEntries),
    Hashed(Box<Hashed>),
    Proved(Proved),
    Judged(u8, Judged),
    RosterKept(bool),
    Queried(RequestId, Stepped),
}
