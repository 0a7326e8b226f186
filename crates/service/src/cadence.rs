//! How often a member wants to hear from each teller.

use std::time::Duration;

/// The usual time between the rounds of a busy shard's log. Every gap divides it, or is a multiple of it.
pub const BEAT: Duration = Duration::from_millis(16);

/// The least time between a busy teller's frames to a shard, and between its batches. Whatever comes
/// up meanwhile goes together. A member pays far more for a frame or a batch than for what is in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cadence {
    /// For questions.
    pub frame_gap: Duration,
    /// For signed batches, and the lookups of their keys.
    pub batch_gap: Duration,
}

impl Cadence {
    /// What a teller keeps to until it is told another.
    pub const QUICKEST: Self =
        Self { frame_gap: Duration::from_millis(4), batch_gap: Duration::from_millis(8) };
    /// No member can slow a teller further.
    pub const SLOWEST: Self = Self { frame_gap: BEAT, batch_gap: Duration::from_millis(48) };

    /// For each of so many busy links to one member. More tellers then cost it little more than one.
    pub fn among(links: usize) -> Self {
        match links {
            0..=2 => Self::QUICKEST,
            3..=5 => Self { frame_gap: Duration::from_millis(8), batch_gap: BEAT },
            6..=11 => Self { frame_gap: BEAT, batch_gap: Duration::from_millis(32) },
            _ => Self::SLOWEST,
        }
    }

    /// The nearest that is between the quickest and the slowest.
    #[must_use]
    pub fn bounded(self) -> Self {
        Self {
            frame_gap: self.frame_gap.clamp(Self::QUICKEST.frame_gap, Self::SLOWEST.frame_gap),
            batch_gap: self.batch_gap.clamp(Self::QUICKEST.batch_gap, Self::SLOWEST.batch_gap),
        }
    }
}

impl Default for Cadence {
    fn default() -> Self {
        Self::QUICKEST
    }
}

/// Where a question's time went at a member. The rest of its round trip was on the way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// From when it was read until it had its answer.
    pub served: Duration,
    /// From then until the answer was written, with others.
    pub held: Duration,
    /// From then until a round of the log. A busy leader says so once in each frame to a teller that it slows.
    pub until_round: Option<Duration>,
}
