//! Holding a candidate back until its block is stored or deposited, so that what is final outlasts
//! its committee.
//!
//! It waits only so long. Once that has been in vain, nothing waits until all blocks are safe again.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::NodeId;
use kedge_service::Counter;
use kedge_wire::{Message, ToMain};

use crate::effect::Outlet;

/// The most messages that are held. There is one for each block and receiver. Any more are dropped,
/// since a candidate is repeated while it is not anchored.
const MAX_HELD: usize = 1024;

pub(crate) struct Gate {
    patience: Duration,
    /// The sealed blocks up to here are stored or deposited, or were final before their turn came.
    stored: u64,
    has_given_up: bool,
    /// Each with its block, and when its wait ends.
    held: VecDeque<(u64, Moment, NodeId, Message)>,
}

impl Gate {
    pub(super) fn new(patience: Duration) -> Self {
        Self { patience, stored: 0, has_given_up: false, held: VecDeque::new() }
    }

    pub(super) fn set_patience(&mut self, patience: Duration) {
        self.patience = patience;
    }

    pub(super) fn stored(&self) -> u64 {
        self.stored
    }

    pub(super) fn handle_stored(&mut self, through: u64) {
        self.stored = through;
    }

    /// Sends `message`, now or soon.
    pub(crate) fn send(&mut self, outlet: &mut Outlet, to: NodeId, message: Message) {
        if let Message::Main(ToMain::Candidate(candidate)) = &message
            && let height = candidate.header.height().0
            && height > self.stored
            && !self.has_given_up
        {
            if let Some(held) = self.held.iter_mut().find(|it| (it.0, it.2) == (height, to)) {
                held.3 = message;
            } else if self.held.len() < MAX_HELD {
                self.held.push_back((height, outlet.now.moment + self.patience, to, message));
            }
            return;
        }
        outlet.send(to, message);
    }

    /// `sealed` is the newest block that there is.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, sealed: u64) {
        self.has_given_up &= self.stored < sealed;
        let is_late = |it: &(u64, Moment, _, _)| it.0 > self.stored && it.1 <= outlet.now.moment;
        if self.held.iter().any(is_late) {
            self.has_given_up = true;
            outlet.counters.count(Counter::StoreWaitsGivenUp);
        }
        for (height, until, to, message) in std::mem::take(&mut self.held) {
            if self.has_given_up || height <= self.stored {
                outlet.send(to, message);
            } else {
                self.held.push_back((height, until, to, message));
            }
        }
    }

    pub(crate) fn deadline(&self) -> Option<Moment> {
        self.held.front().map(|it| it.1)
    }
}
