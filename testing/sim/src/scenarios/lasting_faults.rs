//! Up to two members of a committee have faults that never heal, and the other three must manage.

use kedge_ledger::{
    Epoch, Seat, Ticket,
    testing::{account, shard},
};
use kedge_service::{Query, Reply, Request};

use super::{Check, Committee, Plan, Run, committee, ticket};
use crate::agenda::{Time, millis, seconds};

impl Run {
    /// Makes a payment in shard 0, and requires that it is final within twelve seconds.
    fn require_a_payment(&mut self, stricken: Committee) -> Check {
        let before = self.world.oracle.final_height(shard(0));
        let payment = self.clients.wallets.pay(account(0), account(1), 1);
        self.clients.submit(self.world.now, payment);
        self.run_for(seconds(12))?;
        assert!(
            self.world.oracle.final_height(shard(0)) > before,
            "nothing is final, though three sound members of {stricken:?} reach one another"
        );
        Ok(())
    }

    /// Has shard 1 give up on the leader of shard 0, and turn to the member in the next seat. That one
    /// hears its leader and is not heard, so it is soon sent no more entries.
    fn turn_to_a_stale_follower(&mut self) -> Check {
        let (source, destination) = (self.leader(committee(0))?, self.leader(committee(1))?);
        let sent = ticket(self.pay(0, 1)?);
        self.await_arrival(sent)?;
        self.world.network.separate(&[source], &[destination], self.world.now + seconds(2));
        let next = source.seat().map(Seat::next).expect("it is a member");
        self.world.network.cut(&[committee(0).members()[next.index()]], &[source], Time::MAX);
        Ok(())
    }

    /// It takes some dozens of entries to fill the leader's window to a follower.
    fn require_credits(&mut self) -> Check {
        let mut last: Option<Ticket> = None;
        for _ in 0..100 {
            last = Some(ticket(self.pay(0, 1)?));
            self.run_for(millis(50))?;
        }
        self.run_for(seconds(60))?;
        let last = last.expect("there were payments");
        assert!(self.has_arrived(last)?, "{last} has not arrived in a minute");
        Ok(())
    }
}

#[test]
fn three_sound_members_replace_a_leader_whose_majority_includes_a_stalled_log() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (leader, [_, stalled, unreached @ ..]) = run.leader_and_followers(stricken)?;
        run.world.machine(stalled).log_stalled_until = run.world.now + seconds(1000);
        run.world.network.separate(&[leader], &unreached, Time::MAX);
        run.require_a_payment(stricken)?;
    }
    Ok(())
}

#[test]
fn three_sound_members_replace_a_leader_whose_majority_includes_a_full_disk() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (leader, [_, full, unreached @ ..]) = run.leader_and_followers(stricken)?;
        let machine = run.world.machine(full);
        machine.disk.set_capacity(Some(machine.disk.used_bytes() + 90_000));
        machine.is_disk_failing = true;
        run.world.network.separate(&[leader], &unreached, Time::MAX);
        run.run_for(seconds(2))?;
        run.require_a_payment(stricken)?;
    }
    Ok(())
}

/// Each lost link goes one way, and the log that stalls is a follower's or the leader's own.
#[test]
fn three_sound_members_replace_a_leader_whose_links_to_two_of_them_go_one_way() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let cases = (0..=2).flat_map(|deaf| [0, 1, 2].map(|victim| (deaf, victim)));
        for (deaf, victim) in cases {
            // A minute is long enough for a silent seat to be excused.
            let paid = if deaf == victim { 65 } else { 1 };
            let mut run = Run::started(Plan::quiet(1))?;
            let (leader, [a, b, unreached @ ..]) = run.leader_and_followers(stricken)?;
            run.world.network.cut(&[leader], &unreached[..deaf], Time::MAX);
            run.world.network.cut(&unreached[deaf..], &[leader], Time::MAX);
            (0..paid).try_for_each(|_| run.pay(0, 1).and_then(|_| run.run_for(seconds(1))))?;
            run.world.machine([leader, a, b][victim]).log_stalled_until = Time::MAX / 2;
            run.run_for(seconds(2))?;
            run.require_a_payment(stricken)?;
        }
    }
    Ok(())
}

/// Had it excused the two, no majority could be made without the member whose disk then fails.
#[test]
fn three_sound_members_replace_a_leader_that_has_missed_two_of_them_for_over_a_minute() -> Check {
    for stricken in [committee(0), Committee::Main] {
        for is_full in [true, false] {
            let mut run = Run::started(Plan::quiet(1))?;
            let (leader, [_, failing, unreached @ ..]) = run.leader_and_followers(stricken)?;
            let pay = |run: &mut Run| run.pay(0, 1).and_then(|_| run.run_for(seconds(1)));
            pay(&mut run)?;
            run.world.network.separate(&[leader], &unreached, Time::MAX);
            // It stays in office for as long as it gets things committed.
            (0..65).try_for_each(|_| pay(&mut run))?;
            let machine = run.world.machine(failing);
            if is_full {
                machine.disk.set_capacity(Some(machine.disk.used_bytes() + 90_000));
                machine.is_disk_failing = true;
            } else {
                machine.log_stalled_until = Time::MAX / 2;
            }
            run.run_for(seconds(2))?;
            run.require_a_payment(stricken)?;
        }
    }
    Ok(())
}

/// Each member misses one member of the other shard, so no lead has anywhere better to go.
#[test]
fn credits_get_round_a_stale_follower_when_the_leaders_miss_each_other() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (source, sources) = run.leader_and_followers(committee(0))?;
    let (destination, destinations) = run.leader_and_followers(committee(1))?;
    run.turn_to_a_stale_follower()?;
    for (one, other) in sources.into_iter().zip(destinations).chain([(source, destination)]) {
        run.world.network.separate(&[one], &[other], Time::MAX);
    }
    run.require_credits()
}

/// The leader has the highest priority, so hearing fewer nodes than its colleagues is no reason to go.
#[test]
fn a_leader_that_hears_only_a_stale_member_of_another_committee_hands_over() -> Check {
    for other in [committee(0), Committee::Main] {
        for fault in ["hung log", "mute", "full disk"] {
            eprintln!("{other:?}, {fault}");
            let mut run = Run::started(Plan { priorities: [1, 0, 0, 0, 0], ..Plan::quiet(2) })?;
            let preferred = committee(1).members()[0];
            run.wait_for(|run| {
                (run.world.leader(committee(1)) != Some(preferred)).then(|| "another leads".into())
            })?;
            let (leader, [stale, sound @ ..]) = run.leader_and_followers(other)?;
            match fault {
                "hung log" => run.world.machine(stale).log_stalled_until = Time::MAX / 2,
                "mute" => run.world.network.cut(&[stale], &[leader], Time::MAX),
                _ => run.world.machine(stale).leave_free(0),
            }
            run.world.network.separate(&[preferred], &[&sound[..], &[leader]].concat(), Time::MAX);
            run.require_credits()?;
            run.wait_for(|run| run.unfinished_payment(None))?;
        }
    }
    Ok(())
}

#[test]
fn credits_get_round_a_stale_follower_when_their_leader_has_a_fast_clock() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (destination, now) = (run.leader(committee(1))?, run.world.now);
    run.world.machine(destination).clock.set_rate(now, 200);
    run.turn_to_a_stale_follower()?;
    run.require_credits()
}

/// The destination only knocks on the source's leader, with pulls for nothing.
#[test]
fn a_bucket_moves_to_a_shard_that_pulls_from_a_follower() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (source, destination) = (run.leader(committee(0))?, run.leader(committee(1))?);
    let now = run.world.now;
    run.world.machine(destination).clock.set_rate(now, 200);
    run.world.network.separate(&[source], &[destination], now + seconds(2));
    run.pay(0, 1)?;
    run.run_for(seconds(10))?;
    run.begin_move(1);
    run.run_for(seconds(30))?;
    let leader = run.leader(committee(1))?;
    let Reply::Map { map, .. } = run.insist(leader, Request::Query(Query::Map(None)))? else {
        panic!("that is no map")
    };
    assert_eq!(map.home(account(0).bucket()).epoch, Epoch(1), "it has not moved");
    Ok(())
}

/// The hand-over fills the window, as the receipts behind it do on a busy channel. So no more pulls
/// are sent, and only the requests for its accounts go unanswered.
#[test]
fn a_bucket_arrives_though_its_source_does_not_hear_the_leader_that_fetches_it() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.limits.window_receipts = 1;
    let mut run = Run::started(plan)?;
    run.run_for(seconds(4))?;
    let destination = run.leader(committee(1))?;
    run.world.network.cut(&[destination], &committee(0).members(), Time::MAX);
    run.begin_move(1);
    run.run_for(seconds(60))?;
    let leader = run.leader(committee(1))?;
    let Reply::Map { map, .. } = run.insist(leader, Request::Query(Query::Map(None)))? else {
        panic!("that is no map")
    };
    assert_eq!(map.home(account(0).bucket()).epoch, Epoch(1), "frozen for a minute");
    Ok(())
}
