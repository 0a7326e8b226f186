//! With three damaged seats, a committee can go on from a log that lacks committed entries. It must
//! then not overwrite the true copies that are left (rule 12).

use kedge_committee::{MessageKind, Position};
use kedge_ledger::Seat;

use crate::harness::{ALL, ChoosesHeir, Cluster, Disk, Letter, among, any, ms};

const OLD: &[usize; 3] = &[0, 1, 2];

/// Seats 3 and 4 are readmitted, and `then` happens. The old disks then start alone, and elect a
/// leader. Also gives the end of seat 4's log.
fn with_three_old_disks(then: fn(&mut Cluster)) -> (Cluster, Position) {
    let mut cluster = Cluster::led_by_0(0);
    cluster.wait(OLD, ms(62_000), among(OLD));
    assert!(cluster.member(1).seating().excuses(Seat::ALL[4]));
    let (old, committed) = (OLD.map(|at| cluster.copy_disk(at)), cluster.record.committed.len());
    cluster.wire.clear();
    cluster.settle();
    then(&mut cluster);
    let last = cluster.status(4).last;

    // The harness would stop at the loss itself, which no rule prevents.
    ALL.iter().for_each(|&at| cluster.crash(at));
    cluster.wire.clear();
    cluster.record.committed.truncate(committed);
    cluster.machines.iter_mut().zip(old).for_each(|(machine, disk)| machine.disk = disk);
    OLD.iter().for_each(|&at| cluster.restart(at));
    cluster.settle();
    (cluster, last)
}

#[test]
fn three_old_disks_do_not_overwrite_the_other_two() {
    let (mut cluster, last) = with_three_old_disks(|_| {});
    [3, 4].into_iter().for_each(|at| cluster.restart(at));
    cluster.wait(ALL, ms(3000), any);
    assert_eq!(cluster.status(4).last, last);
    assert!(cluster.status(4).is_contradicted);
}

#[test]
fn a_member_that_has_refused_a_leaders_entries_does_not_take_its_checkpoint() {
    let (mut cluster, last) = with_three_old_disks(|_| {});
    cluster.restart(4);
    cluster.wait(ALL, ms(3000), any);
    let leader = cluster.leader().expect("the old disks have elected one");
    for _ in 0..last.index.0 {
        cluster.propose(leader);
    }
    cluster.deliver(any);
    cluster.checkpoint(leader);
    cluster.wait(ALL, ms(3000), any);
    assert_eq!(cluster.process(4).needs_checkpoint, None);
    assert!(cluster.status(4).is_contradicted);
}

#[test]
fn false_entries_from_a_follower_do_not_make_a_member_take_a_checkpoint_that_it_must_refuse() {
    let (mut cluster, _) = with_three_old_disks(|_| {});
    cluster.restart(4);
    let is_append = |letter: &Letter| letter.to == 4 && letter.is(MessageKind::Append);
    let mut appends = Vec::new();
    for _ in 0..60 {
        cluster.wait(ALL, ms(50), |letter| !is_append(letter));
        appends.extend(cluster.wire.iter().filter(|letter| is_append(letter)).cloned());
        cluster.hop(is_append);
    }
    assert!(cluster.status(4).is_contradicted);
    let leader = cluster.leader().expect("the old disks have elected one");
    (0..50).for_each(|_| _ = cluster.propose(leader));
    cluster.deliver(any);
    cluster.checkpoint(leader);

    // A follower repeats what seat 4 has refused, as its own.
    appends.into_iter().for_each(|it| cluster.post(Letter { from: (leader + 1) % 3, ..it }));
    cluster.wire.clear();
    cluster.wait(ALL, ms(3000), any);
    assert_eq!(cluster.process(4).needs_checkpoint, None);
}

/// Seat 0 commits an entry on seats 0 to 2. The disks of 0 and 1 then go back, and seat 2, which has
/// the only copy, is named as switched off.
fn with_the_only_copy_left_out() -> (Cluster, Position) {
    with_the_only_copy_left_out_after(|_| {})
}

/// The same, but `then` happens before the power fails.
fn with_the_only_copy_left_out_after(then: fn(&mut Cluster)) -> (Cluster, Position) {
    let mut cluster = Cluster::led_by_0(0);
    let (old, committed) = ([0, 1].map(|at| cluster.copy_disk(at)), cluster.record.committed.len());
    let entry = cluster.propose(0).expect("seat 0 leads");
    cluster.deliver(among(OLD));
    assert!(cluster.is_committed(entry));
    then(&mut cluster);

    ALL.iter().for_each(|&at| cluster.crash(at));
    cluster.wire.clear();
    cluster.record.committed.truncate(committed);
    cluster.machines.iter_mut().zip(old).for_each(|(machine, disk)| machine.disk = disk);
    [0, 1, 3, 4].into_iter().for_each(|at| cluster.restart(at));
    cluster.deliver(any);
    for &at in ALL {
        cluster.call(at, |member, now| member.take_as_switched_off(now, &[Seat::ALL[2]]));
    }
    cluster.settle();
    (cluster, entry)
}

#[test]
fn a_halted_committee_leaves_the_last_true_copy_alone() {
    for is_compacted in [false, true] {
        let (mut cluster, entry) = with_the_only_copy_left_out();
        for at in cluster.running() {
            cluster.call(at, |member, _| member.set_halted(true));
            if is_compacted {
                cluster.checkpoint(at);
            }
        }
        cluster.restart(2);
        cluster.wait(ALL, ms(3000), any);
        assert_eq!(cluster.status(2).last, entry);
        assert_eq!(cluster.process(2).needs_checkpoint, None);
        assert!(cluster.status(2).is_contradicted);

        // No other halted member takes the lead, and with it a fresh start at replicating.
        let leader = cluster.leader().expect("it still leads, so that its colleagues can read");
        cluster.crash(leader);
        cluster.wait(ALL, ms(5000), any);
        assert_eq!((cluster.leader(), cluster.status(2).last), (None, entry));
    }
}

/// The lead has gone to the one member that no other committee has reached.
#[test]
fn a_leader_whose_followers_have_halted_leaves_the_last_true_copy_alone() {
    let (mut cluster, entry) = with_the_only_copy_left_out();
    let leader = cluster.leader().expect("it has settled");
    for at in cluster.running().into_iter().filter(|&at| at != leader) {
        cluster.call(at, |member, _| member.set_halted(true));
    }
    cluster.wait(ALL, ms(200), any);
    cluster.restart(2);
    cluster.wait(ALL, ms(3000), any);
    assert_eq!(cluster.status(2).last, entry);
    assert!(cluster.status(2).is_contradicted);
}

/// Their logs are known not to be true copies, so nothing is gained by keeping their stray entries.
#[test]
fn members_that_have_halted_follow_a_leader_that_has_not() {
    let mut cluster = Cluster::led_by_0(0);
    let stray = cluster.propose(0).expect("seat 0 leads");
    cluster.wire.clear();
    cluster.elect(4, &[2, 3, 4], any);
    cluster.wire.clear();
    for &at in OLD {
        cluster.call(at, |member, _| member.set_halted(true));
    }
    cluster.settle();
    assert!(!cluster.is_committed(stray));
}

/// A colleague needs the whole log to find out that it must halt too.
#[test]
fn a_halted_leader_still_extends_a_log_that_only_lags() {
    let mut cluster = Cluster::led_by_0(0);
    cluster.crash(4);
    cluster.propose(0);
    cluster.call(0, |member, _| member.set_halted(true));
    cluster.restart(4);
    cluster.settle();
}

#[test]
fn a_leader_that_alone_is_halted_can_hand_over() {
    let mut cluster = Cluster::led_by_0(0);
    cluster.propose(0);
    cluster.call(0, |member, now| {
        member.set_halted(true);
        member.hand_over(now);
    });
    cluster.deliver(any);
    assert!(cluster.leader().is_some_and(|at| at != 0));
    cluster.settle();
}

#[test]
fn a_restarted_member_keeps_what_its_application_recalls_as_committed() {
    for is_compacted in [false, true] {
        let (mut cluster, entry) = with_the_only_copy_left_out();
        if is_compacted {
            // The leader's log then begins at the very index where the two differ.
            let leader = cluster.leader().expect("it has settled");
            let first = cluster.record.committed[entry.index.0 as usize - 1].position;
            cluster.call(leader, |member, _| member.compact(first));
        }
        cluster.restart(2);
        cluster.call(2, |member, _| member.recall_committed(entry));
        cluster.wait(ALL, ms(3000), any);
        assert_eq!(cluster.status(2).last, entry);
        assert_eq!(cluster.process(2).needs_checkpoint, None);
        assert!(cluster.status(2).is_contradicted);
    }
}

/// Seat 2 writes another entry, when it knows that the first has committed.
fn write_once_more(cluster: &mut Cluster) {
    cluster.propose(0);
    cluster.deliver(among(&[0, 2]));
}

fn assert_seat_2_keeps(cluster: &mut Cluster, entry: Position) {
    cluster.restart(2);
    cluster.wait(ALL, ms(3000), any);
    assert!(cluster.copy_disk(2).holds(entry));
    assert_eq!(cluster.process(2).needs_checkpoint, None);
    assert!(cluster.status(2).is_contradicted);
}

/// The four go on, and forget their logs well past the place where seat 2's differs.
fn go_on_and_compact(cluster: &mut Cluster) {
    (0..5).for_each(|_| cluster.settle());
    cluster.running().into_iter().for_each(|at| cluster.checkpoint(at));
}

#[test]
fn a_restarted_member_keeps_what_had_committed_by_its_last_write() {
    let (mut cluster, entry) = with_the_only_copy_left_out_after(write_once_more);
    assert_seat_2_keeps(&mut cluster, entry);
}

#[test]
fn a_member_refuses_a_checkpoint_that_replaces_what_it_knows_to_have_committed() {
    let (mut cluster, entry) = with_the_only_copy_left_out_after(write_once_more);
    go_on_and_compact(&mut cluster);
    assert_seat_2_keeps(&mut cluster, entry);
}

#[test]
fn a_leader_that_has_restarted_or_begun_from_a_checkpoint_shows_what_that_replaces() {
    for is_emptied in [false, true] {
        let (mut cluster, entry) = with_the_only_copy_left_out_after(write_once_more);
        go_on_and_compact(&mut cluster);
        let heir = if cluster.leader() == Some(3) { 4 } else { 3 };
        if is_emptied {
            cluster.restart_with(heir, Disk::default());
        } else {
            cluster.restart(heir);
        }
        cluster.settle();
        let leader = cluster.leader().expect("it has settled");
        cluster.call(leader, |member, now| member.hand_over_among(now, &[Seat::ALL[heir]]));
        cluster.settle();
        assert_eq!(cluster.leader(), Some(heir));
        assert_seat_2_keeps(&mut cluster, entry);
    }
}

/// No rule can mend all of this. A member's disk is the same whether or not its newest entry went on
/// to commit, and if it did not, the member must give it up.
#[test]
#[should_panic(expected = "the last true copy was overwritten")]
fn a_restarted_member_keeps_its_newest_committed_entry_from_a_leader_that_lacks_it() {
    let (mut cluster, entry) = with_the_only_copy_left_out();
    cluster.restart(2);
    cluster.wait(ALL, ms(3000), any);
    assert!(cluster.copy_disk(2).holds(entry), "the last true copy was overwritten");
}

/// Old disks have forgotten an election too. If they held it again, a position would name two entries.
#[test]
fn a_member_refuses_a_leader_whose_term_was_used_before_for_other_entries() {
    let (mut cluster, last) = with_three_old_disks(|cluster| {
        [1, 0, 1].into_iter().for_each(|at| cluster.elect(at, ALL, any));
        cluster.settle();
        cluster.checkpoint(4);
        cluster.record.leaders.clear();
    });
    (0..last.index.0).for_each(|_| cluster.settle());
    cluster.restart(4);
    cluster.wait(ALL, ms(3000), any);
    assert_eq!(cluster.status(4).last, last, "it follows another history");
}

/// The old disks have forgotten more elections than they have held since, so seat 4's log beats theirs.
/// After `then`, seat 4 returns. Its term unseats their leader, and it is the first to stand.
fn with_a_true_log_that_stands(then: fn(&mut Cluster)) -> (Cluster, Position) {
    let (mut cluster, last) = with_three_old_disks(|cluster| {
        (1..10).for_each(|nth| cluster.elect(nth % 2, ALL, any));
        cluster.settle();
        cluster.record.leaders.clear();
    });
    then(&mut cluster);
    cluster.restart(4);
    cluster.wait(&[4], ms(300), any);
    cluster.wait(OLD, ms(300), any);
    assert!(cluster.member(4).is_ready() && cluster.leader().is_none());
    cluster.elect(4, ALL, any);
    cluster.wait(ALL, ms(5000), any);
    (cluster, last)
}

#[test]
fn a_committee_that_has_gone_past_a_true_log_does_not_elect_it() {
    let (cluster, last) = with_a_true_log_that_stands(|it| (0..20).for_each(|_| it.settle()));
    assert_eq!(cluster.status(4).last, last);
    assert!(cluster.status(4).is_contradicted && cluster.leader().is_some());
}

/// Neither history may be overwritten, so the committee stops.
#[test]
fn old_disks_that_elect_a_longer_true_log_keep_what_they_have_committed_since() {
    let (cluster, last) = with_a_true_log_that_stands(|_| {});
    let since = cluster.record.committed.last().expect("they have settled").position;
    assert!(cluster.copy_disk(4).holds(last));
    for &at in OLD {
        assert!(cluster.copy_disk(at).holds(since) && cluster.status(at).is_contradicted);
    }
}

/// Seat 0 leads, and is paused. The others elect seat 1, and then seats 1 to 3 go back and follow
/// seat 0 again. After `then`, seat 1 is elected once more, and seat 4 returns with its true disk.
fn assert_no_term_is_used_twice_after_a_paused_leader(then: fn(&mut Cluster)) {
    const AWAKE: &[usize] = &[1, 2, 3, 4];
    let mut cluster = Cluster::led_by_0(0);
    let old = [1, 2, 3].map(|at| (at, cluster.copy_disk(at)));
    let committed = cluster.record.committed.len();
    cluster.elect(1, AWAKE, any);
    cluster.propose(1).expect("seat 1 leads");
    cluster.deliver(among(AWAKE));
    let last = cluster.status(4).last;

    AWAKE.iter().for_each(|&at| cluster.crash(at));
    cluster.wire.clear();
    cluster.record.committed.truncate(committed);
    cluster.record.leaders.clear();
    // Seat 4 answers the roll call with an empty disk, and its own is found later.
    let true_disk = std::mem::take(&mut cluster.machines[4].disk);
    old.into_iter().for_each(|(at, disk)| cluster.machines[at].disk = disk);
    AWAKE.iter().for_each(|&at| cluster.restart(at));
    cluster.deliver(any);
    cluster.advance(0, ms(100));
    cluster.deliver(any);
    assert_eq!(cluster.member(1).leader(), Some(Seat::ALL[0]));
    then(&mut cluster);
    cluster.elect(1, ALL, any);
    assert_eq!(cluster.leader(), Some(1));
    assert_ne!(cluster.status(1).term, last.term, "one term has had two leaders");

    cluster.restart_with(4, true_disk);
    cluster.wait(ALL, ms(3000), any);
    assert_eq!(cluster.status(4).last, last);
    assert!(cluster.status(4).is_contradicted);
}

#[test]
fn old_disks_that_follow_a_paused_leader_use_a_new_term_when_they_replace_it() {
    assert_no_term_is_used_twice_after_a_paused_leader(|_| {});
}

#[test]
fn old_disks_that_follow_a_paused_leader_use_a_new_term_after_another_restart() {
    assert_no_term_is_used_twice_after_a_paused_leader(|cluster| {
        cluster.restart(1);
        cluster.settle();
    });
}

#[test]
fn the_number_of_a_term_counts_elections() {
    let mut cluster = Cluster::led_by_0(0);
    let elect_another = |cluster: &mut Cluster| {
        let (leader, term) = (cluster.leader().expect("one leads"), cluster.status(0).term);
        cluster.elect((leader + 1) % ALL.len(), ALL, any);
        cluster.settle();
        cluster.status(0).term.number() - term.number()
    };
    assert_eq!((cluster.status(0).term.number(), elect_another(&mut cluster)), (1, 1));
    for at in [0, 2, 3, 4] {
        cluster.restart(at);
        cluster.settle();
    }
    assert_eq!(elect_another(&mut cluster), 1);

    ALL.iter().for_each(|&at| cluster.restart(at));
    cluster.settle();
    assert_eq!(cluster.status(0).term.number(), 4);
    (0..5).for_each(|_| assert_eq!(elect_another(&mut cluster), 1));
}
