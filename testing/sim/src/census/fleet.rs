//! Hosts and stand-ins on a network where nothing goes wrong.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use kedge_committee::{BootId, Moment};
use kedge_host::{Effect, Event, Host, Identity, Job, Lane, Now, Settings, StateSource};
use kedge_ledger::{
    Checked, NodeId, Seat, ShardId, ThisThread, Threads, Timestamp, testing::Fixture,
};
use kedge_proof::Cpu;
use kedge_service::{Readiness, Reply, Request, RequestId};
use kedge_store::MemoryDisk;
use kedge_wire::Message;

use super::{report::Tally, stand_in::StandIn};
use crate::{
    agenda::{Agenda, Slot, Time, millis},
    dice::Dice,
};

/// A message takes from half of this to all of it, and so does a job, besides what it burns.
const LATENCY: Duration = Duration::from_micros(500);
const JOB: Duration = millis(1);
const LONG_JOB: Duration = millis(20);
/// The longest that a node takes to look at its inbox.
const REACTION: Duration = Duration::from_micros(150);
/// How often stand-ins look at the time, and the operator for members to bootstrap.
const TICK: Duration = millis(50);

pub(super) struct Fleet {
    pub(super) ledger: Fixture,
    pub(super) tally: Tally,
    now: Time,
    nodes: BTreeMap<NodeId, Node>,
    /// The shards after the real ones.
    stand_ins: Vec<StandIn>,
    real: usize,
    leaders: BTreeMap<ShardId, NodeId>,
    /// When the last message on each link arrives. Later ones do not overtake it.
    arrivals: BTreeMap<(NodeId, NodeId), Time>,
    requests: u64,
    agenda: Agenda<Due>,
    dice: Dice,
}

struct Node {
    host: Host,
    inbox: Vec<Event>,
    wake: Option<Slot>,
    busy_until: BTreeMap<Lane, Time>,
    has_begun: bool,
}

enum Due {
    Wake(NodeId),
    Tell(NodeId, Box<Event>),
    Tick(ShardId),
}

/// A processor on which burning costs nothing but simulated time.
struct Burnt(Duration);

impl Fleet {
    pub(super) fn start(ledger: Fixture, real: usize, settings: &Settings) -> Result<Self> {
        let (genesis, keys) = (Arc::new(ledger.genesis.clone()), ledger.keys);
        let (mut nodes, mut agenda, mut dice) = (BTreeMap::new(), Agenda::default(), Dice::new(0));
        for node in genesis.registry.nodes() {
            let identity = |key| Identity {
                genesis: genesis.clone(),
                node,
                key,
                generation: Default::default(),
            };
            let disk = MemoryDisk::new().shared();
            let (settings, boot, now) =
                (settings.clone(), BootId(dice.any().into()), Now::default());
            let host = match node {
                NodeId::Main(seat) => {
                    Host::open_main(identity(keys.main(seat)), settings, disk, boot, now)?
                }
                NodeId::Shard(shard, seat) if shard.index() < real => {
                    let (identity, state) =
                        (identity(keys.member(shard, seat)), ledger.origin(shard));
                    let source =
                        StateSource::in_memory(state.sealed().accounts(), Arc::new(ThisThread));
                    Host::open_shard(identity, settings, disk, source, boot, now)?
                }
                _ => continue,
            };
            let wake = Some(agenda.add(Time::ZERO, Due::Wake(node)));
            let (inbox, busy_until) = Default::default();
            nodes.insert(node, Node { host, inbox, wake, busy_until, has_begun: false });
        }
        let mut stand_ins = Vec::new();
        for shard in genesis.registry.shards().skip(real) {
            let interval = millis(settings.block.interval_ms.into());
            let first = super::START + dice.up_to(interval);
            agenda.add(dice.up_to(TICK), Due::Tick(shard));
            stand_ins.push(StandIn::new(&ledger, shard, real, (first, interval)));
        }
        let (tally, now, leaders, arrivals, requests) = Default::default();
        Ok(Self {
            ledger,
            tally,
            now,
            nodes,
            stand_ins,
            real,
            leaders,
            arrivals,
            requests,
            agenda,
            dice,
        })
    }

    pub(super) fn stand_in(&mut self, shard: ShardId) -> Option<&mut StandIn> {
        self.stand_ins.get_mut(shard.index().checked_sub(self.real)?)
    }

    /// Gives `orders` to the shard's leader. The run fails if it is refused any, or loses the lead.
    pub(super) fn submit(&mut self, shard: ShardId, orders: Vec<Checked>) -> Result<()> {
        if !self.leaders.contains_key(&shard) {
            let mut members = Seat::ALL.into_iter().map(|seat| NodeId::Shard(shard, seat));
            let leader = members.find(|it| self.nodes[it].host.status().leading);
            self.leaders
                .insert(shard, leader.with_context(|| format!("shard {shard} has no leader"))?);
        }
        orders.into_iter().for_each(|it| self.ask(self.leaders[&shard], Request::Submit(it)));
        Ok(())
    }

    pub(super) fn run_until(&mut self, end: Time) -> Result<()> {
        while self.agenda.next_at() <= end {
            self.now = self.agenda.next_at();
            match self.agenda.pop_due(self.now).expect("it is due") {
                Due::Wake(node) => self.wake(node)?,
                Due::Tell(node, event) => self.tell(node, *event),
                Due::Tick(shard) => {
                    self.agenda.add(self.now + TICK, Due::Tick(shard));
                    self.play(shard, None);
                }
            }
        }
        self.now = end;
        Ok(())
    }

    fn ask(&mut self, node: NodeId, request: Request) {
        self.requests += 1;
        self.tell(node, Event::Request(RequestId(self.requests), request));
    }

    fn tell(&mut self, to: NodeId, event: Event) {
        if let Some(node) = self.nodes.get_mut(&to) {
            node.inbox.push(event);
            let at = self.now + self.dice.up_to(REACTION);
            self.wake_by(to, at);
        } else if let (NodeId::Shard(shard, seat), Event::Message { from, message }) = (to, event) {
            self.play(shard, Some((from, seat, message)));
        }
    }

    fn play(&mut self, shard: ShardId, heard: Option<(NodeId, Seat, Message)>) {
        let stand_in = &mut self.stand_ins[shard.index() - self.real];
        if let Some((from, seat, message)) = heard {
            stand_in.handle(self.now, from, seat, message);
        }
        for (seat, to, message) in stand_in.advance(self.now, &self.ledger) {
            self.send(NodeId::Shard(shard, seat), to, message);
        }
    }

    fn wake_by(&mut self, id: NodeId, at: Time) {
        let node = self.nodes.get_mut(&id).expect("only real nodes are woken");
        if node.wake.is_none_or(|slot| at < slot.at) {
            node.wake.into_iter().for_each(|slot| self.agenda.cancel(slot));
            node.wake = Some(self.agenda.add(at, Due::Wake(id)));
        }
    }

    fn wake(&mut self, id: NodeId) -> Result<()> {
        let now = Now { moment: Moment(self.now), wall: Timestamp(self.now.as_micros() as u64) };
        let Node { host, inbox, wake, has_begun, .. } =
            self.nodes.get_mut(&id).expect("only real nodes are woken");
        *wake = None;
        if !*has_begun {
            let status = host.status();
            *has_begun = status.leader.is_some();
            if status.readiness == Readiness::Empty {
                inbox.push(Event::Request(RequestId(0), Request::Bootstrap));
            }
        }
        inbox.drain(..).for_each(|event| host.handle(now, event));
        host.advance(now);
        let effects = Vec::from_iter(std::iter::from_fn(|| host.poll()));
        let deadline = host.deadline().0.max(self.now) + Duration::from_micros(1);
        self.wake_by(id, deadline);
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.send(id, to, message),
                Effect::Job(job) => self.work(id, job),
                Effect::Answer(_, Ok(Reply::Orders(_))) => self.tally.payments += 1,
                Effect::Answer(RequestId(1..), Err(failure)) => bail!("{id} says: {failure}"),
                Effect::Halt(halt) => bail!("{id} stops: {halt}"),
                Effect::Answer(..) | Effect::Final(_) | Effect::Roster(_) | Effect::Withdraw(_) => {
                }
            }
        }
        Ok(())
    }

    fn work(&mut self, id: NodeId, job: Job) {
        let (lane, mut cpu) = (job.lane(), Burnt(Duration::ZERO));
        let done = job.run(&mut cpu);
        let longest = if matches!(lane, Lane::Seal | Lane::Verify(_)) { LONG_JOB } else { JOB };
        let node = self.nodes.get_mut(&id).expect("only real nodes have jobs");
        let end = node.busy_until.entry(lane).or_default();
        *end = self.now.max(*end) + cpu.0 + longest / 2 + self.dice.up_to(longest / 2);
        self.agenda.add(*end, Due::Tell(id, Event::Done(done).into()));
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        self.tally.count(self.real, (from, to), &message);
        let transit = LATENCY / 2 + self.dice.up_to(LATENCY / 2);
        let at = self.arrivals.entry((from, to)).or_default();
        *at = (self.now + transit).max(*at);
        self.agenda.add(*at, Due::Tell(to, Event::Message { from, message }.into()));
    }
}

impl Threads for Burnt {}

impl Cpu for Burnt {
    fn burn(&mut self, time: Duration) -> bool {
        self.0 += time;
        true
    }
}
