//! Moves while the link between two leaders stays lost. Every other member has lost one too, so no
//! lead has anywhere better to go.

use kedge_ledger::{
    Amount, Decline, NodeId, Record,
    testing::{account, shard},
};

use crate::sim::{
    agenda::{Time, millis, seconds},
    oracle::Check,
    plan::{Growth, Plan, RESERVE_BYTES},
    run::Run,
    scenarios::{Committee, committee, disks::leave_room, ticket},
};

impl Run {
    /// Cuts each member from one member of each other committee, and leaders from leaders.
    fn lose_a_link_each(&mut self, shards: u64) -> Check {
        let mut ranks = Vec::<Vec<NodeId>>::new();
        for each in (0..shards).map(committee).chain([Committee::Main]) {
            let (leader, followers) = self.leader_and_followers(each)?;
            let members = Vec::from_iter([leader].into_iter().chain(followers));
            for (one, other) in ranks.iter().flat_map(|earlier| earlier.iter().zip(&members)) {
                self.world.network.separate(&[*one], &[*other], Time::MAX);
            }
            ranks.push(members);
        }
        // A quiet channel takes this long to notice.
        self.run_for(seconds(12))
    }

    fn heal_and_finish(mut self) -> Check {
        self.world.network.heal();
        self.finish()
    }
}

#[test]
fn a_bucket_that_must_be_copied_ahead_moves_though_the_leaders_cannot_meet() -> Check {
    let mut plan = Plan::quiet(2);
    plan.setup.balances.extend((1..9000).map(|slot| (account(slot * 4096), Amount(1))));
    plan.settings.limits.uncopied_accounts = 4096;
    let mut run = Run::started(plan)?;
    run.lose_a_link_each(2)?;
    run.begin_move(1);
    assert_eq!(run.await_epoch(1, 1)?, 1);
    run.heal_and_finish()
}

#[test]
fn no_bucket_leaves_for_full_disks_though_the_leaders_cannot_meet() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.lose_a_link_each(2)?;
    leave_room(&mut run, &committee(1).members(), RESERVE_BYTES - 1);
    run.run_for(seconds(10))?;
    run.begin_move(1);
    run.run_for(seconds(10))?;
    assert_eq!(run.home_by(0)?.shard, shard(0));
    Ok(())
}

#[test]
fn a_third_shard_learns_of_a_move_though_the_leaders_cannot_meet() -> Check {
    let mut run = Run::started(Plan::quiet(3))?;
    run.lose_a_link_each(3)?;
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    assert_eq!(run.await_epoch(2, 1)?, 1);
    assert_eq!(ticket(run.pay(2, 0)?).destination, shard(1));
    run.heal_and_finish()
}

#[test]
fn what_is_forwarded_to_a_dead_shard_is_bounded_though_the_leaders_cannot_meet() -> Check {
    let mut plan = Plan::quiet(3);
    plan.settings.limits.channel_receipts = 8;
    let mut run = Run::started(plan)?;
    run.lose_a_link_each(3)?;
    run.cut_power(&committee(1).members())?;
    run.begin_move(1);
    run.await_epoch(0, 1)?;

    let mut outcomes = Vec::new();
    for _ in 0..100 {
        outcomes.push(run.pay(2, 0)?.record);
        run.run_for(millis(200))?;
    }
    let is_busy = |it: &&Record| matches!(it, Record::Declined(_, Decline::DestinationBusy));
    assert_eq!(outcomes[20..].iter().filter(is_busy).count(), 80);
    let other = ticket(run.pay(2, 3)?);
    assert!(run.await_arrival(other)? < seconds(1));
    Ok(())
}

#[test]
fn an_amendment_is_logged_and_answered_though_the_leaders_cannot_meet() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.lose_a_link_each(2)?;
    run.operator.begin(run.world.now, Growth::Shard);
    run.run_for(seconds(10))?;
    assert!(run.operator.unfinished().is_none());
    run.heal_and_finish()
}
