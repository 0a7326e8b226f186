//! What shows that a bucket is really meant to come to this shard.
//!
//! Accounts are known to be false only once the last has come, and a leader can invent a whole
//! hand-over. So it may stage many only with something that it cannot forge.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Genesis, HandOver, Input, MoveOrder, ShardId, Shipment, check_inputs};

/// Evidence that some buckets are due at a shard. It says nothing of their accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Warrant {
    /// The operator's order, for a copy that is made ahead.
    Order(Arc<MoveOrder>),
    /// The anchored hand-overs.
    Bundle(Arc<Shipment>),
}

impl Warrant {
    pub(crate) fn is_genuine(&self, genesis: &Genesis) -> bool {
        let input = match self.clone() {
            Self::Order(order) => Input::Move(order),
            Self::Bundle(shipment) => Input::Bundle(shipment),
        };
        check_inputs(genesis, [input]).iter().all(|it| it.sound().is_ok())
    }

    /// Whether it sends the bucket of `hand_over` to `shard`, for that epoch.
    pub(crate) fn covers(&self, shard: ShardId, hand_over: &HandOver) -> bool {
        match self {
            Self::Order(order) => {
                let order = &order.signed.body;
                let mut arrivals = order.buckets.iter().map(|it| (it.0, it.1.next()));
                order.destination == shard
                    && arrivals.any(|it| it == (hand_over.bucket, hand_over.epoch))
            }
            Self::Bundle(shipment) => {
                shipment.claim.destination == shard && shipment.claim.hand_overs.contains(hand_over)
            }
        }
    }
}
