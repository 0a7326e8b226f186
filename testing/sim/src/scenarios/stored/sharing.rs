//! A block is stored only once it has been read back from the store that the committee shares.

use super::*;

/// Nothing is due for eviction, so only storing reads the blocks back.
fn keeping_all() -> Plan {
    let mut plan = plan(1);
    plan.settings.objects.local_blocks = 10_000;
    plan
}

impl Run {
    fn has_stored_all(&self) -> bool {
        (1..=self.world.oracle.final_height(shard(0)).0).all(|height| self.has_stored(height))
    }
}

#[test]
fn blocks_that_were_written_to_nowhere_are_stored_again() -> Check {
    let mut run = Run::started(keeping_all())?;
    run.write_lines(2)?;
    run.run_for(seconds(3))?;
    let height = run.pay(0, 1)?.place.height.0;
    // The members' words stay, as when a remount falls between two looks at them.
    for _ in 0..300 {
        run.run_for(millis(10))?;
        run.unstore(height);
    }
    run.run_for(seconds(2))?;
    assert!(run.has_stored_all());
    run.finish()
}

#[test]
fn a_block_that_rots_in_the_store_is_mended_from_a_disk_though_nobody_asks_for_it() -> Check {
    let mut run = Run::started(keeping_all())?;
    run.write_lines(10)?;
    run.run_for(seconds(3))?;
    run.unstore(3);
    run.run_for(seconds(15))?;
    assert!(run.has_stored_all());
    run.assert_no_alarm(committee(0));
    Ok(())
}

#[test]
fn an_evicted_block_that_rots_raises_an_alarm_though_nobody_asks_for_it() -> Check {
    let mut run = Run::evicted(10)?;
    run.unstore(3);
    run.run_for(seconds(20))?;
    assert!(run.has_alarm(committee(0).members()[2], "cannot give record 3"));
    Ok(())
}

#[test]
fn a_leader_that_is_left_on_a_copy_of_the_store_says_so_and_another_member_stores() -> Check {
    let mut run = Run::started(keeping_all())?;
    run.write_lines(2)?;
    run.run_for(seconds(3))?;
    let (forgotten, copy) = (run.leader(committee(0))?, MemoryObjects::default());
    copy.with(|all| *all = run.objects().with(|shared| shared.clone()));
    run.world.store.as_mut().unwrap().strays.insert(forgotten, copy);
    run.world.stop(forgotten, Stop::Crash)?;
    run.world.start(forgotten)?;
    run.calm()?;
    run.insist(forgotten, Request::TakeLead)?;
    run.wait_for(|run| (run.world.leader(committee(0)) != Some(forgotten)).then(String::new))?;
    run.write_lines(5)?;
    run.run_for(seconds(8))?;
    assert!(run.has_stored_all());
    for node in committee(0).members() {
        assert_eq!(run.has_alarm(node, "fewer than three members"), node == forgotten);
        assert_eq!(run.counter(node, Counter::BlocksNotStored) > 0, node == forgotten);
    }
    Ok(())
}

#[test]
fn a_base_that_rots_is_stored_again() -> Check {
    let mut run = Run::evicted(10)?;
    let is_piece = |name: &String| name.contains("/bases/") && !name.ends_with("/end");
    run.objects().with(|all| all.retain(|name, _| !is_piece(name)));
    run.run_for(seconds(20))?;
    assert!(run.names("/bases/").iter().any(is_piece));
    Ok(())
}
