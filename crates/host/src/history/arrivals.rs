//! What became of many receipts, of which some arrived in blocks that have left memory.
//!
//! The index finds one with several reads. Receipts that are asked about together have mostly arrived
//! together, so a block that many turn out to be in is read whole, and [kept](super::recall).

use std::{collections::BTreeMap, mem};

use kedge_ledger::{Height, Ticket};
use kedge_service::{Arrival, BulkReply, Reply};

use super::{History, search::Budget};

/// A block is read once the index has found so many of one question's receipts in it.
const READ_BLOCK_AFTER: usize = 64;

/// A reply from memory, whose archived arrivals are being looked up.
pub(crate) struct Arrivals {
    final_height: Height,
    rebuilds: u32,
    arrivals: Vec<Arrival>,
    /// The tickets that are yet to be looked up, each with its position in the reply.
    left: Vec<(usize, Ticket)>,
    archived: Height,
    /// How many of them the index has found in each block.
    found_in: BTreeMap<Height, usize>,
}

impl Arrivals {
    /// `None` if `reply`, which is about `tickets`, needs nothing from the blocks up to `archived`.
    pub(crate) fn completing(
        reply: &Reply,
        tickets: Vec<Ticket>,
        archived: Height,
    ) -> Option<Self> {
        let Reply::Bulk(BulkReply::Progress { final_height, rebuilds, arrivals }) = reply else {
            return None;
        };
        let is_archived = |&(nth, _): &(usize, Ticket)| arrivals[nth] == Arrival::Archived;
        let left = Vec::from_iter(tickets.into_iter().enumerate().filter(is_archived));
        let final_height = *final_height;
        (!left.is_empty()).then(|| Self {
            final_height,
            rebuilds: *rebuilds,
            arrivals: arrivals.clone(),
            left,
            archived,
            found_in: BTreeMap::new(),
        })
    }

    /// Gives the reply once it is whole. An arrival that this member has no row of stays `Archived`.
    pub(super) fn step(&mut self, history: &History) -> Option<Reply> {
        let (index, budget) = (history.lookups(self.archived), Budget::default());
        while let Some((nth, ticket)) = self.left.pop() {
            let mut has_read = false;
            let found = history.kept_arrival(ticket).or_else(|| {
                budget.count_lookup();
                let found = index.arrival(ticket).ok()??;
                let count = self.found_in.entry(found.place.height).or_default();
                *count += 1;
                has_read = *count == READ_BLOCK_AFTER && history.keep(found.place.height);
                Some(found)
            });
            if let Some(arrival) = found.and_then(|it| Arrival::of(&it.record)) {
                self.arrivals[nth] = arrival;
            }
            if has_read || budget.is_spent() {
                return None;
            }
        }
        let (final_height, arrivals) = (self.final_height, mem::take(&mut self.arrivals));
        Some(Reply::Bulk(BulkReply::Progress { final_height, rebuilds: self.rebuilds, arrivals }))
    }
}
