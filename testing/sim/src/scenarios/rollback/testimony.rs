//! A shard that cannot elect holds up no other if four of its members run.

use kedge_service::Counter;

use crate::{
    agenda::seconds,
    plan::Growth,
    scenarios::{Check, Committee, Plan, Run, committee, ticket},
};

fn used_ledger(shards: usize) -> Check<Run> {
    let mut run = Run::started(Plan::quiet(shards))?;
    run.run_loaded(seconds(2))?;
    run.calm()?;
    Ok(run)
}

#[test]
fn after_a_loss_of_all_power_one_dead_machine_stops_only_its_own_shard() -> Check {
    let mut run = used_ledger(3)?;
    let [dead, four @ ..] = committee(2).members();
    run.cut_power(&run.world.nodes())?;
    run.start_each(&run.others(committee(2)))?;
    run.start_each(&four)?;
    run.run_for(seconds(10))?;

    let sent = [ticket(run.pay(0, 1)?), ticket(run.pay(1, 0)?)];
    sent.into_iter().try_for_each(|it| run.await_arrival(it).map(drop))?;
    run.start_each(&[dead])?;
    assert_eq!(run.count(Counter::RollbacksFound), 0);
    run.finish()
}

/// Of the four, only one has the block, in a part of its log that it cannot apply.
#[test]
fn a_shard_that_cannot_elect_still_shows_the_main_shard_that_its_disks_are_old() -> Check {
    let mut run = used_ledger(1)?;
    let (old_main, old_shard) = (run.copy_disks(Committee::Main), run.copy_disks(committee(0)));
    run.pay(0, 1)?;
    run.calm()?;
    let members = committee(0).members();
    run.cut_power(&members)?;
    for (node, disk) in members.into_iter().zip(old_shard).take(3) {
        run.world.machine(node).disk = disk;
    }
    run.swap_disks(Committee::Main, old_main)?;
    run.start_each(&members[..4])?;
    run.run_for(seconds(20))?;
    run.assert_stopped(Committee::Main, "this committee's log lacks it")
}

#[test]
fn three_disks_and_an_empty_one_do_not_speak_for_their_shard() -> Check {
    let mut run = used_ledger(2)?;
    let [_, four @ ..] = committee(1).members();
    run.cut_power(&run.world.nodes())?;
    run.world.machine(four[0]).disk = Default::default();
    run.start_each(&run.others(committee(1)))?;
    run.start_each(&four)?;
    run.run_for(seconds(60))?;
    run.assert_waits(Committee::Main, "shard 1")
}

#[test]
fn a_shard_that_was_admitted_and_never_started_holds_up_no_other() -> Check {
    let mut run = used_ledger(2)?;
    // The operator takes it for started, and leaves it alone.
    run.world.bootstrapped.insert(committee(2));
    run.make(Growth::Shard)?;
    run.run_for(seconds(3))?;
    run.cut_power(&Committee::Main.members())?;
    run.start_each(&Committee::Main.members())?;
    run.run_for(seconds(10))?;

    let sent = ticket(run.pay(0, 1)?);
    run.await_arrival(sent)?;
    run.assert_stopped(committee(2), "run `kedge admit`")
}

#[test]
fn five_empty_disks_of_an_added_shard_that_has_had_a_block_are_still_awaited() -> Check {
    let mut run = used_ledger(1)?;
    run.make(Growth::Shard)?;
    run.leader(committee(1))?;
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    run.calm()?;
    run.cut_power(&Committee::Main.members())?;
    run.swap_disks(committee(1), Default::default())?;
    run.start_each(&Committee::Main.members())?;
    run.run_for(seconds(60))?;
    run.assert_waits(Committee::Main, "shard 1")
}
