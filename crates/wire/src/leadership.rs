//! The facts from which a committee chooses the member that should lead it.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::Headroom;
use kedge_ledger::{SEATS, Seat, ShardId, Timestamp, at_most};

use crate::limits::MAX_ITEMS;

/// A shard's committee, or with `None` the main shard's.
pub type CommitteeId = Option<ShardId>;

/// How a member finds out which other committees and verifiers it hears, and how far away they are.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Reach {
    /// To the leader: it may not be hearing these.
    Doubts(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<CommitteeId>),
    /// From a member of another committee.
    Ping {
        /// The sender's monotonic clock.
        sent_at_us: u64,
    },
    /// The answer.
    Pong {
        /// As in the ping.
        sent_at_us: u64,
        /// What the sender is to its committee.
        office: Office,
        /// Whether its machine is slow, so that others should verify in its place.
        is_spared: bool,
    },
}

/// What a member is to its own committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Office {
    /// It has no committee or follows no leader, so to hear it is not to hear a committee.
    Stray,
    /// It hears a leader and stores its entries, so it can answer in its place.
    Follower,
    /// It leads.
    Leader,
}

/// How members measure their round trips, and tell each other about themselves.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Probe {
    /// Asks for a reply at once.
    Request {
        /// The sender's monotonic clock.
        sent_at_us: u64,
        /// What the sender has to tell.
        news: Box<News>,
    },
    /// Answers a request, from a member of an earlier build that has yet to learn the ledger's level.
    Reply {
        /// As in the request.
        sent_at_us: u64,
    },
    /// Answers a request.
    Readings {
        /// As in the request.
        sent_at_us: u64,
        /// What the sender's machine says.
        readings: Readings,
    },
}

/// What one machine tells its colleagues of its clock and its settings.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Readings {
    /// Its wall clock.
    pub time: Timestamp,
    /// Its setting for how long an idempotency key is honoured. It counts only while the roster has no policy.
    pub key_window_hours: u32,
    /// Its setting for how many blocks are kept. With 0, all are.
    pub retention_blocks: u64,
    /// Whether it is still fetching or indexing history, and so may not answer for keys.
    pub lacks_history: bool,
    /// Whether it has an object store. That too counts only while the roster has no policy.
    pub has_store: bool,
}

/// What one member tells another in each round of probes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct News {
    /// The sender's own report.
    pub report: Report,
    /// The reports of colleagues to which the addressee has no link.
    #[borsh(deserialize_with = "at_most::<SEATS, _>")]
    pub relayed: Vec<(Seat, Report)>,
    /// Committees that the addressee should ping too, so that their reports compare.
    #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
    pub doubts: Vec<CommitteeId>,
    /// Whether the sender leads and is weighing a transfer, so that all should probe more often.
    pub is_urgent: bool,
}

/// What a member says of itself. A false report can move the lead or a proof, and do nothing else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The facts that rarely change, and are sent at once when they do.
    pub condition: Condition,
    /// The room of each colleague that [stores entries](Condition::stores_entries), and that answers its probes.
    pub links: [Option<Headroom>; SEATS],
    /// The last block that it has executed.
    pub executed: u64,
    /// If it cannot serve yet, the block that a colleague must have executed to serve sooner.
    pub outrun_at: Option<u64>,
    /// What it would add to an acknowledgement. There is none if it could not serve at once.
    pub cost_us: Option<u32>,
    /// Its round trip to the main shard's leader.
    pub main_round_trip_us: u32,
    /// How its cost has compared with its followers' costs, if it leads.
    pub pace: Pace,
}

/// The state of a member's process, disk and outside links, and what the operator wants of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Condition {
    /// It has been asked to stop.
    pub is_stopping: bool,
    /// Its state lacks something that is final.
    pub is_halted: bool,
    /// It counts towards a commit: it has rejoined, its seat is active, and its log has not hung.
    pub stores_entries: bool,
    /// Its network or processor has lately been much slower than its colleagues'.
    pub lags: bool,
    /// How much of its disk it has left.
    pub headroom: Headroom,
    /// The other committees that do not answer it.
    pub unheard: Unheard,
    /// The nearby colleague by way of which it would like its entries.
    pub feeder: Option<Seat>,
    /// What the operator has last asked of it.
    pub wish: Wish,
    /// Its priority as a leader.
    pub priority: u8,
    /// A fault has lately cost it the lead, so its priority should not bring that back.
    pub is_on_probation: bool,
}

/// How much of the ledger a member has pinged in vain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unheard {
    /// Whether the main shard is among the `committees`.
    pub main: bool,
    /// The number of committees of which it hears neither the leader nor a follower.
    pub committees: u16,
    /// Whether there is a committee whose leader it does not hear.
    pub leaders: bool,
    /// The number of nodes that it does not hear, in committees whose leader it or a colleague misses.
    pub nodes: u16,
    /// Whether it hears too few verifiers to have a proof accepted.
    pub verifiers: bool,
}

/// How much the operator wants a member to lead, from least to most.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Wish {
    /// It has just been told to pass the lead to any other.
    Resigning,
    /// It is drained, or its certificate has expired.
    Drained,
    /// The operator has said nothing.
    #[default]
    Willing,
    /// It leads because the operator named it.
    Named,
    /// The operator has just named it.
    Claiming,
}

/// How a leader's cost compares with its followers'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Pace {
    /// It is not far above theirs.
    #[default]
    Usual,
    /// It is, but that may be a hiccup, or the work of leading.
    Suspect,
    /// Its machine is slow.
    Slow,
}
