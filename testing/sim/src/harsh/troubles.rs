//! Faults that last for seconds, and what an operator does to a ledger in a storm.

use std::{collections::BTreeSet, time::Duration};

use kedge_host::{Event, Settings};
use kedge_ledger::{Generation, MAJORITY, NodeId, SEATS, Seat};
use kedge_proof::Cost;
use kedge_service::{Outlook, Readiness, Request};
use strum::{Display, VariantArray};

use super::files;
use crate::{
    agenda::{Time, millis, seconds},
    coverage::Injected,
    dice::Dice,
    oracle::{Check, require},
    plan::{self, RESERVE_BYTES},
    run::Run,
    world::{Committee, Soundness, Stop, World},
};

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Trouble {
    CleanStop,
    CleanStopOfMost,
    Excuse,
    Replace,
    /// Every member loses power. One or two stay off, and are named as switched off.
    Blackout,
    NewProofCost,
    /// Members start again with other settings.
    NewSettings,
    LongDeath,
    LongCut,
    LongAilment,
    LongLogStall,
    LongFullDisk,
    /// Reads fail now and then, or for a while, and no byte is harmed.
    ReadErrors,
    /// Some files of a member are cut short, deleted or swapped.
    SpoiledFiles,
    /// Every message of one kind is lost, or held back.
    Ban,
    /// Some messages arrive once more, seconds later.
    Echo,
}

enum Later {
    Start(NodeId),
    Restart(NodeId),
    Name(Committee, Vec<NodeId>),
    Cure(NodeId),
}

impl Run {
    /// A storm under load, and then whatever `kedge status` would tell the operator to do.
    pub(crate) fn harsh_storm(&mut self, length: Duration, troubles: &[Trouble]) -> Check {
        let dice = &mut self.dice.split();
        let (end, gap) = (self.world.now + length, millis(dice.pick(&[200, 600, 1500])));
        // Here the main shard can be down for long, and a move waits for it.
        self.world.oracle.may_hold_moves = true;
        self.clients.apply_load(self.world.now, end);
        let (mut later, mut seasoned) = (Vec::<(Time, Later)>::new(), BTreeSet::new());
        let mut next = self.world.now + dice.up_to(2 * gap);
        while self.world.now < end {
            let soonest = later.iter().map(|it| it.0).fold(next.min(end), Time::min);
            self.run_until(soonest, |_| false)?;
            let now = self.world.now;
            for (_, due) in Vec::from_iter(later.extract_if(.., |it| it.0 <= now)) {
                match due {
                    Later::Start(node) => self.world.start(node)?,
                    Later::Restart(node) => {
                        self.world.stop(node, Stop::Crash)?;
                        self.world.start(node)?;
                    }
                    Later::Name(committee, off) => self.name_as_switched_off(committee, &off),
                    Later::Cure(node) => cure(&mut self.world, node),
                }
            }
            if now >= next && now < end {
                next = now + dice.up_to(2 * gap) + millis(1);
                let committee = dice.pick(&self.committees());
                // A log that has yet to get its first entry counts as damaged after a restart.
                let has_log = |it| self.world.status(it).is_some_and(|it| it.last_entry > (0, 0));
                if seasoned.contains(&committee) || committee.members().into_iter().all(has_log) {
                    seasoned.insert(committee);
                    self.trouble(dice.pick(troubles), committee, dice, &mut later)?;
                }
            }
        }
        self.world.nodes().into_iter().for_each(|node| cure(&mut self.world, node));
        self.world.meddling.lift_bans();
        self.nemesis.relent(&mut self.world)?;
        for _ in (0..4).take_while(|_| troubles.contains(&Trouble::Replace)) {
            self.run_for(seconds(4))?;
            self.committees().into_iter().try_for_each(|it| self.follow_advice(it))?;
        }
        // A clean stop may still be under way, and an excused seat cannot stand in for another.
        self.calm()?;
        self.run_for(seconds(5))?;
        self.calm()
    }

    pub(super) fn committees(&self) -> Vec<Committee> {
        self.world.shards().into_iter().map(Committee::Shard).chain([Committee::Main]).collect()
    }

    fn trouble(
        &mut self,
        trouble: Trouble,
        committee: Committee,
        dice: &mut Dice,
        later: &mut Vec<(Time, Later)>,
    ) -> Check {
        let world = &mut self.world;
        let (leader, mut members) = (world.leader(committee), dice.shuffled(committee.members()));
        if dice.percent(40) {
            members.sort_by_key(|&it| Some(it) != leader);
        }
        let (now, length) = (world.now, dice.millis(500..7000));
        let (node, some) = (members[0], &members[..dice.pick(&[1, 1, 2])]);
        world.trace(node, format_args!("TROUBLE {trouble} for {length:?} at {some:?}"));
        world.faults.count(Injected::Trouble(trouble));
        match trouble {
            Trouble::CleanStop => some.iter().for_each(|&it| world.tell(it, Event::Stop)),
            Trouble::CleanStopOfMost => {
                let most = &members[..dice.pick(&[MAJORITY, SEATS])];
                most.iter().for_each(|&it| world.tell(it, Event::Stop));
            }
            Trouble::Excuse => {
                for seat in Seat::ALL {
                    world.ask(leader.unwrap_or(node), Request::Excuse(seat));
                }
            }
            Trouble::Replace => {
                let status = leader.and_then(|it| world.status(it));
                let is_led = status.is_some_and(|it| it.readiness == Readiness::Healthy);
                if is_led && world.may_damage(node) {
                    let generation = world.machine(node).generation.next();
                    self.replace_machine(node, generation)?;
                    later.push((now + length / 8, Later::Start(node)));
                }
            }
            Trouble::Blackout => black_out(world, (&members, some), length, dice, later)?,
            Trouble::NewProofCost if committee == Committee::Main => {}
            Trouble::NewProofCost => set_proof_cost(world, &members, dice),
            Trouble::NewSettings => {
                world.settings = other_settings(world, dice);
                world.trace(node, format_args!("{:?}", world.settings));
                some.iter().for_each(|&it| world.tell(it, Event::Stop));
            }
            Trouble::LongDeath => {
                for &it in some {
                    world.stop(it, dice.pick(&[Stop::Crash, Stop::PowerLoss]))?;
                    later.push((now + length, Later::Start(it)));
                }
            }
            Trouble::LongCut => {
                let mut others = world.nodes();
                others.retain(|it| !some.contains(it));
                world.network.separate(some, &others, now + length);
            }
            Trouble::LongAilment => {
                for &it in some {
                    ail(world, it, dice);
                    later.push((now + length, Later::Cure(it)));
                }
            }
            Trouble::LongLogStall => {
                some.iter().for_each(|&it| world.machine(it).log_stalled_until = now + length / 2);
            }
            Trouble::LongFullDisk => {
                for &it in &members[..dice.pick(&[1, 2, MAJORITY, SEATS])] {
                    world.machine(it).leave_free(dice.pick(&[20_000, 60_000, RESERVE_BYTES - 1]));
                    later.push((now + length, Later::Cure(it)));
                }
            }
            Trouble::ReadErrors => fail_reads(world, &members, length, dice, later),
            Trouble::SpoiledFiles => spoil_files(world, node, length, dice, later)?,
            Trouble::Ban => world.meddling.ban(dice.percent(30).then_some(node), now + length),
            Trouble::Echo => world.meddling.echo(dice.pick(&[1, 10, 30]), now + length / 3),
        }
        Ok(())
    }

    /// Only machines that are really off are named, and never a third damaged seat.
    fn name_as_switched_off(&mut self, committee: Committee, off: &[NodeId]) {
        let (world, mut others) = (&mut self.world, committee.members().to_vec());
        others.retain(|it| !off.contains(it));
        let sound = others.iter().filter(|&&it| world.is_sound(it)).count();
        if sound >= MAJORITY && off.iter().all(|&it| !world.is_up(it)) {
            let mut seats = Vec::from_iter(off.iter().filter_map(|it| it.seat()));
            seats.sort();
            off.iter().for_each(|&it| count_as_damaged(world, it));
            others
                .into_iter()
                .for_each(|it| _ = world.ask(it, Request::SwitchedOff(seats.clone())));
        }
    }

    /// Leaves the new machine switched off.
    fn replace_machine(&mut self, node: NodeId, generation: Generation) -> Check {
        self.world.stop(node, Stop::PowerLoss)?;
        self.nemesis.forget_backups(node);
        let machine = self.world.machine(node);
        machine.disk = Default::default();
        (machine.generation, machine.soundness) = (generation, Soundness::Recovering);
        Ok(())
    }

    /// Does what `kedge status` would advise about a new machine that no leader has seated.
    fn follow_advice(&mut self, committee: Committee) -> Check {
        let members = committee.members();
        let running = Vec::from_iter(members.iter().filter_map(|&it| self.world.status(it)));
        let Some(best) = running.iter().max_by_key(|it| it.last_entry) else { return Ok(()) };
        let seated = &best.seated_generations;
        let is_unseated = |seat: &Seat| {
            let status = running.iter().find(|it| it.node == members[seat.index()]);
            status.is_some_and(|it| it.generation != seated[seat.index()])
        };
        match Outlook::of(running.iter()) {
            Outlook::Awaits(seats) if seats.iter().all(is_unseated) => {
                let off = Vec::from_iter(seats.iter().map(|it| members[it.index()]));
                off.iter().try_for_each(|&it| self.world.stop(it, Stop::Crash))?;
                for _ in 0..2 {
                    self.run_for(seconds(1))?;
                    self.name_as_switched_off(committee, &off);
                }
                self.run_for(seconds(2))?;
                off.iter().try_for_each(|&it| self.world.start(it))
            }
            Outlook::NeedsDisk { down, damaged }
                if down.len() == 2 && damaged.is_empty() && down.iter().all(is_unseated) =>
            {
                self.do_without_two_new_machines(committee, &down)
            }
            Outlook::NeedsReplacement(seats) if seats.iter().all(is_unseated) => {
                seats.into_iter().try_for_each(|seat| {
                    self.replace_machine(members[seat.index()], seated[seat.index()])?;
                    self.world.start(members[seat.index()])
                })
            }
            _ => Ok(()),
        }
    }

    /// The machines that they replace are gone for good, so nothing can return. The committee must
    /// refuse the word. They are its two damaged seats, so the last resort must then lose nothing.
    fn do_without_two_new_machines(&mut self, committee: Committee, down: &[Seat]) -> Check {
        let is_new = |node: &NodeId| node.seat().is_some_and(|seat| down.contains(&seat));
        let (off, others): (Vec<_>, Vec<_>) = committee.members().into_iter().partition(is_new);
        off.iter().try_for_each(|&it| self.world.stop(it, Stop::Crash))?;
        for word in [Request::SwitchedOff(down.to_vec()), Request::ForceStart(down.to_vec())] {
            let mut statuses = others.iter().filter_map(|&it| self.world.status(it));
            let waits = statuses.any(|it| down.iter().any(|seat| it.awaited.contains(seat)));
            require!(waits, "P11", "{committee:?} does not wait for seats {down:?}");
            for _ in 0..2 {
                self.run_for(seconds(1))?;
                others.iter().for_each(|&node| _ = self.world.ask(node, word.clone()));
            }
            self.run_for(seconds(2))?;
        }
        off.iter().try_for_each(|&it| self.world.start(it))
    }
}

/// Of the `members`, `some` stay off for `length`.
fn black_out(
    world: &mut World,
    (members, some): (&[NodeId], &[NodeId]),
    length: Duration,
    dice: &mut Dice,
    later: &mut Vec<(Time, Later)>,
) -> Check {
    let (now, committee) = (world.now, Committee::of(members[0]).expect("it is a member"));
    let mut off = Vec::new();
    for &it in members {
        let stays_off = some.contains(&it) && world.may_damage(it);
        world.stop(it, Stop::PowerLoss)?;
        let wait = if stays_off { length + seconds(2) } else { dice.millis(1..300) };
        later.push((now + wait, Later::Start(it)));
        if stays_off {
            count_as_damaged(world, it);
            off.push(it);
        }
    }
    for wait in [900, 1500, 2100].into_iter().filter(|_| !off.is_empty()) {
        later.push((now + millis(wait), Later::Name(committee, off.clone())));
    }
    Ok(())
}

/// Nothing is lost, so this may happen to any number of `members`.
fn fail_reads(
    world: &mut World,
    members: &[NodeId],
    length: Duration,
    dice: &mut Dice,
    later: &mut Vec<(Time, Later)>,
) {
    for &it in &members[..dice.pick(&[1, 2, MAJORITY, SEATS])] {
        let machine = world.machine(it);
        machine.disk.fail_reads(dice.pick(&[0, 3, 30]), dice.pick(&[1, 5, 50, u64::MAX]));
        machine.has_failing_reads = true;
        later.push((world.now + length, Later::Cure(it)));
    }
}

fn spoil_files(
    world: &mut World,
    node: NodeId,
    length: Duration,
    dice: &mut Dice,
    later: &mut Vec<(Time, Later)>,
) -> Check {
    if world.may_damage(node) {
        files::spoil(world, node, dice)?;
        later.push((world.now + length / 4, Later::Restart(node)));
    }
    Ok(())
}

fn set_proof_cost(world: &mut World, members: &[NodeId], dice: &mut Dice) {
    let cpu_ms = dice.pick(&[0, 50, 300, 1000]);
    let cpu_us_per_transfer = dice.pick(&[0, 0, 10_000]);
    for &it in &members[..dice.pick(&[1, MAJORITY, SEATS, SEATS])] {
        world.ask(it, Request::SetProofCost { cpu_ms, cpu_us_per_transfer });
    }
}

/// A seat that is named as switched off is one of the two that may be damaged.
fn count_as_damaged(world: &mut World, node: NodeId) {
    let soundness = &mut world.machine(node).soundness;
    if *soundness == Soundness::Sound {
        *soundness = Soundness::Recovering;
    }
}

fn ail(world: &mut World, node: NodeId, dice: &mut Dice) {
    match dice.within(0..5) {
        0 => world.machine(node).disk_delay = millis(145),
        1 => world.machine(node).is_disk_throttled = true,
        2 => world.machine(node).scheduling_delay = millis(80),
        3 => _ = world.network.packet_loss.insert(node, 5),
        _ => {
            let links = world.nodes().into_iter().map(|to| ((node, to), millis(100)));
            world.network.distances.extend(links);
        }
    }
}

fn cure(world: &mut World, node: NodeId) {
    let machine = world.machine(node);
    (machine.disk_delay, machine.scheduling_delay) = Default::default();
    machine.is_disk_throttled = false;
    machine.disk.set_capacity(None);
    machine.disk.fail_reads(0, 0);
    world.network.distances.retain(|link, _| link.0 != node);
    world.network.packet_loss.remove(&node);
}

/// All five members need the same timing, and nobody starts or stops keeping the past.
fn other_settings(world: &World, dice: &mut Dice) -> Settings {
    let (old, mut new) = (&world.settings, plan::settings(dice));
    super::vary(&mut new, dice);
    new.committee = old.committee;
    new.proof = Cost { segments: dice.pick(&[1, 2, 4, 5]), ..old.proof };
    new.limits.uncopied_accounts = dice.pick(&[0, 1, 65_536]);
    new.disk.answer_bytes = dice.pick(&[0, 2000, 2 << 20]);
    if world.keepers == 0 {
        new.disk.retention_blocks = old.disk.retention_blocks;
        new.store.archive_segment_heights = old.store.archive_segment_heights;
    } else if world.keepers < SEATS {
        new.disk.retention_blocks = dice.within(0..5);
    }
    new
}
