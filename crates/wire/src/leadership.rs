//! Messages by which a committee finds the member that should lead it.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{NodeId, at_most};

use crate::limits::MAX_ITEMS;

/// How a committee finds out whether its leader has lost links that a colleague still has.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Reach {
    /// To the leader: it may not be hearing these.
    Doubts(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<NodeId>),
    /// From the leader: ping these.
    Try(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<NodeId>),
    /// From another committee.
    Ping,
    /// The answer.
    Pong,
    /// To the leader: this one has answered the sender.
    Heard(NodeId),
}

/// How members measure their round trips, and tell each other how well they would lead.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Probe {
    /// Asks for a reply at once.
    Request {
        /// The sender's monotonic clock.
        sent_at_us: u64,
        /// What the sender says of itself.
        report: Report,
    },
    /// Answers a request.
    Reply {
        /// As in the request.
        sent_at_us: u64,
    },
}

/// How well a member would lead. A false one can move the lead, and do nothing else.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// What it would add to an acknowledgement. There is none if it could not serve at once.
    pub cost_us: Option<u32>,
    /// How much it is wanted as the leader.
    pub rank: Rank,
    /// Whether it leads, and suspects that it is slow.
    pub is_slow_leader: bool,
    /// Whether it leads and is weighing a transfer, so that all should probe more often.
    pub is_in_doubt: bool,
}

/// How much a member is wanted as the leader, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Rank {
    /// It is drained, or about to stop.
    Unwilling,
    /// It has lately had to give up the lead.
    BackingOff,
    /// It has this priority in its settings.
    Priority(u8),
    /// It leads because the operator named it.
    Named,
    /// The operator has just named it.
    Claiming,
}
