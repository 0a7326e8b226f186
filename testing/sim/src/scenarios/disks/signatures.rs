//! A main member whose log has a false entry where the others have a main block's signatures.

use kedge_ledger::{Clause, MainHeight, NodeId, testing::location};
use kedge_service::{Counter, Reply, Request};

use crate::{
    agenda::seconds,
    coverage::Path,
    scenarios::{Check, Committee, Plan, Run, Soundness, Stop, committee},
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

/// The leader gives so many followers a false entry, and commits it. Gives the leader and all four.
fn spoil_logs(run: &mut Run, place: isize, count: usize) -> Check<(NodeId, [NodeId; 4])> {
    spoil_next_signatures(run, place)?;
    let (liar, followers) = run.leader_and_followers(Committee::Main)?;
    run.world.liars.mislead_too.extend(&followers[..count]);
    run.run_loaded(seconds(2))?;
    assert!(run.world.liars.mislead_too.is_empty(), "not every entry was falsified");
    Ok((liar, followers))
}

/// Checks that these members certify more than `height`, and stay up. The oracle lets none of them stop.
fn assert_they_go_on(run: &mut Run, nodes: &[NodeId], height: MainHeight) -> Check {
    let leader = run.leader(committee(0))?;
    run.offer(leader, 0, 1)?;
    run.wait_for(|run| {
        let is_past = |it| run.world.status(it).is_some_and(|it| it.main_height > height);
        nodes.iter().find(|&&it| !is_past(it)).map(|it| format!("{it} stands still"))
    })?;
    run.run_for(seconds(30))
}

fn certified_by(run: &Run, node: NodeId) -> MainHeight {
    run.world.status(node).expect("it runs").main_height
}

#[test]
fn two_main_members_that_have_missed_signatures_rebuild_from_the_other_three() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers) = spoil_logs(&mut run, PLACES[0], 2)?;
    followers[..2].iter().for_each(|&it| run.world.machine(it).soundness = Soundness::Misled);
    run.run_for(seconds(20))?;
    let height = certified_by(&run, leader);
    assert_they_go_on(&mut run, &followers, height)?;
    assert_eq!(run.seen(Path::HaltsOnDivergence), 2);
    run.finish()
}

/// No checkpoint is made of blocks that fewer than three archives have.
#[test]
fn most_main_members_that_have_missed_signatures_stay_and_gather_them_again_once_one_leads() -> Check
{
    for count in [3, 4] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (leader, followers @ [first, ..]) = spoil_logs(&mut run, PLACES[1], count)?;
        let before = certified_by(&run, leader);
        run.run_for(seconds(30))?;
        run.run_loaded(seconds(2))?;
        let height = certified_by(&run, leader);
        assert!(height > before, "nothing becomes final meanwhile");
        assert!(run.world.status(first).is_some_and(|it| it.alarms[0].contains("has skipped")));

        run.insist(first, Request::TakeLead)?;
        assert_they_go_on(&mut run, &followers, height)?;
        run.finish()?;
    }
    Ok(())
}

/// Three that had left together could not start again without the liar.
#[test]
fn three_main_members_outlast_a_liar_that_has_put_false_signatures_in_every_log() -> Check {
    for (place, stays_for) in [(PLACES[0], 0), (PLACES[0], 12), (PLACES[1], 40)] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (liar, [dead, left @ ..]) = spoil_logs(&mut run, place, 4)?;
        let height = certified_by(&run, liar);
        run.world.stop(dead, Stop::Crash)?;
        run.run_for(seconds(stays_for))?;
        run.world.stop(liar, Stop::Crash)?;

        assert_they_go_on(&mut run, &left, height)?;
        [liar, dead].into_iter().try_for_each(|it| run.restart_empty(it))?;
        run.finish()?;
    }
    Ok(())
}

#[test]
fn main_members_that_start_slowly_with_false_signatures_in_every_log_wait_for_each_other() -> Check
{
    let mut run = Run::started(Plan::quiet(1))?;
    let (liar, followers) = spoil_logs(&mut run, PLACES[0], 4)?;
    let height = certified_by(&run, liar);
    run.cut_power(&Committee::Main.members())?;
    for node in followers {
        run.world.start(node)?;
        run.run_for(seconds(25))?;
    }
    run.restart_empty(liar)?;
    assert_they_go_on(&mut run, &followers, height)?;
    run.finish()
}

#[test]
fn a_main_member_that_has_missed_signatures_stays_while_its_committee_needs_it() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [node, _, dead @ ..]) = spoil_logs(&mut run, PLACES[0], 1)?;
    run.cut_power(&dead)?;
    run.run_for(seconds(30))?;
    let height = certified_by(&run, leader);
    assert_they_go_on(&mut run, &[leader], height)?;

    run.world.machine(node).soundness = Soundness::Misled;
    dead.into_iter().try_for_each(|it| run.world.start(it))?;
    run.await_recovery(node, false)?;
    assert_they_go_on(&mut run, &[node], height)?;
    run.finish()
}

/// The two that have those signatures do not sign again, and are too few for a checkpoint.
#[test]
fn a_main_leader_that_has_missed_signatures_does_not_hold_up_three_running_colleagues() -> Check {
    let mut run = led_by_one_of_two_that_missed_signatures()?.0;
    run.run_for(seconds(15))?;
    let (height, terms) = (newest_certified(&run), run.count(Counter::TermsLed));
    run.run_loaded(seconds(2))?;
    run.run_for(seconds(60))?;
    assert!(newest_certified(&run) > height, "nothing becomes final");
    assert!(run.count(Counter::TermsLed) <= terms + 1, "the lead goes to and fro");
    Ok(())
}

#[test]
fn the_lead_can_be_taken_from_a_main_member_that_has_missed_signatures_as_its_alarm_says() -> Check
{
    let (mut run, sound) = led_by_one_of_two_that_missed_signatures()?;
    // The alarm is on by then, and the leader has yet to make way by itself.
    run.run_for(seconds(10))?;
    let (leader, height) = (run.leader(Committee::Main)?, newest_certified(&run));
    assert!(run.world.status(leader).is_some_and(|it| it.alarms[0].contains("has skipped")));
    run.insist(sound, Request::TakeLead)?;
    run.run_for(seconds(1))?;
    assert_eq!(run.leader(Committee::Main)?, sound, "the operator's order has moved nothing");
    assert_they_go_on(&mut run, &[sound], height)
}

/// The liar is switched off. Gives one of the two others, whose logs are sound.
fn led_by_one_of_two_that_missed_signatures() -> Check<(Run, NodeId)> {
    let mut run = Run::started(Plan::quiet(1))?;
    let (liar, [first, _, sound, _]) = spoil_logs(&mut run, PLACES[1], 2)?;
    run.world.stop(liar, Stop::Crash)?;
    run.insist(first, Request::TakeLead)?;
    Ok((run, sound))
}

fn newest_certified(run: &Run) -> MainHeight {
    let running = Committee::Main.members().into_iter().filter_map(|it| run.world.status(it));
    running.map(|it| it.main_height).max().expect("a member runs")
}
