//! What a client has yet to do.

use kedge_ledger::{AccountId, BucketId, Checked, Input, Order, OrderId, ShardId, Ticket};
use kedge_service::{Query, Request};

/// Something that a client will not rest until it has.
#[derive(Clone, Debug)]
pub(crate) enum Errand {
    Submit {
        shard: ShardId,
        input: Checked,
        /// Whether every attempt so far was refused, so that the orders can be given up.
        may_give_up: bool,
        /// The positions of those that no shard has answered yet.
        open: Vec<usize>,
    },
    Follow(Ticket),
    Ask(ShardId, Query),
}

impl Errand {
    pub(super) fn shard(&self) -> ShardId {
        match self {
            Self::Submit { shard, .. } | Self::Ask(shard, _) => *shard,
            Self::Follow(ticket) => ticket.destination,
        }
    }

    /// The account whose home it goes to, if it is one that follows its bucket.
    pub(super) fn account(&self) -> Option<AccountId> {
        let Self::Submit { input, open, .. } = self else { return None };
        match input.as_ref() {
            Input::Orders(signed) => Some(signed.body.0[open[0]].id().payer),
            Input::Openings(signed) => Some(signed.body.0[0].account),
            _ => None,
        }
    }

    /// The buckets that it cannot finish without.
    pub(super) fn buckets(&self) -> Vec<BucketId> {
        match self {
            Self::Submit { input, .. } => match input.as_ref() {
                Input::Move(order) => order.signed.body.buckets.iter().map(|it| it.0).collect(),
                Input::Openings(it) => it.body.0.iter().map(|it| it.account.bucket()).collect(),
                _ => self.orders().map(|id| id.payer.bucket()).collect(),
            },
            Self::Ask(_, Query::Taken(id)) => vec![id.payer.bucket()],
            Self::Ask(_, Query::Departure(bucket, _)) => vec![*bucket],
            Self::Ask(..) | Self::Follow(_) => Vec::new(),
        }
    }

    pub(crate) fn orders(&self) -> impl Iterator<Item = OrderId> {
        let orders = match self {
            Self::Submit { input, .. } if let Input::Orders(it) = input.as_ref() => &it.body.0[..],
            _ => &[],
        };
        orders.iter().map(Order::id)
    }

    /// Whether it has a later nonce of one of the payers of `other`.
    pub(super) fn comes_after(&self, other: &Self) -> bool {
        self.orders().any(|id| other.orders().any(|it| it.payer == id.payer && it.nonce < id.nonce))
    }

    pub(super) fn request(&self) -> Request {
        match self {
            Self::Submit { input, .. } => Request::Submit(input.clone()),
            Self::Follow(ticket) => Request::AwaitDelivery(*ticket),
            Self::Ask(_, query) => Request::Query(query.clone()),
        }
    }

    pub(super) fn operations(&self) -> u64 {
        match self {
            Self::Submit { input, .. } => input.as_ref().size().operations,
            Self::Follow(_) | Self::Ask(..) => 1,
        }
    }

    /// An attempt may have had its effect, so there is no giving up any more.
    pub(super) fn commit(&mut self) {
        if let Self::Submit { may_give_up, .. } = self {
            *may_give_up = false;
        }
    }
}
