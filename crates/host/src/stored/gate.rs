//! Holding a candidate back until its block is stored or deposited, so that what is final outlasts
//! its committee.
//!
//! No clock opens the gate: a candidate that is overdue only has this member deposit its block.

use std::{collections::VecDeque, sync::Arc};

use kedge_committee::Moment;
use kedge_ledger::NodeId;
use kedge_shard::{Chain, Distances};
use kedge_wire::{Message, ToMain};

use super::depositor::Depositor;
use crate::{ObjectSettings, effect::Outlet, kind::Kind};

/// The most messages that are held. There is one for each block and receiver. Any more are dropped,
/// since a candidate is repeated while it is not anchored.
const MAX_HELD: usize = 1024;

pub(crate) struct Gate {
    pub(super) depositor: Depositor,
    /// This member has stored or deposited the sealed blocks up to here, unless they were final by then.
    secured: u64,
    /// The same by the leader's word, which the next leader takes back.
    told: u64,
    /// The most that any leader has said.
    most_told: u64,
    /// The newest block whose candidate has waited for longer than a leader should take.
    overdue: u64,
    /// Each with its block, and when it is overdue.
    held: VecDeque<(u64, Moment, NodeId, Message)>,
}

impl Gate {
    pub(super) fn new(kind: Kind, settings: &ObjectSettings) -> Self {
        let (secured, told, most_told, overdue, held) = Default::default();
        Self { depositor: Depositor::new(kind, settings), secured, told, most_told, overdue, held }
    }

    pub(crate) fn set_distances(&mut self, distances: &Arc<Distances>) {
        self.depositor.distances.clone_from(distances);
    }

    pub(super) fn stored(&self) -> u64 {
        self.secured.max(self.told)
    }

    /// The blocks up to here need nothing more.
    pub(super) fn safe(&self, chain: &Chain) -> u64 {
        self.stored().max(chain.finality().height.0)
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
        {
            if let Some(held) = self.held.iter_mut().find(|it| (it.0, it.2) == (height, to)) {
                held.3 = message;
            } else if self.held.len() < MAX_HELD {
                let overdue_at = outlet.now.moment + self.depositor.longest_wait();
                self.held.push_back((height, overdue_at, to, message));
            }
            return;
        }
        outlet.send(to, message);
    }

    /// Counts the deposits that are done.
    pub(super) fn end_deposits(&mut self, outlet: &mut Outlet, chain: &Chain) {
        self.depositor.advance(outlet, self.safe(chain));
        self.handle_stored(self.depositor.through());
    }

    /// Lets the candidates of safe blocks go, and deposits the blocks that are late. A leader gives the
    /// last block that it has `written` to the store.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, chain: &Chain, written: Option<u64>) {
        self.release(outlet, self.safe(chain));
        match written {
            Some(written) => self.depositor.lead(outlet, chain, written),
            None => self.depositor.follow(),
        }
        // There may be no leader, or one that reaches no main member.
        self.depositor.deposit(outlet, chain, (self.stored(), self.overdue));
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        let held = self.held.iter().find(|it| it.0 > self.overdue).map(|it| it.1);
        held.into_iter().chain(self.depositor.deadline()).min()
    }

    fn release(&mut self, outlet: &mut Outlet, safe: u64) {
        // A leader that gets on is only behind, and the same blocks from four more would keep it so.
        if self.told > self.most_told {
            self.most_told = self.told;
            let overdue_at = outlet.now.moment + self.depositor.longest_wait();
            self.held.iter_mut().for_each(|it| it.1 = overdue_at);
        }
        let late = self.held.iter().filter(|it| it.0 > safe && it.1 <= outlet.now.moment);
        self.overdue = late.map(|it| it.0).fold(self.overdue, u64::max);
        for (height, overdue_at, to, message) in std::mem::take(&mut self.held) {
            if height <= safe {
                outlet.send(to, message);
            } else {
                self.held.push_back((height, overdue_at, to, message));
            }
        }
    }
}
