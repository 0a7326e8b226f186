//! Deposits outlast old and damaged main disks, and a block of any size is deposited.

use kedge_host::Lane;
use kedge_service::Gauges;

use super::{
    deposits::{keeping_all, settled},
    *,
};
use crate::world::Soundness;

impl Run {
    fn deposited_bytes(&self, node: NodeId) -> u64 {
        self.world.status(node).unwrap().gauges.get(Gauges::DEPOSITS).unwrap().used
    }

    fn deposit_some(&mut self) -> Check {
        self.objects().set_weather(Weather::Down);
        self.write_lines(5)?;
        self.await_all_final()
    }
}

#[test]
fn deposits_outlast_old_disks_for_all_main_members_in_turn() -> Check {
    let mut run = settled(keeping_all())?;
    let old_disks = Committee::Main.members().map(|it| (it, run.world.machine(it).disk.fork()));
    run.deposit_some()?;
    for (node, old_disk) in old_disks {
        run.world.stop(node, Stop::Crash)?;
        let machine = run.world.machine(node);
        (machine.disk, machine.soundness) = (old_disk, Soundness::Recovering);
        run.world.start(node)?;
        run.calm()?;
    }
    run.assert_outlasts_its_shard()
}

/// Starts a main member without its deposits, once `hinder` has been told of it and its colleagues.
fn assert_is_healthy_only_with_the_deposits(hinder: impl Fn(&mut Run, [NodeId; 5])) -> Check {
    let mut run = settled(keeping_all())?;
    let members @ [node, colleagues @ ..] = Committee::Main.members();
    run.deposit_some()?;
    run.world.stop(node, Stop::Crash)?;
    run.lose_deposits(node);
    let least = colleagues.map(|it| run.deposited_bytes(it)).into_iter().min().unwrap();
    hinder(&mut run, members);
    run.world.start(node)?;
    run.wait_for(|run| (!run.world.is_healthy(node)).then(|| "it is not healthy".to_owned()))?;
    assert!(run.deposited_bytes(node) >= least, "{} of {least}", run.deposited_bytes(node));
    Ok(())
}

impl Run {
    fn lose_deposits(&mut self, node: NodeId) {
        let disk = &self.world.machine(node).disk;
        for name in disk.list().unwrap().into_iter().filter(|it| it.starts_with("spool-")) {
            disk.remove(&name).unwrap();
        }
    }

    /// What these read for their colleagues takes so long from now.
    fn stall_serving(&mut self, nodes: &[NodeId], length: Duration) {
        let until = self.world.now + length;
        for &node in nodes {
            self.world.machine(node).stalled_until.insert(Lane::Serve, until);
        }
    }
}

#[test]
fn a_main_member_on_a_slow_link_is_not_healthy_before_it_has_the_deposits() -> Check {
    assert_is_healthy_only_with_the_deposits(|run, [node, colleagues @ ..]| {
        for colleague in colleagues {
            let rate = run.deposited_bytes(colleague) / 10;
            run.world.network.bulk_rates.insert((colleague, node), rate);
        }
    })
}

#[test]
fn a_main_member_beside_slow_disks_is_not_healthy_before_it_has_the_deposits() -> Check {
    assert_is_healthy_only_with_the_deposits(|run, [_, colleagues @ ..]| {
        run.stall_serving(&colleagues, seconds(25));
    })
}

/// Two of the three that it has heard never had some blocks, and the third has lost them too.
#[test]
fn two_new_main_disks_do_not_vouch_for_each_other_while_a_keeper_is_slow() -> Check {
    let mut run = settled(keeping_all())?;
    let [first, second, keeper, ..] = Committee::Main.members();
    run.deposit_some()?;
    run.stall_serving(&[keeper], seconds(40));
    for node in [first, second] {
        run.world.stop(node, Stop::Crash)?;
        run.lose_deposits(node);
        run.world.start(node)?;
    }
    run.run_for(seconds(30))?;
    for node in [first, second] {
        let waiting_for = run.world.status(node).unwrap().waiting_for;
        assert_eq!(waiting_for.as_deref(), Some("the deposits of main-2"));
    }
    run.calm()?;
    run.assert_outlasts_its_shard()
}

#[test]
fn two_new_main_disks_do_not_vouch_for_each_other_while_a_keeper_is_down_and_excused() -> Check {
    let mut run = settled(keeping_all())?;
    let [first, second, keeper, ..] = Committee::Main.members();
    run.deposit_some()?;
    run.cut_power(&[keeper])?;
    run.run_for(seconds(70))?;
    [first, second].into_iter().try_for_each(|node| run.restart_empty(node))?;
    run.run_for(seconds(40))?;
    for node in [first, second] {
        let waiting_for = run.world.status(node).unwrap().waiting_for;
        assert_eq!(waiting_for.as_deref(), Some("the deposits of main-2"));
    }
    run.world.start(keeper)?;
    run.calm()?;
    run.assert_outlasts_its_shard()
}

/// Neither knows that its disk is old.
#[test]
fn two_old_main_disks_do_not_vouch_for_each_other_while_a_keeper_is_down_and_excused() -> Check {
    let mut run = settled(keeping_all())?;
    let [first, second, keeper, ..] = Committee::Main.members();
    run.deposit_some()?;
    run.cut_power(&[keeper])?;
    run.run_for(seconds(70))?;
    for node in [first, second] {
        run.world.stop(node, Stop::Crash)?;
        run.lose_deposits(node);
    }
    for _ in 0..2 {
        [first, second].into_iter().try_for_each(|node| run.world.start(node))?;
        run.run_for(seconds(40))?;
        for node in [first, second] {
            let waiting_for = run.world.status(node).unwrap().waiting_for;
            assert_eq!(waiting_for.as_deref(), Some("the deposits of main-2"));
        }
        [first, second].into_iter().try_for_each(|node| run.world.stop(node, Stop::Crash))?;
    }
    [first, second, keeper].into_iter().try_for_each(|node| run.world.start(node))?;
    run.calm()?;
    run.assert_outlasts_its_shard()
}

#[test]
fn main_members_that_start_together_without_the_fifth_are_healthy_once_the_store_is_back() -> Check
{
    let mut run = settled(keeping_all())?;
    let [first, second, .., dead] = Committee::Main.members();
    run.deposit_some()?;
    run.cut_power(&[dead])?;
    run.run_for(seconds(70))?;
    run.cut_power(&[first, second])?;
    [first, second].into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(20))?;
    run.objects().set_weather(Weather::Fair);
    run.wait_for(|run| {
        let waiting = [first, second].into_iter().find(|&it| !run.world.is_healthy(it));
        waiting.map(|it| format!("{it} is not healthy"))
    })
}

#[test]
fn a_main_member_that_is_down_keeps_no_colleague_from_health_during_an_outage() -> Check {
    let mut run = settled(keeping_all())?;
    let [node, .., dead] = Committee::Main.members();
    run.deposit_some()?;
    run.cut_power(&[dead, node])?;
    run.world.start(node)?;
    run.wait_for(|run| (!run.world.is_healthy(node)).then(|| "it is not healthy".to_owned()))
}

/// Those two and its own disk may have been the three that had a block.
#[test]
fn a_main_member_that_starts_is_not_healthy_while_two_colleagues_are_silent_and_says_which() -> Check
{
    let mut run = settled(keeping_all())?;
    let [node, .., fourth, fifth] = Committee::Main.members();
    run.stall_serving(&[fourth, fifth], seconds(40));
    run.world.stop(node, Stop::Crash)?;
    run.world.start(node)?;
    run.run_for(seconds(30))?;
    let waiting_for = run.world.status(node).unwrap().waiting_for.unwrap_or_default();
    assert_eq!(waiting_for, "the deposits of main-3, main-4");
    run.finish()
}

#[test]
fn a_main_member_that_starts_again_copies_no_deposit_that_it_has() -> Check {
    let mut run = settled(keeping_all())?;
    run.deposit_some()?;
    let (node, mut sizes) = (Committee::Main.members()[0], Vec::new());
    for _ in 0..3 {
        run.world.stop(node, Stop::Crash)?;
        run.world.start(node)?;
        run.calm()?;
        let files = run.world.machine(node).disk.shared();
        let spool = kedge_store::Spool::open(files).unwrap();
        let read = |place| spool.read_from(place, usize::MAX, u64::MAX).unwrap();
        let found = std::iter::successors(read((0, 0)), |last| read(last.next));
        let is_body = |name: &str| name.rsplit('/').next().unwrap().contains('-');
        sizes.push(found.flat_map(|it| it.objects).filter(|(name, _)| is_body(name)).count());
    }
    assert!(sizes[0] >= 10 && sizes.iter().all(|it| *it == sizes[0]), "{sizes:?}");
    Ok(())
}

/// Every record of each member is damaged, so only what has been copied again can be left.
#[test]
fn deposits_outlast_damage_at_all_running_main_members_in_turn() -> Check {
    let mut plan = keeping_all();
    plan.settings.disk.scrub_seconds = 4;
    let mut run = settled(plan)?;
    run.deposit_some()?;
    for node in Committee::Main.members() {
        let disk = &run.world.machine(node).disk;
        for (name, size) in disk.sizes().into_iter().filter(|it| it.0.starts_with("spool-")) {
            (0..size).step_by(101).for_each(|byte| disk.flip_bit_at(&name, 8 * byte));
        }
        run.run_for(seconds(4))?;
        assert!(run.has_alarm(node, "deposits on its disk are damaged"), "{node}");
        run.calm()?;
    }
    run.assert_outlasts_its_shard()
}

#[test]
fn the_alarm_of_a_damaged_deposit_ends_once_the_store_has_the_deposits() -> Check {
    let mut plan = keeping_all();
    plan.settings.disk.scrub_seconds = 4;
    let mut run = settled(plan)?;
    run.deposit_some()?;
    let node = Committee::Main.members()[0];
    let disk = &run.world.machine(node).disk;
    let (name, _) = disk.sizes().into_iter().find(|it| it.0.starts_with("spool-")).unwrap();
    disk.flip_bit_at(&name, 800);
    run.run_for(seconds(20))?;
    assert_eq!(run.counter(node, Counter::DepositsDamaged), 1);

    run.objects().set_weather(Weather::Fair);
    run.run_for(seconds(10))?;
    assert_eq!(run.deposited_bytes(node), 0);
    run.assert_no_alarm(Committee::Main);
    Ok(())
}

/// Both shards are lost, so only the parts have the block that hands the bucket over, and the one that
/// adopts it.
#[test]
fn a_shard_is_rebuilt_from_the_parts_of_its_blocks_and_of_the_block_that_gave_it_a_bucket() -> Check
{
    let mut plan = keeping_all();
    plan.settings.objects.deposit_part_bytes = 256;
    let mut run = settled(plan)?;
    run.objects().set_weather(Weather::Down);
    for (home, epoch) in [(1, 1), (0, 2)] {
        run.begin_move(home);
        run.await_epoch(home, epoch)?;
        run.await_all_final()?;
    }
    run.deposit_some()?;
    assert_eq!(run.count(Counter::DepositsFailed), 0);
    run.restart_empty(Committee::Main.members()[0])?;
    run.calm()?;

    run.cut_power(&[committee(0).members(), committee(1).members()].concat())?;
    run.objects().set_weather(Weather::Fair);
    run.run_for(seconds(20))?;
    for shard in ["shard-0", "shard-1"] {
        assert!(run.names(shard).iter().any(|it| it.contains("-part-1-of-")), "{shard}");
    }
    assert!(run.replay()?.is_ok());
    committee(1).members().into_iter().try_for_each(|node| run.world.start(node))?;
    assert_eq!(run.rebuild()?, 0);
    run.finish()
}
