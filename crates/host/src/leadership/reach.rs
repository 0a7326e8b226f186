//! Finding out which other committees this member hears. Raft sees only the links within its own.
//!
//! A shard's member pings [one main member](super::verifiers) in each round. It *surveys* a committee when that
//! ping is not answered, when its role has waited in vain for that committee, or when a colleague
//! does not hear it: it then pings all five members in each round, until their leader answers and no
//! colleague misses it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kedge_committee::{Committee, Moment};
use kedge_ledger::{NodeId, Roster, SEATS, Seat};
use kedge_service::Counter;
use kedge_wire::{CommitteeId, MAX_ITEMS, Office, Reach, Unheard};

use super::verifiers::Verifiers;
use crate::effect::Outlet;

/// The time between two rounds of pings. Silence is counted in rounds, so a pause adds nothing to it.
const ROUND: Duration = Duration::from_millis(250);
/// A committee is unheard once the pings of this many rounds have had their time.
const SILENT_ROUNDS: u32 = 2;
/// How many rounds a survey goes on for after a colleague has asked for it. That outlasts an idle probe.
const ASKED_ROUNDS: u32 = 6;
/// The longest from the opening of a survey until it finds a committee unheard.
pub(super) const SURVEY_TIME: Duration = ROUND.saturating_mul(SILENT_ROUNDS + 1);

pub(super) struct Surveys {
    own: CommitteeId,
    pub(super) roster: Arc<Roster>,
    open: BTreeMap<CommitteeId, Survey>,
    /// The role's doubts, which a follower passes to its leader in the next round.
    for_leader: BTreeSet<CommitteeId>,
    pub(super) verifiers: Verifiers,
    /// Whether no working main member has answered since the last round.
    awaits_main: bool,
    next_round: Moment,
    unheard: Unheard,
    is_wide: bool,
}

/// How many rounds have begun since each kind of answer.
#[derive(Default)]
struct Survey {
    since_leader: u32,
    since_leader_or_follower: u32,
    since_seat: [u32; SEATS],
    /// How many more it must last, for a colleague's sake.
    rounds_owed: u32,
}

impl Surveys {
    pub(super) fn new(own: CommitteeId, roster: Arc<Roster>) -> Self {
        Self {
            own,
            roster,
            open: BTreeMap::new(),
            for_leader: BTreeSet::new(),
            verifiers: Verifiers::default(),
            awaits_main: false,
            next_round: Moment::default(),
            unheard: Unheard::default(),
            is_wide: false,
        }
    }

    /// The leader may not be hearing `node`, or its colleagues.
    pub(super) fn doubt(&mut self, node: NodeId) {
        self.for_leader.extend(committee_of(node));
    }

    /// Takes the committee of `node` as heard.
    pub(super) fn hear(&mut self, node: NodeId) {
        if let Some(survey) = committee_of(node).and_then(|id| self.open.get_mut(&id)) {
            *survey = Survey { rounds_owed: survey.rounds_owed, ..Survey::default() };
        }
    }

    /// Surveys the committees that a colleague misses.
    pub(super) fn join(&mut self, committees: Vec<CommitteeId>) {
        self.open(committees.iter().copied());
        for id in committees {
            self.open.entry(id).and_modify(|it| it.rounds_owed = ASKED_ROUNDS);
        }
    }

    pub(super) fn handle_message(
        &mut self,
        outlet: &mut Outlet,
        (office, is_spared): (Office, bool),
        from: NodeId,
        message: Reach,
    ) {
        let is_colleague = committee_of(from) == Some(self.own);
        match message {
            Reach::Doubts(committees) if is_colleague => self.open(committees),
            Reach::Ping { sent_at_us } if !is_colleague => {
                outlet.send(from, Reach::Pong { sent_at_us, office, is_spared });
            }
            Reach::Pong { sent_at_us, office, is_spared } if !is_colleague => {
                // One from the future was meant for an earlier process, which had another clock.
                let sent_at = Duration::from_micros(sent_at_us);
                let Some(round_trip) = outlet.now.moment.0.checked_sub(sent_at) else { return };
                if let Some(verifier) = from.verifier() {
                    self.verifiers.handle_pong(verifier, round_trip, office, is_spared);
                }
                self.handle_pong(from, office);
            }
            _ => outlet.counters.count(Counter::MessagesOutOfRole),
        }
    }

    /// As of the last round.
    pub(super) fn unheard(&self) -> Unheard {
        self.unheard
    }

    /// Says whether this member and its colleagues should survey every shard.
    pub(super) fn set_wide(&mut self, outlet: &mut Outlet, is_wide: bool) {
        if !std::mem::replace(&mut self.is_wide, is_wide) && is_wide {
            outlet.counters.count(Counter::SurveysOfAll);
            self.open(self.doubts());
        }
    }

    /// The committees that colleagues should survey too, so that their reports compare with this member's.
    pub(super) fn doubts(&self) -> Vec<CommitteeId> {
        if self.is_wide {
            return self.roster.shards().map(Some).take(MAX_ITEMS).collect();
        }
        let missed = self.open.iter().filter(|(_, survey)| survey.since_leader > SILENT_ROUNDS);
        missed.map(|(id, _)| *id).take(MAX_ITEMS).collect()
    }

    pub(super) fn deadline(&self) -> Moment {
        self.next_round
    }

    /// Tells whether it has made a round.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, committee: &Committee) -> bool {
        let now = outlet.now.moment;
        if now < self.next_round {
            return false;
        }
        self.next_round = now + ROUND;
        self.open.retain(|_, it| it.since_leader > 0 || it.rounds_owed > 0);
        let leads = committee.leader() == outlet.node.seat();
        let doubts = std::mem::take(&mut self.for_leader);
        if leads {
            self.open(doubts);
        } else if let Some(leader) = committee.leader().filter(|_| !doubts.is_empty()) {
            outlet.tell(leader, Reach::Doubts(doubts.into_iter().take(MAX_ITEMS).collect()));
        }
        self.send_pings(outlet);

        outlet.counters.add(Counter::Surveys, (leads && !self.open.is_empty()).into());
        self.unheard = Unheard { verifiers: self.verifiers.are_too_few(), ..Unheard::default() };
        for (&id, survey) in &mut self.open {
            let is_silent = |rounds: &mut u32| {
                *rounds = rounds.saturating_add(1);
                *rounds > SILENT_ROUNDS
            };
            survey.rounds_owed = survey.rounds_owed.saturating_sub(1);
            self.unheard.leaders |= is_silent(&mut survey.since_leader);
            let is_unheard = is_silent(&mut survey.since_leader_or_follower);
            self.unheard.main |= is_unheard && id.is_none();
            self.unheard.committees = self.unheard.committees.saturating_add(is_unheard.into());
            let nodes = survey.since_seat.iter_mut().map(is_silent).map(u16::from).sum();
            self.unheard.nodes = self.unheard.nodes.saturating_add(nodes);
        }
        true
    }

    fn send_pings(&mut self, outlet: &mut Outlet) {
        let shards = self.open.keys().filter(|id| id.is_some());
        let mut nodes =
            Vec::from_iter(shards.flat_map(|&id| Seat::ALL.map(|it| member_of(id, it))));
        if self.own.is_some() {
            if std::mem::replace(&mut self.awaits_main, true) {
                self.open([None]);
            }
            let count = self.roster.verifiers.len();
            nodes.extend(self.verifiers.begin_round(count, self.open.contains_key(&None)));
        }
        let sent_at_us = outlet.now.moment.0.as_micros() as u64;
        nodes.into_iter().for_each(|node| outlet.send(node, Reach::Ping { sent_at_us }));
    }

    /// Surveys those of `committees` that exist, unless it does so already.
    fn open(&mut self, committees: impl IntoIterator<Item = CommitteeId>) {
        for id in committees {
            if id != self.own && self.roster.key(member_of(id, Seat::ALL[0])).is_some() {
                self.open.entry(id).or_insert(Survey { rounds_owed: 1, ..Survey::default() });
            }
        }
    }

    fn handle_pong(&mut self, from: NodeId, office: Office) {
        let Some((id, seat)) = committee_of(from).zip(from.seat()) else { return };
        self.awaits_main &= id.is_some() || office == Office::Stray;
        let Some(survey) = self.open.get_mut(&id) else { return };
        survey.since_seat[seat.index()] = 0;
        if office != Office::Stray {
            survey.since_leader_or_follower = 0;
        }
        if office == Office::Leader {
            survey.since_leader = 0;
        }
    }
}

fn committee_of(node: NodeId) -> Option<CommitteeId> {
    match node {
        NodeId::Main(_) => Some(None),
        NodeId::Shard(shard, _) => Some(Some(shard)),
        NodeId::Verifier(_) => None,
    }
}

fn member_of(id: CommitteeId, seat: Seat) -> NodeId {
    id.map_or(NodeId::Main(seat), |shard| NodeId::Shard(shard, seat))
}
