//! What became of many receipts, of which some arrived in blocks that have left memory.

use std::mem;

use kedge_ledger::{Height, Ticket};
use kedge_service::{Arrival, BulkReply, Reply};

use super::{History, search::Budget};

/// A reply from memory, whose archived arrivals are being looked up.
pub(crate) struct Arrivals {
    final_height: Height,
    rebuilds: u32,
    arrivals: Vec<Arrival>,
    /// The tickets that are yet to be looked up, each with its position in the reply.
    left: Vec<(usize, Ticket)>,
    archived: Height,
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
        })
    }

    /// Gives the reply once it is whole. An arrival that this member has no row of stays `Archived`.
    pub(super) fn step(&mut self, history: &History) -> Option<Reply> {
        let (index, budget) = (history.lookups(self.archived), Budget::default());
        while let Some((nth, ticket)) = self.left.pop() {
            if let Ok(Some(found)) = index.arrival(ticket) {
                self.arrivals[nth] = Arrival::of(&found.record).unwrap_or(Arrival::Archived);
            }
            budget.count_lookup();
            if budget.is_spent() {
                return None;
            }
        }
        let (final_height, arrivals) = (self.final_height, mem::take(&mut self.arrivals));
        Some(Reply::Bulk(BulkReply::Progress { final_height, rebuilds: self.rebuilds, arrivals }))
    }
}
