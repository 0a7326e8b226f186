//! What shows that a bucket is really meant to come to this shard.
//!
//! Accounts are known to be false only once the last has come, and a leader can invent a whole
//! hand-over. So it may stage many only with something that it cannot forge, and that also says
//! how large the bucket is.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    BucketSize, Enrolment, Genesis, HandOver, Input, MAJORITY, MoveOrder, ShardId, Shipment,
    Signed, check_inputs,
};

/// Evidence that some buckets are due at a shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Warrant {
    /// The operator's order, for a copy that is made ahead.
    Order(Arc<MoveOrder>),
    /// The anchored hand-overs.
    Bundle(Arc<Shipment>),
    /// Either of those, for one bucket of a known size.
    Sized(Arc<Measured>),
}

/// A warrant, with the word of three members of its bucket's source on how large that is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Measured {
    #[borsh(deserialize_with = "read_unsized")]
    pub(crate) due: Warrant,
    pub(crate) source: ShardId,
    /// The source's keys, unless they are those of the genesis.
    pub(crate) enrolment: Option<Enrolment>,
    pub(crate) sizes: [Signed<BucketSize>; MAJORITY],
}

/// Warrants within warrants could otherwise overflow the stack.
fn read_unsized(reader: &mut impl io::Read) -> io::Result<Warrant> {
    match u8::deserialize_reader(reader)? {
        0 => BorshDeserialize::deserialize_reader(reader).map(Warrant::Order),
        1 => BorshDeserialize::deserialize_reader(reader).map(Warrant::Bundle),
        _ => Err(io::Error::other("a size is given for neither an order nor a bundle")),
    }
}

impl Measured {
    fn is_genuine(&self, genesis: &Genesis) -> bool {
        let keys = match &self.enrolment {
            Some(it) => it.check(genesis, self.source).ok().map(|()| it.keys),
            None => genesis.registry.committee(self.source).copied(),
        };
        let has_signed = |key: &_| {
            let mut own = self.sizes.iter().filter(|it| it.signer == *key);
            own.any(|it| it.signer.signed(genesis.id(), &it.body, it.signature))
        };
        keys.is_some_and(|keys| keys.0.into_iter().filter(has_signed).count() == MAJORITY)
            && self.due.is_genuine(genesis)
    }
}

impl Warrant {
    pub(crate) fn is_genuine(&self, genesis: &Genesis) -> bool {
        let input = match self.clone() {
            Self::Order(order) => Input::Move(order),
            Self::Bundle(shipment) => Input::Bundle(shipment),
            Self::Sized(measured) => return measured.is_genuine(genesis),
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
            Self::Sized(measured) => {
                let mut stays = measured.sizes.iter().map(|it| (it.body.bucket, it.body.epoch));
                stays.all(|it| it == (hand_over.bucket, hand_over.epoch))
                    && measured.due.covers(shard, hand_over)
            }
        }
    }

    /// The most room that its bucket can need, if it says. One of three members is honest.
    pub(crate) fn capacity(&self) -> Option<u64> {
        let Self::Sized(measured) = self else { return None };
        measured.sizes.iter().map(|it| it.body.capacity).min()
    }
}
