//! Rule 15: a machine goes back to a snapshot of its memory, and so keeps its boot.

use kedge_committee::MessageKind::Challenge;

use crate::harness::{ALL, Cluster, among, any, ms};

/// Seat `at` goes back three seconds, to before an entry that only seats 0 to 2 have.
fn after_going_back(at: usize) -> Cluster {
    // A seed replays exactly.
    let snapshot = Cluster::led_by_0(0).machines.swap_remove(at);
    let mut cluster = Cluster::led_by_0(0);
    cluster.wait(ALL, ms(3000), any);
    cluster.propose(0);
    cluster.deliver(among(&[0, 1, 2]));
    cluster.wire.clear();
    cluster.resume(at, snapshot);
    cluster
}

#[test]
fn a_follower_that_has_gone_back_does_not_vote_for_a_log_without_its_entry() {
    let mut cluster = after_going_back(2);
    cluster.wait(&[2, 3, 4], ms(10_000), among(&[2, 3, 4]));
    assert!(cluster.process(2).has_gone_back);

    cluster.restart(2);
    cluster.wait(&[2, 3, 4], ms(10_000), among(&[2, 3, 4]));
    cluster.settle();
}

#[test]
fn a_leader_that_has_gone_back_is_told_before_it_commits() {
    let mut cluster = after_going_back(0);
    (1..5).for_each(|at| cluster.link_down(at, 0));
    cluster.propose(0);
    cluster.deliver(any);
    assert!(cluster.process(0).has_gone_back);
}

#[test]
fn late_pulses_accuse_nobody() {
    let mut cluster = Cluster::led_by_0(0);
    let mut late = Vec::new();
    for _ in 0..30 {
        ALL.iter().for_each(|&at| cluster.advance(at, ms(100)));
        late.extend(cluster.wire.iter().filter(|it| it.is(Challenge)).cloned());
        cluster.deliver(any);
    }
    assert!(late.len() >= 40);
    cluster.wire.extend(late);
    cluster.settle();
    assert!(ALL.iter().all(|&at| !cluster.process(at).has_gone_back));
}
