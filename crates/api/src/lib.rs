//! What crosses the network between a client and a node.

mod token;

pub use token::{Grant, Scope, Token, TokenError};
