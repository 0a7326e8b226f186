//! A node's front door.

mod backend;

pub use backend::{Answered, Backend, Call, Responder};
