//! A block that no member has costs its own records, and no others.

use kedge_ledger::{AccountId, Epoch};
use kedge_service::Cursor;

use super::*;

/// Removes the second file of every archive, with blocks 5 to 8, and every index.
fn lose_a_file(run: &mut Run, members: &[NodeId]) -> Check {
    members.iter().try_for_each(|&node| run.world.stop(node, Stop::Crash))?;
    for &node in members {
        let machine = run.world.machine(node);
        machine.disk.remove(&archive_files(&machine.disk)[1]).unwrap();
        machine.index = Default::default();
    }
    members.iter().try_for_each(|&node| run.world.start(node))
}

fn statement(account: AccountId, from: Cursor) -> Request {
    Request::Query(Query::Statement { account, from, limit: 100 })
}

fn outcome(payment: Recorded) -> Request {
    Request::Order(payment.record.order().expect("it is a payment").id())
}

fn heights(reply: &Reply) -> Vec<u64> {
    let Reply::Statement(page) = reply else { panic!("{reply:?} is no statement") };
    page.items.iter().map(|line| line.recorded.place.height.0).collect()
}

/// The oracle lets these members refuse the past, but they have no retention.
fn pruning_nothing() -> Plan {
    Plan { keepers: 0, ..forgetful(1000) }
}

#[test]
fn outcomes_and_statements_go_on_after_lost_blocks_and_say_what_is_missing() -> Check {
    let mut run = Run::started(pruning_nothing())?;
    let payments = make_blocks(&mut run, 20)?;
    run.calm()?;
    let members = committee(0).members();
    let at =
        |it| Request::Query(Query::AccountsAt { height: Height(it), accounts: vec![account(1)] });
    let truths: Check<Vec<_>> = (0..=20).map(|it| run.insist(members[0], at(it))).collect();
    lose_a_file(&mut run, &members)?;
    run.run_for(seconds(15))?;

    let rest = Cursor::at(Epoch(0), Height(9));
    for node in members {
        for &payment in &payments {
            let is_lost = (5..=8).contains(&payment.place.height.0);
            match run.call(node, outcome(payment))? {
                Some(Ok(Reply::Record(Some(it)))) => assert_eq!(it.place, payment.place),
                other => assert!(is_lost && refusal(&other) == Some(Refusal::NotKept), "{other:?}"),
            }
        }
        let first = run.insist(node, statement(account(1), Cursor::default()))?;
        assert_eq!(heights(&first), [1, 2, 3, 4]);
        let Reply::Statement(page) = first else { unreachable!("it has heights") };
        assert!(page.more);
        let spanning = run.call(node, statement(account(1), page.next))?;
        assert_eq!(refusal(&spanning), Some(Refusal::Pruned(rest)));
        assert_eq!(
            heights(&run.insist(node, statement(account(1), rest))?),
            Vec::from_iter(9..=20)
        );

        for (height, truth) in (0..).zip(truths.as_ref().unwrap()) {
            match run.call(node, at(height))? {
                Some(Ok(told)) => assert_eq!(format!("{told:?}"), format!("{truth:?}")),
                other => assert!((5..8).contains(&height), "at {height}: {other:?}"),
            }
        }
        let alarms = run.world.status(node).expect("it is up").alarms;
        assert!(alarms.iter().any(|it| it.contains("no member has records 5 to 8")), "{alarms:?}");
    }
    Ok(())
}

#[test]
fn blocks_that_only_a_dead_member_has_hold_up_no_others_and_return_with_it() -> Check {
    let mut run = Run::started(pruning_nothing())?;
    let payments = make_blocks(&mut run, 20)?;
    run.calm()?;
    let (leader, [dead, others @ ..]) = run.leader_and_followers(committee(0))?;
    run.world.stop(dead, Stop::Crash)?;
    run.run_for(seconds(10))?;
    lose_a_file(&mut run, &[leader, others[0], others[1], others[2]])?;
    run.run_for(seconds(20))?;
    assert!(matches!(run.call(leader, outcome(payments[10]))?, Some(Ok(Reply::Record(Some(_))))));
    assert_eq!(refusal(&run.call(leader, outcome(payments[5]))?), Some(Refusal::HistoryIncomplete));

    run.world.start(dead)?;
    run.calm()?;
    let whole = run.insist(leader, statement(account(1), Cursor::default()))?;
    assert_eq!(heights(&whole), Vec::from_iter(1..=20));
    run.world.keepers = 5;
    run.finish()
}
