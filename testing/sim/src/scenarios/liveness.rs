//! Trouble that must end by itself: members that have to catch up, and links that stay broken.

use std::time::Duration;

use kedge_committee::{LogIndex, Position};
use kedge_host::Event;
use kedge_ledger::{
    Decline, NodeId, Record,
    testing::{Setup, account},
};
use kedge_service::{Counter, Request};
use kedge_store::Checkpoints;
use kedge_wire::{CatchUp, Message};

use super::{Check, Committee, Cue, Plan, Run, Stop, committee, ticket};
use crate::agenda::{Time, millis, seconds};

impl Run {
    /// Makes a payment within shard 0 every 20 ms, for `length` or until `is_done`, and tells which.
    fn pay_steadily(
        &mut self,
        length: Duration,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Check<bool> {
        let end = self.world.now + length;
        while self.world.now < end {
            if is_done(self) {
                return Ok(true);
            }
            let leader = self.leader(committee(0))?;
            let (_, payment) = self.clients.wallets.pay(account(0), account(1), 1);
            self.world.ask(leader, Request::Submit(payment));
            self.run_for(millis(20))?;
        }
        Ok(false)
    }

    /// Whether `node` is healthy, and within three blocks of its leader.
    fn has_caught_up(&mut self, node: NodeId) -> bool {
        let sealed = |run: &Self, node| run.world.status(node).map_or(0, |it| it.sealed.0);
        let newest = self.world.leader(committee(0)).map_or(u64::MAX, |it| sealed(self, it));
        self.world.is_healthy(node) && sealed(self, node) + 3 >= newest
    }

    fn require_catching_up(&mut self, [a, b]: [NodeId; 2], within: Duration) -> Check {
        let done = self.pay_steadily(within, |it| it.has_caught_up(a) && it.has_caught_up(b))?;
        let installed = self.count(Counter::CheckpointsInstalled);
        assert!(done, "after {within:?} and {installed} checkpoints, the zone is still behind");
        Ok(())
    }

    fn unhealthy(&mut self) -> Option<NodeId> {
        self.world.nodes().into_iter().find(|&node| !self.world.is_healthy(node))
    }

    /// Makes everything between `nodes` and their colleagues take so much longer, each way.
    fn move_away(&mut self, nodes: &[NodeId], distance: Duration) {
        for other in committee(0).members().into_iter().filter(|it| !nodes.contains(it)) {
            let links = nodes.iter().flat_map(|&node| [(node, other), (other, node)]);
            self.world.network.distances.extend(links.map(|link| (link, distance)));
        }
    }

    /// A young shard's checkpoints are small, since they build on its starting accounts. This has
    /// each member renew its own, so that all later ones hold every account.
    fn outgrow_the_origin(&mut self) -> Check {
        for scrub_seconds in [1, self.world.settings.disk.scrub_seconds] {
            self.world.settings.disk.scrub_seconds = scrub_seconds;
            self.cut_power(&committee(0).members())?;
            self.calm()?;
            self.pay(0, 1)?;
            self.run_for(seconds(2))?;
        }
        Ok(())
    }

    fn move_the_lead(&mut self) -> Check {
        let leader = self.leader(committee(0))?;
        self.call(leader, Request::HandOver)?;
        self.run_for(seconds(1))?;
        assert_ne!(self.leader(committee(0))?, leader);
        Ok(())
    }

    /// Lets each colleague send `nodes` only so many bytes of checkpoints in a second.
    fn throttle(&mut self, nodes: &[NodeId], rate: u64) {
        for other in committee(0).members() {
            self.world.network.bulk_rates.extend(nodes.iter().map(|&node| ((other, node), rate)));
        }
    }
}

/// A checkpoint has about 1 MB, and the zone fetches 330 kB a second. The log grows by only 10 kB a
/// second, but is cut every 1.5 s. A real shard of three million accounts is in the same proportions.
#[test]
fn a_zone_that_returns_under_load_catches_up_though_a_checkpoint_takes_longer_than_two_are_apart()
-> Check {
    a_zone_returns_under_load(20_000, seconds(60))
}

/// The fetch takes half a minute, and is begun twice, because the first source's turn is too short.
#[test]
fn a_zone_that_returns_under_load_catches_up_though_forty_checkpoints_are_made_meanwhile() -> Check
{
    a_zone_returns_under_load(200_000, seconds(120))
}

/// The checkpoint comes no faster than the log grows, and the leader changes in the middle of it.
#[test]
fn a_zone_that_returns_under_load_catches_up_across_a_change_of_leader() -> Check {
    let (mut run, zone) = a_zone_returns(5000, 512, millis(25))?;
    run.throttle(&zone, 20 * 512);
    assert!(!run.pay_steadily(seconds(15), |it| it.has_caught_up(zone[0]))?);
    run.move_the_lead()?;
    run.require_catching_up(zone, seconds(120))
}

/// The same on links of any speed. The lead moves at each stage of the fetch, and long after it.
#[test]
fn a_zone_that_fetches_at_full_speed_catches_up_whenever_the_leader_changes() -> Check {
    for delay_ms in [200, 400, 600, 800, 15_000] {
        let (mut run, zone) = a_zone_returns(5000, 512, millis(25))?;
        run.pay_steadily(millis(delay_ms), |_| false)?;
        run.move_the_lead()?;
        run.require_catching_up(zone, seconds(120))?;
    }
    Ok(())
}

/// The link could carry the log many times over. At one chunk for each round trip, the log would
/// grow by more than is kept during each fetch.
#[test]
fn a_zone_that_returns_under_load_catches_up_though_its_fetch_is_far_slower_than_the_log_grows() {
    let (mut run, zone) = a_zone_returns(1000, 512, millis(150)).unwrap();
    run.require_catching_up(zone, seconds(240)).unwrap();
}

/// The checkpoint has 20,000 chunks, and a round trip takes 300 ms.
#[test]
fn a_distant_zone_catches_up_under_load_however_many_chunks_its_checkpoint_has() -> Check {
    let (mut run, zone) = a_zone_returns(200_000, 512, millis(150))?;
    run.require_catching_up(zone, seconds(120))
}

#[test]
fn a_distant_zone_catches_up_under_load_though_chunks_are_lost_repeated_and_overtaken() -> Check {
    let (mut run, zone) = a_zone_returns(5000, 512, millis(150))?;
    let weather = &mut run.world.network.weather;
    (weather.loss_percent, weather.duplicate_percent, weather.delay_percent) = (1, 5, 5);
    run.require_catching_up(zone, seconds(240))
}

/// A window of chunks is on its way when each comes to take longer than the member waits for one.
#[test]
fn a_zone_catches_up_though_its_links_slow_down_in_the_middle_of_a_fetch() -> Check {
    let (mut run, zone) = a_zone_returns(20_000, 16 << 10, millis(25))?;
    run.throttle(&zone, 20 * (16 << 10));
    assert!(!run.pay_steadily(seconds(2), |it| it.has_caught_up(zone[0]))?);
    run.throttle(&zone, 16 << 10);
    run.run_for(seconds(240))?;
    run.require_catching_up(zone, seconds(1))
}

/// The liar answers first, and then keeps sending chunks that have come or lie beyond a gap.
#[test]
fn a_source_that_repeats_chunks_and_leaves_gaps_holds_a_fetch_for_only_one_turn() -> Check {
    let (mut run, zone) = a_zone_returns(5000, 512, millis(25))?;
    let from = run.leader(committee(0))?;
    let position = Position { index: LogIndex(u64::MAX), ..Position::default() };
    for step in 0..4000 {
        for index in [0, step + 2, u64::MAX - step] {
            let bytes = vec![7; 16].into();
            let chunk = CatchUp::Chunk { position, size_bytes: 0, index, bytes, last: index > 0 };
            run.world.tell(zone[0], Event::Message { from, message: Message::CatchUp(chunk) });
        }
        run.run_for(millis(10))?;
        assert!(step != 2000 || !run.has_caught_up(zone[0]), "the liar is not the source");
    }
    run.require_catching_up(zone, seconds(1))
}

/// It is played on links of any speed, and on ones that carry a chunk in each round trip.
fn a_zone_returns_under_load(accounts: usize, within: Duration) -> Check {
    for rate in [None, Some(20 * (16 << 10))] {
        let (mut run, zone) = a_zone_returns(accounts, 16 << 10, millis(25))?;
        rate.into_iter().for_each(|rate| run.throttle(&zone, rate));
        run.require_catching_up(zone, within)?;
    }
    Ok(())
}

/// Starts two distant followers again, once their colleagues have cut their logs.
fn a_zone_returns(
    accounts: usize,
    chunk_bytes: u64,
    distance: Duration,
) -> Check<(Run, [NodeId; 2])> {
    let mut plan = Plan::quiet(1);
    plan.setup = Setup::new(1, vec![1 << 30; accounts]);
    plan.settings.store = kedge_store::Settings::default();
    plan.settings.store.checkpoint_chunk_bytes = chunk_bytes;
    plan.settings.disk.checkpoint_log_bytes = 16_000;
    let mut run = Run::started(plan)?;
    run.outgrow_the_origin()?;
    let (leader, [.., a, b]) = run.leader_and_followers(committee(0))?;
    run.move_away(&[a, b], distance);
    run.cut_power(&[a, b])?;
    run.pay_steadily(seconds(8), |_| false)?;
    let disk = run.world.machine(leader).disk.fork().shared();
    let checkpoints = Checkpoints::open(disk, &run.world.settings.store).unwrap();
    assert!(checkpoints.size_bytes(checkpoints.list()[0]).unwrap() > 49 * accounts as u64);

    [a, b].into_iter().try_for_each(|node| run.world.start(node))?;
    Ok((run, [a, b]))
}

/// The first chunk takes 600 ms, as 1 MiB does at 14 Mbit/s. The ledger is idle by then.
#[test]
fn a_member_catches_up_though_each_chunk_of_a_checkpoint_takes_over_half_a_second() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 4000;
    plan.settings.store.checkpoint_chunk_bytes = 1 << 20;
    let mut run = Run::started(plan)?;
    let (_, [.., node]) = run.leader_and_followers(committee(0))?;
    run.world.stop(node, Stop::Crash)?;
    run.pay_steadily(seconds(4), |_| false)?;
    run.run_for(seconds(2))?;

    run.move_away(&[node], millis(300));
    run.world.start(node)?;
    run.wait_for(|run| {
        let waiting_for = run.world.status(node)?.waiting_for;
        (!run.has_caught_up(node)).then(|| format!("{node} still waits for {waiting_for:?}"))
    })
}

/// Each member misses one member of the other shard, so no lead has anywhere better to go.
#[test]
fn a_source_whose_receipts_are_all_credited_does_not_decline_for_ever_over_a_lost_link() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.limits.channel_receipts = 100;
    let mut run = Run::started(plan)?;
    let ends = |run: &mut Run, number| {
        let (leader, followers) = run.leader_and_followers(committee(number))?;
        Ok([leader].into_iter().chain(followers))
    };
    for (source, destination) in ends(&mut run, 0)?.zip(ends(&mut run, 1)?) {
        run.world.network.separate(&[source], &[destination], Time::MAX);
    }
    for paid in 0..150 {
        let recorded = run.pay(0, 1)?;
        if let Record::Declined(_, Decline::DestinationBusy) = recorded.record {
            run.run_for(seconds(120))?;
            let later = run.pay(0, 1)?.record;
            assert!(
                matches!(later, Record::Sent(..)),
                "all {paid} receipts were credited two minutes ago, and yet: {later:?}"
            );
            break;
        }
        run.await_arrival(ticket(recorded))?;
    }
    run.world.network.heal();
    run.finish()
}

#[test]
fn a_channel_whose_leaders_miss_each_other_is_not_busy_while_it_is_empty() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.limits.channel_receipts = 8;
    let mut run = Run::started(plan)?;
    let ends = |run: &mut Run, number| {
        let (leader, followers) = run.leader_and_followers(committee(number))?;
        Ok([leader].into_iter().chain(followers))
    };
    for (source, destination) in ends(&mut run, 0)?.zip(ends(&mut run, 1)?) {
        run.world.network.separate(&[source], &[destination], Time::MAX);
    }
    run.run_for(seconds(15))?;
    for _ in 0..20 {
        let sent = (0..5).map(|_| run.pay(0, 1)).collect::<Check<Vec<_>>>()?;
        assert!(sent.iter().all(|it| matches!(it.record, Record::Sent(..))), "{sent:?}");
        sent.into_iter().try_for_each(|it| run.await_arrival(ticket(it)).map(drop))?;
        run.run_for(millis(200))?;
    }
    run.world.network.heal();
    run.finish()
}

/// Each main member misses one member of the shard, so no lead has anywhere better to go. Two
/// followers are dead, so the shard's leader takes turns at proving.
#[test]
fn a_block_that_a_leader_has_proved_is_anchored_though_it_cannot_reach_the_main_leader() {
    let story = || -> Check {
        let mut plan = Plan::quiet(2);
        (plan.settings.proof.cpu_ms, plan.settings.proof.segments) = (1000, 1);
        let mut run = Run::started(plan)?;
        let (leader, followers) = run.leader_and_followers(committee(0))?;
        let (main_leader, main_followers) = run.leader_and_followers(Committee::Main)?;
        run.world.network.separate(&[leader], &[main_leader], Time::MAX);
        for (member, main) in followers[2..].iter().cycle().zip(main_followers) {
            run.world.network.separate(&[*member], &[main], Time::MAX);
        }
        run.cut_power(&followers[..2])?;
        let anchored = |run: &Run| run.world.status(leader).map(|it| it.anchored);
        run.pay_steadily(seconds(10), |_| false)?;
        let before = anchored(&run);
        let goes_on = run.pay_steadily(seconds(30), |run| anchored(run) > before)?;
        assert!(goes_on, "nothing has been anchored for half a minute");
        Ok(())
    };
    story().unwrap();
}

/// The leader is lost while a block waits for a prover, and the cost rises before the election.
#[test]
fn a_deputy_outlives_a_rise_in_the_cost_of_proofs() -> Check {
    for delay_ms in (150..450).step_by(50) {
        let mut plan = Plan::quiet(1);
        (plan.settings.proof.cpu_ms, plan.settings.proof.segments) = (4000, 4);
        let mut run = Run::started(plan)?;
        run.pay_steadily(millis(3500), |_| false)?;
        let (leader, [rest @ .., other]) = run.leader_and_followers(committee(0))?;
        run.cut_power(&[leader, other])?;
        run.run_for(millis(delay_ms))?;
        for node in rest {
            run.call(node, Request::SetProofCost { cpu_ms: 30_000, cpu_us_per_transfer: 0 })?;
        }
        run.run_for(seconds(2))?;
    }
    Ok(())
}

/// A transfer that fails makes the leader fetch again from what it has applied, though more is in its
/// log. The source then hears that this is final, and forgets it, while its answers are being lost.
#[test]
fn credits_resume_after_a_failed_transfer_and_a_spell_of_lost_answers() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, followers) = run.leader_and_followers(committee(1))?;
    run.pay(0, 1)?;
    run.run_for(millis(100))?;
    let second = ticket(run.pay(0, 1)?);
    run.await_cue(Cue::Anchor, &Committee::Main.members())?;
    for node in followers {
        run.world.machine(node).log_stalled_until = run.world.now + millis(900);
    }
    run.run_for(millis(50))?;
    run.call(leader, Request::HandOver)?;
    run.run_for(millis(300))?;
    let healed = run.world.now + seconds(20);
    run.world.network.cut(&committee(0).members(), &committee(1).members(), healed);

    run.run_for(seconds(20 + 120))?;
    assert_eq!(run.unhealthy(), None);
    assert!(run.has_arrived(second)?, "two minutes after every fault, {second} has not arrived");
    run.finish()
}
