//! Every reason for which a proof is rejected.

use derive_more::Display;
use kedge_ledger::{AccountId, BucketId, EvidenceError, QuorumError, ShardId};
use kedge_merkle::ProofError;

/// Why a proof does not prove its header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The shard is not in the genesis, and the proof does not show its admission.
    #[error("shard {0} is not known")]
    UnknownShard(ShardId),
    /// The proof's evidence for the committee's keys is bad.
    #[error("the committee's keys are not shown: {0}")]
    Enrolment(EvidenceError),
    /// The committee is not shown to have committed this header.
    #[error("the header is not endorsed: {0}")]
    Endorsements(QuorumError),
    /// An idle shard seals nothing, so no block is empty, and neither is any segment.
    #[error("the block, or one of its segments, is empty")]
    Empty,
    /// A block that hands over or adopts a bucket must be proved whole.
    #[error("the block moves a bucket, and is cut into segments")]
    Indivisible,
    /// A segment does not start from the root at which the one before it ended.
    #[error("the segments do not form a chain")]
    BrokenChain,
    /// The inputs exceed the ledger's limits.
    #[error("the block exceeds its limits")]
    TooLarge,
    /// The witness has more or fewer buckets than its accounts lie in.
    #[error("the witness's buckets do not match its accounts")]
    BucketCount,
    /// One of the witness's multiproofs is not well formed.
    #[error("the witness is malformed: {0}")]
    Multiproof(#[from] ProofError),
    /// The witness is not part of the state that its segment starts from.
    #[error("a witness does not hash to the root that its segment starts from")]
    PriorRoot,
    /// The prior root is of a state that no chain of valid blocks can reach.
    #[error("the prior state is impossible")]
    ImpossibleState,
    /// The block looks at an account that the witness says nothing of.
    #[error("the witness leaves out account {0}")]
    MissingAccount(AccountId),
    /// The witness holds an account that the block never looks at.
    #[error("the witness holds an account that is not used")]
    UnusedAccount,
    /// The block adopts a bucket, and the witness does not show the accounts that were handed over.
    #[error("the witness does not match the hand-over of bucket {0}")]
    HandOver(BucketId),
    /// Executing the block gives another header.
    #[error("executing the block gives a different {0}")]
    Mismatch(HeaderField),
}

/// The first field in which a header differs from the one that execution gives.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is named after a documented field of the header")]
pub enum HeaderField {
    #[display("ledger")]
    Ledger,
    #[display("prior root")]
    PriorRoot,
    #[display("shard")]
    Shard,
    #[display("height")]
    Height,
    #[display("root of the inputs")]
    Inputs,
    #[display("root of the records")]
    Records,
    #[display("root of the outbox")]
    Outbox,
    #[display("bucket map")]
    Map,
    #[display("root of the buckets")]
    Buckets,
    #[display("root of the channels")]
    Channels,
    #[display("sum of balances")]
    Balances,
    #[display("sum of receipts sent")]
    Sent,
    #[display("sum of receipts received")]
    Received,
    #[display("sums of loans")]
    Loans,
}
