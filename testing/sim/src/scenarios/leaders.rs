//! Leaders that are slow, and leaders that only seem so.

use std::time::Duration;

use kedge_ledger::{NodeId, testing::account};
use kedge_service::Counter;

use super::{Check, Committee, Mode, Plan, Run, committee, in_both_modes, traffic::Traffic};
use crate::agenda::{millis, seconds};

fn both_kinds() -> [Committee; 2] {
    [committee(0), Committee::Main]
}

/// A way for a machine to be slow.
#[derive(Clone, Copy, Debug)]
pub(super) enum Ailment {
    /// Syncs take 90 ms on average.
    Disk,
    /// A few syncs are fast, and then one waits for the rest of 100 ms.
    Throttle,
    /// All that it sends takes 100 ms longer.
    Delay,
    /// It loses 5% of its packets.
    Loss,
    /// Others have most of its processor.
    Starvation,
}

pub(super) const AILMENTS: [Ailment; 5] =
    [Ailment::Disk, Ailment::Throttle, Ailment::Delay, Ailment::Loss, Ailment::Starvation];

impl Run {
    pub(super) fn afflict(&mut self, node: NodeId, ailment: Ailment) {
        match ailment {
            Ailment::Disk => self.world.machine(node).disk_delay = millis(145),
            Ailment::Throttle => self.world.machine(node).is_disk_throttled = true,
            Ailment::Delay => {
                for to in self.world.nodes() {
                    *self.world.network.distances.entry((node, to)).or_default() += millis(100);
                }
            }
            Ailment::Loss => drop(self.world.network.packet_loss.insert(node, 5)),
            Ailment::Starvation => self.world.machine(node).scheduling_delay = millis(80),
        }
    }

    /// Puts the seats of `committee` in zones of two, two and one, counting from `lone`. These are
    /// the round trips between the pairs, and from the lone seat to each pair.
    pub(super) fn spread(&mut self, committee: Committee, lone: NodeId, round_trips_ms: [u64; 3]) {
        let mut members = committee.members();
        members.sort_by_key(|&it| it == lone);
        for (one, &from) in members.iter().enumerate() {
            for (other, &to) in members.iter().enumerate().filter(|(it, _)| it / 2 != one / 2) {
                let round_trip = millis(round_trips_ms[one / 2 + other / 2 - 1]);
                self.world.network.distances.insert((from, to), round_trip / 2);
            }
        }
    }

    /// Fifty payments a second within shard 0, for this long from now.
    pub(super) fn keep_paying(&mut self, length: Duration) {
        for nth in 0..length.as_millis() as u64 / 20 {
            let (payer, payee) = (account(nth % 4), account((nth + 1) % 4));
            let payment = self.clients.wallets.pay(payer, payee, 1);
            self.clients.submit(self.world.now + millis(20 * nth), payment);
        }
    }

    /// How many leaders are elected in the whole ledger in this much time.
    pub(super) fn elections_within(&mut self, length: Duration) -> Check<u64> {
        let before = self.count(Counter::Elections);
        self.run_for(length)?;
        Ok(self.count(Counter::Elections) - before)
    }

    /// A ledger of one shard, which has been busy for a while and will be for `length` more.
    fn busy(mode: Mode, length: Duration) -> Check<Self> {
        let mut run = Self::started(mode.quiet(1))?;
        run.keep_paying(seconds(2) + length);
        run.run_for(seconds(2))?;
        Ok(run)
    }

    /// Delays whoever leads shard 0, and nobody else, as too much work would.
    fn overload_leaders(&mut self, length: Duration, is_saturated: bool) -> Check<u64> {
        let mut elections = 0;
        for _ in 0..length.as_millis() / 50 {
            let leader = self.world.leader(committee(0));
            for node in committee(0).members() {
                let (machine, leads) = (self.world.machine(node), Some(node) == leader);
                machine.scheduling_delay = millis(80) * u32::from(leads);
                machine.is_saturated = is_saturated && leads;
            }
            elections += self.elections_within(millis(50))?;
        }
        Ok(elections)
    }
}

fn a_slow_leader_transfers_once_and_promptly_and_leaves_no_outcome_unknown(mode: Mode) -> Check {
    for (stricken, ailment) in both_kinds().into_iter().flat_map(|it| AILMENTS.map(|a| (it, a))) {
        // Its few syncs may wait too little to move the lead, so the next test goes by the credits.
        if matches!((stricken, ailment), (Committee::Main, Ailment::Throttle)) {
            continue;
        }
        let mut run = Run::busy(mode, seconds(20))?;
        let leader = run.leader(stricken)?;
        run.afflict(leader, ailment);
        assert_eq!(run.elections_within(millis(2500))?, 1, "{leader} with {ailment:?}");
        assert_eq!(run.elections_within(seconds(20))?, 0, "{leader} with {ailment:?}");
        assert_ne!(run.leader(stricken)?, leader);
        assert_eq!(run.count(Counter::SubmissionsUnknown), 0, "{leader} with {ailment:?}");
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_main_leader_with_a_throttled_disk_leaves_credits_within_a_twentieth_of_calm() -> Check {
    for segments in [1, 4] {
        let mut traffic = Traffic::new(segments, |_| ())?;
        let calm = traffic.measure()?;
        let leader = traffic.run.leader(Committee::Main)?;
        let elections = traffic.run.count(Counter::Elections);
        traffic.run.afflict(leader, Ailment::Throttle);
        let later = traffic.measure()?;
        assert!(traffic.run.count(Counter::Elections) <= elections + 1);
        assert_eq!(traffic.run.count(Counter::SubmissionsUnknown), 0);
        println!("{segments}: {later:?} against {calm:?}");
        assert!(later.p99 <= calm.p99 * 105 / 100);
        traffic.finish()?;
    }
    Ok(())
}

fn a_throttled_disk_is_found_out_at_any_phase_though_most_of_its_syncs_are_fast(
    mode: Mode,
) -> Check {
    for phase_ms in (0..100).step_by(20) {
        let mut run = Run::started(mode.quiet(1))?;
        run.run_for(millis(phase_ms))?;
        for nth in 0..1000 {
            let payment = run.clients.wallets.pay(account(nth % 4), account((nth + 1) % 4), 1);
            run.clients.submit(run.world.now + millis(4 * nth), payment);
        }
        run.run_for(seconds(1))?;
        let leader = run.leader(committee(0))?;
        run.afflict(leader, Ailment::Throttle);
        assert_eq!(run.elections_within(seconds(2))?, 1, "at {phase_ms} ms");
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_slow_leader_of_an_idle_committee_is_found_out_too() -> Check {
    for ailment in [Ailment::Disk, Ailment::Delay] {
        let mut run = Run::started(Plan::quiet(1))?;
        run.run_for(seconds(5))?;
        let leader = run.leader(Committee::Main)?;
        run.afflict(leader, ailment);
        assert_eq!(run.elections_within(seconds(6))?, 1, "{ailment:?}");
        run.finish()?;
    }
    Ok(())
}

fn the_lead_never_goes_back_to_a_machine_that_is_still_slow(mode: Mode) -> Check {
    for ailment in AILMENTS {
        let mut run = Run::busy(mode, seconds(20))?;
        let first = run.leader(committee(0))?;
        run.afflict(first, ailment);
        run.run_for(seconds(10))?;
        let second = run.leader(committee(0))?;
        run.afflict(second, Ailment::Disk);
        assert_eq!(run.elections_within(seconds(10))?, 1, "{ailment:?}");
        assert!(![first, second].contains(&run.leader(committee(0))?));
        run.finish()?;
    }
    Ok(())
}

/// How often the main shard's lead moves for one slow link, if the successor's link is slow at first too.
fn moves_beside_a_successor_that_is_slow_for(length: Duration) -> Check<u64> {
    let mut run = Run::busy(Mode::Whole, seconds(20))?;
    let (first, elections) = (run.leader(Committee::Main)?, run.count(Counter::Elections));
    run.afflict(first, Ailment::Delay);
    let end = run.world.now + seconds(5);
    while run.world.leader(Committee::Main).is_none_or(|it| it == first) && run.world.now < end {
        run.run_for(millis(5))?;
    }
    let second = run.leader(Committee::Main)?;
    run.afflict(second, Ailment::Delay);
    run.run_for(length)?;
    run.world.network.distances.retain(|&(from, _), _| from != second);
    run.run_for(seconds(15))?;
    Ok(run.count(Counter::Elections) - elections)
}

/// The set time is 1,400 ms. A successor that is slow for longer is a second slow machine.
#[test]
fn a_successor_that_is_slow_for_less_than_the_set_time_keeps_the_lead() -> Check {
    for (length_ms, moves) in [(500, 1), (1200, 1), (1300, 1), (3000, 2)] {
        let length = millis(length_ms);
        assert_eq!(moves_beside_a_successor_that_is_slow_for(length)?, moves, "{length:?}");
    }
    Ok(())
}

/// Its newest round trips are often quick, which must not pass for a recovery.
#[test]
fn a_leader_whose_delay_comes_and_goes_still_hands_over() -> Check {
    for stricken in both_kinds() {
        for (slow_ms, quick_ms) in [(30, 30), (100, 100), (50, 200), (300, 150)] {
            let mut run = Run::busy(Mode::Whole, seconds(5))?;
            let (leader, end) = (run.leader(stricken)?, run.world.now + seconds(4));
            while run.world.leader(stricken) == Some(leader) {
                assert!(run.world.now < end, "{leader}, slow for {slow_ms} ms at a time");
                run.afflict(leader, Ailment::Delay);
                run.run_for(millis(slow_ms))?;
                run.world.network.distances.retain(|&(from, _), _| from != leader);
                run.run_for(millis(quick_ms))?;
            }
        }
    }
    Ok(())
}

/// As under a container's limit on CPU.
#[test]
fn a_leader_that_runs_a_sixth_of_the_time_hands_over_within_four_seconds() -> Check {
    for period_ms in [60, 120, 300] {
        let mut run = Run::busy(Mode::Segmented, seconds(12))?;
        let (leader, mut elections) = (run.leader(committee(0))?, [0; 3]);
        for elapsed_ms in (0..12_000).step_by(period_ms) {
            run.world.pause(leader, run.world.now + millis(period_ms as u64) * 5 / 6);
            elections[elapsed_ms / 4000] += run.elections_within(millis(period_ms as u64))?;
        }
        assert_eq!(elections, [1, 0, 0], "in turns of {period_ms} ms");
        run.finish()?;
    }
    Ok(())
}

#[test]
fn nobody_is_elected_when_all_five_are_equally_slow_or_only_followers_are() -> Check {
    for (slow, ailment) in
        [0..5, 1..2, 1..3].into_iter().flat_map(|it| AILMENTS.map(|a| (it.clone(), a)))
    {
        let mut run = Run::busy(Mode::Whole, seconds(40))?;
        for committee in both_kinds() {
            let (leader, followers) = run.leader_and_followers(committee)?;
            let members = Vec::from_iter([leader].into_iter().chain(followers));
            members[slow.clone()].iter().for_each(|&node| run.afflict(node, ailment));
        }
        assert_eq!(run.elections_within(seconds(40))?, 0, "{slow:?} with {ailment:?}");
        run.finish()?;
    }
    Ok(())
}

fn an_overloaded_leader_keeps_the_lead(mode: Mode) -> Check {
    let mut run = Run::busy(mode, seconds(20))?;
    assert_eq!(run.overload_leaders(seconds(20), true)?, 0);
    run.finish()
}

fn slowness_that_follows_the_lead_moves_it_only_once(mode: Mode) -> Check {
    let mut run = Run::busy(mode, seconds(30))?;
    assert_eq!(run.overload_leaders(seconds(30), false)?, 1);
    run.finish()
}

fn distant_zones_move_no_lead_and_hide_no_slow_leader(mode: Mode) -> Check {
    for round_trips_ms in [[30, 40, 60], [30, 60, 60], [60, 30, 30]] {
        let mut run = Run::busy(mode, seconds(30))?;
        let (leader, (_, [follower, ..])) =
            (run.leader(committee(0))?, run.leader_and_followers(Committee::Main)?);
        run.spread(committee(0), leader, round_trips_ms);
        run.spread(Committee::Main, follower, round_trips_ms);
        assert_eq!(run.elections_within(seconds(20))?, 0, "{round_trips_ms:?}");
        run.afflict(leader, Ailment::Delay);
        assert_eq!(run.elections_within(seconds(3))?, 1, "{round_trips_ms:?}");
        assert_eq!(run.elections_within(seconds(7))?, 0, "{round_trips_ms:?}");
        run.finish()?;
    }
    Ok(())
}

#[test]
fn half_an_hour_of_hiccups_moves_no_lead() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leaders, elections) =
        ([run.leader(committee(0))?, run.leader(Committee::Main)?], run.count(Counter::Elections));
    for second in 0..1800 {
        for leader in leaders {
            run.world.machine(leader).disk_delay = millis(if second % 7 == 0 { 100 } else { 2 });
            run.world.pause(leader, run.world.now + millis(100));
        }
        run.pay(second % 4, (second + 1) % 4)?;
        leaders.into_iter().for_each(|it| run.world.machine(it).disk_delay = millis(2));
        run.run_for(millis(900))?;
    }
    assert_eq!(run.count(Counter::Elections), elections);
    run.finish()
}

fn a_leader_whose_disk_has_stalled_for_good_transfers_without_waiting_for_it(mode: Mode) -> Check {
    let mut run = Run::busy(mode, seconds(5))?;
    let leader = run.leader(committee(0))?;
    run.world.machine(leader).disk_delay = seconds(1000);
    assert_eq!(run.elections_within(seconds(3))?, 1);
    run.cut_power(&[leader])?;
    run.finish()
}

in_both_modes!(
    a_slow_leader_transfers_once_and_promptly_and_leaves_no_outcome_unknown,
    a_throttled_disk_is_found_out_at_any_phase_though_most_of_its_syncs_are_fast,
    the_lead_never_goes_back_to_a_machine_that_is_still_slow,
    an_overloaded_leader_keeps_the_lead,
    slowness_that_follows_the_lead_moves_it_only_once,
    distant_zones_move_no_lead_and_hide_no_slow_leader,
    a_leader_whose_disk_has_stalled_for_good_transfers_without_waiting_for_it,
);
