//! Questions that queue for a slow disk. The oracle requires an answer to each within 15 seconds.

use kedge_ledger::{Height, NodeId, testing::account};
use kedge_service::{Query, Reply, Request};

use super::{Check, Plan, Run, committee, millis, seconds};

fn past_balance() -> Request {
    Request::Query(Query::AccountsAt { height: Height(1), accounts: vec![account(0)] })
}

/// Leaves room in the queue for a few more, which would have to wait for half a minute.
fn swamp(run: &mut Run, node: NodeId) -> Check {
    run.world.machine(node).disk_delay = millis(200);
    for _ in 0..250 {
        run.world.ask(node, past_balance());
    }
    run.run_for(millis(100))
}

#[test]
fn a_member_with_a_slow_disk_answers_a_question_about_the_past_in_time() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.pay(0, 1)?;
    run.run_for(seconds(3))?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    swamp(&mut run, node)?;
    run.world.ask(node, past_balance());
    run.run_for(seconds(15) + millis(1))?;
    assert!(matches!(run.call(node, past_balance())?, Some(Ok(Reply::Standings(_)))));
    run.finish()
}

/// A refusal would say that none of its orders has been applied.
#[test]
fn a_repeated_submission_is_not_refused_though_it_waits_in_vain_for_a_slow_disk() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let leader = run.leader(committee(0))?;
    let old = Request::Submit(run.clients.wallets.pay(account(1), account(2), 5).1);
    run.insist(leader, old.clone())?;
    for _ in 0..20 {
        run.pay(0, 0)?;
        run.run_for(millis(500))?;
    }
    swamp(&mut run, leader)?;
    let asked_at = run.world.now;
    let response = run.call(leader, old)?;
    assert!(matches!(response, Some(Ok(Reply::Orders(_)))), "{response:?}");
    assert!((seconds(4)..seconds(6)).contains(&(run.world.now - asked_at)));
    run.finish()
}
