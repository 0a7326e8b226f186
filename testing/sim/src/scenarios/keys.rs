//! Ways to pay a key twice that the tellers' storms seldom reach. Account 0 pays, and is its own lane.

use kedge_ledger::{
    Clause, Digest, Input, KeyedRequest, Level, Loss, MAJORITY, NodeId, Nonce, OrderId, Step,
    Timestamp, Unused, check_inputs,
    testing::{account, key, leg},
};
use kedge_service::{
    BatchAnswer, Catalog, CatalogReply, Fate, KeyLookup, KeyStatus, Refusal, Reply, Request,
};
use kedge_store::Disk;

use super::{Check, Plan, Run, committee, refusal};
use crate::{
    agenda::{millis, seconds},
    plan::Growth,
    world::Stop,
};

fn lookup() -> Request {
    Request::Keys(KeyLookup { keys: vec![(key(0, "rent"), None)], fresh: false })
}

impl Run {
    /// Looks the key up at `leader`, and signs its payment.
    fn sign_rent(&mut self, leader: NodeId) -> Check<Input> {
        self.sign_step(leader, Step::Pay(leg(0, 2, 5)))
    }

    fn sign_step(&mut self, leader: NodeId, step: Step) -> Check<Input> {
        let Reply::Keys(report) = self.insist(leader, lookup())? else { panic!("it is no report") };
        let lane = OrderId { payer: account(0), nonce: Nonce(0) };
        Ok(self.world.fixture.batch(
            lane,
            report.seen,
            [KeyedRequest::new(key(0, "rent"), Digest::default(), [step])],
        ))
    }

    fn fate_of(&mut self, leader: NodeId, batch: Input) -> Check<Fate> {
        let checked = check_inputs(&self.world.fixture.genesis, [batch]).remove(0);
        match self.insist(leader, Request::Submit(checked))? {
            Reply::Batch(BatchAnswer { ran: Some(mut ran), .. }) => Ok(ran.fates.remove(0)),
            other => panic!("the batch does not run: {other:?}"),
        }
    }
}

#[test]
fn a_member_that_lacks_a_keys_block_refuses_to_look_it_up() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 2000;
    let mut run = Run::started(plan)?;
    let (leader, [emptied, ..]) = run.leader_and_followers(committee(0))?;
    let batch = run.sign_rent(leader)?;
    let Fate::Used { row, .. } = run.fate_of(leader, batch)? else { panic!("it is not paid") };
    for _ in 0..30 {
        run.pay(1, 2)?;
        run.run_for(millis(500))?;
    }

    run.restart_empty(emptied)?;
    let (end, mut has_refused) = (run.world.now + seconds(30), false);
    loop {
        let response = run.call(emptied, lookup())?;
        has_refused |= refusal(&response) == Some(Refusal::HistoryIncomplete);
        if let Some(Ok(Reply::Keys(report))) = response
            && report.seen.height >= row.place.height
        {
            assert_eq!(report.keys, [KeyStatus::Used(row)]);
            break;
        }
        assert!(run.world.now < end, "{emptied} never finds the key");
        run.run_for(millis(2))?;
    }
    assert!(has_refused, "its history never had a hole");
    run.finish()
}

#[test]
fn a_lookup_is_worthless_once_its_bucket_has_been_away() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let leader = run.leader(committee(0))?;
    let batch = run.sign_rent(leader)?;
    for (shard, epoch) in [(1, 1), (0, 2)] {
        run.begin_move(shard);
        run.await_epoch(shard, epoch)?;
        run.calm()?;
    }
    assert_eq!(run.fate_of(leader, batch)?, Fate::Unused(Unused::Moved));
    run.run_for(seconds(2))?;
    run.finish()
}

#[test]
fn a_retention_that_is_shorter_than_the_window_costs_no_member_a_key() -> Check {
    let mut plan = Plan { keepers: MAJORITY, ..Plan::quiet(1) };
    plan.settings.block.key_window_hours = 1;
    plan.settings.disk.retention_blocks = 3;
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let leader = run.leader(committee(0))?;
    let batch = run.sign_rent(leader)?;
    let Fate::Used { row, .. } = run.fate_of(leader, batch)? else { panic!("it is not paid") };
    for _ in 0..20 {
        run.pay(1, 2)?;
        run.run_for(millis(500))?;
    }
    run.run_for(seconds(5))?;

    for member in committee(0).members() {
        match run.call(member, lookup())? {
            Some(Ok(Reply::Keys(report))) => assert_eq!(report.keys, [KeyStatus::Used(row)]),
            other => panic!("{member} meets a lookup with {other:?}"),
        }
    }
    run.finish()
}

/// All restart two hours on, and with an interval by which few blocks are an hour.
#[test]
fn two_members_with_a_window_of_an_hour_find_an_older_key() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [one, other, ..]) = run.leader_and_followers(committee(0))?;
    let batch = run.sign_rent(leader)?;
    let Fate::Used { row, .. } = run.fate_of(leader, batch)? else { panic!("it is not paid") };
    for _ in 0..50 {
        run.pay(1, 2)?;
        run.run_for(millis(250))?;
    }
    run.calm()?;

    run.cut_power(&run.world.nodes())?;
    run.world.settings.block.interval_ms = 120_000;
    for node in run.world.nodes() {
        run.world.machine(node).clock.advance_wall(seconds(2 * 3600));
        run.world.settings.block.key_window_hours =
            if [one, other].contains(&node) { 1 } else { 168 };
        run.world.start(node)?;
    }
    run.run_for(seconds(20))?;
    for member in [one, other] {
        let found = run.insist(member, lookup())?;
        assert!(
            matches!(found, Reply::Keys(it) if it.keys == [KeyStatus::Used(row)]),
            "a used key is not found"
        );
    }
    Ok(())
}

#[test]
fn two_members_with_a_shorter_window_keep_and_search_their_committees() -> Check {
    let mut plan = Plan { keepers: 0, ..Plan::quiet(1) };
    plan.settings.block.key_window_hours = 1;
    plan.settings.disk.retention_blocks = 3;
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let (leader, [one, other, ..]) = run.leader_and_followers(committee(0))?;
    let batch = run.sign_rent(leader)?;
    let Fate::Used { row, .. } = run.fate_of(leader, batch)? else { panic!("it is not paid") };

    run.world.settings.block.key_window_hours = 0;
    for member in [one, other] {
        run.world.stop(member, Stop::Crash)?;
        run.world.start(member)?;
    }
    for _ in 0..20 {
        run.pay(1, 2)?;
        run.run_for(millis(500))?;
    }
    for member in [one, other] {
        match run.call(member, lookup())? {
            Some(Ok(Reply::Keys(report))) => assert_eq!(report.keys, [KeyStatus::Used(row)]),
            other => panic!("{member} meets a lookup with {other:?}"),
        }
    }
    Ok(())
}

/// At level 4, where a hold that is due waits for a teller.
#[test]
fn a_hold_is_due_only_where_its_bucket_has_gone() -> Check {
    let mut plan = Plan::quiet(2);
    plan.setup.founding = None;
    let mut run = Run::started(plan)?;
    run.make(Growth::Level(Level::STRICT))?;
    run.calm()?;
    let leader = run.leader(committee(0))?;
    let batch = run.sign_step(leader, Step::Hold { leg: leg(0, 2, 5), expires: Timestamp(1) })?;
    run.fate_of(leader, batch)?;
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    run.calm()?;

    let due = Request::Catalog(Catalog::Due { now: Timestamp(2), after: None, limit: 10 });
    for (shard, holds) in [(0, 0), (1, 1)] {
        for member in committee(shard).members() {
            match run.insist(member, due.clone())? {
                Reply::Catalog(CatalogReply::Page(page)) => assert_eq!(page.holds.len(), holds),
                other => panic!("{other:?} is no list of holds"),
            }
        }
    }
    run.finish()
}

#[test]
fn lost_keys_raise_an_alarm_until_they_are_given_up_and_older_keys_still_count() -> Check {
    let mut plan = Plan { keepers: 0, ..Plan::quiet(1) };
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let leader = run.leader(committee(0))?;
    let batch = run.sign_rent(leader)?;
    let Fate::Used { row, .. } = run.fate_of(leader, batch)? else { panic!("it is not paid") };
    for _ in 0..30 {
        run.pay(1, 2)?;
        run.run_for(millis(500))?;
    }
    let members = committee(0).members();
    for node in members {
        run.world.stop(node, Stop::Crash)?;
        run.world.machine(node).disk.remove("archive-000000000005-000000000008").unwrap();
        run.world.machine(node).lose_index();
    }
    members.into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(15))?;

    let loss = Loss { shard: Some(kedge_ledger::testing::shard(0)), first: 5, last: 8 };
    run.enact(Clause::Loss(loss))?;
    for node in members {
        assert_eq!(refusal(&run.call(node, lookup())?), Some(Refusal::HistoryIncomplete));
        let alarms = run.world.status(node).unwrap().alarms;
        assert!(alarms.iter().any(|it| it.contains("keys of the lost block 5")), "{alarms:?}");
    }
    run.enact(Clause::LostKeys(loss))?;
    for node in members {
        let keys = vec![(key(0, "rent"), None), (key(0, "new"), None)];
        let reply = run.insist(node, Request::Keys(KeyLookup { keys, fresh: false }))?;
        let Reply::Keys(report) = reply else { panic!("it is no report") };
        assert_eq!(report.keys[0], KeyStatus::Used(row));
        assert!(matches!(report.keys[1], KeyStatus::Unused { .. }));
        assert_eq!(run.world.status(node).unwrap().alarms, [""; 0]);
    }
    Ok(())
}

#[test]
fn new_disks_copy_the_keys_of_lost_blocks_from_their_colleagues_indexes() -> Check {
    let mut plan = Plan { keepers: 0, ..Plan::quiet(1) };
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let leader = run.leader(committee(0))?;
    let batch = run.sign_rent(leader)?;
    let Fate::Used { row, .. } = run.fate_of(leader, batch)? else { panic!("it is not paid") };
    assert!(row.place.height.0 <= 4);
    for _ in 0..30 {
        run.pay(1, 2)?;
        run.run_for(millis(500))?;
    }
    let members = committee(0).members();
    for node in members {
        run.world.stop(node, Stop::Crash)?;
        run.world.machine(node).disk.remove("archive-000000000001-000000000004").unwrap();
    }
    members.into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(15))?;
    let loss = Loss { shard: Some(kedge_ledger::testing::shard(0)), first: 1, last: 4 };
    run.enact(Clause::Loss(loss))?;
    for node in members {
        run.restart_empty(node)?;
        run.calm()?;
    }
    for node in members {
        let keys = vec![(key(0, "rent"), None), (key(0, "new"), None)];
        let reply = run.insist(node, Request::Keys(KeyLookup { keys, fresh: false }))?;
        let Reply::Keys(report) = reply else { panic!("it is no report") };
        assert_eq!(report.keys[0], KeyStatus::Used(row));
        assert!(matches!(report.keys[1], KeyStatus::Unused { .. }));
        assert_eq!(run.world.status(node).unwrap().alarms, [""; 0]);
    }
    Ok(())
}

/// K67. Its colleagues have the rows, but it makes them again from every block of the window.
#[test]
#[should_panic(expected = "it waits for the blocks")]
fn a_new_disk_answers_for_keys_before_it_has_every_block_of_the_window() {
    let story = || -> Check<_> {
        let mut plan = Plan::quiet(1);
        plan.settings.disk.checkpoint_log_bytes = 1000;
        let mut run = Run::started(plan)?;
        let (leader, [node, ..]) = run.leader_and_followers(committee(0))?;
        let batch = run.sign_rent(leader)?;
        run.fate_of(leader, batch)?;
        for _ in 0..30 {
            run.pay(1, 2)?;
            run.run_for(millis(500))?;
        }
        run.restart_empty(node)?;
        run.world.machine(node).archive_delay = seconds(8);
        run.run_for(seconds(15))?;
        let early = refusal(&run.call(node, lookup())?);
        run.world.machine(node).archive_delay = millis(0);
        run.insist(node, lookup()).map(|_| early)
    };
    assert_ne!(story().unwrap(), Some(Refusal::HistoryIncomplete), "it waits for the blocks");
}

/// Account 0 leaves shard 0 and comes back. Four blocks are then lost with their keys, either those of
/// its return or later ones. Fails unless it can still pay by key.
fn pay_by_key_after_two_moves_and_a_loss(is_return_lost: bool) -> Check {
    use kedge_ledger::testing::{account, shard};
    let mut plan = Plan { keepers: 0, ..Plan::quiet(2) };
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let mut returned = 0..=0;
    for home in [1, 0] {
        let before = run.world.oracle.final_height(shard(0)).0;
        run.clients.move_buckets(&run.world, &[account(0).bucket()], shard(home));
        run.run_for(seconds(8))?;
        returned = before..=run.world.oracle.final_height(shard(0)).0;
    }
    for _ in 0..40 {
        run.pay(0, 0)?;
        run.run_for(millis(500))?;
    }
    let after = returned.end().next_multiple_of(4);
    let (first, last) =
        if is_return_lost { (returned.start() / 4 * 4 + 1, after) } else { (after + 1, after + 4) };
    let members = committee(0).members();
    for node in members {
        run.world.stop(node, Stop::Crash)?;
        for start in (first..last).step_by(4) {
            let name = format!("archive-{start:012}-{:012}", start + 3);
            run.world.machine(node).disk.remove(&name).unwrap();
        }
        run.world.machine(node).lose_index();
    }
    members.into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(15))?;
    let loss = Loss { shard: Some(shard(0)), first, last };
    run.enact(Clause::Loss(loss))?;
    run.enact(Clause::LostKeys(loss))?;
    let lookup = KeyLookup { keys: vec![(key(0, "new"), None)], fresh: false };
    let Reply::Keys(report) = run.insist(members[0], Request::Keys(lookup))? else { panic!() };
    assert!(matches!(report.keys[0], KeyStatus::Unused { .. }), "it cannot pay by key");
    Ok(())
}

#[test]
fn an_account_that_moved_twice_before_a_loss_pays_by_key_once_the_lost_keys_are_given_up() -> Check
{
    pay_by_key_after_two_moves_and_a_loss(false)
}

/// K45. The shard no longer knows where the bucket came from.
#[test]
#[should_panic(expected = "it cannot pay by key")]
fn an_account_whose_second_move_is_lost_pays_by_key_once_the_lost_keys_are_given_up() {
    pay_by_key_after_two_moves_and_a_loss(true).unwrap();
}

/// TS1. Tellers ask again and again while they lack a majority, and the one member that serves gets it all.
#[test]
fn lookups_that_a_slow_disk_cannot_reach_in_time_are_turned_away() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (_, [member, ..]) = run.leader_and_followers(committee(0))?;
    run.world.machine(member).disk_delay = millis(15);
    for _ in 0..4000 {
        run.world.ask(member, lookup());
    }
    run.run_for(seconds(4))?;
    assert_eq!(run.world.oracle.waiting_at(member).len(), 0);
    assert!(matches!(run.call(member, lookup())?, Some(Ok(Reply::Keys(_)))));
    run.finish()
}
