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
    /// Whether the last look found three members' words.
    has_company: bool,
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
        self.has_company = words.are_shared();
        let is_lonely = !self.has_company || (claimed < stored && claimed <= before);
        self.lonely_looks = if is_lonely { self.lonely_looks.saturating_add(1) } else { 0 };
        (self.claimed > before).then(|| before.saturating_add(1)..self.claimed.saturating_add(1))
    }

    /// The store has turned out to be another.
    pub(super) fn forget_claims(&mut self) {
        self.claimed = 0;
    }

    /// How much of what this member has read back, up to `through`, is in its committee's store. An
    /// empty mount point gives back what it was given too, so without company only claims count.
    pub(super) fn shared_of(&self, through: u64) -> u64 {
        let is_shared = self.has_company && self.last_shared().is_none();
        if is_shared { through } else { through.min(self.claimed) }
    }

    /// If the store is not shared, the last slot that the committee is known to have stored.
    pub(super) fn last_shared(&self) -> Option<u64> {
        (self.lonely_looks >= LONELY_LOOKS).then_some(self.claimed)
    }
}
