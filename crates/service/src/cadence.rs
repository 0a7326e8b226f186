//! How often a member wants to hear from each teller.

use std::time::Duration;

/// What each busy link adds to the gaps, so that more tellers cost a member little more than one.
const PER_LINK: Cadence =
    Cadence { frame_gap: Duration::from_micros(500), batch_gap: Duration::from_millis(2) };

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
    pub const SLOWEST: Self =
        Self { frame_gap: Duration::from_millis(16), batch_gap: Duration::from_millis(48) };

    /// For each of so many busy links to one member.
    pub fn among(links: usize) -> Self {
        let times = |gap: Duration| gap.saturating_mul(links.try_into().unwrap_or(u32::MAX));
        Self { frame_gap: times(PER_LINK.frame_gap), batch_gap: times(PER_LINK.batch_gap) }
            .bounded()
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
}
