//! Parts that fall behind. New work is turned away, and nothing acknowledged is dropped.

mod quarters;

use kedge_ledger::{
    Decline, Height, Limits, Record,
    testing::{account, shard},
};
use kedge_service::{Counter, Overload, Refusal, Request};
use kedge_wire::ANCHORS_KEPT;

use super::{Check, Committee, Mode, Plan, Run, committee, in_both_modes, refusal, ticket};
use crate::{
    agenda::{Time, millis, seconds},
    coverage::Path,
};

/// Pays from account 0 until the leader refuses, and tells why, and after how many payments.
fn pay_until_refused(run: &mut Run) -> Check<(Overload, u32)> {
    let leader = run.leader(committee(0))?;
    for paid in 0..200 {
        if let Some(Refusal::Overloaded { cause, .. }) = refusal(&run.offer(leader, 0, 1)?) {
            return Ok((cause, paid));
        }
        run.run_for(millis(100))?;
    }
    panic!("the leader takes payments without end");
}

/// Fills a block while proofs take 6 s, and tells how many were sealed before it. Orders get three
/// quarters of it, or all if there is no other shard.
fn sealed_until_full(mode: Mode, shards: usize, leader_expects_ms: u32) -> Check<Option<Height>> {
    let mut plan = mode.quiet(shards);
    plan.settings.proof.cpu_ms = leader_expects_ms;
    let operations = if shards > 1 { 16 } else { 12 };
    (plan.setup.limits.block_operations, plan.setup.limits.bundle_receipts) = (operations, 4);
    let mut run = Run::started(plan)?;
    let (leader, followers) = run.leader_and_followers(committee(0))?;
    for node in followers {
        run.call(node, Request::SetProofCost { cpu_ms: 6000, cpu_us_per_transfer: 0 })?;
    }
    run.world.machine(leader).proof_percent = 100 * 6000 / leader_expects_ms;

    assert_eq!(pay_until_refused(&mut run)?.0, Overload::BlockFull);
    let sealed = run.world.status(leader).map(|status| status.sealed);
    let feed = run.feed(leader)?;
    assert_eq!(feed.last().map(|last| last.place.index + 1), Some(12));
    assert_eq!(run.world.oracle.final_height(shard(0)), Height(0));
    run.finish().map(|()| sealed)
}

fn while_proving_lags_the_open_block_grows_and_then_payments_are_refused(mode: Mode) -> Check {
    for shards in [1, 2] {
        let sealed = |leader_expects_ms| sealed_until_full(mode, shards, leader_expects_ms);
        assert_eq!(sealed(200)?, Some(Height(3)), "sealing waits for a free prover");
        assert_eq!(sealed(6000)?, Some(Height(1)), "dear blocks are spaced out");
    }
    Ok(())
}

/// To the leader, provers whose proofs are dearer than it thinks look just like starved ones.
const STARVE: Request = Request::SetProofCost { cpu_ms: 3000, cpu_us_per_transfer: 0 };

/// Starves `bad` followers, `at_once` at a time, which must cost no payment. Then it starves all members.
fn refused_once_starved(mode: Mode, bad: usize, at_once: usize) -> Check {
    let mut plan = mode.quiet(1);
    (plan.settings.proof.cpu_ms, plan.settings.limits.starved_orders) = (200, 1);
    let mut run = Run::started(plan)?;
    let (leader, followers) = run.leader_and_followers(committee(0))?;

    for nodes in followers[..bad].chunks(at_once) {
        nodes.iter().try_for_each(|&node| run.call(node, STARVE).map(drop))?;
        for _ in 0..60 {
            run.pay(0, 1)?;
            run.run_for(millis(100))?;
        }
    }
    followers.iter().try_for_each(|&node| run.call(node, STARVE).map(drop))?;
    run.world.machine(leader).proof_percent = 1500;
    let (cause, paid) = pay_until_refused(&mut run)?;
    assert!(cause == Overload::Unanchored && paid < 60, "{cause} after {paid}");
    run.finish()
}

fn payments_are_refused_when_the_provers_are_starved_but_not_for_a_bad_machine_or_two(
    mode: Mode,
) -> Check {
    refused_once_starved(mode, 2, 1)
}

fn two_provers_that_are_starved_at_once_cost_no_payment_until_the_rest_are_too(
    mode: Mode,
) -> Check {
    refused_once_starved(mode, 2, 2)
}

fn payments_to_a_flooded_merchant_are_declined_and_hold_up_no_others(mode: Mode) -> Check {
    let mut plan = mode.quiet(3);
    plan.settings.limits.channel_receipts = 5;
    let mut run = Run::started(plan)?;
    run.run_for(seconds(2))?;
    for member in committee(1).members() {
        run.world.pause(member, run.world.now + seconds(5));
    }
    (0..5).try_for_each(|_| run.pay(0, 1).map(ticket).map(drop))?;
    run.run_for(seconds(1))?;

    assert!(matches!(run.pay(0, 1)?.record, Record::Declined(_, Decline::DestinationBusy)));
    let elsewhere = ticket(run.pay(0, 2)?);
    assert!(run.await_arrival(elsewhere)? < seconds(1));

    // The source hears how much has been credited only with the destination's next pull.
    run.calm()?;
    run.run_for(seconds(1))?;
    ticket(run.pay(0, 1)?);
    run.finish()
}

fn a_stopped_main_shard_delays_finality_and_then_stops_writes(mode: Mode) -> Check {
    let mut plan = mode.quiet(2);
    plan.settings.limits.unanchored_ms = 2000;
    let mut run = Run::started(plan)?;
    run.cut_power(&Committee::Main.members()[..3])?;
    let first = ticket(run.pay(0, 1)?);

    let (cause, paid) = pay_until_refused(&mut run)?;
    assert!(cause == Overload::Unanchored && paid >= 15, "{cause} after {paid}");
    assert_eq!(run.world.oracle.final_height(shard(0)), Height(0));
    assert!(!run.has_arrived(first)?);
    run.finish()
}

fn a_follower_that_is_swamped_by_pieces_which_nobody_waits_for_applies_them(mode: Mode) -> Check {
    let mut plan = mode.quiet(1);
    plan.settings.limits.backlog_bytes = 200;
    let mut run = Run::started(plan)?;
    (0..10).try_for_each(|_| run.pay(0, 1).map(drop))?;
    run.finish()
}

fn more_unanchored_blocks_than_the_main_shard_keeps_anchors_for_all_become_final(
    mode: Mode,
) -> Check {
    let mut plan = mode.quiet(1);
    (plan.settings.block.interval_ms, plan.settings.proof.cpu_ms) = (50, 10);
    plan.settings.limits.unanchored_blocks = 3 * ANCHORS_KEPT;
    let mut run = Run::started(plan)?;
    let (leader, followers) = run.leader_and_followers(Committee::Main)?;
    run.world.network.separate(&Committee::Main.members(), &Committee::Main.members(), Time::MAX);
    for _ in 0..2 * ANCHORS_KEPT {
        run.pay(0, 1)?;
        run.run_for(millis(100))?;
    }
    assert!(run.clients.acknowledged(shard(0)).0 > ANCHORS_KEPT);

    // The main shard anchors all that it was sent, and the shard hears nothing of that.
    run.world.network.heal();
    run.world.network.cut(&Committee::Main.members(), &committee(0).members(), Time::MAX);
    run.run_for(seconds(2))?;
    run.cut_power(&committee(0).members())?;
    run.cut_power(&[leader, followers[0]])?;
    run.finish()
}

/// A seal has no effect past a fixed number of unanchored blocks, whatever the setting says.
#[test]
fn a_setting_for_more_unanchored_blocks_than_the_rules_allow_stops_nothing() -> Check {
    let mut plan = Plan::quiet(1);
    (plan.settings.block.interval_ms, plan.settings.proof.cpu_ms) = (50, 10);
    (plan.settings.limits.unanchored_blocks, plan.settings.limits.unanchored_ms) = (1000, 600_000);
    plan.setup.limits = Limits { block_operations: 40, block_bytes: 1 << 20, bundle_receipts: 1 };
    let mut run = Run::started(plan)?;
    let leader = run.leader(committee(0))?;
    run.world.network.separate(&Committee::Main.members(), &Committee::Main.members(), Time::MAX);
    for _ in 0..600 {
        run.offer(leader, 0, 1)?;
        run.run_for(millis(100))?;
    }
    assert_eq!(run.count(Counter::BlocksOverflowed), 0, "its leader takes each seal for granted");
    run.finish()
}

/// The leader counts inputs and not the pieces around them, so many small pieces overflow a block.
fn a_block_that_is_sealed_by_overflowing_is_proved_though_no_entry_follows(mode: Mode) -> Check {
    let mut plan = mode.quiet(2);
    plan.setup.limits = Limits { block_operations: 1000, block_bytes: 8290, bundle_receipts: 1 };
    plan.settings.limits.unanchored_blocks = 1;
    plan.settings.block.interval_ms = 5000;
    let mut run = Run::started(plan)?;
    run.pay(0, 2)?;
    (0..5).try_for_each(|_| run.pay(1, 0).map(drop))?;
    run.wait_for(|run| run.clients.unfinished().next().map(|it| format!("{it:?}")))?;

    let leader = run.leader(committee(0))?;
    while run.count(Counter::BlocksOverflowed) == 0 {
        assert_eq!(refusal(&run.offer(leader, 0, 2)?), None);
    }
    run.finish()
}

fn orders_that_would_fill_a_block_to_the_byte_leave_room_for_their_piece(mode: Mode) -> Check {
    let order = |run: &mut Run| run.clients.wallets.pay(account(0), account(1), 1);
    let mut plan = mode.quiet(1);
    let order_bytes = order(&mut Run::started(mode.quiet(1))?).1.as_ref().size().bytes;
    (plan.setup.limits.block_bytes, plan.setup.limits.bundle_receipts) = (100 * order_bytes, 1);
    let mut run = Run::started(plan)?;
    let leader = run.leader(committee(0))?;
    for _ in 0..100 {
        let payment = order(&mut run);
        run.world.ask(leader, Request::Submit(payment.1.clone()));
        run.clients.submit(run.world.now + seconds(1), payment);
    }
    run.calm()?;
    assert_eq!((run.count(Counter::PiecesTooLarge), run.seen(Path::AnswersUnknown)), (0, 0));
    run.finish()
}

in_both_modes!(
    while_proving_lags_the_open_block_grows_and_then_payments_are_refused,
    payments_are_refused_when_the_provers_are_starved_but_not_for_a_bad_machine_or_two,
    two_provers_that_are_starved_at_once_cost_no_payment_until_the_rest_are_too,
    payments_to_a_flooded_merchant_are_declined_and_hold_up_no_others,
    a_stopped_main_shard_delays_finality_and_then_stops_writes,
    a_follower_that_is_swamped_by_pieces_which_nobody_waits_for_applies_them,
    more_unanchored_blocks_than_the_main_shard_keeps_anchors_for_all_become_final,
    a_block_that_is_sealed_by_overflowing_is_proved_though_no_entry_follows,
    orders_that_would_fill_a_block_to_the_byte_leave_room_for_their_piece,
);
