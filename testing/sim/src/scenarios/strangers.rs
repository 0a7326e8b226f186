//! Batches that name payers of another shard, whose owners the leader cannot check.

use kedge_ledger::{
    Input, Nonce, Opening, Openings, Order, OrderId, Orders, check_inputs,
    testing::{account, shard, transfer},
};
use kedge_service::{Answer, Failure, Refusal, Reply, Request};

use super::{Check, Committee, Cue, Notice, Plan, Run, committee, refusal, ticket};
use crate::agenda::{millis, seconds};

impl Run {
    /// Cancellations of these payers' nonces, signed by the first payer's owner.
    fn cancellations(&self, ids: impl IntoIterator<Item = (u64, u64)>) -> Request {
        let cancel =
            |(payer, nonce)| Order::Cancel(OrderId { payer: account(payer), nonce: Nonce(nonce) });
        let fixture = &self.world.fixture;
        let input = fixture.orders(ids.into_iter().map(cancel));
        Request::Submit(check_inputs(&fixture.genesis, [input]).remove(0))
    }
}

#[test]
fn the_last_nonce_of_a_payer_on_another_shard_does_not_stop_the_leader() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let leader = run.leader(committee(0))?;
    let batch = run.cancellations([(2, 0), (1, u64::MAX)]);
    let Reply::Orders(answers) = run.insist(leader, batch)? else { panic!("those are no answers") };
    assert!(
        matches!(answers[..], [Answer::Recorded(_), Answer::Elsewhere(it)] if it.shard == shard(1))
    );
    run.run_for(seconds(2))?;
    run.finish()
}

/// Account 0 is on its way to shard 1, where the owner of account 1 keeps naming its first nonces.
/// None of those batches may be admitted before the adoption and then release the payer's nonces.
#[test]
fn a_stranger_cannot_make_the_leader_forget_the_nonces_of_a_payer_who_has_just_arrived() -> Check {
    const NONCES: u64 = 16;
    let mut run = Run::started(Plan::quiet(2))?;
    let leader = run.leader(committee(1))?;
    for member in committee(1).members() {
        run.world.machine(member).disk_delay = millis(10);
    }
    run.begin_move(1);

    let (mut strangers_nonce, mut nonce, mut asked) = (0, 0, Vec::new());
    let mut refusals = Vec::new();
    while nonce < NONCES {
        let named = (0..NONCES).map(|nonce| (0, nonce));
        let batch = run.cancellations([(1, strangers_nonce)].into_iter().chain(named));
        run.world.ask(leader, batch);
        asked.push(run.world.ask(leader, run.cancellations([(0, nonce)])));
        let wait = if nonce + 1 < NONCES { millis(2) } else { seconds(3) };
        let mut has_arrived = true;
        run.run_until(run.world.now + wait, |notice| {
            match notice {
                Notice::Response(id, response) if asked.contains(id) => match refusal(response) {
                    Some(Refusal::Elsewhere(_)) => has_arrived = false,
                    other => refusals.extend(other),
                },
                _ => {}
            }
            false
        })?;
        (strangers_nonce, nonce) = (strangers_nonce + 1, nonce + u64::from(has_arrived));
    }
    assert_eq!(refusals, []);
    run.finish()
}

/// Account 0 is on its way to shard 1, where its owner has another account. Each batch has the same
/// payment from account 0 between two orders of that one, so their places show which batch made it.
/// A rival sends the payment too, with a salt: ahead of each batch (0), or behind it (1).
fn pay_while_the_payer_arrives(disk_ms: u64, rival_at: Option<usize>) -> Check {
    const RESIDENT: u64 = 4097;
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, keys) = (run.leader(committee(1))?, &run.world.fixture.keys);
    let (owner, operator, payment) =
        (keys.owner(account(0)), keys.operator(), transfer(0, 0, 1, 1));
    let submit = |run: &Run, input| {
        Request::Submit(check_inputs(&run.world.fixture.genesis, [input]).remove(0))
    };
    let opening = Openings(vec![Opening { account: account(RESIDENT), owner: owner.public() }]);
    run.insist(leader, submit(&run, Input::Openings(run.world.fixture.sign(opening, &operator))))?;
    for member in committee(1).members() {
        run.world.machine(member).disk_delay = millis(disk_ms);
    }
    run.begin_move(1);

    let (mut asked, mut firsts, mut is_paid) = (Vec::new(), 0, false);
    let (mut is_miscalled, mut is_rival_first) = (false, false);
    for nonce in (0..).step_by(2) {
        let cancel = |it| Order::Cancel(OrderId { payer: account(RESIDENT), nonce: Nonce(it) });
        let mixed = Orders(vec![cancel(nonce), Order::Pay(payment), cancel(nonce + 1)]);
        let mut batches = vec![mixed];
        if let Some(at) = rival_at {
            batches.insert(at, Orders::salted(payment, [7; 16]));
        }
        for batch in batches {
            let request = submit(&run, Input::Orders(run.world.fixture.sign(batch, &owner)));
            asked.push(run.world.ask(leader, request));
        }
        let is_last = is_paid;
        run.run_until(run.world.now + if is_last { seconds(1) } else { millis(1) }, |notice| {
            if let Notice::Response(id, Some(Ok(Reply::Orders(answers)))) = notice
                && asked.contains(id)
            {
                if let [Answer::Recorded(before), Answer::Replayed(it), _] = answers[..] {
                    is_miscalled |= it.place >= before.place;
                }
                is_rival_first |= matches!(answers[..], [Answer::Recorded(_), _]);
                let answer = answers[answers.len() - 2];
                firsts += u32::from(matches!(answer, Answer::Recorded(_)));
                is_paid |= !matches!(answer, Answer::Elsewhere(_));
            }
            false
        })?;
        if is_last {
            break;
        }
    }
    assert!(!(is_miscalled && is_rival_first), "the salted batch is told that it paid");
    assert!(!is_miscalled, "the batch that paid is told of a replay");
    assert_eq!(firsts, 1);
    run.finish()
}

#[test]
fn an_order_whose_payer_is_just_arriving_is_not_called_a_replay_at_its_first_attempt() -> Check {
    [0, 3, 10].into_iter().try_for_each(|disk_ms| pay_while_the_payer_arrives(disk_ms, None))
}

#[test]
fn a_salted_batch_is_not_given_the_credit_for_an_order_whose_payer_was_just_arriving() -> Check {
    for rival_at in [0, 1] {
        for disk_ms in [10, 3, 0] {
            pay_while_the_payer_arrives(disk_ms, Some(rival_at))?;
        }
    }
    Ok(())
}

/// How many milliseconds a receipt and then a bucket take to reach shard 1, which is sent a batch in each.
/// Besides one of its own payers, the batches name `other`. All of them must be acknowledged.
fn arrivals_beside_a_stream(disk_ms: u64, other: u64) -> Check<Vec<u64>> {
    let mut run = Run::started(Plan::quiet(2))?;
    let leader = run.leader(committee(1))?;
    for member in committee(1).members() {
        run.world.machine(member).disk_delay = millis(disk_ms);
    }
    let sent = ticket(run.pay(2, 3)?);
    run.begin_move(1);

    let (mut unanswered, mut nonce, mut times) = (Vec::new(), 0, Vec::new());
    for probe in [Some(Request::Delivery(sent)), Some(run.cancellations([(0, 0)])), None] {
        let (mut probes, mut is_done) = (Vec::new(), false);
        while !is_done {
            assert!(nonce < 5000, "it does not arrive");
            if let Some(probe) = &probe {
                unanswered.push(run.world.ask(leader, run.cancellations([(1, nonce), (other, 0)])));
                probes.push(run.world.ask(leader, probe.clone()));
            }
            run.run_until(run.world.now + millis(1), |notice| {
                if let Notice::Response(id, Some(Ok(reply))) = notice {
                    unanswered.retain(|it| it != id);
                    is_done |= probes.contains(id) && !matches!(reply, Reply::Record(None));
                }
                false
            })?;
            is_done |= probe.is_none() && unanswered.is_empty();
            nonce += 1;
        }
        times.extend(probe.map(|_| nonce));
    }
    run.finish().map(|()| times)
}

#[test]
fn a_stream_of_batches_with_strangers_holds_up_neither_receipts_nor_buckets_nor_itself() -> Check {
    for disk_ms in [0, 10] {
        let usual = arrivals_beside_a_stream(disk_ms, 1)?;
        let mixed = arrivals_beside_a_stream(disk_ms, 2)?;
        let is_in_time = mixed.iter().zip(&usual).all(|(mixed, usual)| *mixed < usual + 40);
        assert!(is_in_time, "they took {mixed:?} ms, and {usual:?} with no strangers");
    }
    Ok(())
}

/// The leader is cut off just as the adoption reaches it, so that it is proposed and never committed.
#[test]
fn a_batch_that_waits_for_an_adoption_is_refused_when_the_lead_is_lost() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, followers) = run.leader_and_followers(committee(1))?;
    run.begin_move(1);
    run.await_cue(Cue::Anchor, &Committee::Main.members())?;
    run.await_cue(Cue::Delivery, &[leader])?;
    // The adoption is proposed once the source has told its time, and must not commit.
    let end = run.world.now + seconds(1);
    let credits = |run: &Run| Some(run.world.status(leader)?.gauges.get("block.credits")?.used);
    while credits(&run) == Some(0) {
        assert!(run.world.now < end, "the adoption is not proposed");
        run.run_for(millis(1) / 10)?;
    }
    run.world.network.separate(&[leader], &followers, run.world.now + seconds(5));
    run.run_for(millis(20))?;

    let batch = run.cancellations([(1, 0), (2, 0)]);
    let asked = run.world.ask(leader, batch.clone());
    let is_answer = |it: &Notice| matches!(it, Notice::Response(id, _) if *id == asked);
    let answer = run.run_until(run.world.now + seconds(5), is_answer)?;
    assert!(matches!(answer, Some(Notice::Response(_, Some(Err(Failure::Refused(_)))))));

    assert_eq!(run.await_epoch(1, 1)?, 1);
    let leader = run.leader(committee(1))?;
    let Reply::Orders(answers) = run.insist(leader, batch)? else { panic!("those are no answers") };
    assert!(matches!(answers[..], [Answer::Recorded(_), Answer::Elsewhere(_)]));
    run.finish()
}
