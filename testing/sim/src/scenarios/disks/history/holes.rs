//! A block that no member has costs its own records, and no others.

use kedge_ledger::{AccountId, Epoch, Nonce, OrderId};
use kedge_service::Cursor;

use super::*;

/// Removes one file of each archive, and each index. The second file has blocks 5 to 8.
fn lose_a_file(run: &mut Run, members: &[NodeId], nth: usize) -> Check {
    lose_files(run, members, &[nth])
}

fn lose_files(run: &mut Run, members: &[NodeId], nths: &[usize]) -> Check {
    members.iter().try_for_each(|&node| run.world.stop(node, Stop::Crash))?;
    for &node in members {
        let machine = run.world.machine(node);
        let names = archive_files(&machine.disk);
        nths.iter().for_each(|&nth| machine.disk.remove(&names[nth]).unwrap());
        machine.lose_index();
    }
    members.iter().try_for_each(|&node| run.world.start(node))
}

fn statement(account: AccountId, from: Cursor) -> Request {
    Request::Query(Query::Statement { account, from, limit: 100, selection: Default::default() })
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
    let old_disk = run.world.machine(members[0]).disk.fork();
    lose_a_file(&mut run, &members, 1)?;
    run.run_for(seconds(15))?;
    for node in members {
        let told = run.call(node, outcome(payments[5]))?;
        assert_eq!(refusal(&told), Some(Refusal::HistoryIncomplete));
        let alarms = run.world.status(node).expect("it is up").alarms;
        assert!(alarms.iter().any(|it| it.contains("no member has records 5 to 8")), "{alarms:?}");
    }
    run.accept_loss(committee(0), 5, 8)?;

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
        assert!(run.world.is_healthy(node));
    }

    // The operator finds an old disk, and does what the runbook says.
    run.world.stop(members[2], Stop::Crash)?;
    let (name, size_bytes) = old_disk.sizes().swap_remove(1);
    let mut bytes = vec![0; size_bytes as usize];
    old_disk.open(&name).unwrap().read_at(0, &mut bytes).unwrap();
    run.world.machine(members[2]).disk.create(&name).unwrap().write_at(0, &bytes).unwrap();
    run.world.start(members[2])?;
    // Health does not wait for what is written off, so the others get time to ask for it again.
    run.run_for(seconds(3))?;
    run.world.keepers = members.len();
    run.finish()
}

/// No member finds its second file while it is asked about a payment there. Then all files are back.
fn mislay_a_file_everywhere() -> Check<(Run, Recorded)> {
    let mut run = Run::started(pruning_nothing())?;
    let payment = make_blocks(&mut run, 40)?[5];
    run.calm()?;
    let members = committee(0).members();
    // That closes their files.
    for node in members {
        run.world.stop(node, Stop::Crash)?;
        run.world.start(node)?;
        run.calm()?;
    }
    let name = archive_files(&run.world.machine(members[0]).disk).remove(1);
    members.iter().for_each(|&it| run.world.machine(it).disk.rename(&name, "away").unwrap());
    members.iter().try_for_each(|&it| run.call(it, outcome(payment)).map(drop))?;
    members.iter().for_each(|&it| run.world.machine(it).disk.rename("away", &name).unwrap());
    run.run_for(seconds(60))?;
    Ok((run, payment))
}

#[test]
fn a_file_that_nobody_found_for_a_moment_is_read_again() {
    let (mut run, payment) = mislay_a_file_everywhere().unwrap();
    let told = run.call(committee(0).members()[0], outcome(payment)).unwrap();
    let is_denied = refusal(&told) == Some(Refusal::NotKept);
    assert!(!is_denied, "a block that five disks have is said to be lost");
    assert!(matches!(told, Some(Ok(Reply::Record(Some(_))))), "{told:?}");
}

#[test]
fn one_restart_brings_back_a_file_that_nobody_found_for_a_moment() -> Check {
    let (mut run, payment) = mislay_a_file_everywhere()?;
    let members = committee(0).members();
    run.world.stop(members[0], Stop::Crash)?;
    run.world.start(members[0])?;
    run.calm()?;
    for node in members {
        assert!(matches!(run.insist(node, outcome(payment))?, Reply::Record(Some(_))));
    }
    run.world.keepers = members.len();
    run.finish()
}

#[test]
fn whichever_file_is_lost_no_answer_about_an_account_that_moves_is_wrong() -> Check {
    (0..10).try_for_each(|nth| ask_about_a_mover_without(&[nth]))
}

#[test]
fn no_answer_about_an_account_that_moves_is_wrong_when_several_files_are_lost() -> Check {
    let pairs = (0..8).flat_map(|first| (first + 2..10).map(move |second| vec![first, second]));
    let mut losses = pairs.chain([vec![0, 2, 4, 6, 8], vec![1, 3, 5, 7, 9], vec![1, 4, 7]]);
    losses.try_for_each(|nths| ask_about_a_mover_without(&nths))
}

/// The account leaves shard 0 and comes back, twice. An answer must be the one that was given before
/// the loss, or else a refusal that says so. A statement may end sooner, if it says that there is more.
fn ask_about_a_mover_without(nths: &[usize]) -> Check {
    let mut plan = Plan { keepers: 0, ..Plan::quiet(2) };
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.store.archive_segment_heights = 2;
    let (mut run, id) = (Run::started(plan)?, account(0));
    let mut questions = Vec::new();
    for home in [1, 0, 1, 0, 0, 0, 0] {
        for _ in 0..3 {
            let nonce = Nonce(questions.len() as u64);
            questions.push(Request::Query(Query::Taken(OrderId { payer: id, nonce })));
            let payment = run.clients.wallets.pay(id, account(2), 1);
            run.clients.submit(run.world.now, payment);
            run.run_for(millis(500))?;
        }
        if run.clients.home_of(id.bucket()).shard != shard(home) {
            run.clients.move_buckets(&run.world, &[id.bucket()], shard(home));
        }
        run.run_for(seconds(5))?;
    }
    (0..12).try_for_each(|_| run.pay(2, 4).and_then(|_| run.run_for(millis(500))))?;
    for height in (0..=run.world.oracle.final_height(shard(0)).0).map(Height) {
        questions.push(Request::Query(Query::AccountsAt { height, accounts: vec![id] }));
        questions.push(Request::Query(Query::Map(Some(height))));
        questions.extend([0, 2, 4].map(|it| statement(id, Cursor::at(Epoch(it), height))));
    }
    questions.extend((0..5).map(|it| Request::Query(Query::Departure(id.bucket(), Epoch(it)))));
    let node = committee(0).members()[0];
    let truths: Check<Vec<_>> = questions.iter().map(|it| run.call(node, it.clone())).collect();

    lose_files(&mut run, &committee(0).members(), nths)?;
    run.run_for(seconds(10))?;
    run.accept_loss(committee(0), 1, 20)?;
    for (question, truth) in questions.into_iter().zip(truths?) {
        let told = run.call(node, question.clone())?;
        let is_right = match (&told, &truth) {
            (Some(Ok(told @ Reply::Statement(page))), Some(Ok(truth))) if page.more => {
                let is_before = |it: &u64| {
                    page.next.place == Place::default() || *it < page.next.place.height.0
                };
                heights(told) == Vec::from_iter(heights(truth).into_iter().filter(is_before))
            }
            _ => format!("{told:?}") == format!("{truth:?}"),
        };
        let says_so = matches!(refusal(&told), Some(Refusal::Pruned(_)));
        assert!(
            is_right || says_so,
            "without files {nths:?}, {question:?} gets {told:?}, not {truth:?}"
        );
    }
    let recent = Cursor::at(Epoch(4), Height(2 * nths[nths.len() - 1] as u64 + 3));
    assert_eq!(refusal(&run.call(node, statement(id, recent))?), None, "without files {nths:?}");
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
    lose_a_file(&mut run, &[leader, others[0], others[1], others[2]], 1)?;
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

/// The account arrives in blocks that only a dead member has. That member comes back, and the others
/// have the blocks for a while before their indexes do.
#[test]
fn a_statement_leaves_out_no_line_while_the_blocks_of_its_beginning_return() -> Check {
    let mut plan = Plan { keepers: 0, ..Plan::quiet(2) };
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.store.archive_segment_heights = 8;
    let (mut run, id) = (Run::started(plan)?, account(1));
    run.clients.move_buckets(&run.world, &[id.bucket()], shard(0));
    run.run_for(seconds(5))?;
    make_blocks(&mut run, 20)?;
    run.calm()?;
    let (leader, [dead, others @ ..]) = run.leader_and_followers(committee(0))?;
    let question = statement(id, Cursor::at(Epoch(1), Height(0)));
    let truth = heights(&run.insist(leader, question.clone())?);
    run.world.stop(dead, Stop::Crash)?;
    lose_a_file(&mut run, &[leader, others[0], others[1], others[2]], 0)?;
    run.run_for(seconds(20))?;

    run.world.start(dead)?;
    for _ in 0..100 {
        if let Some(Ok(told)) = run.call(leader, question.clone())? {
            assert_eq!(heights(&told), truth);
        }
        run.run_for(millis(50))?;
    }
    assert_eq!(heights(&run.insist(leader, question)?), truth);
    Ok(())
}
