//! A storm in which machines die for good, and spares take their seats.
//!
//! Two healers run. One's amendments are held up for seconds, and a thief with their token asks for any
//! seat at all. A machine that seemed dead may come back at any point.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_anchor::{Healer, Sighting, Step};
use kedge_committee::Moment;
use kedge_ledger::{MAJORITY, NodeId, RosterEvidence, Seat, Vacancy};
use kedge_service::{Reply, Request};

use crate::{
    agenda::{Agenda, Time, millis, seconds},
    coverage::{Injected, Path},
    oracle::{Check, require},
    plan::Growth,
    run::{PATIENCE, Run},
    world::{Committee, Soundness, Stop},
};

const STORM: Duration = seconds(15);
/// The operator keeps so many spares idle.
const IDLE_SPARES: usize = 2;

/// The healers, and what they have learnt and sent.
#[derive(Default)]
pub(crate) struct Healing {
    healers: [Healer; 2],
    newest: Option<Arc<RosterEvidence>>,
    /// Amendments that are on their way to the main shard.
    late: Agenda<Request>,
}

impl Run {
    pub(crate) fn healing_storm(&mut self) -> Check {
        let mut healing = Healing::default();
        let shard = Committee::Shard(self.dice.pick(&self.world.shards()));
        let mut dead = self.dice.shuffled(shard.members());
        dead.truncate(self.dice.pick(&[1, 2]));
        self.clients.apply_load(self.world.now, self.world.now + seconds(2));
        self.lose_for_good(&dead)?;

        self.nemesis.begin(self.world.now);
        let end = self.world.now + STORM;
        self.clients.apply_load(self.world.now, end);
        let mut wakes_at = self.world.now + self.dice.up_to(3 * STORM);
        while self.world.now < end {
            self.heal(&mut healing)?;
            self.steal_a_seat(&healing);
            if self.world.now >= wakes_at {
                (wakes_at, self.world.machine(dead[0]).is_lost) = (Time::MAX, false);
                self.world.start(dead[0])?;
            }
        }
        self.nemesis.relent(&mut self.world)?;
        // The thief may have left so many seats vacant that it looks like a partition.
        healing.healers[0] = Healer::new(Some("none".into()));
        self.heal_until_whole(&mut healing)?;
        self.calm()
    }

    /// Stops these members of one shard, and waits until it can restart without them.
    pub(crate) fn lose_for_good(&mut self, members: &[NodeId]) -> Check {
        for &node in members {
            self.world.faults.count(Injected::MachineLost);
            self.world.stop(node, self.dice.pick(&[Stop::Crash, Stop::PowerLoss]))?;
            let machine = self.world.machine(node);
            (machine.is_lost, machine.soundness) = (true, Soundness::Recovering);
        }
        self.wait_for(|run| {
            let is_excused = |node: &NodeId| {
                let colleagues =
                    Seat::ALL.into_iter().filter_map(|it| run.world.status(node.colleague(it)?));
                colleagues
                    .filter(|it| node.seat().is_some_and(|seat| it.excused.contains(&seat)))
                    .count()
                    >= MAJORITY
            };
            members.iter().find(|it| !is_excused(it)).map(|node| format!("{node} is not excused"))
        })
    }

    /// Heals until every seat is active, and no amendment is left.
    pub(crate) fn heal_until_whole(&mut self, healing: &mut Healing) -> Check {
        let end = self.world.now + PATIENCE;
        loop {
            self.heal(healing)?;
            let world = &self.world;
            let is_short = |node: &NodeId| {
                world.status(*node).is_none_or(|it| !it.excused.is_empty() || !it.called.is_empty())
            };
            let Some(node) = world.nodes().into_iter().find(is_short) else { break };
            require!(
                world.now < end,
                "liveness",
                "{node} is short of seats: {:?}",
                world.status(node)
            );
        }
        self.wait_for(|run| {
            run.operator.unfinished().map(|it| format!("the operator waits for {it:?}"))
        })?;
        if let Some(newest) =
            healing.newest.take().filter(|it| it.roster.edition() > self.world.roster.edition())
        {
            (self.world.roster, self.world.roster_evidence) = (newest.roster.clone(), Some(newest));
        }
        Ok(())
    }

    /// One round of each healer, and of the spares and the operator.
    pub(crate) fn heal(&mut self, healing: &mut Healing) -> Check {
        let rest = self.dice.millis(50..300);
        self.run_for(rest)?;
        self.learn_roster(healing)?;
        let Some(evidence) = healing.newest.clone() else { return Ok(()) };
        let (roster, now) = (&evidence.roster, self.world.now);
        let spares = Vec::from_iter(roster.idle_spares().cloned());
        if spares.len() < IDLE_SPARES && self.operator.unfinished().is_none() {
            self.operator.begin(now, Growth::Spare);
        }
        self.seat_spares(&evidence)?;

        let world = &mut self.world;
        let answer =
            |node| Some((node, world.machines.contains_key(&node).then(|| world.status(node))??));
        let statuses = BTreeMap::from_iter(roster.nodes().filter_map(answer));
        for (healer, longest) in healing.healers.iter_mut().zip([millis(600), seconds(6)]) {
            let seen = Sighting { roster, statuses: &statuses, spares: &spares };
            for step in healer.plan(Moment(now), &world.fixture.genesis, seen) {
                match step {
                    Step::Vacate(leader, vacancy) => _ = world.ask(leader, Request::Heal(vacancy)),
                    Step::Refill(refill) => {
                        let amendment = refill.into_amendment(roster.edition().next());
                        world.oracle.signed(amendment.body.clone());
                        healing
                            .late
                            .add(now + self.dice.up_to(longest), Request::Amend(amendment.into()));
                    }
                    Step::Wait(..) => {}
                }
            }
        }
        while let Some(request) = healing.late.pop_due(now) {
            world.ask(world.leader(Committee::Main).unwrap_or(NodeId::Main(Seat::ALL[0])), request);
        }
        Ok(())
    }

    fn learn_roster(&mut self, healing: &mut Healing) -> Check {
        let node = self.dice.pick(&self.world.nodes());
        let known = healing.newest.as_ref().map(|it| it.roster.edition());
        if self.world.status(node).is_some_and(|it| Some(it.edition) > known)
            && let Some(Ok(Reply::Roster(evidence))) = self.call(node, Request::Roster)?
            && Some(evidence.roster.edition()) > known
        {
            healing.newest = Some(evidence);
        }
        Ok(())
    }

    /// Starts each spare that has a seat, in place of the old machine. Faults have no such limit in life,
    /// but here a third damaged seat waits.
    fn seat_spares(&mut self, evidence: &Arc<RosterEvidence>) -> Check {
        for (edition, refill) in evidence.roster.refills() {
            let node = refill.node;
            if self.world.machine(node).key_edition < edition && self.world.may_damage(node) {
                self.nemesis.forget_backups(node);
                self.world.paths.count(Path::SparesSeated);
                self.world.start_spare(edition, refill, evidence.clone())?;
            }
        }
        Ok(())
    }

    fn steal_a_seat(&mut self, healing: &Healing) {
        let node = self.dice.pick(&self.world.nodes());
        let leader = Committee::of(node).and_then(|it| self.world.leader(it));
        if let (Some(leader), Some(newest)) = (leader, &healing.newest) {
            let vacancy = Vacancy { node, generation: newest.roster.generation(node) };
            self.world.ask(leader, Request::Heal(vacancy));
        }
    }
}
