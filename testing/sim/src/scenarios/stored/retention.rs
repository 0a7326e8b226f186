//! Only a retention deletes from the store, and what it has deleted stays known.

use super::*;
use crate::plan::Growth;

impl Run {
    /// A shard of 300 blocks, in which all but the first `keepers` seats keep 20.
    fn pruned_with_store(keepers: usize) -> Check<Self> {
        let mut plan = Plan { keepers, ..plan(1) };
        plan.settings.disk.retention_blocks = 20;
        let mut run = Self::started(plan)?;
        run.write_lines(150)?;
        run.run_for(seconds(8))?;
        Ok(run)
    }
}

#[test]
fn a_keeper_that_starts_empty_without_the_store_has_nothing_deleted() -> Check {
    for weather in [Some(Weather::Down), Some(Weather::Empty), None] {
        let (mut run, [keeper, ..]) = (Run::pruned_with_store(1)?, committee(0).members());
        if let Some(weather) = weather {
            run.objects().set_weather(weather);
            run.restart_empty(keeper)?;
            run.run_for(seconds(20))?;
            run.objects().set_weather(Weather::Fair);
        } else {
            let store = run.world.store.take();
            run.restart_empty(keeper)?;
            run.world.store = store;
            run.run_for(seconds(20))?;
            run.cut_power(&[keeper])?;
        }
        run.calm()?;
        run.run_for(seconds(10))?;
        assert!((1..=300).all(|height| run.has_stored(height)), "{weather:?}");
        if weather.is_some() {
            assert_eq!(run.refusal_of(keeper, first_record())?, None);
        }
    }
    Ok(())
}

#[test]
fn an_old_disk_and_an_empty_one_learn_what_was_pruned_before_the_retention_was_raised() -> Check {
    bring_disks_back_under(Growth::Retention(100_000), &[])
}

#[test]
fn an_old_disk_and_an_empty_one_learn_what_was_pruned_before_the_retention_was_lifted() -> Check {
    let alarm = "disk.retention_blocks prunes nothing until the operator runs `kedge retention 40`";
    bring_disks_back_under(Growth::Retention(0), &[alarm])
}

fn bring_disks_back_under(retention: Growth, alarms: &[&str]) -> Check {
    let mut plan = Plan { keepers: 0, ..plan(1) };
    plan.settings.disk.retention_blocks = 40;
    let mut run = Run::started(plan)?;
    run.write_lines(10)?;
    run.run_for(seconds(5))?;
    let (_, [old, emptied, dead, _]) = run.leader_and_followers(committee(0))?;
    let copy = run.world.machine(old).disk.fork();
    run.write_lines(160)?;
    run.run_for(seconds(8))?;
    assert!(!run.has_stored(1));
    run.make(retention)?;

    run.restart_empty(old)?;
    run.cut_power(&[old])?;
    run.world.machine(old).disk = copy;
    run.calm()?;
    run.cut_power(&[dead])?;
    run.restart_empty(emptied)?;
    run.run_for(seconds(20))?;
    for node in [old, emptied] {
        let status = run.world.status(node).unwrap();
        assert_eq!(status.waiting_for, None);
        assert_eq!(status.alarms, alarms);
        assert!(matches!(run.refusal_of(node, first_record())?, Some(Refusal::Pruned(_))));
    }
    Ok(())
}

#[test]
fn a_retention_frees_a_store_that_takes_no_write() -> Check {
    let mut plan = Plan { keepers: 0, ..plan(1) };
    plan.settings.disk.retention_blocks = 20;
    let mut run = Run::started(plan)?;
    run.make(Growth::Retention(0))?;
    run.write_lines(150)?;
    run.run_for(seconds(8))?;
    run.objects().set_weather(Weather::Full);
    run.make(Growth::Retention(20))?;
    run.restart_all(committee(0))?;
    run.run_for(seconds(20))?;
    assert!(!run.has_stored(256) && run.has_stored(257));
    Ok(())
}

/// All but the first `keepers` seats prune before the store ever works.
fn pruned_before_the_store(keepers: usize) -> Check<Run> {
    let mut plan = Plan { keepers, ..plan(2) };
    (plan.settings.disk.retention_blocks, plan.settings.objects.local_blocks) = (20, 10_000);
    plan.settings.disk.scrub_seconds = 1_000_000;
    let mut run = Run::rebuildable(plan)?;
    run.objects().set_weather(Weather::Down);
    for _ in 0..150 {
        run.pay(0, 0)?;
        run.run_for(millis(500))?;
    }
    run.cut_power(&committee(0).members()[..keepers])?;
    run.objects().set_weather(Weather::Fair);
    run.run_for(seconds(15))?;
    // As if no deposits had brought them.
    let pruned = run.counter(committee(0).members()[4], Counter::BlocksPruned);
    assert!(pruned >= 100);
    (1..=pruned).for_each(|height| run.unstore(height));
    Ok(run)
}

impl Run {
    fn assert_all_know_of_the_pruning(&mut self) -> Check {
        self.run_for(seconds(20))?;
        for node in committee(0).members() {
            assert_eq!(self.world.status(node).unwrap().waiting_for, None);
            assert!(matches!(self.refusal_of(node, first_record())?, Some(Refusal::Pruned(_))));
        }
        Ok(())
    }
}

/// A new member cannot read a word until its roster has that seat's new key.
#[test]
fn a_rebuilt_committee_learns_what_was_pruned_though_one_word_is_unreadable_at_first() -> Check {
    let (mut run, [.., last]) = (pruned_before_the_store(0)?, committee(0).members());
    run.rebuild()?;
    run.cut_power(&[last])?;
    let name = run.names("/shard-0/members/4").remove(0);
    let word = run.objects().with(|all| all.remove(&name)).unwrap();
    run.run_for(seconds(5))?;
    run.objects().with(|all| all.insert(name, word));
    run.world.start(last)?;
    run.assert_all_know_of_the_pruning()
}

#[test]
fn a_rebuilt_committee_does_not_wait_for_blocks_that_only_a_lost_keeper_had() -> Check {
    let mut run = pruned_before_the_store(1)?;
    run.rebuild()?;
    run.assert_all_know_of_the_pruning()
}

#[test]
fn a_keeper_stores_what_its_colleagues_pruned_and_passed_over() -> Check {
    let (mut run, [keeper, ..]) = (pruned_before_the_store(1)?, committee(0).members());
    run.world.start(keeper)?;
    run.run_for(seconds(10))?;
    assert!((10..=150).all(|height| run.has_stored(height)));
    Ok(())
}

/// A bucket moves to shard 0, an evicted block of that shard is lost and signed away, and the shard
/// loses its disks under load while the store is slow. The retention then passes the loss.
#[test]
fn a_retention_a_move_a_signed_loss_and_a_rebuild_go_together() {
    let story = |seed| -> Check {
        let mut plan = Plan { keepers: 0, load: Plan::draw(seed).load, ..plan(2) };
        (plan.setup.seed, plan.settings.disk.retention_blocks) = (seed, 30);
        let (mut run, [node, ..]) = (Run::rebuildable(plan)?, committee(0).members());
        run.write_lines(35)?;
        run.clients.move_buckets(&run.world, &[account(1).bucket()], shard(0));
        run.run_loaded(seconds(5))?;
        run.calm()?;
        run.run_for(seconds(8))?;
        let lost = run.counter(node, Counter::BlocksEvicted) - seed;
        assert!((1..lost).contains(&run.counter(node, Counter::BlocksPruned)));
        run.unstore(lost);
        run.accept_loss(committee(0), lost, lost)?;
        run.run_for(seconds(10))?;

        run.set_round_trip(seconds(2));
        run.clients.move_buckets(&run.world, &[account(2).bucket()], shard(1));
        run.run_loaded(seconds(2 + seed))?;
        run.cut_power(&committee(0).members())?;
        run.set_round_trip(millis(25));
        run.run_for(seconds(30))?;
        run.rebuild()?;
        run.calm()?;
        run.run_for(seconds(8))?;
        for _ in 0..50 {
            run.pay(0, 0)?;
            run.run_for(millis(500))?;
        }
        run.calm()?;
        run.run_for(seconds(8))?;
        assert!(run.counter(node, Counter::BlocksPruned) >= lost);
        run.assert_no_alarm(committee(0));
        run.assert_all_know_of_the_pruning()
    };
    let story = |seed| story(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    (0..4).into_par_iter().for_each(story);
}
