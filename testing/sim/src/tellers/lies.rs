//! One member of each shard lies to most tellers about its ranges of credited receipts.
//!
//! It does not lie in a watch, since a leader's word stands for a payment's own answer.

use kedge_ledger::{NodeId, SEATS, ShardId};
use kedge_service::{Bulk, BulkReply, CreditedRange, Reply, Request};

use super::Process;
use crate::world::Response;

/// More than any simulated ledger has.
const SHARDS: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum Lie {
    AllCredited,
    NoneArrived,
}

impl Lie {
    /// What `node` tells the teller `process` in answer to `request`, unless that is the truth.
    pub(super) fn of(process: Process, node: NodeId, request: &Request) -> Option<Self> {
        let is_read = matches!(request, Request::Bulk(Bulk::Credits { waits: false, .. }));
        let is_liar = node.seat()?.get() == process % SEATS as u64;
        let lie = [None, Some(Self::AllCredited), Some(Self::NoneArrived)][process as usize % 3];
        lie.filter(|_| is_read && is_liar)
    }

    pub(super) fn told_in_place_of(self, truth: &Response) -> Response {
        let mut response = truth.clone();
        if let Some(Ok(Reply::Bulk(BulkReply::Credits(report)))) = &mut response {
            let end = match self {
                Self::AllCredited => u64::MAX,
                Self::NoneArrived => 0,
            };
            let range =
                |source| CreditedRange { source, sequences: 0..end, exceptions: Vec::new() };
            report.ranges = ShardId::first(SHARDS).map(range).collect();
        }
        response
    }
}
