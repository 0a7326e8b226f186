//! Members that stayed up are no proof that the disks of three which restarted together are current.

use kedge_committee::MessageKind;
use kedge_ledger::{Height, NodeId, Seat, testing::shard};
use kedge_service::{Counter, Reply, Request};
use kedge_store::MemoryDisk;

use crate::{
    agenda::{Time, millis, seconds},
    scenarios::{Check, Committee, Mode, Plan, Run, committee, in_both_modes, ticket},
    world::{Cue, Notice},
};

impl Run {
    /// Puts those of `nodes`, which are off, back to `disks`.
    pub(super) fn put_back(&mut self, nodes: &[NodeId], disks: &[MemoryDisk; 5]) {
        self.world.oracle.forget_elections();
        for &node in nodes {
            let (machine, seat) = (self.world.machine(node), node.seat().map_or(0, Seat::index));
            machine.disk = disks[seat].fork();
        }
    }

    fn restart_together(&mut self, nodes: &[NodeId]) -> Check {
        self.cut_power(nodes)?;
        self.start_each(nodes)
    }
}

/// How the members that stay up come to miss a payment.
#[derive(Clone, Copy, Debug)]
enum Absence {
    CutOff,
    /// For so long that the old disks excuse them, and the roll call ends before they are heard.
    Excused,
    /// Their processes are paused, so a leader among them still takes itself for one when it wakes.
    Paused,
}

/// A payment becomes final without `count` members, and then the others go back to before it.
fn go_back_beside(of: Committee, count: usize, has_leader: bool, absence: Absence) -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers) = run.leader_and_followers(of)?;
    let members = [&[leader][..], &followers].concat();
    let hermits = members[usize::from(!has_leader)..][..count].to_vec();
    let rest = Vec::from_iter(members.into_iter().filter(|it| !hermits.contains(it)));
    run.world.network.separate(&hermits, &run.world.nodes(), Time::MAX);
    if let Absence::Excused = absence {
        run.run_for(seconds(70))?;
    }
    let wakes_at = run.world.now + seconds(15);
    if let Absence::Paused = absence {
        hermits.iter().for_each(|&node| run.world.pause(node, wakes_at));
    }
    let old = run.copy_disks(of);
    run.run_for(seconds(3))?;
    let payment = run.pay(0, 1)?.record.order().expect("it is a payment").id();
    run.run_for(seconds(5))?;

    let (other, name) = if of == Committee::Main {
        (committee(0), "shard 0")
    } else {
        (Committee::Main, "the main shard")
    };
    run.cut_power(&[&other.members()[..], &rest].concat())?;
    run.put_back(&rest, &old);
    run.start_each(&rest)?;
    run.run_for(seconds(3))?;
    run.world.network.heal();
    for &node in hermits.iter().cycle().take(50) {
        run.run_for(millis(100))?;
        let answer = run.call(node, Request::Order(payment))?;
        assert!(!matches!(answer, Some(Ok(Reply::Record(None)))), "it is denied: {absence:?}");
    }
    run.run_loaded(seconds(10))?;
    run.assert_waits(of, name)?;

    run.start_each(&other.members())?;
    run.run_for(seconds(5))?;
    run.assert_stopped(of, "this committee's log lacks it")
}

#[test]
fn old_disks_beside_members_that_were_cut_off_serve_nobody() -> Check {
    for of in [committee(0), Committee::Main] {
        for (count, has_leader) in [(1, false), (1, true), (2, false), (2, true)] {
            go_back_beside(of, count, has_leader, Absence::CutOff)?;
        }
    }
    Ok(())
}

#[test]
fn members_that_answered_no_roll_call_do_not_serve_beside_old_disks() -> Check {
    go_back_beside(committee(0), 2, false, Absence::Excused)?;
    go_back_beside(Committee::Main, 2, false, Absence::Excused)
}

#[test]
fn a_leader_that_was_paused_does_not_go_on_with_old_disks() -> Check {
    go_back_beside(committee(0), 2, true, Absence::Paused)?;
    go_back_beside(Committee::Main, 2, true, Absence::Paused)
}

/// The old disks excuse the true leader, which comes back, is checked, and is lost before they have its entries.
#[test]
fn a_leaders_check_settles_nothing_for_followers_that_lack_its_entries() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [second, third, hermits @ ..]) = run.leader_and_followers(committee(0))?;
    let rest = [leader, second, third];
    run.world.network.separate(&hermits, &rest, Time::MAX);
    run.run_for(seconds(70))?;
    let old = run.copy_disks(committee(0));
    run.world.network.heal();
    for node in [hermits[1], hermits[0]] {
        run.run_for(seconds(5))?;
        run.call(node, Request::TakeLead)?;
    }
    run.run_for(seconds(5))?;
    assert_eq!(run.leader(committee(0))?, hermits[0]);
    let payment = run.pay(0, 1)?.record.order().expect("it is a payment").id();
    run.run_for(seconds(5))?;

    run.cut_power(&rest)?;
    run.put_back(&rest, &old);
    run.world.meddling.lost = Some(MessageKind::Append);
    run.world.network.separate(&rest, &Committee::Main.members(), Time::MAX);
    run.world.network.separate(&rest, &hermits, run.world.now + millis(100));
    run.start_each(&rest)?;
    run.run_for(seconds(3))?;
    run.cut_power(&hermits)?;
    run.world.meddling.lost = None;
    run.run_for(seconds(5))?;
    let answer = run.call(leader, Request::Order(payment))?;
    assert!(!matches!(answer, Some(Ok(Reply::Record(None)))), "it is denied");
    run.assert_waits(committee(0), "the main shard")
}

/// Each member, and then each two. After the first five, none has asked the committee that is down.
fn ones_and_twos(of: Committee) -> Vec<Vec<NodeId>> {
    let all = of.members();
    let twos = (0..5).flat_map(|it| (0..it).map(move |other| vec![all[it], all[other]]));
    all.map(|it| vec![it]).into_iter().chain(twos).collect()
}

fn a_shard_of_which_any_three_members_stay_up_does_not_wait_for_the_main_shard(
    mode: Mode,
) -> Check {
    let rounds = ones_and_twos(committee(0));
    // A shard refuses orders soon after its first block that is not anchored, so each run pays once.
    for last in 0..rounds.len() {
        let mut run = Run::started(mode.quiet(1))?;
        run.cut_power(&Committee::Main.members())?;
        for nodes in &rounds[..=last] {
            run.run_for(seconds(2))?;
            run.restart_together(nodes)?;
        }
        run.pay(0, 1)?;
        run.finish()?;
    }
    Ok(())
}

fn a_main_shard_of_which_any_three_members_stay_up_waits_for_no_shard(mode: Mode) -> Check {
    let mut run = super::cold_starts::without_half(mode)?;
    for nodes in ones_and_twos(Committee::Main) {
        run.restart_together(&nodes)?;
        let sent = ticket(run.pay(0, 1)?);
        run.await_arrival(sent)?;
        run.run_for(seconds(2))?;
    }
    run.finish()
}

fn a_committee_that_has_lost_a_zone_waits_for_no_other_unless_all_three_restart(
    mode: Mode,
) -> Check {
    for (of, other) in [(committee(0), Committee::Main), (Committee::Main, committee(1))] {
        let mut run = Run::started(mode.quiet(2))?;
        let [first, second, third, zone @ ..] = of.members();
        run.cut_power(&[&other.members()[..], &zone].concat())?;
        run.run_for(seconds(70))?;
        for nodes in [&[first][..], &[second, third], &[first, third]] {
            run.restart_together(nodes)?;
            run.run_for(seconds(3))?;
            run.leader(of)?;
            run.pay(0, 2)?;
        }
        run.finish()?;
    }
    Ok(())
}

/// All but one member if `kept` is below five, and otherwise all but two. The leader is kept at 0 and 5.
fn restarts_of_three_or_four(run: &mut Run, of: Committee, kept: usize) -> Check<Vec<NodeId>> {
    let (leader, followers) = run.leader_and_followers(of)?;
    let members = [&[leader][..], &followers].concat();
    let kept = if kept < 5 { kept..kept + 1 } else { kept - 5..kept - 3 };
    Ok(Vec::from_iter((0..5).filter(|it| !kept.contains(it)).map(|it| members[it])))
}

fn a_shard_of_which_three_restart_together_waits_for_the_main_shard_and_then_goes_on(
    mode: Mode,
) -> Check {
    for kept in 0..7 {
        let mut run = Run::started(mode.quiet(1))?;
        let nodes = restarts_of_three_or_four(&mut run, committee(0), kept)?;
        run.cut_power(&Committee::Main.members())?;
        run.restart_together(&nodes)?;
        run.run_for(seconds(20))?;
        run.assert_waits(committee(0), "the main shard")?;

        run.start_each(&Committee::Main.members())?;
        run.pay(0, 1)?;
        assert_eq!(run.count(Counter::RollbacksFound), 0);
        run.finish()?;
    }
    Ok(())
}

fn a_main_shard_of_which_three_restart_together_waits_for_a_shard_and_then_goes_on(
    mode: Mode,
) -> Check {
    for kept in 0..7 {
        let mut run = super::cold_starts::without_half(mode)?;
        let nodes = restarts_of_three_or_four(&mut run, Committee::Main, kept)?;
        run.restart_together(&nodes)?;
        let sent = ticket(run.pay(0, 1)?);
        run.run_for(seconds(20))?;
        run.assert_waits(Committee::Main, "shard 2, shard 3")?;

        run.start_each(&committee(2).members())?;
        run.await_arrival(sent)?;
        assert_eq!(run.count(Counter::RollbacksFound), 0);
        run.finish()?;
    }
    Ok(())
}

fn committees_of_which_three_each_restart_under_load_do_not_wait_for_each_other(
    mode: Mode,
) -> Check {
    let mut run = Run::started(mode.quiet(2))?;
    for kept in 0..7 {
        let mut nodes = Vec::new();
        for of in [Committee::Main, committee(0), committee(1)] {
            nodes.extend(restarts_of_three_or_four(&mut run, of, kept)?);
        }
        run.run_loaded(seconds(1))?;
        run.restart_together(&nodes)?;
        run.run_loaded(seconds(3))?;
        run.calm()?;
    }
    assert_eq!(run.count(Counter::RollbacksFound), 0);
    run.finish()
}

in_both_modes!(
    a_shard_of_which_any_three_members_stay_up_does_not_wait_for_the_main_shard,
    a_main_shard_of_which_any_three_members_stay_up_waits_for_no_shard,
    a_committee_that_has_lost_a_zone_waits_for_no_other_unless_all_three_restart,
    a_shard_of_which_three_restart_together_waits_for_the_main_shard_and_then_goes_on,
    a_main_shard_of_which_three_restart_together_waits_for_a_shard_and_then_goes_on,
    committees_of_which_three_each_restart_under_load_do_not_wait_for_each_other,
);

#[test]
fn a_member_that_cannot_reach_the_main_shard_takes_its_colleagues_check() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (_, [kept, three @ ..]) = run.leader_and_followers(committee(0))?;
    run.world.network.separate(&[kept, three[0]], &Committee::Main.members(), Time::MAX);
    run.restart_together(&three)?;
    run.run_for(seconds(5))?;
    assert!(committee(0).members().into_iter().all(|node| run.world.is_healthy(node)));
    run.finish()
}

#[test]
fn the_word_to_stop_waiting_ends_one_wait_and_no_later_one() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.cut_power(&Committee::Main.members())?;
    for _ in 0..2 {
        run.restart_together(&committee(0).members()[..3])?;
        run.run_for(seconds(5))?;
        run.assert_waits(committee(0), "the main shard")?;
        run.tell_to_stop_waiting(&committee(0).members())?;
        run.pay(0, 1)?;
    }
    run.finish()
}

/// The old leader's block lists the same header at the same height, and is another block all the same.
#[test]
fn a_main_block_that_never_committed_does_not_pass_for_the_one_that_is_final() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers) = run.leader_and_followers(Committee::Main)?;
    let old = run.copy_disks(Committee::Main);
    run.pay(0, 1)?;
    run.await_cue(Cue::Candidate, &committee(0).members())?;
    run.world.network.separate(&[leader], &followers, Time::MAX);
    // The oracle takes one term for one log, so the true log skips those that the old disks will use.
    run.world.meddling.lost = Some(MessageKind::Vote);
    run.run_for(seconds(8))?;
    run.world.meddling.lost = None;
    run.run_for(seconds(10))?;
    assert!(run.world.oracle.final_height(shard(0)) > Height(0));

    run.cut_power(&followers)?;
    run.put_back(&followers, &old);
    run.world.network.heal();
    run.start_each(&followers)?;
    let is_signed = |notice: &Notice| matches!(notice, Notice::Cue(Cue::MainSignature, _));
    let signed = run.run_until(run.world.now + seconds(10), is_signed)?;
    assert!(signed.is_none(), "a second block is signed at that height");
    run.assert_stopped(Committee::Main, "this committee's log lacks it")
}
