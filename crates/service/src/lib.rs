//! What a client can ask of one node, and what it gets back, as plain data.
//!
//! The gateway turns network calls into [`Request`]s, and the simulator's clients make them
//! directly. Each gets exactly one answer, in bounded time: a [`Reply`] or a [`Failure`].
//!
//! Every read of a shard is linearizable, whichever member serves it. A shard knows only its own
//! heights, so a read *at an anchored height* takes two steps: the main shard's [`Request::Cut`]
//! names a block of every shard, and each shard is asked about its block.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

mod bulk;
mod cadence;
mod catalog;
mod counters;
mod credits;
mod cursor;
mod events;
mod failure;
mod heard;
mod holding;
mod key_bytes;
mod key_rows;
mod keys;
mod outlook;
mod probes;
mod refund_claims;
mod reply;
mod request;
mod resolution;
mod selection;
mod status;
mod waits;

pub use bulk::{Arrival, Bulk, BulkReply, MAX_BULK, WATCH_TIMEOUT};
pub use cadence::{BEAT, Cadence, Timing};
pub use catalog::{Catalog, CatalogReply, Credit, Hold, HoldPage, HoldState, Holder, Naming, Till};
pub use counters::{Counter, Counters};
pub use credits::{CreditReport, CreditedRange, MAX_EXCEPTIONS};
pub use cursor::{Cursor, ForeignCursor, List, Mark};
pub use events::{Alteration, Cause, Entry, Fact, Held, MAX_SECTIONS, Section, Sections};
pub use failure::{Failure, Overload, Refusal};
pub use heard::{Heard, Silent};
pub use holding::{Holding, MAX_HOLD};
pub use key_rows::{Fingerprint, KeyListing, KeyPage, ListedKey, MAX_LISTED_BLOCKS, Usage};
pub use keys::{
    BatchAnswer, DeepLookup, Effects, Executed, FINGERPRINT_TAG, Fate, FirstUses, KeyLookup,
    KeyReport, KeySeries, KeyStatus, MAX_KEYS, MAX_PLACES, Ran,
};
pub use outlook::Outlook;
pub use probes::{MAX_PROBES, Probe, Probes, Trace, Traces};
pub use refund_claims::refund_claim;
pub use reply::{Answer, Finality, Line, Opened, Page, Recorded, Reply};
pub use request::{MAX_ACCOUNTS, MAX_PAGE, Query, Request, RequestId};
pub use resolution::{Resolution, first_leg};
pub use selection::Selection;
pub use status::{Build, Gauge, Gauges, Readiness, Status};
pub use waits::{Histogram, Steps, WAIT_BOUNDS_MS, Waits};
