//! Hashing a block that has been closed.
//!
//! It takes milliseconds, and in every member at the same moment. On the thread that acknowledges
//! payments it would hold up one in a hundred of them, so it is a job, and the next block grows
//! meanwhile.

use std::sync::Arc;

use kedge_ledger::{Closed, Commitment, Genesis, Hash, Threads, Trees};

/// Hashes one block. It has the trees for as long as it runs.
#[derive(Debug)]
pub struct SealJob {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) trees: Arc<Trees>,
    pub(crate) closed: Arc<Closed>,
    pub(crate) checkpoint: Hash,
}

/// The result of a [`SealJob`].
#[derive(Debug)]
pub struct Hashed {
    pub(crate) trees: Trees,
    pub(crate) closed: Arc<Closed>,
    pub(crate) commitment: Commitment,
}

impl SealJob {
    /// Does the work.
    pub fn run(self, threads: &dyn Threads) -> Box<Hashed> {
        let Self { genesis, trees, closed, checkpoint } = self;
        // Jobs that were reading them have run before this one, so nothing is copied.
        let mut trees = Arc::unwrap_or_clone(trees);
        let commitment = trees.commit(threads, &genesis, &closed, checkpoint).with_past(&closed);
        Box::new(Hashed { trees, closed, commitment })
    }
}
