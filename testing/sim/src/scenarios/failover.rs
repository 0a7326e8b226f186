//! Members that die, or are cut off, in the middle of their work.

use kedge_host::{Event, MAX_STOP};
use kedge_ledger::{
    Height, MainHeight,
    testing::{account, shard},
};
use kedge_service::{Counter, Readiness, Refusal, Reply, Request};

use super::{
    Check, Committee, Cue, Mode, Plan, Run, Stop, committee, in_both_modes, refusal, ticket,
};
use crate::{
    agenda::{Time, millis, seconds},
    coverage::Path,
};

fn a_block_is_proved_again_when_its_prover_dies_at_the_last_moment(mode: Mode) -> Check {
    let mut run = mode.primed(2)?;
    let sent = ticket(run.pay(0, 1)?);
    let prover = run.await_cue(Cue::Candidate, &committee(0).members())?;
    run.cut_power(&[prover])?;

    assert!(run.await_arrival(sent)? < seconds(1));
    let gathered = run.count(Counter::ProofsMade) - mode.primers().0;
    assert_eq!((run.count(Counter::ProversSilent), gathered), (1, 2));
    let proved = run.count(Counter::SegmentsProved) - mode.primers().0;
    assert_eq!(proved, mode.pick(1, 4) + 1, "only the dead member's work is done again");
    run.finish()
}

#[test]
fn a_credit_on_a_quiet_channel_does_not_wait_for_the_pull_that_a_dead_leader_holds() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.run_for(seconds(4))?;
    let leader = run.leader(committee(0))?;
    run.cut_power(&[leader])?;
    run.run_for(seconds(1))?;

    let sent = ticket(run.pay(0, 1)?);
    assert!(run.await_arrival(sent)? < seconds(1));
    assert!(run.count(Counter::Nudges) > 0);
    run.finish()
}

fn a_proof_goes_to_other_verifiers_when_its_own_die(mode: Mode) -> Check {
    let mut run = mode.primed(2)?;
    let sent = ticket(run.pay(0, 1)?);
    let verifier = run.await_cue(Cue::Verdict, &Committee::Main.members())?;
    run.cut_power(&[verifier])?;

    assert!(run.await_arrival(sent)? < seconds(2));
    assert!(run.count(Counter::VerifiersSlow) > 0);
    run.finish()
}

fn a_credit_arrives_once_though_the_source_leader_dies_between_the_anchor_and_its_log(
    mode: Mode,
) -> Check {
    let mut run = mode.primed(2)?;
    let leader = run.leader(committee(0))?;
    let sent = ticket(run.pay(0, 1)?);
    run.await_cue(Cue::Anchor, &Committee::Main.members())?;
    run.cut_power(&[leader])?;
    assert_eq!(run.world.oracle.final_height(shard(0)), mode.primers());

    assert!(run.await_arrival(sent)? < seconds(2));
    run.finish()
}

#[test]
fn a_credit_arrives_once_though_the_destination_leader_dies_as_it_takes_the_bundle() -> Check {
    for survival_us in (0..6000).step_by(500) {
        let mut run = Run::started(Plan::quiet(2))?;
        let leader = run.leader(committee(1))?;
        let sent = ticket(run.pay(0, 1)?);
        run.await_cue(Cue::Receipts, &committee(0).members())?;
        run.run_for(Time::from_micros(survival_us))?;
        run.world.stop(leader, Stop::Crash)?;

        run.await_arrival(sent)?;
        run.finish()?;
    }
    Ok(())
}

#[test]
fn finality_stands_when_the_main_leader_dies_between_the_signatures_and_their_entry() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers) = run.leader_and_followers(Committee::Main)?;
    run.pay(0, 1)?;
    run.await_cue(Cue::MainSignature, &followers)?;
    run.world.network.cut(&[leader], &followers, Time::MAX);
    run.await_cue(Cue::Anchor, &[leader])?;
    run.world.stop(leader, Stop::Crash)?;
    run.run_for(millis(50))?;
    assert_eq!(run.world.oracle.final_height(shard(0)), Height(1));
    assert_eq!(run.world.status(followers[0]).map(|it| it.main_height), Some(MainHeight(0)));

    let cut = run.insist(followers[0], Request::Cut(None))?;
    assert!(matches!(cut, Reply::Cut(anchors) if anchors[0].header.height() == Height(1)));
    run.finish()
}

#[test]
fn a_deposed_leader_neither_serves_a_stale_read_nor_acknowledges() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (old, followers) = run.leader_and_followers(committee(0))?;
    run.world.network.separate(&[old], &followers, Time::MAX);
    run.run_for(millis(5))?;
    followers.iter().for_each(|&node| run.world.tell(node, Event::LinkDown(old)));
    run.wait_for(|run| (run.world.leader(committee(0)) == Some(old)).then(String::new))?;
    run.pay(0, 1)?;
    assert!(run.world.status(old).is_some_and(|status| status.leading));

    run.world.ask(old, Request::Submit(run.clients.wallets.pay(account(1), account(0), 1).1));
    let read = run.call(old, Request::Account(account(0)))?;
    assert_eq!(refusal(&read), Some(Refusal::NoMajority));
    assert!(run.seen(Path::AnswersUnknown) > 0);
    run.finish()
}

#[test]
fn a_shard_with_three_down_refuses_writes_stops_no_other_and_gets_its_credits_later() -> Check {
    let mut run = Run::started(Plan::quiet(3))?;
    let (leader, [survivor, dead @ ..]) = run.leader_and_followers(committee(0))?;
    run.cut_power(&dead)?;
    run.run_for(millis(1500))?;
    for node in [leader, survivor] {
        assert_eq!(refusal(&run.offer(node, 0, 3)?), Some(Refusal::NoMajority));
    }

    let (owed, unaffected) = (ticket(run.pay(1, 0)?), ticket(run.pay(1, 2)?));
    assert!(run.await_arrival(unaffected)? < seconds(1));
    run.run_for(seconds(20))?;

    dead.iter().try_for_each(|&node| run.world.start(node))?;
    assert!(run.await_arrival(owed)? < seconds(3));
    run.finish()
}

#[test]
fn one_dead_and_two_restarted_stop_a_shard_until_the_operator_names_the_dead_one() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.pay(0, 1)?;
    let (leader, [first, second, ..]) = run.leader_and_followers(committee(0))?;
    run.cut_power(&[leader, first, second])?;
    [first, second].into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(10))?;
    assert_eq!(run.world.leader(committee(0)), None);
    assert_eq!(run.world.status(first).map(|it| it.readiness), Some(Readiness::Waiting));
    assert_eq!(
        refusal(&run.call(first, Request::Account(account(0)))?),
        Some(Refusal::NeedsOperator)
    );

    run.call(first, Request::SwitchedOff(Vec::from_iter(leader.seat())))?;
    run.pay(0, 1)?;
    run.wait_for(|run| (!run.world.is_healthy(second)).then(|| "the other stays out".into()))?;
    run.finish()
}

#[test]
fn a_bundle_that_gets_into_the_log_twice_is_credited_once() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, followers) = run.leader_and_followers(committee(1))?;
    run.pay(0, 1)?;
    run.await_cue(Cue::Seal, &committee(0).members())?;
    run.pay(0, 1)?;

    // With the first bundle proposed and not committed, a hand-over has the leader fetch it again.
    followers.iter().for_each(|&node| run.world.machine(node).disk_delay = seconds(10));
    run.await_cue(Cue::Receipts, &committee(0).members())?;
    run.run_for(millis(20))?;
    run.call(leader, Request::HandOver)?;
    run.run_for(seconds(1))?;

    run.calm()?;
    assert!(run.count(Counter::Voids) > 0);
    run.finish()
}

fn a_rolling_restart_under_load_costs_no_election_no_proof_and_no_unknown_answer(
    mode: Mode,
) -> Check {
    for seed in 0..5 {
        let mut plan = mode.quiet(2);
        plan.setup.seed = seed;
        let mut run = Run::started(plan)?;
        let campaigns = run.count(Counter::Campaigns);
        let mut stops = 0;
        for committee in [committee(0), Committee::Main] {
            let (leader, followers) = run.leader_and_followers(committee)?;
            for node in [leader].into_iter().chain(followers) {
                run.clients.apply_load(run.world.now, run.world.now + seconds(3));
                run.run_for(millis(700))?;
                run.world.tell(node, Event::Stop);
                stops += 1;
                run.wait_for(|run| {
                    let is_back =
                        run.seen(Path::HaltsAsAsked) == stops && run.world.is_healthy(node);
                    (!is_back).then(|| format!("{node} has not stopped and come back"))
                })?;
            }
        }
        run.calm()?;
        assert_eq!(
            (run.count(Counter::Campaigns), run.count(Counter::SubmissionsUnknown)),
            (campaigns, 0)
        );
        let blocks = run.world.shards().into_iter().map(|it| run.world.oracle.final_height(it).0);
        let blocks: u64 = blocks.sum();
        assert_eq!(
            (run.count(Counter::ProofsMade), run.count(Counter::ProversSilent)),
            (blocks, 0)
        );
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_that_is_asked_to_stop_does_so_though_nobody_takes_over() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers) = run.leader_and_followers(committee(0))?;
    followers.iter().for_each(|&node| run.world.machine(node).disk_delay = seconds(10));
    run.world.tell(leader, Event::Stop);
    run.run_for(MAX_STOP + millis(10))?;
    assert_eq!(run.seen(Path::HaltsAsAsked), 1);
    run.finish()
}

#[test]
fn five_that_are_asked_to_stop_together_do_not_pass_the_lead_round() -> Check {
    for stopping in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let elections = run.count(Counter::Elections);
        stopping.members().into_iter().for_each(|node| run.world.tell(node, Event::Stop));
        run.run_for(MAX_STOP / 2)?;
        assert_eq!(run.seen(Path::HaltsAsAsked), 5);
        assert!(run.count(Counter::Elections) <= elections + 1, "only the restart needs one");
        run.finish()?;
    }
    Ok(())
}

fn a_verifier_that_lags_its_partners_is_passed_over_until_it_has_mended(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    let (_, [laggard, ..]) = run.leader_and_followers(Committee::Main)?;
    let share_percent = |run: &mut Run, length| {
        let judged = |run: &Run| {
            let own =
                run.world.status(laggard).map_or(0, |it| it.counters.get(Counter::ProofsJudged));
            (own, run.count(Counter::ProofsJudged))
        };
        let before = judged(run);
        run.run_loaded(length)?;
        let after = judged(run);
        Check::Ok(100 * (after.0 - before.0) / (after.1 - before.1))
    };
    run.world.machine(laggard).processor_slowness = 3;
    assert!(share_percent(&mut run, seconds(40))? < 5);
    assert_eq!(run.count(Counter::VerifiersSlow), 0, "it is not so slow as to be given up on");

    run.world.machine(laggard).processor_slowness = 1;
    run.run_for(seconds(60))?;
    assert!(share_percent(&mut run, seconds(10))? > 15);
    run.finish()
}

/// The provers take turns in an order of their own, which must not show in whom they ask.
fn every_five_blocks_ask_each_verifier_twice(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    for _ in 0..4 {
        for _ in 0..5 {
            run.pay(0, 1)?;
            run.run_for(seconds(1))?;
        }
        let judged = |node| run.world.status(node).map(|it| it.counters.get(Counter::ProofsJudged));
        let counts = Committee::Main.members().map(judged);
        assert!(counts.iter().all(|it| *it == counts[0]), "{counts:?}");
    }
    run.finish()
}

fn a_verifier_that_has_mended_has_its_share_again_within_a_minute(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    let (_, [laggard, ..]) = run.leader_and_followers(Committee::Main)?;
    let share_percent = |run: &mut Run, length| {
        let judged = |run: &Run| {
            let own =
                run.world.status(laggard).map_or(0, |it| it.counters.get(Counter::ProofsJudged));
            (own, run.count(Counter::ProofsJudged))
        };
        let before = judged(run);
        run.run_loaded(length)?;
        let after = judged(run);
        Check::Ok(100 * (after.0 - before.0) / (after.1 - before.1))
    };
    run.world.machine(laggard).processor_slowness = 3;
    assert!(share_percent(&mut run, seconds(40))? < 5);
    assert_eq!(run.count(Counter::VerifiersSlow), 0, "it is not so slow as to be given up on");

    run.world.machine(laggard).processor_slowness = 1;
    run.run_for(seconds(30))?;
    // Chance has a part in who is asked, so it takes some hundreds of proofs to show an even share.
    assert!(share_percent(&mut run, seconds(70))? > 15);
    run.finish()
}

#[test]
fn a_source_that_hears_of_one_final_credit_keeps_the_receipt_after_it() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let first = ticket(run.pay(0, 1)?);
    run.await_arrival(first)?;
    // The source still hears what is final at the destination, but can deliver nothing more.
    run.world.network.cut(&committee(0).members(), &committee(1).members(), Time::MAX);
    let second = ticket(run.pay(0, 1)?);
    run.run_for(seconds(10))?;
    assert!(!run.has_arrived(second)?);

    run.world.network.heal();
    run.await_arrival(second)?;
    run.finish()
}

in_both_modes!(
    a_block_is_proved_again_when_its_prover_dies_at_the_last_moment,
    a_proof_goes_to_other_verifiers_when_its_own_die,
    a_credit_arrives_once_though_the_source_leader_dies_between_the_anchor_and_its_log,
    a_rolling_restart_under_load_costs_no_election_no_proof_and_no_unknown_answer,
    a_verifier_that_lags_its_partners_is_passed_over_until_it_has_mended,
    every_five_blocks_ask_each_verifier_twice,
    a_verifier_that_has_mended_has_its_share_again_within_a_minute,
);
