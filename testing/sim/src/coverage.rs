//! What the simulator counts: the faults that it injects, and the paths that it sees taken.

use kedge_service::Counter;
use strum::Display;

use super::{
    harsh::{Decay, Trouble},
    hostile::Kind,
    nemesis::Fault,
    world::Cue,
};

/// A fault that struck, or a change that the operator made.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Injected {
    #[strum(to_string = "{0}")]
    Nemesis(Fault),
    #[strum(to_string = "trouble_{0}")]
    Trouble(Trouble),
    #[strum(to_string = "decay_{0}")]
    Decay(Decay),
    /// A hostile request that reached a node, by its kind.
    #[strum(to_string = "hostile_{0}")]
    Hostile(&'static str),
    /// A message from a stolen node.
    #[strum(to_string = "traitor_{0}")]
    Traitor(Kind),
    AmendmentForged,
    AmendmentReplayed,
    AmendmentRival,
    Attrition,
    EntryCorrupted,
    ForgedAnchor,
    ForgedArchive,
    ForgedArchiveRehashed,
    ForgedBundle,
    ForgedBundleRehashed,
    ForgedByAddedTransfer,
    ForgedByDroppedInput,
    ForgedByMinting,
    ForgedByOtherSegment,
    ForgedByStaleAccount,
    ForgedByTheft,
    ForgedCandidate,
    ForgedCheckpoint,
    ForgedCheckpointRehashed,
    ForgedDeparted,
    ForgedFinding,
    ForgedHandOver,
    ForgedMove,
    ForgedParcelRehashed,
    ForgedPayloads,
    ForgedProof,
    ForgedRoster,
    ForgedSettlement,
    ForgedSignature,
    ForgedVerdicts,
    HintMissing,
    LeadAskedFor,
    MachineLost,
    MemberDrained,
    MemberUndrained,
    MessageDelayed,
    MessageDuplicated,
    MessageLost,
    NodeRelocated,
    PowerLossWhileStarting,
    RequestStoppedAtGateway,
    ShardAdmitted,
    Siege,
    VerifierAdmitted,
}

/// A path through the system.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Path {
    /// One that the nodes count themselves.
    #[strum(to_string = "{0}")]
    Node(Counter),
    #[strum(to_string = "ambushed_after_{0}")]
    Ambush(Cue),
    AmendmentsOvertaken,
    Answers,
    AnswersCatchingUp,
    AnswersConflict,
    AnswersEarlier,
    AnswersElsewhere,
    AnswersHistoryIncomplete,
    AnswersNoMajority,
    AnswersNonceGap,
    AnswersOverloaded,
    AnswersPartlyElsewhere,
    AnswersPruned,
    AnswersRefusedOtherwise,
    AnswersUnknown,
    AnswersUsed,
    FalseEntriesSynced,
    HaltsAsAsked,
    HaltsOnDisk,
    HaltsOnDivergence,
    HeightsAudited,
    HeightsAuditedWithABucketInFlight,
    /// A deal of the market's that was done, by its subject.
    #[strum(to_string = "deals_{0}")]
    Deal(&'static str),
    HoldSlotsUsedAgain,
    HoldsExpired,
    HoldsNotEndedTwice,
    KeysCancelled,
    KeysExpired,
    KeysPaid,
    KeysReused,
    MessagesMisaddressed,
    NamesRefused,
    RecordsAdopted,
    RecordsAgainstTerms,
    RecordsBusy,
    RecordsCancelled,
    RecordsChanged,
    RecordsCredited,
    RecordsExpired,
    RecordsLent,
    RecordsOfNothingPaid,
    RecordsForwarded,
    RecordsHandedOver,
    RecordsIssued,
    RefundsCapped,
    RecordsNoFunds,
    RecordsNoPayee,
    RecordsOpened,
    RecordsPaid,
    RecordsRefunded,
    RecordsRequested,
    RecordsReturned,
    RecordsSent,
    SimulatedSeconds,
    SparesSeated,
    SplitsPaid,
    SplitsUndone,
    StartsFailed,
    /// A record of a travelling entry, by what it says.
    #[strum(to_string = "entries_{0}")]
    Entry(&'static str),
    /// A step that was done, by its kind.
    #[strum(to_string = "steps_{0}")]
    Step(&'static str),
    StepsNotAllowed,
    SubmissionsGivenUp,
    TellerBatchesUnknown,
    TellerCallsLost,
    TellerKeysRetraced,
    TellerLanesLost,
    TellerLinksCut,
    TellerRangeAnswers,
    TellerReplays,
    TellerRequestsSkipped,
    TellerTicketsAsked,
}

impl From<Counter> for Path {
    fn from(counter: Counter) -> Self {
        Self::Node(counter)
    }
}
