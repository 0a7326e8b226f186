//! Excusing seats: what it gains, what it costs, and the story of each rule in `docs/internals/seats.md`.

use kedge_committee::Duty::{self, Active, Called, Excused};
use kedge_committee::MessageKind::{Append, Barrier, HandOver, Hello, PreVote, RollCall};
use kedge_committee::{Position, Standing, Timing};
use kedge_ledger::Seat;

use crate::harness::{ALL, ChoosesHeir, Cluster, Disk, Ending, Letter, among, any, ms};

const ABC: &[usize] = &[0, 1, 2];
const ADE: &[usize] = &[0, 3, 4];

fn duties(cluster: &Cluster, at: usize) -> [Duty; 5] {
    Seat::ALL.map(|seat| cluster.member(at).seating().duty(seat))
}

fn is_silent(cluster: &Cluster, at: usize) -> bool {
    matches!(cluster.status(at).standing, Standing::Silent { .. })
}

/// Leaves `seats` unheard for long enough that an operator's word would move them at once.
fn cut_off(seats: &[usize]) -> Cluster {
    let mut cluster = Cluster::led_by_0(0);
    let rest: Vec<usize> = (0..5).filter(|at| !seats.contains(at)).collect();
    cluster.wait(&rest, ms(1000), among(&rest));
    cluster.wire.clear();
    cluster
}

fn excuse(cluster: &mut Cluster, at: usize, seats: &[usize]) {
    cluster.call(at, |member, _| seats.iter().for_each(|&seat| member.excuse(Seat::ALL[seat])));
}

/// Seats 3 and 4 are cut off but still ready, and seat 0 has excused them.
fn two_excused() -> Cluster {
    let mut cluster = cut_off(&[3, 4]);
    excuse(&mut cluster, 0, &[3, 4]);
    cluster.wait(ABC, ms(100), among(ABC));
    cluster.wire.clear();
    assert_eq!(duties(&cluster, 2), [Active, Active, Active, Excused, Excused]);
    cluster
}

/// Seat 0 hears the two at the same moment. Nothing that it sends because of that is delivered.
fn hear_from_the_excused(cluster: &mut Cluster) {
    cluster.advance(0, ms(100));
    cluster.hop(among(ADE));
    cluster.machines[0].is_batching = true;
    cluster.hop(among(ADE));
    cluster.machines[0].is_batching = false;
    cluster.poll(0);
}

#[test]
fn after_a_zone_is_lost_the_rest_may_restart_and_two_may_be_empty() {
    let mut cluster = two_excused();
    [3, 4].into_iter().for_each(|at| cluster.crash(at));
    cluster.restart(1);
    cluster.settle();
    cluster.restart(0);
    [1, 2].into_iter().for_each(|at| cluster.restart_with(at, Disk::default()));
    cluster.settle();
    [3, 4].into_iter().for_each(|at| cluster.restart(at));
    cluster.settle();
    assert_eq!(duties(&cluster, 0), [Active; 5]);
}

#[test]
fn a_seat_that_refuses_connections_is_excused_after_seconds_and_a_silent_one_after_the_set_minute()
{
    let timing = Timing { excuse_silent_ms: 60_000, ..Timing::default() };
    let mut cluster = Cluster::led_by_0_with(0, timing);
    [3, 4].into_iter().for_each(|at| cluster.crash(at));
    let mut after = |time: u64| {
        for step in 0..time / 100 {
            cluster.link_down(0, 3);
            // Stray resets, now and then, do not show that a process is dead.
            if step % 50 == 49 {
                cluster.link_down(0, 4);
            }
            cluster.wait(ABC, ms(100), any);
        }
        duties(&cluster, 0)[3..].to_vec()
    };
    assert_eq!(after(2900), [Active, Active]);
    assert_eq!(after(200), [Excused, Active]);
    assert_eq!(after(56_800), [Excused, Active]);
    assert_eq!(after(200), [Excused, Excused]);
}

#[test]
fn a_machine_that_is_shut_down_is_excused_though_it_refuses_nothing() {
    let mut cluster = Cluster::led_by_0(0);
    cluster.call(4, |member, _| member.wind_down());
    cluster.wait(ALL, ms(100), any);
    cluster.crash(4);
    cluster.link_down(0, 4);
    cluster.wait(ALL, ms(3100), any);
    assert_eq!(duties(&cluster, 0)[4], Excused);
}

#[test]
fn a_member_that_is_about_to_stop_waits_until_the_silent_are_excused() {
    for at in [0, 1] {
        let mut cluster = cut_off(&[3, 4]);
        cluster.call(at, |member, _| member.wind_down());
        assert!(cluster.member(at).must_delay_stop());
        cluster.wait(ABC, ms(200), among(ABC));
        assert!(!cluster.member(at).must_delay_stop() && !cluster.member(at).is_safe_to_stop());

        [3, 4].into_iter().for_each(|at| cluster.crash(at));
        cluster.restart(at);
        cluster.settle();
    }
}

#[test]
fn stopping_a_whole_committee_excuses_nobody_though_some_take_longer() {
    let mut cluster = Cluster::led_by_0(0);
    ALL.iter().for_each(|&at| _ = cluster.call(at, |member, _| member.wind_down()));
    cluster.wait(ALL, ms(200), any);
    for at in [3, 4] {
        cluster.crash(at);
        cluster.link_down(0, at);
    }
    cluster.wait(ALL, ms(2000), any);
    assert_eq!(duties(&cluster, 0), [Active; 5]);
    assert!(!cluster.member(1).must_delay_stop());
}

#[test]
fn a_leader_without_a_majority_moves_no_seat_down() {
    let mut cluster = cut_off(&[3, 4]);
    cluster.crash(2);
    cluster.link_down(0, 2);
    excuse(&mut cluster, 0, &[3, 4]);
    cluster.deliver(among(ABC));
    assert_eq!(duties(&cluster, 0), [Active; 5]);
    cluster.settle();
}

#[test]
fn the_price_is_that_four_ready_members_can_wait_for_the_fifth() {
    let mut cluster = two_excused();
    cluster.crash(0);
    cluster.wait(ALL, ms(10_000), any);
    assert!((1..5).all(|at| cluster.member(at).is_ready()));
    assert_eq!(cluster.leader(), None);
    cluster.restart_with(0, Disk::default());
    cluster.settle();
}

#[test]
fn two_empty_disks_and_an_excused_one_do_not_pass_for_a_new_committee() {
    let mut cluster = two_excused();
    cluster.crash(0);
    [1, 2].into_iter().for_each(|at| cluster.restart_with(at, Disk::default()));
    cluster.wait(ALL, ms(1000), any);
    let unanswered = vec![Seat::ALL[0]];
    assert_eq!(cluster.status(1).standing, Standing::Silent { unanswered });
}

#[test]
fn the_price_is_paid_for_a_second_of_silence_if_a_third_member_stops_cleanly_in_it() {
    let mut cluster = cut_off(&[3, 4]);
    cluster.call(2, |member, _| member.wind_down());
    cluster.wait(ABC, ms(200), among(ABC));
    cluster.crash(2);
    cluster.wait(ALL, ms(10_000), any);
    assert!([0, 1, 3, 4].iter().all(|&at| cluster.member(at).is_ready()));
    assert_eq!(cluster.leader(), None);
    cluster.restart(2);
    cluster.settle();
}

/// Proposes with the log not yet committed and a seating wanted, so that the proposal is held back.
fn hold_a_proposal() -> (Cluster, Position) {
    let mut cluster = cut_off(&[4]);
    let in_flight = cluster.propose(0).unwrap();
    excuse(&mut cluster, 0, &[4]);
    let held = cluster.propose(0).expect("a pause is no refusal");
    assert_eq!((cluster.status(0).last, cluster.member(0).last()), (in_flight, held.index));
    assert_eq!(duties(&cluster, 0), [Active; 5]);
    (cluster, held)
}

#[test]
fn proposals_wait_behind_a_seating_and_then_commit_where_they_were_promised() {
    let (mut cluster, held) = hold_a_proposal();
    cluster.deliver(among(ABC));
    assert!(cluster.is_committed(held));
    assert_eq!(cluster.record.committed[held.index.0 as usize - 1].payload.len(), 16);
    assert_eq!(duties(&cluster, 1)[4], Excused);
}

#[test]
fn a_hand_over_during_the_pause_loses_no_proposal() {
    let (mut cluster, held) = hold_a_proposal();
    cluster.call(0, |member, now| member.hand_over(now));
    cluster.deliver(among(&[0, 1, 2, 3]));
    assert!(cluster.leader() != Some(0) && cluster.is_committed(held));
}

#[test]
fn what_a_deposed_leader_held_back_is_not_appended_in_its_next_term() {
    let (mut cluster, held) = hold_a_proposal();
    cluster.wait(&[0], ms(1000), |_| false);
    cluster.wire.clear();
    cluster.elect(0, ALL, any);
    assert_eq!((cluster.leader(), cluster.member(0).last().next()), (Some(0), held.index));
}

/// Seat rules 2 and 3.
#[test]
fn an_excuse_that_never_committed_shortens_no_roll_call() {
    let mut cluster = cut_off(&[3, 4]);
    let old_2 = cluster.copy_disk(2);
    excuse(&mut cluster, 0, &[3, 4]);
    cluster.wait(&[0], ms(200), among(&[0, 1]));
    assert_ne!(duties(&cluster, 1)[3], Active);
    cluster.wire.clear();
    cluster.elect(2, &[2, 3, 4], any);
    assert_eq!(cluster.leader(), Some(2));
    cluster.wire.clear();

    cluster.restart_with(2, old_2);
    cluster.call_roll(2, ABC);
    assert!(is_silent(&cluster, 2));
    cluster.settle();
}

/// Seat rule 2.
#[test]
fn a_readmission_that_never_committed_wins_no_election() {
    let mut cluster = two_excused();
    let old_0 = cluster.copy_disk(0);
    hear_from_the_excused(&mut cluster);
    cluster.wait(&[0], ms(1000), |_| false);
    cluster.wire.clear();
    assert!(!duties(&cluster, 0).contains(&Excused));
    cluster.elect(0, ADE, |letter| !letter.is(Append));
    cluster.wire.clear();

    cluster.restart_with(0, old_0);
    cluster.call_roll(0, ABC);
    cluster.wire.clear();
    cluster.elect(1, ABC, any);
    cluster.settle();
}

/// Seat rule 3. Seat 0 has a seating that excuses seat 4, and that nobody else has heard of.
#[test]
fn a_new_leader_moves_no_seat_until_an_entry_of_its_own_has_committed() {
    let mut cluster = cut_off(&[4]);
    excuse(&mut cluster, 0, &[4]);
    cluster.hop(among(&[0, 1, 2, 3]));
    cluster.hop(among(&[0, 1, 2, 3]));
    cluster.wire.clear();
    assert_eq!([0, 1].map(|at| duties(&cluster, at)[4]), [Excused, Called]);
    let [old_1, old_3] = [1, 3].map(|at| cluster.copy_disk(at));

    // Were seat 4 made active at once, seats 1, 3 and 4 could commit what no roll call would find.
    cluster.elect(1, &[1, 2, 3], |letter| !letter.is(Append));
    cluster.wire.clear();
    cluster.wait(&[1], ms(300), among(&[1, 3, 4]));
    cluster.wire.clear();
    cluster.restart_with(1, old_1);
    cluster.restart_with(3, old_3);
    [1, 3].into_iter().for_each(|at| cluster.call_roll(at, &[0, 1, 2, 3]));
    cluster.crash(4);
    cluster.settle();
}

/// Seat rules 3 and 4. The floor of a roll call is then in a log whose member may lead.
#[test]
fn a_seat_that_is_not_active_in_its_own_log_holds_only_committed_entries() {
    let mut cluster = two_excused();
    cluster.checkpoint(0);
    cluster.fetch_checkpoint(3, 0);
    cluster.machines[0].disk_delay = ms(10_000);
    cluster.propose(0).unwrap();
    cluster.wait(&[0], ms(300), among(&[0, 3]));
    [0, 1, 2, 3].into_iter().for_each(|at| cluster.restart(at));
    cluster.wire.clear();
    assert!(cluster.is_committed(cluster.status(3).last));
    cluster.settle();
}

/// Seat rule 4.
#[test]
fn two_excused_seats_commit_nothing() {
    let mut cluster = two_excused();
    let entry = cluster.propose(0).unwrap();
    cluster.wait(&[0], ms(300), among(ADE));
    assert!(!cluster.is_committed(entry));
}

/// Seat rule 4.
#[test]
fn two_excused_seats_confirm_no_read_and_keep_no_leader_in_office() {
    let mut cluster = two_excused();
    let read = cluster.read(0);
    cluster.wait(&[0], ms(1000), among(ADE));
    assert_eq!((cluster.record.ending(read), cluster.leader()), (Some(Ending::Failed), None));
}

/// Seat rule 5.
#[test]
fn two_excused_seats_elect_nobody() {
    let mut cluster = two_excused();
    cluster.elect(2, &[2, 3, 4], any);
    assert_eq!(cluster.record.leaders.len(), 1);
}

/// Seat rule 5.
#[test]
fn an_excused_seat_with_a_fresh_checkpoint_neither_stands_nor_takes_over() {
    let mut cluster = two_excused();
    cluster.checkpoint(0);
    cluster.fetch_checkpoint(4, 0);
    cluster.wait(&[4], ms(3000), |_| false);
    assert_eq!(cluster.status(4).counters.campaigns, 0);

    let term = cluster.status(4).term;
    cluster.call(0, |member, now| member.hand_over(now));
    let [mut letter]: [Letter; 1] = cluster.intercept(|it| it.is(HandOver)).try_into().unwrap();
    cluster.readdress(&mut letter, 4);
    cluster.post(letter);
    assert_eq!(cluster.status(4).term, term);
}

/// Seat rule 6.
#[test]
fn an_old_disk_does_not_choose_whom_to_call() {
    let mut cluster = two_excused();
    let old_0 = cluster.copy_disk(0);
    cluster.settle();
    assert_eq!(duties(&cluster, 1), [Active; 5]);
    cluster.propose(0);
    cluster.deliver(among(ADE));
    cluster.wire.clear();
    cluster.restart_with(0, old_0);
    cluster.call_roll(0, ABC);
    assert!(is_silent(&cluster, 0));
    cluster.settle();
}

/// Seat rule 1.
#[test]
fn a_checkpoint_remembers_who_is_excused() {
    let mut cluster = two_excused();
    for &at in ABC {
        cluster.checkpoint(at);
        assert_eq!(duties(&cluster, at)[3..], [Excused, Excused]);
        cluster.restart(at);
        assert_eq!(duties(&cluster, at)[3..], [Excused, Excused]);
    }
}

/// Seat rule 1.
#[test]
fn an_overwritten_seating_is_forgotten() {
    let mut cluster = cut_off(&[3, 4]);
    excuse(&mut cluster, 0, &[3, 4]);
    cluster.deliver(among(&[0, 1]));
    assert_eq!(duties(&cluster, 1)[3], Called);
    cluster.wire.clear();
    cluster.elect(2, &[2, 3, 4], any);
    cluster.wait(&[2], ms(200), among(&[1, 2, 3, 4]));
    assert_eq!(duties(&cluster, 1), [Active; 5]);
}

/// Seat rule 1.
#[test]
fn a_checkpoint_keeps_no_seating_from_after_its_position() {
    let mut cluster = cut_off(&[3, 4]);
    excuse(&mut cluster, 0, &[3, 4]);
    cluster.deliver(among(&[0, 1]));
    cluster.checkpoint(1);
    cluster.wire.clear();
    cluster.elect(2, &[2, 3, 4], any);
    cluster.wait(&[2], ms(200), among(&[1, 2, 3, 4]));
    assert_eq!(duties(&cluster, 1), [Active; 5]);
}

/// Seat 4 is called, and all but seat 4 know that this has committed. Only seat 0 has excused it.
fn one_called() -> Cluster {
    let mut cluster = cut_off(&[4]);
    excuse(&mut cluster, 0, &[4]);
    cluster.hop(among(&[0, 1, 2, 3]));
    cluster.hop(among(&[0, 1, 2, 3]));
    cluster.wait(&[0], ms(100), |letter| letter.is_among(&[0, 1, 2, 3]) && !letter.is(Append));
    cluster.wire.clear();
    assert_eq!([0, 1].map(|at| duties(&cluster, at)[4]), [Excused, Called]);
    assert_eq!(cluster.status(1).committed, cluster.status(1).last);
    cluster
}

/// Seat rule 3. The first entry of seat 1 is the only one that it does not know to have committed.
#[test]
fn a_new_leader_waits_for_its_first_entry_though_all_before_it_has_committed() {
    let mut cluster = one_called();
    let [old_1, old_3] = [1, 3].map(|at| cluster.copy_disk(at));
    cluster.elect(1, &[1, 2, 3], |letter| !letter.is(Append));
    cluster.wire.clear();
    cluster.wait(&[1], ms(300), among(&[1, 3, 4]));
    cluster.wire.clear();
    cluster.restart_with(1, old_1);
    cluster.restart_with(3, old_3);
    [1, 3].into_iter().for_each(|at| cluster.call_roll(at, &[0, 1, 2, 3]));
    cluster.crash(4);
    cluster.settle();
}

/// Seat rule 5.
#[test]
fn a_called_seat_with_a_fresh_checkpoint_does_not_stand() {
    let mut cluster = one_called();
    cluster.checkpoint(1);
    cluster.fetch_checkpoint(4, 1);
    assert_eq!(duties(&cluster, 4)[4], Called);
    cluster.wait(&[4], ms(3000), |_| false);
    assert_eq!(cluster.status(4).counters.campaigns, 0);
}

/// Seat rule 5. The active seats grant pre-votes, and then hear no more.
#[test]
fn two_excused_seats_elect_nobody_who_has_won_a_pre_vote() {
    let mut cluster = two_excused();
    let term = cluster.status(2).term;
    cluster.wait(&[0], ms(1000), |_| false);
    cluster.wire.clear();
    cluster.elect(2, ALL, |letter| letter.is(PreVote) || letter.is_among(&[2, 3, 4]));
    assert!([2, 3, 4].iter().all(|&at| cluster.status(at).term > term));
    assert_eq!(cluster.record.leaders.len(), 1);
}

/// So does a build that is too old for the ledger's level.
#[test]
fn a_machine_that_speaks_and_hears_nobody_holds_up_no_roll_call() {
    let hears = |letter: &Letter| letter.to != 4;
    for case in 0..4 {
        let mut cluster = if case < 2 { two_excused() } else { Cluster::led_by_0(0) };
        if case % 2 == 0 {
            cluster.restart(4);
        }
        cluster.wait(ALL, ms(Timing::default().excuse_silent_ms + 1000), hears);
        assert_eq!(duties(&cluster, 0)[4], Excused);
        (0..4).for_each(|at| cluster.restart(at));
        cluster.wait(ALL, ms(5000), hears);
        assert!(cluster.leader().is_some());
    }
}

/// It has learnt its colleagues' boots, so its roll calls are addressed to them.
#[test]
fn a_machine_that_goes_deaf_while_it_rejoins_holds_up_no_roll_call() {
    let hears = |letter: &Letter| letter.to != 4;
    for mut cluster in [two_excused(), Cluster::led_by_0(0)] {
        cluster.restart(4);
        cluster.wait(ALL, ms(500), |letter| hears(letter) || letter.is(Hello));
        cluster.wait(ALL, ms(Timing::default().excuse_silent_ms + 1000), hears);
        assert_eq!(duties(&cluster, 0)[4], Excused);
        (0..4).for_each(|at| cluster.restart(at));
        cluster.wait(ALL, ms(5000), hears);
        assert!(cluster.leader().is_some());
    }
}

#[test]
fn a_machine_that_hears_keeps_its_seat_however_long_it_waits_for_its_barrier() {
    let mut cluster = Cluster::led_by_0(0);
    cluster.restart(4);
    let is_no_floor = |it: &Letter| it.to != 4 || !(it.is(Barrier) || it.is(RollCall));
    cluster.wait(ALL, ms(2 * Timing::default().excuse_silent_ms), is_no_floor);
    assert!(!cluster.member(4).is_ready());
    assert_eq!(duties(&cluster, 0)[4], Active);
}
