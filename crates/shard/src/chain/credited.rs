//! Which receipts were simply credited, and can never be turned back.
//!
//! Each status check of a payment between shards asks that, and the answer is nearly always yes. A
//! channel delivers in order, so it takes a range for each source, and a list of the exceptions.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use kedge_committee::LogIndex;
use kedge_ledger::{Channel, Record, ShardId, Ticket};
use kedge_service::{Arrival, CreditReport, CreditedRange, MAX_EXCEPTIONS};

use super::Chain;

/// The most exceptions of one source. One more has the oldest forgotten, with all that came before it.
const MAX_KEPT: usize = 1024;

/// It is no part of the state. Its ranges start empty, and the archive knows whatever they do not.
#[derive(Debug, Default)]
pub(crate) struct Credited {
    stretches: BTreeMap<ShardId, Stretch>,
    /// The last entry that has changed any.
    changed: LogIndex,
}

/// The latest receipts from one source.
#[derive(Debug, Default)]
struct Stretch {
    sequences: Range<u64>,
    /// Those that came to any other end, or might have, in order.
    exceptions: VecDeque<(u64, End)>,
    changed: LogIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    Credited,
    /// It was credited, but the loss of its block could have turned it back.
    Unsure,
    Other,
}

impl Credited {
    /// Begins at the state after entry `index`.
    pub(super) fn after(index: LogIndex, channels: &[Channel]) -> Self {
        let mut credited = Self::default();
        credited.extend(index.max(LogIndex(1)), &[], channels, |_| false);
        credited
    }

    /// Takes in the records of entry `index`, and the `channels` as it has left them.
    fn extend(
        &mut self,
        index: LogIndex,
        records: &[Record],
        channels: &[Channel],
        is_unsure: impl Fn(Ticket) -> bool,
    ) {
        for record in records {
            let Some(ticket) = record.arrival() else { continue };
            let end = match Arrival::of(record) {
                _ if matches!(record, Record::Stayed(_)) => End::Other,
                Some(Arrival::Credited) if is_unsure(ticket) => End::Unsure,
                Some(Arrival::Credited) => End::Credited,
                _ => End::Other,
            };
            let stretch = self.stretches.entry(ticket.source).or_default();
            stretch.note(ticket.sequence.0, end);
            (stretch.changed, self.changed) = (index, index);
        }
        // A range's end says that nothing later has arrived, whether or not that left a record.
        for channel in channels {
            let count = channel.received.count.0;
            let stretch = self.stretches.entry(channel.peer).or_default();
            if stretch.sequences.end != count {
                *stretch = Stretch {
                    sequences: count..count,
                    exceptions: VecDeque::new(),
                    changed: index,
                };
                self.changed = index;
            }
        }
    }

    /// Whether a receipt that arrived in a final block is known to have been credited.
    pub(crate) fn contains(&self, ticket: Ticket) -> bool {
        let sequence = ticket.sequence.0;
        self.stretches.get(&ticket.source).is_some_and(|it| {
            let exception = it.exceptions.binary_search_by_key(&sequence, |it| it.0).ok();
            it.sequences.contains(&sequence)
                && exception.is_none_or(|at| it.exceptions[at].1 == End::Unsure)
        })
    }

    pub(crate) fn has_changed_since(&self, version: u64) -> bool {
        self.changed.0 > version
    }

    fn changes_since(&self, version: u64) -> Vec<CreditedRange> {
        if !self.has_changed_since(version) {
            return Vec::new();
        }
        let changed = self.stretches.iter().filter(|(_, it)| it.changed.0 > version);
        changed.map(|(&source, stretch)| stretch.latest(source)).collect()
    }
}

impl Stretch {
    fn note(&mut self, sequence: u64, end: End) {
        // A receipt with several records is no plain credit.
        let is_repeated = sequence.saturating_add(1) == self.sequences.end;
        if !is_repeated && self.sequences.end != sequence {
            *self = Self { sequences: sequence..sequence, ..Self::default() };
        }
        self.sequences.end = sequence.saturating_add(1);
        let end = if is_repeated { End::Other } else { end };
        if end == End::Credited {
            return;
        }
        self.exceptions.pop_back_if(|it| it.0 == sequence);
        if self.exceptions.len() == MAX_KEPT
            && let Some((oldest, _)) = self.exceptions.pop_front()
        {
            self.sequences.start = oldest.saturating_add(1);
        }
        self.exceptions.push_back((sequence, end));
    }

    /// As much as a report may have.
    fn latest(&self, source: ShardId) -> CreditedRange {
        let left_out = self.exceptions.len().saturating_sub(MAX_EXCEPTIONS);
        let last_left_out = self.exceptions.range(..left_out).next_back();
        let start = last_left_out.map_or(self.sequences.start, |it| it.0.saturating_add(1));
        let exceptions = self.exceptions.range(left_out..).map(|it| it.0).collect();
        CreditedRange { source, sequences: start..self.sequences.end, exceptions }
    }
}

impl Chain {
    /// The ranges that have changed since an earlier report's version, or all of them for version 0.
    ///
    /// A version is a log index, so it means the same to a member that has restarted. That one reports
    /// each range as changed by its checkpoint.
    pub fn credit_report(&self, since: u64) -> CreditReport {
        CreditReport {
            rebuilds: self.finality().rebuilds,
            version: self.applied.index.0,
            ranges: self.credited.changes_since(since),
        }
    }

    /// Notes the arrivals after the open block's first `known` records, once it is known which are unsure.
    pub(super) fn note_credits(&mut self, index: LogIndex, known: usize) {
        let open = self.executor.open();
        let is_unsure = |it: Ticket| self.unsure.contains(it);
        self.credited.extend(index, &open.records()[known..], &open.books().channels, is_unsure);
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Sequence, Tally, testing::shard};

    use super::*;

    fn stretch_of(receipts: impl IntoIterator<Item = (u64, bool)>) -> Stretch {
        let mut stretch = Stretch::default();
        for (sequence, is_credited) in receipts {
            stretch.note(sequence, if is_credited { End::Credited } else { End::Other });
        }
        stretch
    }

    /// The receipts that the member itself calls credited, and those that its report does.
    fn known(stretch: Stretch) -> [Vec<u64>; 2] {
        let (source, range) = (shard(1), stretch.latest(shard(1)));
        let credited = Credited { stretches: [(source, stretch)].into(), ..Credited::default() };
        let ticket = |it| Ticket { source, destination: shard(0), sequence: Sequence(it) };
        [
            (0..10_000).filter(|&it| credited.contains(ticket(it))).collect(),
            (0..10_000)
                .filter(|&it| range.arrival(Sequence(it)) == Some(Arrival::Credited))
                .collect(),
        ]
    }

    #[test]
    fn only_a_receipt_that_was_seen_to_be_credited_is_said_to_be() {
        assert_eq!(known(stretch_of([(5, true), (6, false), (7, true)])), [[5, 7]; 2]);
        assert_eq!(known(stretch_of([(5, true), (6, false), (7, true), (9, true)])), [[9]; 2]);
        assert_eq!(
            known(stretch_of([(5, true), (6, false), (6, true), (7, true), (7, true)])),
            [[5]; 2]
        );
    }

    #[test]
    fn an_exception_that_is_forgotten_does_not_turn_into_a_credit() {
        let end = 2 * (MAX_KEPT as u64 + 3);
        let [kept, reported] = known(stretch_of((0..end).map(|it| (it, it % 2 == 1))));
        assert_eq!(kept, Vec::from_iter((5..end).step_by(2)));
        assert_eq!(reported, kept[kept.len() - MAX_EXCEPTIONS - 1..]);
    }

    #[test]
    fn a_member_that_has_restarted_reports_each_channel_that_its_checkpoint_may_have_changed() {
        let received = Tally { count: Sequence(7), ..Tally::default() };
        let channel = Channel { peer: shard(1), sent: Tally::default(), received };
        let credited = Credited::after(LogIndex(40), &[channel]);
        let empty = CreditedRange { source: shard(1), sequences: 7..7, exceptions: Vec::new() };
        assert_eq!(credited.changes_since(39), [empty]);
        assert_eq!(credited.changes_since(40), []);
    }
}
