//! One stream of a ledger's final events, in the order of anchored height, shard and place.
//!
//! A credit is applied only after its debit is anchored, so it is anchored later and comes later.
//! An event's position in that order is its id and its cursor. Any process can go on from one,
//! because the main shard's cuts say which block of each shard comes next.
//!
//! | File | Its job |
//! |---|---|
//! | `cursor` | Positions, and their text |
//! | `merge` | Which shard's block comes next. It does no I/O. |
//! | `cache` | Blocks that were read lately, and the debits in them. It does no I/O. |
//! | `stream` | Fetching blocks once for all readers |
//! | `reader` | One reader's progress, and finding the request behind each credit |
//! | `entries` | Finding the request behind a travelling entry's later legs |
//! | `event`, `json` | What readers get |
//! | `ledger` | The [`Source`] that is a real ledger |
//!
//! ```no_run
//! # use kedge_events::{Filter, Start, Stream};
//! # async fn follow(client: kedge_client::Client) -> Result<(), kedge_events::Error> {
//! let mut reader = Stream::of(client).open(Start::Beginning, Filter::default()).await?;
//! loop {
//!     for event in reader.follow(1000).await? {
//!         println!("{} {}", event.kind(), event.account);
//!     }
//! }
//! # }
//! ```

mod cache;
mod cursor;
mod entries;
mod error;
mod event;
mod json;
mod ledger;
mod merge;
mod metadata;
mod reader;
mod refunds;
mod stream;
mod tally;
mod turns;

pub use cursor::{Position, Start};
pub use error::Error;
pub use event::{Buckets, Event, Filter, Kind, meets_bucket_of};
pub use json::Wording;
pub use ledger::Ledger;
pub use merge::Horizon;
pub use metadata::decode_metadata;
pub use reader::{Reader, Sieve};
pub use refunds::claimed_leg;
pub use stream::{Source, Stream};
pub use tally::{Claim, Past, Tally};
