//! A main block that a client has seen in a cut is in some shard's log, so old disks cannot replace it.

use kedge_host::Event;
use kedge_ledger::{Anchor, MainBlock, MainHeight, NodeId};
use kedge_service::{Refusal, Reply, Request};
use kedge_wire::ToShard;

use crate::sim::{
    agenda::{Time, millis, seconds},
    scenarios::{Check, Committee, Plan, Run, committee, refusal},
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
