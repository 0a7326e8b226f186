//! All power is lost under load, some machines stay dead, and the operator names them.

mod losses;

use std::time::Duration;

use kedge_committee::MessageKind;
use kedge_ledger::{
    Decline, NodeId, Record, Seat,
    testing::{account, shard},
};
use kedge_service::{Counter, Outlook, Readiness, Recorded, Request};

use super::{Check, Committee, Plan, Run, committee, ticket};
use crate::agenda::{millis, seconds};

/// How soon after the operator's word every committee must have a leader.
const PROMISED: Duration = seconds(10);

fn seats(nodes: &[NodeId]) -> Vec<Seat> {
    let mut seats = Vec::from_iter(nodes.iter().filter_map(|node| node.seat()));
    seats.sort();
    seats
}

impl Run {
    /// Cuts all power while payments are in flight, and starts every node but the `dead`.
    fn black_out(&mut self, dead: &[NodeId], after: Duration) -> Check {
        self.clients.apply_load(self.world.now, self.world.now + seconds(20));
        self.run_for(after)?;
        let nodes = self.world.nodes();
        self.cut_power(&nodes)?;
        nodes
            .into_iter()
            .filter(|it| !dead.contains(it))
            .try_for_each(|it| self.world.start(it))?;
        self.run_for(seconds(3))
    }

    /// Gives the word once to every running member, whatever the outlook.
    fn name_switched_off(&mut self, committee: Committee, dead: &[NodeId]) -> Check {
        let (off, running): (Vec<_>, Vec<_>) =
            committee.members().into_iter().partition(|node| dead.contains(node));
        for node in running {
            self.call(node, Request::SwitchedOff(seats(&off)))?;
        }
        Ok(())
    }

    /// The load holds some orders back, and a leader rightly refuses a nonce that comes after those.
    fn pay_in_turn(&mut self, payer: u64, payee: u64) -> Check<Recorded> {
        let end = self.world.now + seconds(2);
        while self
            .clients
            .unfinished()
            .flat_map(|it| it.orders())
            .any(|it| it.payer == account(payer))
        {
            assert!(self.world.now < end, "the load's orders of account {payer} are not answered");
            self.run_for(millis(1))?;
        }
        self.pay(payer, payee)
    }

    fn await_work(&mut self, committees: &[Committee]) -> Check {
        let start = self.world.now;
        self.wait_for(|run| {
            let mut outlooks = committees.iter().map(|&it| run.outlook(it));
            outlooks.find(|it| *it != Outlook::Working).map(|it| format!("{it:?}"))
        })?;
        println!("they work after {:?}", self.world.now - start);
        assert!(self.world.now < start + PROMISED);
        Ok(())
    }
}

/// What the operator does for a committee that waits for two dead machines.
#[derive(Clone, Copy, PartialEq)]
enum WayOut {
    StartOneAndNameTheOther,
    StartBoth,
    LastResort,
}

impl Run {
    /// Naming two seats must change nothing, and each member must say that it waits for them.
    fn assert_waits_for_both(&mut self, committee: Committee, dead: &[NodeId]) -> Check {
        self.name_switched_off(committee, dead)?;
        self.run_for(seconds(2))?;
        let (down, damaged) = (seats(dead), Vec::new());
        for status in committee.members().into_iter().filter_map(|it| self.world.status(it)) {
            assert_eq!((status.readiness, &status.awaited), (Readiness::Waiting, &down));
        }
        assert_eq!(self.outlook(committee), Outlook::NeedsDisk { down, damaged });
        Ok(())
    }

    fn take(&mut self, way_out: WayOut, committee: Committee, dead: &[NodeId]) -> Check {
        match way_out {
            WayOut::StartOneAndNameTheOther => {
                self.world.start(dead[1])?;
                self.run_for(seconds(1))?;
                assert_eq!(self.outlook(committee), Outlook::Awaits(seats(&dead[..1])));
                self.name_switched_off(committee, &dead[..1])
            }
            WayOut::StartBoth => dead.iter().try_for_each(|&node| self.world.start(node)),
            WayOut::LastResort => {
                for node in committee.members().into_iter().filter(|it| !dead.contains(it)) {
                    self.call(node, Request::ForceStart(seats(dead)))?;
                }
                Ok(())
            }
        }
    }
}

/// Each committee loses one or two machines in a power cut. Payments must then flow again.
fn come_back_from_a_power_cut(seed: u64, way_out: WayOut) -> Check {
    let mut plan = Plan::quiet(2);
    plan.setup.seed = seed;
    let mut run = Run::started(plan)?;
    let (committees, mut dead) = ([Committee::Main, committee(0), committee(1)], Vec::new());
    for (turn, committee) in (seed..).zip(committees) {
        let (leader, [a, b, lagging @ ..]) = run.leader_and_followers(committee)?;
        // Slow disks leave the last entries on three seats, of which two may die.
        lagging.iter().for_each(|&node| run.world.machine(node).disk_delay = millis(40));
        dead.extend([&[leader, a][..], &[leader], &[a, b], &[b]][turn as usize % 4]);
    }
    run.black_out(&dead, seconds(2) + millis(37 * seed))?;

    let mut named = 0;
    for committee in committees {
        let own = Vec::from_iter(committee.members().into_iter().filter(|it| dead.contains(it)));
        if own.len() == 1 {
            assert_eq!(run.outlook(committee), Outlook::Awaits(seats(&own)));
            run.name_switched_off(committee, &own)?;
        } else {
            run.assert_waits_for_both(committee, &own)?;
            run.take(way_out, committee, &own)?;
        }
        named += u64::from(own.len() == 1 || way_out != WayOut::StartBoth);
    }
    run.await_work(&committees)?;
    run.run_for(seconds(3))?;
    let mut paid = run.pay_in_turn(0, 1)?;
    // The load may have spent all that this payer had.
    if matches!(paid.record, Record::Declined(_, Decline::InsufficientFunds)) {
        paid = run.pay_in_turn(2, 1)?;
    }
    run.await_arrival(ticket(paid))?;
    assert!(run.count(Counter::SwitchedOffExits) >= 3 * named);
    assert_eq!(run.count(Counter::ForcedExits) > 0, way_out == WayOut::LastResort);

    // They wake under load, with the disks that they had.
    run.clients.apply_load(run.world.now, run.world.now + seconds(10));
    dead.iter().try_for_each(|&node| run.world.start(node))?;
    run.run_for(seconds(3))?;
    run.finish()
}

#[test]
fn every_committee_comes_back_without_a_machine_that_died_in_a_power_cut() -> Check {
    (0..12).try_for_each(|seed| come_back_from_a_power_cut(seed, WayOut::StartOneAndNameTheOther))
}

#[test]
fn a_committee_that_waits_for_two_dead_machines_goes_on_by_itself_when_they_return() -> Check {
    (0..4).try_for_each(|seed| come_back_from_a_power_cut(seed, WayOut::StartBoth))
}

#[test]
fn the_last_resort_brings_back_a_committee_without_two_dead_machines() -> Check {
    (0..12).try_for_each(|seed| come_back_from_a_power_cut(seed, WayOut::LastResort))
}

#[test]
fn a_shard_that_is_started_without_a_machine_waits_for_the_main_shard_and_then_goes_on() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let dead = [&Committee::Main.members()[..], &[run.leader(committee(0))?]].concat();
    run.black_out(&dead, seconds(2))?;
    run.name_switched_off(committee(0), &dead)?;
    run.run_for(PROMISED)?;
    run.assert_waits(committee(0), "the main shard")?;

    Committee::Main.members().into_iter().try_for_each(|node| run.world.start(node))?;
    run.await_work(&[committee(0), Committee::Main])?;
    run.finish()
}

#[test]
fn a_shard_comes_back_by_the_last_resort_while_the_main_shard_stays_down() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [follower, running @ ..]) = run.leader_and_followers(committee(0))?;
    let dead = [&Committee::Main.members()[..], &[leader, follower]].concat();
    run.black_out(&dead, seconds(2))?;
    run.take(WayOut::LastResort, committee(0), &[leader, follower])?;
    run.run_for(PROMISED)?;
    run.assert_waits(committee(0), "the main shard")?;

    running.into_iter().try_for_each(|node| run.call(node, Request::StopWaiting).map(drop))?;
    run.await_work(&[committee(0)])?;
    run.finish()
}

#[test]
fn two_dead_machines_and_an_empty_disk_wait_for_one_of_the_dead() -> Check {
    for committee in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (leader, [other, emptied, ..]) = run.leader_and_followers(committee)?;
        run.black_out(&[leader, other], seconds(2))?;
        run.restart_empty(emptied)?;
        run.run_for(seconds(1))?;
        run.name_switched_off(committee, &[leader, other])?;
        run.run_for(seconds(3))?;
        let (down, damaged) = (seats(&[leader, other]), seats(&[emptied]));
        assert_eq!(run.outlook(committee), Outlook::NeedsDisk { down, damaged });
        assert_eq!(run.count(Counter::SwitchedOffExits), 0);

        run.world.start(other)?;
        run.run_for(seconds(1))?;
        run.name_switched_off(committee, &[leader])?;
        run.await_work(&[committee])?;
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_seat_that_was_excused_cannot_stand_in_but_an_empty_replacement_can() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [replaced, .., excused]) = run.leader_and_followers(committee(0))?;
    run.cut_power(&[excused])?;
    run.call(leader, Request::Excuse(seats(&[excused])[0]))?;
    run.black_out(&[leader, replaced], seconds(2))?;
    assert_eq!(run.outlook(committee(0)), Outlook::NeedsReplacement(seats(&[leader, replaced])));

    run.restart_empty(replaced)?;
    run.run_for(seconds(1))?;
    assert_eq!(run.outlook(committee(0)), Outlook::Awaits(seats(&[leader])));
    run.name_switched_off(committee(0), &[leader])?;
    run.await_work(&[committee(0)])?;
    run.finish()
}

#[test]
fn a_power_cut_while_an_excused_seat_awaits_its_successor_needs_no_operator() -> Check {
    for committee in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(2))?;
        let replaced = run.leader(committee)?;
        run.cut_power(&[replaced])?;
        run.black_out(&[replaced], seconds(15))?;
        run.await_work(&[committee])?;
        run.run_for(seconds(10))?;
        let before = run.world.oracle.final_height(shard(0));
        run.run_loaded(seconds(3))?;
        assert!(run.world.oracle.final_height(shard(0)) > before, "nothing becomes final");
        run.restart_empty(replaced)?;
        run.finish()?;
    }
    Ok(())
}

/// A member that is slow to reach its floor calls the roll again, and that call waits for the dead.
/// The committee does not, so the operator must not be sent to the last resort.
#[test]
fn a_committee_whose_new_leader_waits_for_a_slow_follower_is_not_said_to_need_a_disk() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [slow, other, dead @ ..]) = run.leader_and_followers(committee(0))?;
    run.cut_power(&[slow])?;
    run.pay(0, 1)?;
    run.world.meddling.lost = Some(MessageKind::Append);
    run.world.start(slow)?;
    run.run_for(millis(500))?;
    run.cut_power(&dead)?;
    // The leader steps down, and is elected again.
    run.world.network.separate(&[leader], &[slow, other], run.world.now + seconds(2));
    run.run_for(seconds(5))?;
    let status = run.world.status(slow).expect("it runs");
    assert_eq!((status.readiness, status.awaited), (Readiness::CatchingUp, seats(&dead)));
    assert_eq!(run.outlook(committee(0)), Outlook::Recovering { unheard: Vec::new() });

    run.world.meddling.lost = None;
    run.await_work(&[committee(0)])?;
    assert_eq!(run.count(Counter::SwitchedOffExits), 0);
    run.finish()
}
