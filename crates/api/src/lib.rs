//! What crosses the network between a client and a node.
//!
//! The schema in `proto/` is the specification, and [`proto`] is generated from it. The ledger's
//! own types turn into messages with `From`, and come back with `TryFrom`, which trusts nothing:
//! every length and range is checked, and [`Malformed`] names what is wrong.

#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]
#![cfg_attr(not(test), deny(clippy::string_slice, clippy::unwrap_used))]

mod convert;
mod error;
mod instruction;
pub mod link;
mod pass;
mod progress;
mod token;

pub use convert::{AccountChunk, Malformed, MaybeBalance, MaybeRequests, list, number, required};
pub use error::Error;
pub use instruction::{Addressee, Authorization, Delegation, Instruction, TokenKey};
pub use pass::{Audience, Freshness, Pass, PassTerms};
pub use progress::{Outcome, Progress, Stage};
pub use token::{ExpiringGrant, Expiry, Grant, Scope, Token, TokenError};

/// The messages, clients and servers that are generated from the schema.
#[allow(missing_docs, unreachable_pub, clippy::too_many_lines, clippy::large_enum_variant)]
pub mod proto {
    tonic::include_proto!("kedge.v1");

    /// The schema itself, as an encoded `FileDescriptorSet`.
    pub const SCHEMA: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/schema.bin"));
}

/// The largest message that a node reads. The largest submission takes under half of it.
pub const MAX_REQUEST_BYTES: usize = 512 << 10;
/// The most submissions and waits in one message of an exchange.
pub const MAX_ASKS: usize = 4096;
/// How many submissions a token may have unanswered at a gateway that has just refused it for
/// overload. One that sends more has those refused, and gets a smaller share of the shard.
pub const MODEST_WINDOW: usize = 2048;
/// The largest message that the client reads.
pub const MAX_REPLY_BYTES: usize = 16 << 20;
/// How often a node that owes something on a stream shows that it is alive.
pub const HEARTBEAT: std::time::Duration = std::time::Duration::from_millis(100);

/// With 2 as its value, this gRPC metadata says that the caller knows more than one currency.
pub const LEVEL_HEADER: &str = "kedge-level";
/// The gRPC metadata of a relay that has the `authorization` for the member to show to its leader.
pub const ONWARD_HEADER: &str = "kedge-onward";
