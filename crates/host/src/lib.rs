//! One whole node, as a synchronous and deterministic machine.
//!
//! A [`Host`] joins a role (a shard's member, a main member or a verifier) to its committee and its
//! disk. [`Event`]s go in and [`Effect`]s come out. Whatever is slow, a sync or a proof or a batch
//! of signatures, comes out as a [`Job`] and goes back in as [`Done`]. So a real node and the
//! simulator differ only in who carries the messages, runs the jobs and tells the time.
//!
//! The loop that drives it:
//!
//! ```text
//! wait for events, or until host.deadline()
//! host.handle(now, event) for each
//! host.advance(now)
//! while let Some(effect) = host.poll() { carry it out }
//! ```

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

mod agenda;
mod archive;
mod budget;
mod checkpoint;
mod committee_clock;
mod effect;
mod effort;
mod history;
mod host;
mod job;
mod key_lookups;
mod kind;
mod leadership;
mod main_role;
mod policy;
mod preloaded;
mod registrar;
mod replica;
mod roster_room;
mod settings;
mod shard_role;
mod stopping;
mod stored;
mod surviving_data;
mod suspension_note;
mod trial;
mod verifying;

pub use budget::{host_budget, process_budget};
pub use checkpoint::StateSource;
pub use effect::{Effect, Event, Halt, Now, Segments, Vitals};
pub use host::{Host, Identity, OpenError};
pub use job::{Done, Job, Lane};
pub use settings::{
    DiskSettings, HealSettings, LeadershipSettings, ObjectSettings, Settings, VerifierSettings,
};
pub use stopping::MAX_STOP;
pub use stored::{Deposits, RebuildError, Rebuilder, Storage, has_stored_blocks, name_of_word};
pub use surviving_data::SurvivingData;
pub use trial::{check_log, estimate_index_bytes};
