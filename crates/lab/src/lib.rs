//! Tools that try to break Kedge. They are never shipped.
//!
//! Each is a module with its own `Options`, and a `run` that gives a [`Findings`].

mod findings;
pub mod scenario;
pub mod sim;
pub mod tamper;

pub use findings::{Findings, progress_bar, publish};
