//! When a leader also deposits a block that the store is slow to take.
//!
//! The store's slowest writes take many times as long as its usual ones, and hold up every later block.
//! A deposit takes another way. It costs three copies, so only a share of the blocks may have one that
//! the store then overtakes. Main members that are overloaded lose that race, and so get few.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;

/// The bounds of a hedge's wait, in tenths of the longest wait for the store. With the usual settings a
/// proof hides the first, and most of a deposit that follows the second.
const WAIT_TENTHS: [u32; 2] = [2, 3];
/// A hedge costs so many hundredths, and the savings for so many in a row may be kept.
const COST: u32 = 100;
const BURST: u32 = 6;
/// The most blocks that are timed at once.
const MAX_TIMED: usize = 64;

pub(super) struct Hedging {
    /// What each sealed block adds to the savings.
    percent: u32,
    savings: u32,
    bounds: [Duration; 2],
    /// Whether a hedge has been quicker than the store, which has taken no block in time since.
    has_won: bool,
    /// How long the store has lately taken, apart from its slowest writes.
    usual: Option<Duration>,
    /// The sealed blocks that the store lacks, and since when.
    unstored: VecDeque<(u64, Moment)>,
    sealed: u64,
    /// The blocks up to here have been hedged, or passed over.
    considered: u64,
    /// The last that was hedged. That takes in any before it that the store lacks.
    hedged: u64,
}

impl Hedging {
    pub(super) fn new(percent: u8, longest_wait: Duration) -> Self {
        let (usual, unstored, sealed, considered, hedged) = Default::default();
        let savings = if percent == 0 { 0 } else { BURST * COST };
        let (percent, bounds) = (percent.into(), WAIT_TENTHS.map(|it| longest_wait * it / 10));
        Self {
            percent,
            savings,
            bounds,
            has_won: false,
            usual,
            unstored,
            sealed,
            considered,
            hedged,
        }
    }

    /// Takes the last blocks that are `stored` and `sealed`, and gives one that is to be hedged now. Those
    /// up to `safe` need nothing.
    pub(super) fn advance(&mut self, now: Moment, [stored, safe, sealed]: [u64; 3]) -> Option<u64> {
        while let Some((_, since)) = self.unstored.pop_front_if(|it| it.0 <= stored) {
            let took = now.since(since).min(self.wait());
            self.has_won &= took >= self.wait();
            self.usual = Some(self.usual.map_or(took, |usual| (usual * 7 + took) / 8));
        }
        if sealed > self.sealed.max(safe) {
            self.savings = self.savings.saturating_add(self.percent).min(BURST * COST);
            self.unstored.push_back((sealed, now));
            self.unstored.drain(..self.unstored.len().saturating_sub(MAX_TIMED));
        }
        self.sealed = sealed;
        let (height, _) = self.next().filter(|(_, due_at)| now >= *due_at)?;
        let blocks = height.saturating_sub(self.hedged.max(safe));
        let cost = u32::try_from(blocks).unwrap_or(u32::MAX).saturating_mul(COST);
        self.considered = height;
        self.savings = self.savings.checked_sub(cost)?;
        self.hedged = height;
        (blocks > 0).then_some(height)
    }

    /// Three main members keep a hedged block that the store still lacks, so it has cost nothing in vain.
    pub(super) fn handle_won(&mut self) {
        self.savings = self.savings.saturating_add(COST).min(BURST * COST);
        self.has_won = true;
    }

    /// Forgets the blocks of this member's lead.
    pub(super) fn follow(&mut self) {
        self.unstored.clear();
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        self.next().map(|(_, due_at)| due_at)
    }

    fn next(&self) -> Option<(u64, Moment)> {
        let (height, since) = self.unstored.iter().find(|it| it.0 > self.considered)?;
        Some((*height, *since + self.wait()))
    }

    fn wait(&self) -> Duration {
        let [least, most] = self.bounds;
        let twice = self.usual.map_or(most, |it| it.saturating_mul(2));
        if self.has_won { least } else { twice.clamp(least, most) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 blocks are hedged, if the store and a deposit take so many milliseconds.
    fn hedged(store_ms: impl Fn(u64) -> u64, deposit_ms: u64) -> usize {
        let (mut hedging, mut stored) = (Hedging::new(25, Duration::from_secs(1)), 0);
        let mut hedges = Vec::new();
        for ms in 500..51_000 {
            stored += u64::from(ms >= 500 * (stored + 1) + store_ms(stored + 1));
            if hedges.iter().any(|&(height, done_ms)| done_ms == ms && height > stored) {
                hedging.handle_won();
            }
            let (now, sealed) = (Moment(Duration::from_millis(ms)), (ms / 500).min(100));
            let hedge = hedging.advance(now, [stored, stored, sealed]);
            hedges.extend(hedge.map(|height| (height, ms + deposit_ms)));
        }
        hedges.len()
    }

    #[test]
    fn stragglers_are_hedged_and_others_only_while_that_pays() {
        assert_eq!(hedged(|_| 250, 50), 0);
        assert_eq!(hedged(|height| if height % 10 == 0 { 450 } else { 50 }, 50), 10);
        assert_eq!(hedged(|_| 450, 50), 100);
        assert!((25..=31).contains(&hedged(|_| 450, 400)));
    }
}
