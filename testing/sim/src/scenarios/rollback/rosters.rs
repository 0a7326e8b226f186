//! A main block that amends the roster is in no shard's anchors, and old disks must not replace it either.

use kedge_committee::MessageKind;
use kedge_ledger::{Clause, MainHeight, NodeId, testing::location};
use kedge_service::{Counter, Failure, Reply, Request};
use kedge_store::Disk;
use kedge_wire::ToShard;

use crate::{
    agenda::{Time, seconds},
    scenarios::{Check, Committee, Plan, Run, committee},
    world::{Cue, Notice},
};

impl Run {
    fn amendment(&mut self) -> Request {
        self.amendment_of(0)
    }

    fn amendment_of(&mut self, seat: usize) -> Request {
        let node = committee(0).members()[seat];
        let clause = Clause::Relocation(node, location(node, 1000));
        let signed = self.world.fixture.amendment(&self.world.roster, clause);
        self.world.oracle.signed(signed.body.clone());
        Request::Amend(signed.into())
    }

    /// Only a main member is sure to have evidence of main block 0.
    fn assert_rosters_show(&mut self, height: MainHeight) -> Check {
        for node in Vec::from_iter(self.world.roster.nodes()) {
            match self.call(node, Request::Roster)? {
                Some(Ok(Reply::Roster(it))) => assert_eq!(it.main.block.height, height, "{node}"),
                other => {
                    assert!(height.0 == 0 && !matches!(node, NodeId::Main(_)), "{node}: {other:?}")
                }
            }
        }
        Ok(())
    }

    fn assert_halts_without_signing(&mut self) -> Check {
        let is_signed = |notice: &Notice| matches!(notice, Notice::Cue(Cue::MainSignature, _));
        let signed = self.run_until(self.world.now + seconds(15), is_signed)?;
        assert!(signed.is_none(), "a second block is signed at that height");
        self.assert_stopped(Committee::Main, "edition 3 of the roster is final")
    }
}

#[test]
fn old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_a_shard_knows() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.run_loaded(seconds(1))?;
    run.calm()?;
    run.run_for(seconds(5))?;
    let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
    let (leader, amendment) = (run.leader(Committee::Main)?, run.amendment());
    run.insist(leader, amendment)?;
    // By then every node has the edition, and seldom compares it.
    run.run_for(seconds(20))?;

    run.cut_power(&members)?;
    run.put_back(&members, &old);
    run.pay(0, 1)?;
    run.start_each(&members)?;
    run.assert_halts_without_signing()
}

/// The old leader's block makes the same edition at the same height, and is another block all the same.
#[test]
fn an_amendment_that_never_committed_does_not_pass_for_the_one_that_is_final() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers) = run.leader_and_followers(Committee::Main)?;
    let old = run.copy_disks(Committee::Main);
    let amendment = run.amendment();
    run.world.network.separate(&[leader], &followers, Time::MAX);
    // The oracle takes one term for one log, so the true log skips those that the old disks will use.
    run.world.meddling.lost = Some(MessageKind::Vote);
    run.world.ask(leader, amendment.clone());
    run.run_for(seconds(8))?;
    run.world.meddling.lost = None;
    let successor = run.leader(Committee::Main)?;
    run.insist(successor, amendment)?;
    run.run_for(seconds(20))?;

    run.cut_power(&followers)?;
    run.put_back(&followers, &old);
    run.world.network.heal();
    run.start_each(&followers)?;
    run.assert_halts_without_signing()
}

/// Four members of the shard have the evidence, and the old disks can reach only the fifth.
#[test]
fn old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_one_member_missed() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.run_for(seconds(20))?;
    let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
    let (_, [hermit, ..]) = run.leader_and_followers(committee(0))?;
    let others = Vec::from_iter(run.world.roster.nodes().filter(|it| *it != hermit));
    let informed = Vec::from_iter(others.iter().copied().filter(|it| !members.contains(it)));
    run.world.network.separate(&[hermit], &others, Time::MAX);
    let (amendment, rival) = (run.amendment_of(0), run.amendment_of(1));
    let leader = run.leader(Committee::Main)?;
    run.insist(leader, amendment)?;
    run.run_for(seconds(20))?;

    run.cut_power(&members)?;
    run.put_back(&members, &old);
    run.world.network.heal();
    run.world.network.separate(&informed, &members, Time::MAX);
    run.world.network.separate(&informed, &[hermit], run.world.now + seconds(1));
    run.start_each(&members)?;
    if let Ok(leader) = run.leader(Committee::Main) {
        run.world.ask(leader, rival);
    }
    run.assert_halts_without_signing()
}

/// A shard that hears of it later would show old disks for what they are. Until then nothing would.
#[test]
fn an_amendment_is_confirmed_only_once_a_shard_has_it_in_its_log() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let shards = [committee(0).members(), committee(1).members()];
    let down = [&shards[0][..3], &shards[1][..]].concat();
    run.cut_power(&down)?;
    let (leader, amendment) = (run.leader(Committee::Main)?, run.amendment());
    let answer = run.call(leader, amendment.clone())?;
    assert!(matches!(answer, Some(Err(Failure::Unknown))), "it says {answer:?}");
    let in_force = run.call(shards[0][4], Request::Roster)?;
    assert!(matches!(in_force, Some(Ok(Reply::Roster(it))) if it.roster.edition().0 == 3));

    run.start_each(&shards[1])?;
    run.insist(leader, amendment).map(drop)
}

/// The edition's entry is not in a checkpoint, so the checkpoint's anchor must do in its place.
#[test]
fn old_main_disks_halt_though_every_node_has_lost_its_roster() -> Check {
    for load in [0, 3] {
        let mut plan = Plan::quiet(1);
        plan.settings.disk.checkpoint_log_bytes = 1000;
        let mut run = Run::started(plan)?;
        let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
        let (leader, amendment) = (run.leader(Committee::Main)?, run.amendment());
        run.insist(leader, amendment)?;
        run.run_loaded(seconds(load))?;
        run.calm()?;

        let all = Vec::from_iter(run.world.roster.nodes());
        run.cut_power(&all)?;
        all.iter().for_each(|&node| drop(run.world.machine(node).disk.remove("roster")));
        run.put_back(&members, &old);
        run.start_each(&all)?;
        run.run_for(seconds(15))?;
        run.assert_stopped(Committee::Main, "is final")?;
    }
    Ok(())
}

/// The shards' logs are ahead of every roster then, and must not be taken for a sign of old disks.
#[test]
fn true_main_disks_serve_again_though_every_node_has_lost_its_roster() -> Check {
    for load in [0, 3] {
        let mut plan = Plan::quiet(1);
        plan.settings.disk.checkpoint_log_bytes = 1000;
        let mut run = Run::started(plan)?;
        let (leader, amendment) = (run.leader(Committee::Main)?, run.amendment());
        run.insist(leader, amendment)?;
        run.run_loaded(seconds(load))?;

        let all = Vec::from_iter(run.world.roster.nodes());
        run.cut_power(&all)?;
        all.iter().for_each(|&node| drop(run.world.machine(node).disk.remove("roster")));
        run.start_each(&all)?;
        run.run_loaded(seconds(2))?;
        run.calm()?;
        assert_eq!(run.count(Counter::RollbacksFound), 0);
        run.finish()?;
    }
    Ok(())
}

#[test]
fn old_main_disks_wait_for_the_one_shard_that_has_logged_an_amendment_and_then_halt() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
    let (ignorant, informed) = (committee(0).members(), committee(1).members());
    run.cut_power(&ignorant)?;
    let (leader, amendment) = (run.leader(Committee::Main)?, run.amendment());
    run.insist(leader, amendment)?;

    run.cut_power(&[members, informed].concat())?;
    run.put_back(&members, &old);
    run.start_each(&[members, ignorant].concat())?;
    run.run_for(seconds(10))?;
    for &node in &members {
        let rival = run.amendment_of(1);
        assert!(matches!(run.call(node, rival)?, Some(Err(Failure::Refused(_)))));
    }
    run.start_each(&informed)?;
    run.assert_halts_without_signing()
}

#[test]
fn old_main_disks_sign_no_block_at_the_height_of_one_that_only_a_client_has_read() {
    let story = || -> Check {
        let mut run = Run::started(Plan::quiet(1))?;
        let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
        let others = Vec::from_iter(run.world.roster.nodes().filter(|it| !members.contains(it)));
        run.world.network.separate(&members, &others, Time::MAX);
        let (leader, amendment) = (run.leader(Committee::Main)?, run.amendment());
        run.call(leader, amendment)?;
        let Some(Ok(Reply::Cut(cut))) = run.call(leader, Request::Cut(None))? else {
            return Ok(());
        };
        assert_eq!(cut[0].main_height().0, 1);

        run.cut_power(&members)?;
        run.put_back(&members, &old);
        run.world.network.heal();
        run.start_each(&members)?;
        let (leader, rival) = (run.leader(Committee::Main)?, run.amendment_of(1));
        run.world.ask(leader, rival);
        run.assert_halts_without_signing()
    };
    story().unwrap();
}

/// A known issue. The other nodes are just as they would be had the amendment never been sent.
#[test]
#[should_panic(expected = "a second block is signed at that height")]
fn old_main_disks_sign_no_block_at_the_height_of_a_roster_that_only_a_client_has_read() {
    let story = || -> Check {
        let mut run = Run::started(Plan::quiet(1))?;
        let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
        let others = Vec::from_iter(run.world.roster.nodes().filter(|it| !members.contains(it)));
        run.world.network.separate(&members, &others, Time::MAX);
        let (leader, amendment) = (run.leader(Committee::Main)?, run.amendment());
        run.call(leader, amendment)?;
        let Some(Ok(Reply::Roster(it))) = run.call(leader, Request::Roster)? else {
            return Ok(());
        };
        assert_eq!(it.main.block.height.0, 1);

        run.cut_power(&members)?;
        run.put_back(&members, &old);
        run.world.network.heal();
        run.start_each(&members)?;
        let (leader, rival) = (run.leader(Committee::Main)?, run.amendment_of(1));
        run.world.ask(leader, rival);
        run.assert_halts_without_signing()
    };
    story().unwrap();
}

/// The amendment's own block is logged. The anchors after it reach no shard.
#[test]
fn a_roster_shows_no_main_block_after_the_one_that_made_it() -> Check {
    for edition in [0, 1] {
        let mut run = Run::started(Plan::quiet(1))?;
        let leader = run.leader(Committee::Main)?;
        if edition == 1 {
            let amendment = run.amendment();
            run.insist(leader, amendment)?;
        }
        run.world.meddling.lose_all_like(&ToShard::Anchors(Vec::new()).into());
        run.pay(0, 0)?;
        run.run_for(seconds(5))?;
        assert!(run.world.status(leader).expect("it is up").main_height.0 > edition);
        run.assert_rosters_show(MainHeight(edition))?;
    }
    Ok(())
}

/// Nothing but the checkpoint has that block then: no log, no archive, and no node's own roster.
#[test]
fn a_roster_shows_the_block_that_made_it_after_a_restart_and_from_a_colleagues_checkpoint() -> Check
{
    let mut plan = Plan { keepers: 0, ..Plan::quiet(1) };
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.disk.retention_blocks = 8;
    let mut run = Run::started(plan)?;
    let (leader, [laggard, ..]) = run.leader_and_followers(Committee::Main)?;
    run.cut_power(&[laggard])?;
    let amendment = run.amendment();
    run.insist(leader, amendment)?;
    run.run_loaded(seconds(20))?;
    run.start_each(&[laggard])?;
    run.calm()?;
    assert!(run.world.status(laggard).unwrap().counters.get(Counter::CheckpointsInstalled) > 0);
    // Block 1 made the retention.
    run.assert_rosters_show(MainHeight(2))?;

    let all = Vec::from_iter(run.world.roster.nodes());
    run.cut_power(&all)?;
    all.iter().for_each(|&node| drop(run.world.machine(node).disk.remove("roster")));
    run.start_each(&all)?;
    run.calm()?;
    run.run_for(seconds(5))?;
    run.assert_rosters_show(MainHeight(2))
}

/// A known issue, and why it is not enough to keep a roster from clients. The one member of the shard
/// that is reached goes by the amendment, as it must if that is to mend the shard. It is down when the old disks ask.
#[test]
#[should_panic(expected = "a second block is signed at that height")]
fn old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_only_one_node_goes_by() {
    let story = || -> Check {
        let mut run = Run::started(Plan::quiet(1))?;
        let (members, old) = (Committee::Main.members(), run.copy_disks(Committee::Main));
        let (_, [witness, ..]) = run.leader_and_followers(committee(0))?;
        let informed = [&members[..], &[witness]].concat();
        let others = Vec::from_iter(run.world.roster.nodes().filter(|it| !informed.contains(it)));
        run.world.network.separate(&informed, &others, Time::MAX);
        let (leader, amendment) = (run.leader(Committee::Main)?, run.amendment());
        run.call(leader, amendment)?;
        assert_eq!(run.world.status(witness).expect("it is up").edition.0, 3);

        run.cut_power(&informed)?;
        run.put_back(&members, &old);
        run.world.network.heal();
        run.start_each(&members)?;
        let (leader, rival) = (run.leader(Committee::Main)?, run.amendment_of(1));
        run.world.ask(leader, rival);
        run.assert_halts_without_signing()
    };
    story().unwrap();
}
