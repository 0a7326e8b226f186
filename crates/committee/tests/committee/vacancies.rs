//! Vacating a seat before its machine is replaced: the stories of seat rule 9 in `docs/internals/seats.md`.

use kedge_committee::Duty::{Active, Called, Excused, Vacant};
use kedge_committee::{Seating, Timing};
use kedge_ledger::{Edition, Generation, MAJORITY, SEATS, Seat};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{ALL, Cluster, among, any, ms};

const ABCD: &[usize] = &[0, 1, 2, 3];
const D: Seat = Seat::ALL[3];
const E: Seat = Seat::ALL[4];
/// The generations that the roster of the genesis names.
const FIRST: [Generation; SEATS] = [Generation(0); SEATS];

fn order(cluster: &mut Cluster, at: usize, seat: Seat, issued: [Generation; SEATS]) {
    cluster.call(at, |member, now| member.vacate(now, seat, issued));
}

/// Repeats the order to the members of `group` for a second, while only they hear each other.
fn insist(cluster: &mut Cluster, group: &[usize], seat: Seat, issued: [Generation; SEATS]) {
    for _ in 0..10 {
        group.iter().for_each(|&at| order(cluster, at, seat, issued));
        cluster.wait(group, ms(100), among(group));
    }
}

/// How many members would sign that this generation is shut out of `seat`.
fn witnesses(cluster: &Cluster, seat: Seat, generation: Generation) -> usize {
    let knows = |&at: &usize| cluster.member(at).committed_vacancy(seat) == Some(generation);
    cluster.running().into_iter().filter(knows).count()
}

/// Makes the amendment that gives `seat` a new key, and gives the generations that the roster then names.
fn amend(
    cluster: &mut Cluster,
    (seat, edition): (Seat, u64),
    mut issued: [Generation; SEATS],
) -> [Generation; SEATS] {
    issued[seat.index()] = Generation::of_key(Edition(edition));
    for at in cluster.running() {
        cluster.call(at, |member, _| member.set_edition(Edition(edition)));
    }
    issued
}

fn start_new_machine(cluster: &mut Cluster, seat: Seat, generation: Generation) {
    let other = cluster.add_successor(seat.index());
    cluster.machines.swap(seat.index(), other);
    cluster.machines[seat.index()].generation = generation;
    cluster.restart(seat.index());
}

#[test]
fn a_running_member_is_excused_before_its_seat_is_vacated_and_never_counts_again() {
    let mut cluster = Cluster::led_by_0(0);
    insist(&mut cluster, ALL, E, FIRST);
    assert_eq!(witnesses(&cluster, E, Generation(0)), 4);

    // Nor does another leader readmit it, or a later machine with the same key.
    cluster.wait(ALL, ms(5000), any);
    cluster.crash(0);
    cluster.wait(ALL, ms(5000), any);
    start_new_machine(&mut cluster, E, Generation(1));
    cluster.wait(ALL, ms(5000), any);
    let seatings =
        cluster.record.committed.iter().filter_map(|it| Seating::in_payload(&it.payload));
    let mut steps = Vec::from_iter(seatings.map(|it| it.duty(E)));
    steps.dedup();
    assert_eq!(steps, [Called, Excused, Vacant]);
}

#[test]
fn a_machine_with_a_new_key_fills_the_vacancy_though_the_order_has_yet_to_lapse() {
    let mut cluster = Cluster::led_by_0(0);
    insist(&mut cluster, ABCD, E, FIRST);
    let issued = amend(&mut cluster, (E, 1), FIRST);
    start_new_machine(&mut cluster, E, issued[4]);
    cluster.settle();
    assert_eq!(cluster.member(0).seating(), Seating::of(issued));

    [1, 2].into_iter().for_each(|at| cluster.crash(at));
    cluster.settle();
}

#[test]
fn a_machine_that_was_issued_and_never_seated_needs_a_vacancy_of_its_own() {
    let mut cluster = Cluster::led_by_0(0);
    insist(&mut cluster, ABCD, E, FIRST);
    let issued = amend(&mut cluster, (E, 1), FIRST);
    assert_eq!(witnesses(&cluster, E, issued[4]), 0);

    insist(&mut cluster, ABCD, E, issued);
    assert_eq!(witnesses(&cluster, E, issued[4]), 4);
    start_new_machine(&mut cluster, E, issued[4]);
    cluster.wait(ALL, ms(5000), any);
    assert_eq!(cluster.member(0).seating().duty(E), Vacant);
}

#[test]
fn a_leader_whose_roster_is_behind_vacates_no_later_machine() {
    let mut cluster = Cluster::led_by_0(0);
    insist(&mut cluster, ABCD, E, FIRST);
    for at in 1..SEATS {
        cluster.call(at, |member, _| member.set_edition(Edition(1)));
    }
    start_new_machine(&mut cluster, E, Generation::of_key(Edition(1)));
    cluster.settle();
    for _ in 0..10 {
        order(&mut cluster, 0, E, FIRST);
        cluster.wait(ALL, ms(100), any);
    }
    assert_eq!(cluster.member(0).seating().duty(E), Active);
}

#[test]
fn a_leader_that_does_not_hand_over_is_deposed_and_its_seat_vacated() {
    let mut cluster = Cluster::led_by_0(0);
    (0..5).for_each(|_| insist(&mut cluster, ALL, Seat::ALL[0], FIRST));
    assert_eq!(witnesses(&cluster, Seat::ALL[0], Generation(0)), 4);
}

#[test]
fn a_leader_that_is_one_of_the_last_three_is_not_deposed() {
    let (mut cluster, three) = (Cluster::led_by_0(0), &[0, 1, 2]);
    cluster.wait(three, ms(Timing::default().excuse_silent_ms + 3000), among(three));
    (0..5).for_each(|_| insist(&mut cluster, three, Seat::ALL[0], FIRST));
    let entry = cluster.propose(0).expect("it still leads");
    cluster.deliver(among(three));
    assert!(cluster.is_committed(entry));
}

#[test]
fn one_seat_is_vacated_at_a_time() {
    let mut cluster = Cluster::led_by_0(0);
    cluster.machines[0].is_batching = true;
    [E, D].into_iter().for_each(|seat| order(&mut cluster, 0, seat, FIRST));
    cluster.machines[0].is_batching = false;
    insist(&mut cluster, ALL, D, FIRST);
    let seating = cluster.member(0).seating();
    assert_eq!([seating.duty(D), seating.duty(E)], [Active, Vacant]);

    let issued = amend(&mut cluster, (E, 1), FIRST);
    insist(&mut cluster, ALL, D, issued);
    assert_eq!(witnesses(&cluster, D, Generation(0)), 3);
}

#[test]
fn a_member_that_the_committee_needs_keeps_its_seat_and_the_order_lapses() {
    let mut cluster = Cluster::led_by_0(0);
    let three = &[0, 1, 4];
    cluster.wait(three, ms(Timing::default().excuse_silent_ms + 3000), among(three));
    insist(&mut cluster, three, E, FIRST);
    cluster.wait(three, ms(3000), among(three));
    cluster.settle();
    assert_eq!(cluster.member(0).seating(), Seating::default());
}

/// Machines are only ever cut off, and the amendment lands at any time after three have signed.
#[test]
fn no_amendment_is_so_late_that_it_stops_the_committee() {
    for seed in 0..40 {
        let (mut cluster, mut dice) = (Cluster::led_by_0(seed), ChaCha8Rng::seed_from_u64(seed));
        let (mut issued, mut signed, mut edition) = (FIRST, None, 0);
        for _ in 0..12 {
            let mut group = ALL.to_vec();
            group.shuffle(&mut dice);
            group.truncate(dice.random_range(3..=5));
            cluster.wait(&group, ms(dice.random_range(0..12_000)), among(&group));
            let seat = Seat::ALL[dice.random_range(0..SEATS)];
            insist(&mut cluster, &group, seat, issued);
            if witnesses(&cluster, seat, issued[seat.index()]) >= MAJORITY {
                signed = Some(seat);
            }
            if let Some(seat) = signed.take_if(|_| dice.random_bool(0.5)) {
                edition += 1;
                issued = amend(&mut cluster, (seat, edition), issued);
                start_new_machine(&mut cluster, seat, issued[seat.index()]);
                cluster.call(seat.index(), |member, _| member.set_edition(Edition(edition)));
            }
            cluster.wire.clear();
        }
        signed.into_iter().for_each(|seat| cluster.crash(seat.index()));
        // A vacancy that has yet to be signed is replaced in the same way.
        cluster.wait(ALL, ms(10_000), any);
        let seating = cluster.member(cluster.leader().expect("there is a leader")).seating();
        let vacant = Seat::ALL.into_iter().filter(|it| seating.duty(*it) == Vacant);
        vacant.for_each(|seat| cluster.crash(seat.index()));
        assert!(cluster.running().into_iter().filter(|at| *at < SEATS).count() >= SEATS - 1);
        cluster.settle();
    }
}
