//! Who should lead and who should prove, as pure functions of what the members report.
//!
//! Each member has a [`Standing`]: what the committee could do if that member led. Standings are
//! compared field by field, the highest leads, and the present leader wins ties. The lead only ever
//! moves up that one order, so it comes to rest whatever the faults are.

use std::{cmp::Reverse, time::Duration};

use kedge_committee::Headroom;
use kedge_ledger::{MAJORITY, SEATS, Seat};
use kedge_wire::{Pace, Report, Wish};

use super::speed::{Bars, cost_in, typical};

/// A link is wide if its round trip is this long, and a colleague is near if it is this many times nearer.
pub(super) const WIDE: (Duration, u32) = (Duration::from_millis(12), 4);

/// All that a leader knows of its committee.
#[derive(Clone, Copy, Debug)]
pub(super) struct Facts {
    pub(super) leader: Seat,
    /// Each member's recent report, whether it came directly or by way of a colleague.
    pub(super) reports: [Option<Report>; SEATS],
    /// The followers that have the leader's log, and so can be handed the lead.
    pub(super) in_step: [bool; SEATS],
    pub(super) bars: Bars,
}

/// A leadership transfer that would serve the committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Move {
    pub(super) heir: Seat,
    pub(super) reason: Reason,
}

/// The first field in which another member's [`Standing`] is higher than the leader's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    Unfit,
    Majority,
    MainShard,
    Disk,
    Committees,
    Drain,
    Speed,
    /// The same, but the heir would pass the lead on to a member that is out of step for now.
    Makeshift,
    Named,
    Priority,
    Nodes,
}

impl Reason {
    pub(super) const COUNT: usize = Self::Nodes as usize + 1;
}

/// What the committee could do under one member. Earlier fields count for more, so service comes
/// before the operator's wish, and a drained member leads if no other can serve as much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Standing {
    fitness: Fitness,
    /// Three members among it and its links store entries.
    commits: bool,
    /// Otherwise nothing becomes final.
    hears_main_shard: bool,
    disk: Disk,
    unheard_committees: Reverse<u16>,
    /// No higher than [`Wish::Willing`].
    willingness: Wish,
    speed: Speed,
    wish: Wish,
    /// A follower has none while it is on probation.
    priority: Option<u8>,
    /// Followers can stand in for a leader that is not heard. This comes after the priority, or
    /// a cut between two regions would send leads to the third, and priorities would fetch them back.
    unheard_nodes: Reverse<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Stopping,
    Halted,
    /// A colleague has executed so much more that it would serve sooner.
    Outrun,
    Fit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Disk {
    /// It and two of its links have half of their reserve.
    adopts_buckets: bool,
    /// It and two of its links have room.
    takes_orders: bool,
    has_room: bool,
}

/// A leader ranks one step above a follower of the same speed. So the bar for taking the lead is
/// stricter than the bar for keeping it, and a cost that wavers moves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Speed {
    Unready,
    Middling,
    Fast,
}

impl Facts {
    /// Where the lead should go, unless it is in the best place.
    pub(super) fn next_move(&self) -> Option<Move> {
        // With three halted the fault is the committee's, and a new leader would only hide that.
        if self.members().filter(|(_, it)| it.condition.is_halted).count() >= MAJORITY {
            return None;
        }
        let own = self.standing(self.leader, self.reports[self.leader.index()].as_ref()?);
        let (heir, standing) = self.best(|seat, _| self.in_step[seat.index()])?;
        match own.outranked_by(&standing) {
            // What cost one member the lead may be its whole region's trouble.
            Some(Reason::Priority) if self.is_on_probation(standing.priority) => self.detour(&own),
            Some(Reason::Speed) if self.is_congested() => self.detour(&own),
            Some(Reason::Speed) if self.has_better_than(&standing) => {
                Some(Move { heir, reason: Reason::Makeshift })
            }
            Some(reason) => Some(Move { heir, reason }),
            None => self.detour(&own),
        }
    }

    /// Whether a follower that the leader reaches stands higher than `heir`, in step or not.
    fn has_better_than(&self, heir: &Standing) -> bool {
        let links = self.reports[self.leader.index()].map(|it| it.links).unwrap_or_default();
        self.best(|seat, _| links[seat.index()].is_some()).is_some_and(|(_, best)| best > *heir)
    }

    /// The first of two moves, to a member that would serve more and has no link to the leader.
    /// A leader that has lately lost the lead tries none, since the second move may be what failed.
    fn detour(&self, own: &Standing) -> Option<Move> {
        let report =
            self.reports[self.leader.index()].filter(|it| !it.condition.is_on_probation)?;
        let (goal, standing) = self.best(|seat, _| report.links[seat.index()].is_none())?;
        let reason = own.outranked_by(&standing).filter(|it| *it < Reason::Drain)?;
        let (heir, _) =
            self.best(|seat, it| self.in_step[seat.index()] && it.links[goal.index()].is_some())?;
        Some(Move { heir, reason })
    }

    /// The best of the followers that qualify and could be elected. The cheapest wins a tie.
    fn best(&self, qualifies: impl Fn(Seat, &Report) -> bool) -> Option<(Seat, Standing)> {
        let could_win = |report: &Report| {
            report.condition.stores_entries && !report.condition.is_stopping && commits(report)
        };
        self.members()
            .filter(|&(seat, it)| seat != self.leader && could_win(it) && qualifies(seat, it))
            .map(|(seat, it)| (self.standing(seat, it), Reverse(cost_in(it)), Reverse(seat)))
            .max()
            .map(|(standing, _, Reverse(seat))| (seat, standing))
    }

    fn standing(&self, seat: Seat, report: &Report) -> Standing {
        let condition = report.condition;
        let has_majority_with = |least: Headroom| {
            let links = report.links.iter().flatten().filter(|it| **it <= least);
            condition.headroom <= least && links.count() + 1 >= MAJORITY
        };
        let is_untroubled = seat == self.leader && !condition.unheard.leaders;
        Standing {
            fitness: self.fitness(report),
            commits: commits(report),
            hears_main_shard: !condition.unheard.main,
            disk: Disk {
                adopts_buckets: has_majority_with(Headroom::Short),
                takes_orders: has_majority_with(Headroom::Ample),
                has_room: condition.headroom == Headroom::Ample,
            },
            unheard_committees: Reverse(condition.unheard.committees),
            willingness: condition.wish.min(Wish::Willing),
            speed: self.speed(seat, report),
            wish: condition.wish,
            priority: (seat == self.leader || !condition.is_on_probation)
                .then_some(condition.priority),
            unheard_nodes: Reverse(if is_untroubled { 0 } else { condition.unheard.nodes }),
        }
    }

    /// A member is outrun if it falls short of its own mark or of the leader's, and another does not.
    fn fitness(&self, report: &Report) -> Fitness {
        let furthest = self.members().map(|(_, it)| it.executed).max().unwrap_or_default();
        let leaders_mark = self.reports[self.leader.index()].and_then(|it| it.outrun_at);
        let mut marks = report.outrun_at.into_iter().chain(leaders_mark);
        if report.condition.is_stopping {
            Fitness::Stopping
        } else if report.condition.is_halted {
            Fitness::Halted
        } else if marks.any(|mark| report.executed < mark && mark <= furthest) {
            Fitness::Outrun
        } else {
            Fitness::Fit
        }
    }

    fn speed(&self, seat: Seat, report: &Report) -> Speed {
        if seat == self.leader {
            return if report.pace == Pace::Slow { Speed::Middling } else { Speed::Fast };
        }
        let mut costs = self.reports.map(|it| it.as_ref().map(cost_in));
        let leaders_cost = costs[self.leader.index()].take();
        let leader = self.reports[self.leader.index()].filter(|it| it.pace == Pace::Slow);
        // A neighbour that loses as many packets as the leader can look fast for a moment.
        let is_a_gain = leader.is_none_or(|it| {
            !report.condition.lags && self.bars.is_far_above(cost_in(&it), cost_in(report))
        });
        if report.cost_us.is_none() {
            Speed::Unready
        } else if is_a_gain && self.bars.is_fast(cost_in(report), typical(&costs).min(leaders_cost))
        {
            Speed::Fast
        } else {
            Speed::Middling
        }
    }

    /// Whether the lead has lately moved for a fault, and now another region is slow. Narrow links
    /// are slowest wherever the leaders are.
    fn is_congested(&self) -> bool {
        let Some(own) = &self.reports[self.leader.index()] else { return false };
        let is_as_slow = |&(seat, it): &(Seat, &Report)| {
            let is_neighbour =
                seat != self.leader && it.condition.priority == own.condition.priority;
            is_neighbour
                && it.cost_us.is_some()
                && !self.bars.is_far_above(cost_in(own), cost_in(it))
        };
        let has_left = |it: &Report| {
            it.condition.is_on_probation && it.condition.priority != own.condition.priority
        };
        self.members().any(|it| is_as_slow(&it)) && self.members().any(|(_, it)| has_left(it))
    }

    fn is_on_probation(&self, priority: Option<u8>) -> bool {
        let mut conditions = self.members().map(|(_, it)| it.condition);
        conditions.any(|it| it.is_on_probation && Some(it.priority) == priority)
    }

    fn members(&self) -> impl Iterator<Item = (Seat, &Report)> {
        Seat::ALL.into_iter().filter_map(|seat| Some((seat, self.reports[seat.index()].as_ref()?)))
    }
}

/// Members campaign in this order, highest first. One that lags comes last whatever its zone, since
/// links that lose packets can carry an election, and then neither the log nor a transfer.
pub(super) fn campaign_priority(report: &Report) -> u8 {
    if report.condition.lags { 0 } else { report.condition.priority.saturating_add(1) }
}

/// Whether the member in `seat` should leave proving to its colleagues.
pub(super) fn spares(seat: Seat, reports: &[Option<Report>; SEATS]) -> bool {
    let Some(own) = &reports[seat.index()] else { return false };
    let others = || seat.others().filter_map(|it| reports[it.index()].as_ref());
    let is_drained = |it: &Report| it.condition.wish == Wish::Drained;
    if own.condition.unheard.verifiers {
        return is_drained(own) || others().any(delivers);
    }
    let is_only_way_out = !own.condition.unheard.main
        && others().any(|it| it.condition.unheard.verifiers)
        && others().filter(|it| delivers(it)).all(is_drained);
    is_drained(own) && !is_only_way_out
}

/// Whether the main member in `seat` should leave verifying to its colleagues. However slow it is,
/// it is needed unless all five are there and three are faster.
pub(super) fn is_outdone(seat: Seat, reports: &[Option<Report>; SEATS]) -> bool {
    let Some(own) = &reports[seat.index()] else { return false };
    let others = || seat.others().filter_map(|it| reports[it.index()].as_ref());
    let faster = others().filter(|it| delivers(it) && cost_in(it) < cost_in(own)).count();
    own.condition.lags && others().count() == SEATS - 1 && faster >= MAJORITY
}

fn delivers(report: &Report) -> bool {
    report.cost_us.is_some() && !report.condition.unheard.verifiers
}

/// The colleague from which the member in `seat` should get its entries, given its round trips.
/// Only an earlier seat will do, so that two neighbours do not wait for each other.
pub(super) fn feeder(
    seat: Seat,
    leader: Seat,
    round_trips: &[Duration; SEATS],
    reports: &[Option<Report>; SEATS],
) -> Option<Seat> {
    let (own, far) = (reports[seat.index()]?, round_trips[leader.index()]);
    let is_near = |it: &Seat| far >= WIDE.0 && round_trips[it.index()] <= far / WIDE.1;
    let is_sound = |it: &Seat| {
        let is_prompt = |it: Report| {
            !it.condition.lags && !it.condition.is_stopping && it.links[leader.index()].is_some()
        };
        own.links[it.index()].is_some() && reports[it.index()].is_some_and(is_prompt)
    };
    Seat::ALL.into_iter().take(seat.index()).filter(is_near).find(is_sound)
}

/// The nearest colleague, if a read by the member in `seat` must cross a wide link. With that one's
/// help it confirms its own reads, and does not wait for a round of the leader's as well.
pub(super) fn witness(
    seat: Seat,
    leader: Seat,
    round_trips: &[Duration; SEATS],
    reports: &[Option<Report>; SEATS],
) -> Option<Seat> {
    let own = reports[seat.index()]?;
    let linked = seat.others().filter(|it| *it != leader && own.links[it.index()].is_some());
    let nearest = linked.min_by_key(|it| round_trips[it.index()])?;
    (round_trips[leader.index()].max(round_trips[nearest.index()]) >= WIDE.0).then_some(nearest)
}

impl Standing {
    fn outranked_by(&self, other: &Self) -> Option<Reason> {
        let differences = [
            (Reason::Unfit, self.fitness != other.fitness),
            (Reason::Majority, self.commits != other.commits),
            (Reason::MainShard, self.hears_main_shard != other.hears_main_shard),
            (Reason::Disk, self.disk != other.disk),
            (Reason::Committees, self.unheard_committees != other.unheard_committees),
            (Reason::Drain, self.willingness != other.willingness),
            (Reason::Speed, self.speed != other.speed),
            (Reason::Named, self.wish != other.wish),
            (Reason::Priority, self.priority != other.priority),
            (Reason::Nodes, self.unheard_nodes != other.unheard_nodes),
        ];
        let (reason, _) = differences.into_iter().find(|(_, differs)| *differs)?;
        (other > self).then_some(reason)
    }
}

/// Followers alone can commit an entry, so the member's own disk need not be among the three.
fn commits(report: &Report) -> bool {
    report.links.iter().flatten().count() + usize::from(report.condition.stores_entries) >= MAJORITY
}

#[cfg(test)]
#[path = "policy_tests.rs"]
mod tests;
