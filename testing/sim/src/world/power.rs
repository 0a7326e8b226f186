//! Starting, pausing and stopping nodes.

use std::{sync::Arc, time::Duration};

use kedge_committee::BootId;
use kedge_host::{Event, Halt, Host, Identity, OpenError, StateSource, Storage};
use kedge_ledger::{Edition, Generation, NodeId, Refill, RosterEvidence, ThisThread};
use kedge_service::Readiness;
use kedge_store::Checkpoints;
use kedge_wire::Gossip;

use super::{Committee, Due, Machine, Notice, Soundness, World, machine::Process};
use crate::{
    agenda::Time,
    coverage::Path,
    oracle::{Check, broken, require},
};

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    /// The machine stays up. What was sent arrives, and connections are seen to close.
    Crash,
    /// Unsynced writes are lost or torn, nothing more arrives, and nobody is told.
    PowerLoss,
}

impl World {
    /// Gives `node` a machine with an empty disk, unless it has one, and starts it after `delay`.
    pub(crate) fn add_machine(&mut self, node: NodeId, delay: Duration) {
        if !self.machines.contains_key(&node) {
            let mut machine = Machine::new(self.disk_time, &mut self.dice);
            machine.listed = self.roster.edition();
            self.machines.insert(node, machine);
            self.agenda.add(self.now + delay, Due::Restart(node));
        }
    }

    /// Switches a seat's machine off, and starts the spare that `edition` has given that seat.
    pub(crate) fn start_spare(
        &mut self,
        edition: Edition,
        refill: &Refill,
        evidence: Arc<RosterEvidence>,
    ) -> Check {
        self.stop(refill.node, Stop::PowerLoss)?;
        let mut machine = Machine::new(self.disk_time, &mut self.dice);
        (machine.generation, machine.key_edition) = (Generation::of_key(edition), edition);
        (machine.relocated_in, machine.listed) = (edition, edition);
        (machine.lacks_origin, machine.soundness) = (true, Soundness::Recovering);
        machine.spare = Some((refill.spare.id, evidence));
        self.machines.insert(refill.node, machine);
        self.start(refill.node)
    }

    /// Starts `node` from whatever its disk holds, unless it is running.
    pub(crate) fn start(&mut self, node: NodeId) -> Check {
        if self.is_up(node) || self.machines[&node].is_lost {
            return Ok(());
        }
        let opened = self.open(node);
        self.trace(node, format_args!("starts: {:?}", opened.as_ref().map(drop)));
        let machine = self.machine(node);
        machine.has_power = true;
        match opened {
            Ok(host) => {
                machine.process = Some(Process::new(host));
                machine.has_flipped_log = false;
                if machine.soundness == Soundness::Rotting {
                    machine.soundness = Soundness::Recovering;
                }
                if let Some((_, evidence)) = machine.spare.clone() {
                    self.tell(
                        node,
                        Event::Message { from: node, message: Gossip::Roster(evidence).into() },
                    );
                }
                self.wake_by(node, self.now);
            }
            Err(error) => {
                require!(machine.excuses(&error), "liveness", "{node} cannot start: {error}");
                machine.disk.crash();
                self.paths.count(Path::StartsFailed);
                self.restart_soon(node);
            }
        }
        self.report_syncs(node)
    }

    /// What `node` would tell its gateway.
    #[cfg(test)]
    pub(crate) fn orders_left(&mut self, node: NodeId) -> Option<u64> {
        self.machine(node).running().host.orders_left()
    }

    /// Frees all that `node` has in memory, and does nothing else. The run cannot go on.
    #[cfg(test)]
    pub(crate) fn drop_process(&mut self, node: NodeId) {
        self.machine(node).process = None;
    }

    /// Whether `node`, which has just started, did so from a colleague's checkpoint. One of its own
    /// can be past the false entry too, and then holds what came of it.
    pub(crate) fn has_left_false_entry(&self, node: NodeId) -> bool {
        let machine = &self.machines[&node];
        let checkpoints = Checkpoints::open(Arc::new(machine.disk.clone()), &self.settings.store);
        let newest = checkpoints.ok().and_then(|it| it.list().first().copied());
        newest.zip(machine.diverged_at).is_some_and(|(newest, applied)| newest.index >= applied)
    }

    /// Has `node` lose power again in the middle of reading and repairing its disk.
    pub(crate) fn start_in_vain(&mut self, node: NodeId) -> Check {
        if self.is_up(node) {
            return Ok(());
        }
        let operations = self.dice.within(0..80);
        self.machine(node).disk.fail_after(operations);
        drop(self.open(node));
        self.stop(node, Stop::PowerLoss)
    }

    /// Stops `node` until it is started again.
    pub(crate) fn stop(&mut self, node: NodeId, how: Stop) -> Check {
        self.trace(node, format_args!("stops: {how:?}"));
        self.collect_counters(node);
        self.survey_archive(node);
        let machine = self.machines.get_mut(&node).expect("the node is in the registry");
        if let Some(process) = machine.process.take() {
            process.die(&machine.disk, &mut self.dice);
        }
        if how == Stop::PowerLoss {
            machine.has_power = false;
            machine.disk.power_loss(self.dice.any());
        }
        self.agenda.retain(|due| match *due {
            Due::Wake(at) | Due::Restart(at) => at != node,
            Due::Work(at, _) | Due::MidProof(at) | Due::Finish(at, ..) => at != node,
            Due::Deliver { from, .. } => from != node || how == Stop::Crash,
            Due::Hint { .. } | Due::Carry => true,
        });
        self.narrow.reset(node);
        if how == Stop::Crash {
            self.nodes().into_iter().for_each(|other| self.hint(other, node));
        }
        for id in self.oracle.waiting_at(node) {
            self.oracle.responded(node, id, &None, &mut self.paths)?;
            self.notices.push_back(Notice::Response(id, None));
        }
        self.report_syncs(node)
    }

    /// Has `node` handle nothing before `until`. What is sent to it meanwhile waits.
    pub(crate) fn pause(&mut self, node: NodeId, until: Time) {
        if let Some(process) = &mut self.machine(node).process {
            process.paused_until = until;
        }
    }

    pub(crate) fn is_healthy(&mut self, node: NodeId) -> bool {
        let is_healthy = self.status(node).is_some_and(|it| it.readiness == Readiness::Healthy);
        let machine = self.machine(node);
        if is_healthy && machine.soundness == Soundness::Recovering {
            machine.soundness = Soundness::Sound;
        }
        is_healthy
    }

    /// Whether `node`'s disk can be damaged without its committee having three damaged seats. Once a
    /// committee has begun, the empty disk of a member that has yet to join counts as one.
    pub(crate) fn may_damage(&mut self, node: NodeId) -> bool {
        let Some(committee) = Committee::of(node) else { return false };
        let others = committee.members().into_iter().filter(|&other| other != node);
        let mut joined = Vec::from(committee.members());
        joined.retain(|it| self.machines.get(it).is_some_and(|it| it.has_joined));
        let is_empty = |it| !joined.is_empty() && !joined.contains(&it);
        others.filter(|&other| !self.is_sound(other) || is_empty(other)).count() < 2
    }

    pub(crate) fn is_sound(&mut self, node: NodeId) -> bool {
        self.is_healthy(node);
        self.machines[&node].soundness == Soundness::Sound
    }

    /// Adds the counters of `node`'s process to the run's. That is done once, as it ends.
    pub(crate) fn collect_counters(&mut self, node: NodeId) {
        if let Some(status) = self.status(node) {
            self.paths.merge(&status.counters);
        }
    }

    /// A node that stops itself must have a reason, and is started again as a supervisor would.
    pub(super) fn halt(&mut self, node: NodeId, halt: &Halt) -> Check {
        let machine = self.machine(node);
        match halt {
            Halt::Asked => self.paths.count(Path::HaltsAsAsked),
            Halt::Disk(error) => {
                require!(
                    machine.excuses(error) || machine.has_found_flip(error),
                    "liveness",
                    "{node} stops on a good disk: {error}"
                );
                self.paths.count(Path::HaltsOnDisk);
            }
            Halt::Replaced(successor) => {
                require!(successor.key_edition() > machine.key_edition, "roster", "{node}: {halt}");
            }
            Halt::WentBack => broken!("liveness", "{node} stops: {halt}"),
            Halt::HasAccounts => require!(machine.lacks_origin, "liveness", "{node} stops: {halt}"),
            Halt::Diverged { .. } => {
                require!(machine.soundness == Soundness::Misled, "P3", "{node} stops: {halt}");
                machine.soundness = Soundness::Recovering;
                self.paths.count(Path::HaltsOnDivergence);
            }
        }
        self.stop(node, Stop::Crash)?;
        self.restart_soon(node);
        Ok(())
    }

    fn restart_soon(&mut self, node: NodeId) {
        self.agenda.add(self.now + self.dice.millis(10..500), Due::Restart(node));
    }

    fn open(&mut self, node: NodeId) -> Result<Host, OpenError> {
        let (keys, machine) = (self.fixture.keys, &self.machines[&node]);
        let (generation, spare) = (machine.generation, machine.spare.as_ref().map(|it| it.0));
        let key =
            spare.map_or_else(|| keys.node(node, machine.key_edition), |it| keys.spare_key(it));
        let identity = Identity { genesis: self.genesis.clone(), node, generation, key };
        let disk = machine.tap.on(&machine.disk);
        let objects = self.store.as_ref().map(|it| it.objects_of(node).shared());
        let storage = Storage { disk: disk.clone(), objects };
        let (boot, now) = (BootId(self.dice.any().into()), machine.clock.read(self.now));
        let mut settings = self.settings.clone();
        settings.leadership.priority = self.machines[&node].priority;
        settings.block.key_window_hours = crate::plan::key_window_hours(&settings);
        if node.seat().is_some_and(|seat| seat.index() < self.keepers) {
            settings.disk.retention_blocks = 0;
        }
        match node {
            NodeId::Main(_) => Host::open_main(identity, settings, storage, boot, now),
            NodeId::Verifier(_) => Host::open_verifier(identity, &settings, disk, now),
            NodeId::Shard(shard, _) => {
                let state = self.fixture.origin(shard);
                let mut source =
                    StateSource::in_memory(state.sealed().accounts(), Arc::new(ThisThread));
                if self.machines[&node].lacks_origin {
                    source.holdings = Arc::new(|_, _| Err(std::io::ErrorKind::NotFound.into()));
                    (source.has_run, source.was_spare) = (spare.is_none(), spare.is_some());
                }
                Host::open_shard(identity, settings, storage, source, boot, now)
            }
        }
    }
}
