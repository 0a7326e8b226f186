//! The bounds on what a message holds.

/// The most items in any list of a message.
pub const MAX_ITEMS: usize = 256;

/// How many of each shard's anchors the main shard keeps at hand. No member endorses a block that
/// is further than this past the last anchor in its own log, so it can always get those it lacks.
pub const ANCHORS_KEPT: u64 = 32;

/// The longest message that a colleague needs to send: the largest block, behind a full answer from the
/// archive. A longer segment is lost, and its block is then proved whole. A verifier reads a longer
/// proof only once two members of its committee have needed about as much.
pub const MAX_COLLEAGUE_BYTES: usize = 96 << 20;
/// An answer from the archive stops growing here, whatever the settings say.
pub const MAX_ANSWER_BYTES: u64 = 8 << 20;
