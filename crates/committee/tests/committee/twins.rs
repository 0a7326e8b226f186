//! Two processes of one generation in one seat are reported, and one process that restarts is not. The last two
//! stories show why the old machine must be off: twins can break the promises before that.

use kedge_committee::MessageKind::{Append, Challenge};
use kedge_ledger::Seat;

use crate::harness::{ALL, Cluster, Disk, Machine, among, any, ms};

/// Replaces seat 1 with an empty machine, while the old one is only frozen.
fn replace_a_frozen_machine(cluster: &mut Cluster) -> Machine {
    let empty = Machine { seat: 1, ..Machine::default() };
    let frozen = std::mem::replace(&mut cluster.machines[1], empty);
    cluster.restart_with(1, Disk::default());
    frozen
}

/// Wakes the old machine. The two then take the seat's connections from each other in turn.
fn wake(cluster: &mut Cluster, frozen: Machine) {
    cluster.machines.push(frozen);
    for _ in 0..10 {
        cluster.machines.swap(1, 5);
        cluster.wait(&[0, 1, 2, 3, 4, 5], ms(200), any);
    }
}

/// A follower talks only to its leader, so the others may never hear the twin.
fn assert_the_leader_raised_one_alarm(cluster: &Cluster) {
    assert_eq!(cluster.process(0).twin_alarms, [Seat::ALL[1]]);
    assert_eq!(cluster.status(0).twins, [Seat::ALL[1]]);
}

#[test]
fn a_twin_that_wakes_during_the_roll_call_of_its_replacement_is_reported() {
    let mut cluster = Cluster::led_by_0(0);
    let frozen = replace_a_frozen_machine(&mut cluster);
    cluster.call_roll(1, &[0, 2]);
    wake(&mut cluster, frozen);
    assert_the_leader_raised_one_alarm(&cluster);
}

#[test]
fn a_twin_that_wakes_long_after_its_replacement_has_rejoined_is_reported() {
    let mut cluster = Cluster::led_by_0(0);
    let frozen = replace_a_frozen_machine(&mut cluster);
    cluster.wait(ALL, ms(5000), any);
    assert!(cluster.member(1).is_ready());
    assert_eq!(cluster.status(0).twins, []);

    wake(&mut cluster, frozen);
    assert_the_leader_raised_one_alarm(&cluster);
}

#[test]
fn a_late_answer_to_an_earlier_challenge_proves_nothing() {
    let mut cluster = Cluster::led_by_0(0);
    cluster.restart(1);
    cluster.deliver(any);
    cluster.advance(0, ms(100));
    cluster.hop(any);
    let late = cluster.intercept(|letter| letter.is(Challenge));
    assert_eq!(late.len(), 1);

    cluster.restart(1);
    cluster.wait(ALL, ms(300), any);
    cluster.wire.extend(late);
    cluster.wait(ALL, ms(300), any);
    assert_eq!(cluster.status(0).twins, []);
}

#[test]
#[should_panic(expected = "term 2 has two leaders")]
fn twins_can_vote_twice() {
    let mut cluster = Cluster::led_by_0(0);
    cluster.wait(&[0], ms(1000), |_| false);
    let frozen = replace_a_frozen_machine(&mut cluster);
    cluster.wire.clear();
    cluster.call_roll(1, ALL);
    cluster.wire.clear();

    let replacement = std::mem::replace(&mut cluster.machines[1], frozen);
    cluster.elect(1, &[1, 2, 3], |letter| !letter.is(Append));
    cluster.wire.clear();
    cluster.machines[1] = replacement;
    cluster.elect(0, &[0, 1, 4], any);
}

#[test]
#[should_panic(expected = "a committed entry")]
fn twins_can_lose_an_entry() {
    let mut cluster = Cluster::led_by_0(0);
    let frozen = replace_a_frozen_machine(&mut cluster);
    cluster.deliver(any);
    cluster.machines.push(frozen);

    cluster.machines.swap(1, 5);
    cluster.elect(2, &[1, 2, 3], any);
    cluster.elect(2, &[1, 2, 3], any);
    cluster.wire.clear();
    cluster.machines.swap(1, 5);
    cluster.propose(0);
    cluster.deliver(among(&[0, 1, 4]));
}
