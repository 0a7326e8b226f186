//! The Rust client.

mod cluster;

pub use cluster::*;
pub use kedge_api::{Grant, Scope, Token, TokenError};
