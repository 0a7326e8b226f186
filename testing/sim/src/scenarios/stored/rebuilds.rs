//! A shard loses all five disks, and is rebuilt from the store.

use std::sync::Arc;

use kedge_host::{Identity, RebuildError, Rebuilder, StateSource};
use kedge_ledger::{
    Generation, Height, NodeId, Seat, ThisThread,
    testing::{account, shard},
};
use kedge_service::{Counter, Gauges, Reply, Request};
use kedge_store::{Disk, MemoryDisk, objects::Weather};
use rayon::prelude::*;

use super::{Check, Committee, Plan, Run, committee, first_record, plan};
use crate::{
    agenda::{Time, millis, seconds},
    plan::Growth,
    scenarios::ticket,
    world::{Soundness, Stop},
};

impl Run {
    pub(super) fn rebuildable(plan: Plan) -> Check<Self> {
        Self::started(plan)
    }

    /// Gives the seats of shard 0 new keys. Their old machines are left as they are.
    fn fence(&mut self) -> Check {
        committee(0).members().into_iter().try_for_each(|node| self.make(Growth::Key(node)))
    }

    /// Replays all that the main shard has anchored of shard 0.
    pub(super) fn replay(&mut self) -> Check<Result<Rebuilder, RebuildError>> {
        let mut anchors = Vec::new();
        for seat in Seat::first(3) {
            let reply = self.insist(NodeId::Main(seat), Request::Anchors(shard(0)))?;
            let Reply::Cut(shown) = reply else { panic!("{reply:?}") };
            anchors.extend(shown);
        }
        let state = self.world.fixture.origin(shard(0));
        let source = StateSource::in_memory(state.sealed().accounts(), Arc::new(ThisThread));
        let genesis = Arc::new(self.world.fixture.genesis.clone());
        let opened = Rebuilder::open((genesis, shard(0)), self.objects().shared(), source);
        Ok(opened.and_then(|mut rebuilder| {
            rebuilder.learn(anchors);
            while rebuilder.step()? {}
            Ok(rebuilder)
        }))
    }

    /// Puts five new machines in place of those of shard 0, which has been fenced. Gives how many
    /// acknowledged records are lost.
    fn succeed(&mut self) -> Check<usize> {
        let members = committee(0).members();
        self.cut_power(&members)?;
        let rebuilder = self.replay()?.unwrap_or_else(|error| panic!("{error}"));
        let (keys, genesis) =
            (self.world.fixture.keys, Arc::new(self.world.fixture.genesis.clone()));
        let machines = members.map(|node| {
            let edition = self.world.oracle.key_edition(node);
            let (machine, generation) = (self.world.machine(node), Generation::of_key(edition));
            (machine.key_edition, machine.generation) = (edition, generation);
            (machine.disk, machine.soundness) = (MemoryDisk::default(), Soundness::Sound);
            let identity = Identity {
                genesis: genesis.clone(),
                node,
                generation,
                key: keys.node(node, edition),
            };
            (identity, Arc::new(machine.disk.clone()) as Arc<dyn Disk>)
        });
        rebuilder
            .finish((&self.world.roster, &keys.operator()), machines, &self.world.settings)
            .unwrap();
        self.world.oracle.forget_after(shard(0), rebuilder.height())?;
        // Nothing that was written may have been left unsynced.
        self.cut_power(&members)?;
        members.into_iter().try_for_each(|node| self.world.start(node))?;
        self.clients.forget_moves_after(&self.world, shard(0), rebuilder.height());
        Ok(self.clients.send_again(self.world.now, shard(0), rebuilder.height()))
    }

    pub(in crate::scenarios) fn rebuild(&mut self) -> Check<usize> {
        self.cut_power(&committee(0).members())?;
        self.fence()?;
        self.succeed()
    }

    pub(super) fn finalise_all(&mut self) -> Check {
        self.calm()?;
        self.run_for(seconds(3))?;
        self.await_all_final()
    }
}

/// The audit reads every member's whole history, and adds up the money at every anchored height.
#[test]
fn a_shard_is_rebuilt_twice_under_load_and_loses_only_what_was_not_final() {
    let story = |seed| -> Check<usize> {
        let mut plan = Plan { load: Plan::draw(seed).load, ..plan(3) };
        plan.setup.seed = seed;
        let (mut run, mut lost) = (Run::rebuildable(plan)?, 0);
        for _ in 0..2 {
            run.clients.apply_load(run.world.now, run.world.now + seconds(10));
            let calm = run.dice.millis(100..7000);
            run.run_for(calm)?;
            lost += run.rebuild()?;
            run.run_loaded(seconds(2))?;
            run.finalise_all()?;
        }
        run.audit().map(|()| lost)
    };
    let seeds = std::env::var("KEDGE_STORE_SEEDS").map_or(12, |it| it.parse().unwrap());
    let story = |seed| story(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    assert!((0..seeds).into_par_iter().map(story).sum::<usize>() > 0, "nothing was at stake");
}

/// Calls wait through the rebuild, and their keys are sent again after it.
#[test]
fn no_key_is_used_twice_and_no_teller_calls_a_lost_payment_final() {
    let story = |seed| -> Check {
        let mut plan = Plan { tellers: true, ..Plan::quiet(2) }.with_store(4);
        plan.setup.seed = seed;
        let accounts = plan.setup.balances.len();
        let mut run = Run::rebuildable(plan)?;
        run.open_tellers_accounts(accounts)?;
        run.finalise_all()?;
        let payees = Vec::from_iter((0..4).map(account));
        run.tellers.apply_load(&run.world, payees, run.world.now + seconds(10));
        run.run_for(seconds(4))?;
        run.tellers.set_may_lose(true);
        run.rebuild()?;
        // No call lasts longer.
        run.run_for(seconds(11))?;
        run.tellers.set_may_lose(false);
        run.calm()?;
        run.tellers.settle_every_key(run.world.now);
        run.finalise_all()?;
        run.audit()
    };
    let seeds = std::env::var("KEDGE_STORE_SEEDS").map_or(12, |it| it.parse().unwrap());
    (0..seeds)
        .into_par_iter()
        .for_each(|seed| story(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
}

#[test]
fn receipts_and_buckets_on_their_way_in_and_out_arrive_once() -> Check {
    let mut run = Run::rebuildable(plan(2))?;
    run.clients.move_buckets(&run.world, &[account(1).bucket()], shard(0));
    run.finalise_all()?;
    run.world.network.separate(&committee(0).members(), &committee(1).members(), Time::MAX);
    let sent = [ticket(run.pay(0, 3)?), ticket(run.pay(3, 0)?)];
    run.clients.move_buckets(&run.world, &[account(2).bucket()], shard(1));
    run.run_for(seconds(3))?;
    assert!(!run.has_arrived(sent[0])? && !run.has_arrived(sent[1])?);

    assert_eq!(run.rebuild()?, 0);
    run.world.network.heal();
    sent.into_iter().try_for_each(|it| run.await_arrival(it).map(drop))?;
    run.run_loaded(seconds(2))?;
    run.finalise_all()?;
    run.audit()
}

/// The old machines are only cut off from the main shard. They hold a proved block when they come back.
#[test]
fn the_old_committee_anchors_nothing_once_it_is_fenced() -> Check {
    let mut run = Run::rebuildable(plan(2))?;
    run.pay(0, 1)?;
    run.finalise_all()?;
    let old = committee(0).members();
    let others = [Committee::Main.members(), committee(1).members()].concat();
    run.world.network.separate(&old, &others, Time::MAX);
    let proofs = run.count(Counter::ProofsMade);
    let doomed = run.pay(0, 1)?;
    run.run_for(seconds(2))?;
    assert!(run.count(Counter::ProofsMade) > proofs);
    run.fence()?;
    let before = run.replay()?.unwrap().height();
    assert!(before < doomed.place.height);

    run.world.network.heal();
    run.run_for(seconds(10))?;
    assert_eq!(run.replay()?.unwrap().height(), before);
    assert!(run.succeed()? > 0);
    run.finalise_all()?;
    run.audit()
}

#[test]
fn a_rebuild_that_lacks_a_final_block_stops_and_says_which() -> Check {
    let mut run = Run::rebuildable(plan(2))?;
    run.pay(0, 1)?;
    run.finalise_all()?;
    run.objects().set_weather(Weather::Down);
    let unstored = run.pay(0, 1)?.place.height;
    run.run_for(seconds(3))?;
    run.cut_power(&committee(0).members())?;
    assert!(matches!(run.replay()?, Err(RebuildError::Store(_))));
    run.objects().set_weather(Weather::Fair);
    run.run_for(seconds(5))?;
    run.unstore(unstored.0);
    let Err(RebuildError::Lacks { height, .. }) = run.replay()? else { panic!("it goes on") };
    assert_eq!(height, unstored);
    Ok(())
}

#[test]
fn a_rebuild_passes_over_damaged_bases_and_a_new_member_can_be_emptied_at_once() -> Check {
    let mut run = Run::rebuildable(plan(2))?;
    run.write_lines(30)?;
    run.run_for(seconds(8))?;
    let bases = run.names("/bases/");
    assert!(!bases.is_empty() && run.world.oracle.final_height(shard(0)) > Height(25));
    for name in bases.iter().filter(|it| !it.ends_with("end")) {
        run.objects().with(|all| all.get_mut(name).unwrap().truncate(9));
    }
    assert_eq!(run.rebuild()?, 0);
    let emptied = committee(0).members()[4];
    run.restart_empty(emptied)?;
    run.calm()?;
    assert!(run.counter(emptied, Counter::RebuiltInEdition) > 0);
    run.world.stop(emptied, Stop::PowerLoss)?;
    run.run_for(millis(100))?;
    run.world.start(emptied)?;
    run.write_lines(3)?;
    run.finish()
}

/// A shard of 60 blocks, all of which its members keep on their disks.
fn unevicted() -> Check<Run> {
    let mut plan = plan(2);
    plan.settings.objects.local_blocks = 10_000;
    let mut run = Run::rebuildable(plan)?;
    for _ in 0..60 {
        run.pay(0, 0)?;
        run.run_for(millis(500))?;
    }
    run.run_for(seconds(8))?;
    Ok(run)
}

#[test]
fn blocks_that_a_slow_store_has_are_not_called_lost_and_come_back_though_signed_away() -> Check {
    let mut run = unevicted()?;
    run.rebuild()?;
    run.set_round_trip(seconds(2));
    for _ in 0..20 {
        run.run_for(millis(500))?;
        assert!(committee(0).members().iter().all(|&it| !run.has_alarm(it, "no member has")));
    }
    run.accept_loss(committee(0), 1, 40)?;
    run.set_round_trip(millis(25));
    run.finish()
}

#[test]
fn one_block_that_the_store_lacks_hides_no_other_from_a_rebuilt_committee() -> Check {
    let mut run = unevicted()?;
    run.rebuild()?;
    run.unstore(40);
    run.run_for(seconds(20))?;
    for node in committee(0).members() {
        assert!(run.has_alarm(node, "no member has records 40 to 40"));
        assert_eq!(run.refusal_of(node, first_record())?, None);
    }
    Ok(())
}

#[test]
fn a_rebuild_needs_no_block_of_the_shard_that_handed_a_bucket_over() -> Check {
    let mut plan = plan(2);
    plan.settings.disk.checkpoint_log_bytes = 1 << 30;
    let mut run = Run::rebuildable(plan)?;
    run.clients.move_buckets(&run.world, &[account(1).bucket()], shard(0));
    run.finalise_all()?;
    run.run_for(seconds(3))?;
    run.cut_power(&committee(1).members())?;
    run.objects().with(|all| all.retain(|name, _| !name.contains("/shard-1/")));
    assert_eq!(run.replay()?.unwrap().height(), run.world.oracle.final_height(shard(0)));
    Ok(())
}

#[test]
fn a_base_is_stored_past_a_signed_loss_and_past_blocks_that_were_pruned_unstored() -> Check {
    for is_pruned in [false, true] {
        let mut plan = Plan { keepers: 0, ..plan(1) };
        plan.settings.objects.base_blocks = 10_000;
        plan.settings.disk.retention_blocks = if is_pruned { 8 } else { 10_000 };
        let mut run = Run::rebuildable(plan)?;
        run.write_lines(10)?;
        if is_pruned {
            run.objects().set_weather(Weather::Down);
        }
        run.write_lines(15)?;
        run.run_for(seconds(5))?;
        run.objects().set_weather(Weather::Fair);
        if !is_pruned {
            run.unstore(30);
            run.accept_loss(committee(0), 30, 30)?;
        }
        run.run_for(seconds(10))?;
        run.assert_no_alarm(committee(0));
        assert_eq!(run.replay()?.unwrap().height(), run.world.oracle.final_height(shard(0)));
    }
    Ok(())
}

/// There are more blocks than the main shard remembers anchors, and it loses two disks too.
#[test]
fn what_became_final_while_the_store_was_slow_or_down_outlasts_its_shard() -> Check {
    for is_down in [false, true] {
        let mut run = Run::rebuildable(plan(2))?;
        run.pay(0, 1)?;
        run.finalise_all()?;
        if is_down {
            run.objects().set_weather(Weather::Down);
        } else {
            run.set_round_trip(seconds(3));
        }
        run.write_lines(25)?;
        run.await_all_final()?;
        let [first, second, ..] = Committee::Main.members();
        run.restart_all(Committee::Main)?;
        run.run_for(seconds(3))?;
        run.write_lines(1)?;
        run.await_all_final()?;
        run.cut_power(&committee(0).members())?;
        run.cut_power(&[first, second])?;

        run.objects().set_weather(Weather::Fair);
        run.set_round_trip(millis(25));
        [first, second].into_iter().try_for_each(|node| run.restart_empty(node))?;
        run.run_for(seconds(40))?;
        assert_eq!(run.rebuild()?, 0);
        for node in Committee::Main.members() {
            assert_eq!(run.files(node, "spool"), 0);
        }
        run.finish()?;
    }
    Ok(())
}

#[test]
fn payments_become_final_in_an_outage_of_the_store_with_two_main_members_down() -> Check {
    let mut run = Run::rebuildable(plan(2))?;
    let [first, second, others @ ..] = Committee::Main.members();
    run.cut_power(&[first, second])?;
    run.objects().set_weather(Weather::Down);
    run.write_lines(5)?;
    run.await_all_final()?;
    assert_eq!(run.count(Counter::DepositsFailed), 0);
    for node in others {
        assert!(run.world.status(node).unwrap().gauges.get(Gauges::DEPOSITS).unwrap().used > 0);
    }
    run.objects().set_weather(Weather::Fair);
    run.finish()
}
