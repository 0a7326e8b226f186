//! The rules of the ledger.

mod units;

pub use units::*;
