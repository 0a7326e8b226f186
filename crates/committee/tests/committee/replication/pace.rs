//! Reads while the leader is under load.

use std::{collections::BTreeSet, time::Duration};

use kedge_committee::MessageKind::{Append, AppendReply, Confirm, Read};
use kedge_committee::{ReadId, Rivals};
use kedge_ledger::{Level, Seat};

use crate::harness::{ALL, BUSY, Cluster, Ending, Letter, among, any, ms};

/// Seat 0 has just made a round of entries and reads, and expects another in 8 ms.
fn busy() -> Cluster {
    busy_with(8)
}

fn busy_with(gap_ms: u64) -> Cluster {
    let mut cluster = Cluster::led_by_0(BUSY);
    cluster.machines[0].is_batching = true;
    cluster.read(0);
    propose_with(&mut cluster, gap_ms);
    cluster.deliver(any);
    cluster
}

fn propose(cluster: &mut Cluster) {
    propose_with(cluster, 8);
}

fn propose_with(cluster: &mut Cluster, gap_ms: u64) {
    cluster.machines[0].is_batching = false;
    cluster.call(0, |member, now| {
        member.expect_entries(now, now + ms(gap_ms));
        member.propose_quietly("pay".into()).unwrap();
    });
}

/// Lets the time until the next round go by, and makes that.
fn next_round(cluster: &mut Cluster) {
    (0..8).for_each(|_| tick(cluster));
    propose(cluster);
}

fn tick(cluster: &mut Cluster) {
    ALL.iter().for_each(|&at| cluster.advance(at, ms(1)));
}

fn is_served(cluster: &Cluster, read: ReadId) -> bool {
    cluster.record.ending(read) == Some(Ending::Served)
}

/// Gives all the letters that it took.
fn deliver(cluster: &mut Cluster) -> Vec<Letter> {
    let mut letters = Vec::new();
    while !cluster.wire.is_empty() {
        letters.extend(cluster.wire.iter().cloned());
        cluster.hop(any);
    }
    letters
}

#[test]
fn a_stream_of_reads_takes_one_question_from_each_follower_and_one_round_for_each_append() {
    let mut cluster = busy();
    for _ in 0..5 {
        let (mut reads, mut letters) = (Vec::new(), Vec::new());
        for _ in 0..7 {
            reads.extend(ALL.iter().map(|&at| cluster.read(at)));
            tick(&mut cluster);
            letters.extend(deliver(&mut cluster));
        }
        tick(&mut cluster);
        propose(&mut cluster);
        letters.extend(deliver(&mut cluster));

        assert!(reads.into_iter().all(|read| is_served(&cluster, read)));
        let count = |kind| letters.iter().filter(|letter| letter.is(kind)).count();
        assert_eq!([Append, AppendReply, Confirm, Read].map(count), [4, 4, 8, 8]);
    }
}

/// Reads at the leader and at seat 4, and waits for the round that comes halfway to the next entries.
fn between_entries() -> (Cluster, [ReadId; 2]) {
    let mut cluster = busy_with(16);
    let reads = [0, 4].map(|at| cluster.read(at));
    for _ in 0..8 {
        assert!(deliver(&mut cluster).iter().all(|letter| !letter.is(Confirm)));
        tick(&mut cluster);
    }
    (cluster, reads)
}

#[test]
fn a_round_between_entries_wakes_only_the_follower_that_asked_and_one_more() {
    let (mut cluster, reads) = between_entries();
    let woken = deliver(&mut cluster).into_iter().map(|letter| letter.to);
    assert_eq!(BTreeSet::from_iter(woken), [0, 1, 4].into());
    assert!(reads.into_iter().all(|read| is_served(&cluster, read)));
}

#[test]
fn reads_that_come_just_before_entries_share_their_round_though_none_has_begun_lately() {
    let mut cluster = busy_with(16);
    (0..11).for_each(|_| tick(&mut cluster));
    let (mut reads, mut letters) = (Vec::new(), Vec::new());
    for elapsed_ms in 11..16 {
        reads.extend([0, 4].into_iter().filter(|_| elapsed_ms < 15).map(|at| cluster.read(at)));
        letters.extend(deliver(&mut cluster));
        tick(&mut cluster);
    }
    assert_eq!([Read, Confirm].map(|kind| letters.iter().filter(|it| it.is(kind)).count()), [1, 0]);
    propose_with(&mut cluster, 16);
    cluster.deliver(any);
    assert!(reads.into_iter().all(|read| is_served(&cluster, read)));
}

#[test]
fn a_silent_follower_costs_a_round_between_entries_3_ms_and_is_then_passed_over() {
    let (mut cluster, reads) = between_entries();
    for _ in 0..3 {
        cluster.deliver(among(&[0, 2, 3, 4]));
        assert!(!is_served(&cluster, reads[0]));
        tick(&mut cluster);
    }
    cluster.deliver(among(&[0, 2, 3, 4]));
    assert!(reads.into_iter().all(|read| is_served(&cluster, read)));

    cluster.call(0, |member, now| member.expect_entries(now, now + ms(100)));
    let next = cluster.read(0);
    (0..5).for_each(|_| tick(&mut cluster));
    cluster.deliver(among(&[0, 2, 3, 4]));
    assert!(is_served(&cluster, next));
}

#[test]
fn distant_followers_get_their_round_trip_before_the_others_are_asked() {
    let mut cluster = busy_with(100);
    let rivals = Rivals { round_trip: ms(20), ..Rivals::default() };
    cluster.call(0, |member, _| member.set_rivals(rivals));
    cluster.read(0);
    let mut asked_after = |time_ms| {
        (0..time_ms).for_each(|_| tick(&mut cluster));
        cluster.intercept(|letter| letter.is(Confirm)).len()
    };
    assert_eq!([8, 22, 1].map(&mut asked_after), [2, 0, 4]);
}

#[test]
fn entries_that_come_early_put_no_read_off() {
    let mut cluster = busy_with(16);
    let read = cluster.read(4);
    cluster.read(0);
    for elapsed_ms in 0..8 {
        if elapsed_ms == 5 {
            propose_with(&mut cluster, 16);
        }
        tick(&mut cluster);
        cluster.deliver(any);
    }
    assert!(is_served(&cluster, read));
}

#[test]
fn a_read_does_not_wait_long_for_entries_that_never_come() {
    for at in [0, 1] {
        let mut cluster = busy();
        let read = cluster.read(at);
        for _ in 0..10 {
            assert!(!is_served(&cluster, read));
            tick(&mut cluster);
            cluster.deliver(any);
        }
        assert!(is_served(&cluster, read));

        let next = cluster.read(at);
        cluster.deliver(any);
        assert!(is_served(&cluster, next), "an idle committee answers at once");
    }
}

#[test]
fn two_confirmations_wait_for_no_disk_and_the_others_go_with_replies_unless_that_is_behind() {
    let mut cluster = busy();
    cluster.machines.iter_mut().for_each(|machine| machine.disk_delay = ms(1000));
    for confirmations in [2, 4] {
        let read = cluster.read(0);
        next_round(&mut cluster);
        let letters = deliver(&mut cluster);
        assert_eq!(letters.iter().filter(|it| it.to == 0 && it.is(Confirm)).count(), confirmations);
        assert!(is_served(&cluster, read));
    }
}

#[test]
fn a_question_that_just_misses_a_round_gets_its_own_and_moves_no_other() {
    let (mut cluster, _) = between_entries();
    cluster.deliver(any);
    tick(&mut cluster);
    let [own, late] = [0, 3].map(|at| cluster.read(at));
    cluster.deliver(any);
    assert!(is_served(&cluster, late) && is_served(&cluster, own));

    let next = [0, 3, 4].map(|at| cluster.read(at));
    for _ in 9..16 {
        cluster.deliver(any);
        assert!(!next.iter().any(|read| is_served(&cluster, *read)));
        tick(&mut cluster);
    }
    propose(&mut cluster);
    cluster.deliver(any);
    assert!(next.iter().all(|read| is_served(&cluster, *read)));
}

/// If they missed it, they would wait with a timer for the next, and the next intake would miss that.
#[test]
fn the_reads_of_an_intake_make_the_next_round_though_a_timer_has_just_asked_for_earlier_ones() {
    for late_us in [0, 900] {
        let mut cluster = busy_with(16);
        let early = cluster.read(4);
        let intake = cluster.member(4).rhythm().intake.unwrap().since(cluster.machines[4].now);
        let until_brought = intake + Duration::from_micros(late_us);
        ALL.iter().for_each(|&at| cluster.advance(at, until_brought));
        let brought = cluster.read(4);
        cluster.deliver(any);
        ALL.iter().for_each(|&at| cluster.advance(at, ms(8) - until_brought));
        cluster.deliver(any);
        assert!(is_served(&cluster, early) && is_served(&cluster, brought));
    }
}

#[test]
fn a_follower_with_a_witness_asks_every_tick_while_earlier_questions_are_on_their_way() {
    let mut cluster = Cluster::led_by_0(0);
    let (mut reads, mut slow_letters) = (Vec::new(), Vec::new());
    for _ in 0..=24 {
        let read = cluster.record.begin_read();
        cluster.call(1, |member, now| {
            member.set_witness(Some(Seat::ALL[2]));
            member.read(now, read);
        });
        reads.push(read);
        cluster.advance(1, ms(1));
        slow_letters.extend(cluster.intercept(any));
    }
    assert_eq!(slow_letters.iter().filter(|it| it.from == 1 && it.is(Read)).count(), 4);
    slow_letters.into_iter().for_each(|letter| cluster.post(letter));
    cluster.hop(any);
    assert!(reads.into_iter().all(|read| is_served(&cluster, read)));
}

#[test]
fn the_confirmations_of_an_earlier_round_serve_no_later_read() {
    let mut cluster = busy();
    let early = cluster.read(0);
    next_round(&mut cluster);
    cluster.hop(any);
    let replies = cluster.intercept(any);

    cluster.elect(2, &[2, 3, 4], among(&[2, 3, 4]));
    cluster.propose(2);
    cluster.deliver(among(&[2, 3, 4]));
    let late = cluster.read(0);
    next_round(&mut cluster);
    replies.into_iter().for_each(|letter| cluster.post(letter));
    assert!(is_served(&cluster, early) && !is_served(&cluster, late));
}

#[test]
fn below_level_5_reads_share_rounds_by_the_messages_of_level_4() {
    let mut cluster = busy();
    cluster.call(0, |member, _| member.set_level(Level::STRICT));
    let read = cluster.read(0);
    assert!(cluster.wire.is_empty());
    next_round(&mut cluster);
    assert!(deliver(&mut cluster).iter().all(|it| it.message.level() == Level::STRICT));
    assert!(is_served(&cluster, read));
}
