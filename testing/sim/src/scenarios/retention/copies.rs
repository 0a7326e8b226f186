//! A block stays on three disks until three members' retentions have passed it.

use kedge_ledger::{MAJORITY, NodeId};
use kedge_service::{Reply, Request};
use kedge_store::Disk;

use super::{Check, Plan, RETENTION_BLOCKS, Run, committee};
use crate::{
    agenda::seconds,
    world::{Committee, Stop},
};

/// Seats 0 to 2 keep everything. While two of them are down, the third has the only lasting copy.
fn lose_the_one_keeper_that_was_up(committee: Committee) -> Check {
    let mut run = Run::pruning(1, MAJORITY)?;
    let [first, second, third, pruners @ ..] = committee.members();
    run.cut_power(&[first, second])?;
    run.run_for(seconds(2))?;
    run.age(0, 30)?;
    run.restart_empty(third)?;
    run.calm()?;

    run.run_for(seconds(5))?;
    assert!(pruners.into_iter().all(|it| run.pruned(it) > 8), "pruning does not go on");
    run.finish()
}

#[test]
fn a_shard_loses_no_block_with_one_disk_though_two_members_prune() -> Check {
    lose_the_one_keeper_that_was_up(committee(0))
}

#[test]
fn the_main_shard_loses_no_block_with_one_disk_though_two_members_prune() -> Check {
    lose_the_one_keeper_that_was_up(Committee::Main)
}

#[test]
fn three_members_with_a_retention_prune_while_the_other_two_are_down() -> Check {
    let mut run = Run::pruning(1, 2)?;
    let [first, second, pruners @ ..] = committee(0).members();
    run.cut_power(&[first, second])?;
    run.run_for(seconds(2))?;
    run.age(0, 20)?;
    assert!(pruners.into_iter().all(|it| run.pruned(it) >= 16));
    Ok(())
}

/// Seat 0 keeps everything, and so has the only copy of what the others have pruned.
fn fail_the_reads_of_the_only_keeper(committee: Committee) -> Check {
    let mut plan = Plan { keepers: 1, ..Plan::quiet(1) };
    plan.settings.disk.retention_blocks = RETENTION_BLOCKS;
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.disk.scrub_seconds = 4;
    let mut run = Run::started(plan)?;
    run.age(0, 30)?;
    let [keeper, pruners @ ..] = committee.members();
    assert!(pruners.into_iter().all(|it| run.pruned(it) > 8));

    run.world.machine(keeper).disk.fail_reads(0, u64::MAX);
    run.run_for(seconds(10))?;
    run.world.machine(keeper).disk.fail_reads(0, 0);
    run.calm()?;
    assert_eq!(run.pruned(keeper), 0, "it has erased what it failed to read");
    run.finish()
}

#[test]
fn a_member_keeps_the_last_copy_of_blocks_that_it_fails_to_read() -> Check {
    fail_the_reads_of_the_only_keeper(committee(0))
}

#[test]
fn a_main_member_keeps_the_last_copy_of_records_that_it_fails_to_read() -> Check {
    fail_the_reads_of_the_only_keeper(Committee::Main)
}

/// Seat 0 keeps everything, and gets the note of a colleague that prunes.
#[test]
fn a_colleagues_note_of_how_far_it_has_pruned_erases_nothing() -> Check {
    for committee in [committee(0), Committee::Main] {
        let mut run = Run::pruning(1, 1)?;
        let [keeper, pruner, ..] = committee.members();
        run.age(0, 30)?;
        let note = kedge_store::read_note(&run.world.machine(pruner).disk, "expired").unwrap();
        run.world.stop(keeper, Stop::Crash)?;
        kedge_store::write_note(&run.world.machine(keeper).disk, "expired", &note.unwrap())
            .unwrap();
        run.world.start(keeper)?;
        run.calm()?;
        assert_eq!(run.pruned(keeper), 0);
    }
    Ok(())
}

#[test]
fn a_colleagues_index_erases_nothing() -> Check {
    let mut run = Run::pruning(1, 1)?;
    let [keeper, pruner, ..] = committee(0).members();
    let old = run.pay(1, 2)?.record.order().expect("it is a payment").id();
    run.age(0, 20)?;
    let theirs = run.world.machine(pruner).disk.fork();
    run.world.stop(keeper, Stop::Crash)?;
    let machine = run.world.machine(keeper);
    machine.lose_index();
    for (name, size_bytes) in theirs.sizes().into_iter().filter(|it| it.0.starts_with("index-")) {
        let mut bytes = vec![0; size_bytes as usize];
        theirs.open(&name).unwrap().read_at(0, &mut bytes).unwrap();
        machine.disk.create(&name).unwrap().write_at(0, &bytes).unwrap();
    }
    run.world.start(keeper)?;
    run.calm()?;
    assert_eq!(run.pruned(keeper), 0);
    assert!(matches!(run.insist(keeper, Request::Order(old))?, Reply::Record(Some(_))));
    Ok(())
}

/// Seats 0 and 1 keep everything. Seat 1 asks the three that prune first, and upkeep is frequent.
#[test]
fn a_lost_first_file_is_fetched_from_the_one_colleague_that_has_not_pruned_it() -> Check {
    let mut run = Run::pruning(1, 2)?;
    let node = committee(0).members()[1];
    run.age(0, 20)?;
    run.world.stop(node, Stop::Crash)?;
    let disk = &run.world.machine(node).disk;
    let files = disk.list().unwrap().into_iter().filter(|it| it.starts_with("archive"));
    disk.remove(&files.min().unwrap()).unwrap();
    run.world.settings.disk.upkeep_ms = 50;
    run.world.start(node)?;
    run.calm()?;
    assert_eq!(run.pruned(node), 0);
    Ok(())
}

/// The same, but the other member that keeps everything is down for half a minute.
#[test]
fn a_lost_first_file_is_fetched_from_a_colleague_that_was_down_for_long() {
    let pruned = || -> Check<u64> {
        let mut run = Run::pruning(1, 2)?;
        let [other, node, ..] = committee(0).members();
        run.age(0, 20)?;
        run.cut_power(&[other, node])?;
        let first = run.files_by_age(node).remove(0);
        run.world.machine(node).disk.remove(&first).unwrap();
        run.world.start(node)?;
        run.run_for(seconds(30))?;
        run.calm()?;
        run.run_for(seconds(10))?;
        Ok(run.pruned(node))
    };
    assert_eq!(pruned().unwrap(), 0, "it has given up what a colleague has");
}

impl Run {
    fn files_by_age(&mut self, node: NodeId) -> Vec<String> {
        let mut files = self.world.machine(node).disk.list().unwrap();
        files.retain(|it| it.starts_with("archive"));
        files.sort();
        files
    }
}

/// Seat 0 has the only copy of its two oldest files. Their names lead nowhere for a while.
fn hide_the_files_of_the_only_keeper(committee: Committee) -> Check<(Run, Vec<String>)> {
    let mut plan = Plan { keepers: 1, ..Plan::quiet(1) };
    plan.settings.disk.retention_blocks = RETENTION_BLOCKS;
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.disk.scrub_seconds = 4;
    let mut run = Run::started(plan)?;
    run.age(0, 30)?;
    let [keeper, pruners @ ..] = committee.members();
    assert!(pruners.into_iter().all(|it| run.pruned(it) > 8));

    let hidden = run.files_by_age(keeper)[..2].to_vec();
    for name in &hidden {
        run.world.machine(keeper).disk.rename(name, &format!("away-{name}")).unwrap();
    }
    run.run_for(seconds(10))?;
    for name in &hidden {
        run.world.machine(keeper).disk.rename(&format!("away-{name}"), name).unwrap();
    }
    run.run_for(seconds(10))?;
    Ok((run, hidden))
}

#[test]
fn a_start_keeps_the_last_copy_of_files_that_were_out_of_reach() -> Check {
    for committee in [committee(0), Committee::Main] {
        let (mut run, hidden) = hide_the_files_of_the_only_keeper(committee)?;
        let keeper = committee.members()[0];
        run.world.stop(keeper, Stop::Crash)?;
        run.world.start(keeper)?;
        run.calm()?;
        assert!(run.files_by_age(keeper).starts_with(&hidden), "it has erased the last copy");
        assert_eq!(run.pruned(keeper), 0);
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_running_member_takes_back_files_that_were_out_of_reach() {
    let (run, _) = hide_the_files_of_the_only_keeper(committee(0)).unwrap();
    let keeper = committee(0).members()[0];
    assert_eq!(run.pruned(keeper), 0, "it counts files that it has as pruned");
}
