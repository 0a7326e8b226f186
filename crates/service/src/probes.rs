//! Many small questions about final history, in one.
//!
//! A question costs a member far more than a lookup in its index does, so refunds and reads by id share
//! questions. A **probe** finds only what is final and at hand, and is never refused. Finding nothing says
//! nothing: the asker then puts the ordinary question, which covers new blocks, moves, pruning and the
//! object store.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Height, OrderId, ScopedKey, ShardId, Ticket, at_most, formats};

use crate::{Executed, Recorded};

/// The most probes in one question.
pub const MAX_PROBES: usize = 128;

/// One thing to look for on a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Probe {
    /// What took a nonce. It can find a [`Trace::Record`].
    Order(OrderId),
    /// The same with its request. It can find a [`Trace::Transfer`].
    Transfer(OrderId),
    /// How a receipt arrived. It can find a [`Trace::Record`].
    Delivery(Ticket),
    /// The request that placed the hold with this id. It can find a [`Trace::Request`].
    Placing(OrderId),
    /// The first use of a key from a block on, as for [`FirstUses`](crate::FirstUses). It can find a
    /// [`Trace::Request`].
    FirstUse(ScopedKey, Height),
    /// Whether a fresh [`DeepLookup`](crate::DeepLookup) since a block would find a key unused, and name no
    /// earlier home. It can find [`Trace::Unused`]. This alone is about what is not final too.
    Unused(ScopedKey, (ShardId, Height)),
}

/// What a probe has found.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Trace {
    /// A record.
    Record(Recorded),
    /// A record and the request that left it. A payment by nonce belongs to none.
    Transfer(Recorded, Option<Box<Executed>>),
    /// A request.
    Request(Box<Executed>),
    /// The key has no use.
    Unused,
}

/// A question.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probes(#[borsh(deserialize_with = "at_most::<MAX_PROBES, _>")] pub Vec<Probe>);

/// Its answer, with one item for each probe, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traces(#[borsh(deserialize_with = "at_most::<MAX_PROBES, _>")] pub Vec<Option<Trace>>);

impl Probes {
    /// Whether the answer must show every acknowledged write. What is final is the same whenever it is read.
    pub fn needs_fresh_state(&self) -> bool {
        self.0.iter().any(|probe| matches!(probe, Probe::Unused(..)))
    }
}

formats!(Probes = "probes", Traces = "traces");
