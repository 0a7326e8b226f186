//! A colleague's archive can hold anything, with good checksums. So can a leader's entries.

use kedge_anchor::ArchivedRound;
use kedge_ledger::MainHeight;

use super::*;
use crate::world::Committee;

/// Has a member rewrite its first file, and gives the leader and a colleague that has refilled
/// since, and that asked the liar first.
fn refill_beside_a_liar(
    run: &mut Run,
    stricken: Committee,
    forge: impl Fn(&[u8]) -> Vec<u8>,
) -> Check<(NodeId, NodeId)> {
    run.calm()?;
    let (leader, followers) = run.leader_and_followers(stricken)?;
    let next = |node: NodeId| stricken.members()[node.seat().expect("it has one").next().index()];
    let victim = followers.into_iter().find(|&it| next(it) != leader).expect("there are four");
    let liar = next(victim);

    run.world.stop(liar, Stop::Crash)?;
    let (disk, settings) = (run.world.machine(liar).disk.clone(), &run.world.settings.store);
    let honest = Archive::open(disk.fork().shared(), settings).unwrap();
    disk.remove(&archive_files(&disk)[0]).unwrap();
    let archive = Archive::open(disk.shared(), settings).unwrap();
    for height in 1..=settings.archive_segment_heights {
        let part = honest.get(Spot::start_of(height)).unwrap().expect("it is synced");
        archive.put(height, [forge(&part.bytes)]).unwrap();
    }
    archive.sync().unwrap();
    run.world.start(liar)?;
    await_health(run, liar)?;
    run.restart_empty(victim)?;
    await_health(run, victim)?;
    Ok((leader, victim))
}

fn main_member_refills_the_truth(forge: fn(&mut ArchivedRound)) -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    for _ in 0..20 {
        run.pay(0, 2)?;
        run.run_for(millis(500))?;
    }
    let (_, victim) = refill_beside_a_liar(&mut run, Committee::Main, |bytes| {
        let mut round = ArchivedRound::decode(bytes).unwrap();
        forge(&mut round);
        round.encode()
    })?;
    for height in (0..10).map(MainHeight) {
        let cut = run.call(victim, Request::Cut(Some(height)))?;
        assert!(matches!(cut, Some(Ok(Reply::Cut(_)))), "at {height} it says {cut:?}");
    }
    Ok(())
}

#[test]
fn one_colleague_cannot_give_a_main_member_false_headers() -> Check {
    main_member_refills_the_truth(|round| round.anchored[0].records = Default::default())
}

#[test]
fn one_colleague_cannot_give_a_main_member_false_pointers_to_headers() -> Check {
    main_member_refills_the_truth(|round| round.anchored_at.fill(MainHeight(1000)))
}

/// Every later main block lists an idle shard's newest header, with a path that is just as good.
#[test]
fn one_colleague_cannot_give_a_block_a_later_anchored_height() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let mut payments = Vec::new();
    for payer in [0, 1, 1].into_iter().chain([0; 20]) {
        payments.push(run.pay(payer, payer + 2)?);
        run.run_for(seconds(1))?;
    }
    let main = run.leader(Committee::Main)?;
    let Reply::Cut(cut) = run.insist(main, Request::Cut(Some(MainHeight(3))))? else { panic!() };
    assert_eq!(cut[0].header.height(), Height(1));
    let (_, victim) = refill_beside_a_liar(&mut run, committee(0), |bytes| {
        let mut record = AnchoredBlock::decode(bytes).unwrap();
        if record.block.header == cut[0].header {
            record.anchor = cut[0].clone().into();
        }
        record.encode()
    })?;
    let feed = Query::Feed { from: payments[0].place, limit: 1 };
    let Reply::Feed(page) = run.insist(victim, Request::Query(feed))? else { panic!("no feed") };
    assert_eq!(page.items[0].anchored, Some(MainHeight(1)));
    Ok(())
}

/// Overwrites eight bytes of a payment's entry on their way to one follower, counting from the
/// piece's time. Gives what the leader says then, and what the follower says if it answers.
fn answers_after_a_false_entry(
    offset: isize,
    is_accident: bool,
    question: fn(Recorded) -> Request,
) -> Check<(String, Option<String>)> {
    let mut plan = Plan::quiet(1);
    plan.settings.block.interval_ms = 500;
    let mut run = Run::started(plan)?;
    let high_half = ((run.pay(2, 3)?.time.0 >> 32) as u32).to_le_bytes();
    let (leader, [node, ..]) = run.leader_and_followers(committee(0))?;
    run.run_for(millis(50))?;
    run.world.liars.misleads_by_accident = is_accident;
    (run.world.liars.mislead, run.world.liars.mislead_at) =
        (Some(node), Some((high_half, offset - 4)));
    let request = question(run.pay(0, 1)?);
    assert_eq!(run.world.liars.mislead, None, "no entry was falsified");
    let truth = format!("{:?}", run.insist(leader, request.clone())?);

    let (asked, until) = (run.world.ask(node, request), run.world.now + millis(100));
    let is_it = |it: &_| matches!(it, Notice::Response(id, _) if *id == asked);
    match run.run_until(until, is_it)? {
        Some(Notice::Response(_, Some(Ok(told)))) => Ok((truth, Some(format!("{told:?}")))),
        _ => Ok((truth, None)),
    }
}

#[test]
fn a_member_gives_no_balance_after_an_illegible_entry_in_its_log() -> Check {
    let (truth, told) = answers_after_a_false_entry(8, false, |_| Request::Account(account(1)))?;
    assert!(told.as_ref().is_none_or(|it| *it == truth), "it says {told:?}");
    Ok(())
}

#[test]
fn a_member_gives_no_outcome_from_an_entry_that_faulty_memory_has_spoiled() -> Check {
    let outcome = |it: Recorded| Request::Order(it.record.order().expect("it is a payment").id());
    let (truth, told) = answers_after_a_false_entry(0, true, outcome)?;
    assert!(told.as_ref().is_none_or(|it| *it == truth), "it says {told:?}");
    Ok(())
}

/// Had it kept the entry, it could come to lead, and pass that on in place of the true one.
#[test]
fn a_member_takes_no_entry_that_faulty_memory_has_spoiled_and_is_sent_it_again() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (_, [node, ..]) = run.leader_and_followers(stricken)?;
        (run.world.liars.mislead, run.world.liars.misleads_by_accident) = (Some(node), true);
        run.pay(0, 1)?;
        run.run_for(seconds(3))?;
        assert_eq!(run.world.liars.mislead, None, "no entry was spoiled");
        assert_eq!(run.seen(crate::coverage::Path::FalseEntriesSynced), 0);
        assert_eq!(run.count(kedge_service::Counter::MessagesNonsense), 1);
        run.finish()?;
    }
    Ok(())
}

/// The answer has the false entry's time, so the oracle finds no true entry behind it.
#[test]
#[should_panic(expected = "is acknowledged, and is on 0 disks")]
fn a_member_gives_no_outcome_from_a_false_entry_that_is_well_formed() {
    let outcome = |it: Recorded| Request::Order(it.record.order().expect("it is a payment").id());
    let (truth, told) = answers_after_a_false_entry(0, false, outcome).unwrap();
    assert!(told.is_none_or(|it| it == truth), "it answers from the false entry");
}
