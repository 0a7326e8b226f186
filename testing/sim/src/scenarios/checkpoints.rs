//! Shards with so many accounts that each checkpoint adds a layer to those of the last.

use std::{sync::Arc, time::Duration};

use kedge_committee::Position;
use kedge_ledger::{
    Amount, NodeId, ThisThread,
    testing::{Setup, account, shard},
};
use kedge_service::Counter;
use kedge_shard::CheckpointReader;
use kedge_store::{Checkpoints, Disk, MemoryDisk};

use super::{Check, Plan, Run, Soundness, Stop, committee, disks::leave_room};
use crate::{
    agenda::{Time, millis, seconds},
    dice::Dice,
    harsh,
};

const ACCOUNTS: u64 = 120;

/// A ledger whose members have about a dozen layers each.
fn layered(adjust: impl FnOnce(&mut Plan)) -> Check<(Run, NodeId, [NodeId; 4])> {
    let mut plan = Plan::quiet(1);
    plan.setup = Setup::new(1, vec![1000; ACCOUNTS as usize]);
    plan.settings.disk.checkpoint_log_bytes = 3000;
    adjust(&mut plan);
    let mut run = Run::started(plan)?;
    run.pay_around(40)?;
    let (leader, followers) = run.leader_and_followers(committee(0))?;
    assert!(layers(&run.world.machine(leader).disk).len() >= 6);
    Ok((run, leader, followers))
}

fn layers(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|it| it.starts_with("checkpoint-layer-")).collect()
}

impl Run {
    /// Makes so many blocks, each with a payment between other accounts.
    fn pay_around(&mut self, blocks: u64) -> Check {
        let mut dice = Dice::new(self.world.now.as_millis() as u64);
        for _ in 0..blocks {
            let [payer, payee] = [(); 2].map(|()| dice.within(0..ACCOUNTS));
            self.pay(payer, payee)?;
            self.run_for(millis(500))?;
        }
        Ok(())
    }

    fn counted_by(&self, node: NodeId, counter: Counter) -> u64 {
        self.world.status(node).expect("it is up").counters.get(counter)
    }

    /// Where `node`'s newest checkpoint is, and how far its layers have swept.
    fn newest_sweep(&mut self, node: NodeId) -> Option<(Position, Option<u64>)> {
        let disk = self.world.machine(node).disk.fork().shared();
        let checkpoints = Checkpoints::open(disk, &self.world.settings.store).unwrap();
        let newest = *checkpoints.list().first()?;
        Some((newest, checkpoints.last_mark(newest).unwrap()))
    }

    /// Each member must start from its own layers, with no colleague's checkpoint.
    fn finish_after_a_blackout(mut self) -> Check {
        self.calm()?;
        let members = committee(0).members();
        self.cut_power(&members)?;
        for &node in &members {
            assert!(self.world.newest_slot(node)?.is_some(), "{node} has no sound checkpoint");
            self.world.start(node)?;
        }
        self.finish()
    }
}

#[test]
fn layers_outlast_blackouts_before_and_after_the_sweep_has_gone_round() -> Check {
    let (mut run, leader, _) = layered(|_| {})?;
    let first = layers(&run.world.machine(leader).disk).remove(0);
    for blocks in 1..24 {
        run.pay_around(blocks)?;
        run.cut_power(&committee(0).members())?;
        run.calm()?;
    }
    assert!(!layers(&run.world.machine(leader).disk).contains(&first));
    assert_eq!(run.count(Counter::CheckpointsInstalled), 0);
    run.finish_after_a_blackout()
}

#[test]
fn a_damaged_newest_layer_costs_a_replay_and_an_older_one_a_fetch() -> Check {
    for is_newest in [true, false] {
        let (mut run, _, [node, ..]) = layered(|_| {})?;
        run.calm()?;
        run.world.stop(node, Stop::Crash)?;
        let machine = run.world.machine(node);
        let layers = layers(&machine.disk);
        machine.disk.flip_bit_at(&layers[if is_newest { layers.len() - 1 } else { 2 }], 8 * 22);
        machine.soundness = Soundness::Recovering;
        run.calm()?;
        assert_eq!(run.counted_by(node, Counter::CheckpointsInstalled), u64::from(!is_newest));
        run.pay_around(12)?;
        run.finish_after_a_blackout()?;
    }
    Ok(())
}

#[test]
fn an_empty_member_is_refilled_though_each_colleague_has_a_damaged_layer() -> Check {
    let (mut run, leader, [empty, others @ ..]) = layered(|_| {})?;
    for node in others.into_iter().chain([leader]) {
        let disk = &run.world.machine(node).disk;
        disk.flip_bit_at(&layers(disk)[2], 8 * 22);
    }
    run.restart_empty(empty)?;
    run.run_for(seconds(20))?;
    assert!(run.world.is_healthy(empty));
    run.finish()
}

#[test]
fn a_layer_that_is_deleted_or_rots_is_written_afresh_while_payments_go_on() -> Check {
    let (mut run, _, [robbed, rotten, ..]) = layered(|plan| plan.settings.disk.scrub_seconds = 70)?;
    let disk = run.world.machine(robbed).disk.clone();
    disk.remove(&layers(&disk)[2]).and_then(|()| disk.sync_folder()).unwrap();
    let disk = &run.world.machine(rotten).disk;
    disk.flip_bit_at(&layers(disk)[2], 8 * 22);
    run.pay_around(12)?;
    assert!(run.world.newest_slot(robbed)?.is_some() && run.world.newest_slot(rotten)?.is_some());
    run.pay_around(30)?;
    run.finish_after_a_blackout()
}

/// No checkpoint falls due, so none is given a trial that would find the damage.
#[test]
fn a_layer_that_rots_on_an_idle_shard_is_written_afresh_within_the_time_of_a_scrub() -> Check {
    let (mut run, _, [rotten, ..]) = layered(|plan| plan.settings.disk.scrub_seconds = 70)?;
    run.calm()?;
    run.run_for(seconds(2))?;
    let disk = &run.world.machine(rotten).disk;
    disk.flip_bit_at(&layers(disk)[2], 8 * 22);
    run.run_for(seconds(6))?;
    assert_eq!(run.world.newest_slot(rotten)?, None);
    run.run_for(seconds(15))?;
    assert!(run.world.newest_slot(rotten)?.is_some(), "the layer is still rotten");
    run.finish_after_a_blackout()
}

#[test]
fn changes_are_not_forgotten_when_there_is_no_room_for_their_checkpoint() -> Check {
    let (mut run, _, [node, ..]) = layered(|_| {})?;
    leave_room(&mut run, &[node], 40_000);
    run.run_for(seconds(3))?;
    let before = (run.world.newest_slot(node)?, layers(&run.world.machine(node).disk));
    run.pay_around(10)?;
    assert_eq!(run.world.newest_slot(node)?, before.0);

    run.world.machine(node).disk.set_capacity(None);
    run.pay_around(4)?;
    assert!(run.world.newest_slot(node)? > before.0);
    assert!(layers(&run.world.machine(node).disk).starts_with(&before.1), "it was written whole");
    run.finish_after_a_blackout()
}

#[test]
fn a_fetch_ends_though_its_source_adds_layers_meanwhile() -> Check {
    let (mut run, leader, [node, ..]) = layered(|plan| {
        plan.disk_time = millis(40);
        plan.settings.store.checkpoint_chunk_bytes = 128;
    })?;
    run.restart_empty(node)?;
    let before = run.counted_by(leader, Counter::CheckpointsWritten);
    let end = run.world.now + seconds(25);
    while run.counted_by(node, Counter::CheckpointsInstalled) == 0 {
        assert!(run.world.now < end, "{node} has installed nothing");
        run.pay_around(1)?;
    }
    assert!(run.counted_by(leader, Counter::CheckpointsWritten) > before + 2);
    run.pay_around(12)?;
    run.finish_after_a_blackout()
}

#[test]
fn a_member_that_lagged_or_has_an_old_disk_builds_on_the_checkpoint_that_it_fetched() -> Check {
    let (mut run, leader, [lagging, old, others @ ..]) = layered(|_| {})?;
    let copy = run.world.machine(old).disk.fork();
    run.world.network.separate(&[lagging], &[leader, old, others[0], others[1]], Time::MAX);
    run.pay_around(60)?;
    run.world.network.heal();
    run.world.stop(old, Stop::Crash)?;
    let machine = run.world.machine(old);
    (machine.disk, machine.soundness) = (copy, Soundness::Recovering);
    run.calm()?;
    run.pay_around(12)?;
    for node in [lagging, old] {
        assert_eq!(run.counted_by(node, Counter::CheckpointsInstalled), 1);
    }
    run.finish_after_a_blackout()
}

/// An empty member that is slow to wake may learn at once that it needs a checkpoint and that it has
/// installed one. It then fetches another, and meanwhile writes its own at the same place in the log.
/// Gives the run and the member, if the fetched one has then replaced its own.
fn fetch_twice(chunk_bytes: u64) -> Check<Option<(Run, NodeId)>> {
    let (mut run, leader, [node, ..]) =
        layered(|plan| plan.settings.store.checkpoint_chunk_bytes = chunk_bytes)?;
    run.calm()?;
    run.restart_empty(node)?;
    run.world.machine(node).disk_delay = millis(300);
    let (nap, instant) = (millis(600), Duration::from_micros(1));
    while run.newest_sweep(node).is_none() {
        assert!(run.world.now < seconds(60), "{node} fetches nothing");
        run.run_for(2 * instant)?;
        run.world.pause(node, run.world.now + nap);
        run.run_for(nap - instant)?;
    }
    run.world.machine(node).disk_delay = Duration::ZERO;

    let resumption = run.world.now + seconds(8);
    run.world.pause(node, resumption);
    run.pay_around(4)?;
    while run.world.newest_slot(leader)? < Some(run.world.oracle.final_height(shard(0)).0) {
        run.pay_around(1)?;
    }
    run.run_for(resumption - run.world.now)?;
    run.world.machine(leader).disk_delay = millis(200);

    let mut sweeps = Vec::new();
    for _ in 0..400 {
        run.run_for(millis(50))?;
        sweeps.extend(run.newest_sweep(node));
    }
    run.world.machine(leader).disk_delay = Duration::ZERO;
    let is_replaced = sweeps.windows(2).any(|it| it[0].0 == it[1].0 && it[0].1 > it[1].1);
    Ok(is_replaced.then_some((run, node)))
}

/// The chunks' size sets how often the member wakes. It heeds a need only every third time.
#[test]
fn checkpoints_load_though_a_fetched_one_has_taken_the_place_of_their_parent() -> Check {
    let mut tries = [4096, 2048, 1024, 512, 256].into_iter().map(fetch_twice);
    let (mut run, node) = tries.find_map(Result::transpose).expect("none was replaced")?;
    let replaced = run.world.newest_slot(node)?;
    for _ in 0..12 {
        run.pay_around(1)?;
        assert!(run.world.newest_slot(node)? >= replaced);
    }
    assert!(run.world.newest_slot(node)? > replaced);
    run.finish_after_a_blackout()
}

/// A storm's own few accounts often fit in a checkpoint's head.
fn play_crowded(mut plan: Plan) -> Option<String> {
    let count = plan.setup.balances.len() as u64;
    let spare = (count..8 * count).map(|number| (account(number), Amount(1000)));
    plan.setup.balances.extend(spare);
    plan.settings.disk.checkpoint_log_bytes = plan.settings.disk.checkpoint_log_bytes.min(4000);
    Run::new(plan, false).play().failure
}

#[test]
fn every_promise_holds_in_storms_over_layers() {
    for seed in 0..6 {
        assert_eq!(play_crowded(Plan::draw(seed)), None, "seed {seed}");
        assert_eq!(play_crowded(harsh::plan(seed)), None, "harsh seed {seed}");
    }
}

#[test]
fn a_member_that_has_lost_its_starting_accounts_fetches_them_all_from_a_colleague() -> Check {
    let young = || {
        let mut run = Run::started(Plan::quiet(1))?;
        run.pay(0, 1)?;
        let (leader, followers) = run.leader_and_followers(committee(0))?;
        Ok((run, leader, followers))
    };
    for ledger in [layered(|_| {}), young()] {
        let (mut run, _, [node, ..]) = ledger?;
        run.run_for(seconds(3))?;
        run.cut_power(&[node])?;
        run.world.machine(node).lacks_origin = true;
        run.world.start(node)?;
        run.run_for(seconds(20))?;
        run.pay(0, 1)?;
        run.finish_after_a_blackout()?;
    }
    Ok(())
}

#[test]
fn damage_to_a_layer_that_both_checkpoints_share_is_mended_before_a_start_needs_it() -> Check {
    let (mut run, ..) = layered(|_| {})?;
    for node in committee(0).members() {
        let disk = &run.world.machine(node).disk;
        let layers = layers(disk);
        let shared = disk.open(&layers[layers.len() - 2]).unwrap();
        shared.write_at(shared.size_bytes().unwrap() / 2, b"rot").unwrap();
        shared.sync().unwrap();
    }
    run.pay_around(15)?;
    run.finish_after_a_blackout()
}

/// After the power cut, the committee has no leader until those members are back.
#[test]
fn members_copy_the_starting_accounts_from_one_colleague_with_no_leader() -> Check {
    for (lacking, is_emptied) in [(1, false), (4, false), (1, true)] {
        let mut run = Run::started(Plan::quiet(1))?;
        run.pay(0, 1)?;
        run.run_for(seconds(3))?;
        let (nodes, members) = (run.world.nodes(), committee(0).members());
        run.cut_power(&nodes)?;
        for &node in &members[..lacking] {
            run.world.machine(node).lacks_origin = true;
        }
        if is_emptied {
            run.world.machine(members[0]).disk = MemoryDisk::default();
        }
        nodes.into_iter().try_for_each(|node| run.world.start(node))?;
        run.run_for(seconds(20))?;
        run.calm()?;
        run.pay(0, 1)?;
        run.finish()?;
    }
    Ok(())
}

/// Each member's newest checkpoint gets a layer with sound checksums and no accounts. It still loads,
/// since its head has them all, but no checkpoint that builds on it does.
#[test]
fn a_layer_that_all_five_members_wrote_wrongly_is_replaced_before_a_start_needs_it() -> Check {
    let (mut run, ..) = layered(|_| {})?;
    for node in committee(0).members() {
        run.cut_power(&[node])?;
        let disk = run.world.machine(node).disk.shared();
        let checkpoints = Checkpoints::open(disk, &run.world.settings.store).unwrap();
        let (newest, origin) = (checkpoints.list()[0], run.world.fixture.origin(shard(0)));
        let mut reader = CheckpointReader::new(Arc::new(move || Ok(origin.sealed().table())));
        let mut bytes = Vec::new();
        checkpoints.read(newest, |stream| stream.read_to_end(&mut bytes)).unwrap();
        reader.push(&bytes, &ThisThread);
        let chain = reader.finish(&run.world.fixture.genesis, shard(0), &ThisThread).unwrap();

        let mut draft = checkpoints.draft(newest);
        draft.add_layer(checkpoints.last_mark(newest).unwrap().unwrap(), |_| Ok(())).unwrap();
        draft.finish(|out| chain.as_checkpoint(u64::MAX).unwrap().write_head(out)).unwrap();
        run.calm()?;
    }
    run.pay_around(25)?;
    run.finish_after_a_blackout()
}
