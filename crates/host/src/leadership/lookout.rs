//! Passing the lead on when a colleague reaches more of the ledger than the leader does.
//!
//! Raft sees only the links within a committee. So when another committee fails to answer, the
//! leader makes a survey, which goes only as far as it must:
//!
//! 1. It pings that committee. If all answer, they were only slow.
//! 2. Its colleagues ping those who have not. If they hear no more, those are down for everybody.
//! 3. All five ping the whole ledger, and the lead goes to whoever misses the fewest.
//!
//! All five are measured against the same nodes, so the lead never goes round in a circle. Nothing
//! is sent while nothing is in doubt.
//!
//! A shard whose leader hears no main member makes nothing final. So to hear one counts for more than
//! any number of other links, and for more than [room on the disk](super::lifeline).

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use kedge_committee::{Committee, Moment};
use kedge_ledger::{NodeId, Roster, SEATS, Seat};
use kedge_service::Counter;
use kedge_wire::{MAX_ITEMS, Reach};

use super::{lifeline::Lifeline, succession::Succession};
use crate::effect::Outlet;

/// The time between two rounds of pings. A survey counts rounds, so a pause does not shorten it.
const ROUND: Duration = Duration::from_millis(250);
/// The rounds at which the whole ledger is first pinged, from which the leader pings alone so that
/// it has had longer than any colleague, and at which it decides.
const WIDEN: u32 = 4;
const ALONE: u32 = 8;
const DECIDE: u32 = 10;
/// The rest after a survey that found no difference, and for how long a doubt is news.
const REST: Duration = Duration::from_secs(1);
/// A lost link has two ends, and the machine that has lost many should move first. So a leader that
/// has lost fewer than this waits, and acts only if it is still in trouble then.
const MANY: usize = 3;
const FORBEARANCE: Duration = Duration::from_secs(10);

pub(super) struct Lookout {
    seat: Seat,
    pub(super) roster: Arc<Roster>,
    pub(super) lifeline: Lifeline,
    doubts: BTreeSet<NodeId>,
    survey: Option<Survey>,
    /// The time of the next round, or the earliest for the next survey.
    due_at: Moment,
    /// Until then, it has already waited for the other end once.
    impatient_until: Moment,
}

struct Survey {
    /// The doubted nodes that the leader has not heard. With none left, the survey is over.
    suspects: BTreeSet<NodeId>,
    unheard: [BTreeSet<NodeId>; SEATS],
    round: u32,
}

impl Lookout {
    pub(super) fn new(seat: Seat, roster: Arc<Roster>) -> Self {
        let (doubts, survey, due_at, impatient_until) = Default::default();
        Self {
            seat,
            roster,
            lifeline: Lifeline::default(),
            doubts,
            survey,
            due_at,
            impatient_until,
        }
    }

    /// The leader may not be hearing `node`, or its colleagues. Trouble that lasts is reported again.
    pub(super) fn doubt(&mut self, now: Moment, node: NodeId) {
        if self.survey.is_some() || now + REST < self.due_at {
            return;
        }
        if self.doubts.is_empty() {
            self.due_at = self.due_at.max(now + ROUND);
        }
        if self.doubts.len() + SEATS <= MAX_ITEMS && self.roster.key(node).is_some() {
            self.doubts.extend(Seat::ALL.into_iter().filter_map(|seat| node.colleague(seat)));
        }
    }

    pub(super) fn handle_message(
        &mut self,
        outlet: &mut Outlet,
        committee: &Committee,
        from: NodeId,
        message: Reach,
    ) {
        let seat = from.seat().filter(|&seat| outlet.node.colleague(seat) == Some(from));
        match (seat, message) {
            (None, Reach::Ping) => outlet.send(from, Reach::Pong),
            (None, Reach::Pong) => {
                committee.leader().into_iter().for_each(|it| outlet.tell(it, Reach::Heard(from)));
            }
            (Some(_), Reach::Doubts(nodes)) => {
                nodes.into_iter().for_each(|node| self.doubt(outlet.now.moment, node));
            }
            (Some(_), Reach::Try(nodes)) => {
                let known = nodes.into_iter().filter(|&node| self.roster.key(node).is_some());
                known.for_each(|node| outlet.send(node, Reach::Ping));
            }
            (Some(seat), Reach::Heard(node)) => {
                self.lifeline.handle_heard(outlet.now.moment, seat, node);
                let Some(survey) = &mut self.survey else { return };
                survey.unheard[seat.index()].remove(&node);
                if seat == self.seat {
                    survey.suspects.remove(&node);
                }
            }
            _ => outlet.counters.count(Counter::MessagesOutOfRole),
        }
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        (self.survey.is_some() || !self.doubts.is_empty()).then_some(self.due_at)
    }

    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        succession: &Succession,
    ) {
        let now = outlet.now.moment;
        if self.deadline().is_none_or(|due_at| now < due_at) {
            return;
        }
        let (doubts, survey) = (mem::take(&mut self.doubts), self.survey.take());
        self.due_at = now + REST;
        if committee.leading().is_some() {
            outlet.counters.add(Counter::Surveys, survey.is_none().into());
            let begin = || Survey {
                unheard: Seat::ALL.map(|_| doubts.clone()),
                suspects: doubts,
                round: 0,
            };
            self.carry_on(outlet, committee, succession, survey.unwrap_or_else(begin));
        } else if let Some(leader) = committee.leader().filter(|_| !doubts.is_empty()) {
            outlet.tell(leader, Reach::Doubts(doubts.into_iter().collect()));
        }
    }

    fn carry_on(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        succession: &Succession,
        mut survey: Survey,
    ) {
        let (now, own) = (outlet.now.moment, outlet.node);
        let Survey { suspects, unheard, round } = &mut survey;
        if *round == WIDEN {
            suspects.retain(|node| unheard.iter().any(|missed| !missed.contains(node)));
        }
        match *round {
            _ if suspects.is_empty() => return,
            WIDEN if suspects.len() < MANY && now >= self.impatient_until => {
                return self.forbear(now);
            }
            WIDEN => {
                outlet.counters.count(Counter::SurveysOfAll);
                let is_outsider =
                    |node: &NodeId| node.colleague(self.seat).is_some_and(|it| it != own);
                unheard.fill(self.roster.nodes().filter(is_outsider).collect());
            }
            DECIDE => return self.decide(outlet, committee, succession, &survey),
            _ => {}
        }
        for seat in
            Seat::ALL.into_iter().filter(|&it| it == self.seat || (1..ALONE).contains(round))
        {
            let nodes = Vec::from_iter(unheard[seat.index()].iter().copied());
            nodes.chunks(MAX_ITEMS).for_each(|some| outlet.tell(seat, Reach::Try(some.to_vec())));
        }
        *round = round.saturating_add(1);
        (self.survey, self.due_at) = (Some(survey), now + ROUND);
    }

    fn decide(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        succession: &Succession,
        survey: &Survey,
    ) {
        let now = outlet.now.moment;
        let missed = |seat: &Seat| survey.unheard[seat.index()].len();
        let (own, is_impatient) = (missed(&self.seat), now < self.impatient_until);
        let is_better = |heir: &Seat| {
            if is_impatient { missed(heir) < own } else { 2 * missed(heir) + MANY <= own }
        };
        let is_cut_off = |seat: Seat| {
            Seat::ALL.iter().all(|&it| survey.unheard[seat.index()].contains(&NodeId::Main(it)))
        };
        let hears_main = |seat: &Seat| !is_cut_off(*seat);
        let best = committee.successors(now).filter(hears_main).min_by_key(missed);
        let heir = if is_cut_off(self.seat) {
            // One that is drained would pass the lead straight back to a member with room.
            let rank = |seat: &Seat| (succession.is_unwilling(now, *seat), missed(seat));
            let hearers = || committee.followers_in_step(now).filter(hears_main);
            best.or_else(|| hearers().min_by_key(rank))
                .or_else(|| committee.successors(now).min_by_key(missed).filter(is_better))
        } else {
            best.filter(is_better)
        };
        let Some(heir) = heir else { return self.forbear(now) };
        tracing::warn!("{own} nodes do not answer, and only {} fail seat {heir}", missed(&heir));
        outlet.counters.count(Counter::LeadsPassedForLinks);
        committee.hand_over_to(now, heir);
    }

    fn forbear(&mut self, now: Moment) {
        (self.due_at, self.impatient_until) = (now + FORBEARANCE, now + 3 * FORBEARANCE);
    }
}
