//! The operator, who amends the roster in the middle of the storm, and an impostor who tries to.
//!
//! Each change is sent to any main member, again and again, until one confirms it. Meanwhile earlier
//! ones are replayed, forged ones are sent, and a rival that the operator also signed may race it.

use std::{collections::VecDeque, sync::Arc};

use kedge_ledger::{
    Amendment, AmendmentError, Clause, Edition, Grounds, NodeId, Policy, Roster, RosterEvidence,
    Seat, Signed, SpareId, testing::location,
};
use kedge_service::{Failure, Refusal, Reply, Request, RequestId};

use super::{
    agenda::{Time, millis},
    bank,
    coverage::{Injected, Path},
    dice::Dice,
    oracle::{Check, broken},
    plan::{Growth, Plan},
    world::{Response, World},
};

pub(super) struct Operator {
    /// What is left to do, the first of which may be under way.
    todo: VecDeque<Growth>,
    pending: Option<Signed<Amendment>>,
    /// All that has been signed, whether or not it was made.
    signed: Vec<Signed<Amendment>>,
    asked: Option<RequestId>,
    leader: Seat,
    next_at: Time,
    policy: Policy,
    dice: Dice,
}

impl Operator {
    pub(super) fn new(plan: &Plan, mut dice: Dice) -> Self {
        let mut todo = VecDeque::from_iter(plan.growth.iter().copied());
        let mut next_at = dice.up_to(plan.storm / 2);
        // The shortest retention leaves the rest to each member's own setting.
        if plan.keepers < kedge_ledger::SEATS {
            todo.push_front(Growth::Retention(1));
            next_at = Time::ZERO;
        }
        Self {
            todo,
            pending: None,
            signed: Vec::new(),
            asked: None,
            leader: Seat::ALL[0],
            next_at,
            policy: plan.policy(),
            dice,
        }
    }

    pub(super) fn begin(&mut self, now: Time, growth: Growth) {
        self.todo.push_back(growth);
        self.next_at = now;
    }

    /// Puts `growth` ahead of all that is planned, none of which may be under way.
    #[cfg(test)]
    pub(super) fn begin_with(&mut self, now: Time, growth: Growth) {
        self.todo.push_front(growth);
        self.next_at = now;
    }

    pub(super) fn unfinished(&self) -> Option<Growth> {
        self.todo.front().copied()
    }

    pub(super) fn next_at(&self) -> Time {
        if self.todo.is_empty() || self.asked.is_some() { Time::MAX } else { self.next_at }
    }

    pub(super) fn step(&mut self, world: &mut World) {
        let Some(growth) = self.unfinished().filter(|_| self.next_at() <= world.now) else {
            return;
        };
        let Some(pending) = self.pending.clone() else { return self.prepare(world, growth) };
        if self.dice.percent(30) {
            let (mischief, name) = self.mischief(world, &pending);
            world.faults.count(name);
            world.ask(NodeId::Main(self.leader), Request::Amend(mischief.into()));
        }
        if self.dice.percent(30) {
            let node = self.dice.pick(&world.nodes());
            world.ask(node, Request::Roster);
        }
        self.asked = Some(world.ask(NodeId::Main(self.leader), Request::Amend(pending.into())));
    }

    pub(super) fn handle(
        &mut self,
        world: &mut World,
        id: RequestId,
        response: &Response,
    ) -> Check {
        if self.asked.take_if(|asked| *asked == id).is_none() {
            return Ok(());
        }
        self.next_at = world.now + self.dice.millis(1..100);
        match response {
            Some(Ok(Reply::Roster(evidence))) => self.finish(world, evidence.clone()),
            // The rival has won, so the change is signed again for the edition after.
            Some(Err(Failure::Refused(Refusal::Amendment(AmendmentError::Taken)))) => {
                let Some(Signed { mut body, .. }) = self.pending.take() else { return Ok(()) };
                world.paths.count(Path::AmendmentsOvertaken);
                body.edition = body.edition.next();
                if let Some((node, _)) = body.clause.new_key() {
                    body.clause = new_key(world, node, body.edition);
                }
                self.pending = Some(self.sign(world, body));
            }
            Some(Err(Failure::Refused(Refusal::NotLeader(seat)))) => self.leader = *seat,
            Some(Err(Failure::Refused(refusal))) if refusal.retry_after().is_none() => {
                broken!("contract", "{:?} is refused for good: {refusal}", self.pending)
            }
            _ => self.leader = self.leader.next(),
        }
        Ok(())
    }

    /// New nodes start before they are admitted, or some time after.
    fn prepare(&mut self, world: &mut World, growth: Growth) {
        let (keys, roster) = (world.fixture.keys, world.roster.clone());
        let clause = match growth {
            Growth::Shard => keys.next_committee(&roster),
            Growth::Verifier => keys.next_verifier(&roster),
            Growth::Relocation => self.relocation(&roster),
            Growth::Spare => {
                Clause::Spare(keys.spare(SpareId(roster.spares().len() as u16), None).into())
            }
            Growth::Currency => Clause::Currency(bank::euros()),
            Growth::Retention(blocks) => Clause::Retention(blocks),
            Growth::Debts => Clause::Debts,
            Growth::Level(level) => Clause::Level(level),
            Growth::Policy => Clause::Policy(self.policy),
            #[cfg(test)]
            Growth::Key(node) => new_key(world, node, roster.edition().next()),
            #[cfg(test)]
            Growth::Strike => Clause::Strike(roster.main_keys()),
        };
        for (node, _) in clause.locations() {
            let delay = self.dice.pick(&[20, 20, 1000]);
            world.add_machine(node, self.dice.millis(0..delay));
        }
        self.pending =
            Some(self.sign(world, Amendment { edition: roster.edition().next(), clause }));
        self.next_at = world.now + self.dice.millis(0..600);
    }

    fn finish(&mut self, world: &mut World, evidence: Arc<RosterEvidence>) {
        let (Some(growth), Some(made)) = (self.todo.pop_front(), self.pending.take()) else {
            return;
        };
        match growth {
            Growth::Shard => world.faults.count(Injected::ShardAdmitted),
            Growth::Verifier => world.faults.count(Injected::VerifierAdmitted),
            Growth::Relocation => world.faults.count(Injected::NodeRelocated),
            #[cfg(test)]
            Growth::Key(_) | Growth::Strike => {}
            Growth::Retention(_)
            | Growth::Debts
            | Growth::Spare
            | Growth::Currency
            | Growth::Level(_)
            | Growth::Policy => {}
        }
        if let Clause::Relocation(node, _) = made.body.clause {
            world.machine(node).relocated_in = made.body.edition;
        }
        world.roster = evidence.roster.clone();
        world.roster_evidence = Some(evidence);
        self.next_at += millis(self.dice.pick(&[0, 100, 700]));
    }

    fn mischief(
        &mut self,
        world: &mut World,
        pending: &Signed<Amendment>,
    ) -> (Signed<Amendment>, Injected) {
        let (keys, edition) = (world.fixture.keys, pending.body.edition);
        let other = Amendment { edition, clause: self.relocation(&world.roster) };
        match self.dice.within(0..5) {
            0 => (world.fixture.sign(other, &keys.main(self.leader)), Injected::AmendmentForged),
            1 => (Signed { body: other, ..pending.clone() }, Injected::AmendmentForged),
            2 => (self.sign(world, other), Injected::AmendmentRival),
            _ => (self.dice.pick(&self.signed), Injected::AmendmentReplayed),
        }
    }

    fn relocation(&mut self, roster: &Roster) -> Clause {
        let node = self.dice.pick(&Vec::from_iter(roster.nodes()));
        Clause::Relocation(node, location(node, self.dice.within(1..60_000) as u16))
    }

    fn sign(&mut self, world: &mut World, amendment: Amendment) -> Signed<Amendment> {
        world.oracle.signed(amendment.clone());
        let signed = world.fixture.sign(amendment, &world.fixture.keys.operator());
        self.signed.push(signed.clone());
        signed
    }
}

/// The operator of a storm gives keys as a rebuild does, whatever the old machines are doing.
fn new_key(world: &World, node: NodeId, edition: Edition) -> Clause {
    world.roster.key_clause(node, world.fixture.mandate(node, edition), Grounds::LastResort)
}
