//! What the disks of a stopped shard give to a last backup.

use std::sync::Arc;

use kedge_host::{StateSource, SurvivingData};
use kedge_ledger::ThisThread;

use super::*;

/// A member's `origin` is a copy of its colleague's starting accounts, from a time when it lacked them.
#[test]
fn a_log_is_replayed_from_any_sound_copy_of_the_starting_accounts() -> Check {
    for (lines, is_own_sound) in [(1, true), (1, false), (20, true)] {
        let mut run = Run::started(plan(1))?;
        run.write_lines(lines)?;
        let members = committee(0).members();
        run.cut_power(&members)?;
        let state = run.world.fixture.origin(shard(0));
        let sound = StateSource::in_memory(state.sealed().accounts(), Arc::new(ThisThread));
        let empty = StateSource::in_memory(std::iter::empty(), Arc::new(ThisThread));

        let genesis = Arc::new(run.world.fixture.genesis.clone());
        let mut surviving_data =
            SurvivingData::new((genesis, Some(shard(0))), None, Arc::default());
        for node in members {
            let disk = run.world.machine(node).disk.shared();
            disk.create("origin").unwrap().write_at(0, b"rot").unwrap();
            let own = if is_own_sound || node == members[4] { &sound } else { &empty };
            surviving_data.add_disk(disk, &run.world.settings.store, own.clone()).unwrap();
        }
        let failures = surviving_data.replay_logs();
        assert!(failures.is_empty(), "{failures:?}");
        assert!(surviving_data.rebuilder(Height(0)).is_some());
    }
    Ok(())
}
