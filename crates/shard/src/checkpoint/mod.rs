//! A shard's replicated state at an anchored seal.
//!
//! Cutting the log only at such a seal leaves every member able to rebuild, and so to prove, every
//! block that is not yet anchored. All of it is checked against the main shard's signatures whenever it
//! is read, so a colleague can send an old one, but never a false one.
//!
//! A checkpoint's stream is its layers of accounts, oldest first, and then its *head*, which has all
//! else. A small state has no layers, and its accounts are in the head.

mod head;
mod layer;
#[cfg(test)]
mod layer_tests;
mod reader;
mod section;
#[cfg(test)]
mod tests;

pub use self::{
    head::Checkpoint,
    layer::{CheckpointPlan, Layer, Parent},
    reader::{CheckpointError, CheckpointReader, Origin},
};
pub(crate) use self::{
    head::Seal,
    layer::{Delta, Image},
};
