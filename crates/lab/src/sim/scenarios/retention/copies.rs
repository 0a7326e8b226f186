//! A block stays on three disks until three members' retentions have passed it.

use kedge_ledger::MAJORITY;

use super::{Check, Run, committee};
use crate::sim::{agenda::seconds, world::Committee};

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
