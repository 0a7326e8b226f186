//! Puts load on a ledger, measures what its clients would see, and checks its books.
//!
//! - A [`Plan`] is a named [`Workload`] or a [`Trace`]: [`Payment`]s, each due at a time.
//! - A [`Bench`] sends them in an open loop. Each ends as a [`Row`] of the outcomes file, and adds
//!   to the [`Measurements`], which merge over [`Part`]s and give the [`Report`].
//! - [`audit()`] adds up a ledger at an anchored height, trusting nothing but the genesis.
//! - [`export`] reads its [`Standings`], and [`Expected`] checks them against the outcomes.

mod audit;
mod bench;
mod csv;
mod fingerprint;
mod outcomes;
mod part;
mod payment;
mod reconcile;
mod report;
mod settle;
mod spool;
mod standings;
mod trace;
mod workload;

pub use audit::*;
pub use bench::*;
pub use fingerprint::*;
pub use outcomes::*;
pub use part::*;
pub use payment::*;
pub use reconcile::*;
pub use report::*;
pub use settle::*;
pub use spool::{Spool, Spooled, SpooledRun};
pub use standings::*;
pub use trace::*;
pub use workload::*;

pub use self::csv::{BadLine, FileError};
