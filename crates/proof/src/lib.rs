//! Proofs of blocks, and the verifier that checks them without any state of its own.
//!
//! [`prove`] and [`verify`] are the whole interface, and a real proof system could take them over.
//! What is behind them today is a stand-in. It is **sound**: a proof carries the block's inputs and
//! a Merkle witness, and the verifier executes the block again. It is neither succinct nor private,
//! and the CPU that the prover burns only models what a real prover would cost. Nobody can check
//! that it was burnt, and nothing depends on it.
//!
//! As with real provers, a block can be cut into [`Segment`]s that several machines prove at once.
//! Each leads from one state root to the next, and the verifier checks that they form a chain. Every
//! segment has a [fixed cost](Cost::fixed), so a block costs more CPU that way, and less time.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
// A new kind of order, input or record must not compile until every match has a case for it.
#![cfg_attr(not(test), deny(clippy::wildcard_enum_match_arm))]

mod cost;
mod directory;
mod prover;
mod rejection;
mod replay;
mod segment;
mod verifier;
mod witness;

pub use cost::{BadCost, Cost, Share};
pub use prover::{Cpu, Proof, encode_early, prove, prove_span};
pub use rejection::{HeaderField, Rejection};
pub use segment::{MAX_SEGMENTS, Segment, Span, is_divisible};
pub use verifier::{Verified, verify, verify_on};
