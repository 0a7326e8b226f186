//! One run, from its first start to its verdict.
//!
//! 1. A **storm** of faults, under load.
//! 2. Sometimes a **siege**: one shard stays without a majority, and the others must finish all that
//!    they can do without it.
//! 3. A **calm**, in which every payment must complete and every member must become healthy.
//! 4. Sometimes **attrition**: two members of every committee die, and the rest must manage alone.
//! 5. Sometimes a **divergence**: one member is fed a false entry, and must rebuild itself.
//! 6. An **audit**, after which the oracle judges the whole history.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_ledger::{
    Founding, Level, MAJORITY, NodeId, Record, SEATS, ShardId, Stay, StayEnd, Ticket,
    testing::account,
};
use kedge_service::{Counter, Failure, Outlook, Readiness, Request, RequestId};

use super::{
    agenda::{Time, millis, seconds},
    bank::Bank,
    clients::Clients,
    coverage::{Injected, Path},
    dice::Dice,
    nemesis::Nemesis,
    operator::Operator,
    oracle::{Check, broken, require},
    plan::{Growth, Plan},
    report::Outcome,
    tellers::Tellers,
    world::{Committee, Cue, Notice, Response, Soundness, Stop, World},
};

/// How long the ledger gets, with nothing wrong, for whatever is awaited of it.
pub(super) const PATIENCE: Duration = seconds(90);
/// How often what is awaited is looked for.
const GLANCE: Duration = millis(50);
/// How long a shard without a majority may take to notice that, and then to refuse a write.
const REFUSAL_TIME: Duration = seconds(2);

pub(super) struct Run {
    pub(super) world: World,
    pub(super) clients: Clients,
    pub(super) tellers: Tellers,
    pub(super) bank: Bank,
    pub(super) operator: Operator,
    pub(super) dice: Dice,
    pub(super) nemesis: Nemesis,
    pub(super) plan: Plan,
    storms_begun: usize,
}

impl Run {
    pub(super) fn new(mut plan: Plan, is_traced: bool) -> Self {
        plan.setup.founding =
            plan.setup.founding.map(|it| Founding { policy: plan.policy(), ..it });
        let (other_dice, is_traced) =
            (from_environment("KEDGE_DICE"), is_traced || from_environment("KEDGE_TRACE") > 0);
        let mut dice = Dice::new(!plan.setup.seed ^ other_dice.rotate_right(16));
        let world = World::new(&plan, dice.split(), is_traced);
        if is_traced {
            eprintln!("{plan:?}");
        }
        let clients = Clients::new(&plan, &world, dice.split());
        let nemesis = Nemesis::new(&plan, dice.split());
        let operator = Operator::new(&plan, Dice::new(plan.setup.seed.rotate_right(1)));
        let tellers = Tellers::new(Dice::new(plan.setup.seed.rotate_right(19)));
        let bank = Bank::new(Dice::new(plan.setup.seed.rotate_right(29)));
        Self { world, clients, tellers, bank, operator, nemesis, dice, plan, storms_begun: 0 }
    }

    pub(super) fn play(mut self) -> Outcome {
        self.world.watch_archives();
        let result = self.play_phases();
        self.conclude(result)
    }

    pub(super) fn conclude(self, result: Check) -> Outcome {
        let mut world = self.world;
        world.nodes().into_iter().for_each(|node| world.collect_counters(node));
        world.paths.add(Path::SimulatedSeconds, world.now.as_secs());
        let failure = result.err().map(|violation| format!("at {:.3?}, {violation}", world.now));
        Outcome { failure, digest: world.digest, faults: world.faults, paths: world.paths }
    }

    /// Ends every fault, and waits until all payments are complete and all members healthy.
    pub(super) fn calm(&mut self) -> Check {
        self.world.trace("the calm", format_args!("begins"));
        self.nemesis.relent(&mut self.world)?;
        self.wait_for(|run| run.unfinished())
    }

    /// Random payments and reads go on for this long.
    pub(super) fn run_loaded(&mut self, length: Duration) -> Check {
        self.clients.apply_load(self.world.now, self.world.now + length);
        self.run_for(length)
    }

    /// The plan's faults strike for this long, under load.
    pub(super) fn storm(&mut self, length: Duration) -> Check {
        self.storms_begun += 1;
        if self.plan.upgrade_storm == Some(self.storms_begun) {
            let at = self.world.now + self.dice.up_to(length / 2);
            self.operator.begin(at, Growth::Level(Level::highest()));
            self.operator.begin(at, Growth::Policy);
        }
        self.nemesis.begin(self.world.now);
        match self.plan.harshness.clone() {
            Some(harshness) => self.harsh_storm(length, &harshness.troubles),
            None => self.run_loaded(length),
        }
    }

    pub(super) fn run_for(&mut self, length: Duration) -> Check {
        self.run_until(self.world.now + length, |_| false).map(drop)
    }

    /// Runs until `end`, or else until the very instant of a notice that is `wanted`.
    pub(super) fn run_until(
        &mut self,
        end: Time,
        mut wanted: impl FnMut(&Notice) -> bool,
    ) -> Check<Option<Notice>> {
        let Self { world, clients, tellers, bank, operator, nemesis, .. } = self;
        loop {
            while let Some(notice) = world.notices.pop_front() {
                match &notice {
                    Notice::Response(id, response) => {
                        operator.handle(world, *id, response)?;
                        clients.handle(world, *id, response)?;
                        tellers.handle(world.now, *id, response);
                        bank.handle(world, *id, response);
                    }
                    &Notice::Cue(cue, node) => nemesis.handle_cue(world, cue, node)?,
                }
                if wanted(&notice) {
                    return Ok(Some(notice));
                }
            }
            let next = [world.next_at(), clients.next_at(), nemesis.next_at(), operator.next_at()];
            world.now =
                next.into_iter().fold(end.min(tellers.next_at()).min(bank.next_at()), Time::min);
            if world.now == end {
                return world.oracle.check_patience(end).map(|()| None);
            }
            world.step()?;
            clients.step(world);
            tellers.step(world)?;
            bank.step(world);
            operator.step(world);
            nemesis.step(world)?;
        }
    }

    /// Runs until `obstacle` finds none.
    pub(super) fn wait_for(
        &mut self,
        mut obstacle: impl FnMut(&mut Self) -> Option<String>,
    ) -> Check {
        let end = self.world.now + PATIENCE;
        while let Some(obstacle) = obstacle(self) {
            require!(self.world.now < end, "liveness", "{obstacle}");
            self.run_for(GLANCE)?;
        }
        Ok(())
    }

    /// Asks one node, and runs until it has responded.
    pub(super) fn call(&mut self, node: NodeId, request: Request) -> Check<Response> {
        let asked: RequestId = self.world.ask(node, request);
        let is_response =
            |notice: &Notice| matches!(notice, Notice::Response(id, _) if *id == asked);
        match self.run_until(self.world.now + PATIENCE, is_response)? {
            Some(Notice::Response(_, response)) => Ok(response),
            _ => broken!("liveness", "{node} does not answer {asked:?}"),
        }
    }

    /// Asks all at once, and runs until each has its response.
    pub(super) fn call_all(&mut self, calls: &[(NodeId, Request)]) -> Check<Vec<Response>> {
        let ask = |(node, request): &(NodeId, Request)| self.world.ask(*node, request.clone());
        let asked = Vec::from_iter(calls.iter().map(ask));
        let is_response =
            |notice: &Notice| matches!(notice, Notice::Response(id, _) if asked.contains(id));
        let (mut responses, end) = (BTreeMap::new(), self.world.now + PATIENCE);
        for (id, (node, _)) in asked.iter().zip(calls) {
            while !responses.contains_key(id) {
                match self.run_until(end, is_response)? {
                    Some(Notice::Response(id, response)) => responses.insert(id, response),
                    _ => broken!("liveness", "{node} does not answer {id:?}"),
                };
            }
        }
        Ok(asked.iter().map(|id| responses.remove(id).expect("it has come")).collect())
    }

    /// Something that is left to do, or some member that is not healthy.
    pub(super) fn unfinished(&mut self) -> Option<String> {
        if let Some(growth) = self.operator.unfinished() {
            return Some(format!("the operator still waits for {growth:?}"));
        }
        if let Some(what) = self.tellers.unfinished() {
            return Some(format!("a teller's caller still waits for {what}"));
        }
        let world = &mut self.world;
        let edition = world.roster.edition();
        let is_behind = |&node: &NodeId| world.status(node).is_some_and(|it| it.edition < edition);
        if let Some(node) = world.nodes().into_iter().find(is_behind) {
            return Some(format!("{node} has not heard of edition {edition}"));
        }
        match world.nodes().into_iter().find(|&node| !world.is_healthy(node)) {
            Some(node) => Some(format!("{node} is not healthy: {:?}", world.status(node))),
            None if self.clients.is_loading(world.now) => Some("the load goes on".into()),
            None if world.oracle.is_waiting() => Some("a request has no answer".into()),
            None => self.unfinished_payment(None),
        }
    }

    /// Some payment that is not complete and final, and does not need the shard that is `down`.
    pub(super) fn unfinished_payment(&self, down: Option<ShardId>) -> Option<String> {
        let Self { world, clients, .. } = self;
        let errand = match down {
            Some(down) => clients.unfinished_without(down),
            None => clients.unfinished().next(),
        };
        if let Some(errand) = errand {
            return Some(format!("a client still waits for {errand:?}"));
        }
        for shard in world.shards().into_iter().filter(|&shard| Some(shard) != down) {
            let height = clients.acknowledged(shard);
            if world.oracle.final_height(shard) < height {
                return Some(format!("block {height} of shard {shard} is not final"));
            }
        }
        None
    }

    fn play_phases(&mut self) -> Check {
        let lull = self.dice.millis(0..600);
        self.run_for(lull)?;
        self.storm(self.plan.storm)?;
        if self.plan.siege {
            self.siege()?;
        }
        self.calm()?;
        if self.plan.harshness.as_ref().is_some_and(|it| it.decay) {
            self.decay()?;
            self.calm()?;
        }
        if self.plan.attrition {
            self.attrition()?;
            self.calm()?;
        }
        if self.plan.divergence {
            self.diverge()?;
            self.calm()?;
        }
        if self.plan.tellers {
            self.tellers_storm()?;
        }
        if self.plan.bank {
            self.bank_storm(self.plan.storm)?;
        }
        if self.plan.market {
            if !self.plan.bank {
                self.operator.begin(self.world.now, Growth::Currency);
            }
            self.market_storm(self.plan.setup.balances.len(), self.plan.storm)?;
        }
        if self.plan.healing {
            self.healing_storm()?;
        }
        if self.plan.keepers == 0 { self.audit_the_present() } else { self.audit() }
    }

    fn tellers_storm(&mut self) -> Check {
        self.open_tellers_accounts(self.plan.setup.balances.len())?;
        let payees = (0..16).map(|_| self.clients.wallets.any_account()).collect();
        self.tellers.apply_load(&self.world, payees, self.world.now + self.plan.storm);
        self.storm(self.plan.storm)?;
        self.calm()?;
        self.tellers.settle_every_key(self.world.now);
        self.tellers.send_voids(&self.world);
        self.calm()?;
        self.await_all_final()
    }

    /// No caller waits for a return, or for the block of a credit. The audit needs every receipt to
    /// have arrived, and every block to be final.
    pub(super) fn await_all_final(&mut self) -> Check {
        let end = self.world.now + PATIENCE;
        while let Some(ticket) = self.await_present_blocks()? {
            require!(self.world.now < end, "P10", "{ticket:?} never arrives");
            self.run_for(GLANCE)?;
        }
        self.calm()
    }

    /// Waits until every record so far is final, and gives a receipt or entry that they show in flight.
    fn await_present_blocks(&mut self) -> Check<Option<Ticket>> {
        let mut records = Vec::new();
        for shard in self.world.shards() {
            let feed = self.feed(Committee::Shard(shard).members()[0])?;
            let last = feed.last().map(|recorded| recorded.place.height).unwrap_or_default();
            self.wait_for(|run| {
                let is_open = run.world.oracle.final_height(shard) < last;
                is_open.then(|| format!("block {last} of shard {shard} is not final"))
            })?;
            records.extend(feed.into_iter().map(|recorded| recorded.record));
        }
        let arrived = BTreeSet::from_iter(records.iter().filter_map(Record::arrival));
        Ok(records.iter().filter_map(ticket_sent_by).find(|ticket| !arrived.contains(ticket)))
    }

    fn siege(&mut self) -> Check {
        self.nemesis.relent(&mut self.world)?;
        self.world.faults.count(Injected::Siege);
        let shard = self.dice.pick(&self.world.shards());
        let mut members = self.dice.shuffled(Committee::Shard(shard).members());
        let survivors = members.split_off(MAJORITY);
        if !self.lay_siege(shard, &members)? {
            // The main shard must go on by itself when the shard is back, and then do without it.
            members.iter().try_for_each(|&node| self.world.start(node))?;
            self.wait_for(|run| {
                (!run.main_shard_serves()).then(|| "the main shard still waits".into())
            })?;
            self.lay_siege(shard, &members)?;
        }

        // Faults may have left a survivor paused, or with news of its colleagues still to come.
        self.run_for(seconds(4) + REFUSAL_TIME)?;
        // Admissions can make more shards than there are accounts.
        let payer = account(shard.get() % self.clients.wallets.accounts().len() as u64);
        let payment = self.clients.wallets.pay(payer, account(0), 1);
        for node in survivors {
            let asked = self.world.now;
            let response = self.call(node, Request::Submit(payment.1.clone()))?;
            let is_refused = matches!(response, None | Some(Err(Failure::Refused(_))));
            let is_prompt = self.world.now <= asked + REFUSAL_TIME;
            require!(
                is_refused && is_prompt,
                "P10",
                "{node} has no majority, and says {response:?}"
            );
        }
        self.clients.submit(self.world.now, payment);
        Ok(())
    }

    /// Stops these members of `shard`, and requires all that can be done without it to be done.
    ///
    /// It gives `false` for P12's one exception: this shard may be half of all, fewer than three main
    /// members served when they stopped, none does now, and the elected one waits for this shard alone.
    fn lay_siege(&mut self, shard: ShardId, members: &[NodeId]) -> Check<bool> {
        members.iter().try_for_each(|&node| self.world.stop(node, Stop::PowerLoss))?;
        let is_cold = self.plan.setup.shards <= 2 && !self.main_shard_serves();
        let waiting = Outlook::AwaitsOthers(vec![format!("shard {shard}")]);
        // A member that served stops only for a doubt, and with none it must end the others' wait.
        let is_excepted = |run: &Self| {
            is_cold && run.serving_main_members() == 0 && run.outlook(Committee::Main) == waiting
        };
        self.run_loaded(seconds(1))?;
        self.wait_for(|run| {
            let unfinished = run.unfinished_payment(Some(shard)).filter(|_| !is_excepted(run));
            unfinished.map(|it| format!("P12: {it}"))
        })?;
        Ok(!is_excepted(self))
    }

    fn main_shard_serves(&self) -> bool {
        self.serving_main_members() >= MAJORITY
    }

    fn serving_main_members(&self) -> usize {
        let running = Committee::Main.members().into_iter().filter_map(|it| self.world.status(it));
        running.filter(|it| it.readiness >= Readiness::FillingHistory).count()
    }

    /// What `kedge status` would make of a committee.
    pub(super) fn outlook(&self, committee: Committee) -> Outlook {
        let running = committee.members().into_iter().filter_map(|node| self.world.status(node));
        Outlook::of(Vec::from_iter(running).iter())
    }

    fn attrition(&mut self) -> Check {
        self.world.faults.count(Injected::Attrition);

        self.clients.apply_load(self.world.now, self.world.now + seconds(2));
        let mut committees: Vec<_> =
            self.world.shards().into_iter().map(Committee::Shard).collect();
        committees.push(Committee::Main);
        for committee in self.dice.shuffled(committees.repeat(SEATS - MAJORITY)) {
            let (cue, end) = (self.dice.pick(&Cue::ALL), self.world.now + millis(300));
            let is_it = |notice: &Notice| match *notice {
                Notice::Cue(it, by) => it == cue && Committee::of(by) == Some(committee),
                Notice::Response(..) => false,
            };
            let victim = match self.run_until(end, is_it)? {
                Some(Notice::Cue(_, node)) => node,
                _ => self.dice.pick(&committee.members()),
            };
            self.world.stop(victim, self.dice.pick(&[Stop::Crash, Stop::PowerLoss]))?;
        }
        self.run_for(seconds(2))?;
        self.wait_for(|run| run.unfinished_payment(None).map(|it| format!("with two down, {it}")))
    }

    /// Raft trusts a member's copy of the log, so this is done with nothing else going wrong: a
    /// member that came to lead could pass its false entry on.
    fn diverge(&mut self) -> Check {
        self.run_for(seconds(4))?;
        let shards = &self.world.shards()[..self.plan.setup.shards];
        let shard = Committee::Shard(self.dice.pick(shards));
        let committee = self.dice.pick(&[shard, Committee::Main]);
        let leader = self.world.leader(committee);
        let mut followers = self.dice.shuffled(committee.members());
        followers.retain(|&node| Some(node) != leader);
        self.mislead(followers[0]);
        self.clients.apply_load(self.world.now, self.world.now + seconds(1));
        self.wait_for(|run| {
            (run.world.paths.get(Path::FalseEntriesSynced) == 0)
                .then(|| "no entry is corrupted".into())
        })?;
        let (length, misled) = (self.dice.millis(0..1500), followers[0]);
        self.run_for(length)?;
        let restarts = self.dice.percent(30);
        self.await_recovery(misled, restarts)
    }

    /// Waits until a member is rid of its false entry, after a crash at this moment if it `restarts`.
    pub(super) fn await_recovery(&mut self, misled: NodeId, restarts: bool) -> Check {
        if restarts {
            self.world.stop(misled, Stop::Crash)?;
            self.world.start(misled)?;
        }
        // It may have died with a colleague's checkpoint on its disk, just before it would have halted.
        let starts_past_it = restarts && self.world.has_left_false_entry(misled);
        self.wait_for(|run| {
            // If the leader's log has moved on meanwhile, a checkpoint overtakes the entry before it
            // is applied again. From then on the member's answers are judged, and it must not stop.
            let status = run.world.status(misled).filter(|_| restarts);
            let is_overtaken = starts_past_it
                || status.is_some_and(|it| it.counters.get(Counter::CheckpointsInstalled) > 0);
            let soundness = &mut run.world.machine(misled).soundness;
            if is_overtaken && *soundness == Soundness::Misled {
                *soundness = Soundness::Recovering;
            }
            (*soundness == Soundness::Misled)
                .then(|| format!("{misled} goes on with a false entry"))
        })
    }

    /// Corrupts the next payment, or its header, on the way into a follower's log, and makes one.
    pub(super) fn mislead(&mut self, follower: NodeId) {
        let payer = if let NodeId::Shard(shard, _) = follower { shard.get() } else { 0 };
        self.world.liars.mislead = Some(follower);
        self.world.machine(follower).soundness = Soundness::Misled;
        let payment = self.clients.wallets.pay(account(payer), account(0), 1);
        self.clients.submit(self.world.now, payment);
    }
}

/// The ticket of the payment or the travelling entry that left with `record`.
fn ticket_sent_by(record: &Record) -> Option<Ticket> {
    match *record {
        Record::Stayed(Stay { end: StayEnd::Onward(ticket), .. }) => Some(ticket),
        _ => record.departure().map(|(ticket, _)| ticket),
    }
}

/// In tests, `KEDGE_DICE=N` plays every scenario with other dice, which shows one that passes only by
/// chance, and `KEDGE_TRACE=1` prints every event. Both are off by default, so that a test has one
/// outcome. Set them to study a failure. See journal/decisions/421-dice-for-each-part.md.
fn from_environment(name: &str) -> u64 {
    let text = std::env::var(name).ok().filter(|_| cfg!(test));
    text.map_or(0, |it| it.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}
