//! The scenarios of `kedge-lab scenario`, small and in simulated time.

use std::{collections::VecDeque, time::Duration};

use kedge_ledger::{
    Checked, Decline, Height, NodeId, Nonce, OrderId, Record, ShardId, testing::account,
};
use kedge_service::{Counter, Failure, Refusal, Reply, Request};

use super::{Mode, in_both_modes};
use crate::{
    agenda::{Time, millis, seconds},
    oracle::{Check, broken, records_in},
    plan::Plan,
    run::Run,
    world::{Committee, Stop},
};

/// The time between two payments of a steady load.
const GAP: Duration = millis(50);

/// A ledger with the usual pace and limits, and one client whose payer lives on the first shard.
struct Story {
    run: Run,
    mode: Mode,
    shard: ShardId,
    /// The payment that was refused last, and goes first.
    refused: Option<Checked>,
    unfinal: VecDeque<(Time, Height)>,
}

/// What came of a stretch of steady load.
#[derive(Debug, Default)]
struct Tally {
    admitted: u64,
    refused: u64,
    finals: u64,
    longest_wait: Duration,
}

impl Story {
    fn new(mode: Mode, shards: usize, change: impl FnOnce(&mut Plan)) -> Check<Self> {
        let mut plan = Plan::quiet(shards);
        (plan.settings.block, plan.settings.proof) = Default::default();
        plan.settings.proof.segments = mode.pick(1, 4);
        plan.setup = kedge_ledger::testing::Setup::new(shards, vec![1 << 30; 4 * shards]);
        change(&mut plan);
        let mut run = Run::new(plan, false);
        run.calm()?;
        run.run_for(seconds(2))?;
        let shard = run.world.shards()[0];
        Ok(Self { run, mode, shard, refused: None, unfinal: VecDeque::new() })
    }

    fn leader(&self) -> NodeId {
        self.run.world.leader(Committee::Shard(self.shard)).expect("the shard has a leader")
    }

    fn followers(&self) -> Vec<NodeId> {
        let leader = self.leader();
        Committee::Shard(self.shard).members().into_iter().filter(|&it| it != leader).collect()
    }

    fn count(&self, nodes: &[NodeId], counter: Counter) -> u64 {
        let statuses = nodes.iter().filter_map(|&node| self.run.world.status(node));
        statuses.map(|status| status.counters.get(counter)).sum()
    }

    fn set_cost(&mut self, nodes: &[NodeId], cpu_ms: u32, cpu_us_per_transfer: u32) -> Check {
        let request = Request::SetProofCost { cpu_ms, cpu_us_per_transfer };
        nodes.iter().try_for_each(|&node| self.run.call(node, request.clone()).map(drop))
    }

    /// Pays once, unless the leader says that it is overloaded.
    fn pay(&mut self, payee: u64) -> Check<Option<Record>> {
        let wallets = &mut self.run.clients.wallets;
        let fresh = || wallets.pay(account(0), account(payee), 1).1;
        let input = self.refused.take().unwrap_or_else(fresh);
        match self.run.call(self.leader(), Request::Submit(input.clone()))? {
            Some(Ok(reply @ Reply::Orders(_))) => {
                let recorded = records_in(&reply)[0];
                self.unfinal.push_back((self.run.world.now, recorded.place.height));
                Ok(Some(recorded.record))
            }
            Some(Err(Failure::Refused(Refusal::Overloaded { retry_after, .. }))) => {
                assert!(!retry_after.is_zero());
                self.refused = Some(input);
                Ok(None)
            }
            other => broken!("overload", "a payment is answered with {other:?}"),
        }
    }

    fn load(&mut self, length: Duration) -> Check<Tally> {
        let (mut tally, start) = (Tally::default(), self.run.world.now);
        for round in 1..=length.div_duration_f64(GAP) as u32 {
            *if self.pay(1)?.is_some() { &mut tally.admitted } else { &mut tally.refused } += 1;
            self.run.run_for((start + GAP * round).saturating_sub(self.run.world.now))?;
            let height = self.run.world.oracle.final_height(self.shard);
            while let Some((acked, _)) = self.unfinal.pop_front_if(|it| it.1 <= height) {
                tally.finals += 1;
                tally.longest_wait = tally.longest_wait.max(self.run.world.now - acked);
            }
        }
        Ok(tally)
    }

    /// Ten seconds on, waits are as they always were, and in the end the books are right.
    fn recovers(mut self) -> Check {
        self.load(seconds(10))?;
        let tally = self.load(seconds(3))?;
        assert!(tally.refused == 0 && tally.longest_wait < millis(1650), "{tally:?}");
        if self.mode == Mode::Segmented {
            let tally = self.load(seconds(3))?;
            assert!(tally.longest_wait < millis(1150), "blocks are still whole: {tally:?}");
        }
        self.end()
    }

    fn end(mut self) -> Check {
        // No client follows the story's own receipts, so the calm would not wait for them.
        self.run.run_for(seconds(10))?;
        self.run.calm()?;
        self.run.audit()
    }
}

fn dearer_proofs_make_larger_blocks_at_an_even_pace(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let members = Committee::Shard(story.shard).members();
    story.set_cost(&members, 4000, 0)?;
    let tally = story.load(seconds(20))?;
    // Four provers can take a block each second.
    assert!(tally.refused == 0 && tally.longest_wait < millis(4000 + 1000 + 150), "{tally:?}");
    story.set_cost(&members, 1000, 0)?;
    story.recovers()
}

fn provers_that_can_do_half_of_the_load_are_kept_busy_and_the_rest_is_refused(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let members = Committee::Shard(story.shard).members();
    story.set_cost(&members, 1000, 400_000)?;
    story.load(seconds(14))?;
    let [first, second] = [story.load(seconds(21))?, story.load(seconds(21))?];
    assert!(second.finals >= 21 * 10 * 8 / 10 && second.refused > 0, "{second:?}");
    assert!(second.longest_wait <= first.longest_wait + 2 * GAP, "{first:?}, {second:?}");
    story.set_cost(&members, 1000, 0)?;
    story.recovers()
}

/// Segments that outlast the interval make blocks come less often, and full blocks cannot grow.
#[test]
fn segments_cost_no_capacity_when_blocks_are_full() -> Check {
    for cpu_ms in [1000, 1400, 1600, 1900] {
        let admitted = |mode| {
            let mut story = Story::new(mode, 1, |plan| {
                (plan.setup.limits.block_operations, plan.setup.limits.bundle_receipts) = (8, 1);
            })?;
            story.load(seconds(5))?;
            story.set_cost(&Committee::Shard(story.shard).members(), cpu_ms, 0)?;
            let tally = story.load(seconds(30))?;
            assert!(tally.refused > 0, "{tally:?}");
            story.end().map(|()| tally.admitted)
        };
        let (whole, segmented) = (admitted(Mode::Whole)?, admitted(Mode::Segmented)?);
        assert!(segmented >= whole, "at {cpu_ms} ms, {segmented} against {whole}");
    }
    Ok(())
}

/// Whole proofs keep half of the provers busy, which must not keep later blocks from being cut.
#[test]
fn blocks_that_are_over_half_full_are_cut_again_after_some_were_proved_whole() -> Check {
    for block_operations in [12, 16] {
        let mut story = Story::new(Mode::Segmented, 1, |plan| {
            (plan.setup.limits.block_operations, plan.setup.limits.bundle_receipts) =
                (block_operations, 1);
        })?;
        let members = Committee::Shard(story.shard).members();
        members.iter().for_each(|&node| story.run.world.machine(node).proof_percent = 125);
        story.set_cost(&members, 2400, 0)?;
        story.load(seconds(5))?;
        story.set_cost(&members, 1000, 0)?;
        story.load(seconds(10))?;
        let tally = story.load(seconds(5))?;
        assert!(tally.refused == 0 && tally.longest_wait < millis(1250), "{tally:?}");
        story.end()?;
    }
    Ok(())
}

/// The window and the target of `dear-proofs` and `dear-transfers`, at their full length.
fn most_of_what_can_be_proved_is_final_from_an_eighth_of_the_trouble_on(mode: Mode) -> Check {
    for (cpu_ms, cpu_us_per_transfer, provable_per_s) in [(4000, 0, 20.0), (1000, 400_000, 10.0)] {
        let mut story = Story::new(mode, 1, |_| ())?;
        story.load(seconds(8))?;
        story.set_cost(&Committee::Shard(story.shard).members(), cpu_ms, cpu_us_per_transfer)?;
        let [early, later] = [story.load(seconds(15))?.finals, story.load(seconds(105))?.finals];
        let percent = |finals, length: f64| 100.0 * finals as f64 / length / provable_per_s;
        let (measured, whole) = (percent(later, 105.0), percent(early + later, 120.0));
        println!("{measured:.1}% from 15 s on, and {whole:.1}% with nothing left out");
        assert!(measured >= 80.0);
        story.end()?;
    }
    Ok(())
}

fn provers_that_are_all_slower_than_the_leader_expects_are_not_given_each_others_blocks(
    mode: Mode,
) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let followers = story.followers();
    story.set_cost(&followers, 8000, 0)?;
    let tally = story.load(seconds(40))?;
    assert_eq!(story.count(&[story.leader()], Counter::ProversSlow), 0);
    assert!(tally.refused == 0 && tally.longest_wait < seconds(15), "{tally:?}");
    story.set_cost(&followers, 1000, 0)?;
    story.recovers()
}

fn one_prover_that_dawdles_is_replaced(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    story.set_cost(&story.followers()[..1], 30_000, 0)?;
    let tally = story.load(seconds(20))?;
    assert!(tally.refused == 0 && tally.longest_wait < seconds(9), "{tally:?}");
    story.end()
}

fn verifiers_that_are_all_slow_are_not_sent_more_copies(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let verifiers = Committee::Main.members();
    verifiers.iter().for_each(|&node| story.run.world.machine(node).processor_slowness = 8);
    story.load(seconds(10))?;
    let before = story.count(&verifiers, Counter::ProofsJudged);
    story.load(seconds(10))?;
    // Twenty blocks need two verdicts each.
    let judged = story.count(&verifiers, Counter::ProofsJudged) - before;
    assert!((36..=44).contains(&judged), "{judged}");
    verifiers.iter().for_each(|&node| story.run.world.machine(node).processor_slowness = 1);
    story.recovers()
}

fn verifiers_that_are_too_few_drop_old_proofs_and_judge_few_in_vain(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |plan| plan.settings.verifier.threads = 1)?;
    let verifiers = Committee::Main.members();
    verifiers.iter().for_each(|&node| story.run.world.machine(node).processor_slowness = 17);
    let progress = |story: &Story| {
        let anchored = story.run.world.oracle.final_height(story.shard).0;
        [anchored, story.count(&verifiers, Counter::ProofsJudged)]
    };
    story.load(seconds(20))?;
    let before = progress(&story);
    story.load(seconds(60))?;
    let [anchored, judged] = [0, 1].map(|it| progress(&story)[it] - before[it]);
    assert!(story.count(&verifiers, Counter::ProofsDropped) > 0);
    assert!(anchored > 30 && judged < 3 * anchored, "{judged} verdicts for {anchored} blocks");
    verifiers.iter().for_each(|&node| story.run.world.machine(node).processor_slowness = 1);
    story.recovers()
}

fn a_stopped_main_shard_stops_admission_and_loses_nothing(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let until = story.run.world.now + seconds(30);
    Committee::Main.members().into_iter().for_each(|node| story.run.world.pause(node, until));
    let [first, second] = [story.load(seconds(15))?, story.load(seconds(15))?];
    assert!(first.admitted > 0 && second.admitted == 0, "{first:?}, {second:?}");
    story.recovers()
}

fn a_prover_that_is_killed_is_replaced_without_waiting_for_its_silence(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    story.pay(1)?;
    story.run.run_for(millis(950))?;
    let NodeId::Shard(shard, seat) = story.leader() else { unreachable!() };
    story.run.world.stop(NodeId::Shard(shard, seat.next()), Stop::Crash)?;
    story.run.run_for(millis(900))?;
    assert_eq!(story.run.world.oracle.final_height(shard), Height(0), "that was not the prover");
    story.run.run_for(millis(200))?;
    assert_eq!(story.run.world.oracle.final_height(shard), Height(1));
    story.end()
}

fn a_member_that_has_the_log_and_has_not_executed_it_is_given_no_turn(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let laggard = story.followers()[3];
    story.run.world.machine(laggard).processor_slowness = 100;
    story.load(seconds(12))?;
    let tally = story.load(seconds(10))?;
    assert!(tally.longest_wait < millis(1650), "{tally:?}");
    story.end()
}

fn a_member_that_has_the_log_and_has_not_executed_it_lets_another_succeed_the_leader(
    mode: Mode,
) -> Check {
    for how in [Stop::Crash, Stop::PowerLoss] {
        for laggard in 0..4 {
            let mut story =
                Story::new(mode, 1, |plan| plan.settings.limits.backlog_bytes = 1 << 20)?;
            let laggard = story.followers()[laggard];
            story.run.world.machine(laggard).processor_slowness = 100;
            story.load(seconds(5))?;
            story.run.world.stop(story.leader(), how)?;
            story.run.run_for(seconds(1))?;
            assert!(story.pay(1)?.is_some());
            story.end()?;
        }
    }
    Ok(())
}

fn slow_provers_sit_out_until_they_have_mended(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let slow = [story.followers()[0], story.followers()[2]];
    slow.into_iter().for_each(|node| story.run.world.machine(node).processor_slowness = 2);
    story.load(seconds(8))?;
    let tally = story.load(seconds(20))?;
    assert!(tally.longest_wait < millis(1650), "{tally:?}");

    slow.into_iter().for_each(|node| story.run.world.machine(node).processor_slowness = 1);
    story.load(seconds(25))?;
    let leader = story.leader();
    let work = mode.pick(Counter::ProofsMade, Counter::SegmentsProved);
    let before = story.count(&[leader], work);
    story.load(seconds(5))?;
    assert_eq!(story.count(&[leader], work), before, "the leader is spared again");
    story.end()
}

fn a_prover_that_cannot_reach_the_verifiers_loses_its_block_and_sits_out_until_it_can(
    mode: Mode,
) -> Check {
    for lost in [5, 3] {
        let mut story = Story::new(mode, 1, |_| ())?;
        let stricken = [story.followers()[0]];
        story.run.world.network.separate(&stricken, &Committee::Main.members()[..lost], Time::MAX);
        let [first, second] = [story.load(seconds(10))?, story.load(seconds(30))?];
        assert!(first.longest_wait < millis(3300), "{first:?}");
        assert!(second.longest_wait < millis(1650), "{second:?}");

        story.run.world.network.heal();
        story.load(seconds(60))?;
        // Its share is a fifth of the blocks, or a segment of each. Any colleague can gather them.
        let (work, share) = mode.pick((Counter::ProofsMade, 4), (Counter::SegmentsProved, 19));
        let before = story.count(&stricken, work);
        story.load(seconds(10))?;
        assert!(story.count(&stricken, work) >= before + share);
        story.end()?;
    }
    Ok(())
}

fn drained_members_are_given_no_proof_while_the_verifiers_cannot_be_reached(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let (leader, followers) = (story.leader(), story.followers());
    followers.iter().try_for_each(|&it| story.run.call(it, Request::Drain(true)).map(drop))?;
    story.run.run_for(seconds(3))?;
    let before = story.count(&followers, Counter::ProofsMade);
    assert!(story.load(seconds(10))?.finals > 0);
    story.run.run_for(seconds(5))?;
    assert_eq!(story.count(&followers, Counter::ProofsMade), before, "the leader can do them all");

    story.pay(1)?;
    let members = [&[leader], &followers[..]].concat();
    story.run.world.network.separate(&members, &Committee::Main.members(), Time::MAX);
    story.run.run_for(seconds(12))?;
    assert_eq!(story.count(&followers, Counter::ProofsMade), before, "a drained member has proved");
    story.run.world.network.heal();
    story.end()
}

fn questions_about_archived_orders_read_no_block(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    story.load(seconds(2))?;
    story.run.run_for(seconds(5))?;
    let leader = story.leader();
    for nonce in 0..40 {
        let order = OrderId { payer: account(0), nonce: Nonce(nonce) };
        story.run.call(leader, Request::Order(order))?;
    }
    assert!(story.count(&[leader], Counter::Recalls) > 0);
    assert_eq!(story.count(&[leader], Counter::BlocksRead), 0);
    story.end()
}

fn a_leader_whose_majority_is_killed_refuses_at_once(mode: Mode) -> Check {
    let mut story = Story::new(mode, 1, |_| ())?;
    let leader = story.leader();
    story.followers()[..3].iter().try_for_each(|&node| story.run.world.stop(node, Stop::Crash))?;
    story.run.run_for(millis(50))?;
    let payment = story.run.clients.wallets.pay(account(0), account(1), 1).1;
    let answer = story.run.call(leader, Request::Submit(payment))?;
    assert!(matches!(answer, Some(Err(Failure::Refused(Refusal::NoMajority)))), "{answer:?}");
    story.end()
}

fn a_full_channel_declines_only_payments_to_its_destination(mode: Mode) -> Check {
    let mut story = Story::new(mode, 3, |plan| plan.settings.limits.channel_receipts = 20)?;
    let until = story.run.world.now + seconds(8);
    let stuck = Committee::Shard(story.run.world.shards()[1]);
    stuck.members().into_iter().for_each(|node| story.run.world.pause(node, until));
    story.load(seconds(4))?;
    assert!(matches!(story.pay(1)?, Some(Record::Declined(_, Decline::DestinationBusy))));
    assert!(matches!(story.pay(2)?, Some(Record::Sent(..))));
    assert!(matches!(story.pay(3)?, Some(Record::Paid(_))));
    story.run.run_for(seconds(8))?;
    assert!(matches!(story.pay(1)?, Some(Record::Sent(..))));
    story.end()
}

fn a_flooded_shard_serves_its_own_payers_and_every_source(mode: Mode) -> Check {
    let mut story = Story::new(mode, 3, |plan| {
        (plan.setup.limits.block_operations, plan.setup.limits.bundle_receipts) = (24, 2);
    })?;
    let (now, shards) = (story.run.world.now, story.run.world.shards());
    for payer in [1, 2].repeat(150) {
        let payment = story.run.clients.wallets.pay(account(payer), account(0), 1);
        story.run.clients.submit(now, payment);
    }
    story.run.run_for(seconds(2))?;
    for _ in 0..25 {
        assert!(story.pay(3)?.is_some());
        story.run.run_for(millis(120))?;
    }
    let feed = kedge_service::Query::Feed { from: Default::default(), limit: 1000 };
    let reply = story.run.call(story.leader(), Request::Query(feed))?;
    let Some(Ok(Reply::Feed(page))) = reply else { broken!("overload", "the feed is {reply:?}") };
    let arrivals = || page.items.iter().filter_map(|item| item.record.arrival());
    let [one, other] = [1, 2].map(|at| arrivals().filter(|it| it.source == shards[at]).count());
    assert!(one + other < 300 && 3 * one.min(other) > 2 * one.max(other), "{one} and {other}");
    story.end()
}

fn one_payers_orders_keep_their_order_through_a_failover(mode: Mode) -> Check {
    let mut story = Story::new(mode, 2, |_| ())?;
    for (nth, payee) in (0..200).zip([1, 2].into_iter().cycle()) {
        let payment = story.run.clients.wallets.pay(account(0), account(payee), 1);
        story.run.clients.submit(story.run.world.now + millis(nth), payment);
    }
    story.run.run_for(millis(100))?;
    story.run.world.stop(story.leader(), Stop::Crash)?;
    story.end()
}

/// How long a lone payment takes to be credited, if a shard's leader is lost shortly before.
fn credit_wait(mode: Mode, loss: Option<(usize, Stop, Duration)>) -> Check<Duration> {
    let mut story = Story::new(mode, 2, |_| ())?;
    let start = story.run.world.now;
    let Some(Record::Sent(_, ticket)) = story.pay(1)? else { panic!("it crosses shards") };
    if let Some((shard, how, after)) = loss {
        story.run.run_for(after)?;
        let committee = Committee::Shard(story.run.world.shards()[shard]);
        story.run.world.stop(story.run.world.leader(committee).unwrap(), how)?;
    }
    loop {
        let leader = story.run.world.leader(Committee::Shard(ticket.destination));
        let answer = leader.map(|it| story.run.call(it, Request::AwaitDelivery(ticket)));
        if let Some(Some(Ok(Reply::Record(Some(_))))) = answer.transpose()? {
            let wait = story.run.world.now - start;
            return story.end().map(|()| wait);
        }
        story.run.run_for(millis(1))?;
    }
}

fn a_lone_payment_waits_for_its_proof_and_little_else(mode: Mode) -> Check {
    let wait = credit_wait(mode, None)?;
    println!("no loss: {}", wait.as_millis());
    assert!(wait <= millis(1150));
    Ok(())
}

fn receipts_flow_again_soon_after_the_leader_at_either_end_is_lost(mode: Mode) -> Check {
    for (shard, end) in ["source", "destination"].into_iter().enumerate() {
        for (how, bound) in [(Stop::Crash, millis(1200)), (Stop::PowerLoss, millis(2300))] {
            let wait = |after| credit_wait(mode, Some((shard, how, millis(after))));
            let waits = [500, 700, 900, 990].map(wait).into_iter().collect::<Check<Vec<_>>>()?;
            println!("{end}, {how:?}: {:?}", Vec::from_iter(waits.iter().map(Duration::as_millis)));
            assert!(waits.iter().all(|&wait| wait <= bound));
        }
    }
    Ok(())
}

in_both_modes!(
    dearer_proofs_make_larger_blocks_at_an_even_pace,
    provers_that_can_do_half_of_the_load_are_kept_busy_and_the_rest_is_refused,
    most_of_what_can_be_proved_is_final_from_an_eighth_of_the_trouble_on,
    provers_that_are_all_slower_than_the_leader_expects_are_not_given_each_others_blocks,
    one_prover_that_dawdles_is_replaced,
    verifiers_that_are_all_slow_are_not_sent_more_copies,
    verifiers_that_are_too_few_drop_old_proofs_and_judge_few_in_vain,
    a_stopped_main_shard_stops_admission_and_loses_nothing,
    a_prover_that_is_killed_is_replaced_without_waiting_for_its_silence,
    a_member_that_has_the_log_and_has_not_executed_it_is_given_no_turn,
    a_member_that_has_the_log_and_has_not_executed_it_lets_another_succeed_the_leader,
    slow_provers_sit_out_until_they_have_mended,
    a_prover_that_cannot_reach_the_verifiers_loses_its_block_and_sits_out_until_it_can,
    drained_members_are_given_no_proof_while_the_verifiers_cannot_be_reached,
    questions_about_archived_orders_read_no_block,
    a_leader_whose_majority_is_killed_refuses_at_once,
    a_full_channel_declines_only_payments_to_its_destination,
    a_flooded_shard_serves_its_own_payers_and_every_source,
    one_payers_orders_keep_their_order_through_a_failover,
    a_lone_payment_waits_for_its_proof_and_little_else,
    receipts_flow_again_soon_after_the_leader_at_either_end_is_lost,
);

#[test]
fn a_leader_tells_its_gateway_exactly_when_the_block_has_no_more_room() -> Check {
    let mut story = Story::new(Mode::Whole, 2, |plan| {
        plan.settings.proof.cpu_us_per_transfer = 1000;
        plan.settings.limits.transfer_proof_ms = 5;
    })?;
    // An idle shard seals its first payment at once.
    story.pay(1)?;
    story.run.run_for(GAP)?;
    let leader = story.leader();
    for left in (0..=5).rev() {
        assert_eq!(story.run.world.orders_left(leader), Some(left));
        assert_eq!(story.pay(1)?.is_some(), left > 0);
    }
    assert_eq!(story.run.world.orders_left(story.followers()[0]), None);
    Ok(())
}
