//! Accounts, what owners can ask of them, and the transition function that does it.

mod account;
mod order;
mod receipt;
mod record;
mod transition;

pub use account::*;
pub use order::*;
pub use receipt::*;
pub use record::*;
pub use transition::*;
