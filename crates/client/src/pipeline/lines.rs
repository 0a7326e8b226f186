//! The submissions that are ready to be sent. Each payer has a line, and the lines take turns, so
//! one payer's backlog holds up nobody else.
//!
//! Batches of several payers wait in a line for their owner. A batch and a single order of the same
//! payer must still go in the order of their nonces, so one gives its turn to the other if need be.

use std::{
    collections::BTreeSet,
    ops::Bound::{Excluded, Unbounded},
};

use kedge_ledger::{AccountId, Nonce, Orders, Signed};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Line {
    Payer(AccountId),
    /// The start of the owner's key. Owners that share it merely share a line.
    Owner([u8; 8]),
}

/// Where a submission stands. It keeps its place when it is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    line: Line,
    /// An order that fills a gap goes ahead of those that wait for it. Batches all have zero here.
    nonce: Nonce,
    pub(super) id: u64,
}

#[derive(Default)]
pub(super) struct Lines {
    places: BTreeSet<Place>,
    /// The line that had the last turn.
    last: Option<Line>,
}

impl Line {
    fn of_owner(orders: &Signed<Orders>) -> Self {
        Self::Owner(*orders.signer.0.first_chunk().expect("a key is longer"))
    }
}

impl Place {
    pub(super) fn new(id: u64, orders: &Signed<Orders>) -> Self {
        let first = orders.body.0[0].id();
        if orders.body.0.iter().all(|order| order.id().payer == first.payer) {
            Self { line: Line::Payer(first.payer), nonce: first.nonce, id }
        } else {
            Self { line: Line::of_owner(orders), nonce: Nonce(0), id }
        }
    }
}

impl Lines {
    pub(super) fn len(&self) -> usize {
        self.places.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// All of them, in the order of submission.
    pub(super) fn ids(&self) -> Vec<u64> {
        let mut ids = Vec::from_iter(self.places.iter().map(|place| place.id));
        ids.sort_unstable();
        ids
    }

    pub(super) fn insert(&mut self, place: Place) {
        self.places.insert(place);
    }

    pub(super) fn remove(&mut self, place: Place) {
        self.places.remove(&place);
    }

    /// Takes out the submission whose turn it is.
    pub(super) fn pop<'a>(&mut self, orders_of: impl Fn(u64) -> &'a Signed<Orders>) -> Option<u64> {
        let end_of = |line| Excluded(Place { line, nonce: Nonce(u64::MAX), id: u64::MAX });
        let later = self.places.range((self.last.map_or(Unbounded, end_of), Unbounded)).next();
        let mut next = *later.or(self.places.first())?;
        self.last = Some(next.line);
        if matches!(next.line, Line::Payer(_)) && self.has_batches() {
            let batch = self.head(Line::of_owner(orders_of(next.id)));
            next = batch.filter(|batch| batch.id < next.id).unwrap_or(next);
        }
        if matches!(next.line, Line::Owner(_)) && self.has_singles() {
            let mut ids = orders_of(next.id).body.0.iter().map(|order| order.id());
            let earlier = ids
                .find_map(|id| self.head(Line::Payer(id.payer)).filter(|it| it.nonce < id.nonce));
            next = earlier.unwrap_or(next);
        }
        self.places.remove(&next);
        Some(next.id)
    }

    fn head(&self, line: Line) -> Option<Place> {
        let start = Place { line, nonce: Nonce(0), id: 0 };
        self.places.range(start..).next().copied().filter(|place| place.line == line)
    }

    fn has_singles(&self) -> bool {
        self.places.first().is_some_and(|place| matches!(place.line, Line::Payer(_)))
    }

    fn has_batches(&self) -> bool {
        self.places.last().is_some_and(|place| matches!(place.line, Line::Owner(_)))
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Order, PublicKey, Signature, testing::transfer};

    use super::*;

    /// The order in which submissions leave. Each is a list of payers and nonces, of one owner.
    fn turns(submissions: &[&[(u64, u64)]]) -> Vec<u64> {
        let sign = |orders: &&[(u64, u64)]| {
            let pay = |&(payer, nonce): &(u64, u64)| Order::Pay(transfer(payer, nonce, 9, 1));
            let body = Orders(orders.iter().map(pay).collect());
            Signed { body, signer: PublicKey([0; 32]), signature: Signature([0; 64]) }
        };
        let (signed, mut lines) = (Vec::from_iter(submissions.iter().map(sign)), Lines::default());
        (0..).zip(&signed).for_each(|(id, orders)| lines.insert(Place::new(id, orders)));
        std::iter::from_fn(|| lines.pop(|id| &signed[id as usize])).collect()
    }

    #[test]
    fn payers_take_turns_even_if_they_have_one_owner() {
        let order = turns(&[&[(1, 0)], &[(1, 1)], &[(1, 2)], &[(2, 0)], &[(2, 1)], &[(3, 0)]]);
        assert_eq!(order, [0, 3, 5, 1, 4, 2]);
    }

    #[test]
    fn an_order_that_fills_a_gap_goes_ahead_of_its_payers_backlog() {
        assert_eq!(turns(&[&[(1, 1)], &[(1, 2)], &[(1, 0)]]), [2, 0, 1]);
    }

    #[test]
    fn batches_and_single_orders_of_one_payer_keep_the_order_of_their_nonces() {
        let order = turns(&[
            &[(1, 0)],
            &[(1, 1)],
            &[(2, 0), (1, 2)],
            &[(3, 0), (2, 1)],
            &[(3, 1)],
            &[(1, 3)],
        ]);
        let at = |id| order.iter().position(|&it| it == id).unwrap();
        assert!(at(0) < at(1) && at(1) < at(2) && at(2) < at(3), "{order:?}");
        assert!(at(3) < at(4) && at(2) < at(5), "{order:?}");
    }
}
