//! Terms, each of which names its leader's boot (rule 14).
//!
//! Raft names an entry by its term and index. Three old disks can hold an election again that they
//! have forgotten, and if the two winners had one term, a member with a true disk could not tell
//! their entries apart. So each election has a run of terms. Votes are cast in the first, and the
//! winner leads in the one that its boot picks.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;

use crate::message::BootId;

/// Two boots that win the same election pick the same term once in this many times.
const TERMS_IN_ELECTION: u64 = 1 << 30;

/// A period with at most one leader. People are shown only its [number](Term::number).
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[display("{}", self.number())]
pub struct Term(pub u64);

impl Term {
    /// No real term gets this far, and no arithmetic below it overflows.
    pub(crate) const LIMIT: Term = Term(u64::MAX - 2 * TERMS_IN_ELECTION);

    /// Which election it belongs to. The first is 1.
    pub fn number(self) -> u64 {
        self.0.div_ceil(TERMS_IN_ELECTION)
    }

    /// The term in which the votes of the next election are cast.
    pub(crate) fn next_election(self) -> Term {
        Term(self.number() * TERMS_IN_ELECTION + 1)
    }

    /// The term in which `boot` leads, if it wins the votes that are cast in this one.
    pub(crate) fn led_by(self, boot: BootId) -> Term {
        Term(self.0 + boot.0 as u64 % TERMS_IN_ELECTION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_winner_leads_after_its_election_and_before_the_next() {
        for before in [Term(0), Term(1), Term(TERMS_IN_ELECTION), Term(Term::LIMIT.0 - 1)] {
            let election = before.next_election();
            for boot in [0, 1, u128::MAX].map(BootId) {
                let led = election.led_by(boot);
                assert!(before < election && election <= led);
                assert_eq!(led.number(), before.number() + 1);
            }
        }
    }
}
