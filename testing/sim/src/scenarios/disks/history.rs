//! History cannot be made again once the logs are cut. These are ways to lose it, or to falsify it.

mod damage;
mod holes;
mod lies;

use std::sync::Arc;

use bytes::Bytes;
use kedge_committee::{LogIndex, Position, Term};
use kedge_host::{Effect, Event};
use kedge_ledger::{
    Amount, Format, Height, NodeId, Place, Timestamp,
    testing::{account, shard},
};
use kedge_service::{Counter, Query, Readiness, Recorded, Refusal, Reply, Request};
use kedge_shard::AnchoredBlock;
use kedge_store::{Archive, Disk, MemoryDisk, Spot};
use kedge_wire::{CatchUp, Message};

use crate::{
    agenda::{Time, millis, seconds},
    oracle::Check,
    plan::Plan,
    run::Run,
    scenarios::{committee, refusal},
    world::{Cue, Notice, Soundness, Stop},
};

/// A ledger of one shard whose logs are cut about every `log_bytes`.
fn forgetful(log_bytes: u64) -> Plan {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = log_bytes;
    plan
}

fn archive_files(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("archive")).collect()
}

/// Makes so many blocks, with a payment in each.
fn make_blocks(run: &mut Run, count: u64) -> Check<Vec<Recorded>> {
    let pay = |_| run.pay(0, 1).and_then(|it| run.run_for(millis(500)).map(|()| it));
    (0..count).map(pay).collect()
}

fn await_health(run: &mut Run, node: NodeId) -> Check {
    let waits_for = |run: &Run| run.world.status(node).and_then(|it| it.waiting_for);
    run.wait_for(|run| {
        (!run.world.is_healthy(node)).then(|| format!("{node} waits for {:?}", waits_for(run)))
    })
}

/// The payments of which no member of shard 0 can tell the outcome.
fn forgotten(run: &mut Run, payments: &[Recorded]) -> Check<Vec<Place>> {
    let mut forgotten = Vec::new();
    for payment in payments {
        let request = Request::Order(payment.record.order().expect("it is a payment").id());
        let mut is_known = false;
        for member in committee(0).members() {
            let response = run.call(member, request.clone())?;
            is_known |= matches!(response, Some(Ok(Reply::Record(Some(_)))));
        }
        forgotten.extend((!is_known).then_some(payment.place));
    }
    Ok(forgotten)
}

/// The final blocks of shard 0 that are in nobody's archive.
fn lost_blocks(run: &mut Run) -> Check<Vec<u64>> {
    let mut lost = Vec::new();
    for height in 1..=run.world.oracle.final_height(shard(0)).0 {
        let query = Query::RecordEvidence(Place { height: Height(height), index: 0 });
        let mut is_kept = false;
        for member in committee(0).members() {
            let response = run.call(member, Request::Query(query.clone()))?;
            is_kept |= !matches!(
                refusal(&response),
                Some(Refusal::HistoryIncomplete | Refusal::Pruned(_))
            );
        }
        lost.extend((!is_kept).then_some(height));
    }
    Ok(lost)
}

#[test]
fn history_outlasts_one_lost_disk_after_members_have_caught_up_by_checkpoint() -> Check {
    lose_one_disk(8000)
}

/// This one does not depend on how the seats' turns at checkpoints happen to fall.
#[test]
fn history_outlasts_one_lost_disk_though_two_members_seldom_write_checkpoints() -> Check {
    lose_one_disk(16 << 20)
}

/// Two members miss some blocks and come back, two others crash, and only then is one disk lost.
/// Those that crash write a checkpoint every `log_bytes`.
fn lose_one_disk(log_bytes: u64) -> Check {
    let mut plan = forgetful(8000);
    // Filling an archive takes some seconds, and it syncs by itself no more often than a real one.
    (plan.latency, plan.disk_time) = (millis(30), millis(30));
    plan.settings.disk.answer_bytes = 0;
    plan.settings.store.archive_segment_heights = 256;
    plan.settings.store.archive_unsynced_bytes = 1 << 20;
    let mut run = Run::started(plan)?;
    let (leader, [a, b, c, d]) = run.leader_and_followers(committee(0))?;
    if log_bytes != 8000 {
        run.world.settings.disk.checkpoint_log_bytes = log_bytes;
        for node in [a, b] {
            run.world.stop(node, Stop::Crash)?;
            run.world.start(node)?;
            await_health(&mut run, node)?;
        }
        run.run_for(seconds(2))?;
    }

    run.world.network.separate(&[c, d], &[leader, a, b], Time::MAX);
    run.run_loaded(seconds(30))?;
    run.run_for(seconds(3))?;
    // Seats take turns at checkpoints, and each archive is synced as far as its own member's.
    let newest = |run: &mut Run, node| {
        let names = run.world.machine(node).disk.list().unwrap();
        names.into_iter().filter(|name| name.starts_with("checkpoint-0")).max()
    };
    while newest(&mut run, leader) <= newest(&mut run, a).max(newest(&mut run, b))
        && run.world.now < seconds(58)
    {
        make_blocks(&mut run, 1)?;
        run.run_for(millis(500))?;
    }
    run.world.network.heal();
    let lags = |run: &Run, node| {
        let status = |node| run.world.status(node).expect("it is up");
        status(node).sealed < status(leader).sealed
            || status(node).readiness < Readiness::FillingHistory
    };
    run.wait_for(|run| (lags(run, c) || lags(run, d)).then(|| "they lag".into()))?;

    [a, b].into_iter().try_for_each(|node| run.world.stop(node, Stop::Crash))?;
    run.run_loaded(seconds(6))?;
    run.restart_empty(leader)?;
    [a, b].into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(60))?;
    let later = make_blocks(&mut run, 5)?;
    run.run_for(seconds(5))?;
    let (lost, forgotten) = (lost_blocks(&mut run)?, forgotten(&mut run, &later)?);
    assert!(
        lost.is_empty() && forgotten.is_empty(),
        "no member has {} blocks from {:?} on, nor tells the outcome of {} of 5 later payments",
        lost.len(),
        lost.first(),
        forgotten.len()
    );
    run.finish()
}

/// No seat is damaged until the one before it has been reported healthy.
#[test]
fn a_member_whose_archive_was_cut_short_is_not_healthy_until_it_is_mended() -> Check {
    let mut run = Run::started(forgetful(1000))?;
    make_blocks(&mut run, 60)?;
    run.calm()?;
    for node in committee(0).members() {
        run.world.stop(node, Stop::Crash)?;
        let disk = run.world.machine(node).disk.clone();
        let file = disk.open(&archive_files(&disk)[10]).unwrap();
        file.set_len(0).and_then(|()| file.sync()).unwrap();
        run.world.start(node)?;
        await_health(&mut run, node)?;
    }
    run.run_for(seconds(60))?;
    assert_eq!(lost_blocks(&mut run)?, [0; 0], "these blocks are in nobody's archive");
    run.finish()
}

#[test]
fn a_start_finds_old_damage_in_a_small_archive_before_the_member_is_healthy() -> Check {
    let mut plan = forgetful(1000);
    plan.settings.disk.scrub_seconds = 1_000_000;
    let mut run = Run::started(plan)?;
    make_blocks(&mut run, 300)?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    run.world.stop(node, Stop::Crash)?;
    let disk = run.world.machine(node).disk.clone();
    let (first, size_bytes) = disk.sizes().swap_remove(0);
    disk.flip_bit_at(&first, 8 * (size_bytes - 1));
    run.world.start(node)?;
    await_health(&mut run, node)?;
    assert_eq!(run.world.status(node).unwrap().counters.get(Counter::RecordsDamaged), 1);
    Ok(())
}

#[test]
fn a_member_that_crashed_in_mid_prune_finishes_it_with_no_index_and_no_free_byte() -> Check {
    let mut plan = Plan { keepers: 0, ..forgetful(1000) };
    plan.settings.disk.retention_blocks = 24;
    let mut run = Run::started(plan)?;
    make_blocks(&mut run, 20)?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    let unpruned = run.world.machine(node).disk.fork();
    make_blocks(&mut run, 24)?;
    run.run_for(seconds(5))?;
    run.world.stop(node, Stop::Crash)?;
    run.world.machine(node).lose_index();
    let (disk, mut pruned) = (run.world.machine(node).disk.clone(), archive_files(&unpruned));
    pruned.retain(|it| it < &archive_files(&disk)[0] && !it.contains('.'));
    assert!(pruned.len() >= 2, "{pruned:?}");
    for name in &pruned {
        let file = unpruned.open(name).unwrap();
        let mut bytes = vec![0; file.size_bytes().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        disk.create(name).unwrap().write_at(0, &bytes).unwrap();
    }
    super::leave_room(&mut run, &[node], 0);
    run.world.start(node)?;
    run.run_for(seconds(20))?;
    assert!(!archive_files(&disk).contains(&pruned[0]));
    Ok(())
}

/// Three members' copies of block 4 rot unseen, and the other two get new disks. Tells whether it is lost.
fn is_lost_to_rot_and_new_disks(waits_between: bool) -> Check<bool> {
    let mut plan = forgetful(1000);
    plan.settings.disk.scrub_seconds = 1_000_000;
    let mut run = Run::started(plan)?;
    make_blocks(&mut run, 60)?;
    let [rotten @ .., fourth, fifth] = committee(0).members();
    for node in rotten {
        let disk = run.world.machine(node).disk.clone();
        let (first, size_bytes) = disk.sizes().swap_remove(0);
        disk.flip_bit_at(&first, 8 * (size_bytes - 1));
    }
    run.restart_empty(fourth)?;
    if waits_between {
        await_health(&mut run, fourth)?;
    }
    run.restart_empty(fifth)?;
    run.run_for(seconds(30))?;
    Ok(run.world.status(fifth).unwrap().alarms.iter().any(|it| it.contains("no member has")))
}

#[test]
fn rot_at_three_members_loses_nothing_if_the_other_disks_are_replaced_one_at_a_time() {
    assert!(!is_lost_to_rot_and_new_disks(true).unwrap());
}

/// U4. No read lies between the rot and the loss of the last sound copies.
#[test]
#[should_panic(expected = "the block is lost")]
fn rot_at_three_members_loses_nothing_if_the_other_disks_are_replaced_together() {
    assert!(!is_lost_to_rot_and_new_disks(false).unwrap(), "the block is lost");
}

/// The shard makes two blocks a second, as a busy one does by default.
#[test]
fn a_busy_member_comes_back_to_check_its_old_blocks_again() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.block.interval_ms = 500;
    let mut run = Run::started(plan)?;
    run.run_loaded(seconds(20))?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    let disk = run.world.machine(node).disk.clone();
    let (first, size_bytes) = disk.sizes().swap_remove(0);
    assert_eq!(first, archive_files(&disk)[0]);
    disk.flip_bit_at(&first, 8 * (size_bytes - 1));

    // Requests for the past would find the damage, so there are only payments.
    let blocks = run.world.oracle.final_height(shard(0));
    for nth in 0..3000 {
        let payment = run.clients.wallets.pay(account(nth % 2), account(1 - nth % 2), 1);
        run.clients.submit(run.world.now + millis(100 * nth), payment);
    }
    run.run_for(seconds(300))?;
    let found = run.world.status(node).map(|it| it.counters.get(Counter::RecordsDamaged));
    assert_eq!(found, Some(1), "an archive of {blocks} blocks was damaged 300 s ago");
    run.finish()
}

/// The liar runs honest code, on an archive that it has rewritten.
#[test]
fn one_colleague_cannot_give_an_empty_disk_a_false_past() -> Check {
    let mut run = Run::started(forgetful(1000))?;
    let paid = make_blocks(&mut run, 20)?[1];
    run.calm()?;
    let (leader, followers) = run.leader_and_followers(committee(0))?;
    let next = |node: NodeId| NodeId::Shard(shard(0), node.seat().expect("it has one").next());
    let victim = followers.into_iter().find(|&it| next(it) != leader).expect("there are four");
    let liar = next(victim);

    run.world.stop(liar, Stop::Crash)?;
    let (disk, settings) = (run.world.machine(liar).disk.clone(), &run.world.settings.store);
    let honest = Archive::open(disk.fork().shared(), settings).unwrap();
    disk.remove(&archive_files(&disk)[0]).unwrap();
    let archive = Archive::open(disk.shared(), settings).unwrap();
    for height in 1..=settings.archive_segment_heights {
        let part = honest.get(Spot::start_of(height)).unwrap().expect("it is synced");
        let mut record = AnchoredBlock::decode(&part.bytes).unwrap();
        let block = Arc::make_mut(&mut record.block);
        block.stamps.iter_mut().for_each(|stamp| stamp.time = Timestamp(0));
        for change in &mut block.changes {
            change.after.balance = Amount(777_777);
            change.before = Some(change.after);
        }
        archive.put(height, record.parts()).unwrap();
    }
    archive.sync().unwrap();
    run.world.start(liar)?;
    await_health(&mut run, liar)?;

    run.restart_empty(victim)?;
    await_health(&mut run, victim)?;
    let past = Query::AccountsAt { height: paid.place.height, accounts: vec![account(0)] };
    let [true_past, told] = [leader, victim].map(|it| run.insist(it, Request::Query(past.clone())));
    assert_eq!(format!("{:?}", told?), format!("{:?}", true_past?));
    let feed = Query::Feed { from: paid.place, limit: 1 };
    let Reply::Feed(page) = run.insist(victim, Request::Query(feed))? else { panic!("no feed") };
    assert_eq!(page.items[0].time, paid.time);
    Ok(())
}

/// The oracle is told that the member is sound, so that it does not discard the answer.
#[test]
fn a_member_gives_no_balance_from_a_false_entry_in_its_log() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.block.interval_ms = 500;
    let mut run = Run::started(plan)?;
    run.pay(2, 3)?;
    let (leader, [node, ..]) = run.leader_and_followers(committee(0))?;
    run.run_for(millis(50))?;
    run.world.liars.mislead = Some(node);
    run.pay(0, 1)?;
    let truth = run.insist(leader, Request::Account(account(1)))?;

    let asked = run.world.ask(node, Request::Account(account(1)));
    let until = run.world.now + millis(100);
    let is_it = |it: &_| matches!(it, Notice::Response(id, _) if *id == asked);
    if let Some(Notice::Response(_, Some(Ok(told)))) = run.run_until(until, is_it)? {
        assert_eq!(format!("{told:?}"), format!("{truth:?}"));
    }
    run.world.machine(node).soundness = Soundness::Misled;
    run.await_recovery(node, false)?;
    run.finish()
}

/// The operator has turned the retention off again. One member is down, and two lose their index.
#[test]
fn a_member_that_loses_its_index_still_knows_how_far_it_has_pruned() -> Check {
    let mut plan = Plan { keepers: 0, ..forgetful(1000) };
    plan.settings.disk.retention_blocks = 3;
    let mut run = Run::started(plan)?;
    make_blocks(&mut run, 20)?;
    run.run_for(seconds(5))?;
    run.world.settings.disk.retention_blocks = 0;
    for node in committee(0).members() {
        run.world.stop(node, Stop::Crash)?;
        run.world.start(node)?;
        await_health(&mut run, node)?;
    }
    let kept = make_blocks(&mut run, 3)?[0].record.order().expect("it is a payment").id();
    run.calm()?;

    let (_, [dead, first, second, _]) = run.leader_and_followers(committee(0))?;
    run.world.stop(dead, Stop::Crash)?;
    run.run_for(seconds(10))?;
    for node in [first, second] {
        run.world.stop(node, Stop::Crash)?;
        run.world.machine(node).lose_index();
        run.world.start(node)?;
    }
    for node in [first, second] {
        await_health(&mut run, node)?;
        assert!(matches!(run.insist(node, Request::Order(kept))?, Reply::Record(Some(_))));
    }
    Ok(())
}

/// The same record is damaged on all five disks, and later one member is given an empty disk.
#[test]
fn one_block_that_nobody_has_costs_no_other() -> Check {
    let mut run = Run::started(forgetful(1000))?;
    let payments = make_blocks(&mut run, 20)?;
    for node in committee(0).members() {
        let disk = run.world.machine(node).disk.clone();
        let (first, size_bytes) = disk.sizes().swap_remove(0);
        disk.flip_bit_at(&first, 8 * (size_bytes - 1));
    }
    assert_eq!(lost_blocks(&mut run)?, [4]);
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    run.restart_empty(node)?;
    run.run_for(seconds(60))?;

    let feed = Request::Query(Query::Feed { from: payments[10].place, limit: 1 });
    assert_eq!(refusal(&run.call(node, feed)?), None, "four colleagues have block 11");
    Ok(())
}

/// Sends `victim` one `piece` of 2 MiB after another, for as long as it asks for the next.
fn assert_takes_little(
    run: &mut Run,
    (from, victim): (NodeId, NodeId),
    piece: impl Fn(u32, Bytes) -> CatchUp,
) {
    let junk = Bytes::from(vec![7; 2 << 20]);
    let wants_more = |effect: &Effect| {
        matches!(
            effect,
            Effect::Send {
                message: Message::CatchUp(
                    CatchUp::WantArchive { skipped: 1.., .. } | CatchUp::WantChunk { .. }
                ),
                ..
            }
        )
    };
    let mut is_taken = |nth| {
        let message = Message::CatchUp(piece(nth, junk.clone()));
        run.world.reaction(victim, Event::Message { from, message }).iter().any(wants_more)
    };
    assert!(
        !(0..256).all(&mut is_taken),
        "{victim} has taken 512 MiB of sevens, and asks for more"
    );
}

#[test]
fn a_colleague_cannot_send_an_archived_block_without_end() -> Check {
    let mut run = Run::started(forgetful(1000))?;
    make_blocks(&mut run, 20)?;
    let (leader, [victim, ..]) = run.leader_and_followers(committee(0))?;
    run.restart_empty(victim)?;
    run.await_cue(Cue::Install, &[victim])?;
    run.world.network.cut(&[victim], &committee(0).members(), Time::MAX);
    run.run_for(seconds(5))?;
    let part = |skipped, junk| CatchUp::Archive { first: 1, skipped, parts: vec![(junk, false)] };
    assert_takes_little(&mut run, (leader, victim), part);
    Ok(())
}

#[test]
fn a_colleague_cannot_send_a_checkpoint_without_end() -> Check {
    let mut run = Run::started(forgetful(1000))?;
    make_blocks(&mut run, 20)?;
    let (_, [victim, ..]) = run.leader_and_followers(committee(0))?;
    run.restart_empty(victim)?;
    let source = run.await_cue(Cue::Chunk, &committee(0).members())?;
    let position = Position { term: Term(1), index: LogIndex(1 << 20) };
    let chunk = |nth: u32, bytes| CatchUp::Chunk {
        position,
        size_bytes: 0,
        index: nth.into(),
        bytes,
        last: false,
    };
    assert_takes_little(&mut run, (source, victim), chunk);
    Ok(())
}
