//! One member of a shard's committee, with no I/O: events go in, and [`Action`]s come out.
//!
//! Everything that the five members must agree on is an [`Entry`] in their log, and `chain` is what
//! applying those entries builds. The rest is soft state, which a restart or an election may lose
//! at the cost of some time:
//!
//! | in every member | |
//! |---|---|
//! | `backlog` | committed entries, on their way through the signature check |
//! | `flawless` | the entries that need no second check after a restart |
//! | `chain` | the state, the blocks that are not yet archived, and the `outbox` |
//! | `account_index` | accounts by name, and holds by payer and by expiry |
//! | `departed` | the accounts of buckets that are handed over, until their adoption is final |
//! | `sealing` | hashing each block once it is closed |
//! | `endorsements` | the members' signatures over headers |
//! | `prover` | the blocks and segments that this member proves, gathers and has verified |
//! | `hearing` | the choice of verifiers for one of those proofs |
//! | `pulses` | who is proving what, and who assigns proofs while there is no leader |
//! | `pulls` | other shards' requests for receipts |
//! | `succession` | passing the lead on while it still replays |
//!
//! | in the leader only | |
//! |---|---|
//! | `admission` | which orders go in, in nonce order, and who is waiting for them |
//! | `dating` | the shard's time, which dates records and never goes back |
//! | `dealer` | the slots of new accounts and holds |
//! | `early` | submissions that wait for an earlier nonce |
//! | `rounds` | when to write to the log |
//! | `stagger` | sealing out of step with other shards |
//! | `room` | the limits on the open block and on unanchored work |
//! | `turns` | who proves which block, whole or in segments |
//! | `anchoring` | getting proved blocks anchored, and their anchors into the log |
//! | `inbox` | pulling receipts from other shards |
//! | `deliveries` | clients that wait for one of those receipts |
//! | `channels` | which destinations are busy |
//! | `departures` | the operator's moves |
//! | `copies` | sending a large bucket ahead of its move |
//! | `arrivals` | fetching the accounts of buckets that are coming |
//! | `homes` | telling and hearing where buckets live |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

mod account_index;
mod action;
mod backlog;
mod block_keys;
mod chain;
mod checkpoint;
mod context;
mod dating;
mod departed;
mod distances;
mod endorsements;
mod entry;
mod flawless;
#[allow(clippy::arithmetic_side_effects, reason = "its numbers are this member's own")]
mod hearing;
mod leader;
mod machine;
mod member;
mod outbox;
mod outflow;
mod prover;
mod pulls;
mod pulses;
mod recent_keys;
mod recertifying;
mod sealing;
mod settings;
mod view;
mod warrant;
mod watches;

pub use action::{Action, Recall};
pub use backlog::{CheckJob, CheckedEntries};
pub use chain::{
    Adoption, Chain, Footprint, KeyArchive, KeySearch, Replay, ReplayError, Resumption,
};
pub use checkpoint::{
    Checkpoint, CheckpointError, CheckpointPlan, CheckpointReader, Layer, Origin, Parent,
};
pub use distances::{Distances, VerifierLink};
pub use entry::Entry;
pub use flawless::Flawless;
pub use hearing::{Experience, Hearing};
pub use member::Member;
pub use outbox::Outbox;
pub use outflow::Outflow;
pub use prover::{EarlyJob, ProveJob, Proved};
pub use recent_keys::RecentKeys;
pub use sealing::{Hashed, SealJob};
pub use settings::{AccountSettings, BlockSettings, LimitSettings, Settings};
pub use view::{AnchoredBlock, OpenCopy, SealedBlock, View};
pub use warrant::{Measured, Warrant};

/// How many blocks a prover may have yet to execute. One that has been away holds the whole log long
/// before it has executed it, and would sit on its turn until then.
const MAX_PROVER_LAG: u64 = 2;
