//! What a member need not check again when it replays its log.
//!
//! Checking signatures is most of the work of a replay, and its result depends on nothing but an entry
//! and the genesis. So a member notes on its disk how far it has checked. That is sound because:
//!
//! - The note covers only entries that were committed, and that this member found to have no flaw.
//! - It names the last of them by index and term, and is used only if the log on the disk holds that
//!   position at the start. Two logs that share a position share every entry before it.
//! - The note and the log are both under checksums. Without the note, all is checked again.
//!
//! Verifiers know nothing of this, and check every signature of every block.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::{LogIndex, Position};

/// A run of committed entries in whose pieces this member has found no flaw.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Flawless {
    /// The last entry before the run.
    pub after: LogIndex,
    /// The last entry of the run.
    pub through: Position,
}

impl Flawless {
    pub(crate) fn contains(&self, index: LogIndex) -> bool {
        self.after < index && index <= self.through.index
    }

    /// Takes an entry that has been checked. A new run begins after a flaw, or after a gap.
    pub(crate) fn extend(&mut self, position: Position, has_flaw: bool) {
        if has_flaw || position.index != self.through.index.next() {
            self.after = position.index;
        }
        self.through = position;
    }
}

#[cfg(test)]
mod tests {
    use kedge_committee::Term;

    use super::*;

    #[test]
    fn a_run_holds_neither_a_flaw_nor_an_entry_that_a_checkpoint_overtook() {
        let mut run = Flawless::default();
        let mut extend = |index, has_flaw| {
            run.extend(Position { term: Term(1), index: LogIndex(index) }, has_flaw);
            Vec::from_iter((0..12).filter(|&it| run.contains(LogIndex(it))))
        };
        assert_eq!([extend(1, false), extend(2, false)], [vec![1], vec![1, 2]]);
        assert_eq!([extend(3, true), extend(4, false)], [vec![], vec![4]]);
        assert_eq!([extend(9, false), extend(10, false)], [vec![], vec![10]]);
    }
}
