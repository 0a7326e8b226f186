//! Roll calls that could have missed a committed entry (rule 13).
//!
//! If three seats restart together, all three disks may be old, and no colleague can tell. Whoever
//! takes a floor from such a roll call raises a doubt. Every majority then has a seat that knows of
//! it, and every message carries it, so it reaches a member no later than any vote, acknowledgement
//! or confirmation that rests on that floor. Only the application can settle it.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{SEATS, Seat};

use crate::message::{BootId, Question};

/// The most doubts that are open at once. Settling the newest takes a check that also covers the rest.
const MAX_OPEN: usize = 16;
/// The most that are remembered. To hear of a forgotten one costs only another check.
const MAX_KNOWN: usize = 256;

/// Names the roll call that raised a doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Doubt(pub(crate) BootId, pub(crate) Question);

/// What a message says of doubts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DoubtNews {
    None,
    /// The sender has these open.
    Open(Vec<Doubt>),
    /// The sender has none open, and has settled these, which the addressee last had open.
    Settled(Vec<Doubt>),
}

impl DoubtNews {
    pub(crate) fn is_well_formed(&self) -> bool {
        match self {
            Self::None => true,
            Self::Open(doubts) | Self::Settled(doubts) => doubts.len() <= MAX_OPEN,
        }
    }
}

#[derive(Default)]
pub(crate) struct Doubts {
    known: VecDeque<Doubt>,
    open: Vec<Doubt>,
    /// Those that each seat had open when it last spoke.
    open_at: [Vec<Doubt>; SEATS],
    count: u64,
}

impl Doubts {
    pub(crate) fn is_any_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// How many this boot has heard of.
    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// Opens `doubt`, unless it is known already.
    pub(crate) fn raise(&mut self, doubt: Doubt) {
        if self.known.contains(&doubt) {
            return;
        }
        if self.known.len() == MAX_KNOWN {
            self.known.pop_front();
        }
        if self.open.len() == MAX_OPEN {
            self.open.remove(0);
        }
        self.known.push_back(doubt);
        self.open.push(doubt);
        self.count += 1;
    }

    /// Takes a doubt from anybody, and its settlement only from a seat that `shares_log` with us.
    pub(crate) fn hear(&mut self, from: Seat, news: DoubtNews, shares_log: bool) {
        self.open_at[from.index()].clear();
        match news {
            DoubtNews::Open(doubts) => {
                doubts.iter().for_each(|doubt| self.raise(*doubt));
                self.open_at[from.index()] = doubts;
            }
            DoubtNews::Settled(doubts) if shares_log => self.open.retain(|it| !doubts.contains(it)),
            DoubtNews::Settled(_) | DoubtNews::None => {}
        }
    }

    pub(crate) fn settle(&mut self) {
        self.open.clear();
    }

    /// Tells of a settlement only to a seat that has the log which was checked.
    pub(crate) fn news_for(&self, seat: Seat, has_checked_log: bool) -> DoubtNews {
        match &self.open_at[seat.index()] {
            _ if self.is_any_open() => DoubtNews::Open(self.open.clone()),
            theirs if theirs.is_empty() || !has_checked_log => DoubtNews::None,
            theirs => DoubtNews::Settled(theirs.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of four honest seats hears the other three.
    fn exchange(seats: &mut [Doubts; 4]) {
        for (from, to) in (0..16).map(|it| (it / 4, it % 4)).filter(|(from, to)| from != to) {
            let news = seats[from].news_for(Seat::ALL[to], true);
            assert!(news.is_well_formed());
            seats[to].hear(Seat::ALL[from], news, true);
        }
    }

    #[test]
    fn one_check_settles_all_that_a_liar_has_raised_once_it_is_stopped() {
        let (mut seats, mut boots) = (<[Doubts; 4]>::default(), (0..=u128::MAX).rev());
        for _ in 0..100 {
            exchange(&mut seats);
            for seat in &mut seats {
                let lies = boots.by_ref().map(|it| Doubt(BootId(it), Question::default()));
                seat.hear(Seat::ALL[4], DoubtNews::Open(lies.take(MAX_OPEN).collect()), false);
                assert!(seat.known.len() <= MAX_KNOWN);
            }
        }
        (0..4).for_each(|_| exchange(&mut seats));
        seats.iter_mut().for_each(Doubts::settle);
        exchange(&mut seats);
        assert!(!seats.iter().any(Doubts::is_any_open));
    }
}
