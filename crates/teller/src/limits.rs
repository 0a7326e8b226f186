//! How much a teller holds. A task past a limit fails at once as [`Failure::Full`](crate::Failure::Full).

use std::time::Duration;

/// The longest that a call may be given.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(60);
/// The most tasks that are unanswered. A payment counts once for each leg, and once more for each
/// [`METADATA_UNIT_BYTES`] of metadata. It is two and a half seconds at 400,000 a second.
pub const MAX_OPEN: usize = 1 << 20;
/// The metadata that takes about as much memory as a task.
pub const METADATA_UNIT_BYTES: usize = 384;
/// The most payments of one shard that wait for their acknowledgement, so that a stopped shard leaves
/// room for the others. They count as for [`MAX_OPEN`].
pub const MAX_SHARD_BACKLOG: usize = 1 << 18;
/// A shard that falls behind gets a lower limit: what it has lately taken in two seconds, or this.
pub const MIN_SHARD_BACKLOG: usize = 1 << 11;
/// The most payments of one payer that wait for their acknowledgement, and the most legs of those.
/// The largest batch fits, and with any metadata they leave room in their shard's backlog.
pub const MAX_PAYER_BACKLOG: usize = 1 << 16;
/// The most reads that are unanswered. Reads are also refused while the teller is half full, and while
/// their shard refuses payments for overload.
pub const MAX_READS: usize = 1 << 15;

/// The limit that a task ran into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Limit {
    /// [`MAX_OPEN`].
    #[error("this teller has too many requests unanswered")]
    Open,
    /// [`MAX_SHARD_BACKLOG`].
    #[error("too many payments are waiting for this payer's shard")]
    ShardBacklog,
    /// [`MAX_PAYER_BACKLOG`].
    #[error("too many of this payer's payments are waiting")]
    PayerBacklog,
    /// [`MAX_READS`].
    #[error("reads are refused for now, to leave room for payments")]
    Reads,
    /// The ledger's own limit on the holds of one bucket.
    #[error("there is no room for another hold or account in that bucket for now")]
    Slots,
}
