//! Seats in three regions, with the leaders in the first.

use kedge_ledger::testing::account;
use kedge_service::{Counter, Request};

use super::{Check, Path, Plan, Run, committee};
use crate::{
    agenda::{millis, seconds},
    coverage::Injected,
    liars::Lie,
    world::Region,
};

#[test]
fn a_feeder_that_lies_gets_no_false_entry_onto_a_disk_and_holds_up_no_payment() -> Check {
    let mut run = Run::started(Plan::quiet(2).in_regions())?;
    run.run_loaded(seconds(8))?;
    assert_eq!(Region::of(run.leader(committee(0))?), Region::A);
    let [.., feeder, fed, _] = committee(0).members();
    let timeouts =
        |run: &Run| run.world.status(fed).map(|it| it.counters.get(Counter::RelayTimeouts));
    assert_eq!(timeouts(&run), Some(0));

    run.world.liars.lies.insert((feeder, Lie::Relay));
    // With the far seat gone too, the committee has just one to spare.
    run.cut_power(&committee(0).members()[4..])?;
    run.clients.apply_load(run.world.now, run.world.now + seconds(25));
    for _ in 0..50 {
        let began = run.world.now;
        run.call(fed, Request::Account(account(0)))?;
        assert!(run.world.now - began < seconds(1), "the member that is lied to falls behind");
        run.run_for(seconds(1) / 2)?;
    }
    assert!(run.world.faults.get(Injected::ForgedPayloads) > 0 && timeouts(&run) > Some(0));
    assert_eq!(run.seen(Path::FalseEntriesSynced), 0);
    run.world.start(committee(0).members()[4])?;
    run.finish()
}

#[test]
fn a_read_takes_one_round_trip_to_the_leader_or_to_a_majority() -> Check {
    let mut run = Run::started(Plan::quiet(1).in_regions())?;
    run.run_loaded(seconds(8))?;
    run.calm()?;
    let read = |run: &mut Run, node| {
        let began = run.world.now;
        run.call(node, Request::Account(account(0)))?.expect("it is up").expect("it answers");
        Check::Ok(run.world.now - began)
    };
    let members = committee(0).members();
    for (node, round_trip_ms) in members.into_iter().zip([20, 20, 20, 20, 60]) {
        let took = read(&mut run, node)?;
        assert!(took < millis(round_trip_ms + 6), "{node} takes {took:?}");
    }
    run.cut_power(&members[3..4])?;
    assert!(read(&mut run, members[2])? < millis(400), "it waits for a neighbour that is gone");
    run.world.start(members[3])?;
    run.finish()
}
