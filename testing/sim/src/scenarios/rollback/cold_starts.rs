//! A committee in which nobody serves waits for those that could show its disks to be old.

use kedge_ledger::NodeId;
use kedge_service::{Counter, Reply, Request};

use crate::{
    agenda::{Time, seconds},
    scenarios::{Check, Committee, Mode, Plan, Run, committee, in_both_modes, ticket},
};

impl Run {
    pub(super) fn start_each(&mut self, nodes: &[NodeId]) -> Check {
        nodes.iter().try_for_each(|&node| self.world.start(node))
    }

    pub(super) fn tell_to_stop_waiting(&mut self, nodes: &[NodeId]) -> Check {
        nodes.iter().try_for_each(|&node| self.call(node, Request::StopWaiting).map(drop))
    }
}

/// A ledger of four shards that has been in use, and whose last two have lost power.
pub(super) fn without_half(mode: Mode) -> Check<Run> {
    let mut run = Run::started(mode.quiet(4))?;
    run.run_loaded(seconds(2))?;
    run.calm()?;
    run.cut_power(&[committee(2).members(), committee(3).members()].concat())?;
    Ok(run)
}

fn a_ledger_that_lost_all_power_waits_while_half_of_the_shards_are_down_and_then_goes_on(
    mode: Mode,
) -> Check {
    let mut run = without_half(mode)?;
    let others = [Committee::Main, committee(0), committee(1)].map(Committee::members).concat();
    run.cut_power(&others)?;
    run.start_each(&others)?;
    run.run_for(seconds(120))?;
    run.assert_waits(Committee::Main, "shard 2, shard 3")?;
    run.assert_waits(committee(0), "the main shard")?;
    run.assert_waits(committee(1), "the main shard")?;

    run.start_each(&committee(2).members())?;
    let sent = [ticket(run.pay(0, 1)?), ticket(run.pay(1, 0)?)];
    sent.into_iter().try_for_each(|it| run.await_arrival(it).map(drop))?;
    assert_eq!(run.count(Counter::RollbacksFound), 0);
    run.finish()
}

fn a_shard_that_stays_up_takes_payments_while_the_main_shard_waits_for_another(
    mode: Mode,
) -> Check {
    let mut run = without_half(mode)?;
    run.cut_power(&Committee::Main.members())?;
    run.start_each(&Committee::Main.members())?;
    run.run_for(seconds(3))?;
    let sent = [ticket(run.pay(0, 1)?), ticket(run.pay(1, 0)?)];
    run.run_for(seconds(120))?;
    run.assert_waits(Committee::Main, "shard 2, shard 3")?;

    run.start_each(&committee(2).members())?;
    sent.into_iter().try_for_each(|it| run.await_arrival(it).map(drop))?;
    run.finish()
}

fn a_shard_that_restarts_as_a_whole_waits_for_no_other_if_the_main_shard_serves(
    mode: Mode,
) -> Check {
    let mut run = without_half(mode)?;
    run.cut_power(&committee(0).members())?;
    run.start_each(&committee(0).members())?;
    let sent = ticket(run.pay(0, 1)?);
    run.await_arrival(sent)?;
    run.finish()
}

fn the_last_resort_has_the_main_shard_serve_without_a_shard_that_stays_down(mode: Mode) -> Check {
    let mut run = without_half(mode)?;
    let others = [Committee::Main, committee(0), committee(1)].map(Committee::members).concat();
    run.cut_power(&others)?;
    run.start_each(&others)?;
    run.run_for(seconds(5))?;
    run.tell_to_stop_waiting(&Committee::Main.members())?;

    let sent = ticket(run.pay(0, 1)?);
    run.await_arrival(sent)?;
    assert_eq!(run.count(Counter::RollbacksFound), 0);
    run.finish()
}

in_both_modes!(
    a_ledger_that_lost_all_power_waits_while_half_of_the_shards_are_down_and_then_goes_on,
    a_shard_that_stays_up_takes_payments_while_the_main_shard_waits_for_another,
    a_shard_that_restarts_as_a_whole_waits_for_no_other_if_the_main_shard_serves,
    the_last_resort_has_the_main_shard_serve_without_a_shard_that_stays_down,
);

/// By the old disks, that shard has never made a block, so it looks like one that is yet to be started.
#[test]
fn five_old_disks_of_the_main_shard_take_no_answer_from_five_empty_ones() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let old = run.copy_disks(Committee::Main);
    run.pay(1, 3)?;
    run.calm()?;
    let real_main = run.swap_disks(Committee::Main, old)?;
    let real_shard = run.swap_disks(committee(1), Default::default())?;
    // The oracle requires that no height ever gets a second main block.
    run.pay(0, 2)?;
    run.run_for(seconds(10))?;
    run.assert_waits(Committee::Main, "shard 1")?;

    run.swap_disks(committee(1), real_shard)?;
    run.run_for(seconds(5))?;
    run.assert_stopped(Committee::Main, "this committee's log lacks it")?;
    run.swap_disks(Committee::Main, real_main)?;
    run.finish()
}

#[test]
fn five_old_disks_of_a_shard_take_no_answer_from_a_main_shard_that_has_halted() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (old_main, old_shard) = (run.copy_disks(Committee::Main), run.copy_disks(committee(0)));
    run.pay(0, 1)?;
    run.calm()?;
    let real_main = run.swap_disks(Committee::Main, old_main)?;
    run.run_for(seconds(5))?;
    run.assert_stopped(Committee::Main, "this committee's log lacks it")?;
    let real_shard = run.swap_disks(committee(0), old_shard)?;
    run.run_for(seconds(10))?;
    run.assert_waits(committee(0), "the main shard")?;

    run.swap_disks(committee(0), real_shard)?;
    run.swap_disks(Committee::Main, real_main)?;
    run.finish()
}

/// The two share their machines, which go back to a snapshot. Only the other shard knows better.
#[test]
fn a_shard_that_goes_back_together_with_the_main_shard_denies_no_final_payment() -> Check {
    for silence in [seconds(0), seconds(10)] {
        let mut run = Run::started(Plan::quiet(2))?;
        run.run_loaded(seconds(1))?;
        run.calm()?;
        let (old_main, old_shard) = (run.copy_disks(Committee::Main), run.copy_disks(committee(0)));
        let payment = run.pay(0, 1)?.record.order().expect("it is a payment").id();
        run.calm()?;

        let (witness, heals_at) = (committee(1).members(), run.world.now + silence);
        run.world.network.separate(&witness, &run.others(committee(1)), heals_at);
        let real_main = run.swap_disks(Committee::Main, old_main)?;
        let real_shard = run.swap_disks(committee(0), old_shard)?;
        run.run_for(silence + seconds(5))?;
        let answer = run.call(committee(0).members()[0], Request::Order(payment))?;
        assert!(!matches!(answer, Some(Ok(Reply::Record(None)))), "it is denied");
        run.assert_stopped(Committee::Main, "this committee's log lacks it")?;
        run.assert_waits(committee(0), "the main shard")?;

        run.swap_disks(committee(0), real_shard)?;
        run.swap_disks(Committee::Main, real_main)?;
        run.finish()?;
    }
    Ok(())
}

/// Nobody that could show the word to be false runs when it is given.
#[test]
fn a_main_shard_that_is_bootstrapped_by_mistake_starts_no_shard_whose_disks_are_old() {
    let answer = || -> Check<_> {
        let mut run = Run::started(Plan::quiet(2))?;
        run.run_loaded(seconds(1))?;
        run.calm()?;
        let old_shard = run.copy_disks(committee(0));
        let payment = run.pay(0, 1)?.record.order().expect("it is a payment").id();
        run.calm()?;

        run.cut_power(&run.others(Committee::Main))?;
        run.swap_disks(Committee::Main, Default::default())?;
        run.run_for(seconds(3))?;
        for node in Committee::Main.members() {
            run.call(node, Request::Bootstrap)?;
        }
        run.run_for(seconds(3))?;
        run.start_each(&committee(0).members())?;
        run.swap_disks(committee(0), old_shard)?;
        run.run_for(seconds(5))?;
        run.call(committee(0).members()[0], Request::Order(payment))
    };
    assert!(!matches!(answer().unwrap(), Some(Ok(Reply::Record(None)))), "it is denied");
}

/// No disk of the ledger has any trace of the payment, so no node can know better.
#[test]
#[should_panic(expected = "it is denied")]
fn a_false_bootstrap_is_noticed_though_no_shard_has_kept_an_anchor() {
    let story = || -> Check {
        let mut run = Run::started(Plan::quiet(1))?;
        let old_shard = run.copy_disks(committee(0));
        let payment = run.pay(0, 1)?.record.order().expect("it is a payment").id();
        run.run_for(seconds(3))?;

        run.cut_power(&run.others(Committee::Main))?;
        run.swap_disks(Committee::Main, Default::default())?;
        run.run_for(seconds(3))?;
        for node in Committee::Main.members() {
            run.call(node, Request::Bootstrap)?;
        }
        run.start_each(&committee(0).members())?;
        run.swap_disks(committee(0), old_shard)?;
        run.run_for(seconds(5))?;
        let answer = run.call(committee(0).members()[0], Request::Order(payment))?;
        assert!(!matches!(answer, Some(Ok(Reply::Record(None)))), "it is denied");
        Ok(())
    };
    story().unwrap();
}

#[test]
fn a_main_shard_that_waits_still_shows_a_shard_that_its_disks_are_old_or_empty() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let old = run.copy_disks(committee(0));
    run.pay(0, 1)?;
    run.calm()?;
    run.cut_power(&run.world.nodes())?;
    run.start_each(&[Committee::Main.members(), committee(0).members()].concat())?;
    let real = run.swap_disks(committee(0), old)?;
    run.run_for(seconds(5))?;
    run.assert_stopped(committee(0), "this committee's log lacks it")?;
    run.swap_disks(committee(0), Default::default())?;
    run.run_for(seconds(5))?;
    run.assert_stopped(committee(0), "all five disks are empty, yet block")?;

    run.swap_disks(committee(0), real)?;
    run.finish()
}

#[test]
fn a_member_that_has_not_rejoined_does_not_keep_the_word_to_stop_waiting() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let members = committee(0).members();
    let (early, late) = members.split_at(3);
    run.cut_power(&run.world.nodes())?;
    run.start_each(early)?;
    run.run_for(seconds(2))?;
    run.tell_to_stop_waiting(early)?;
    run.start_each(late)?;
    run.run_for(seconds(10))?;
    run.assert_waits(committee(0), "the main shard")?;
    run.finish()
}

fn keep_promises(story: impl FnOnce() -> Check) {
    if let Err(violation) = story() {
        panic!("{} is broken: {violation}", violation.promise);
    }
}

/// Every node is then just as it would be had the payment never been sent, so nothing can tell.
#[test]
#[should_panic(expected = "P3 is broken")]
fn five_equally_old_disks_lose_no_payment_that_was_not_yet_anchored() {
    keep_promises(|| {
        let mut run = Run::started(Plan::quiet(1))?;
        run.world.network.separate(&committee(0).members(), &run.others(committee(0)), Time::MAX);
        let old = run.copy_disks(committee(0));
        run.pay(0, 1)?;
        run.swap_disks(committee(0), old)?;
        run.run_for(seconds(1))?;
        run.world.network.heal();
        run.run_loaded(seconds(5))?;
        run.finish()
    });
}

/// That the member which stayed up still serves does not show that the four disks have been checked.
#[test]
fn four_old_disks_beside_a_member_that_was_cut_off_deny_no_final_payment() {
    keep_promises(|| {
        let mut run = Run::started(Plan::quiet(1))?;
        let (_, [hermit, ..]) = run.leader_and_followers(committee(0))?;
        let old = run.copy_disks(committee(0));
        run.world.network.separate(&[hermit], &run.world.nodes(), Time::MAX);
        let payment = run.pay(0, 1)?.record.order().expect("it is a payment").id();
        run.run_for(seconds(5))?;

        run.cut_power(&Committee::Main.members())?;
        let four = Vec::from_iter(committee(0).members().into_iter().filter(|it| *it != hermit));
        run.cut_power(&four)?;
        for (node, disk) in committee(0).members().into_iter().zip(old).filter(|it| it.0 != hermit)
        {
            let machine = run.world.machine(node);
            machine.disk = disk;
        }
        run.world.network.heal();
        run.start_each(&four)?;
        run.run_for(seconds(10))?;
        let answer = run.call(hermit, Request::Order(payment))?;
        assert!(!matches!(answer, Some(Ok(Reply::Record(None)))), "P3 is broken: it is denied");
        Ok(())
    });
}
