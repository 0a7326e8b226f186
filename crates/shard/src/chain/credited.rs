//! Which receipts were simply credited, in blocks that have left memory.
//!
//! Each status check of a payment between shards asks that, and the answer is nearly always yes. A
//! channel delivers in order, so it takes a range for each source, and a list of the exceptions.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use kedge_ledger::{Record, ShardId, Ticket};
use kedge_service::Arrival;

/// The most exceptions of one source. One more has the oldest forgotten, with all that came before it.
const MAX_EXCEPTIONS: usize = 1024;

/// It is no part of the state. It starts empty, and the archive knows whatever it does not.
#[derive(Debug, Default)]
pub(crate) struct Credited(BTreeMap<ShardId, Stretch>);

/// Consecutive receipts from one source.
#[derive(Debug, Default)]
struct Stretch {
    sequences: Range<u64>,
    /// Those that came to any other end, in order.
    exceptions: VecDeque<u64>,
}

impl Credited {
    /// Takes in the records of a final block.
    pub(super) fn extend(&mut self, records: &[Record]) {
        for record in records {
            if let Some(ticket) = record.arrival() {
                self.note(ticket, Arrival::of(record) == Some(Arrival::Credited));
            }
        }
    }

    pub(crate) fn contains(&self, ticket: Ticket) -> bool {
        let sequence = ticket.sequence.0;
        self.0.get(&ticket.source).is_some_and(|it| {
            it.sequences.contains(&sequence) && it.exceptions.binary_search(&sequence).is_err()
        })
    }

    fn note(&mut self, ticket: Ticket, is_credited: bool) {
        let (sequence, stretch) = (ticket.sequence.0, self.0.entry(ticket.source).or_default());
        if stretch.sequences.end != sequence {
            *stretch = Stretch { sequences: sequence..sequence, exceptions: VecDeque::new() };
        }
        stretch.sequences.end = sequence.saturating_add(1);
        if is_credited {
            return;
        }
        if stretch.exceptions.len() == MAX_EXCEPTIONS
            && let Some(oldest) = stretch.exceptions.pop_front()
        {
            stretch.sequences.start = oldest.saturating_add(1);
        }
        stretch.exceptions.push_back(sequence);
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Sequence, testing::shard};

    use super::*;

    fn ticket(source: ShardId, sequence: u64) -> Ticket {
        Ticket { source, destination: shard(0), sequence: Sequence(sequence) }
    }

    fn known(credited: &Credited, source: ShardId) -> Vec<u64> {
        (0..10_000).filter(|&it| credited.contains(ticket(source, it))).collect()
    }

    #[test]
    fn only_a_receipt_that_was_seen_to_be_credited_is_said_to_be() {
        let mut credited = Credited::default();
        for (sequence, is_credited) in [(5, true), (6, false), (7, true)] {
            credited.note(ticket(shard(1), sequence), is_credited);
        }
        credited.note(ticket(shard(2), 0), true);
        assert_eq!(known(&credited, shard(1)), [5, 7]);
        assert_eq!(known(&credited, shard(2)), [0]);

        credited.note(ticket(shard(1), 9), true);
        assert_eq!(known(&credited, shard(1)), [9]);
    }

    #[test]
    fn an_exception_that_is_forgotten_does_not_turn_into_a_credit() {
        let (mut credited, end) = (Credited::default(), 2 * (MAX_EXCEPTIONS as u64 + 3));
        (0..end).for_each(|it| credited.note(ticket(shard(1), it), it % 2 == 1));
        assert_eq!(known(&credited, shard(1)), Vec::from_iter((5..end).step_by(2)));
    }
}
