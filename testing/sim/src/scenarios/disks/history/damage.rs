//! Damage that nobody is told of must be found, and a read that fails must cause none.

use kedge_store::Checkpoints;

use super::*;
use crate::{coverage::Path, dice::Dice, world::Committee};

/// Flips a bit in the last byte of the first file whose name begins with `prefix`.
fn spoil(run: &mut Run, node: NodeId, prefix: &str) {
    let disk = run.world.machine(node).disk.clone();
    let (name, size_bytes) = disk.sizes().into_iter().find(|it| it.0.starts_with(prefix)).unwrap();
    disk.flip_bit_at(&name, 8 * (size_bytes - 1));
}

#[test]
fn a_bit_that_flipped_while_a_member_was_down_is_mended_before_it_is_healthy() -> Check {
    let mut run = Run::started(forgetful(1000))?;
    make_blocks(&mut run, 60)?;
    run.calm()?;
    for node in committee(0).members() {
        run.world.stop(node, Stop::Crash)?;
        let disk = run.world.machine(node).disk.clone();
        // The first record of a file begins after its table, of four slots.
        disk.flip_bit_at(&archive_files(&disk)[10], 8 * 4 * 24);
        run.world.start(node)?;
        await_health(&mut run, node)?;
    }
    assert_eq!(lost_blocks(&mut run)?, [0; 0], "these blocks are in nobody's archive");
    run.finish()
}

/// There are many more blocks than rounds of upkeep in that time, and no block is added.
#[test]
fn damage_to_any_block_is_mended_within_the_time_that_is_set() -> Check {
    let mut plan = forgetful(1000);
    plan.settings.disk.scrub_seconds = 10;
    let mut run = Run::started(plan)?;
    make_blocks(&mut run, 60)?;
    run.calm()?;
    let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
    let disk = run.world.machine(node).disk.clone();
    archive_files(&disk)[..14].iter().for_each(|name| disk.flip_bit_at(name, 8 * 4 * 24));
    run.run_for(seconds(10))?;
    let found = run.world.status(node).map(|it| it.counters.get(Counter::RecordsDamaged));
    assert_eq!(found, Some(14));
    await_health(&mut run, node)?;
    run.finish()
}

#[test]
fn damage_to_a_quiet_members_log_or_checkpoint_is_mended_within_the_time_that_is_set() -> Check {
    let mut plan = forgetful(1000);
    plan.settings.disk.scrub_seconds = 10;
    let mut run = Run::started(plan)?;
    make_blocks(&mut run, 10)?;
    run.calm()?;
    run.run_for(seconds(10))?;
    let (_, [first, second, ..]) = run.leader_and_followers(committee(0))?;
    let disk = run.world.machine(first).disk.clone();
    let newest = disk.list().unwrap().into_iter().rfind(|it| it.starts_with("checkpoint-0"));
    spoil(&mut run, first, &newest.unwrap());
    let machine = run.world.machine(second);
    let logs = machine.disk.list().unwrap().into_iter().filter(|it| it.starts_with("log-"));
    logs.for_each(|name| machine.disk.flip_bit_at(&name, 0));
    (machine.is_disk_failing, machine.soundness) = (true, Soundness::Rotting);

    run.run_for(seconds(10))?;
    let checkpoints = Checkpoints::open(disk.fork().shared(), &run.world.settings.store).unwrap();
    checkpoints.read(checkpoints.list()[0], |_| Ok(())).expect("it has been written afresh");
    assert_eq!(run.seen(Path::HaltsOnDisk), 1, "only a start repairs a log");
    assert!(run.world.is_sound(second));
    run.finish()
}

/// The ledger is idle, so no checkpoint falls due by itself.
#[test]
fn an_empty_member_is_refilled_though_its_colleagues_newest_checkpoints_were_deleted() -> Check {
    for of in [committee(0), Committee::Main] {
        for count in [1, 2] {
            let mut run = Run::started(forgetful(1000))?;
            make_blocks(&mut run, 30)?;
            run.calm()?;
            run.run_for(seconds(5))?;
            let (_, [empty, ..]) = run.leader_and_followers(of)?;
            for node in of.members().into_iter().filter(|&it| it != empty) {
                let disk = run.world.machine(node).disk.clone();
                let names = disk.list().unwrap().into_iter().rev();
                let newest = names.filter(|it| it.starts_with("checkpoint-0")).take(count);
                newest.for_each(|name| disk.remove(&name).unwrap());
            }
            run.restart_empty(empty)?;
            run.run_for(seconds(20))?;
            assert!(run.world.is_healthy(empty), "{empty} has not been refilled");
            run.finish()?;
        }
    }
    Ok(())
}

#[test]
fn only_a_bit_flipped_in_its_log_since_its_start_excuses_a_stop_over_a_damaged_log() -> Check {
    for (noted, restarts, is_excused) in
        [("log-", false, true), ("archive-", false, false), ("log-", true, false)]
    {
        let mut run = Run::started(forgetful(1000))?;
        make_blocks(&mut run, 2)?;
        let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
        run.world.machine(node).note_flip(noted);
        if restarts {
            run.world.stop(node, crate::world::Stop::Crash)?;
            run.world.start(node)?;
            run.calm()?;
        }
        let machine = run.world.machine(node);
        let logs = machine.disk.list().unwrap().into_iter().filter(|it| it.starts_with("log-"));
        logs.for_each(|name| machine.disk.flip_bit_at(&name, 0));
        machine.soundness = Soundness::Rotting;
        machine.clock.jump(seconds(8 * 24 * 3600));

        let verdict = run.run_for(seconds(2));
        if is_excused {
            verdict?;
            assert_eq!(run.seen(Path::HaltsOnDisk), 1);
            run.finish()?;
        } else {
            assert!(verdict.expect_err("it has no excuse").what.contains("stops on a good disk"));
        }
    }
    Ok(())
}

/// All five disks fail together, as the volumes of one storage system can.
#[test]
fn blocks_that_no_disk_could_read_for_a_while_come_back_without_a_restart() -> Check {
    let mut run = Run::started(forgetful(1000))?;
    let payments = make_blocks(&mut run, 20)?;
    run.calm()?;
    let members = committee(0).members();
    members.iter().for_each(|&it| run.world.machine(it).disk.fail_reads(0, u64::MAX));
    run.run_for(seconds(15))?;
    let feed = Request::Query(Query::Feed { from: payments[0].place, limit: 1 });
    run.call(members[0], feed.clone())?;
    run.run_for(seconds(15))?;
    assert_eq!(refusal(&run.call(members[0], feed)?), Some(Refusal::HistoryIncomplete));

    members.iter().for_each(|&it| run.world.machine(it).disk.fail_reads(0, 0));
    members.into_iter().try_for_each(|node| await_health(&mut run, node))?;
    assert_eq!(lost_blocks(&mut run)?, [0; 0]);
    run.finish()
}

/// The same read fails on all five, so no colleague could make good what a start had erased.
#[test]
fn a_committee_loses_nothing_whichever_read_fails_as_it_starts() -> Check {
    let mut run = Run::started(forgetful(3000))?;
    make_blocks(&mut run, 10)?;
    for (nth, stricken) in (0..40).flat_map(|it| [(it, committee(0)), (it, Committee::Main)]) {
        run.pay(0, 1)?;
        for node in stricken.members() {
            run.world.stop(node, Stop::Crash)?;
            run.world.machine(node).disk.fail_reads(nth, 1);
            run.world.machine(node).is_disk_failing = true;
        }
        stricken.members().into_iter().try_for_each(|node| run.world.start(node))?;
        run.calm()?;
    }
    assert!(run.seen(Path::StartsFailed) > 100);
    run.finish()
}

/// One seat at a time has a file of its archive cut short, deleted, or swapped for one of another
/// shard or of the main shard, while reads fail anywhere.
#[test]
fn history_outlasts_files_that_are_cut_short_deleted_or_swapped() -> Check {
    for seed in 0..4 {
        let (mut plan, mut dice) = (Plan::quiet(2), Dice::new(seed));
        plan.settings.disk.checkpoint_log_bytes = 3000;
        let mut run = Run::started(plan)?;
        run.run_loaded(seconds(5))?;
        for _ in 0..20 {
            let committees = dice.shuffled([committee(0), committee(1), Committee::Main]);
            let [node, other] = [0, 1].map(|nth| dice.pick(&committees[nth].members()));
            run.world.stop(node, dice.pick(&[Stop::Crash, Stop::PowerLoss]))?;
            let [disk, foreign] = [node, other].map(|it| run.world.machine(it).disk.clone());
            let name = dice.pick(&Vec::from_iter(archive_files(&disk).iter())).clone();
            let file = disk.open(&name).unwrap();
            match (dice.within(0..3), foreign.fork().open(&name)) {
                (0, _) => disk.remove(&name).unwrap(),
                (1, Ok(stray)) => {
                    let mut bytes = vec![0; stray.size_bytes().unwrap() as usize];
                    stray.read_at(0, &mut bytes).and_then(|()| file.write_at(0, &bytes)).unwrap();
                }
                _ => file.set_len(dice.within(0..file.size_bytes().unwrap() + 1)).unwrap(),
            }
            file.sync().and_then(|()| disk.sync_folder()).unwrap();
            foreign.fail_reads(dice.within(0..20), dice.within(0..20));
            run.world.machine(other).is_disk_failing = true;
            run.world.start(node)?;
            run.run_loaded(millis(300))?;
            await_health(&mut run, node)?;
        }
        run.finish()?;
    }
    Ok(())
}

#[test]
fn no_checkpoint_is_written_before_three_archives_have_its_blocks_in_a_dozen_storms() {
    for seed in 0..12 {
        assert_eq!(Run::new(Plan::draw(seed), false).play().failure, None, "seed {seed}");
    }
}

/// It has every entry, so its log grows until it writes checkpoints.
#[test]
fn a_follower_that_reaches_only_its_leader_goes_on_cutting_its_log() -> Check {
    let mut run = Run::started(forgetful(3000))?;
    let (leader, [lonely, others @ ..]) = run.leader_and_followers(committee(0))?;
    run.world.network.separate(&[lonely], &others, Time::MAX);
    run.run_loaded(seconds(30))?;
    assert_eq!(run.leader(committee(0))?, leader);
    let written = |node| run.world.status(node).unwrap().counters.get(Counter::CheckpointsWritten);
    assert!(written(lonely) >= 5, "it has written {} of {}", written(lonely), written(leader));
    run.finish()
}

#[test]
fn a_member_that_fails_to_read_its_log_back_says_so_and_goes_on() -> Check {
    let mut plan = forgetful(1000);
    plan.settings.disk.scrub_seconds = 10;
    let mut run = Run::started(plan)?;
    make_blocks(&mut run, 4)?;
    run.calm()?;
    let members = committee(0).members();
    members.iter().for_each(|&it| run.world.machine(it).disk.fail_reads(0, u64::MAX));
    make_blocks(&mut run, 20)?;
    for node in members {
        let alarms = run.world.status(node).expect("it is up").alarms;
        assert!(alarms.iter().any(|it| it.contains("cannot read its log")), "{alarms:?}");
        assert!(!run.world.is_healthy(node));
    }
    members.iter().for_each(|&it| run.world.machine(it).disk.fail_reads(0, 0));
    run.finish()
}
