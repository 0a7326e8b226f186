//! Members that run, and yet cannot do their part.

use std::time::Duration;

use kedge_ledger::{
    NodeId,
    testing::{account, shard},
};
use kedge_service::{Counter, Readiness, Request, Status};

use super::{Check, Committee, Plan, Run, committee};
use crate::{
    agenda::{Time, millis, seconds},
    plan::RESERVE_BYTES,
    scenarios::disks::leave_room,
};

/// `kedge status` exits 0 and shows nothing, unless one of these holds.
#[test]
fn a_committee_that_commits_nothing_does_not_report_that_all_is_well() -> Check {
    for stricken in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (_, [stalled @ .., _]) = run.leader_and_followers(stricken)?;
        for node in stalled {
            run.world.machine(node).log_stalled_until = run.world.now + seconds(1000);
        }
        let leader = run.leader(committee(0))?;
        let (_, payment) = run.clients.wallets.pay(account(0), account(1), 1);
        run.world.ask(leader, Request::Submit(payment));
        run.run_for(seconds(14))?;
        assert_eq!(run.world.oracle.final_height(shard(0)).0, 0);

        let all =
            Vec::from_iter(stricken.members().into_iter().flat_map(|it| run.world.status(it)));
        let shows_trouble = |it: &Status| {
            it.readiness != Readiness::Healthy || !it.alarms.is_empty() || it.refusing.is_some()
        };
        assert!(
            Status::leader_among(all.iter()).is_none() || all.iter().any(shows_trouble),
            "{stricken:?} has committed nothing for 14 s, and has a leader and five healthy members"
        );
    }
    Ok(())
}

#[test]
fn a_follower_whose_log_has_hung_raises_an_alarm_though_its_committee_works() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [hung, ..]) = run.leader_and_followers(committee(0))?;
    run.world.machine(hung).log_stalled_until = run.world.now + seconds(10);
    run.pay(0, 1)?;
    run.run_for(seconds(7))?;
    let alarms = |run: &Run, node| run.world.status(node).expect("it runs").alarms.concat();
    assert!(alarms(&run, hung).contains("a write to its log has hung"));
    assert_eq!(alarms(&run, leader), "");
    run.run_for(seconds(5))?;
    assert_eq!(alarms(&run, hung), "");
    run.finish()
}

impl Run {
    /// Empties a follower whose colleagues have cut their logs. Whatever they send it takes `delay`.
    fn empty_a_distant_follower(&mut self, delay: Duration) -> Check<NodeId> {
        self.run_loaded(seconds(5))?;
        self.calm()?;
        let (_, [node, ..]) = self.leader_and_followers(committee(0))?;
        let links = committee(0).members().map(|colleague| ((colleague, node), delay));
        self.world.network.distances.extend(links);
        self.restart_empty(node)?;
        Ok(node)
    }

    fn assert_has_its_log(&self, node: NodeId) {
        let status = self.world.status(node).expect("it runs");
        let installed = status.counters.get(Counter::CheckpointsInstalled);
        assert!(
            status.readiness >= Readiness::FillingHistory,
            "{node} has installed {installed} checkpoints, and waits for {:?}",
            status.waiting_for
        );
    }
}

/// A chunk of 1 MiB takes this long on a link of 14 Mbit/s. The ledger is idle meanwhile.
#[test]
fn a_checkpoint_arrives_though_each_chunk_takes_more_than_half_a_second() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.store.checkpoint_chunk_bytes = 16 << 10;
    let mut run = Run::started(plan)?;
    let node = run.empty_a_distant_follower(millis(600))?;
    run.run_for(seconds(60))?;
    run.assert_has_its_log(node);
    run.finish()
}

/// The fetch takes a few times as long as its source keeps a checkpoint.
#[test]
fn a_member_catches_up_though_checkpoints_are_made_faster_than_it_fetches_one() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 4000;
    let mut run = Run::started(plan)?;
    let node = run.empty_a_distant_follower(millis(100))?;
    run.run_loaded(seconds(60))?;
    run.assert_has_its_log(node);
    run.finish()
}

/// Three members of `of` have room. One of those is cut off from the leader, and perhaps from the other
/// too. Gives whether a payment then becomes final.
fn is_paid_beside_two_short_members(of: Committee, is_cut_off_from_both: bool) -> Check<bool> {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [near, far, short @ ..]) = run.leader_and_followers(of)?;
    let lost = if is_cut_off_from_both { vec![leader, near] } else { vec![leader] };
    run.world.network.separate(&lost, &[far], Time::MAX);
    leave_room(&mut run, &short, RESERVE_BYTES - 1);
    run.run_for(seconds(10))?;
    let leader = run.leader(committee(0))?;
    run.offer(leader, 0, 1)?;
    run.run_for(seconds(60))?;
    Ok(run.world.oracle.final_height(shard(0)).0 > 0)
}

#[test]
fn a_leader_that_reaches_one_follower_with_room_makes_way_for_one_that_reaches_two() -> Check {
    for of in [committee(0), Committee::Main] {
        assert!(is_paid_beside_two_short_members(of, false)?);
    }
    Ok(())
}

/// Open bug LI85.
#[test]
#[should_panic(expected = "nothing has become final")]
fn payments_go_on_though_only_short_members_reach_the_third_member_with_room() {
    for of in [committee(0), Committee::Main] {
        assert!(is_paid_beside_two_short_members(of, true).unwrap(), "nothing has become final");
    }
}

/// LI86.
#[test]
fn a_drained_leader_passes_over_members_that_are_cut_off_from_the_main_shard() {
    for count in [0, 2] {
        let mut run = Run::started(Plan::quiet(1)).unwrap();
        let (first, followers) = run.leader_and_followers(committee(0)).unwrap();
        let cut_off = [&[first], &followers[..count]].concat();
        run.world.network.separate(&cut_off, &Committee::Main.members(), Time::MAX);
        run.pay(0, 1).unwrap();
        run.run_for(seconds(90)).unwrap();
        let second = run.leader(committee(0)).unwrap();
        assert!(!cut_off.contains(&second));

        run.call(second, Request::Drain(true)).unwrap();
        run.run_for(seconds(2)).unwrap();
        let third = run.leader(committee(0)).unwrap();
        assert_ne!(third, second);
        assert!(!cut_off.contains(&third), "the lead went to a member that is cut off");
    }
}

/// LI86.
#[test]
fn the_lead_settles_though_the_only_member_that_reaches_two_others_with_room_is_drained() {
    for of in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1)).unwrap();
        let (leader, [near, far, short @ ..]) = run.leader_and_followers(of).unwrap();
        run.call(near, Request::Drain(true)).unwrap();
        run.world.network.separate(&[leader], &[far], Time::MAX);
        leave_room(&mut run, &short, RESERVE_BYTES - 1);
        let terms = run.count(Counter::TermsLed);
        run.run_for(seconds(30)).unwrap();
        assert!(run.count(Counter::TermsLed) <= terms + 1, "the lead goes to and fro");
    }
}
