//! Who leads, and what a new leader knows, while a shard is short of disk.

use kedge_ledger::{NodeId, Ticket, testing::shard};
use kedge_service::{Counter, Request};

use super::{Check, Committee, Plan, Run, committee, millis, seconds, ticket};
use crate::{agenda::Time, plan::RESERVE_BYTES, scenarios::disks::leave_room};

#[test]
fn no_bucket_leaves_for_full_disks_just_after_its_whole_shard_has_restarted() -> Check {
    for wait_ms in (0..2000).step_by(125) {
        let mut run = Run::started(Plan { hint_percent: 0, ..Plan::quiet(2) })?;
        leave_room(&mut run, &committee(1).members(), RESERVE_BYTES / 2 - 1);
        run.run_for(seconds(5))?;
        run.cut_power(&committee(0).members())?;
        run.run_for(millis(wait_ms))?;
        committee(0).members().into_iter().try_for_each(|node| run.world.start(node))?;
        run.leader(committee(0))?;
        run.begin_move(1);
        run.run_for(seconds(10))?;
        assert_eq!(run.home_by(0)?.shard, shard(0), "the bucket has left");
    }
    Ok(())
}

/// Shard 1 has a payment that is not yet final. Then so many followers lose their links to the
/// rest of the ledger, and the other members are left with `free_bytes`.
fn room_without_links(roomier: usize, free_bytes: u64) -> Check<(Run, Vec<NodeId>, Ticket)> {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, followers) = run.leader_and_followers(committee(1))?;
    let others = [committee(0).members(), Committee::Main.members()].concat();
    run.world.network.cut(&others, &committee(1).members(), run.world.now + seconds(4));
    let sent = ticket(run.pay(1, 0)?);
    let (roomier, rest) = followers.split_at(roomier);
    run.world.network.separate(roomier, &others, Time::MAX);
    leave_room(&mut run, &[&[leader], rest].concat(), free_bytes);
    Ok((run, roomier.to_vec(), sent))
}

#[test]
fn the_lead_neither_stays_with_short_members_that_are_cut_off_nor_keeps_going_back() -> Check {
    for are_apart in [false, true] {
        let (mut run, roomier, sent) = room_without_links(3, RESERVE_BYTES / 2 - 1)?;
        leave_room(&mut run, &roomier, RESERVE_BYTES - 1);
        if are_apart {
            run.world.network.separate(&roomier[..1], &roomier[1..], Time::MAX);
            run.world.network.separate(&roomier[1..2], &roomier[2..], Time::MAX);
        }
        run.run_for(seconds(100))?;
        assert!(run.has_arrived(sent)?, "the payment has not arrived");
        let before = run.count(Counter::TermsLed);
        run.run_for(seconds(100))?;
        let transfers = run.count(Counter::TermsLed) - before;
        assert!(transfers <= 4, "the lead has moved {transfers} more times");
    }
    Ok(())
}

#[test]
fn the_lead_does_not_stay_with_the_only_member_that_has_room_if_that_is_cut_off() -> Check {
    let (mut run, _, sent) = room_without_links(1, RESERVE_BYTES - 1)?;
    run.run_for(seconds(60))?;
    assert!(run.has_arrived(sent)?, "the payment has not arrived");
    Ok(())
}

#[test]
fn a_leader_with_room_that_is_cut_off_makes_way_for_a_short_one_until_its_links_are_back() -> Check
{
    for count in 1..=3 {
        let mut run = Run::started(Plan::quiet(2))?;
        let (leader, followers) = run.leader_and_followers(committee(1))?;
        let roomy = [&[leader], &followers[..count - 1]].concat();
        run.world.network.separate(&roomy, &Committee::Main.members(), Time::MAX);
        let sent = ticket(run.pay(1, 0)?);
        leave_room(&mut run, &followers[count - 1..], RESERVE_BYTES - 1);
        let terms = run.count(Counter::TermsLed);
        run.run_for(seconds(20))?;
        assert!(run.has_arrived(sent)?, "the payment has not arrived");
        run.run_for(seconds(100))?;
        assert_eq!(run.count(Counter::TermsLed), terms + 1, "the lead goes to and fro");

        run.world.network.heal();
        run.run_for(seconds(5))?;
        assert!(roomy.contains(&run.leader(committee(1))?), "a short member keeps the lead");
    }
    Ok(())
}

#[test]
fn a_short_leader_makes_way_for_one_with_room_while_the_main_shard_is_down() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let leader = run.leader(committee(0))?;
    run.cut_power(&Committee::Main.members())?;
    leave_room(&mut run, &[leader], RESERVE_BYTES - 1);
    run.run_for(seconds(3))?;
    assert_ne!(run.leader(committee(0))?, leader);
    Ok(())
}

/// Whoever leads sinks below half of its reserve, and recovers once it follows.
#[test]
fn disks_that_hover_at_half_of_the_reserve_move_the_lead_ever_more_rarely() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let mut counts = Vec::new();
    for _ in 0..200 {
        let (leader, followers) = run.leader_and_followers(committee(1))?;
        leave_room(&mut run, &followers, RESERVE_BYTES - 1);
        leave_room(&mut run, &[leader], RESERVE_BYTES / 2 - 1);
        run.run_for(seconds(1))?;
        counts.push(run.count(Counter::LeadsPassedForDisk));
    }
    let (early, late) = (counts[99], counts[199] - counts[99]);
    assert!(2 * late <= early, "the lead has moved {early} times, and then {late}");
    Ok(())
}

/// Its priority brings the lead back to it, but ever more rarely.
#[test]
fn a_preferred_leader_that_is_cut_off_and_alone_has_room_does_not_keep_taking_the_lead() -> Check {
    let mut run = Run::started(Plan { priorities: [1, 0, 0, 0, 0], ..Plan::quiet(2) })?;
    run.run_for(seconds(20))?;
    let (leader, followers) = run.leader_and_followers(committee(1))?;
    assert_eq!(leader, committee(1).members()[0]);
    run.world.network.separate(&[leader], &Committee::Main.members(), Time::MAX);
    let sent = ticket(run.pay(1, 0)?);
    leave_room(&mut run, &followers, RESERVE_BYTES - 1);
    let terms = run.count(Counter::TermsLed);
    run.run_for(seconds(200))?;
    assert!(run.has_arrived(sent)?, "the payment has not arrived");
    let transfers = run.count(Counter::TermsLed) - terms;
    assert!(transfers <= 5, "the lead has moved {transfers} times");
    Ok(())
}

#[test]
fn a_short_leader_passes_over_drained_followers_whoever_hears_the_main_shard_first() -> Check {
    for willing in 0..4 {
        let mut run = Run::started(Plan::quiet(1))?;
        let (leader, followers) = run.leader_and_followers(committee(0))?;
        for node in followers.into_iter().filter(|&it| it != followers[willing]) {
            run.call(node, Request::Drain(true))?;
        }
        let terms = run.count(Counter::TermsLed);
        leave_room(&mut run, &[leader], RESERVE_BYTES - 1);
        run.run_for(seconds(5))?;
        assert_eq!(run.leader(committee(0))?, followers[willing]);
        assert_eq!(run.count(Counter::TermsLed), terms + 1, "a drained member was given the lead");
    }
    Ok(())
}

#[test]
fn a_leader_that_is_cut_off_passes_over_a_short_follower_that_is_drained() -> Check {
    for drained in 2..4 {
        let mut run = Run::started(Plan::quiet(2))?;
        let (leader, followers @ [first, second, ..]) = run.leader_and_followers(committee(1))?;
        run.call(followers[drained], Request::Drain(true))?;
        let roomy = [leader, first, second];
        run.world.network.separate(&roomy, &Committee::Main.members(), Time::MAX);
        let sent = ticket(run.pay(1, 0)?);
        leave_room(&mut run, &followers[2..], RESERVE_BYTES - 1);
        let terms = run.count(Counter::TermsLed);
        run.run_for(seconds(60))?;
        assert_eq!(run.count(Counter::TermsLed), terms + 1, "the lead goes to and fro");
        assert!(run.has_arrived(sent)?, "the payment has not arrived");
    }
    Ok(())
}

/// PR54.
#[test]
fn a_leader_that_is_cut_off_passes_over_drained_followers_that_have_room() {
    for (willing, lost) in [(0, 5), (3, 5), (0, 4), (3, 4)] {
        let mut run = Run::started(Plan::quiet(1)).unwrap();
        let (leader, followers) = run.leader_and_followers(committee(0)).unwrap();
        let (main_leader, [_, rest @ ..]) = run.leader_and_followers(Committee::Main).unwrap();
        let main = if lost == 5 {
            Committee::Main.members().to_vec()
        } else {
            [&[main_leader], &rest[..]].concat()
        };
        for node in followers.into_iter().filter(|&it| it != followers[willing]) {
            run.call(node, Request::Drain(true)).unwrap();
        }
        run.run_for(seconds(2)).unwrap();
        let terms = run.count(Counter::TermsLed);
        run.world.network.separate(&[leader], &main, Time::MAX);
        run.pay(0, 0).unwrap();
        run.run_for(seconds(30)).unwrap();
        assert!(run.count(Counter::TermsLed) <= terms + 1, "a drained member was given the lead");
        assert!(
            lost < 5 || run.leader(committee(0)).unwrap() == followers[willing],
            "it has not moved"
        );
    }
}

/// PR55.
#[test]
fn a_leader_that_lacks_half_of_its_reserve_passes_over_short_followers_that_are_drained() {
    for willing in 0..4 {
        let mut run = Run::started(Plan::quiet(1)).unwrap();
        let (leader, followers) = run.leader_and_followers(committee(0)).unwrap();
        for node in followers.into_iter().filter(|&it| it != followers[willing]) {
            run.call(node, Request::Drain(true)).unwrap();
        }
        leave_room(&mut run, &followers, RESERVE_BYTES - 1);
        leave_room(&mut run, &[leader], RESERVE_BYTES / 2 - 1);
        run.run_for(seconds(10)).unwrap();
        assert_eq!(run.leader(committee(0)).unwrap(), followers[willing], "a drained member leads");
    }
}

/// PR55.
#[test]
fn a_short_leader_passes_over_drained_followers_though_the_preferred_one_is_cut_off() {
    for willing in 2..5 {
        let mut run = Run::started(Plan { priorities: [2, 1, 0, 0, 0], ..Plan::quiet(1) }).unwrap();
        run.run_for(seconds(20)).unwrap();
        let members = committee(0).members();
        for &node in members[2..].iter().filter(|&&it| it != members[willing]) {
            run.call(node, Request::Drain(true)).unwrap();
        }
        run.world.network.separate(&members[1..2], &Committee::Main.members(), Time::MAX);
        let terms = run.count(Counter::TermsLed);
        leave_room(&mut run, &members[..1], RESERVE_BYTES - 1);
        run.run_for(seconds(4)).unwrap();
        assert_eq!(
            run.leader(committee(0)).unwrap(),
            members[willing],
            "a drained member had the lead"
        );
        assert_eq!(run.count(Counter::TermsLed), terms + 1, "a drained member had the lead");
    }
}

/// PR56.
#[test]
fn the_lead_settles_though_the_only_member_with_room_that_reaches_the_main_shard_is_drained() {
    let mut run = Run::started(Plan::quiet(2)).unwrap();
    let (leader, [drained, other, short @ ..]) = run.leader_and_followers(committee(1)).unwrap();
    run.call(drained, Request::Drain(true)).unwrap();
    run.world.network.separate(&[leader, other], &Committee::Main.members(), Time::MAX);
    run.pay(1, 0).unwrap();
    leave_room(&mut run, &short, RESERVE_BYTES - 1);
    let terms = run.count(Counter::TermsLed);
    run.run_for(seconds(60)).unwrap();
    assert!(run.count(Counter::TermsLed) <= terms + 1, "the lead goes to and fro");
}

/// PR57.
#[test]
fn payments_go_on_though_the_only_member_with_room_hears_only_a_main_member_that_is_cut_off() {
    let mut run = Run::started(Plan::quiet(2)).unwrap();
    let (leader, followers) = run.leader_and_followers(committee(1)).unwrap();
    let (main_leader, [lone, others @ ..]) = run.leader_and_followers(Committee::Main).unwrap();
    run.world.network.separate(&[leader, lone], &[&[main_leader], &others[..]].concat(), Time::MAX);
    let sent = ticket(run.pay(1, 0).unwrap());
    leave_room(&mut run, &followers, RESERVE_BYTES - 1);
    run.run_for(seconds(60)).unwrap();
    assert!(run.has_arrived(sent).unwrap(), "the payment has not arrived");
}

/// A bucket is on its way to shard 1, whose leader lacks half of its reserve. The first follower alone has
/// room, and is cut off from the main shard. `upset` is given the other three, which are short.
fn bucket_bound_for_a_short_shard(
    upset: impl FnOnce(&mut Run, [NodeId; 3]) -> Check,
) -> Check<(Run, [NodeId; 4])> {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, followers @ [roomy, short @ ..]) = run.leader_and_followers(committee(1))?;
    let (source, destination) = (committee(0).members(), committee(1).members());
    run.outlast_first_words()?;
    run.world.network.cut(&source, &destination, run.world.now + seconds(5));
    run.world.network.separate(&[roomy], &Committee::Main.members(), Time::MAX);
    upset(&mut run, short)?;
    run.begin_move(1);
    run.run_for(seconds(2))?;
    assert_eq!(run.home_by(0)?.shard, shard(1));
    leave_room(&mut run, &short, RESERVE_BYTES - 1);
    leave_room(&mut run, &[leader], RESERVE_BYTES / 2 - 1);
    Ok((run, followers))
}

fn drain(run: &mut Run, nodes: &[NodeId]) -> Check {
    nodes.iter().try_for_each(|&node| run.call(node, Request::Drain(true)).map(drop))
}

#[test]
fn a_bucket_is_not_frozen_at_a_short_shard_whose_only_member_with_room_is_cut_off() -> Check {
    let (mut run, [roomy, ..]) = bucket_bound_for_a_short_shard(|_, _| Ok(()))?;
    let terms = run.count(Counter::TermsLed);
    run.run_for(seconds(60))?;
    assert_eq!(run.home_by(1)?.shard, shard(1), "the bucket has not arrived");
    run.run_for(seconds(100))?;
    assert_eq!(run.count(Counter::TermsLed), terms + 1, "the lead goes to and fro");

    run.world.network.heal();
    run.run_for(seconds(5))?;
    assert_eq!(run.leader(committee(1))?, roomy, "a short member keeps the lead");
    Ok(())
}

#[test]
fn a_leader_that_holds_up_a_bucket_passes_over_short_followers_that_are_drained_or_cut_off() -> Check
{
    for fit in 0..3 {
        let (mut run, [_, short @ ..]) = bucket_bound_for_a_short_shard(|run, short| {
            let cut_off = short[(fit + 1) % 3];
            run.world.network.separate(&[cut_off], &Committee::Main.members(), Time::MAX);
            drain(run, &[short[(fit + 2) % 3]])
        })?;
        let terms = run.count(Counter::TermsLed);
        run.run_for(seconds(60))?;
        assert_eq!(run.home_by(1)?.shard, shard(1), "the bucket has not arrived");
        assert_eq!(run.leader(committee(1))?, short[fit]);
        assert_eq!(run.count(Counter::TermsLed), terms + 1, "the lead goes to and fro");
    }
    Ok(())
}

/// Service comes before a drain, so only followers that are cut off are of no use.
#[test]
fn a_leader_that_holds_up_a_bucket_keeps_the_lead_unless_a_follower_could_take_it() -> Check {
    for drained in 0..=3 {
        let (mut run, _) = bucket_bound_for_a_short_shard(|run, short| {
            run.world.network.separate(&short[drained..], &Committee::Main.members(), Time::MAX);
            drain(run, &short[..drained])
        })?;
        let terms = run.count(Counter::TermsLed);
        run.run_for(seconds(60))?;
        let moves = run.count(Counter::TermsLed) - terms;
        assert_eq!(moves, u64::from(drained > 0), "the lead goes to and fro");
        assert_eq!(run.home_by(1)?.shard == shard(1), drained > 0, "with {drained} drained");
    }
    Ok(())
}

/// LI70.
#[test]
fn a_bucket_is_not_frozen_while_each_member_that_could_take_it_is_drained_or_cut_off() {
    let (mut run, _) = bucket_bound_for_a_short_shard(|run, short| drain(run, &short)).unwrap();
    run.run_for(seconds(60)).unwrap();
    assert_eq!(run.home_by(1).unwrap().shard, shard(1), "the bucket has not arrived");
}

/// Whether a bucket reaches a short shard whose leader alone lacks half of its reserve. One follower
/// is cut off from the rest of the ledger, and the other three are drained.
fn arrives_though_the_willing_follower_is_cut_off(leader: usize, willing: usize) -> Check<bool> {
    let mut priorities = [0; 5];
    priorities[leader] = 1;
    let mut run = Run::started(Plan { priorities, ..Plan::quiet(2) })?;
    run.run_for(seconds(20))?;
    let (source, members) = (committee(0).members(), committee(1).members());
    let (leader, willing) = (members[leader], members[willing]);
    assert_eq!(run.leader(committee(1))?, leader);
    for node in members.into_iter().filter(|it| ![leader, willing].contains(it)) {
        run.call(node, Request::Drain(true))?;
    }
    run.outlast_first_words()?;
    run.world.network.cut(&source, &members, run.world.now + seconds(5));
    let others = [source, Committee::Main.members()].concat();
    run.world.network.separate(&[willing], &others, Time::MAX);
    run.begin_move(1);
    run.run_for(seconds(2))?;
    assert_eq!(run.home_by(0)?.shard, shard(1));
    leave_room(&mut run, &members, RESERVE_BYTES - 1);
    leave_room(&mut run, &[leader], RESERVE_BYTES / 2 - 1);
    run.run_for(seconds(120))?;
    Ok(run.home_by(1)?.shard == shard(1))
}

/// PR58.
#[test]
fn a_bucket_is_not_frozen_at_a_short_shard_whose_only_willing_follower_is_cut_off() {
    let pairs = (0..5).flat_map(|leader| (0..5).map(move |willing| (leader, willing)));
    let frozen = Vec::from_iter(pairs.filter(|&(leader, willing)| {
        leader != willing
            && !arrives_though_the_willing_follower_is_cut_off(leader, willing).unwrap()
    }));
    assert!(frozen.is_empty(), "the bucket has not arrived with these seats: {frozen:?}");
}

/// PR48.
#[test]
fn payments_go_on_while_only_drained_members_reach_the_main_shard() {
    let (mut run, _, sent) = only_drained_members_reach_the_main_shard().unwrap();
    assert!(run.has_arrived(sent).unwrap(), "the payment has not arrived");
}

#[test]
fn payments_go_on_once_a_member_that_reaches_the_main_shard_is_no_longer_drained() -> Check {
    let (mut run, drained, sent) = only_drained_members_reach_the_main_shard()?;
    run.call(drained, Request::Drain(false))?;
    run.run_for(seconds(30))?;
    assert!(run.has_arrived(sent)?, "the payment has not arrived");
    Ok(())
}

/// Gives one of those members, and a payment that is a minute old.
fn only_drained_members_reach_the_main_shard() -> Check<(Run, NodeId, Ticket)> {
    let mut run = Run::started(Plan::quiet(2))?;
    let (leader, [first, second, drained @ ..]) = run.leader_and_followers(committee(1))?;
    for node in drained {
        run.call(node, Request::Drain(true))?;
    }
    run.run_for(seconds(2))?;
    run.world.network.separate(&[leader, first, second], &Committee::Main.members(), Time::MAX);
    let sent = ticket(run.pay(1, 0)?);
    run.run_for(seconds(60))?;
    Ok((run, drained[0], sent))
}

/// LI71.
#[test]
fn a_bucket_is_not_frozen_by_a_short_successor_that_is_cut_off_from_its_source() {
    for cut_off in 0..3 {
        let (mut run, _) = bucket_bound_for_a_short_shard(|run, short| {
            run.world.network.separate(&[short[cut_off]], &committee(0).members(), Time::MAX);
            Ok(())
        })
        .unwrap();
        run.run_for(seconds(120)).unwrap();
        assert_eq!(run.home_by(1).unwrap().shard, shard(1), "the bucket has not arrived");
    }
}
