//! The faults of a storm.
//!
//! Half strike at a random time, and favour leaders. The others lie in ambush, and strike a node
//! the instant that it has voted, acknowledged, sealed, or done something else that it must not
//! forget. The only limit is that of the fault model: two damaged seats in a committee at a time.

mod faults;
mod plots;
mod steering;
mod words;

use std::{collections::BTreeMap, time::Duration};

use kedge_host::Event;
use kedge_ledger::NodeId;
use kedge_service::Request;
use kedge_store::MemoryDisk;

pub(super) use self::faults::Fault;
use self::steering::Steering;
use super::{
    agenda::{Agenda, Time, millis},
    coverage::{Injected, Path},
    dice::Dice,
    liars::{Forgery, Lie},
    oracle::Check,
    plan::{Plan, RESERVE_BYTES},
    world::{Committee, Cue, Soundness, Stop, Weather, World},
};

/// The most faults that lie in wait at once. A new one displaces the oldest.
const MAX_AMBUSHES: usize = 4;

enum Due {
    Strike,
    Steer,
    Start(NodeId),
    /// A restart, at which a member finds out what has happened to its disk.
    Reveal(NodeId),
    Mend(NodeId),
    ClearUp,
    Repent(NodeId),
    /// The second half of [`Fault::Amnesia`]: the leader, and the followers that kept up.
    Forget(NodeId, Vec<NodeId>),
    HandOver(NodeId),
    /// A member is told that its connection to this leader has closed.
    Desert(NodeId, NodeId),
    AskNewest(NodeId),
    /// The operator tells this member's colleagues that it is switched off.
    Name(NodeId),
}

pub(super) struct Nemesis {
    faults: Vec<Fault>,
    gap: Duration,
    agenda: Agenda<Due>,
    ambushes: Vec<(Cue, Fault)>,
    /// Earlier copies of disks.
    backups: BTreeMap<NodeId, Vec<MemoryDisk>>,
    steering: Option<Steering>,
    dice: Dice,
}

impl Nemesis {
    pub(super) fn new(plan: &Plan, dice: Dice) -> Self {
        let (agenda, ambushes, backups) = Default::default();
        let own_dice = Dice::new(plan.setup.seed.rotate_right(9));
        let steering = plan.steering_gap.map(|gap| Steering::new(gap, own_dice));
        Self {
            faults: plan.faults.clone(),
            gap: plan.fault_gap,
            agenda,
            ambushes,
            backups,
            steering,
            dice,
        }
    }

    pub(super) fn begin(&mut self, now: Time) {
        self.plan_strike(now);
        if let Some(steering) = &mut self.steering {
            self.agenda.add(now + steering.gap(), Due::Steer);
        }
    }

    fn plan_strike(&mut self, now: Time) {
        if !self.faults.is_empty() {
            self.agenda.add(now + self.dice.up_to(2 * self.gap), Due::Strike);
        }
    }

    /// Ends every fault, and starts every node.
    pub(super) fn relent(&mut self, world: &mut World) -> Check {
        (self.agenda, self.ambushes) = Default::default();
        world.network.heal();
        world.liars.lies.clear();
        world.end_slow_seals();
        for node in world.nodes() {
            mend(world, node);
            // This calls off a failure of a sync that has yet to come.
            world.machine(node).disk.crash();
            reveal(world, node)?;
            world.start(node)?;
        }
        Ok(())
    }

    pub(super) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    pub(super) fn step(&mut self, world: &mut World) -> Check {
        match self.agenda.pop_due(world.now) {
            None => {}
            Some(Due::Strike) => self.choose(world)?,
            Some(Due::Steer) => {
                let steering = self.steering.as_mut().expect("only it is ever due to steer");
                steering.act(world);
                self.agenda.add(world.now + steering.gap(), Due::Steer);
            }
            Some(Due::Start(node)) => {
                if !world.is_up(node) && self.dice.percent(15) {
                    world.faults.count(Injected::PowerLossWhileStarting);
                    world.start_in_vain(node)?;
                }
                world.start(node)?;
            }
            Some(Due::Reveal(node)) => reveal(world, node)?,
            Some(Due::Mend(node)) => mend(world, node),
            Some(Due::HandOver(leader)) => ask_all(world, &[leader], &Request::HandOver),
            Some(Due::Desert(node, leader)) => world.tell(node, Event::LinkDown(leader)),
            Some(Due::AskNewest(node)) => plots::ask_newest(world, node),
            Some(Due::Name(node)) => words::name(world, node),
            Some(Due::ClearUp) => world.network.weather = Weather::default(),
            Some(Due::Repent(node)) => world.liars.lies.retain(|&(liar, _)| liar != node),
            Some(Due::Forget(leader, followers)) => {
                let until = world.now + self.dice.millis(1000..3000);
                world.network.separate(&[leader], &world.nodes(), until);
                for node in followers {
                    self.replace_disk(world, node, Fault::OldDisk, millis(1))?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn handle_cue(&mut self, world: &mut World, cue: Cue, node: NodeId) -> Check {
        let Some(at) = self.ambushes.iter().position(|ambush| ambush.0 == cue) else {
            return Ok(());
        };
        let (_, fault) = self.ambushes.remove(at);
        world.paths.count(Path::Ambush(cue));
        self.strike(world, fault, node)
    }

    fn choose(&mut self, world: &mut World) -> Check {
        self.plan_strike(world.now);
        let (fault, mut node) = (self.dice.pick(&self.faults), self.dice.pick(&world.nodes()));
        if self.faults.contains(&Fault::OldDisk) {
            world.nodes().into_iter().for_each(|node| self.back_up(world, node));
        }
        if self.dice.percent(50) || fault == Fault::ProverLoss {
            let cue = self.dice.pick(fault.worst_cues());
            self.ambushes.push((cue, fault));
            self.ambushes.drain(..self.ambushes.len().saturating_sub(MAX_AMBUSHES));
            return Ok(());
        }
        if let Some(committee) = Committee::of(node).filter(|_| self.dice.percent(40)) {
            node = world.leader(committee).unwrap_or(node);
        }
        self.strike(world, fault, node)
    }

    fn strike(&mut self, world: &mut World, fault: Fault, node: NodeId) -> Check {
        let most = self.dice.pick(&[30, 500, 1500, 4000]);
        let length = self.dice.millis(1..most);
        world.trace(node, format_args!("FAULT {fault:?} for {length:?}"));
        // The victim comes first, and its colleagues follow in any order.
        let colleagues = Committee::of(node).into_iter().flat_map(Committee::members);
        let mut members = vec![node];
        members.extend(self.dice.shuffled(colleagues.filter(|&other| other != node)));
        let struck = match fault {
            Fault::Crash => self.stop(world, &[node], Stop::Crash, length)?,
            Fault::PowerLoss => self.stop(world, &[node], Stop::PowerLoss, length)?,
            Fault::ProverLoss => {
                let how = self.dice.pick(&[Stop::Crash, Stop::PowerLoss]);
                self.stop(world, &[node], how, length)?
            }
            Fault::PowerLossOfMajority => {
                members.truncate(3);
                self.stop(world, &members, Stop::PowerLoss, length)?
            }
            Fault::PowerLossOfCommittee => self.stop(world, &members, Stop::PowerLoss, length)?,
            Fault::PowerLossOfAll => self.stop(world, &world.nodes(), Stop::PowerLoss, length)?,
            Fault::OldDisk | Fault::EmptyDisk => self.replace_disk(world, node, fault, length)?,
            Fault::Amnesia => self.amnesia(world, node),
            Fault::FutileHandOver => self.hand_over_in_vain(world, node),
            Fault::Usurpation => self.usurp(world, node),
            Fault::LostIndex => {
                world.machine(node).lose_index();
                self.stop(world, &[node], Stop::Crash, length)?
            }
            Fault::BitFlip => self.flip_bits(world, node, length),
            Fault::SwitchedOff => self.do_without(world, &members, length)?,
            // The lie must outlast a proof.
            Fault::TamperingProver | Fault::ForgingProver => {
                self.lie(world, fault, &members, length + millis(600))
            }
            Fault::TamperingMember | Fault::ForgingMember | Fault::LyingVerifier => {
                self.lie(world, fault, &members, length)
            }
            _ => {
                self.disturb_network(world, fault, &members, length);
                self.disturb_machines(world, fault, &members, length);
                true
            }
        };
        world.faults.add(Injected::Nemesis(fault), struck.into());
        Ok(())
    }

    fn stop(
        &mut self,
        world: &mut World,
        nodes: &[NodeId],
        how: Stop,
        length: Duration,
    ) -> Check<bool> {
        for &node in nodes {
            world.stop(node, how)?;
            self.agenda.add(world.now + length + self.dice.up_to(length / 4), Due::Start(node));
        }
        Ok(true)
    }

    fn disturb_network(
        &mut self,
        world: &mut World,
        fault: Fault,
        members: &[NodeId],
        length: Duration,
    ) {
        let (until, everybody) = (world.now + length, world.nodes());
        let (victim, network) = (&members[..1], &mut world.network);
        let outsiders: Vec<_> =
            everybody.iter().copied().filter(|it| !members.contains(it)).collect();
        let (minority, majority) = members.split_at(members.len().min(2));
        match fault {
            Fault::Isolation => network.separate(victim, &everybody, until),
            Fault::Split => network.separate(minority, majority, until),
            Fault::Exile => network.separate(members, &outsiders, until),
            Fault::OneWay => {
                let others = self.dice.pick(&[&everybody[..], members, majority, &outsiders]);
                let (from, to) = self.dice.pick(&[(victim, others), (others, victim)]);
                network.cut(from, to, until);
            }
            Fault::LostLinks => {
                let percent = self.dice.pick(&[20, 70, 100]);
                let lost: Vec<_> =
                    outsiders.into_iter().filter(|_| self.dice.percent(percent)).collect();
                // It takes some seconds for a leader to find this out.
                return network.separate(victim, &lost, until + millis(3000));
            }
            Fault::Loss => network.weather.loss_percent = self.dice.pick(&[2, 10, 40]),
            Fault::Delay => network.weather.delay_percent = self.dice.pick(&[2, 10, 60]),
            Fault::Duplication => network.weather.duplicate_percent = self.dice.pick(&[5, 40]),
            _ => return,
        }
        if matches!(fault, Fault::Loss | Fault::Delay | Fault::Duplication) {
            self.agenda.add(until, Due::ClearUp);
        } else if self.dice.percent(30) {
            // Told at once, the others elect a leader while the old one still believes that it is.
            members[1..].iter().for_each(|&other| world.tell(other, Event::LinkDown(members[0])));
        }
    }

    fn disturb_machines(
        &mut self,
        world: &mut World,
        fault: Fault,
        members: &[NodeId],
        length: Duration,
    ) {
        let (now, node) = (world.now, members[0]);
        let some = &members[..self.dice.pick(&[1, 1, 2, 5]).min(members.len())];
        match fault {
            Fault::Pause => world.pause(node, now + length),
            Fault::HandOver => ask_all(world, members, &Request::HandOver),
            Fault::FalseHint => {
                let told =
                    world.nodes().into_iter().filter(|&it| it != node && self.dice.percent(70));
                told.for_each(|other| world.tell(other, Event::LinkDown(node)));
            }
            Fault::ClockJump => {
                let clock = &mut world.machine(node).clock;
                clock.jump(length * self.dice.pick(&[0, 1, 10, 100_000]));
                clock.set_wall(&mut self.dice);
            }
            _ => {}
        }
        for &node in some {
            let machine = world.machine(node);
            match fault {
                Fault::ClockDrift => {
                    machine.clock.set_rate(now, self.dice.pick(&[30, 90, 110, 400]))
                }
                Fault::SlowDisk => machine.disk_delay = millis(self.dice.pick(&[30, 300, 2000])),
                Fault::SlowProcessor => machine.processor_slowness = self.dice.pick(&[3, 10]),
                Fault::FailedSync => machine.disk.fail_next_sync(),
                Fault::FullDisk => {
                    let free = self.dice.pick(&[0, 2000, 20_000, RESERVE_BYTES - 1]);
                    machine.disk.set_capacity(Some(machine.disk.used_bytes() + free));
                }
                _ => return,
            }
            machine.is_disk_failing |= matches!(fault, Fault::FailedSync | Fault::FullDisk);
            self.agenda.add(now + length, Due::Mend(node));
        }
    }

    /// A machine that is replaced takes its old disks with it.
    pub(super) fn forget_backups(&mut self, node: NodeId) {
        self.backups.remove(&node);
    }

    fn back_up(&mut self, world: &mut World, node: NodeId) {
        let machine = world.machine(node);
        self.backups.entry(node).or_default().push(machine.disk.fork());
    }

    fn replace_disk(
        &mut self,
        world: &mut World,
        node: NodeId,
        fault: Fault,
        length: Duration,
    ) -> Check<bool> {
        if !world.may_damage(node) {
            return Ok(false);
        }
        let how = self.dice.pick(&[Stop::Crash, Stop::PowerLoss]);
        self.stop(world, &[node], how, length)?;
        let backups = self.backups.get(&node).filter(|_| fault == Fault::OldDisk);
        let disk = backups.map(|all| self.dice.pick(all)).unwrap_or_default();
        let machine = world.machine(node);
        machine.disk = disk.fork();
        machine.soundness = Soundness::Recovering;
        // Checkpoints and archives are asked for too seldom for a liar to come upon one by chance.
        let mut lying = vec![Fault::TamperingMember, Fault::ForgingMember];
        lying.retain(|it| self.faults.contains(it));
        if let Some(lying) = self.dice.pick_any(&lying) {
            let members =
                self.dice.shuffled(Committee::of(node).into_iter().flat_map(Committee::members));
            self.lie(world, lying, &members, length + millis(500));
        }
        Ok(true)
    }

    fn flip_bits(&mut self, world: &mut World, node: NodeId, length: Duration) -> bool {
        if !world.may_damage(node) {
            return false;
        }
        let machine = world.machine(node);
        for _ in 0..self.dice.pick(&[1, 1, 3, 20]) {
            if let Some(file) = machine.disk.flip_bit(self.dice.any()) {
                machine.note_flip(&file);
            }
        }
        machine.soundness = Soundness::Rotting;
        self.agenda.add(world.now + length, Due::Reveal(node));
        true
    }

    fn lie(
        &mut self,
        world: &mut World,
        fault: Fault,
        members: &[NodeId],
        length: Duration,
    ) -> bool {
        let verifier = [NodeId::of_verifier(world.liars.verifier)];
        let (liars, lies) = match fault {
            Fault::LyingVerifier => (&verifier[..], vec![Lie::Verdict]),
            Fault::TamperingProver => {
                (members, vec![self.dice.pick(&[Lie::Proof, Lie::Candidate])])
            }
            Fault::ForgingProver => {
                (members, vec![Lie::Forged(self.dice.pick(&[Forgery::Proof, Forgery::Segment]))])
            }
            Fault::ForgingMember => {
                let all = [Forgery::Checkpoint, Forgery::Archive, Forgery::Bundle, Forgery::Parcel];
                (members, all.map(Lie::Forged).to_vec())
            }
            _ => (
                members,
                vec![
                    Lie::Signature,
                    Lie::Bundle,
                    Lie::Anchor,
                    Lie::Checkpoint,
                    Lie::Archive,
                    Lie::Roster,
                    Lie::Relay,
                ],
            ),
        };
        for &liar in liars.iter().take(self.dice.pick(&[1, 2, 5])) {
            world.liars.lies.extend(lies.iter().map(|&lie| (liar, lie)));
            self.agenda.add(world.now + 2 * length, Due::Repent(liar));
        }
        true
    }
}

fn reveal(world: &mut World, node: NodeId) -> Check {
    if world.machine(node).soundness != Soundness::Rotting {
        return Ok(());
    }
    world.stop(node, Stop::Crash)?;
    world.start(node)
}

fn mend(world: &mut World, node: NodeId) {
    let now = world.now;
    let machine = world.machine(node);
    (machine.disk_delay, machine.processor_slowness) = (Duration::ZERO, 1);
    (machine.is_disk_throttled, machine.log_stalled_until) = (false, Time::ZERO);
    (machine.scheduling_delay, machine.is_saturated) = (Duration::ZERO, false);
    machine.clock.set_rate(now, 100);
    machine.disk.set_capacity(None);
}

fn ask_all(world: &mut World, nodes: &[NodeId], request: &Request) {
    for &node in nodes {
        world.ask(node, request.clone());
    }
}
