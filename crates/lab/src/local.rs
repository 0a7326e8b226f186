//! A ledger of real processes on this machine, and a network between them that can be cut.

pub(crate) mod fleet;
pub(crate) mod network;
