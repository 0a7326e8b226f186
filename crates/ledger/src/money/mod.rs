//! Accounts, what owners can ask of them, and the transition function that does it.

mod account;
mod digest;
mod key;
mod line;
mod order;
mod receipt;
mod record;
mod reference;
mod request;
mod request_bytes;
mod terms;
mod till;
mod transition;

pub use account::*;
pub use digest::*;
pub use key::*;
pub use order::*;
pub use receipt::*;
pub use record::*;
pub use request::*;
pub use terms::*;
pub use till::*;
pub use transition::*;
