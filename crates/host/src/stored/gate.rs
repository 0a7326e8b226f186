//! Holding a candidate back until its block is stored or deposited, so that what is final outlasts
//! its committee.
//!
//! From level 4 no clock opens the gate: a candidate that is overdue only has this member deposit its
//! block. Below that there are no deposits, so after one wait in vain nothing waits until all blocks
//! are stored again.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::NodeId;
use kedge_service::Counter;
use kedge_shard::Chain;
use kedge_wire::{Message, ToMain};

use crate::effect::Outlet;

/// The most messages that are held. There is one for each block and receiver. Any more are dropped,
/// since a candidate is repeated while it is not anchored.
const MAX_HELD: usize = 1024;

pub(crate) struct Gate {
    patience: Duration,
    may_give_up: bool,
    has_given_up: bool,
    /// This member has stored or deposited the sealed blocks up to here, unless they were final by then.
    secured: u64,
    /// The same by the leader's word, which the next leader takes back.
    told: u64,
    /// The newest block whose candidate has waited for all of the patience.
    overdue: u64,
    /// Each with its block, and when its wait ends.
    held: VecDeque<(u64, Moment, NodeId, Message)>,
}

impl Gate {
    pub(super) fn new(patience: Duration) -> Self {
        let (has_given_up, secured, told, overdue, held) = Default::default();
        Self { patience, may_give_up: true, has_given_up, secured, told, overdue, held }
    }

    /// From now on, a candidate waits for as long as it takes, and is overdue after `patience`.
    pub(super) fn never_give_up(&mut self, patience: Duration) {
        (self.patience, self.may_give_up, self.has_given_up) = (patience, false, false);
    }

    pub(super) fn stored(&self) -> u64 {
        self.secured.max(self.told)
    }

    pub(super) fn overdue(&self) -> u64 {
        self.overdue
    }

    pub(super) fn handle_stored(&mut self, through: u64) {
        self.secured = self.secured.max(through);
    }

    pub(super) fn handle_told(&mut self, through: u64) {
        self.told = through;
    }

    /// Sends `message`, now or soon.
    pub(crate) fn send(&mut self, outlet: &mut Outlet, to: NodeId, message: Message) {
        if let Message::Main(ToMain::Candidate(candidate)) = &message
            && let height = candidate.header.height().0
            && height > self.stored()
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

    pub(super) fn advance(&mut self, outlet: &mut Outlet, chain: &Chain) {
        // A wait that can be given up runs its course, so that it is this member's last.
        let anchored = if self.may_give_up { 0 } else { chain.finality().height.0 };
        let free = self.stored().max(anchored);
        self.has_given_up &= self.stored() < chain.sealed().0;
        let late = self.held.iter().filter(|it| it.0 > free && it.1 <= outlet.now.moment);
        if let Some(height) = late.map(|it| it.0).max() {
            if self.may_give_up {
                self.has_given_up = true;
                outlet.counters.count(Counter::StoreWaitsGivenUp);
            } else {
                self.overdue = self.overdue.max(height);
            }
        }
        for (height, until, to, message) in std::mem::take(&mut self.held) {
            if self.has_given_up || height <= free {
                outlet.send(to, message);
            } else {
                self.held.push_back((height, until, to, message));
            }
        }
    }

    pub(crate) fn deadline(&self) -> Option<Moment> {
        self.held.iter().find(|it| it.0 > self.overdue).map(|it| it.1)
    }
}
