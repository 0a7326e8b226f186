//! An operator who moves leads and drains members all through a storm.
//!
//! It has dice of its own, so a seed without it plays as if it did not exist. Nothing that it does is
//! undone for the calm: the ledger must finish with whichever members are left drained.

use std::time::Duration;

use kedge_service::Request;

use crate::{
    coverage::Injected,
    dice::Dice,
    world::{Committee, World},
};

pub(super) struct Steering {
    mean_gap: Duration,
    dice: Dice,
}

impl Steering {
    pub(super) fn new(mean_gap: Duration, dice: Dice) -> Self {
        Self { mean_gap, dice }
    }

    /// How long to wait before the next request.
    pub(super) fn gap(&mut self) -> Duration {
        self.dice.up_to(2 * self.mean_gap)
    }

    pub(super) fn act(&mut self, world: &mut World) {
        let node = self.dice.pick(&world.nodes());
        let leader = Committee::of(node).and_then(|it| world.leader(it)).unwrap_or(node);
        let (node, request, name) = match self.dice.within(0..6) {
            0..2 => (node, Request::TakeLead, Injected::LeadAskedFor),
            2 => (node, Request::Drain(true), Injected::MemberDrained),
            3 => (leader, Request::Drain(true), Injected::MemberDrained),
            _ => (node, Request::Drain(false), Injected::MemberUndrained),
        };
        world.faults.count(name);
        world.ask(node, request);
    }
}
