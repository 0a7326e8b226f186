//! Which terms a checkpoint replaces (rule 12).

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{SEATS, Seat};

use crate::log::Position;
use crate::message::could_exist;
use crate::term::Term;

/// Two for each term. Older ones are forgotten.
const MAX_POSITIONS: usize = 256;

/// The committed entries on either side of each change of term, oldest first.
///
/// Terms never fall along a log, so these fix the term of every entry between them, long after the
/// entries are gone. Any that are missing only make it show less.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage(pub(crate) Vec<Position>);

impl Lineage {
    /// Notes two neighbours that have committed, after all that it knows of.
    pub(crate) fn extend(&mut self, previous: Position, next: Position) {
        if previous.term != next.term {
            self.0.extend([previous, next]);
            self.0.drain(..self.0.len().saturating_sub(MAX_POSITIONS));
        }
    }

    /// Whether no log of this lineage can hold `position`.
    pub(crate) fn excludes(&self, position: Position) -> bool {
        self.0.iter().any(|known| known.excludes(position))
    }

    /// The part that leads up to `checkpoint`. That is nothing if the two are at odds.
    pub(crate) fn through(mut self, checkpoint: Position) -> Lineage {
        let is_related = !self.excludes(checkpoint);
        self.0.retain(|known| is_related && known.index <= checkpoint.index);
        self
    }

    /// Whether some log could have this lineage during `term`.
    pub(crate) fn is_well_formed(&self, term: Term) -> bool {
        self.0.len() <= MAX_POSITIONS
            && self.0.iter().all(|known| could_exist(*known, term))
            && self.0.is_sorted_by(|before, after| before <= after && !before.excludes(*after))
    }
}

/// What colleagues have shown to a member that is sent for a checkpoint.
#[derive(Default)]
pub(crate) struct Offers {
    /// The last leader that sent it for one.
    leader: Option<Seat>,
    shown: [Lineage; SEATS],
}

impl Offers {
    pub(crate) fn hear(&mut self, from: Seat, lineage: Lineage) {
        self.shown[from.index()] = lineage;
    }

    pub(crate) fn hear_leader(&mut self, leader: Seat, lineage: Lineage) {
        self.leader = Some(leader);
        self.hear(leader, lineage);
    }

    /// As much of the leader's lineage as a second seat has shown too, or as is in our `own`. This member
    /// will pass it on, so one seat's lie must not get in.
    pub(crate) fn seconded(&self, own: &Lineage) -> Lineage {
        let Some(leader) = self.leader else { return own.clone() };
        let others = || leader.others().map(|seat| &self.shown[seat.index()]).chain([own]);
        let is_seconded = |known: &&Position| others().any(|it| it.0.binary_search(known).is_ok());
        Lineage(self.shown[leader.index()].0.iter().filter(is_seconded).copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::LogIndex;

    #[test]
    fn it_fixes_the_term_of_every_entry_that_it_spans_and_forgets_the_oldest() {
        // The terms last for three entries each, and every other term made none.
        let term_at = |index: u64| 2 * index.div_ceil(3);
        let at = |term, index| Position { term: Term(term), index: LogIndex(index) };
        let mut lineage = Lineage::default();
        for index in 1..=600 {
            lineage.extend(at(term_at(index - 1), index - 1), at(term_at(index), index));
        }
        assert!(lineage.is_well_formed(Term(400)));
        for (index, term) in (216..=598).flat_map(|index| (1..410).map(move |term| (index, term))) {
            assert_eq!(lineage.excludes(at(term, index)), term != term_at(index));
        }
        assert!((1..216).all(|index| !lineage.excludes(at(term_at(index), index))));
        assert_eq!(lineage.clone().through(at(200, 300)).0.last(), Some(&at(200, 300)));
        assert_eq!(lineage.through(at(199, 300)), Lineage::default());
    }
}
