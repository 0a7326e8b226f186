//! No block becomes final while only its own committee has it.

use kedge_host::Lane;
use kedge_service::Gauges;

use super::*;
use crate::{agenda::Time, plan::RESERVE_BYTES, scenarios::disks::leave_room};

/// No member evicts anything, so all can become healthy while the store is down.
pub(super) fn keeping_all() -> Plan {
    let mut plan = plan(2);
    plan.settings.objects.local_blocks = 10_000;
    plan
}

/// A shard, all of whose blocks are stored.
pub(super) fn settled(plan: Plan) -> Check<Run> {
    let mut run = Run::rebuildable(plan)?;
    run.pay(0, 1)?;
    run.finalise_all()?;
    Ok(run)
}

impl Run {
    /// Loses shard 0, and only then mends the store.
    pub(super) fn assert_outlasts_its_shard(mut self) -> Check {
        self.await_all_final()?;
        self.cut_power(&committee(0).members())?;
        self.world.store.as_mut().unwrap().strays.clear();
        self.objects().set_weather(Weather::Fair);
        self.world.network.heal();
        self.run_for(seconds(20))?;
        assert_eq!(self.rebuild()?, 0);
        self.finish()
    }

    /// Restarts `committee` with an empty store for each member.
    fn unmount(&mut self, committee: Committee) -> Check {
        let bare = committee.members().map(|it| (it, MemoryObjects::default()));
        self.world.store.as_mut().unwrap().strays.extend(bare);
        self.restart_all(committee)
    }
}

#[test]
fn a_block_is_deposited_though_its_shard_has_no_leader_for_seconds() -> Check {
    let mut run = settled(plan(2))?;
    run.objects().set_weather(Weather::Down);
    let (leader, [first, second, ..]) = run.leader_and_followers(committee(0))?;
    run.pay(0, 1)?;
    run.run_for(millis(950))?;
    run.cut_power(&[leader, first, second])?;
    run.run_for(seconds(6))?;
    [leader, first, second].into_iter().try_for_each(|node| run.world.start(node))?;
    run.assert_outlasts_its_shard()
}

#[test]
fn a_block_is_deposited_though_finality_does_not_wait_for_the_store() -> Check {
    let mut plan = plan(2);
    plan.settings.objects.wait_ms = 0;
    let mut run = settled(plan)?;
    run.objects().set_weather(Weather::Down);
    run.write_lines(3)?;
    run.assert_outlasts_its_shard()
}

#[test]
fn a_block_that_went_to_an_empty_mount_point_is_deposited() -> Check {
    let mut run = settled(plan(2))?;
    run.unmount(committee(0))?;
    run.write_lines(3)?;
    run.assert_outlasts_its_shard()
}

#[test]
fn main_members_pass_no_deposit_on_to_an_empty_mount_point() -> Check {
    let mut run = settled(plan(2))?;
    run.objects().set_weather(Weather::Down);
    run.write_lines(3)?;
    run.await_all_final()?;
    run.unmount(Committee::Main)?;
    run.run_for(seconds(10))?;
    run.world.store.as_mut().unwrap().strays.clear();
    run.restart_all(Committee::Main)?;
    run.assert_outlasts_its_shard()
}

#[test]
fn a_follower_deposits_a_block_whose_leader_reaches_no_main_member() -> Check {
    let mut run = settled(plan(2))?;
    run.objects().set_weather(Weather::Down);
    let leader = run.leader(committee(0))?;
    run.world.network.separate(&[leader], &Committee::Main.members(), Time::MAX);
    run.write_lines(3)?;
    run.assert_outlasts_its_shard()
}

#[test]
fn deposits_outlast_new_disks_for_all_main_members_in_turn() -> Check {
    let mut plan = plan(2);
    plan.settings.objects.local_blocks = 10_000;
    let mut run = settled(plan)?;
    run.objects().set_weather(Weather::Down);
    run.write_lines(5)?;
    run.await_all_final()?;
    for node in Committee::Main.members() {
        run.restart_empty(node)?;
        run.calm()?;
    }
    run.assert_outlasts_its_shard()
}

#[test]
fn deposits_outlast_new_main_disks_that_are_short_of_room_for_a_while() -> Check {
    let mut plan = plan(2);
    plan.settings.objects.local_blocks = 10_000;
    let mut run = settled(plan)?;
    run.objects().set_weather(Weather::Down);
    run.write_lines(5)?;
    run.await_all_final()?;
    for node in Committee::Main.members() {
        run.restart_empty(node)?;
        leave_room(&mut run, &[node], RESERVE_BYTES - 1);
        run.run_for(seconds(10))?;
        run.world.machine(node).disk.set_capacity(None);
        run.calm()?;
    }
    run.assert_outlasts_its_shard()
}

/// UF5. `kedge upgrade` goes by this counter.
#[test]
fn a_block_in_an_empty_mount_point_never_counts_as_stored() -> Check {
    let mut plan = plan(2);
    plan.settings.objects.sync_ms = 5000;
    let mut run = Run::started(plan)?;
    run.unmount(committee(0))?;
    run.write_lines(1)?;
    run.await_all_final()?;
    for _ in 0..30 {
        run.run_for(seconds(1))?;
        for node in committee(0).members() {
            assert_ne!(run.counter(node, Counter::BlocksNotStored), 0, "{node}");
        }
    }
    Ok(())
}

/// A full store still shows every member's word.
#[test]
fn a_new_main_disk_is_not_healthy_without_the_deposits_that_a_full_store_lacks() -> Check {
    let mut plan = plan(2);
    plan.settings.objects.local_blocks = 10_000;
    let mut run = settled(plan)?;
    run.objects().set_weather(Weather::Full);
    // Each start begins another file of deposits, and each file takes a round trip to copy.
    for _ in 0..20 {
        run.write_lines(1)?;
        run.await_all_final()?;
        run.restart_all(Committee::Main)?;
    }
    run.run_for(seconds(10))?;
    let held = |run: &Run, node| {
        run.world.status(node).unwrap().gauges.get(Gauges::DEPOSITS).unwrap().used
    };
    let node = Committee::Main.members()[0];
    run.restart_empty(node)?;
    run.world.machine(node).disk_delay = millis(100);
    run.wait_for(|run| (!run.world.is_healthy(node)).then(|| "it is not healthy".to_owned()))?;
    let when_healthy = held(&run, node);
    run.run_for(seconds(20))?;
    assert_eq!(when_healthy, held(&run, node));
    Ok(())
}

/// Nobody else can store the blocks before the shard is lost.
#[test]
fn a_member_that_lacks_its_committees_store_lets_no_block_become_final_without_a_copy() -> Check {
    for should_lead in [true, false] {
        let mut plan = plan(2);
        plan.settings.objects.local_blocks = 10_000;
        let mut run = settled(plan)?;
        let (_, [node, ..]) = run.leader_and_followers(committee(0))?;
        let store = run.world.store.take();
        run.world.stop(node, Stop::Crash)?;
        if should_lead {
            run.world.machine(node).priority += 1;
        }
        run.world.start(node)?;
        run.world.store = store;
        run.run_for(seconds(60))?;
        assert_eq!(run.leader(committee(0))? == node, should_lead);
        let has_alarm = run.has_alarm(node, "objects.url is not set");

        run.objects().set_weather(Weather::Down);
        run.write_lines(5)?;
        run.assert_outlasts_its_shard()?;
        assert!(has_alarm);
    }
    Ok(())
}

#[test]
fn main_members_that_lack_the_setting_keep_deposits_until_they_have_it() -> Check {
    let mut run = settled(keeping_all())?;
    let store = run.world.store.take();
    run.restart_all(Committee::Main)?;
    run.world.store = store;
    run.objects().set_weather(Weather::Down);
    run.write_lines(3)?;
    run.await_all_final()?;
    run.restart_all(Committee::Main)?;
    run.assert_outlasts_its_shard()
}

/// The store is down, and a shard has blocks that every main member has refused for some time.
fn with_refused_blocks() -> Check<Run> {
    let mut run = settled(plan(2))?;
    run.objects().set_weather(Weather::Down);
    for node in Committee::Main.members() {
        run.world.stop(node, Stop::Crash)?;
        let spool = kedge_store::Spool::open(run.world.machine(node).disk.shared()).unwrap();
        spool.append(&[("earlier".to_owned(), vec![0; 1 << 20])]).unwrap();
        leave_room(&mut run, &[node], RESERVE_BYTES + (1 << 19));
        run.world.start(node)?;
    }
    let before = run.world.oracle.final_height(shard(0));
    run.write_lines(3)?;
    run.run_for(seconds(20))?;
    assert_eq!(run.world.oracle.final_height(shard(0)), before);
    let leader = run.leader(committee(0))?;
    assert!(run.has_alarm(leader, "no main member has room for block"));
    Ok(run)
}

#[test]
fn a_block_that_main_members_refuse_waits_until_one_has_room_and_then_outlasts_its_shard() -> Check
{
    let mut run = with_refused_blocks()?;
    run.world.machine(Committee::Main.members()[3]).disk.set_capacity(None);
    run.assert_outlasts_its_shard()
}

#[test]
fn a_block_that_main_members_refuse_is_final_once_the_store_is_back() -> Check {
    let mut run = with_refused_blocks()?;
    run.objects().set_weather(Weather::Fair);
    run.await_all_final()?;
    run.run_for(seconds(10))?;
    run.assert_no_alarm(committee(0));
    run.finish()
}

/// The one that has it may be the next to get a new disk.
#[test]
fn main_members_that_are_slow_to_answer_leave_no_final_block_with_one_copy() -> Check {
    let mut run = settled(keeping_all())?;
    run.objects().set_weather(Weather::Down);
    let [_, slow @ ..] = Committee::Main.members();
    let until = run.world.now + seconds(12);
    for node in slow {
        run.world.machine(node).stalled_until.insert(Lane::Spool, until);
    }
    run.write_lines(1)?;
    run.await_all_final()?;
    assert_eq!(run.count(Counter::DepositsFailed), 0);
    Ok(())
}

/// Each is repeated, since its answer is late.
#[test]
fn a_main_member_writes_a_deposit_once_however_often_it_comes() -> Check {
    let mut run = settled(keeping_all())?;
    run.objects().set_weather(Weather::Down);
    run.write_lines(1)?;
    for node in committee(0).members() {
        let ways = Committee::Main.members().map(|it| ((it, node), millis(1200)));
        run.world.network.distances.extend(ways);
    }
    run.write_lines(2)?;
    run.await_all_final()?;
    for node in Committee::Main.members() {
        let spool = kedge_store::Spool::open(run.world.machine(node).disk.shared()).unwrap();
        let objects = spool.read_from((0, 0), usize::MAX, u64::MAX).unwrap().unwrap().objects;
        let copies = |name: &String| objects.iter().filter(|it| it.0 == *name).count();
        assert!(objects.iter().all(|(name, _)| copies(name) == 1), "{node}");
    }
    Ok(())
}
