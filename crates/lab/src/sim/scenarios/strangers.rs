//! Batches that name payers of another shard, whose owners the leader cannot check.

use kedge_ledger::{
    Nonce, Order, OrderId, check_inputs,
    testing::{account, shard},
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
