//! A member's care of its archive: writing, refilling, checking and pruning it, and serving colleagues.
//!
//! [`Archivist`] is all that the rest of the host uses. Clients' questions are in [`crate::history`].

mod archivist;
mod checker;
mod indexer;
mod keepers;
mod key_copier;
mod offers;
mod refill;
mod retention;
mod scrub;
mod serve;
mod shortage;

pub(crate) use self::{
    archivist::{ArchiveNews, ArchiveOutcome, Archivist, Space},
    indexer::Indexed,
};
