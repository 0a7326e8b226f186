//! The machines and the network between them, stepped one event at a time.
//!
//! It drives each host as a real node does: events gather in an inbox, are handled as a batch, and
//! the effects are carried out. Every message is encoded and decoded on its way. Clients stand
//! right beside the nodes, where a stale answer has no delay to hide behind.

mod archives;
mod committee;
mod cue;
mod machine;
mod meddling;
mod narrow;
mod network;
mod power;
mod regions;
#[cfg(test)]
mod replacing;
mod store;
mod tap;
mod theft;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt,
    sync::Arc,
    time::Duration,
};

use kedge_host::{Done, Effect, Event, Lane, Settings, Vitals};
use kedge_ledger::{Format, Genesis, NodeId, Roster, RosterEvidence, ShardId, testing::Fixture};
use kedge_service::{Counters, Failure, Readiness, Reply, Request, RequestId, Status};
use kedge_wire::{CatchUp, Message};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::regions::Region;
#[cfg(test)]
pub(super) use self::replacing::Frozen;
pub(super) use self::{
    committee::Committee,
    cue::Cue,
    machine::{Machine, Soundness},
    network::{Network, Weather},
    power::Stop,
    regions::PRIORITIES,
    theft::Thief,
};
use super::{
    agenda::{Agenda, Time},
    coverage::{Injected, Path},
    dice::{Dice, Streams},
    hostile::{Kind, Overheard},
    liars::{self, Liars},
    oracle::{Check, Oracle, require},
    plan::Plan,
};

/// The longest that a node takes to look at its inbox.
const REACTION: Duration = Duration::from_micros(150);
/// The least time between two readings of a node's vitals.
const VITALS_INTERVAL: Duration = Duration::from_millis(200);
/// How often the operator tries to bootstrap a member.
const BOOTSTRAP_INTERVAL: Duration = Duration::from_millis(20);
/// A host that asks this often in a row to be woken at once is spinning.
const MAX_SPINS: u32 = 100;
/// A line of the trace is cut off here.
const TRACE_CHARACTERS: usize = 400;

/// What a client gets back. It is `None` if the node was down, or went down.
pub(super) type Response = Option<Result<Reply, Failure>>;

/// Something that the clients or the nemesis may want to act on, before time moves on.
#[expect(clippy::large_enum_variant, reason = "nearly all notices are responses")]
pub(super) enum Notice {
    Response(RequestId, Response),
    Cue(Cue, NodeId),
}

enum Due {
    Wake(NodeId),
    Deliver {
        from: NodeId,
        to: NodeId,
        bytes: Vec<u8>,
    },
    Hint {
        to: NodeId,
        about: NodeId,
    },
    /// The narrow links carry some more.
    Carry,
    /// The first job of the lane takes effect. Its host hears of that a little later.
    Work(NodeId, Lane),
    Finish(NodeId, Lane, Done),
    /// Some moment within a burn.
    MidProof(NodeId),
    Restart(NodeId),
}

/// What a node takes a random time for.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Delay {
    /// Noticing a message of this kind from that node.
    Message(NodeId, Kind),
    /// Noticing any other event.
    Event,
    /// Getting a processor again.
    Scheduling,
    /// Running a job, and noticing its end.
    Job(Lane),
}

pub(super) struct World {
    pub(super) now: Time,
    pub(super) fixture: Fixture,
    /// The newest edition that has been confirmed to the operator.
    pub(super) roster: Arc<Roster>,
    pub(super) roster_evidence: Option<Arc<RosterEvidence>>,
    pub(super) machines: BTreeMap<NodeId, Machine>,
    pub(super) network: Network,
    pub(super) narrow: narrow::NarrowLinks,
    pub(super) liars: Liars,
    pub(super) oracle: Oracle,
    pub(super) notices: VecDeque<Notice>,
    pub(super) faults: Counters<Injected>,
    pub(super) paths: Counters<Path>,
    pub(super) digest: u64,
    pub(super) meddling: meddling::Meddling,
    /// A node that has been stolen, and what it has heard.
    pub(super) traitor: Option<NodeId>,
    pub(super) overheard: Overheard,
    genesis: Arc<Genesis>,
    /// The committees that have had a leader. The operator bootstraps all others.
    pub(crate) bootstrapped: BTreeSet<Committee>,
    pub(super) settings: Settings,
    pub(super) keepers: usize,
    pub(super) store: Option<store::Store>,
    /// `None` unless the [`archives`] are being checked.
    archives: Option<BTreeMap<Committee, archives::Archives>>,
    disk_time: Duration,
    agenda: Agenda<Due>,
    delays: Streams<(NodeId, Delay)>,
    dice: Dice,
    is_traced: bool,
}

impl World {
    /// A world with empty disks, in which every node is about to start.
    pub(super) fn new(plan: &Plan, mut dice: Dice, is_traced: bool) -> Self {
        let fixture = plan.setup.clone().build();
        let genesis = Arc::new(fixture.genesis.clone());
        let (mut machines, mut agenda) = (BTreeMap::new(), Agenda::default());
        for node in genesis.registry.nodes() {
            let mut machine = Machine::new(plan.disk_time, &mut dice);
            machine.priority = node.seat().map_or(0, |seat| plan.priorities[seat.index()]);
            machine.has_spare_core = plan.has_spare_cores;
            machines.insert(node, machine);
            agenda.add(dice.millis(0..20), Due::Restart(node));
        }
        Self {
            now: Time::ZERO,
            roster: Arc::new(Roster::origin(&genesis)),
            roster_evidence: None,
            archives: None,
            traitor: None,
            overheard: Overheard::new(),
            machines,
            network: Network::new(plan, dice.split()),
            narrow: narrow::NarrowLinks::default(),
            liars: Liars::new(genesis.clone(), &fixture, dice.split()),
            oracle: Oracle::new(&fixture, plan.settings.proof),
            notices: VecDeque::new(),
            faults: Counters::default(),
            paths: Counters::default(),
            digest: 0,
            meddling: meddling::Meddling::new(Dice::new(plan.setup.seed.rotate_right(11))),
            fixture,
            genesis,
            bootstrapped: BTreeSet::new(),
            settings: plan.settings.clone(),
            keepers: plan.keepers,
            store: plan.has_store.then(|| store::Store::new(plan)),
            disk_time: plan.disk_time,
            agenda,
            delays: Streams::new(&mut dice),
            dice,
            is_traced,
        }
    }

    pub(super) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    /// Does the first thing that is due.
    pub(super) fn step(&mut self) -> Check {
        match self.agenda.pop_due(self.now) {
            None => {}
            Some(Due::Wake(node)) => self.wake(node)?,
            Some(Due::Deliver { from, to, bytes }) => self.deliver(from, to, &bytes)?,
            Some(Due::Hint { to, about }) => self.tell(to, Event::LinkDown(about)),
            Some(Due::Carry) => self.carry_backlogs(),
            Some(Due::Work(node, lane)) => self.work(node, lane)?,
            Some(Due::Finish(node, lane, done)) => {
                if let Some(segment) = done.segment() {
                    self.oracle.burns.ended(self.now, node, segment);
                }
                if lane == Lane::Index {
                    // Nothing waits for the index, so its result waits for the next event.
                    self.machine(node).running().inbox.push(Event::Done(done));
                } else {
                    self.tell_after(node, Delay::Job(lane), Event::Done(done));
                }
                if self.machine(node).finish_job(lane) {
                    self.begin_job(node, lane);
                }
            }
            Some(Due::MidProof(node)) => self.notices.push_back(Notice::Cue(Cue::Burn, node)),
            Some(Due::Restart(node)) => self.start(node)?,
        }
        Ok(())
    }

    /// Puts a client's request to `node`. The response comes as a [`Notice`].
    pub(super) fn ask(&mut self, node: NodeId, request: Request) -> RequestId {
        let id = self.oracle.asked(self.now, node, &request);
        self.trace(node, format_args!("is asked {id:?} {request:?}"));
        if self.is_up(node) {
            self.tell(node, Event::Request(id, request));
        } else {
            self.oracle.undelivered(id);
            self.notices.push_back(Notice::Response(id, None));
        }
        id
    }

    /// Gives `node` an event, unless it is down.
    pub(super) fn tell(&mut self, node: NodeId, event: Event) {
        if let Event::Message { from, message } = &event {
            self.oracle.burns.streaming.delivered(*from, node, message);
        }
        let delay = match &event {
            Event::Message { from, message } => Delay::Message(*from, Kind::of(message)),
            _ => Delay::Event,
        };
        self.tell_after(node, delay, event);
    }

    fn tell_after(&mut self, node: NodeId, delay: Delay, event: Event) {
        if let Some(process) = &mut self.machine(node).process {
            process.inbox.push(event);
            let at = self.now + self.delays.of((node, delay)).up_to(REACTION);
            self.wake_by(node, at);
        }
    }

    /// What `node` wants done on account of `event`. None of it is carried out.
    #[cfg(test)]
    pub(super) fn reaction(&mut self, node: NodeId, event: Event) -> Vec<Effect> {
        let now = self.machines[&node].clock.read(self.now);
        let host = &mut self.machine(node).running().host;
        host.handle(now, event);
        host.advance(now);
        std::iter::from_fn(|| host.poll()).collect()
    }

    pub(super) fn machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("the node is in the registry")
    }

    pub(super) fn nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    pub(super) fn shards(&self) -> Vec<ShardId> {
        self.roster.shards().collect()
    }

    pub(super) fn is_up(&self, node: NodeId) -> bool {
        self.machines[&node].process.is_some()
    }

    pub(super) fn status(&self, node: NodeId) -> Option<Status> {
        Some(self.machines[&node].process.as_ref()?.host.status())
    }

    /// The member that leads in the highest term, if any does.
    pub(super) fn leader(&self, committee: Committee) -> Option<NodeId> {
        let running =
            committee.members().into_iter().filter_map(|it| self.machines[&it].process.as_ref());
        let statuses = running.filter(|it| it.host.is_leading()).map(|it| it.host.status());
        statuses.filter(|it| it.leading).max_by_key(|it| it.term).map(|it| it.node)
    }

    pub(super) fn trace(&self, who: impl fmt::Display, what: fmt::Arguments) {
        if self.is_traced {
            let line = format!("{:10.6} {who} {what}", self.now.as_secs_f64());
            eprintln!("{line:.TRACE_CHARACTERS$}");
        }
    }

    fn wake_by(&mut self, node: NodeId, at: Time) {
        let process = self.machines.get_mut(&node).and_then(|it| it.process.as_mut());
        if let Some(process) = process.filter(|it| it.wake.is_none_or(|slot| at < slot.at)) {
            process.wake.into_iter().for_each(|slot| self.agenda.cancel(slot));
            process.wake = Some(self.agenda.add(at.max(process.paused_until), Due::Wake(node)));
        }
    }

    fn wake(&mut self, node: NodeId) -> Check {
        let now = self.now;
        let Some(Machine {
            process: Some(process),
            clock,
            is_saturated,
            has_spare_core,
            scheduling_delay,
            stolen,
            ..
        }) = self.machines.get_mut(&node)
        else {
            return Ok(());
        };
        process.wake = None;
        if now < process.paused_until {
            self.wake_by(node, now);
            return Ok(());
        }
        let local = clock.read(now);
        if now >= process.next_vitals {
            process.next_vitals = now + VITALS_INTERVAL;
            let vitals = Vitals {
                links: self.network.segments(node),
                stolen: *stolen,
                is_saturated: *is_saturated,
                has_spare_core: *has_spare_core,
                is_expired: false,
            };
            process.inbox.push(Event::Vitals(vitals));
        }
        for &(start, end) in process.proofs.values().filter(|(_, end)| now < end.at) {
            if let Some(Due::Finish(.., done)) = self.agenda.get(end) {
                done.show_progress(now.saturating_sub(start).div_duration_f64(end.at - start));
            }
        }
        if !scheduling_delay.is_zero() {
            process.paused_until =
                now + self.delays.of((node, Delay::Scheduling)).up_to(*scheduling_delay);
        }
        process.inbox.drain(..).for_each(|event| process.host.handle(local, event));
        process.host.advance(local);
        if let Some(chain) = process.host.chain().filter(|_| process.host.is_leading()) {
            self.oracle.burns.streaming.led(node, chain.sealed(), chain.finality().height);
        }
        let effects: Vec<_> = std::iter::from_fn(|| process.host.poll()).collect();
        let sleep = clock.true_length(process.host.deadline().since(local.moment));
        process.spins = if sleep.is_zero() { process.spins + 1 } else { 0 };
        require!(process.spins < MAX_SPINS, "livelock", "{node} never sleeps");

        if process.readiness < Readiness::FillingHistory {
            let status = process.host.status();
            process.readiness = status.readiness;
            self.note_start(&status);
        }
        self.stop_cancelled_proofs(node);
        self.wake_by(node, now + sleep + Duration::from_micros(1));
        effects.into_iter().try_for_each(|effect| self.carry_out(node, effect))
    }

    /// Follows a node until it is first ready, and plays the operator who bootstraps new committees.
    fn note_start(&mut self, status: &Status) {
        let node = status.node;
        if status.readiness >= Readiness::FillingHistory {
            self.trace(node, format_args!("is ready"));
            self.machine(node).has_joined = true;
            self.notices.push_back(Notice::Cue(Cue::Ready, node));
        }
        let Some(committee) = Committee::of(node) else { return };
        if status.leader.is_some() {
            self.bootstrapped.insert(committee);
        } else if status.readiness == Readiness::Empty
            && !self.bootstrapped.contains(&committee)
            && self.now >= self.machines[&node].bootstrap_at
        {
            self.machine(node).bootstrap_at = self.now + BOOTSTRAP_INTERVAL;
            self.ask(node, Request::Bootstrap);
        }
    }

    fn carry_out(&mut self, node: NodeId, effect: Effect) -> Check {
        if !matches!(effect, Effect::Job(_)) {
            self.trace(node, format_args!("{effect:?}"));
        }
        match effect {
            Effect::Send { to, message } => self.send(node, to, message),
            Effect::Withdraw(needless) => {
                self.narrow.withdraw(node, needless);
                Ok(())
            }
            Effect::Job(job) => {
                let lane = job.lane();
                if self.machine(node).queue_job(job) {
                    self.begin_job(node, lane);
                }
                Ok(())
            }
            Effect::Answer(id, answer) => self.answer(node, id, answer),
            Effect::Final(finality) => self.oracle.finalised(node, finality),
            Effect::Roster(roster) => {
                self.machine(node).running().edition = roster.edition();
                self.oracle.goes_by(node, &roster)
            }
            Effect::Halt(halt) => self.halt(node, &halt),
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: Message) -> Check {
        require!(from != to, "contract", "{from} sends to itself");
        let machine = self.machine(from);
        if let Message::CatchUp(CatchUp::WantCheckpoint(applied)) = message
            && machine.soundness == Soundness::Misled
        {
            machine.diverged_at = Some(applied);
        }
        let process = machine.running();
        process.has_fetched |= matches!(message, Message::CatchUp(CatchUp::WantCheckpoint(_)));
        let is_waiting = process.readiness <= Readiness::Waiting;
        let (message, short) = match self.oracle.burns.preloads.expand(from, to, &message) {
            Some(whole) => (whole.clone(), Some((whole.encode(), message))),
            None => (message, None),
        };
        let cue = Cue::of(&message);
        let votes_blind = cue == Some(Cue::Vote) && is_waiting;
        require!(!votes_blind, "P11", "{from} votes before it knows what it may have forgotten");
        self.notices.extend(cue.map(|cue| Notice::Cue(cue, from)));
        self.notices.extend(cue.and_then(Cue::for_receiver).map(|cue| Notice::Cue(cue, to)));

        self.oracle.sent(from, to, &message)?;
        if self.traitor.is_some() {
            for message in [&message].into_iter().chain(short.as_ref().map(|it| &it.1)) {
                self.overheard.insert(Kind::of(message), message.clone());
            }
        }
        for (to, message) in self.liars.distort(from, to, message, &mut self.faults) {
            self.oracle.sent_in_fact(from, to, &message);
            if !self.has_address(from, to) {
                self.paths.count(Path::MessagesMisaddressed);
                continue;
            }
            let bytes = message.encode();
            self.digest = xxh3_64_with_seed(&bytes, self.digest ^ self.now.as_nanos() as u64);
            let (is_carried, late) = self.meddling.judge(self.now, from, (&message, &bytes));
            let (bytes, message) = match &short {
                Some((whole, short)) if *whole == bytes => (short.encode(), short.clone()),
                _ => (bytes, message),
            };
            if let Some(at) = late {
                self.agenda.add(at, Due::Deliver { from, to, bytes: bytes.clone() });
            }
            if is_carried {
                self.transmit(from, to, message, bytes);
            }
        }
        Ok(())
    }

    /// Main members always find each other, as if the operator had given them new files. Without
    /// that, a main shard that is all down cannot start again with a member at an unknown address.
    fn has_address(&mut self, from: NodeId, to: NodeId) -> bool {
        let (needed, machine) = (self.machines[&to].relocated_in, self.machine(from));
        matches!((from, to), (NodeId::Main(_), NodeId::Main(_)))
            || machine.listed.max(machine.running().edition) >= needed
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, bytes: &[u8]) -> Check {
        let message = Message::decode(bytes);
        require!(message.is_ok(), "contract", "{from} sent {to} what does not decode: {message:?}");
        let Machine { process, has_power, .. } = self.machine(to);
        match (message, process) {
            (Ok(message), Some(process)) => {
                process.is_installing |=
                    matches!(message, Message::CatchUp(CatchUp::Chunk { last: true, .. }));
                self.tell(to, Event::Message { from, message });
            }
            _ if *has_power => self.hint(from, to),
            _ => {}
        }
        Ok(())
    }

    /// Tells `to`, more or less reliably, that nobody is at the other end of its connection.
    fn hint(&mut self, to: NodeId, about: NodeId) {
        if let Some(at) = self.network.hint_arrival(self.now, (about, to), &mut self.faults) {
            self.agenda.add(at, Due::Hint { to, about });
        }
    }

    fn answer(&mut self, node: NodeId, id: RequestId, answer: Result<Reply, Failure>) -> Check {
        let summary = [id.0, u64::from(answer.is_ok())].map(u64::to_le_bytes);
        self.digest = xxh3_64_with_seed(summary.as_flattened(), self.digest);
        let machine = self.machine(node);
        let is_substantial = !matches!(answer, Err(_) | Ok(Reply::Status(_) | Reply::Done));
        // Only a main member claims that its roster is the newest.
        let is_substantial = is_substantial
            && (matches!(node, NodeId::Main(_)) || !matches!(answer, Ok(Reply::Roster(_))));
        require!(!is_substantial || machine.running().may_answer(), "P11", "{node} answers early");

        // Nothing is promised of a member that was fed a false log, until it has found that out.
        let response = Some(answer).filter(|_| machine.soundness != Soundness::Misled);
        if matches!(response, Some(Ok(Reply::Orders(_)))) {
            self.notices.push_back(Notice::Cue(Cue::Acknowledgement, node));
        }
        self.oracle.responded(node, id, &response, &mut self.paths)?;
        self.notices.push_back(Notice::Response(id, response));
        Ok(())
    }

    /// A job keeps the time that was drawn when it began. On a processor that was a hundred times too
    /// slow a seal takes up to 125 s, so without this the fault would go on long after it was mended.
    pub(crate) fn end_slow_seals(&mut self) {
        self.agenda.bring_forward(self.now + Duration::from_secs(10), |due| {
            matches!(due, Due::Work(_, Lane::Seal) | Due::Finish(_, Lane::Seal, _))
        });
    }

    fn begin_job(&mut self, node: NodeId, lane: Lane) {
        let longest = self.machines[&node].job_time(lane);
        let start = self.machines[&node].job_start(self.now, lane);
        let at = start + self.job_delay(node, lane, longest);
        self.agenda.add(at, Due::Work(node, lane));
    }

    fn job_delay(&mut self, node: NodeId, lane: Lane, longest: Duration) -> Duration {
        self.delays.of((node, Delay::Job(lane))).up_to(longest)
    }

    fn work(&mut self, node: NodeId, lane: Lane) -> Check {
        let calls = self.store.as_mut().map(|it| it.before_job(self.now));
        let (done, burnt) = self.machine(node).run_job(lane);
        let waited = self.wait_for_store(node, lane, calls)?;
        let machine = self.machine(node);
        let took = waited + burnt * machine.processor_slowness * machine.proof_percent / 100;
        let (to_check, to_verify) = machine.operation_times;
        let each = if lane == Lane::Check { to_check } else { to_verify };
        let took = took + each * done.operations() as u32;
        let longest = machine.job_time(lane) / 4;
        if lane == Lane::Checkpoint {
            let installs = std::mem::take(&mut machine.running().is_installing);
            let cue = if installs { Cue::Install } else { Cue::Checkpoint };
            self.notices.push_back(Notice::Cue(cue, node));
            self.check_archives(node)?;
        }
        if let Some((segment, span)) = done.segment().zip(done.span()) {
            self.oracle.burn_began(self.now, (node, span), segment, burnt)?;
            let at = self.now + self.job_delay(node, lane, took);
            self.agenda.add(at, Due::MidProof(node));
        }
        let at = self.now + took + self.job_delay(node, lane, longest);
        let end = self.agenda.add(at, Due::Finish(node, lane, done));
        if lane.is_for_proofs() {
            let now = self.now;
            self.machine(node).running().proofs.insert(lane, (now, end));
        }
        self.report_syncs(node)
    }

    /// A real prover stops burning once its proof is no longer wanted.
    fn stop_cancelled_proofs(&mut self, node: NodeId) {
        let is_cancelled = |due: &Due| matches!(due, Due::Finish(.., done) if done.is_cancelled());
        for (_, end) in self.machine(node).running().proofs.clone().into_values() {
            if let Some(finish) = self.agenda.take_if(end, is_cancelled) {
                self.agenda.add(self.now, finish);
            }
        }
    }

    fn report_syncs(&mut self, node: NodeId) -> Check {
        let entries = self.machine(node).tap.take();
        if entries.iter().any(|entry| liars::is_corrupted(&entry.payload)) {
            self.paths.count(Path::FalseEntriesSynced);
        }
        entries.into_iter().try_for_each(|entry| self.oracle.synced(node, &entry))
    }
}
