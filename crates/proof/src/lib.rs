//! Proofs of blocks, and the verifier that checks them without any state of its own.
//!
//! [`prove`] and [`verify`] are the whole interface, and a real proof system could take them over.
//! What is behind them today is a stand-in. It is **sound**: a proof carries the block's inputs and
//! a Merkle witness, and the verifier executes the block again. It is neither succinct nor private,
//! and the CPU that the prover burns only models what a real prover would cost. Nobody can check
//! that it was burnt, and nothing depends on it.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod prover;
mod rejection;
mod verifier;
mod witness;

pub use prover::{Cost, Cpu, Proof, Trace, prove};
pub use rejection::{HeaderField, Rejection};
pub use verifier::{Verified, verify, verify_on};
