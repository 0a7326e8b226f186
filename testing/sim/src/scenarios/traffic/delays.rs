//! Open bugs that delay credits, or word of them.

use kedge_ledger::Record;

use super::{Check, Plan, Run, Traffic, committee, ticket};
use crate::agenda::{Time, millis};

/// U46. Members that starve are still given proofs, though three sound ones could make them all.
#[test]
#[should_panic(expected = "starved members held up credits")]
fn two_starved_members_keep_credits_within_a_second_and_a_half() {
    let starve = || {
        let mut traffic = Traffic::new(4, |_| ())?;
        let calm = traffic.measure()?;
        let (_, followers) = traffic.run.leader_and_followers(committee(0))?;
        for &node in &followers[..2] {
            let machine = traffic.run.world.machine(node);
            machine.processor_slowness = 6;
            machine.scheduling_delay = millis(80);
        }
        Check::Ok([calm.p99, traffic.measure()?.p99])
    };
    let [calm, starved] = starve().expect("the ledger goes on");
    assert!(calm <= millis(1500), "the calm is too slow: {calm:?}");
    assert!(starved <= millis(1500), "starved members held up credits: {starved:?}");
}

/// K108. The source's leader believes word that a follower passes on only once it has noticed the
/// lost link itself.
#[test]
#[should_panic(expected = "an empty channel is busy")]
fn a_channel_whose_leaders_have_just_lost_each_other_is_not_busy_while_it_is_empty() {
    let pay = || {
        let mut plan = Plan::quiet(2);
        plan.settings.limits.channel_receipts = 8;
        let mut run = Run::started(plan)?;
        let (source, destination) = (run.leader(committee(0))?, run.leader(committee(1))?);
        for round in 0..20 {
            let sent = (0..5).map(|_| run.pay(0, 1)).collect::<Check<Vec<_>>>()?;
            let has_room = sent.iter().all(|it| matches!(it.record, Record::Sent(..)));
            assert!(has_room || round > 3, "it is declined while the link is sound");
            assert!(has_room, "an empty channel is busy in round {round}");
            sent.into_iter().try_for_each(|it| run.await_arrival(ticket(it)).map(drop))?;
            run.run_for(millis(200))?;
            if round == 3 {
                run.world.network.separate(&[source], &[destination], Time::MAX);
            }
        }
        Check::Ok(())
    };
    pay().expect("the ledger goes on");
}
