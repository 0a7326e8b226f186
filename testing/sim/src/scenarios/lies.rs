//! Members and verifiers that lie.

mod lasting;

use std::time::Duration;

use kedge_host::Event;
use kedge_ledger::{
    Account, Amount, BucketSummary, Epoch, Finding, HandOver, Hash, NodeId, Parcel, PublicKey,
    SEATS, Seat, Verdict, VerifierId,
    testing::{Fixture, account, shard},
};
use kedge_service::Counter;
use kedge_wire::{Moving, ToShard};

use super::{Check, Committee, Cue, Mode, Plan, Run, committee, in_both_modes, ticket};
use crate::{
    agenda::{millis, seconds},
    coverage::Injected,
    liars::Lie,
};

fn all_lie(run: &mut Run, committee: Committee, lie: Lie) {
    run.world.liars.lies.extend(committee.members().map(|member| (member, lie)));
}

fn a_bad_proof_is_rejected_reported_and_redone_by_another_member(mode: Mode) -> Check {
    let mut run = mode.primed(2)?;
    all_lie(&mut run, committee(0), Lie::Proof);
    let sent = ticket(run.pay(0, 1)?);
    let cheat = run.await_cue(Cue::Proof, &committee(0).members())?;
    run.world.liars.lies.retain(|&(liar, _)| liar == cheat);

    assert_ne!(run.await_cue(Cue::Candidate, &committee(0).members())?, cheat);
    run.await_arrival(sent)?;
    for member in committee(0).members() {
        assert!(run.world.status(member).is_some_and(|it| it.alarms[0].contains("rejected")));
    }
    run.finish()
}

fn nothing_is_anchored_for_cheating_provers_with_one_verifier_on_their_side(mode: Mode) -> Check {
    for lie in [Lie::Proof, Lie::Candidate] {
        let mut run = mode.primed(1)?;
        all_lie(&mut run, committee(0), lie);
        let accomplice = NodeId::of_verifier(run.world.liars.verifier);
        run.world.liars.lies.insert((accomplice, Lie::Verdict));
        run.pay(0, 1)?;
        run.run_for(seconds(10))?;

        assert_eq!(run.world.oracle.final_height(shard(0)), mode.primers());
        run.finish()?;
    }
    Ok(())
}

fn one_verifier_that_rejects_good_proofs_stops_nothing(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(2))?;
    let liar = NodeId::of_verifier(run.world.liars.verifier);
    run.world.liars.lies.insert((liar, Lie::Verdict));
    run.run_loaded(seconds(4))?;
    run.wait_for(|run| run.unfinished())?;
    assert!(run.count(Counter::ProofsRejected) > 0);
    run.finish()
}

/// A liar need not wait to be asked, and any member can get rejections by sending a bad proof.
fn rejections_that_are_unasked_or_second_hand_stop_nothing(mode: Mode) -> Check {
    let mut run = mode.primed(2)?;
    let (liar, Fixture { genesis, keys, .. }) = (run.world.liars.verifier, &run.world.fixture);
    let finding = Finding { header: Hash::EMPTY, accepted: false };
    let rejections = Vec::from_iter(VerifierId::first(SEATS).map(|id| {
        let from = if id == liar { NodeId::of_verifier(id) } else { committee(1).members()[0] };
        (from, Verdict::new(genesis.id(), finding, id, &keys.verifier(id)))
    }));
    let height = run.pay(0, 1)?.place.height;
    let end = run.world.now + seconds(10);
    while run.world.oracle.final_height(shard(0)) < height {
        assert!(run.world.now < end, "the payment is never final");
        for prover in Seat::ALL {
            for &(from, verdict) in &rejections {
                let message = ToShard::Verdict { height, prover, verdict }.into();
                run.world.tell(NodeId::Shard(shard(0), prover), Event::Message { from, message });
            }
        }
        run.run_for(Duration::from_micros(200))?;
    }
    run.finish()
}

/// The first parcel of a hand-over that never was.
fn invented(slots: impl Iterator<Item = u32>) -> Parcel {
    let summary = BucketSummary { root: Hash([1; 32]), total: Amount(0) };
    let hand_over = HandOver { bucket: account(0).bucket(), epoch: Epoch(1), summary };
    let accounts = slots.map(|slot| (slot, Account::new(PublicKey([1; 32]), Amount(0)))).collect();
    Parcel { hand_over, first: 0, accounts, is_last: false }
}

impl Run {
    fn invent(&mut self, (from, victim): (NodeId, NodeId), parcel: Parcel) -> Check {
        for lie in [Moving::Offer(vec![parcel.hand_over]), Moving::Accounts(vec![parcel])] {
            self.world.tell(victim, Event::Message { from, message: ToShard::Moving(lie).into() });
            self.run_for(millis(50))?;
        }
        Ok(())
    }
}

/// Each account is on a page of its own, which is the most memory for the fewest bytes.
#[test]
fn accounts_that_a_liar_invents_without_end_take_bounded_room_and_block_no_move() -> Check {
    const PARCEL_SLOTS: u32 = 16 * 128;
    let mut plan = Plan::quiet(2);
    plan.settings.limits.staged_accounts = (3 * PARCEL_SLOTS).into();
    let mut run = Run::started(plan)?;
    let (_, [from, ..]) = run.leader_and_followers(committee(0))?;
    let victim = run.leader(committee(1))?;
    run.world.network.separate(&[from], &[victim], run.world.now + seconds(2));

    let (mut most, mut last) = (0, 0);
    for first in (0..10).map(|nth| nth * PARCEL_SLOTS) {
        let slots = (first..first + PARCEL_SLOTS).skip(127).step_by(128);
        run.invent((from, victim), Parcel { first, ..invented(slots) })?;
        let gauges = run.world.status(victim).expect("it is up").gauges;
        last = gauges.get("limits.staged_accounts").expect("it leads").used;
        most = most.max(last);
    }
    assert_eq!(last, 0, "what overflowed is dropped");
    assert_eq!((most, run.count(Counter::StagingsOverflowed)), ((3 * PARCEL_SLOTS).into(), 1));

    run.begin_move(1);
    assert_eq!(run.await_epoch(1, 1)?, 1);
    run.finish()
}

/// Each parcel is found out as it is applied, so what is staged never changes.
#[test]
fn parcels_that_come_to_nothing_do_not_pile_up_in_the_log_of_an_idle_shard() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1500;
    let mut run = Run::started(plan)?;
    let (_, [from, ..]) = run.leader_and_followers(committee(0))?;
    let (victim, [follower, ..]) = run.leader_and_followers(committee(1))?;
    run.pay(1, 3)?;
    run.world.network.separate(&[from], &[victim], run.world.now + seconds(100));
    for _ in 0..1000 {
        run.invent((from, victim), Parcel { is_last: true, ..invented(0..1) })?;
    }

    run.restart_empty(follower)?;
    run.wait_for(|run| (!run.world.is_healthy(follower)).then(|| "it is not back".into()))?;
    let [sent, replayed] = [victim, follower].map(|node| {
        run.world.status(node).expect("it is up").counters.get(Counter::BucketsSpoiled)
    });
    assert!(sent > 400 && replayed < 200, "{replayed} of {sent} are still in the log");
    run.finish()
}

fn a_false_anchor_makes_nothing_final(mode: Mode) -> Check {
    let mut run = mode.primed(2)?;
    all_lie(&mut run, Committee::Main, Lie::Anchor);
    let sent = ticket(run.pay(0, 1)?);
    run.run_for(seconds(3))?;

    assert!(run.world.faults.get(Injected::ForgedAnchor) > 0);
    assert_eq!(run.world.oracle.final_height(shard(0)), mode.primers());
    assert!(!run.has_arrived(sent)?);
    run.finish()
}

fn forged_and_repeated_bundles_credit_nothing_but_what_was_sent(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(2))?;
    all_lie(&mut run, committee(0), Lie::Bundle);
    run.world.network.weather.duplicate_percent = 50;
    run.run_loaded(seconds(5))?;
    assert!(run.count(Counter::BundlesRefused) > 0);
    run.finish()
}

in_both_modes!(
    a_bad_proof_is_rejected_reported_and_redone_by_another_member,
    nothing_is_anchored_for_cheating_provers_with_one_verifier_on_their_side,
    one_verifier_that_rejects_good_proofs_stops_nothing,
    rejections_that_are_unasked_or_second_hand_stop_nothing,
    a_false_anchor_makes_nothing_final,
    forged_and_repeated_bundles_credit_nothing_but_what_was_sent,
);
