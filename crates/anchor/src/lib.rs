//! The main shard, and the verifiers whose verdicts it gathers. There is no I/O here.
//!
//! Checking proofs is spread out, and only its results are ordered. A [`Verifier`] holds no state,
//! and there can be any number of them. A main [`Member`] never sees a witness or a receipt: it
//! takes headers that a committee has endorsed and two verifiers have accepted, checks that each
//! extends its shard and keeps the supply, and anchors all that are ready in one main block.
//!
//! A main block takes two entries of the log. [`Entry::Anchor`] makes it. Members sign it once that
//! is committed, the leader hands out anchors as soon as it has three signatures, and
//! [`Entry::Certify`] then keeps those signatures for good.
//!
//! The main shard also keeps the roster. [`Entry::Amend`] changes that, in a main block of its own.
//! A [`Healer`] decides when it should give a spare the seat of a machine that is gone.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

mod chain;
mod checkpoint;
mod cuts;
mod healer;
mod leader;
mod member;
mod petitions;
mod pool;
mod round;
mod spreading;
mod tips;
mod verifier;

pub use chain::{Chain, Entry};
pub use checkpoint::{Checkpoint, CheckpointError};
pub use healer::{Healer, Obstacle, Sighting, Step};
pub use member::{Action, Member};
pub use round::{ArchivedRound, Lineage, REPEAT_BLOCKS, cut_from_archive};
pub use tips::Misfit;
pub use verifier::{Judged, Verifier};
