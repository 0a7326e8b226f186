//! One replicated log on five seats.

mod log;
mod time;

pub use log::{Ballot, Durable, Entry, LogIndex, Position, Term, Write, WriteId};
pub use time::Moment;
