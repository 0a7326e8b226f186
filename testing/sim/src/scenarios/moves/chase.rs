//! A receipt that follows its bucket to and fro, while the proofs of shard 0 are slow.

use std::time::Duration;

use kedge_ledger::{AccountId, Delivery, Epoch, Record, Ticket, testing::shard};
use kedge_service::{Reply, Request};

use super::{BUCKET, Check, Committee, Plan, Run, committee, millis, seconds, ticket};
use crate::run::PATIENCE;

const SLOW_PROOF: Duration = seconds(3);

impl Run {
    /// What became of a receipt, if it has arrived.
    fn delivery(&mut self, ticket: Ticket) -> Check<Option<Delivery>> {
        let leader = self.leader(committee(ticket.destination.get()))?;
        Ok(match self.insist(leader, Request::Delivery(ticket))? {
            Reply::Record(Some(it)) if let Record::Received(.., how) = it.record => Some(how),
            _ => None,
        })
    }
}

/// How long a payment takes whose payee's bucket left shard 0 shortly before it. The bucket is sent
/// back as soon as it arrives, until it has moved `moves` times or the payment is credited.
fn delay_behind(moves: u64) -> Check<Duration> {
    let plan = Plan::quiet(3);
    let percent = SLOW_PROOF.as_millis() as u32 * 100 / plan.settings.proof.cpu_ms;
    let mut run = Run::started(plan)?;
    for node in committee(0).members() {
        run.world.machine(node).proof_percent = percent;
    }
    run.begin_move(1);
    // Each move uses up a little of the bucket's lead, so it gets nearly a whole proof.
    run.run_for(millis(2500))?;

    let (start, mut ordered) = (run.world.now, 1);
    let mut receipt = ticket(run.pay(2, 0)?);
    assert_eq!(receipt.destination, shard(0), "the payer's shard has heard of the move");
    loop {
        match run.delivery(receipt)? {
            Some(Delivery::Credited) => break,
            Some(Delivery::Forwarded(onward)) => receipt = onward,
            other => assert_eq!(other, None),
        }
        let has_arrived = run.home_by(ordered % 2)?.epoch == Epoch(ordered);
        if ordered < moves && has_arrived && run.clients.home_of(BUCKET).epoch == Epoch(ordered) {
            ordered += 1;
            run.begin_move(ordered % 2);
        }
        assert!(run.world.now < start + PATIENCE, "the payment is never credited");
        run.run_for(millis(20))?;
    }
    let delay = run.world.now - start;
    run.finish().map(|()| delay)
}

/// PR6. The delay must level off, by the measure that the check of B22 uses.
#[test]
fn a_credit_waits_no_longer_for_slow_proofs_the_more_often_its_bucket_moves() {
    let [one, some, many] = [1, 5, 11].map(|moves| delay_behind(moves).expect("the oracle agrees"));
    assert!(one < 2 * SLOW_PROOF, "a single move costs {one:?}");
    assert!(
        many <= one.max(some) * 5 / 4 + seconds(2),
        "the delay grows with the number of moves: {one:?}, {some:?}, {many:?}"
    );
}

/// How long a payment from shard 0 to nobody takes to come back, if its payer's bucket `moves` meanwhile.
fn delay_of_return(moves: bool) -> Check<Duration> {
    let plan = Plan::quiet(3);
    let percent = 2 * SLOW_PROOF.as_millis() as u32 * 100 / plan.settings.proof.cpu_ms;
    let mut run = Run::started(plan)?;
    for node in committee(0).members() {
        run.world.machine(node).proof_percent = percent;
    }
    let start = run.world.now;
    let mut receipt = ticket(run.pay(0, 1001)?);
    if moves {
        run.run_for(seconds(1))?;
        run.begin_move(1);
    }
    let mut waits = 1;
    loop {
        match run.delivery(receipt)? {
            Some(Delivery::Forwarded(onward) | Delivery::Returned(onward)) => {
                waits += u32::from(onward.source == shard(0));
                receipt = onward;
            }
            Some(_) => break,
            None => run.run_for(millis(20))?,
        }
        assert!(run.world.now < start + PATIENCE, "the payment never comes back");
    }
    assert_eq!(receipt.destination, shard(moves.into()), "it did not end at its payer's home");
    let delay = run.world.now - start;
    // A delay with any other cause must not pass for the known one.
    let explained = 2 * SLOW_PROOF * waits.min(2) + seconds(2);
    assert!(delay < explained, "it took {delay:?}, and left the slow shard {waits} times");
    run.finish().map(|()| delay)
}

/// PR12. The check of B22 takes that for growth, if only its last third has such a payment.
#[test]
#[should_panic(expected = "it waited for the slow shard twice")]
fn a_return_whose_payer_has_moved_takes_about_as_long_as_any_other() {
    let [stays, moves] = [false, true].map(|it| delay_of_return(it).expect("the oracle agrees"));
    let is_level = moves < stays * 5 / 4 + seconds(2);
    assert!(is_level, "it waited for the slow shard twice: {moves:?}, against {stays:?}");
}

/// The destination is cut off from the main shard, so it can adopt but not have that anchored.
#[test]
fn a_bucket_stays_in_use_until_its_adoption_is_final_and_then_moves_though_a_shard_is_down() -> Check
{
    let mut run = Run::started(Plan::quiet(3))?;
    let (destination, main) = (committee(1).members(), Committee::Main.members());
    run.world.network.separate(&destination, &main, run.world.now + seconds(5));
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    run.run_for(seconds(1))?;
    run.cut_power(&committee(0).members())?;

    run.begin_move(2);
    run.run_for(seconds(2))?;
    let leader = run.leader(committee(1))?;
    let answer = run.call(leader, Request::Account(AccountId::TREASURY))?;
    assert!(matches!(answer, Some(Ok(Reply::Account(Some(_))))), "{answer:?}");
    assert_eq!(run.await_epoch(2, 2)?, 2);
    run.finish()
}
