//! A walk through evicted blocks fetches those ahead of it too.

use kedge_ledger::{Height, Place};
use kedge_service::{Query, Request};

use super::{Check, Run, committee, stored};
use crate::agenda::seconds;

/// Each block that is missing costs further round trips, in which it is looked for elsewhere.
#[test]
fn a_walk_asks_the_store_for_no_block_past_the_last() -> Check {
    let mut run = Run::started(stored::plan(1))?;
    run.write_lines(15)?;
    run.run_for(seconds(8))?;
    run.world.store.as_mut().expect("there is a store").round_trip = seconds(1);
    let feed = Query::Feed { from: Place { height: Height(1), index: 0 }, limit: 100 };
    let began = run.world.now;
    run.insist(committee(0).members()[1], Request::Query(feed))?;
    let round_trips = (run.world.now - began).as_secs();
    assert_eq!(round_trips, 4, "two for the first block, and two for all the others");
    Ok(())
}
