//! A member's disk.
//!
//! | | holds | when it is damaged |
//! |---|---|---|
//! | [`Log`] | the committee's entries since a checkpoint, and the ballot | it becomes an older log |
//! | [`Checkpoints`] | the whole state at a log position | the read fails; use an older one or a peer's |
//! | [`Archive`] | one record for each sealed block | the record becomes a hole, for a peer to fill |
//! | [`runs::Table`] | rows derived from the archive, in sorted files | that file becomes a gap, to be built again |
//! | [`objects`] | history that the whole committee shares, off the disk | the read fails |
//! | [`Spool`] | other committees' blocks, until the object store has them | it is passed over, and copied again from peers |
//! | [notes](read_note) | small things that peers know too | it reads as missing |
//!
//! Damaged bytes are never returned, and no bytes from a disk can cause a panic. What the bytes
//! mean is the caller's business.
//!
//! Every call is synchronous, and none reads a clock or draws randomness. All
//! share one [`Disk`], which is a [`FolderDisk`] in a node. With the `simulation` feature, the same
//! code runs on a `MemoryDisk`, which loses power, fills up and flips bits as a seed dictates.
//!
//! The disk is trusted for two things only: what it has synced survives a loss of power, and a
//! write that is cut short leaves each sector either old or new.

mod archive;
mod checkpoints;
mod disk;
mod error;
mod frame;
mod log;
mod migration;
mod note;
pub mod objects;
pub mod runs;
mod settings;
mod spool;
#[cfg(test)]
mod testing;

pub use archive::{Archive, Excerpts, Heights, MAX_PART_BYTES, PageReader, Part, Scrubbed, Spot};
pub use checkpoints::{CheckpointDraft, Checkpoints, Chunk};
#[cfg(any(test, feature = "simulation"))]
pub use disk::MemoryDisk;
pub use disk::{Disk, DiskFile, FileId, FolderDisk, OverlayDisk};
pub use error::{Result, StoreError};
pub use log::{Damage, Log, Recovery, Spares, StoppedLog};
pub use migration::{FORMAT_VERSION, OLDEST_FORMAT_VERSION, raise};
pub use note::{KeptNotes, mend_notes, read_note, write_note};
pub use settings::Settings;
pub use spool::{Spool, SpoolPlace, Spooled};
