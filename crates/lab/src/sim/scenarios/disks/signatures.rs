//! A main member whose log has a false entry where the others have a main block's signatures.

use kedge_ledger::{Clause, NodeId, testing::location};
use kedge_service::{Reply, Request};

use crate::sim::{
    agenda::seconds,
    coverage::Path,
    scenarios::{Check, Committee, Plan, Run, Soundness, committee},
};

/// Where in the entry it is spoiled: in its kind, so that it is illegible, or in what was signed.
const PLACES: [isize; 2] = [0, 1];

/// Spoils the next signatures on their way into a follower's log, and gives that follower.
fn spoil_next_signatures(run: &mut Run, place: isize) -> Check<NodeId> {
    run.pay(0, 1)?;
    run.run_for(seconds(3))?;
    let (_, [node, ..]) = run.leader_and_followers(Committee::Main)?;
    // The entry's kind is followed by the ledger's id.
    let id = run.world.fixture.genesis.id().0.0;
    run.world.liars.mislead = Some(node);
    run.world.liars.mislead_at = Some(([1, id[0], id[1], id[2]], place));
    Ok(node)
}

#[test]
fn a_main_member_that_has_missed_a_blocks_signatures_rebuilds_itself() -> Check {
    for place in PLACES {
        let mut run = Run::started(Plan::quiet(1))?;
        let node = spoil_next_signatures(&mut run, place)?;
        run.world.machine(node).soundness = Soundness::Misled;
        run.run_loaded(seconds(20))?;
        assert_eq!(run.world.liars.mislead, None, "no entry was falsified");
        assert_eq!(run.seen(Path::HaltsOnDivergence), 1, "it stands still, and says nothing");
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_main_member_that_has_missed_an_amendments_signatures_gives_no_old_roster() -> Check {
    for place in PLACES {
        let mut run = Run::started(Plan::quiet(1))?;
        let node = spoil_next_signatures(&mut run, place)?;
        let moved = committee(0).members()[0];
        let clause = Clause::Relocation(moved, location(moved, 1000));
        let signed = run.world.fixture.amendment(&run.world.roster, clause);
        let (edition, leader) = (signed.body.edition, run.leader(Committee::Main)?);
        run.world.oracle.signed(signed.body.clone());
        run.insist(leader, Request::Amend(signed.into()))?;
        assert_eq!(run.world.liars.mislead, None, "no entry was falsified");

        if let Some(Ok(Reply::Roster(it))) = run.call(node, Request::Roster)? {
            assert_eq!(it.roster.edition(), edition, "the roster is from before the amendment");
        }
    }
    Ok(())
}
