//! A main block that a client has seen in a cut is in some shard's log, so old disks cannot replace it.

use kedge_host::Event;
use kedge_ledger::{Anchor, Clause, MainBlock, MainHeight, NodeId, testing::location};
use kedge_service::{Counter, Failure, Refusal, Reply, Request};
use kedge_wire::ToShard;

use crate::{
    agenda::{Time, millis, seconds},
    plan::RESERVE_BYTES,
    scenarios::{Check, Committee, Plan, Run, committee, disks::leave_room, refusal},
    world::Notice,
};

impl Run {
    /// Shard 0 has a block anchored, and never hears of it. Gives the main shard's leader.
    fn anchor_unheard(&mut self) -> Check<NodeId> {
        let leader = self.leader(Committee::Main)?;
        self.world.meddling.lose_all_like(&ToShard::Anchors(Vec::new()).into());
        self.pay(0, 0)?;
        self.wait_for(|run| {
            let height = run.world.status(leader)?.main_height;
            (height == MainHeight(0)).then(|| "nothing is anchored".into())
        })?;
        self.world.network.separate(&committee(0).members(), &Committee::Main.members(), Time::MAX);
        self.world.meddling.lift_bans();
        Ok(leader)
    }

    fn signed(&mut self, clause: Clause) -> Request {
        let signed = self.world.fixture.amendment(&self.world.roster, clause);
        self.world.oracle.signed(signed.body.clone());
        Request::Amend(signed.into())
    }

    fn cut(&mut self, node: NodeId, height: Option<MainHeight>) -> Check<Vec<Anchor>> {
        match self.call(node, Request::Cut(height))? {
            Some(Ok(Reply::Cut(cut))) => Ok(cut),
            other => panic!("{other:?} is no cut"),
        }
    }
}

#[test]
fn old_main_disks_halt_though_only_a_cut_has_shown_the_block_that_they_lack() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
    let leader = run.anchor_unheard()?;
    assert_eq!(run.cut(leader, None)?[0].main_height(), MainHeight(1));

    run.cut_power(&members)?;
    run.put_back(&members, &old);
    run.world.network.heal();
    run.start_each(&members)?;
    run.run_for(seconds(15))?;
    run.assert_stopped(Committee::Main, "main block 1 is final")
}

/// The entry is in no checkpoint, so the anchor of the block that follows it must do in its place.
#[test]
fn old_main_disks_halt_though_the_shard_that_logged_a_cuts_block_has_cut_its_log_since() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
    let (leader, witnesses) = (run.anchor_unheard()?, committee(1).members());
    run.cut(leader, None)?;
    for _ in 0..6 {
        run.pay(1, 1)?;
        run.run_for(seconds(3))?;
    }
    for &node in &witnesses[..2] {
        run.restart_empty(node)?;
        run.run_for(seconds(5))?;
    }
    assert!(run.count(Counter::CheckpointsInstalled) >= 2);

    run.cut_power(&[members, witnesses].concat())?;
    run.put_back(&members, &old);
    run.world.network.heal();
    run.start_each(&[members, witnesses].concat())?;
    run.run_for(seconds(15))?;
    run.assert_stopped(Committee::Main, "is final")
}

/// What a main member has heard from the shards is in no log, so each must ask for itself.
#[test]
fn a_new_main_leader_gives_the_cut_of_a_block_that_only_a_shard_which_is_down_needs() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let leader = run.anchor_unheard()?;
    run.cut_power(&[&committee(0).members()[..], &[leader]].concat())?;
    run.run_for(seconds(3))?;
    for node in Committee::Main.members().into_iter().filter(|&it| it != leader) {
        assert_eq!(run.cut(node, None)?[0].main_height(), MainHeight(1));
    }
    Ok(())
}

#[test]
fn true_main_disks_serve_again_after_a_shard_has_logged_a_block_for_a_cut() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let leader = run.anchor_unheard()?;
    run.cut(leader, None)?;

    run.cut_power(&Committee::Main.members())?;
    run.world.network.heal();
    run.start_each(&Committee::Main.members())?;
    run.run_loaded(seconds(2))?;
    run.finish()
}

#[test]
fn a_cut_that_no_shard_can_log_is_refused_and_earlier_ones_are_given() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let leader = run.anchor_unheard()?;
    for height in [None, Some(MainHeight(1))] {
        assert_eq!(refusal(&run.call(leader, Request::Cut(height))?), Some(Refusal::NoMajority));
    }
    run.cut(leader, Some(MainHeight(0)))?;

    run.world.network.heal();
    run.calm()?;
    run.cut(leader, None).map(drop)
}

/// The blocks stand in for those that a busy ledger makes, which a liar could pass on one by one.
#[test]
fn an_idle_shard_that_a_liar_has_log_many_main_blocks_makes_a_block_to_cut_its_log_at() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (liar, victim) = (run.leader(Committee::Main)?, run.leader(committee(0))?);
    let first = run.cut(liar, None)?[0].main.block;
    for height in (1..300).map(MainHeight) {
        let main = run.world.fixture.certify(MainBlock { height, ..first });
        let message = ToShard::WantMainBlock(height, Some(main.into())).into();
        run.world.tell(victim, Event::Message { from: liar, message });
        run.run_for(millis(30))?;
    }
    assert!(run.world.status(victim).expect("it is up").anchored.0 > 0);
    Ok(())
}

#[test]
fn readers_of_cuts_do_not_fill_the_disks_of_a_shard_that_is_short_of_them() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (asker, members) = (run.leader(Committee::Main)?, committee(0).members());
    let first = run.cut(asker, None)?[0].main.block;
    leave_room(&mut run, &members, RESERVE_BYTES - 1);
    run.run_for(seconds(3))?;
    for height in (1..=RESERVE_BYTES / 200).map(MainHeight) {
        let main = Box::new(run.world.fixture.certify(MainBlock { height, ..first }));
        for &member in &members {
            let message = ToShard::WantMainBlock(height, Some(main.clone())).into();
            run.world.tell(member, Event::Message { from: asker, message });
        }
        run.run_for(millis(100))?;
    }
    for member in members {
        let free = kedge_store::Disk::free_bytes(&run.world.machine(member).disk).unwrap();
        assert!(free > RESERVE_BYTES / 4, "{member} has only {free} bytes left");
    }
    Ok(())
}

/// A backup needs it, and the amendment may be the first step towards a larger disk.
#[test]
fn the_cut_of_an_amendment_is_given_though_the_only_shard_has_less_than_half_of_its_reserve()
-> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, members) = (run.leader(Committee::Main)?, committee(0).members());
    leave_room(&mut run, &members, RESERVE_BYTES / 3);
    run.run_for(seconds(3))?;
    let amendment = run.signed(Clause::Relocation(members[0], location(members[0], 1000)));
    run.insist(leader, amendment)?;
    assert_eq!(run.cut(leader, None)?[0].main_height(), MainHeight(1));
    Ok(())
}

#[test]
fn readers_of_a_cut_that_no_shard_can_log_hold_up_no_earlier_one() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.pay(0, 0)?;
    run.calm()?;
    let (leader, members) = (run.leader(Committee::Main)?, committee(0).members());
    let earlier = run.world.oracle.main_height();
    run.cut_power(&members[1..])?;
    let amendment = run.signed(Clause::Relocation(members[1], location(members[1], 1000)));
    run.call(leader, amendment)?;

    let (mut asked, mut is_given) = (None, false);
    for nth in 0..1000 {
        run.world.ask(leader, Request::Cut(None));
        if nth == 333 {
            asked = Some(run.world.ask(leader, Request::Cut(Some(earlier))));
        }
        run.run_until(run.world.now + millis(2), |notice| {
            is_given |= matches!(notice, Notice::Response(id, Some(Ok(_))) if Some(*id) == asked);
            false
        })?;
    }
    assert!(is_given);
    Ok(())
}

/// Old main disks would ask only the first shard, which has heard of nothing.
#[test]
fn an_added_shard_that_has_made_only_an_empty_block_vouches_for_no_cut_or_amendment() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, added) = (run.leader(Committee::Main)?, committee(1).members());
    run.cut_power(&committee(0).members())?;
    added.iter().for_each(|&node| run.world.add_machine(node, seconds(0)));
    let admission = run.signed(run.world.fixture.keys.next_committee(&run.world.roster));
    run.call(leader, admission.clone())?;
    for &node in &added {
        run.call(node, Request::Bootstrap)?;
    }
    // Each election adds an entry, and so many are worth a block.
    for _ in 0..70 {
        let leader = run.leader(committee(1))?;
        run.call(leader, Request::HandOver)?;
        run.run_for(millis(200))?;
    }
    run.run_for(seconds(10))?;
    assert!(run.world.status(added[0]).expect("it is up").anchored.0 > 0);

    assert_eq!(refusal(&run.call(leader, Request::Cut(None))?), Some(Refusal::NoMajority));
    assert!(matches!(run.call(leader, admission)?, Some(Err(Failure::Unknown))));
    Ok(())
}

/// Building a cut allocates, so the allocator's count shows it without a clock.
#[test]
fn no_cut_is_built_for_readers_that_still_wait() -> Check {
    const READERS: u64 = 4000;
    let allocations_with = |readers: u64| {
        let mut run = Run::started(Plan::quiet(1))?;
        let leader = run.anchor_unheard()?;
        let asked = Vec::from_iter((0..readers).map(|_| run.world.ask(leader, Request::Cut(None))));
        let answer_within = |run: &mut Run, length| {
            let is_answer =
                |it: &Notice| matches!(it, Notice::Response(id, _) if asked.contains(id));
            run.run_until(run.world.now + length, is_answer)
        };
        assert!(answer_within(&mut run, millis(300))?.is_none(), "all of them wait");
        let mut outcome = Ok(None);
        let counted =
            allocation_counter::measure(|| outcome = answer_within(&mut run, millis(500)));
        assert!(outcome?.is_none(), "all of them wait");
        Check::Ok(counted.count_total)
    };
    let (one, many) = (allocations_with(1)?, allocations_with(READERS)?);
    println!("{one} allocations with one reader, and {many} with {READERS}");
    assert!(many < one + READERS);
    Ok(())
}
