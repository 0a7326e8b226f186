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
use kedge_wire::{Deposit, Message, ToMain};

use super::{StoreOutcome, depositor::Depositor, keeper::DepositOutcome};
use crate::{effect::Outlet, kind::Kind};

/// The most messages that are held. There is one for each block and receiver. Any more are dropped,
/// since a candidate is repeated while it is not anchored.
const MAX_HELD: usize = 1024;

pub(crate) struct Gate {
    depositor: Depositor,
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
    pub(crate) fn new(kind: Kind, patience: Duration) -> Self {
        let depositor = Depositor::new(kind, patience);
        let (has_given_up, secured, told, overdue, held) = Default::default();
        Self { depositor, patience, may_give_up: true, has_given_up, secured, told, overdue, held }
    }

    /// From now on, a candidate waits for as long as it takes.
    pub(crate) fn never_give_up(&mut self) {
        let patience = self.depositor.longest_wait();
        (self.patience, self.may_give_up, self.has_given_up) = (patience, false, false);
    }

    pub(crate) fn stored(&self) -> u64 {
        self.secured.max(self.told)
    }

    pub(super) fn handle_stored(&mut self, through: u64) {
        self.secured = self.secured.max(through);
    }

    pub(crate) fn handle_told(&mut self, through: u64) {
        self.told = through;
    }

    /// Takes a main member's answer to a deposit.
    pub(crate) fn handle_answer(&mut self, from: NodeId, answer: &Deposit) {
        self.depositor.handle_answer(from, answer);
    }

    /// Takes the object that a job has made for a deposit.
    pub(crate) fn handle_packed(&mut self, outlet: &mut Outlet, outcome: StoreOutcome) {
        let StoreOutcome::Deposit(DepositOutcome::Packed(header, object)) = outcome else {
            unreachable!("a gate hands out no such job")
        };
        self.depositor.handle_packed(outlet, header, &object);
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

    /// Ends the deposits that are done, and tells whether more blocks are now safe.
    pub(crate) fn end_deposits(&mut self, outlet: &mut Outlet) -> bool {
        self.depositor.advance(outlet);
        let is_further = self.depositor.through() > self.stored();
        self.handle_stored(self.depositor.through());
        is_further
    }

    /// Lets the candidates of safe blocks go, and deposits the blocks that are late. A leader that
    /// may deposit gives the last block that it has `written` to the store.
    pub(crate) fn advance(&mut self, outlet: &mut Outlet, chain: &Chain, written: Option<u64>) {
        self.release(outlet, chain);
        match written {
            Some(written) => self.depositor.lead(outlet, chain, written),
            None => self.depositor.follow(),
        }
        // There may be no leader, or one that reaches no main member.
        self.depositor.deposit(outlet, chain, (self.stored(), self.overdue));
    }

    pub(crate) fn deadline(&self) -> Option<Moment> {
        let held = self.held.iter().find(|it| it.0 > self.overdue).map(|it| it.1);
        held.into_iter().chain(self.depositor.deadline()).min()
    }

    fn release(&mut self, outlet: &mut Outlet, chain: &Chain) {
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
}
