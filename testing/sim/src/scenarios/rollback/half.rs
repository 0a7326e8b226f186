//! A restarted main shard waits for more than half of the shards, and any of them can show old disks.

use kedge_ledger::{NodeId, testing::shard};
use kedge_service::Counter;

use crate::{
    agenda::{Time, seconds},
    scenarios::{Check, Committee, Plan, Run, committee, ticket},
};

#[test]
fn after_a_loss_of_all_power_sound_shards_pay_whatever_has_become_of_fewer_than_half() -> Check {
    let mut run = Run::started(Plan::quiet(5))?;
    run.run_loaded(seconds(2))?;
    run.calm()?;
    let dead = [&committee(3).members()[..2], &committee(4).members()].concat();
    let (began, mut others) = (run.world.now, run.world.nodes());
    run.cut_power(&others)?;
    others.retain(|it| !dead.contains(it));
    run.start_each(&others)?;

    let sent = ticket(run.pay(0, 1)?);
    run.await_arrival(sent)?;
    assert!(run.world.now < began + seconds(10));
    for node in Committee::Main.members() {
        let unheard = run.world.status(node).expect("it is up").unheard_shards;
        assert_eq!(unheard, [shard(3), shard(4)], "a rebuild must still wait for those");
    }
    run.calm()?;
    let has_heard_all = |it| run.world.status(it).is_some_and(|it| it.unheard_shards.is_empty());
    assert!(Committee::Main.members().into_iter().all(has_heard_all));
    assert_eq!(run.count(Counter::RollbacksFound), 0);
    run.finish()
}

/// Only the shard that is down has had an anchor since the disks were copied.
#[test]
fn idle_shards_show_old_main_disks_the_block_that_they_lack() -> Check {
    let mut run = Run::started(Plan::quiet(3))?;
    let old = run.copy_disks(Committee::Main);
    run.pay(2, 5)?;
    run.run_for(seconds(4))?;
    run.cut_power(&committee(2).members())?;
    run.swap_disks(Committee::Main, old)?;
    run.run_for(seconds(15))?;
    run.assert_stopped(Committee::Main, "main block 1 is final")
}

/// The price of not waiting: a height is signed twice. The shard that shows it has had no anchor.
#[test]
fn old_main_disks_that_have_gone_on_halt_once_a_silent_shard_shows_another_block() -> Check {
    let mut run = Run::started(Plan::quiet(5))?;
    let (old, main) = (run.copy_disks(Committee::Main), Committee::Main.members());
    let unaware = [committee(0), committee(1), committee(2)].map(Committee::members).concat();
    let aware = [main, committee(3).members(), committee(4).members()].concat();
    run.world.network.separate(&unaware, &aware, Time::MAX);
    run.pay(4, 9)?;
    run.run_for(seconds(4))?;
    run.cut_power(&aware)?;
    run.world.network.heal();
    run.swap_disks(Committee::Main, old)?;
    run.world.oracle.forget_main_blocks();
    for _ in 0..4 {
        run.run_for(seconds(3))?;
        run.pay(0, 5)?;
    }
    let height = |node: NodeId| run.world.status(node).map_or(0, |it| it.main_height.0);
    assert!(main.into_iter().all(|it| height(it) > 1));

    run.start_each(&committee(3).members())?;
    run.run_for(seconds(5))?;
    run.assert_stopped(Committee::Main, "another main block 1 is final")
}

/// Were every main block spread, each idle shard would seal blocks only to cut those out of its log.
#[test]
fn an_idle_ledger_comes_to_rest() -> Check {
    let mut run = Run::started(Plan::quiet(3))?;
    run.run_loaded(seconds(2))?;
    run.calm()?;
    let logs = |run: &Run| {
        Vec::from_iter(
            run.world.nodes().into_iter().map(|it| run.world.status(it).map(|it| it.last_entry)),
        )
    };
    run.run_for(seconds(10))?;
    let before = logs(&run);
    run.run_for(seconds(30))?;
    assert_eq!(logs(&run), before);
    Ok(())
}
