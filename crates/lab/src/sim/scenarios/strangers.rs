//! Batches that name payers of another shard, whose owners the leader cannot check.

use kedge_ledger::{
    Input, Nonce, Opening, Openings, Order, OrderId, Orders, check_inputs,
    testing::{account, shard, transfer},
};
use kedge_service::{Answer, Refusal, Reply, Request};

use super::{Check, Notice, Plan, Run, committee, refusal};
use crate::sim::agenda::{millis, seconds};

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
/// Some of those batches are admitted before the adoption, and acknowledged after it.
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
/// A rival sends the payment too, with a salt.
fn pay_while_the_payer_arrives(disk_ms: u64, has_rival: bool) -> Check {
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
    for nonce in (0..).step_by(2) {
        let cancel = |it| Order::Cancel(OrderId { payer: account(RESIDENT), nonce: Nonce(it) });
        let mixed = Orders(vec![cancel(nonce), Order::Pay(payment), cancel(nonce + 1)]);
        for batch in [mixed].into_iter().chain(has_rival.then(|| Orders::salted(payment, [7; 16])))
        {
            let request = submit(&run, Input::Orders(run.world.fixture.sign(batch, &owner)));
            asked.push(run.world.ask(leader, request));
        }
        let is_last = is_paid;
        run.run_until(run.world.now + if is_last { seconds(1) } else { millis(1) }, |notice| {
            if let Notice::Response(id, Some(Ok(Reply::Orders(answers)))) = notice
                && asked.contains(id)
            {
                if let [Answer::Recorded(before), Answer::Replayed(it), _] = answers[..] {
                    assert!(it.place < before.place, "the batch that paid is told of a replay");
                }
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
    assert_eq!(firsts, 1);
    run.finish()
}

#[test]
fn an_order_whose_payer_is_just_arriving_is_not_called_a_replay_at_its_first_attempt() -> Check {
    [0, 3, 10].into_iter().try_for_each(|disk_ms| pay_while_the_payer_arrives(disk_ms, false))
}

#[test]
fn a_salted_batch_is_not_given_the_credit_for_an_order_whose_payer_was_just_arriving() -> Check {
    [0, 3, 10].into_iter().try_for_each(|disk_ms| pay_while_the_payer_arrives(disk_ms, true))
}
