//! Stops that do not end by themselves. Each must raise an alarm that names its cause.

use kedge_ledger::NodeId;

use super::{Check, Committee, Plan, Run, committee, disks::leave_room};
use crate::{
    agenda::{Time, seconds},
    plan::RESERVE_BYTES,
};

fn assert_says(run: &Run, node: NodeId, words: &str) {
    let alarms = run.world.status(node).expect("it is up").alarms;
    assert!(alarms.iter().any(|it| it.contains(words)), "{node} says {alarms:?}");
}

fn assert_none(run: &Run) {
    for node in run.world.nodes() {
        assert_eq!(run.world.status(node).expect("it is up").alarms, [""; 0], "{node}");
    }
}

#[test]
fn every_member_says_what_it_waits_for_after_a_power_cut_that_a_main_machine_misses() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.pay(0, 1)?;
    run.run_for(seconds(5))?;
    let (all, main) = (run.world.nodes(), Committee::Main.members());
    run.cut_power(&all)?;
    all.iter().filter(|it| **it != main[4]).try_for_each(|&it| run.world.start(it))?;
    run.run_for(seconds(40))?;
    main[..4].iter().for_each(|&it| assert_says(&run, it, "waits for a leader, or else seats 4"));
    for node in committee(0).members() {
        assert_says(&run, node, "waits for the main shard");
    }
    run.world.start(main[4])?;
    run.run_for(seconds(10))?;
    assert_none(&run);
    run.finish()
}

#[test]
fn members_that_lack_a_third_beside_two_excused_seats_name_the_seats_that_count() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let members = committee(0).members();
    run.world.network.separate(&members[..3], &members[3..], run.world.now + seconds(90));
    run.run_for(seconds(89))?;
    run.cut_power(&members[2..3])?;
    run.run_for(seconds(40))?;
    members[..2].iter().for_each(|&it| assert_says(&run, it, "three of seats 0, 1, 2;"));
    run.world.start(members[2])?;
    run.run_for(seconds(20))?;
    assert_none(&run);
    run.finish()
}

#[test]
fn a_member_that_speaks_and_hears_nobody_says_that_it_has_no_leader() -> Check {
    for restarts in [false, true] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (_, [deaf, ..]) = run.leader_and_followers(Committee::Main)?;
        let others = Vec::from_iter(run.world.nodes().into_iter().filter(|it| *it != deaf));
        run.world.network.cut(&others, &[deaf], Time::MAX);
        if restarts {
            run.cut_power(&[deaf])?;
            run.world.start(deaf)?;
        }
        run.run_for(seconds(40))?;
        assert_says(&run, deaf, "waits for a leader");
    }
    Ok(())
}

#[test]
fn a_leader_that_reaches_too_few_members_with_room_says_so() -> Check {
    for of in [committee(0), Committee::Main] {
        let mut run = Run::started(Plan::quiet(1))?;
        let (leader, [near, far, short @ ..]) = run.leader_and_followers(of)?;
        run.world.network.separate(&[leader, near], &[far], Time::MAX);
        leave_room(&mut run, &short, RESERVE_BYTES - 1);
        run.run_for(seconds(20))?;
        let leader = run.leader(of)?;
        assert_says(&run, leader, "fewer than two colleagues that have room");
    }
    Ok(())
}

#[test]
fn a_shard_that_has_no_room_for_a_bucket_on_its_way_names_the_bucket() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (source, destination) = (committee(0).members(), committee(1).members());
    run.outlast_first_words()?;
    run.world.network.cut(&source, &destination, run.world.now + seconds(5));
    run.begin_move(1);
    run.run_for(seconds(2))?;
    leave_room(&mut run, &destination, RESERVE_BYTES / 2 - 1);
    run.run_for(seconds(50))?;
    let leader = run.leader(committee(1))?;
    assert_says(&run, leader, "the disk is nearly full");
    assert_says(&run, leader, "bucket 0 has left shard 0");
    Ok(())
}
