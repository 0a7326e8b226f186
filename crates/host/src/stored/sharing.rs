//! Telling whether a member's store is the one that its committee uses.
//!
//! A store that the others have left still has their words, so it is not enough that three are there.
//! They must also keep up with what this member has stored.

use std::ops::Range;

use kedge_ledger::MAJORITY;

use super::progress::Words;

/// After so many looks in a row that find the others absent or standing still, the store is not shared.
const LONELY_LOOKS: u32 = 4;

#[derive(Default)]
pub(super) struct Sharing {
    /// Three members, and so an honest one, say that the slots up to here are stored.
    claimed: u64,
    lonely_looks: u32,
}

impl Sharing {
    /// Takes a look at `words`, among which this member says that it has `stored` so much. Gives the
    /// slots up to `top` that three have newly called stored.
    pub(super) fn handle_words(
        &mut self,
        words: &Words,
        stored: u64,
        top: u64,
    ) -> Option<Range<u64>> {
        let (before, claimed) = (self.claimed, words.reached_by(MAJORITY, |it| it.stored));
        self.claimed = before.max(claimed.min(top));
        let is_lonely = !words.are_shared() || (claimed < stored && claimed <= before);
        self.lonely_looks = if is_lonely { self.lonely_looks.saturating_add(1) } else { 0 };
        (self.claimed > before).then(|| before.saturating_add(1)..self.claimed.saturating_add(1))
    }

    /// The store has turned out to be another.
    pub(super) fn forget_claims(&mut self) {
        self.claimed = 0;
    }

    /// If the store is not shared, the last slot that the committee is known to have stored.
    pub(super) fn last_shared(&self) -> Option<u64> {
        (self.lonely_looks >= LONELY_LOOKS).then_some(self.claimed)
    }
}
