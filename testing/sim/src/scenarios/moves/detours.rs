//! Moves while the link between two leaders stays lost. Every other member has lost one too, so no
//! lead has anywhere better to go.

use kedge_host::Event;
use kedge_ledger::{
    Amount, BucketSummary, Decline, Epoch, HandOver, Hash, NodeId, Record, Sequence,
    testing::{account, shard},
};
use kedge_wire::{Detour, Errand, Moving, Pull, ToShard};

use super::BUCKET;
use crate::{
    agenda::{Time, millis, seconds},
    oracle::Check,
    plan::{Growth, Plan, RESERVE_BYTES},
    run::Run,
    scenarios::{Committee, committee, disks::leave_room, ticket},
};

impl Run {
    /// Cuts each member from one member of each other committee, and leaders from leaders.
    fn cut_a_link_each(&mut self, shards: u64) -> Check {
        let mut ranks = Vec::<Vec<NodeId>>::new();
        for each in (0..shards).map(committee).chain([Committee::Main]) {
            let (leader, followers) = self.leader_and_followers(each)?;
            let members = Vec::from_iter([leader].into_iter().chain(followers));
            for (one, other) in ranks.iter().flat_map(|earlier| earlier.iter().zip(&members)) {
                self.world.network.separate(&[*one], &[*other], Time::MAX);
            }
            ranks.push(members);
        }
        Ok(())
    }

    fn lose_a_link_each(&mut self, shards: u64) -> Check {
        self.cut_a_link_each(shards)?;
        // A quiet channel takes this long to notice.
        self.run_for(seconds(12))
    }

    /// For five seconds, `liar` tells `to` these things in the name of `victim`.
    fn forge(&mut self, [liar, victim, to]: [NodeId; 3], errands: &[Errand]) -> Check {
        let (NodeId::Shard(shard, seat), NodeId::Shard(_, own)) = (victim, to) else {
            unreachable!("only members of shards use detours")
        };
        for errand in errands.iter().cycle().take(1000) {
            let detour = Detour { from: (shard, seat), to: own, errand: errand.clone() };
            self.world
                .tell(to, Event::Message { from: liar, message: ToShard::Detour(detour).into() });
            self.run_for(millis(5))?;
        }
        Ok(())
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

/// The channel is quiet, so the source has yet to notice that the link is lost.
#[test]
fn no_bucket_leaves_for_full_disks_just_after_the_leaders_have_lost_their_link() {
    let mut run = Run::started(Plan::quiet(2)).unwrap();
    run.run_for(seconds(15)).unwrap();
    run.cut_a_link_each(2).unwrap();
    leave_room(&mut run, &committee(1).members(), RESERVE_BYTES / 2 - 1);
    run.run_for(seconds(1)).unwrap();
    run.begin_move(1);
    run.run_for(seconds(30)).unwrap();
    assert_eq!(run.home_by(0).unwrap().shard, shard(0), "the bucket has left");
}

/// The source's leader hears the warning from one colleague, who may be a liar.
#[test]
fn no_bucket_leaves_for_full_disks_just_after_their_leader_has_lost_four_links_to_the_source() {
    move_to_full_disks_after_losing(4).unwrap();
}

#[test]
fn followers_warn_of_full_disks_for_a_leader_that_cannot_reach_the_source() -> Check {
    move_to_full_disks_after_losing(5)
}

fn move_to_full_disks_after_losing(links: usize) -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.run_for(seconds(15))?;
    let (source, [last, a, b, c]) = run.leader_and_followers(committee(0))?;
    let destination = run.leader(committee(1))?;
    run.world.network.separate(&[destination], &[source, a, b, c, last][..links], Time::MAX);
    leave_room(&mut run, &committee(1).members(), RESERVE_BYTES / 2 - 1);
    run.run_for(seconds(1))?;
    run.begin_move(1);
    run.run_for(seconds(30))?;
    assert_eq!(run.home_by(0)?.shard, shard(0), "the bucket has left");
    Ok(())
}

fn false_shortage() -> Errand {
    let (from, credited) = (Sequence(u64::MAX), Sequence(u64::MAX));
    Errand::Pull(Pull {
        from,
        window: u32::MAX,
        is_quiet: false,
        lacks_disk: true,
        credited,
        settled: None,
    })
}

#[test]
fn only_a_colleague_can_speak_for_a_leader_and_only_for_one_that_cannot_be_heard() -> Check {
    for (liars, is_lost, is_believed) in [
        (committee(0), true, true),
        (committee(0), false, false),
        (committee(1), true, false),
        (committee(2), true, false),
        (Committee::Main, true, false),
    ] {
        let mut run = Run::started(Plan::quiet(3))?;
        if is_lost {
            run.lose_a_link_each(3)?;
        }
        let (_, [liar, ..]) = run.leader_and_followers(liars)?;
        let parties = [liar, run.leader(committee(1))?, run.leader(committee(0))?];
        run.forge(parties, &[false_shortage()])?;
        run.begin_move(1);
        run.forge(parties, &[false_shortage()])?;
        assert_eq!(run.home_by(0)?.shard == shard(0), is_believed, "{liar}, {is_lost}");
        assert_eq!(run.await_epoch(1, 1)?, 1);
        run.heal_and_finish()?;
    }
    Ok(())
}

#[test]
fn a_move_ends_once_a_follower_stops_speaking_for_the_source() -> Check {
    let mut plan = Plan::quiet(2);
    plan.setup.balances.extend((1..9000).map(|slot| (account(slot * 4096), Amount(1))));
    plan.settings.limits.uncopied_accounts = 4096;
    let mut run = Run::started(plan)?;
    run.lose_a_link_each(2)?;
    let (leader, [liar, ..]) = run.leader_and_followers(committee(1))?;
    let summary = BucketSummary { root: Hash([1; 32]), total: Amount(7) };
    let invented = HandOver { bucket: BUCKET, epoch: Epoch(1), summary };
    let lies = [
        Moving::Offer(vec![invented]),
        Moving::Accounts(Vec::new()),
        Moving::Stranded(vec![(BUCKET, Epoch(u64::MAX))]),
        Moving::Epochs(u64::MAX),
    ];
    run.begin_move(1);
    let victim = run.leader(committee(0))?;
    run.forge([liar, victim, leader], &lies.map(Errand::Moving))?;
    assert_eq!(run.await_epoch(1, 1)?, 1);
    ticket(run.pay(1, 2)?);
    run.heal_and_finish()
}
