//! How soon a leader is replaced, and when it must not be. Time here is simulated: a message takes
//! 1 ms and a sync 2 ms. Run with `--nocapture` for the figures.

use std::time::Duration;

use kedge_committee::Rivals;
use kedge_ledger::Seat;

use crate::harness::{ALL, ChoosesHeir, Cluster, Ending, Letter, among, any, ms};

const SEEDS: u64 = 100;

/// One millisecond, in which `awake` run. Letters to the others wait, and those that fail are lost.
fn tick(cluster: &mut Cluster, awake: &[usize], passes: impl Fn(&Letter) -> bool) {
    cluster.wire.retain(passes);
    for &at in ALL.iter().filter(|at| !awake.contains(at)) {
        cluster.machines[at].now += ms(1);
    }
    let arriving = cluster.intercept(|letter| awake.contains(&letter.to));
    awake.iter().for_each(|&at| cluster.advance(at, ms(1)));
    arriving.into_iter().for_each(|letter| cluster.post(letter));
}

fn run(cluster: &mut Cluster, awake: &[usize], milliseconds: u64) {
    (0..milliseconds).for_each(|_| tick(cluster, awake, any));
}

/// How long it takes, with only `group` in touch, until `done`.
fn time_until(cluster: &mut Cluster, group: &[usize], done: impl Fn(&Cluster) -> bool) -> Duration {
    let finished = (1..20_000).find(|_| {
        tick(cluster, ALL, among(group));
        done(cluster)
    });
    ms(finished.expect("it happens within 20 s"))
}

fn has_new_leader(cluster: &Cluster) -> bool {
    cluster.leader().is_some_and(|leader| leader != 0)
}

fn with_disk_delay(mut cluster: Cluster, delay: Duration) -> Cluster {
    cluster.machines.iter_mut().for_each(|machine| machine.disk_delay = delay);
    cluster
}

/// A committee at some point between two heartbeats.
fn steady(seed: u64) -> Cluster {
    let mut cluster = with_disk_delay(Cluster::led_by_0(seed), ms(2));
    run(&mut cluster, ALL, 200 + seed % 100);
    cluster
}

fn slowest(what: &str, time: impl Fn(u64) -> Duration) -> Duration {
    let mut times: Vec<Duration> = (0..SEEDS).map(time).collect();
    times.sort();
    let (median, slowest) = (times[times.len() / 2], times[times.len() - 1]);
    println!("{what}: median {median:?}, slowest {slowest:?}");
    slowest
}

#[test]
fn a_new_ledger_has_a_leader_soon_after_its_fifth_member_starts() {
    let time = slowest("first start", |seed| {
        let mut cluster = with_disk_delay(Cluster::new(seed), ms(2));
        for turn in 0..5 {
            run(&mut cluster, ALL, seed * 7 % 300);
            assert_eq!(cluster.leader(), None);
            cluster.restart((seed as usize + turn) % 5);
        }
        time_until(&mut cluster, ALL, |cluster| cluster.leader().is_some())
    });
    assert!(time <= ms(200));
}

#[test]
fn a_killed_leader_is_replaced_within_100_ms() {
    let time = slowest("killed leader", |seed| {
        let mut cluster = steady(seed);
        // Any set of followers may have its last entry.
        cluster.propose(0).unwrap();
        cluster.wire.retain(|letter| seed >> letter.to & 1 == 1);
        cluster.crash(0);
        run(&mut cluster, ALL, 1);
        (1..5).for_each(|at| cluster.link_down(at, 0));
        time_until(&mut cluster, ALL, has_new_leader)
    });
    assert!(time <= ms(100));
}

#[test]
fn a_leader_that_restarts_unnoticed_is_replaced_as_quickly() {
    let time = slowest("restarted leader", |seed| {
        let mut cluster = steady(seed);
        cluster.restart(0);
        time_until(&mut cluster, ALL, |cluster| cluster.leader().is_some())
    });
    assert!(time <= ms(100));
}

#[test]
fn a_silent_leader_is_replaced_within_an_election_timeout() {
    let time = slowest("silent leader", |seed| {
        time_until(&mut steady(seed), &[1, 2, 3, 4], has_new_leader)
    });
    assert!(time <= ms(750));
}

#[test]
fn an_election_finishes_on_disks_that_take_half_a_second() {
    let time = slowest("slow disks", |seed| {
        let mut cluster = with_disk_delay(steady(seed), ms(500));
        time_until(&mut cluster, &[1, 2, 3, 4], has_new_leader)
    });
    assert!(time <= ms(10_000));
}

#[test]
fn a_leader_without_a_majority_steps_down_and_fails_its_reads() {
    let time = slowest("stepping down", |seed| {
        let mut cluster = steady(seed);
        let reads = [cluster.read(0), cluster.read(1)];
        time_until(&mut cluster, &[0, 1], |cluster| {
            cluster.member(0).leading().is_none()
                && reads.iter().all(|id| cluster.record.ending(*id) == Some(Ending::Failed))
        })
    });
    assert!(time <= ms(810));
}

#[test]
fn false_hints_at_two_followers_depose_nobody() {
    for seed in 0..SEEDS {
        let mut cluster = steady(seed);
        for _ in 0..500 {
            cluster.link_down(1, 0);
            cluster.link_down(2, 0);
            tick(&mut cluster, ALL, any);
        }
        assert!(cluster.status(1).counters.campaigns > 0);
        assert_eq!((cluster.leader(), cluster.record.leaders.len()), (Some(0), 1));
    }
}

#[test]
fn pauses_cause_no_needless_election() {
    let pauses: [(&[usize], u64); 4] =
        [(&[1, 2, 3, 4], 300), (&[0, 3, 4], 3000), (&[], 600), (&[], 3000)];
    for seed in 0..SEEDS {
        let mut cluster = steady(seed);
        for (awake, milliseconds) in pauses {
            run(&mut cluster, awake, milliseconds);
            // The leader is the last to wake.
            run(&mut cluster, &[1, 2, 3, 4], 20);
            run(&mut cluster, ALL, 200);
        }
        assert!(ALL.iter().all(|&at| at == 0 || cluster.status(at).counters.campaigns == 0));
        assert_eq!(cluster.leader(), Some(0));
    }
}

/// Seat 1 reaches two others, and its log is short. Seat 3 reaches only seat 4, which alone can win.
#[test]
fn a_member_that_cannot_win_does_not_keep_a_more_patient_one_from_standing() {
    for seed in 0..SEEDS {
        let mut cluster = steady(seed);
        cluster.propose(0).unwrap();
        cluster.wait(ALL, ms(100), among(&[0, 3, 4]));
        cluster.crash(0);
        cluster.wire.clear();
        let rivals = Rivals { round_trip: ms(400), ..Rivals::default() };
        cluster.call(4, |member, _| member.set_rivals(rivals));
        cluster.link_down(3, 0);

        for _ in 0..3000 {
            tick(&mut cluster, ALL, |it| it.is_among(&[1, 2, 4]) || it.is_among(&[3, 4]));
        }
        assert_eq!(cluster.leader(), Some(4), "seed {seed}");
    }
}

/// Seats 0 and 1 lag. The others' links to them stand still for just long enough.
#[test]
fn a_region_whose_bad_links_have_cost_it_the_lead_does_not_win_that_back() {
    for seed in 0..SEEDS {
        let mut cluster = steady(seed);
        let rivals = Rivals { priorities: [0, 0, 2, 2, 1].map(Some), round_trip: ms(70) };
        for &at in ALL {
            cluster.call(at, |member, _| member.set_rivals(rivals));
        }
        while cluster.member(0).leading().is_some() {
            tick(&mut cluster, ALL, |it| it.from < 2 || it.to >= 2);
        }
        time_until(&mut cluster, ALL, |it| it.leader().is_some());
        assert!(cluster.leader() >= Some(2), "seed {seed}");
    }
}

#[test]
fn an_idle_member_wakes_once_a_heartbeat() {
    let mut cluster = steady(0);
    let mut deadlines = [0, 1].map(|_| Vec::new());
    for _ in 0..1000 {
        tick(&mut cluster, ALL, any);
        (0..2).for_each(|at| deadlines[at].push(cluster.member(at).deadline()));
    }
    deadlines.iter_mut().for_each(Vec::dedup);
    assert!(deadlines.iter().all(|distinct| distinct.len() <= 11), "{deadlines:?}");
}

#[test]
fn leadership_is_handed_to_a_follower_that_is_in_step() {
    let mut cluster = steady(0);
    cluster.crash(4);
    cluster.link_down(0, 4);
    let entry = cluster.propose(0).unwrap();
    cluster.call(0, |member, now| member.hand_over(now));
    assert!(cluster.member(0).leading().is_some());
    assert_eq!(cluster.propose(0), None);

    assert!(time_until(&mut cluster, ALL, has_new_leader) <= ms(20));
    assert!(cluster.is_committed(entry));
}

#[test]
fn a_hand_over_that_fails_is_abandoned() {
    let mut cluster = steady(0);
    cluster.call(0, |member, now| member.hand_over(now));
    cluster.wire.clear();
    run(&mut cluster, ALL, 600);
    assert!(cluster.propose(0).is_some());
}

#[test]
fn a_follower_is_out_of_step_while_it_is_cut_off_unheard_behind_or_not_ready() {
    let in_step = |cluster: &Cluster| -> Vec<usize> {
        cluster.member(0).followers_in_step(cluster.machines[0].now).map(Seat::index).collect()
    };
    let mut cluster = steady(0);
    assert_eq!(in_step(&cluster), [1, 2, 3, 4]);

    cluster.link_down(0, 1);
    assert_eq!(in_step(&cluster), [2, 3, 4]);
    run(&mut cluster, &[0, 1, 3, 4], 400);
    assert_eq!(in_step(&cluster), [1, 3, 4]);

    cluster.machines[3].disk_delay = ms(1000);
    cluster.propose(0).unwrap();
    run(&mut cluster, ALL, 400);
    assert_eq!(in_step(&cluster), [1, 2, 4]);

    cluster.restart(4);
    run(&mut cluster, ALL, 1);
    assert_eq!(in_step(&cluster), [1, 2]);
    run(&mut cluster, ALL, 3000);
    assert_eq!(in_step(&cluster), [1, 2, 3, 4]);
}
