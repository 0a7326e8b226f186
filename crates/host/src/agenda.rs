//! Which parts of a shard's member a turn must look at.
//!
//! A busy member has about a thousand turns a second. Most carry only the log's traffic or reads, and
//! finding that nothing else is due would cost more than those do. So the member's machines and the
//! replica's chores are each looked at only after an event that may concern them, or at their deadline.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_service::{Bulk, Request};
use kedge_shard::Action;
use kedge_wire::{Message, ToShard};

use crate::job::{DiskOutcome, Outcome};

/// Deadlines leave out time-outs that need not be exact, and chores follow the log's growth, which is no
/// event for them. So any turn looks at a part that has been left for this long.
const LONGEST_NEGLECT: Duration = Duration::from_millis(25);

/// What an event may have made due, besides the committee, the log, reads and lookups of keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Concern {
    Nothing,
    /// Applying, proving and leading.
    Member,
    /// The choice of a leader, history, checkpoints and the object store.
    Chores,
    Everything,
}

#[derive(Default)]
pub(crate) struct Agenda {
    pub(crate) member: Item,
    pub(crate) chores: Item,
}

#[derive(Default)]
pub(crate) struct Item {
    /// There must be a turn by then.
    pub(crate) deadline: Moment,
    due_at: Moment,
}

impl Item {
    pub(crate) fn is_due(&self, now: Moment) -> bool {
        self.due_at <= now
    }

    pub(crate) fn note_done(&mut self, now: Moment, deadline: Moment) {
        (self.deadline, self.due_at) = (deadline, deadline.min(now + LONGEST_NEGLECT));
    }
}

impl Agenda {
    pub(crate) fn note(&mut self, concern: Concern) {
        if matches!(concern, Concern::Member | Concern::Everything) {
            self.member = Item::default();
        }
        if matches!(concern, Concern::Chores | Concern::Everything) {
            self.chores = Item::default();
        }
    }
}

impl Concern {
    /// Whatever follows from a committee's message shows in its notices or its outlook.
    pub(crate) fn of_message(message: &Message) -> Self {
        match message {
            Message::Committee(_) | Message::Relayed(_) => Self::Nothing,
            Message::Probe(_) => Self::Chores,
            Message::Shard(ToShard::Pull(_) | ToShard::Receipts(_) | ToShard::FullPulse(_)) => {
                Self::Member
            }
            _ => Self::Everything,
        }
    }

    pub(crate) fn of_request(request: &Request) -> Self {
        match request {
            Request::Submit(_)
            | Request::Bulk(Bulk::Watch { .. } | Bulk::Credits { waits: true, .. }) => Self::Member,
            Request::Account(_)
            | Request::Keys(_)
            | Request::Catalog(_)
            | Request::Query(_)
            | Request::Probes(_)
            | Request::Bulk(Bulk::Accounts(_) | Bulk::Credits { .. }) => Self::Nothing,
            _ => Self::Everything,
        }
    }

    pub(crate) fn of_outcome(outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Disk(DiskOutcome::Written(Ok(_))) | Outcome::LookedUp(_) => Self::Nothing,
            Outcome::Checked(_) => Self::Member,
            Outcome::Queried(..) => Self::Chores,
            _ => Self::Everything,
        }
    }

    pub(crate) fn of_action(action: &Action) -> Self {
        match action {
            Action::Answer(..) | Action::Check(_) | Action::Send(_, Message::Shard(_)) => {
                Self::Nothing
            }
            _ => Self::Chores,
        }
    }
}
