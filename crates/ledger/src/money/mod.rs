//! Accounts, what owners can ask of them, and the transition function that does it.

mod account;
mod debts;
mod deed;
mod digest;
mod entry;
mod key;
mod line;
mod name;
mod order;
mod receipt;
mod record;
mod reference;
mod request;
mod request_bytes;
mod role_bytes;
mod step;
mod terms;
mod terms_bytes;
mod till;
mod transition;
mod travel;

pub use account::*;
pub use debts::*;
pub use deed::*;
pub use digest::*;
pub use entry::*;
pub use key::*;
pub use name::*;
pub use order::*;
pub use receipt::*;
pub use record::*;
pub use request::*;
pub use terms::*;
pub use till::*;
pub use transition::*;
pub use travel::*;
