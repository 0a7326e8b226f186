//! Which payments are in each submission that the client still has.

use std::collections::VecDeque;

use kedge_ledger::OrderId;
use smallvec::SmallVec;

use super::nonces::Number;

/// Tags count up, and submissions end in nearly the order that they began, so they are kept in a
/// queue. A hash table would miss the cache at every event.
#[derive(Default)]
pub(super) struct Submissions {
    /// From the oldest that has an order open, whose tag is `first_tag`.
    queue: VecDeque<Submitted>,
    first_tag: u64,
}

struct Submitted {
    /// The name by which it is recalled.
    first: OrderId,
    payments: SmallVec<[Number; 1]>,
    /// How many of its orders have not had their last event.
    open: usize,
}

impl Submissions {
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Gives the tag of a new submission, to which its `first` order must be added next.
    pub(super) fn start(&mut self, first: OrderId) -> u64 {
        self.queue.push_back(Submitted { first, payments: SmallVec::new(), open: 0 });
        self.first_tag + self.queue.len() as u64 - 1
    }

    /// Adds an order to a submission that has not been sent yet.
    pub(super) fn add(&mut self, tag: u64, payment: Number) {
        let submitted = &mut self.queue[(tag - self.first_tag) as usize];
        submitted.payments.push(payment);
        submitted.open += 1;
    }

    /// The first order of a submission, unless that submission has ended.
    pub(super) fn first_order(&self, tag: u64) -> Option<OrderId> {
        let submitted = self.queue.get(tag.checked_sub(self.first_tag)? as usize)?;
        (submitted.open > 0).then_some(submitted.first)
    }

    /// The payment of an order that has had an event, which may be its last.
    pub(super) fn hear(&mut self, tag: u64, index: u32, is_last: bool) -> Option<Number> {
        let submitted = self.queue.get_mut(tag.checked_sub(self.first_tag)? as usize)?;
        let payment = *submitted.payments.get(index as usize).filter(|_| submitted.open > 0)?;
        submitted.open -= usize::from(is_last);
        while is_last && self.queue.front().is_some_and(|oldest| oldest.open == 0) {
            self.queue.pop_front();
            self.first_tag += 1;
        }
        Some(payment)
    }
}
