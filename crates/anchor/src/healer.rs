//! Which seats to give to spares, and when.
//!
//! All of this is policy. A leader vacates only a seat that has long been excused, and the main shard
//! seats only an idle spare in a vacant seat, whatever a healer asks. So any number may run, and each
//! decides afresh from what the nodes say.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_committee::Moment;
use kedge_ledger::{
    Generation, Genesis, Grounds, MAJORITY, NodeId, Refill, Roster, SEATS, Seat, ShardId, Spare,
    Vacancy,
};
use kedge_service::{Readiness, Status};

/// The most seats that are being filled at once, in the whole ledger. Each copies a shard's state.
const MAX_UNDER_WAY: usize = 4;
/// It looks like a partition if more than one node in so many is silent.
const PARTITION_ONE_IN: usize = 10;
/// How long it must not have looked like one. The members of a zone come back one by one.
const CALM: Duration = Duration::from_secs(5);
/// The most seats that a committee can lose, and so the most that it may have in one zone.
const MINORITY: usize = SEATS - MAJORITY;

/// What a healer has seen in one round of questions.
#[derive(Clone, Copy)]
pub struct Sighting<'a> {
    /// The newest roster that any node has shown.
    pub roster: &'a Roster,
    /// What each node that has answered says of itself.
    pub statuses: &'a BTreeMap<NodeId, Status>,
    /// The idle spares that answer, and know that roster.
    pub spares: &'a [Spare],
}

/// What to do about one committee that has a seat overdue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Ask this leader for this vacancy.
    Vacate(NodeId, Vacancy),
    /// Send this to the main shard.
    Refill(Box<Refill>),
    /// Leave this seat for now.
    Wait(NodeId, Obstacle),
}

/// Why an overdue seat is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the variants")]
pub enum Obstacle {
    #[error("{0} nodes are silent, as in a partition. If a zone is lost for good, add --zone-lost")]
    Partition(usize),
    #[error("the ledger has not been seen without a partition for long enough")]
    Unsettled,
    #[error("the main shard has no leader")]
    NoMainLeader,
    #[error("another seat of its committee is being filled")]
    CommitteeBusy,
    #[error("{MAX_UNDER_WAY} seats are being filled already")]
    LedgerBusy,
    #[error("fewer than three other members are healthy")]
    TooFewHealthy,
    #[error("no spare answers")]
    NoSpare,
    #[error("each spare that answers could be the committee's third seat in its zone")]
    NoZone,
}

/// It keeps nothing that a restart would miss for long.
#[derive(Default)]
pub struct Healer {
    /// The zone that the operator has given up, so that its silence is no partition.
    lost_zone: Option<String>,
    /// The zone that each node last named. One that is silent cannot say.
    zones: BTreeMap<NodeId, String>,
    calm_since: Option<Moment>,
}

/// A shard's committee that has a leader.
struct Committee<'a> {
    shard: ShardId,
    leader: &'a Status,
    members: [Option<&'a Status>; SEATS],
    /// The seat that waits for its amendment, and the signatures for that.
    vacancy: Option<(Seat, Grounds)>,
    /// Whether a new machine has yet to catch up.
    is_filling: bool,
}

impl Healer {
    /// A healer that takes `lost_zone` to be gone for good, for as long as no node of it answers.
    pub fn new(lost_zone: Option<String>) -> Self {
        Self { lost_zone, ..Self::default() }
    }

    /// One step for each committee that has a seat overdue, the most urgent first.
    pub fn plan(&mut self, now: Moment, genesis: &Genesis, seen: Sighting) -> Vec<Step> {
        self.zones
            .extend(seen.statuses.values().filter_map(|it| Some((it.node, it.zone.clone()?))));
        let general = self.obstacle_to_all(now, seen);
        let generations = seen.roster.retirements();
        let of_shard = |shard| Committee::of(genesis, seen, &generations, shard);
        let mut committees = Vec::from_iter(seen.roster.shards().filter_map(of_shard));
        committees.sort_by_key(|it| Reverse((it.vacancy.is_some(), it.leader.overdue.len())));

        let mut under_way = committees.iter().filter(|it| it.is_filling).count();
        let mut spares =
            Vec::from_iter(seen.spares.iter().filter(|it| !self.is_lost(it.zone.as_ref())));
        let mut steps = Vec::new();
        for committee in &committees {
            let Some(&first) = committee.leader.overdue.first() else { continue };
            let full = (under_way >= MAX_UNDER_WAY).then_some(Obstacle::LedgerBusy);
            let choice = match general.or(committee.obstacle()).or(full) {
                Some(obstacle) => Err(obstacle),
                None => self.choose(committee, &spares),
            };
            let (seat, spare) = match choice {
                Ok(choice) => choice,
                Err(obstacle) => {
                    steps.push(Step::Wait(committee.member(first), obstacle));
                    continue;
                }
            };
            spares.retain(|it| it.id != spare.id);
            under_way = under_way.saturating_add(1);
            let node = committee.member(seat);
            steps.push(match committee.vacancy.clone() {
                Some((_, grounds)) => {
                    Step::Refill(Refill { node, grounds, spare: spare.clone() }.into())
                }
                None => Step::Vacate(
                    committee.leader.node,
                    Vacancy { node, generation: seen.roster.generation(node) },
                ),
            });
        }
        steps
    }

    fn obstacle_to_all(&mut self, now: Moment, seen: Sighting) -> Option<Obstacle> {
        let (silent, heard): (Vec<_>, Vec<_>) =
            seen.roster.nodes().partition(|&it| seen.is_silent(it));
        let is_zone_lost =
            self.lost_zone.is_some() && !heard.iter().any(|it| self.is_lost(self.zones.get(it)));
        // In a small ledger two dead machines are over a tenth. But a zone has seats in every committee.
        let committees = BTreeSet::from_iter(silent.iter().map(|it| it.colleague(Seat::ALL[0])));
        let may_be_a_zone =
            silent.len() > MINORITY || (committees.len() > 1 && !self.zones.is_empty());
        let are_many = silent.len().saturating_mul(PARTITION_ONE_IN)
            > silent.len().saturating_add(heard.len());
        if are_many && may_be_a_zone && !is_zone_lost {
            self.calm_since = None;
            return Some(Obstacle::Partition(silent.len()));
        }
        if now.since(*self.calm_since.get_or_insert(now)) < CALM {
            return Some(Obstacle::Unsettled);
        }
        seen.leader_beside(NodeId::Main(Seat::ALL[0])).is_none().then_some(Obstacle::NoMainLeader)
    }

    fn is_lost(&self, zone: Option<&String>) -> bool {
        zone.is_some() && zone == self.lost_zone.as_ref()
    }

    /// A seat, and its spare: one of the same zone, or else of the zone with the fewest seats.
    fn choose<'a>(
        &self,
        committee: &Committee,
        spares: &[&'a Spare],
    ) -> Result<(Seat, &'a Spare), Obstacle> {
        let is_due = |seat: &Seat| committee.vacancy.as_ref().is_none_or(|it| it.0 == *seat);
        let seats = committee.leader.overdue.iter().copied().filter(is_due);
        let pairs = seats.flat_map(|seat| spares.iter().map(move |&spare| (seat, spare)));
        let neighbours = |&(seat, spare): &(Seat, &Spare)| {
            let Some(zone) = &spare.zone else { return 0 };
            seat.others().filter(|&other| self.may_be_in(committee, other, zone)).count()
        };
        let moves = |&(seat, spare): &(Seat, &Spare)| {
            self.zones.get(&committee.member(seat)) != spare.zone.as_ref()
        };
        let best = pairs
            .filter(|it| neighbours(it) < MINORITY)
            .min_by_key(|it| (moves(it), neighbours(it)));
        best.ok_or(if spares.is_empty() { Obstacle::NoSpare } else { Obstacle::NoZone })
    }

    /// A member that this healer has never heard may be anywhere, unless it is to be replaced as well.
    fn may_be_in(&self, committee: &Committee, seat: Seat, zone: &str) -> bool {
        match self.zones.get(&committee.member(seat)) {
            Some(known) => known == zone,
            None => {
                committee.members[seat.index()].is_none()
                    && !committee.leader.overdue.contains(&seat)
            }
        }
    }
}

impl<'a> Sighting<'a> {
    /// A machine that has been replaced no longer speaks for its seat.
    fn status(self, node: NodeId) -> Option<&'a Status> {
        self.statuses.get(&node).filter(|it| it.readiness != Readiness::Replaced)
    }

    fn leader_beside(self, member: NodeId) -> Option<&'a Status> {
        Status::leader_among(
            Seat::ALL.into_iter().filter_map(move |it| self.status(member.colleague(it)?)),
        )
    }

    /// Whether the healer does not hear `node`, or its own committee does not.
    fn is_silent(self, node: NodeId) -> bool {
        let Some(status) = self.status(node) else { return true };
        let (Some(seat), Some(leader)) = (node.seat(), self.leader_beside(node)) else {
            return false;
        };
        leader.excused.contains(&seat)
            && leader.seated_generations.get(seat.index()) == Some(&status.generation)
    }
}

impl<'a> Committee<'a> {
    fn of(
        genesis: &Genesis,
        seen: Sighting<'a>,
        generations: &BTreeMap<NodeId, Generation>,
        shard: ShardId,
    ) -> Option<Self> {
        let member = |seat| NodeId::Shard(shard, seat);
        let (leader, members) = (
            seen.leader_beside(member(Seat::ALL[0]))?,
            Seat::ALL.map(|it| seen.status(member(it))),
        );
        let signed = Vec::from_iter(members.iter().flatten().flat_map(|it| it.vacancies.clone()));
        let grounds =
            |seat| Some((seat, seen.roster.grounds_among(genesis, member(seat), &signed)?));
        let is_filling = |seat: Seat| {
            let Some(issued) = generations.get(&member(seat)) else { return false };
            // A leader that has yet to hear of the new machine still takes the seat to be overdue.
            let is_overdue =
                leader.overdue.contains(&seat) && leader.edition >= issued.key_edition();
            let is_awaited = leader.excused.contains(&seat)
                && leader.seated_generations.get(seat.index()) < Some(issued);
            let lags =
                members[seat.index()].is_some_and(|it| it.readiness < Readiness::FillingHistory);
            !is_overdue && (is_awaited || lags)
        };
        let (vacancy, is_filling) =
            (Seat::ALL.into_iter().find_map(grounds), Seat::ALL.into_iter().any(is_filling));
        Some(Self { shard, leader, members, vacancy, is_filling })
    }

    fn member(&self, seat: Seat) -> NodeId {
        NodeId::Shard(self.shard, seat)
    }

    fn obstacle(&self) -> Option<Obstacle> {
        // A vacancy that is not overdue is the operator's, who is replacing that machine by hand.
        let is_operators =
            self.vacancy.as_ref().is_some_and(|it| !self.leader.overdue.contains(&it.0));
        if self.is_filling || is_operators {
            return Some(Obstacle::CommitteeBusy);
        }
        // A new machine counts as a damaged seat, and must not be the third.
        let is_sound = |seat: &Seat| {
            let is_healthy =
                self.members[seat.index()].is_some_and(|it| it.readiness == Readiness::Healthy);
            is_healthy && !self.leader.excused.contains(seat)
        };
        (Seat::ALL.into_iter().filter(is_sound).count() < MAJORITY)
            .then_some(Obstacle::TooFewHealthy)
    }
}
