use kedge_committee::Headroom::{Ample, Critical, Short};
use kedge_wire::{Condition, Unheard};

use super::*;
use crate::LeadershipSettings;

/// Five members and the links between them, as they really are.
#[derive(Clone, Copy, Debug)]
struct Model {
    members: [Report; SEATS],
    is_cut: [[bool; SEATS]; SEATS],
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Cut(usize, usize),
    Room(usize, Headroom),
    MissesMainShard(usize),
    MissesShard(usize),
    Drained(usize),
    Hung(usize),
    Preferred(usize),
}
use Fault::*;

impl Model {
    fn with(faults: &[Fault]) -> Self {
        let condition = Condition { stores_entries: true, ..Condition::default() };
        let sound = Report { condition, cost_us: Some(2000), executed: 100, ..Report::default() };
        let model = Self { members: [sound; SEATS], is_cut: Default::default() };
        faults.iter().fold(model, |model, fault| model.and(*fault))
    }

    fn and(mut self, fault: Fault) -> Self {
        let members = &mut self.members;
        let miss = |it: &mut Unheard, main| {
            *it = Unheard {
                main: it.main || main,
                committees: it.committees + 1,
                nodes: it.nodes + 1,
                ..*it
            };
        };
        match fault {
            Cut(one, other) => (self.is_cut[one][other], self.is_cut[other][one]) = (true, true),
            Room(at, headroom) => members[at].condition.headroom = headroom,
            MissesMainShard(at) => miss(&mut members[at].condition.unheard, true),
            MissesShard(at) => miss(&mut members[at].condition.unheard, false),
            Drained(at) => members[at].condition.wish = Wish::Drained,
            Hung(at) => members[at].condition.stores_entries = false,
            Preferred(at) => members[at].condition.priority = 1,
        }
        self
    }

    /// The member at `at`, and those that it reaches, if they store entries.
    fn team(&self, at: usize) -> impl Iterator<Item = usize> {
        (0..SEATS)
            .filter(move |&it| !self.is_cut[at][it] && self.members[it].condition.stores_entries)
    }

    fn facts(&self, leader: usize) -> Facts {
        let report = |at: usize| {
            let mut report = self.members[at];
            for other in self.team(at).filter(|&it| it != at) {
                report.links[other] = Some(self.members[other].condition.headroom);
            }
            Some(report)
        };
        Facts {
            leader: Seat::ALL[leader],
            reports: std::array::from_fn(report),
            in_step: std::array::from_fn(|at| at != leader && !self.is_cut[leader][at]),
            bars: Bars::new(&LeadershipSettings::default()),
        }
    }

    /// Each member that is handed the lead, from `leader` on, until it rests.
    fn moves(&self, mut leader: usize) -> Vec<(usize, Reason)> {
        let mut moves = Vec::new();
        while let Some(Move { heir, reason }) = self.facts(leader).next_move() {
            leader = heir.index();
            moves.push((leader, reason));
            assert!(moves.len() <= 3, "the lead goes {moves:?} in {self:#?}");
        }
        moves
    }

    /// Whether payments commit, become final, buckets arrive, and new orders are taken under `leader`,
    /// and whether it has room itself.
    fn service(&self, leader: usize) -> [bool; 5] {
        let own = self.members[leader].condition;
        let three_have = |room| {
            let team = self.team(leader).filter(|&it| self.members[it].condition.headroom <= room);
            own.headroom <= room && team.filter(|&it| it != leader).count() >= 2
        };
        [
            self.team(leader).count() >= 3,
            !own.unheard.main,
            three_have(Short),
            three_have(Ample),
            own.headroom == Ample,
        ]
    }

    fn check(&self) {
        let could_win =
            |&at: &usize| self.members[at].condition.stores_entries && self.service(at)[0];
        // Seats are alike, so it is enough to begin with the first, if Raft would keep it in office.
        if (1..SEATS).filter(|&at| !self.is_cut[0][at]).count() < 2 {
            return;
        }
        let last = self.moves(0).last().map_or(0, |it| it.0);
        let is_in_reach = |&at: &usize| {
            (0..SEATS).filter(could_win).any(|by| !self.is_cut[last][by] && !self.is_cut[by][at])
        };
        let worth =
            |at: usize| (self.service(at), Reverse(self.members[at].condition.unheard.committees));
        for other in (0..SEATS).filter(could_win).filter(is_in_reach) {
            assert!(worth(last) >= worth(other), "{other} serves more than {last} in {self:#?}");
            let wish = |at: usize| self.members[at].condition.wish;
            let is_needless = worth(last) == worth(other) && wish(last) < wish(other);
            assert!(!is_needless || self.is_cut[last][other], "{last} is drained in {self:#?}");
        }
    }
}

#[test]
fn with_any_five_faults_the_lead_comes_to_rest_where_most_is_served() {
    fn explore(model: Model, faults: &[Fault], depth: usize) -> u64 {
        model.check();
        let deeper = (0..faults.len()).filter(|_| depth > 0);
        1 + deeper
            .map(|it| explore(model.and(faults[it]), &faults[it + 1..], depth - 1))
            .sum::<u64>()
    }
    let mut faults = Vec::new();
    for at in 0..SEATS {
        faults.extend((0..at).map(|other| Cut(at, other)));
        faults.extend([Room(at, Short), Room(at, Critical), MissesMainShard(at), MissesShard(at)]);
        faults.extend([Drained(at), Hung(at), Preferred(at)]);
    }
    assert_eq!(explore(Model::with(&[]), &faults, 5), 1_385_980);
}

#[test]
fn the_lead_goes_through_a_neighbour_to_the_only_member_that_hears_the_main_shard() {
    let deaf = [0, 1, 2, 3].map(MissesMainShard);
    let mut model = Model::with(&deaf).and(Cut(0, 4)).and(Cut(1, 4));
    assert_eq!(model.moves(0), [(2, Reason::MainShard), (4, Reason::MainShard)]);
    model.members[0].condition.is_on_probation = true;
    assert_eq!(model.moves(0), []);
}

#[test]
fn a_halted_leader_makes_way_for_a_sound_member_unless_three_have_halted() {
    let moves = [1, 2, 3].map(|count| {
        let mut model = Model::with(&[Preferred(1)]);
        model.members[..count].iter_mut().for_each(|it| it.condition.is_halted = true);
        model.moves(0)
    });
    assert_eq!(moves, [vec![(1, Reason::Unfit)], vec![(2, Reason::Unfit)], vec![]]);
}

#[test]
fn a_leader_that_is_stopping_makes_do_with_any_member_that_is_staying() {
    let mut model = Model::with(&[Room(4, Critical), Drained(4), MissesMainShard(4)]);
    model.members[..4].iter_mut().for_each(|it| it.condition.is_stopping = true);
    assert_eq!(model.moves(0), [(4, Reason::Unfit)]);
    model.members[4].condition.is_stopping = true;
    assert_eq!(model.moves(0), []);
}

#[test]
fn a_leader_that_cannot_serve_yet_makes_way_only_for_a_member_that_has_reached_its_mark() {
    let mut model = Model::with(&[]);
    (model.members[0].outrun_at, model.members[3].executed) = (Some(108), 107);
    assert_eq!(model.moves(0), []);
    model.members[3].executed = 108;
    assert_eq!(model.moves(0), [(3, Reason::Unfit)]);
}

#[test]
fn the_bar_for_taking_the_lead_is_stricter_than_the_bar_for_keeping_it() {
    let mut model = Model::with(&[Preferred(1)]);
    model.members[1].cost_us = Some(15_000);
    assert_eq!([model.moves(0), model.moves(1)], [[], []]);
    (model.members[1].pace, model.members[1].cost_us) = (Pace::Slow, Some(20_000));
    assert_eq!(model.moves(1), [(0, Reason::Speed)]);
}

#[test]
fn a_slow_leader_passes_over_a_neighbour_that_is_about_as_slow() {
    let mut model = Model::with(&[Preferred(0), Preferred(1)]);
    for (member, cost_ms) in model.members.iter_mut().zip([272, 251, 156, 122, 174]) {
        member.cost_us = Some(cost_ms * 1000);
    }
    model.members[0].pace = Pace::Slow;
    assert_eq!(model.facts(0).next_move().map(|it| it.heir.index()), Some(3));
}

#[test]
fn a_lead_that_has_left_one_slow_region_does_not_leave_a_second() {
    let mut model = Model::with(&[Preferred(0), Preferred(1)]);
    for (member, cost_ms) in model.members.iter_mut().zip([200, 200, 320, 320, 200]) {
        member.cost_us = Some(cost_ms * 1000);
    }
    model.members[2].pace = Pace::Slow;
    assert!(model.facts(2).next_move().is_some());
    model.members[0].condition.is_on_probation = true;
    assert_eq!(model.facts(2).next_move(), None);
    model.members[3].cost_us = Some(200_000);
    assert!(model.facts(2).next_move().is_some(), "one slow machine keeps the lead");
}

#[test]
fn a_priority_brings_no_lead_back_to_a_region_during_probation() {
    let mut model = Model::with(&[Preferred(1), Preferred(2)]);
    assert_eq!(model.moves(0), [(1, Reason::Priority)]);
    model.members[1].condition.is_on_probation = true;
    assert_eq!([model.moves(0), model.moves(1)], [[], []]);
}

#[test]
fn another_committees_leader_that_is_not_heard_takes_no_lead_out_of_its_region() {
    let mut model = Model::with(&[Preferred(0), Preferred(1)]);
    model.members[0].condition.unheard.nodes = 1;
    assert_eq!(model.moves(0), []);
    model.members[0].condition.unheard.leaders = true;
    assert_eq!(model.moves(0), [(1, Reason::Nodes)]);
    model.members[1].condition.unheard.nodes = 1;
    assert_eq!(model.moves(0), []);
}

impl Model {
    fn spared(&self) -> Vec<usize> {
        let reports = self.facts(0).reports;
        let is_spared = |seat| spares(seat, &reports) || is_outdone(seat, &reports);
        Vec::from_iter((0..SEATS).filter(|&at| is_spared(Seat::ALL[at])))
    }
}

#[test]
fn a_drained_member_proves_only_if_no_willing_one_reaches_the_verifiers() {
    let mut model = Model::with(&[Drained(3), Drained(4)]);
    model.members[..2].iter_mut().for_each(|it| it.condition.unheard.verifiers = true);
    assert_eq!(model.spared(), [0, 1, 3, 4]);
    model.members[2].condition.unheard.verifiers = true;
    assert_eq!(model.spared(), [0, 1, 2]);
}

#[test]
fn nobody_sits_out_because_the_verifiers_are_down_for_everybody() {
    let mut model = Model::with(&[]);
    model.members.iter_mut().for_each(|it| it.condition.unheard.verifiers = true);
    assert_eq!(model.spared(), [0; 0]);
}

#[test]
fn a_verifier_that_lags_sits_out_but_never_while_it_is_needed() {
    let mut model = Model::with(&[]);
    (model.members[1].condition.lags, model.members[1].cost_us) = (true, Some(100_000));
    assert_eq!(model.spared(), [1]);

    let mut four = model.facts(0).reports;
    four[4] = None;
    assert!(!is_outdone(Seat::ALL[1], &four));
    model.members[3..].iter_mut().for_each(|it| it.cost_us = Some(100_000));
    assert_eq!(model.spared(), [0; 0]);
}

#[test]
fn a_preferred_member_that_lags_campaigns_after_one_that_has_no_priority() {
    let mut model = Model::with(&[Preferred(0), Preferred(1)]);
    model.members[0].condition.lags = true;
    let [lagging, preferred, plain, ..] = model.members.map(|it| campaign_priority(&it));
    assert!(lagging < plain && plain < preferred);
}

#[test]
fn a_slow_leader_takes_an_heir_that_would_pass_the_lead_on_only_as_a_makeshift() {
    let mut model = Model::with(&[Preferred(2), Preferred(3)]);
    (model.members[0].pace, model.members[0].cost_us) = (Pace::Slow, Some(400_000));
    let next_move = |in_step: &[usize]| {
        let in_step = std::array::from_fn(|at| in_step.contains(&at));
        Facts { in_step, ..model.facts(0) }.next_move().map(|it| (it.heir.index(), it.reason))
    };
    assert_eq!(next_move(&[4]), Some((4, Reason::Makeshift)));
    assert_eq!(next_move(&[3, 4]), Some((3, Reason::Speed)));
}
