//! A client who holds every key and token, and sends a whole ledger whatever some bytes tell it to.
//!
//! Its requests are well formed and validly signed, so they get past the decoders to the code that
//! trusts them. Each goes through the gateway's conversions and its check of signatures. Nothing else
//! goes wrong, and then:
//!
//! - no node may panic, stop or spin;
//! - every request must be answered, and every answer must convert to a message and back;
//! - all that was acknowledged must be proved and anchored;
//! - the oracle must find every answer true, and the supply whole at every anchored height.
//!
//! Another ledger, under honest load, has [a traitor](traitor) among its nodes. Once that falls silent,
//! every node must become healthy and every payment complete, and the oracle judges as before.

mod choices;
mod kinds;
mod requests;
mod traitor;

use std::time::Duration;

use kedge_api::{Error, proto};
use kedge_host::Event;
use kedge_ledger::{Amount, Genesis, Height, Input, Limits, check_inputs};
use kedge_service::{Reply, Request};
use prost::Message;

#[cfg(test)]
pub(super) use self::requests::NAMES;
use self::{choices::Choices, requests::Attacker, traitor::Traitor};
pub(super) use self::{kinds::Kind, traitor::Overheard};
use super::{
    agenda::{millis, seconds},
    coverage::Injected,
    dice::Dice,
    oracle::{Check, require},
    plan::{Growth, Plan},
    report::Outcome,
    run::{PATIENCE, Run},
    world::{Committee, Notice, Response, Soundness, Stop},
};

/// How many bytes a seed stands for. They make two or three hundred requests.
const SEED_BYTES: usize = 4096;
/// The pauses between two requests, in milliseconds. Most requests overlap with the one before.
const PAUSES_MS: [u64; 16] = [0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 3, 5, 10, 30, 100, 400];
/// A ledger has settled once no shard has sealed a block for this long.
const SETTLED: Duration = seconds(3);

/// A request as a gateway receives it.
enum Call {
    Submit(proto::Submission),
    Ask(proto::Question),
}

/// The bytes that `seed` stands for.
pub(super) fn script(seed: u64) -> Vec<u8> {
    let mut dice = Dice::new(seed);
    (0..SEED_BYTES).map(|_| dice.any() as u8).collect()
}

/// Any bytes are a script. The first two choose the ledger's shape and its limits.
pub(super) fn play(script: &[u8], is_traced: bool) -> Outcome {
    let mut choices = Choices::new(script);
    let plan = plan(&mut choices);
    let mut attacker = Attacker::new(&plan.setup, choices);
    let mut run = Run::new(plan, is_traced);
    run.world.oracle.has_stray_moves = true;
    run.world.watch_archives();
    let result = run.attack(&mut attacker);
    run.conclude(result)
}

/// The storm of `seed` has its load, its moves and its growth, and a traitor in place of its faults.
pub(super) fn betray(seed: u64, script: &[u8], is_traced: bool) -> Outcome {
    let plan = Plan { faults: Vec::new(), ..Plan::draw(seed) };
    let mut run = Run::new(plan, is_traced);
    run.world.watch_archives();
    let mut traitor = Traitor::new(&run.world, Choices::new(script));
    run.world.traitor = Some(traitor.node);
    let result = run.harbour(&mut traitor);
    run.conclude(result)
}

/// A storm's plan, without the storm.
fn plan(choices: &mut Choices) -> Plan {
    let mut plan = Plan::draw(choices.byte().into());
    (plan.faults, plan.growth, plan.move_gap) = (Vec::new(), Vec::new(), None);
    let variant = choices.byte();
    if variant & 1 != 0 {
        plan.setup.limits = Limits::default();
    }
    if variant & 2 != 0 {
        let others: u64 = plan.setup.balances[1..].iter().map(|(_, balance)| balance.0).sum();
        plan.setup.balances[0].1 = Amount(u64::MAX - others);
    }
    if variant % 32 >= 28 {
        plan.growth.push(Growth::Shard);
    }
    plan
}

impl Run {
    fn attack(&mut self, attacker: &mut Attacker) -> Check {
        self.wait_for(|run| {
            let mut shards = run.world.shards().into_iter().map(Committee::Shard);
            shards.any(|it| run.world.leader(it).is_none()).then(|| "no leader".into())
        })?;
        while !attacker.choices.is_spent() {
            let (node, call) = attacker.call(&mut self.world);
            match through_gateway(&self.world.fixture.genesis, call) {
                Some(request) => {
                    self.world.faults.count(Injected::Hostile(requests::name(&request)));
                    self.world.ask(node, request);
                }
                None => self.world.faults.count(Injected::RequestStoppedAtGateway),
            }
            let end = self.world.now + millis(attacker.choices.pick(&PAUSES_MS));
            let is_response = |notice: &Notice| matches!(notice, Notice::Response(..));
            while let Some(Notice::Response(_, response)) = self.run_until(end, is_response)? {
                attacker.learn(&response);
                check_way_back(response)?;
            }
        }
        self.calm()?;
        self.settle()?;
        self.audit()
    }

    /// At some point a colleague of the traitor loses its disk, and so has to ask for what it lacks.
    fn harbour(&mut self, traitor: &mut Traitor) -> Check {
        self.run_loaded(seconds(2))?;
        let seat = traitor.node.seat().map(|seat| seat.next());
        let mut unlucky = seat.and_then(|it| traitor.node.colleague(it));
        while !traitor.choices.is_spent() {
            if let Some((victim, message)) = traitor.speak(&self.world) {
                self.world.trace(victim, format_args!("is told by {} {message:?}", traitor.node));
                self.world.faults.count(Injected::Traitor(Kind::of(&message)));
                let oracle = &mut self.world.oracle;
                let whole = oracle.burns.preloads.expand(traitor.node, victim, &message);
                oracle.sent_in_fact(traitor.node, victim, whole.as_ref().unwrap_or(&message));
                self.world.tell(victim, Event::Message { from: traitor.node, message });
            }
            if let Some(node) = unlucky.take_if(|_| traitor.choices.one_in(128))
                && self.world.may_damage(node)
            {
                self.world.stop(node, Stop::Crash)?;
                let machine = self.world.machine(node);
                machine.disk = Default::default();
                machine.soundness = Soundness::Recovering;
                self.world.start(node)?;
            }
            if !self.clients.is_loading(self.world.now) {
                self.clients.apply_load(self.world.now, self.world.now + seconds(1));
            }
            self.run_for(millis(traitor.choices.pick(&PAUSES_MS[..15])))?;
        }
        self.calm()?;
        self.audit()
    }

    /// Nobody follows the attacker's payments, so this waits until they have no more consequences.
    fn settle(&mut self) -> Check {
        let (end, mut before) = (self.world.now + PATIENCE, Vec::new());
        loop {
            let statuses = self.world.nodes().into_iter().filter_map(|it| self.world.status(it));
            let heights: Vec<(Height, Height)> =
                statuses.map(|it| (it.sealed, it.anchored)).collect();
            if heights == before && heights.iter().all(|(sealed, anchored)| sealed == anchored) {
                return Ok(());
            }
            require!(self.world.now < end, "liveness", "the blocks stay at {heights:?}");
            before = heights;
            self.run_for(SETTLED)?;
        }
    }
}

/// What the gateway would hand to its node, if anything.
fn through_gateway(genesis: &Genesis, call: Call) -> Option<Request> {
    match call {
        Call::Ask(question) => question.try_into().ok(),
        Call::Submit(submission) => {
            let checked = check_inputs(genesis, [Input::try_from(submission).ok()?]).remove(0);
            checked.sound().is_ok().then_some(Request::Submit(checked))
        }
    }
}

/// A client must be able to read whatever it is answered.
fn check_way_back(response: Response) -> Check {
    match response {
        // A node that has just been admitted may not have started. One that stops ends the run.
        None => {}
        Some(Err(failure)) => {
            let error = Error::from(failure);
            let read = Error::from(proto::Failure::from(error.clone()));
            require!(read == error, "contract", "{error:?} is read as {read:?}");
        }
        // These travel in parts, which are in the ledger's own encoding.
        Some(Ok(Reply::Snapshot(_) | Reply::Bundles(_))) => {}
        Some(Ok(reply)) => {
            let message = proto::Reply::try_from(reply);
            let fits = message.iter().all(|it| it.encoded_len() <= kedge_api::MAX_REPLY_BYTES);
            let read = message.and_then(Reply::try_from);
            require!(fits && read.is_ok(), "contract", "a reply is read as {read:?}");
        }
    }
    Ok(())
}
