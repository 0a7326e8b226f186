//! Tools that try to break Kedge. They are never shipped.
//!
//! Each is a module with its own `Options`, and a `run` that gives a [`Findings`].

pub mod chaos;
pub mod check;
pub mod crowd;
mod findings;
pub mod history;
mod local;
pub mod old_keys;
pub mod record;
pub mod scenario;
pub mod tamper;

pub use findings::{Findings, progress_bar, publish};
