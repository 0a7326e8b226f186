//! Only the ledger's own store counts, whatever a machine's settings name.

use kedge_ledger::Level;

use super::{
    deposits::{keeping_all, settled},
    *,
};
use crate::plan::{Growth, STORE_ID};

impl Run {
    fn copy_of_store(&self) -> MemoryObjects {
        let copy = MemoryObjects::default();
        copy.with(|all| *all = self.objects().with(|shared| shared.clone()));
        copy
    }

    /// Restarts `nodes`, each with the store that it is given.
    fn misdirect(&mut self, nodes: &[NodeId], store: impl Fn(&Self) -> MemoryObjects) -> Check {
        let strays = Vec::from_iter(nodes.iter().map(|&node| (node, store(self))));
        self.world.store.as_mut().unwrap().strays.extend(strays);
        self.cut_power(nodes)?;
        nodes.iter().try_for_each(|&node| self.world.start(node))
    }
}

#[test]
fn members_that_all_lack_the_setting_deposit_their_blocks_and_say_why() -> Check {
    let mut run = settled(keeping_all())?;
    let store = run.world.store.take();
    run.restart_all(committee(0))?;
    run.world.store = store;
    run.write_lines(3)?;
    for node in committee(0).members() {
        assert!(run.has_alarm(node, "objects.url is not set, and the ledger has"), "{node}");
    }
    run.assert_outlasts_its_shard()
}

#[test]
fn a_whole_shard_on_another_store_writes_nothing_there_and_says_why() -> Check {
    let mut run = settled(keeping_all())?;
    let other = MemoryObjects::default();
    run.misdirect(&committee(0).members(), |_| other.clone())?;
    run.calm()?;
    run.run_for(seconds(2))?;
    run.write_lines(6)?;
    for node in committee(0).members() {
        assert!(run.has_alarm(node, "lacks the ledger's id"), "{node}");
    }
    assert_eq!(other.with(|all| all.len()), 0);
    run.assert_outlasts_its_shard()
}

/// The copy has the id, and all five keep their words there up to date.
#[test]
fn a_whole_shard_on_a_copy_of_the_store_deposits_its_blocks_and_says_why() -> Check {
    let mut run = settled(keeping_all())?;
    let copy = run.copy_of_store();
    run.misdirect(&committee(0).members(), |_| copy.clone())?;
    run.write_lines(6)?;
    let leader = run.leader(committee(0))?;
    assert!(run.has_alarm(leader, "a copy of the main members' object store"));
    run.assert_outlasts_its_shard()
}

/// The shard is lost before any member could notice that the others' words stand still.
#[test]
fn the_first_block_that_goes_to_a_private_copy_of_the_store_is_deposited() -> Check {
    let mut plan = keeping_all();
    plan.settings.objects.sync_ms = 5000;
    let mut run = settled(plan)?;
    run.run_for(seconds(6))?;
    run.misdirect(&committee(0).members(), Run::copy_of_store)?;
    run.write_lines(1)?;
    run.assert_outlasts_its_shard()
}

#[test]
fn main_members_drop_no_deposit_that_only_their_private_copies_of_the_store_have() -> Check {
    let mut run = settled(keeping_all())?;
    run.objects().set_weather(Weather::Down);
    run.write_lines(3)?;
    run.await_all_final()?;
    run.misdirect(&Committee::Main.members(), Run::copy_of_store)?;
    run.run_for(seconds(20))?;
    run.world.store.as_mut().unwrap().strays.clear();
    run.restart_all(Committee::Main)?;
    run.assert_outlasts_its_shard()
}

#[test]
fn no_second_store_gets_the_id_though_all_main_members_name_it_and_get_new_disks() -> Check {
    let mut run = settled(keeping_all())?;
    let other = MemoryObjects::default();
    run.misdirect(&Committee::Main.members(), |_| other.clone())?;
    run.calm()?;
    for node in Committee::Main.members() {
        run.restart_empty(node)?;
        run.calm()?;
    }
    run.run_for(seconds(10))?;
    assert!(other.with(|all| all.keys().all(|name| name.contains("/store/probe-"))));
    assert!(run.has_alarm(Committee::Main.members()[0], "lacks the ledger's id"));
    Ok(())
}

#[test]
fn only_the_store_of_three_main_members_gets_the_id() -> Check {
    let mut run = Run::new(keeping_all(), false);
    let other = MemoryObjects::default();
    run.misdirect(&Committee::Main.members()[..2], |_| other.clone())?;
    run.calm()?;
    run.write_lines(3)?;
    assert!(other.with(|all| all.keys().all(|name| name.contains("/store/probe-"))));
    for (seat, node) in Committee::Main.members().into_iter().enumerate() {
        assert_eq!(run.counter(node, Counter::FindsLedgerStore), u64::from(seat >= 2), "{node}");
    }
    Ok(())
}

#[test]
fn a_store_that_loses_only_its_id_gets_it_back() -> Check {
    let mut run = settled(keeping_all())?;
    run.objects().with(|all| all.retain(|name, _| !name.contains("/store/")));
    run.run_for(seconds(5))?;
    for node in run.world.nodes() {
        assert_eq!(run.counter(node, Counter::FindsLedgerStore), 1, "{node}");
    }
    Ok(())
}

/// With no policy, all that the four can go by is that one colleague has a store.
#[test]
fn before_the_upgrade_one_member_with_a_store_is_enough_and_after_it_the_store_has_an_id() -> Check
{
    let mut plan = keeping_all();
    plan.setup.founding = None;
    let mut run = Run::new(plan, false);
    run.make(Growth::Level(Level::STRICT))?;
    run.write_lines(1)?;
    run.finalise_all()?;
    let [first, bare @ ..] = committee(0).members();
    let store = run.world.store.take();
    run.cut_power(&bare)?;
    bare.into_iter().try_for_each(|node| run.world.start(node))?;
    run.world.store = store;
    run.calm()?;
    run.cut_power(&[first])?;
    run.write_lines(3)?;
    run.objects().set_weather(Weather::Down);
    run.world.start(first)?;
    run.await_all_final()?;
    assert_eq!(run.names("/store/"), [""; 0]);

    run.cut_power(&committee(0).members())?;
    run.objects().set_weather(Weather::Fair);
    run.run_for(seconds(10))?;
    assert_eq!(run.rebuild()?, 0);
    run.make(Growth::Level(Level::highest()))?;
    run.make(Growth::Policy)?;
    run.run_for(seconds(5))?;
    for node in run.world.nodes() {
        assert_eq!(run.counter(node, Counter::FindsLedgerStore), 1, "{node}");
    }
    assert_eq!(run.names(&format!("/store/{STORE_ID}")).len(), 1);
    run.finish()
}
