//! Takes shards out of step with each other.
//!
//! When load comes to them all at once, they seal together, and would for hours. The verifiers would
//! then get every proof in the same moment, and nothing for the rest of the interval. So after a
//! pause each shard stretches its first blocks a little, by an amount that is its own.

use std::time::Duration;

use kedge_ledger::ShardId;

/// Over how many blocks a shard falls behind, by less than one interval in all.
const BLOCKS: u32 = 32;

pub(super) struct Stagger {
    interval: Duration,
    stretch: Duration,
    /// Blocks sealed since the last pause.
    streak: u32,
}

impl Stagger {
    pub(super) fn new(shard: ShardId, interval: Duration) -> Self {
        // 0, 1/2, 1/4, 3/4 and so on, which is even for any number of shards.
        let share = u32::from((shard.get() as u8).reverse_bits());
        Self { interval, stretch: interval * share / (256 * BLOCKS), streak: 0 }
    }

    /// What to add to the interval after a seal that came this `late`.
    pub(super) fn stretch(&mut self, late: Duration) -> Duration {
        self.streak = if late >= self.interval { 0 } else { self.streak.saturating_add(1) };
        if self.streak < BLOCKS { self.stretch } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::millis;

    #[test]
    fn shards_that_wake_together_end_up_evenly_apart_after_each_pause() {
        for (shard, behind_ms) in ShardId::first(4).zip([0, 250, 125, 375]) {
            let mut stagger = Stagger::new(shard, millis(500));
            for _pause in 0..2 {
                let lateness = [millis(9000)].into_iter().chain([millis(1); 100]);
                let behind: Duration = lateness.map(|late| stagger.stretch(late)).sum();
                assert_eq!(behind, millis(behind_ms));
            }
        }
    }
}
